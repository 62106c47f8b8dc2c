# A write-through was lost unnoticed together with its owner

It was left open by [an earlier fix](volume-goes-back-unnoticed.md#what-is-left-and-why), whose author showed it in the simulator. The volume lost a write-through from after its last stamp, the owner died, and the next one served older data.
A review also suspected that a new disk forgets an earlier epoch's counter. The simulator showed that for any disk whose second owner dies before its first stamp.

## Cause

Only the owner's ledger had the counter, the next claim gave that host 50 ms, and a takeover kept what it learned in memory.

## What was considered

| way | outcome |
| --- | --- |
| Put each counter in etcd. | Not built. An outage of the peer network makes every disk write through, and etcd would get a write for each of their requests. |
| Wait until a peer's ledger has it durably. | Not built. A frame goes to the journal just when the mirror's flash is slow. |
| Wait until a peer has it in memory, and is writing it. | A simulated power cut lost just that last counter. |
| Wait for the peer's ledger, but for 5 ms at most. | Chosen. |

## Fix

`TellAPeerTheCounter`: the owner tells the hosts whose ledgers have the disk. A new claim asks the last owner, its write set and its partners, and waits up to 2 s for any that still answers pings. The swap that opens an epoch records the result.

## Tests

`a_write_through_is_lost_with_its_owner` and `a_lost_write_through_from_before_a_takeover…` in `lab/sim/tests/rules`. Each fails without its part.

## Cost

A write-through waits for a round trip to a peer, beside its own ledger's write, and one or two peers write their ledgers. A takeover sends a message to each partner of the last owner.
Either can wait for about half a second if such a host has only just fallen silent, and a takeover for 50 ms if one is dead and still has its lease.

## Attack

A tester of the fix cut the power, had the array lose the last write-through, and started a host that had not been told first. It became caretaker and stamped the volume before the others were back.
A takeover now asks again once it has heard its members, and a caretaker with nothing to drain waits while the owner and any of its partners are silent. The test is `the_first_host_to_boot_does_not_stamp…`.
An attach does not wait for that, or a disk that has everything on the array would need an operator after any two deaths.

At first any counter of that epoch ended the wait, and no drain did. A second tester showed that a former partner has an old counter, and that a drain hung. The tests are `nor_does_a_former_partner` and `a_drain_does_not_wait_for…`.

## What is left

An owner that no peer answers still writes through, as promise 4 requires. If it then dies and the volume goes back, no host knows. The same holds for an attach while the owner and the peer are both silent, and until format 3 is committed.

Three more fixes were looked at, and none was kept. `still_open_a_recent_write_through…` in `lab/sim/tests/rules/short_rollbacks.rs` shows the bug.

**Put the counter in etcd when no peer has heard it.** This was built, and that story's disk then stopped as it should. But 100 writes of an owner without peers took 100 swaps, where they had taken none, and every disk does that in an outage of the peer network.
With etcd away too they took 241 s against 0.9 s, and not waiting for it leaves the bug. An owner that reaches only the array has nowhere else to leave a trace, so no fix is complete while promise 4 stands.

**Let writes share that swap, and pass etcd over for 10 s once it has been silent for 500 ms,** as a second reader proposed. This was built too, and the story's disk stopped. It ends the cost of an outage of etcd: 800 writes took 7.8 s of simulated time, against 7.2 s.
But 800 writes still took 800 swaps at a depth of one, and 200 at a depth of eight. An outage of the peer network would thus send etcd tens of thousands of swaps a second from an array of 150,000 IOPS, and etcd [has fallen behind](../five-hundred-hosts.md) under far less.
Hosts would then lose their leases to one fault, for the sake of a loss that takes three. A budget of swaps for each host would avoid that, but would leave the bug to every busy disk.

**Keep in the entry the mark that a takeover found, and stop the disk when a returning host has a higher counter,** as a second reader proposed. This was not built. It does nothing if that host never returns, and otherwise the guest has read the old data by then.
The stop would also have no harmless end: the right volume lacks the new owner's stamps, and `--accept-restore` gives up the writes that were acknowledged since.
