# Hiding a daemon's restart from QEMU

## The problem

[The relay](vhost-migration.md) held a guest's vhost-user socket after its daemon had gone, and closed it at a moment that it judged
harmless. That had three costs.

- **QEMU aborted** if a migration was cancelled or failed in the meantime. It turns logging off with several messages, and the relay
  took the first as leave to hang up. A test with a made-up VMM demanded exactly that, so the test recorded our guess about QEMU.
- A migrating guest had no disk for up to two passes over its memory.
- A paused guest stayed with the old relay, so the new daemon did not count it, and `disk detach` went ahead under it.

All three come from there being a disconnection at all.

## The options

| option | verdict |
| --- | --- |
| Hang up later: once every ring has been named again and QEMU has been quiet | Mends the abort alone, by one more guess about QEMU's sequences |
| The old relay replays the set-up at the attachment's address, and stays | The new daemon puts its own relay in front, so each restart adds a process to a chain |
| The same, but the new daemon serves a relay directly | It must then tell a relay from a VMM that claims to be one, because the relay checks descriptors. That takes a privileged socket |
| One relay for the host, which each new daemon adopts | An upgrade never replaces it, and it must understand every later release's messages |
| **Replay at the attachment's address, then send the VMM's socket to the new relay** | Chosen |

The attachment's own address already stamps each connection with its generation, so it is the proof that a replayed connection needs, even
for a guest that came by the fixed address. The state crosses between releases as ordinary vhost-user messages. One private message carries
the socket, and needs no trust: a VMM that sends it only changes the socket on which it is itself served.

A second private message lets the daemon say that it is closing a connection on purpose. Without it, the relay would take a refusal for a
crash, and replay the connection.

The watch on the dirty log is gone, with the phases that it needed, and so is the daemon's in-flight region. We expected the mark in the
guest's rings to go too, but the relay can still be killed. The relay therefore still hands out a blank in-flight region: that QEMU asks for one is how a
migration's destination is told from its source.

A review found that the replay gave each ring the position that QEMU had named when it started it. A running ring ignores that. But QEMU
disables its rings before it asks where they stand, so a hand-over between those two messages gave it the old position to migrate.
The replay now takes the position from the used ring. This was shown with a made-up VMM, because the moment is too short to hit with QEMU.

## Measured

`make restarts`, seed 1: five guests at once, ten migrations of 20 s each. The source's daemon is killed or stopped once in each, and half of those
restarts begin in the last 500 ms. Half of the migrations complete, and the rest are cancelled or lose their destination. The guests are
emulated and time their own requests. Their clock stops while QEMU has them stopped, so QEMU's own pause at the switch-over is not counted. The daemons are debug builds, on 22 cores that other work shared.

| QEMU | speed, MiB/s | load average | migrations | median of each one's longest wait, s | longest wait, s | guests dead, or with a wrong byte |
| --- | --- | --- | --- | --- | --- | --- |
| 7.2.22 | 8 | 45 to 80 | 50 | 0.59 | 1.10 | 0 |
| 10.0.2 | 8 | 90 to 110 | 42 | 0.95 | **4.15** | 0 |
| 10.0.2 | 4 | 45 to 80 | 50 | 0.69 | 1.36 | 0 |
| 7.2.22 | 4 | 70 to 85 | 50 | 0.63 | 1.05 | 0 |

The second run failed twice over. One migration completed before its 20 s, because a guest that waits for its disk dirties almost nothing. That
was the test's fault, and the lower speed mends it. And one wait was over the limit of 3 s. That run did not record where the time went, so the test now
prints each restart's length and every long wait, and keeps the logs.

Those figures show two kinds of wait. A restart takes about 0.4 s, and after `SIGKILL` the takeover waits another 0.5 s for leases. Apart from that, an emulated guest
stands still as its QEMU begins its first migration. With a plain file for a disk and no Tandem, that took 0.56 s on QEMU 10 and 0.30 s on 7.2, and a second
migration had no such wait. The 4.15 s was in a first migration, with five runnable threads for each core, so that is the likely cause.

### The wait at the start of a first migration

At c8d57e35 the test failed again on QEMU 10, at a load average of 110. Seven migrations had waits of 3.15 to 4.00 s. Each was its QEMU's first migration, and in the twenty that were not, no wait was over 1.61 s.

The same guest was then run with a plain file for a disk and no Tandem, at a load average of 68. QEMU's migration thread was timed by the kernel's `schedstat`, until the migration became active.

| QEMU | memory | migration | runs | the thread ran, s | it waited for a core, s | the guest's longest wait, s |
| --- | --- | --- | ---: | --- | --- | --- |
| 10.0.2 | 256 MiB and 8 KiB | first | 6 | 0.50 to 0.61 | 0.17 to 0.99 | 0.76 to 1.62 |
| 10.0.2 | 256 MiB and 8 KiB | second | 6 | 0.02 to 0.03 | 0.04 to 0.11 | under 0.18 |
| 10.0.2 | 256 MiB | first | 2 | under 0.01 | 0.01 to 0.03 | under 0.1 |
| 7.2.22 | 256 MiB and 8 KiB | first | 2 | 0.22 to 0.23 | 0.16 to 0.68 | 0.41 to 0.95 |

So the guest stands still for as long as that thread takes to set the migration up, and a busy machine stretches that. The work comes from the odd size of memory, which the tests choose in order to
avoid a fault in QEMU 7.2's emulator. In another run of `make restarts` itself, all 30 first migrations had such a thread. It took 0.51 to 2.26 s, and the guests' longest waits as those migrations began were 0.53 to 2.30 s.
No thread was timed in the runs that failed. The test has not been changed. Giving QEMU 10 a round size would remove this wait, and by its source the fault was mended in 9.0.
`lab/known-issues/emulated_guest_stalls_in_first_migration.py` shows the cause. In one run, setting up took 1,057 ms with the odd size and 11 ms with a round one on QEMU 10, and 277 and 2 ms on 7.2.

## Detach

The relay finds a new daemon within 20 ms of its listening, but a `detach` that was already waiting could come first. A lock that the relay
holds would be exact, but the daemon would have to learn when it is released. So `detach` waits until 3 s after a restarted daemon has offered the
attachment, which also covers busy NBD clients. An idle one is still missed: QEMU reconnects over NBD only when it has a request.
