# A host that held nothing took a disk from a running owner

A tester of the core found this.

## How it showed

One partition cut an owner off from etcd and from one other host. That host became caretaker, although both mirrors heard the owner. The guest hung until its host had etcd again.

## Cause

A neighbour went by its own pings. It waited for the holders' turns, and drew no conclusion from their letting those pass.

## Fix

A host outside the write set makes no first claim while a member is live. It reminds the members of the disk, in case they had not heard of it. Once a member has claimed the log and given way, others take their turns as before.

At first members kept their places behind older holders, which now let their turns pass. The simulated death of a host showed it: the last disk got an owner after 20 s, against 12 s. Members now come first in line.

## Test

`a_host_that_holds_nothing_leaves_a_disk_alone…` in `lab/sim/tests/caretakers.rs`.

## Cost, and what is left

There is no cost. A mirror or a standby that alone is cut off from such an owner still takes the disk. It would have to ask the other members, which needs a new message.
