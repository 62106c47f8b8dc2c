# `disk remove` believed an empty etcd

## How it showed

While etcd was empty, the command exited 0 for a disk that was attached and dirty, and called its volume a plain image.

Found by the review of eb67427.

## Cause

It took a missing name for a removal that was already done.

## Fix

It [believes only an etcd that is open](evacuate-believes-halted-etcd.md). New flash can found a cluster in an empty etcd, so it also says that a disk
is removed only if a tombstone has its name.

## Test

`no_command_believes_a_halted_or_empty_etcd` in `lab/e2e/tests/recover.rs`.

## Cost

Removing a name that no disk has ever had is now an error. Each removal reads all entries once.

## Attack

`remove` was repeated with each of its flags, and after etcd had been emptied and recovered, and always succeeded. With the array away, `--keep-fence`
[believed a restored etcd](unhalted-etcd-is-believed.md).
