# Several paths to a LUN

## The problem

With one portal, a disk's misses and destage stopped for as long as that controller was being upgraded.

## One active path

| option | why not, or why |
| --- | --- |
| The kernel's multipath device | It needs root, and the fence would depend on how it passes PREEMPT AND ABORT on. |
| Several sessions at once, under Registrants Only | Registering is then enough to write, so a stale host unfences itself. |
| **One session, and a new fence to change path** | It is what a reconnection already was, so the protocol did not change. A disk gets one link's bandwidth. |

The client keeps no state about paths. A login starts at the portal whose place in the list is the token's connection number, so a portal that
takes logins and fails commands is not chosen twice in a row. The price is that a reconnection for any other reason changes path too.

## Noticing a dead path

TCP notices a cut within seconds, but not a controller that has hung and whose kernel still acknowledges. The array's deadline would, after 15 s,
and it doubles. So a session with other paths ends when the target owes an answer and has sent nothing for 4 s. A slow target is not
silent, because a command that waits has the reservation read each second.

That read queues like any other command, so a target whose queue is full of slow commands can be silent. It would be on every path, and
no session would last. A session therefore waits at least twice as long as its own login's read and write took.
With one portal and no redirection the rule is off, since there is nowhere to go.

`make paths` fails the active one of two LIO portals twenty times under eight guests, in turn by closing it, dropping its packets and
acknowledging them in silence. What a path held back is delivered to the target afterwards. These are single runs on a busy machine:

| policy | failed requests | longest wait, s |
| --- | --- | --- |
| write-back | 0 | 4.98 |
| write-through | 0 | 4.92 |

## LUNs above 255

tgt spells LUN 16,383 as 7FFFh, in SAM's flat addressing, and LIO as 3FFFh. Trying one and then the other is not safe, since a target
may ignore the upper byte and answer for another LUN. A login asks REPORT LUNS which spelling the target has.

## A test that could pass without a fence

The test of a paused owner shut a valve, and waited until the owner had counted a write. But a session that has been idle for a second reads
its reservation before it writes, and then the valve held only that. The test now lets a mebibyte through, and waits until the valve holds what follows.

## Choosing a portal

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

A host's first session starts with the portal in the URI, and its second prefers another. A session that has failed tries its last portal last. A portal that has not answered within half a second
has the next tried beside it, in a trial session. If that answers first, the host logs in there. A portal on standby is passed over. Nothing moves back by itself, and ALUA's optimized paths are not preferred. A new owner uses its session at the URI's portal if it has one, so put
the portal of the controller that owns the LUN in the URI. That portal is part of the volume's name, and cannot be changed. `disk set --portal` changes the others.

`disk add` waits until every portal answers, checks that each leads to the same LUN and shows the same reservation, and fences across two of them. All portals must
have one target name and one LUN number. A login that is redirected follows, up to four times, and the next login asks the configured portal again.
