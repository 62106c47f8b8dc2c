# Five seeds that failed in 0.2.0

After 0.2.0 was released, five of 500,000 new simulator seeds failed. They had three causes: two in the protocol, and one
in the simulator. A seed means the same run only for the same code, so each cause now has a story instead.

| seed at 0.2.0 | what it said | cause | at fault |
| --- | --- | --- | --- |
| 7322033, 8289201 | the array has zeros where a write should be | flash that could not be read at a start passed for empty | the protocol |
| 8199990, 8356933 | acknowledged data is lost | a dead host's late answer got it listed in a write set | the protocol |
| 8141678 | a host does not serve a write | the world was declared at rest during an abandoned `--finish` | the simulator |

With only these three fixes on 0.2.0's code, all five seeds pass. To show that they do not pass by chance, each trace was
compared with the failing one. The two are the same, line for line, until the faulty step. (The fix for late answers
shifts 7322033 earlier than that, so that seed was compared without it.)

## Unreadable flash passed for empty flash

In both seeds the owner started again while its flash failed every read, and logged `read the flash held_bytes=0`. Its
mirrors were wiped. The takeover counted the owner as restarted with its flash intact, found no record above the watermark,
and opened the disk. An acknowledged write was gone without a word, although it was still on the owner's flash.

That takes more failures than there are copies, so a loss would have been within the promises. The silence was not, and
nor was throwing away a copy that could be read a second later. Recovery turned a failed read into an empty buffer, and
then offered the segment for reuse.

| option | verdict |
| --- | --- |
| Do not start until every read succeeds. | One bad sector would keep a host and its guests down for good. |
| Start, and answer as lost until the next restart. | The segments get overwritten, and after that restart the host looks intact again. |
| Keep unread segments from reuse, answer as lost, and read them again. | Chosen. It needs nothing new on flash: the next start either reads the segment or fails again. |

That was built (b8f9ea7), and then merged with the handling of [failed devices](failed-flash.md), which does the same for
the whole device: recovery pauses while the device is failed, and the host answers as lost meanwhile. A single bad sector
at a start is read around, and the host then counts as lost only where a write set lists one of its earlier incarnations.

Tests: the rule `UnreadIsNotEmpty`, and `lab/sim/tests/unreadable_flash.rs`.

## A dead host was listed again

In 8356933 a mirror was destroyed at 2.2 s, and had been dropped by 4.0 s, with everything on the array. At 5.3 s the owner
listed it again. It was cut off from all its peers by then, so only a repeat of an old answer can have told it that the mirror
was up. At 5.8 s the owner's flash was wiped. The takeover found two lost members and said that data was lost. None was, but
one host's failure now needed an operator and `--accept-loss`. In 8199990 the dead host was listed 2.5 s after its death.

[simulator.md](simulator.md#wrong-guesses-in-the-simulator) records the same failure as a wrong guess in the simulator, which was changed to wait a second after a
harm. That was itself the wrong guess: the protocol assumes nothing of delivery, and an answer can wait in a socket for as
long as its reader is paused. The owner took the time at which an answer arrived for the time at which its sender lived.

| option | verdict |
| --- | --- |
| Make the simulator wait five seconds, the longest that it delays a message. | It hides the fault, and tests fewer pairs of failures. |
| Ask each new member before the compare-and-swap that lists it. | It adds a round trip to every handover, takeover and change of mirror. |
| Echo each ping's time, and list only a host that answered a ping of the last 600 ms. | Chosen. Leases already count from when the owner asked. It costs no message, but changes the wire. |

Whether a peer is up, and when a member is dropped, are decided as before. A host can still die between its last answer and
the compare-and-swap that lists it. No protocol can prevent that, and it is the same as dying just afterwards.

Test: the rule `ListOnlyTheLiving`.

## An abandoned `--finish`

In 8141678 the operator told a destination to finish a migration at 2.69 s, and gave up at 2.85 s. The destination was
still waiting for an answer from the source. At 3.02 s the simulator declared the world at rest, and cut the source off from its peers
to check write-through. The destination lost touch with the source and took the disk, as it had been told to. The source rightly
refused the next write, and the checker blamed it.

The protocol could withdraw the order when its command is abandoned. It does not, for three reasons. The host's boundary says
that what a command has set in motion goes on. `--finish` states that the guest has left, which a timeout does not make untrue.
And the source may already have closed its epoch, so the outcome would be unknown anyway.
`--abort` is the way to take the order back.

The simulator already allowed for such an order once its compare-and-swap was on its way, but not before. It now waits until the
disk has moved, for ten seconds at most. It gives no command and skips no check, so a later move still fails the run.

Test: `lab/sim/tests/abandoned.rs`.

Seed 469020129 later showed the same of a `--prepare`. Its destination sent the swap at 3.719 s, and the operator gave up at 3.725 s. The world was declared at rest at 3.750 s, the swap landed 0.7 ms later,
and an attach was rightly refused because the disk was migrating. A swap that begins a migration now counts as one that moves the disk: the world is not at rest while it is on its way. No command, check or limit has changed,
and the same file has its story.

## Afterwards

With the three fixes on 0.2.0's code, the 210,000 seeds from 20,000,000 on, which had never been run, all passed. At the old
rate about two would have failed, so that is modest evidence, and the stories are the proof.
