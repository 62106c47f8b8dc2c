# Views for a fleet

## The problem

With 64 hosts, 1,000 disks and a rack down, `status` printed 1,067 lines and exited 0. The rack was not named. A script could tell errors apart only by
their words, and changing a setting took a restart of every host.

## The choices

They were compared on paper.

| question | chosen | rejected |
| --- | --- | --- |
| How are problems grouped? | One for each of a fixed list of causes, which is also the runbook's index and the lists' filter. | Grouping equal messages. They hold names and addresses, so they are never equal, and the number of groups has no bound. |
| Are effects hidden under their cause? | No. Causes come first, and an effect names the rack that it waits for. | Hiding them. A disk that waits for a second reason would be hidden too. |
| Does `status` still list hosts and disks? | Up to twelve rows together, since a trial cluster should need only one command. | Never; or as many as fit, which shows an arbitrary few. |
| What does `--check` exit with? | Nagios's four statuses. A write limit, maintenance and differing settings are notices, and exit 0. | Failing on any line, which operators would learn to ignore. |
| Where do errors' codes come from? | The names of the errors' variants. A test compares them with the documented list in both directions, so a renaming fails. | A table written by hand, which needs the same test and is a third place to edit. |
| Whose file does a reload read? | The daemon's own. | Tuning in etcd, or sent by the command. A restart would then undo it, or would need etcd to know its settings. |

## At full size

240 daemons with 32 MiB of flash each ran on one machine, in 12 racks, with 5,000 attached disks that were almost all idle. One rack's 20 daemons were killed.

| after | `status --check` | lines, at 80 columns | took |
| --- | --- | --- | --- |
| nothing | 0, "Nothing needs attention" | 7 | 0.50 s |
| 1 s | 2, "rack7 is down", and 417 disks with no word from their owners | 22 | 0.59 s |
| 9 s | 2, "rack7 is down", and 417 disks kept by caretakers | 16 | 0.85 s |

Reading the output found three faults that the tests had not. A small cluster's tables took the room that its problems' explanations needed. `host reload` printed two lines for
each dead host. And `disk list` showed a caretaker as the owner, without the host whose guest was waiting.

## Reloading

No setting bears on safety, and hosts could always differ, so a reload needs no agreement between them. Most settings are read where they are used. The few that
are copied, into a replica set, an array connection, the stamps or the list of partners, are set again, and the scrub starts over if its rate has changed. The number of shards
takes a restart. A quarter of the simulator's random runs now redraw hosts' settings between faults.
