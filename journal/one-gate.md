# One gate for who may write

## The problem

Testers of 0.6.0 found five ways to get a second writer onto a disk, or a dead one's write on top of its successor's. They had one root.
A connection could come in as a new one, as a tool's first write, as a hidden guest's set-up or as a relay's hand-over, and each way had its own check.
The hand-over had almost none. Five fields of a client said whether it might write, and two of them were set by guessing.

## The options

| option | why not |
| --- | --- |
| A guard for each of the five cases | The testers' own remedies contradicted each other. One let a dying QEMU's connection be evicted, and another case arrived after that eviction. |
| Pause writes inside each front end until a verdict | That was there already, for hand-overs. It missed the arrival, which is no write, and a tool's first write cannot be paused before anybody has seen it. |
| Have the old relay say whose rings it sets up before it starts them | It changes what two releases must agree on, and a relay of 0.6.0 would not say it. |
| Keep every request of a connection in one list until it may pass | Chosen. |

## The design

`party.rs` has the rule, as a pure function of the newcomer, the holders with their presence, and whether the disk is shared. Tables test it.
A presence is connected, in transit, expected or gone. Only evidence gives the last: a closed socket, a pending kill, an exit. An error in `/proc` leaves a holder expected.

`frontends/gate.rs` applies it. A request passes once its connection is identified, and no departed client has a write under way. A write or an arrival also needs its place to be on record.
A handed-over connection gets back only a place that the record has for it, and is otherwise judged like a new one. `writers.rs`, `hidden_guests.rs` and the budget's pause of writes are gone.

The record now has each hidden guest. If the process that connected need not be the VMM, it also has the relay's process and the inode of the VMM's socket, which a hand-over does not change.
So a guest whose manager has exited keeps its place for exactly as long as the old relay has its socket. 0.6.0 ignores that list, and still finds the lists that it knows.

## Wrong guesses

- The old relay's exit was first taken for the end of such a place. But a relay lives on while any other disk is not offered again, so a dead guest would have kept its successor out. The daemon looks for the socket among the relay's descriptors.
- A relay lets go of a socket just before the daemon reads its message. A place therefore also lasts while any hand-over of that disk is under way.
- A hand-over whose socket had hung up was first closed at once. But if a daemon dies in a hand-over, the next is given a socket that leads to the earlier relay, and that hangs up just as it sends the VMM's own. `daemons_may_come_and_go_between_any_two_messages…` lost its guest in 5 of 200 runs. Such a connection now only waits.
- A spare file and `RENAME_EXCHANGE` would also have survived a full folder, but not every file system has that call. One page that is overwritten in place needs nothing.

## The cost

A connection that is its disk's only writing process tests one flag in each turn, as before. Any other makes one `poll` for each other process's writing connection, in each turn that has a request. The second was not timed, and [the first does not show](cost-of-the-fixes.md#the-fixes-after-060).

A hidden guest now keeps its place through a restart even if it has not written. If it closes the disk just then and its process lives on, it keeps others out until that process ends, as a known QEMU does.

## What is left

An NBD client that the daemon cannot see, or that is behind a proxy that forks, kept no place through a restart. That was [mended later](bugs/restart-forgets-a-writer-behind-a-fork.md).
