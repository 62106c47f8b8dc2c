# Waiting for proof that the old sessions have ended

## The problem

LIO's fence [misses a stalled write whose connection has closed](bugs/closed-connection-escapes-the-fence.md). 0.6.0 made an owner end the old
sessions before it wrote data, but went on whenever a portal seemed down, seemed hung, or refused the name. Elapsed time told those cases apart.
Seven ways to put old data over drained data came from that. Each has a file:

- [a portal group that is down, a refused name, or another company id](bugs/lio-owner-writes-without-proof.md)
- [a neighbour that is forced away](bugs/forced-neighbour-passes-for-a-hung-path.md)
- [a portal that is taken away](bugs/lost-portal-ends-the-wait-on-lio.md)
- [a session that LIO closes by itself](bugs/lio-hides-a-session-that-it-closes.md)
- [a LUN's number that has had another disk](bugs/reused-lun-number-skips-the-ending.md)

## The decision

`iscsi/ending/verdict.rs` judges each old session from three things: the kind of target, what has come of logins under the session's name, and the
state of its socket. It has no clock, and a table tests it. On LIO only an admitted login in the session's own portal group counts. A failed login has a
typed cause, and no failure changes a verdict there.

Other targets keep their rule: one portal is enough, and so is a refusal. Silence is no longer taken for a refusal, though.

Waiting for every group would let one failed path stop destage. So `disk add` and `disk set --portal` refuse a second group on LIO. With one group, the portal
through which an owner has fenced can end every session.

## How a host knows the group of a portal that is down

| option | verdict |
| --- | --- |
| Store each portal's tag in the entry. | A disk that 0.6.0 added has none, so owners would have to write them. They also go stale when the operator merges groups, which is what we ask for. |
| A discovery session's SendTargets | It gives the target's own addresses, which a NAT or a proxy changes. Not tried. |
| REPORT TARGET PORT GROUPS, at each fence | Chosen. LIO lists one target port for each portal group that maps the LUN. If it lists one, every portal of the LUN is in that group. It stores nothing, and works for old disks. |

If LIO lists several ports, a host goes by the tags that it has seen since it started. A portal that it has never seen then holds up destage while it is down.

## The way out

A wait must not strand data, and a URI's own portal cannot be removed. `disk vouch` already took a former owner off the list, but an owner never leaves it.
So an owner whose ending of its own host's sessions fails writes its token to the entry's `session_wait`, and the vouch marks that token. A bare counter
of vouches was rejected: a host that was cut off from etcd could have taken an old vouch for a new stall. 0.6.0 keeps the field and ignores it.

## What it costs

- With several groups, a failed path holds up destage and write-throughs until it comes back, or until `disk vouch`.
- A host's name that leaves LIO's access list before its sessions have ended needs one `disk vouch`. So does a `.second` name that was never there.
- Each fence sends one more command: INQUIRY, or on LIO REPORT TARGET PORT GROUPS.
- A path that hangs with a write unanswered delays the next write by one login's 4 s, where it was 2.5 s.

## What is left

- A session that LIO closes by itself is hidden from logins. [Its command window shows that](hidden-sessions.md), apart from the cases listed there.
- The superblock's slots and the fence's copy still do not wait. No run has shown a stalled one to do harm, and the wait would let one dead path stop a fail-over.
- A LIO that has changed both its company id and its vendor is treated as another target.
