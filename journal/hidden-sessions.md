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

## What is left

In each case a write is stalled, LIO hides its session, and the socket is lost before the stall ends. Only the first was run.

1. **The list is deleted, and its group generates another with the same window.** The owner then dies, restarts, loses that path or gives the disk up before it has marked the record. It needs two time-outs of 4 s to see the
   session hidden, or `array_deadline` and one if the disk has a single portal. Without `generate_node_acls` the name is refused, and writes wait. The deletion also drops the owner's registration, but so does a restart of a
   target that has not restored its reservations, which must not need an operator. `still_open_…` in `crates/array/tests/iscsi_closed.rs` shows the loss.
2. **The session logged in during the change.** The change first waits for another stalled session of that list, and closes the newer one afterwards, which has the new window already. The mark helps here as in the first case.
3. **The entry lacks the session.** Its owner ran 0.6.0, or could not reach etcd from its last fence until its end. Making writes wait for etcd would break the promise that running disks outlast its outage.
4. **A proxy or a firewall closes or resets the connection.** The owner takes that for the target's close. Comparing windows then would make every change of depth under load need a vouch.

With several portal groups, an address that leads now to one and now to another can still give the ending and the comparison different groups.

## What a tester found

A tester of arrays showed cases 3 and 4 on real LIO, twice each. In case 4 the verdict is to write although the window has changed, so comparing it there would trade the loss for a wait. That is the next thing to try.
The tester also found two needless waits for `disk vouch`. A clean stop under load kept the record in 9 of 30 tries, since it does not wait for the array's answers. And 0.6.0 never renews a record that it finds.
