# A disk in debt got no checkpoint, and so no backup

A tester of backups found this.

## How it showed

While a disk wrote faster than the array drained it, every `tandem backup` was refused at once.

## Cause

A checkpoint was refused or broken from 70% full, if the disk was near its share. A disk in debt settles beyond 80%.
But under a checkpoint sweeps go on freeing the log that is older than it, and in debt that is hours of work. The checkpoint keeps the guest from no space until they are through.

## Fix

Flash is a reason to break a checkpoint only once less than one short sweep of the older log is left. The old rule stands while index memory is 70% full, or the array fails writes.

## Test

`a_disk_in_debt_keeps_a_checkpoint…` in `lab/sim/tests/checkpoints.rs`. On real processes, four of four backups of a slowed disk succeeded, where none of four had.

## Cost, and what is left

Under a checkpoint, destage writes blocks that the guest has overwritten since, and logs nothing again. A slowed guest may therefore be slower during its backup. It also cannot write through if etcd fails just then.

A backup that needs longer than the older log takes to drain still fails, and now does so late. The first script's disk was 128 times as large as its flash, and its backups failed after 20 s.
`backup_outlasts_its_disks_debt` shows that. Only slowing the guest to a stop could keep such a checkpoint.
