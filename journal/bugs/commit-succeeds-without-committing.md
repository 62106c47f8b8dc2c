# `upgrade commit` succeeded although no host was upgraded

A tester of upgrades installed the new program, restarted no daemon, and committed. The command exited with 0, and the format stayed as it was.

## Cause

Hosts were compared only with one another, so with none ahead it looked like a repeated commit.

## Fix

Until the cluster has the program's own newest format, each host is compared with that too.

## Test

`a_dirty_cluster_upgrades_under_load_and_can_go_back_until_the_commit`, in `lab/e2e/tests/upgrade.rs`. It used to require the false success, and now requires the refusal.
