# Polling spent a CPU quota

A tester of 0.5.0 gave the daemon half a core by a control group. It spun through that, and was frozen in most periods, so a light guest's p99 rose from 1 ms to 45.

## Cause

Polling retreated only when other threads took its core, and one freeze in each period did not count as that.

## Fix

A thread reads the quotas of the daemon's groups once a second (`pacing/quota.rs`). Adaptive polling stops while the least is below the cores that the daemon could keep busy.
Reacting to `nr_throttled` was not chosen, since each new try would cost a freeze. The standard library's `available_parallelism` rounds the quota, and mixes it with the calling thread's affinity.

In the tester's script the daemon is now frozen in 2 of 153 periods, and p99 is 2.1 ms, against 1.6 ms without polling. The tests are in `quota.rs` and `polling.rs`.
