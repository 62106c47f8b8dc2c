# A disk waits for ever after it has adopted a frame that the array never took

## How it showed

Found by the simulator, seed 441152179 at f6d062d4. A write-through disk's reads and writes had no answer 270 s after the last fault. No read was wrong.

## Cause

It is not known. In the trace, every write of one frame of the journal fails on a bad sector, and the disk is taken by force. The new owner reads that frame, cannot write it again either, and opens the disk.
The array then loses power, amid more bad sectors and several resizes that are given up. From then on the owner reads that place about twice a second.

## What is left

It is open, and no fix has been tried. It showed too late for one to be attacked before the release. Whether one of this release's fixes brought it is not known, since a seed plays differently on each build.

## Test

A test played that seed, until the ending of iSCSI sessions changed the protocol's timing. The seed still shows the bug at 0.3.0.
