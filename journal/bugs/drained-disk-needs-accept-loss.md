# A drained disk waits for `--accept-loss`

**Still open.** No recovery can do better, unless write-back is made to depend on the array.

## How it showed

A disk was drained, and stayed attached. etcd was then lost together with the flash of every holder. The disk came back, but could not be attached until a loss was accepted, although its volume had every write.

The documents admitted it at eb67427 ([X16](../exceptions.md)); who first found it was not recorded.

## Cause

A drain does not close the epoch. The entry that is left names an open one, and nobody is left who could say where its log ended.

## Why there is no fix

Take two runs. In one, the disk drains and the hosts are lost. In the other, the guest writes once more just before they are. That write is acknowledged as soon as it is on the holders' flash: it changes
nothing on the volume, in etcd or on any other host, which is what write-back is for. Once the holders' flash is gone, both runs have left the same bytes everywhere. So a recovery that opens the disk
unasked in the first does so in the second, and its guest then reads old data in place of an acknowledged write. The only safe answer to both is the present one: it says that writes *may* be lost, and waits.

Two ways to tell the runs apart were weighed:

- **A mark of "nothing since the drain" in the superblock,** which the next write must clear before it is acknowledged. That write would wait for the array, and for as long as the array is away,
  although a running disk is promised to go on without it. An attached guest clears the mark within seconds in any case.
- **The same mark in etcd, or on a third host.** etcd is lost here by assumption. A third host is a third holder, and the same case arises when all three are lost.

A drain's stamp proves nothing either. It shows that the volume has every write up to it, and not that none followed.

## Test

[`drained_disk_needs_accept_loss`](../../lab/known-issues/drained_disk_needs_accept_loss.py), which is expected to fail. It also checks that the disk has all its data once the loss is accepted.

## Cost

It takes the loss of etcd and of as many hosts' flash as the disk has copies. The operator then runs two more commands, and loses nothing by them.

## Attack

The argument was read again, and holds. Closing the epoch at a drain is the first mark in another form: the next write would wait for etcd, and then for the array.
