# A change that was given up stopped its guest for a whole outage

## How it showed

A `disk set` was pending while etcd was away. It stopped the guest, whose reads and writes then hung until etcd was back. So they did if the array went just after a resize had stopped the guest, although the command said that nothing had changed.

Found by the review of eb67427.

## Cause

A change began its last steps by closing the claim, which never serves again. The only way on was a takeover, and that needs both etcd and the array.

## Fix

The last steps only hold new writes (`Owner::hold_writes`). The hold stops all that closing stopped from adding to the log: admission, write-throughs that wait for their lock, and destage's new records for bad sectors.
If the steps fail, or take 5 s, the guest goes on in the same epoch. That is safe because nothing that the entry points to has been touched. After a timeout the owner replaces its connection, since a write of the new superblock may be on its way.

The owner swaps the entry for itself before the hold, and waits for that while the guest runs. It does so again as the last step, beside a check of the fence. A read would not do, since an etcd that is over its quota answers that.
Only then does it close the claim and send the switch, and it never resumes after that.

An outage that begins within the round trip before the switch, or during the takeover after it, still stops the guest until it ends. A swap whose outcome is unknown may land at any time, and would void whatever the guest had written since.

## Test

`a_change_waits_for_the_registry_before_it_stops_the_guest` and `a_resize_that_an_outage_stops_before_its_switch_lets_the_guest_go_on` in `lab/sim/tests/changes.rs`.

The second half of the first script no longer reached the last steps within its 20 s, since a resize has come to read the whole ring first. With 120 s it showed the bug before this fix, and not after it.

## Cost

Two more writes to etcd for each change. The guest's pause is longer by one round trip to etcd or the array, whichever is slower. Its reads now go on until the switch.

## Attack

Resizes were struck while they held writes, by a paused array, a paused etcd or an interrupt. The guest then wrote through the journal, its owner was killed, and another host read the whole disk back.
On real processes 26 of 27 resizes were given up and their guests went on, and nothing was lost. Nor was anything in 26 rounds on tgt, where every resize had switched before its fault.
The simulator did the same with twelve faults, also on Ceph and in write-through, for about 12,000 runs from seed 455000000, in which about half of the changes were given up. No write was lost or left waiting.
Three runs had a read fail while the array was made to fail commands at random. Going on had [one flaw](called-off-resize-covers-fence.md).
