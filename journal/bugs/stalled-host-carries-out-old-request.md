# A host that came back carried out a request that its caller had given up

## How it showed

A tester of the admin API cut a host off after it had accepted a command. `status` called it down, so the tester sent the command to another host, as the manual says, and went on. When the first host
returned, its discard destroyed a new disk of that name, and its forced detach or attach ended the next guest.

## Cause

An operation outlives its caller and waits through outages, both on purpose. It looked its disk up only once etcd answered, and an attach that another command had overtaken simply asked again.

## Options

| option | verdict |
| --- | --- |
| The caller waits for the operation's `timeout`. | That is safe, but it is 30 days for a detach. |
| The caller gives a lease, as in `?lease=8s`, which each of its requests renews. | This was built first, and never released. It protects only a caller that asks for it, trusts the host's clock, and is refused by hosts of the last release. |
| The request names the disk's id and attachment. | This too protects only a caller that asks. |
| The operation depends on its host's lease in etcd. | Chosen. That lease is just what `status` goes by, and needs no second clock. |
| The operation keeps to the attachment that it found first. | Chosen as well, for a host that only etcd hears. |

## Fix

Before each call to etcd, an operation checks that its host is still live under the lease that it had when the request can first have been sent. Every entry is followed by such a call, so an operation acts only on entries from
before anybody could find its host down, and a later command makes its swap fail. It ends with `unavailable`, which the drivers for OpenStack already answer by asking another host.

An attach or a `migrate --to` that is overtaken asks again only if the disk has not changed hands. Otherwise it fails with `superseded`.

## Tests

`a_host_that_was_down_does_not…` and `an_attach_that_has_waited…` in `lab/e2e/tests/api.rs`.

## Cost

An operation that changes something makes twice the calls to etcd. An outage of etcd that lets leases lapse now fails such operations, where they used to wait. Of two forces at once, one may fail.

The first version broke `disk attach --accept-restore`, as a tester of the fixes found: that command ends the attachment itself, and took this for another's doing. It now attaches a disk that it finds detached.

## A host that stalls and keeps its lease

The fix above left this open. A host stalled for under 3 s with a `disk remove --discard` in its socket. Its caller sent that elsewhere and made a new disk of the name, which the first host then read and discarded.

| option | verdict |
| --- | --- |
| Refuse a request that has lain in the socket for too long, by the kernel's clock. | A caller can replace a disk in 0.3 s, and a limit below that would refuse good requests on any busy host. It also misses a delay in the network. |
| Refuse if the entry is newer than the last revision that the host knew before the request. | That is also true of a caller that creates a disk at one host and at once attaches it at another. |
| The request names the disk's id. | It protects only a caller that asks, and only from a new disk. |
| The operation acts only on entries that it read while its caller was still connected. | Chosen. A caller that times out closes its connection, and this needs no clock. |

After its first read of entries, an operation asks the kernel whether any connection that sent it is still open. If none is, it fails with `unavailable`, and a repeat of the `PUT` starts it afresh.
The answer 202 waits up to 1 s for that read, so a caller with `wait=0` is covered too. The cost is that wait, normally milliseconds, and a second descriptor for each admin connection.

The test is `an_operation_whose_caller_left…` in `lab/e2e/tests/api.rs`, which stalls that read. A second test paused the host with the request and the close both in its socket.
It passed without the fix too, in the one run that was made, so it was dropped.

## A kept connection failed a fresh command

A tester of the fixes kept a connection open through a stall of etcd. Its next command failed with 422, because a request gets the lease of its connection's last answer.
Giving an idle connection the new lease would admit a request that the network had held through the outage. So the host now refuses with 503 before it enters the id, and the same request succeeds when it is sent again.
The test is `a_connection_that_has_outlived_a_lease…`.

## Settings, checkpoints and hosts' commands

These kept to their disk's id, but read everything else afresh. So a `disk set --read-only` that had waited undid a later `--read-only=false`. A checkpoint was made after its release, and kept the next job out.

| option | verdict |
| --- | --- |
| Fail if the value has changed since the first read. | It misses a later command that sets the old value. |
| Fail if any such command has come since. | Two callers that set different limits at once would fail each other. |
| Fail then only if no request for the operation is waiting for its answer. | Chosen. While its caller waits, the two commands overlap, and either order is right. |

Each compares what its rivals always change: the version of the settings, the last resize, the count of decisions, the checkpoint's id, or the revision of the host's record.
`disk set`, `host evacuate` and `host resume` therefore write to etcd even if they change nothing. A drive has no such number, so its commands ask their host a second time only for a caller that waits.

The tests are `an_overtaken_…` in `lab/e2e/tests/api.rs`. The cost is one more write for `disk set`. A caller that only polls gets `unavailable` if its operation is overtaken, and must send it again.

## Drives

A command for a drive read no entry, so neither its host's lease nor its caller was checked before its first call. And a removal named only a path: one that stalled, on the command line too, removed the next drive there.

Both commands now first read the host's drives, and go on only if a caller still waits. A removal sends the ids that it has read in a header, which earlier releases ignore. The host refuses with `superseded` if the path now means another drive.
Sending the id in place of the path was not chosen, since only the host can follow the path's links.

The tests are `a_removal_spares_the_next_drive_at_that_path` in `lab/e2e/tests/late_commands.rs`, and `a_command_for_a_drive…` in `lab/e2e/tests/api.rs`. The cost is one more call. A caller with `wait=0` gets `unavailable` if that takes over 1 s.

## What a host cannot tell by itself

If a caller leaves its first request open, or the network loses its close, the stalled host still carries that request out. The host receives the same bytes as from a caller that has sent the command just now, for the new disk, and that one must be obeyed.
The same goes for an operation that was answered with 202 while etcd took over 1 s, and that nobody cancels. A blank drive has no id, so a `host drive add` that is on its way to the drive's host can land late too.
Only the caller can tell the two requests apart. Making every request name its disk's id would do that, but would refuse every caller that follows the last release's manual. An optional id would help only a caller that is rewritten, and closing the first connection is less work for it.

## Requests name a version

That remedy has since been built, because an open connection cost a disk. Once the upgrade from 0.5.0 is committed, a request that changes something must send a version as `If-Match`.

- A disk's version is a digest of its id and of the counts that commands move. etcd's revision would not do, since destage keeps changing it. The operation compares it at its own first read of the entry.
- A host's version is the revision of its record. A flag would not do, since `evacuate` and `resume` bring it back to what it was. The record lists drives too, and a drive's host compares the version itself before it adds one.
- Versions have routes of their own, and are not fields of the views. `disk show` asks hosts and fails for a missing disk, whereas a version needs only etcd and must exist for `disk create`.

## Versions that never recur, and cover all that a command changes

That left three cases, which were found by reading and then reproduced. A missing disk always had the same version, so a late `disk create` or `disk add` went through once its repeat's disk had been removed again.
`host failover`, `excuse` and `retire` compared the version only as they began. And a forced attach or a migration moved the other disks of a group, which were not compared.

| option | verdict |
| --- | --- |
| Wrap every transaction of a request in its condition. | It reaches too little. Most changes are made by another host, in that host's own transaction, and an excuse is never stored. It would also fail an evacuation that is only waiting. |
| One counter of commands for the whole cluster. | Any two callers would fail each other. |
| Every command for a host writes the host's record as it begins. | Two fail-overs that are repeated on `changed` could overtake each other for ever, since each asks witnesses before it acts. |
| A version covers all that the command can change and never recurs, and what was compared is the condition of the change. | Chosen. |

- A vacant name's version is the revision at which the index gained the last disk of that name. The insertion is conditional on the index having no later one, which replaces counting tombstones just before it. Nothing new is stored.
- A host's version is the revisions of its record and of its run. Every command changes the record through one function, which compares the version, swaps on it, and writes even if nothing changes.
  A fail-over does that after it has read its disks' counts of decisions, which the takers compare. An excuse sends the version along, and each host compares it with etcd.
- A disk's version has a second part for its group. Only the commands that move a group compare it, so callers that attach a guest's disks side by side do not fail each other.
  An attach or a migration then judges whether a disk has changed hands from the entry that was compared, and not from a later read.

The first guess was that comparing the host's record more often would do. But a host that returns as it was does not write its record, and neither did a repeat that found nothing to do.

The tests are `a_late_request_…`, `…_that_has_waited_…` and `a_force_that_stalls…` in `lab/e2e/tests/api.rs`, and `a_late_insertion…` in `crates/registry/tests/registry.rs`.
The cost is one write to etcd for a fail-over, an excuse or a retirement that finds nothing to do, and a read of the group for a version. Of two such requests for one host at once, one may fail with `changed`.
