# A forked writer left two places

A tester of second writers found this in [the fix for forking proxies](restart-forgets-a-writer-behind-a-fork.md). No release had it.

## How it showed

A forked worker wrote over two connections, and ended while the daemon restarted. Two further workers of its parent then wrote to the unshared disk at once.
If only one came, and ended, the disk stayed reserved for the parent.

## Cause

The record has an attendee for each connection, and the parent stood in for each. A new child took one of them, and was not judged.

## Fix

A successor takes all places of one child. On an unshared disk it is also judged against every connected holder, since it may be another client of that proxy.
Absent holders do not keep it out. Two that are left from a time when the disk was shared would otherwise wait for each other.

The same lines had two more mistakes. The parent could write by itself, and a child could then join it as a guest. And a newcomer that was refused had already taken the place off the list, which is now done only after the verdict.

## Test

`a_forked_writer_leaves_one_place…` and `a_forked_guests_successor_waits…` in `crates/frontend/tests/frontend/absent_writers.rs` fail without the fix. The tester's script no longer shows the bug.

## Cost

If a disk is shared no more and still has several writers, one behind a forking proxy cannot come back from a restart while another is connected.

## What is left

Two clients of one proxy still look the same. `qemu-img` sets its connection up as a guest does, so it takes an absent client's place if it comes through that proxy, even if it only reads.
