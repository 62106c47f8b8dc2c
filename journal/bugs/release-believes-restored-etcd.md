# `disk checkpoint --release` believed a restored etcd

## How it showed

A job made a checkpoint with `--to-array`. It broke, and the volume moved on. etcd was then restored from an earlier snapshot while the hosts were off, so nobody halted it.
The job's `--release` exited 0, and so kept a snapshot that was not the image.

Found by a tester of the operator's tools.

## Cause

For an entry with no checkpoint, or with one that was released, the command asked no host and no volume. [The same fix for `drain`](drain-believes-restored-etcd.md) had left it out.

## Fix

A release succeeds on etcd's word alone only if it saw that checkpoint held, and then released. Otherwise the volume must bear the entry out, as for `drain`. That is enough, because an owner
writes a break to the superblock before it puts anything newer on the volume.

If the array gives no answer for 5 s, [the ledgers](unhalted-etcd-is-believed.md) can confirm the entry instead. They are not asked first, because they prove less: an owner without a mirror is the only host that
knows of its checkpoint. For the same reason the entry's owner must be among those that answer.

## Test

`a_restored_etcd_does_not_vouch_for_a_checkpoint_that_has_broken` and `a_release_that_has_nothing_to_do_needs_either_the_array_or_the_owner` in `lab/e2e/tests/recover.rs`.

## Cost

The release of a checkpoint that is held costs nothing more. One that finds nothing to do reads the volume's superblock, and needs no host for that. Without the array it takes 5 s
and the admin's key, and it waits while the owner, or hosts in two fault domains, are silent too.

## Attack

A tester found three other ways to a release that exited 0 for a wrong snapshot: [a LUN that shows no fence](missing-fence-confirms-restored-entry.md), [a release that arrives late](late-release-ends-the-next-checkpoint.md),
and [a disk that was added again](release-forgets-removed-disk.md). All are fixed. Seven runs of 24 random procedures under load, which drew on checkpoints and on recoveries of etcd, gave no wrong answer.
