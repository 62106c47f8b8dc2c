# A disk said `lost` although its old owner answered with every write

## How it showed

Seed 430029514. A disk was taken from a live owner just after its mirror and its standby had both lost their flash.

Found by the simulator.

## Cause

A write can commit on two mirrors without the owner's flash. So with two members lost, the takeover could not tell that the owner's records were all there were.

## Fix

A host's answer to a seal includes the final commit point of the last epoch that its present run served. If that is the open epoch, and the log is whole up to there, nothing acknowledged is missing. This is used only
where the verdict would be `lost`, with no holder left to wait for. A holder that may return could know of a later epoch than a restored etcd does, so no wait ends sooner.

## Test

`a_disk_is_not_lost_while_its_old_owner_answers_with_every_write` in `lab/sim/tests/failed_flash.rs`.

## Cost

A new field in the answer to a seal, in wire version 6.

## Attack

The test's scene was played with 30 seeds in each of four ways. The disk said `lost` when the owner's last record had rotted, when its flash had failed before that write, and when it had restarted on older flash. It
stopped when the heir had served a later epoch and etcd was then restored. It never opened with older data.
