# Seeing a session that LIO hides

## The problem

When LIO closes a session by itself, [neither the fence nor a login waits](bugs/lio-hides-a-session-that-it-closes.md) for that session's stalled write. Only the old socket showed it, so the write
landed on newer data if the owner migrated, died, restarted or lost that path.

## What does not work

No command proves that such a write has ended. [The first search](bugs/closed-connection-escapes-the-fence.md#the-search-for-one-command) holds for a hidden session too, and these were added to it. None was run.

| idea | why it fails |
| --- | --- |
| A layout in which a late write is harmless | The volume is the guest's plain image, so each block has one place. |
| A source that refuses to hand the disk on | It closes only the planned case. And an unanswered write looks the same when the source has lost the array, which is a reason to migrate. |
| Keeping the socket in systemd's store | It closes only a restart under systemd. |
| A witness session under the old name, which the change closes when it gets to it | If the change has already ended, nothing closes the witness, and that silence proves nothing. |

The wrong guess was to ask whether the write has ended. It is enough to ask whether LIO can be hiding anything, because otherwise the login has waited for it.

## The decision

LIO closes a session by itself in `target_shutdown_sessions`, which has two callers: a change of an access list's `cmdsn_depth`, and the list's deletion. Disabling a portal group closes sessions too, but refuses logins meanwhile.

The change of depth sets the new value first, and `lio_target_nacl_cmdsn_depth_store` holds the portal group's lock until the last command has ended. So for as long as it hides a session, every login under that name is granted
another command window than the hidden session had, and nobody can set it back. On Linux 6.1's LIO, a successor was granted 256 beside a hidden session of 64, although a write of 64 to the list had been started.

- A fence on LIO answers with its session's window. Before an owner writes data under a new token, it puts that in the entry's `data_session`. One record is enough, since all earlier sessions have ended by then.
- After the logins that end a listed host's sessions, a host or `disk remove` logs in once more under the recorded name, in the recorded portal group, and pings. Another window means that the host stays listed, and that writes wait.
- A source that is alive takes itself off the list when its socket closes, so a migration needs no operator.
- An owner whose own socket breaks, or lies behind a hung path, makes the same comparison. The 4 s after which a path counts as hung now only chooses between the socket and the window.
- An owner that sees its socket stay open on a working path marks the record as hidden. Nobody else's login then counts, whatever the window.

The recorded group also covers a portal's address that has moved to another group. The successor used to take its login there for the session's end, and now waits.

| where to keep the window | verdict |
| --- | --- |
| the fence's copy | 0.6.0 takes a sector with any further byte for no copy at all. |
| the superblock | It needs no etcd. But a former owner that restarts takes itself off the list without reading it, and its write can stall too. |
| the entry | Chosen. 0.6.0 keeps a field that it does not know, so no format changes. |
| the entry, with both of a host's names in advance | A reconnection would need no etcd. But nobody notices a change to the unused name, so a death months later would wait for a vouch. |

## What it costs

- A window that changes between an owner's death and its successor's check needs one `disk vouch`, although no write may be stalled. That includes a target that comes back from a power cut of the site with another `cmdsn_depth`.
  Guests are served from flash meanwhile. A running owner records a new window within a minute even if it is idle, and a clean shutdown drops the record if every write was answered.
- On LIO, the first write after a fence waits for one swap in etcd, if its name, portal or window is new. While etcd is away it waits 2 s.
- A takeover makes up to two more logins, which the disks of one target share if they ask together.

## The second design: no write without evidence

A tester of arrays lost data in two cases that the first design had left, twice each on real LIO: a proxy closed the connection, and an owner had reconnected while etcd was away. A deleted list was open too.
All three took a missing sign for proof. These rules replace what the sections above say of a socket's close and of waiting 2 s for etcd.

| rule | what it closes |
| --- | --- |
| A close counts as a break does, so the window decides. | A proxy's or a firewall's close. |
| Data goes only through a session whose window the entry has. | An outage of etcd. |
| A taker that finds no holder, although LIO has not restarted, marks the record as hidden before it registers. | A list that is deleted and generated anew. |
| A marked record ends only with `disk vouch`, or when the same claim has ended the session itself. | A source that takes itself off the list after its destination has seen the deletion. |

### Without etcd

Each fence moves a LUN to the host's other name, so a reconnection needs a new record. Running disks must still outlast an outage.

| option | verdict |
| --- | --- |
| Record both names in advance. | A change of the unused name's list closes no session of the disk. So every host would have to log in each minute to ask, or a death months later would need a vouch. |
| Let a successor doubt whoever fenced after the record. | An owner that dies between its fence and its swap has written nothing, and would need a vouch. The array's restart beside one death could do that. |
| Fence again, and so return to the recorded name. | Chosen. It needs no login. The swap that got no answer may still land, so it keeps the former window, and a second swap drops that. |

The record is now made right after each fence, and not at the first write, so that an idle disk has one when etcd goes away.

### Telling a deletion from a restart

The first design gave up on the deletion because a restart drops the registration too. That overlooked PRgeneration. `core_scsi3_free_pr_reg_from_nacl` drops a list's registrations when its LUNs are unmapped, which
must precede the list's deletion, and leaves `pr_generation` alone. A restart makes a new `se_device`, whose generation is zero, and each REGISTER adds one. So a LUN with no holder and a generation above its number of keys
has lost its reservation without a restart. The next REGISTER hides that, so the fence stops with `LostFence` until the entry has the mark. Such a fence already waited for etcd.

### Two needless waits

A clean stop kept the record in 9 of 30 tries under load. It now sends no more data, and waits up to 2 s for the array's answers. And 0.6.0 never renews a record that it finds. The record now has the last claim that
kept it, and lapses when a later epoch has been opened: that owner has written without regard to it.

A vouch also used to lapse at the owner's next fence. Changing a host's second list causes such a fence just when the operator vouches, so the script had to vouch twice. It now counts until the owner has written again.

The earlier record reaches the superblock sooner too. Two tests then found `disk add --recover` refused because the recorded portal was silent, although the operator had left its group out. That command ends no session
in such a group and keeps the LUN reserved for them, so it now skips their window as well.

### What it costs

- Changing `cmdsn_depth` needs a vouch for each disk that has a write unanswered at that moment. Before, the target's close was believed.
- So does unmapping a LUN or clearing its reservation, if a write was cut off or the owner does not fence again itself.
- A change of name costs two swaps in etcd, and not one. Without etcd it costs 2 s and another fence.
- Writes to the LUN wait for etcd if it goes away between a claim and its first record, or while the window changes.
- A fence on LIO sends one more command, READ RESERVATION. A new owner ends a slow source's sessions after 2 s even if it has nothing to write.

## What is left

In each case a write is stalled, LIO hides its session, and the socket is lost before the stall ends. The safe and the unsafe history then look alike to every initiator.

1. **The list is deleted and generated anew after the next owner's fence, and before its login.** That login now follows the fence at once, or after 2 s if the old owner may be alive. The fence has removed the old key, the window is
   the same, and LIO admits the login at once, as it does when the session has ended. Logging in before the fence would let a replaced owner end its successor's sessions. `still_open_…` in `crates/array/tests/iscsi_closed.rs` shows the loss.
   By the code, the same happens if the old owner or `disk remove` ends the sessions after the deletion and before anybody fences. It also does if the list was generated, and then made explicit without mapping its LUNs.
2. **The session logged in during the change.** The change first waits for another stalled session of that list, and closes the newer one afterwards, which has the new window and keeps its key. No login takes the lock that the change holds
   (`tpg_access_lock`), so the owner cannot ask whether a change is under way. An owner that lives long enough to see its socket stay open still marks the record.
3. **The owner ran 0.6.0,** which records no window. Waiting for a vouch would stop every disk at the upgrade.

`disk add` cannot refuse the layout that allows the first case, which is explicit lists in a group with `generate_node_acls`. A login under an unknown name would show that the group generates lists, but nothing shows
whether a host's own list is explicit, and groups with only generated lists are safe and common. The setting can also be turned on during the deletion.

With several portal groups, an address that leads now to one and now to another can still give the ending and the comparison different groups.

## Who may end a doubt

A tester then showed [three ways in which the second design forgot a doubt](bugs/own-ending-clears-a-hidden-session-on-lio.md). The wrong guess was that the end of a session is one fact for the whole host. The evidence
for a deletion is a LUN's lost reservation, so only some of a session's LUNs may have it. Each LUN now finds the end for itself, and a socket that another LUN has closed counts as one that a proxy has closed.

Sharing the doubt between a session's LUNs was the other option, and was not built. A neighbour that another host has taken over can end the session before any LUN of this host has seen the deletion.

- Each LUN with a write unanswered compares the window itself. Those that ask together share the login.
- A vouch for one disk no longer frees its neighbours.
- If the operator vouches while the disk is on another host, the run that saw the deletion keeps its own doubt. The disk needs a second vouch if it returns to that run.
