# An owner misjudged whether a holder could drain its disk

Testers of the core and of [the first fix](stranded-owner-never-serves-again.md) found three cases, each after a dirty disk had migrated.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The whole peer network failed. The owner made way for a drain that nobody could do, and served nothing until the outage ended. | It assumed that silent holders reach one another. | If the log is on several, it names them in the entry, and makes way once one has answered there that it hears the rest. | `an_owner_without_peers_makes_way_only_once…` in `lab/sim/tests/caretakers.rs` |
| A `migrate --to` had timed out, and reads waited for as long as the cut lasted. | Any migration on record prevented the drain. | Only one whose destination follows the index does. | `an_owner_makes_way_despite_a_migration…`, there too |
| Packets of over 1,000 bytes were dropped. Reads waited, and nothing drained. | Each broken connection was made again, and carried pings until its first large message. | Both ends of a new connection send 9 KiB first, so such a path is simply down. | `a_path_that_carries_only_a_little_makes_no_connection` in `crates/runtime/src/peers/tests.rs` |

Judging a holder by its replies with records was the alternative for the third. It would have taken a flooded link for a cut, and stopped the guest for a whole drain.

## Cost

A drain that needs several holders begins 5 s later, and takes two more writes of etcd. That part needs format 3. A connection between two hosts of this release sends 18 KiB more as it opens.

## What is left

All of the guest's requests still wait while a holder drains its disk.
The fence lets one host write to the volume, and an owner without peers has nowhere else to make a write durable. So it could serve only by taking turns with the caretaker, or if records went through etcd. Neither has been tried.
