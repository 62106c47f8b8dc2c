# Every command in the admin API

## The problem

The API had only the steps that a command asks of one host. Adding, removing and showing a disk were missing, and a caller had to find the right host. A prototype of a cloud's driver therefore ran the command line, with the admin's key.

## One implementation

Only the last option was built.

| option | verdict |
| --- | --- |
| A route and a request type for each command | Every option, default and conflict would be written twice. |
| The daemon runs `tandem` as a child | An upgrade replaces that program under the daemon, and a password would be on its command line. |
| A request's fields become arguments for the command line's parser | Chosen. A new option is in the API, and in its schema, as soon as it exists. |

The cost is that a refusal spells a field as its option, such as `--host`.

The commands run on a thread of their own in the daemon, each with its own connection to etcd, as on the command line. A panic there fails only that operation.

## Where an operation lives

It is in the memory of the host that was asked. Keeping it in etcd would let another host go on with it. But that host would have to decide whether the first is dead, and whether the caller still wants it,
and commands were built so that only a caller who is still there decides where a disk is. Every command can be repeated, so the caller does that after a restart.

An id that the caller chooses covers the remaining danger, which is a repeat of a force that arrives after the next guest has the disk.

## With whose key

A host has only its own key, which other hosts did not let force or detach. Putting the admin's key on every host was out of the question, and TLS gives a host no proof of its caller that it could pass on.
At first a host named its caller in a header, and was believed. The next section says what replaced that.

A control plane's key must be kept out of etcd, which only the revocation list does. A new serial number would have been missing from the lists that existing etcd machines hold. So its certificate has the monitor's, which is on every list.

## Restoring promises S3 and S9

Believing the header weakened two promises: that a host's key cannot use the admin API's other commands (S3), and that only the admin's key can fetch a ledger (S9).
A thief with a host's key had needed a route to etcd, and now needed only one to an admin port. `each_key_is_held_to_its_own_commands` got 200 for a force and for a ledger, and now gets 403.

| option | verdict |
| --- | --- |
| Believe only a few named hosts | Their keys still break both promises. |
| Redirect the caller to each host in turn | It is sound, but an operation could no longer outlive its caller. |
| The caller signs each request, and the daemon passes that on | Plain `curl` would no longer do. Each host would have to work out which steps a command permits, and remember which it has seen. |
| Pass on the caller's signature from its TLS handshake | It proves a connection, and neither a request nor a time. rustls does not give out the transcript. |
| A service that carries out operations where the caller's key is | This was the first choice, on paper. A caller could no longer ask any host. The service would need a new role with access to etcd, on the cloud's controller, which is the machine that a control plane's key was made to keep out of etcd. |
| A grant in etcd for each step | It adds a write to etcd to each step, and a key with a route to etcd could write one. |
| Call the daemon back | Chosen, and the only one built. |

The call back was first rejected because a thief who has the whole host answers yes. But that thief has the host's route to etcd too, and so every disk, in every release: that is exception X13. No option above changes it.
What had been lost was the protection against a key alone, and the call back restores that. A step carries a random token. The host that gets it asks the sender's daemon, at the address in the config or in etcd,
which request it has sent with that token. The token is good once, for that one host, while the step lasts.

S9 has no exception, so `/v1/ledger` is refused even for a confirmed step. Some commands must still learn whether etcd is behind the hosts. Having each host compare its own ledger with etcd would not do,
because the host that matters is the one that has not reached etcd. So they get `/v1/known-entries`: the ledger's entries, with a digest in place of each volume's URI, which is where passwords are.
The operation puts etcd's URI back wherever the digests match, so the comparison is the same as the command line's.

The costs are a second TLS connection for each step that changes something, and that hosts must reach each other's admin ports in both directions. The times below are from before this change.

## Times

These are medians of 15 alternating calls, with the worst in brackets, on nine hosts that shared three busy cores. Each call made a new TLS connection.

| ms | API | command line |
| --- | --- | --- |
| `disk show` | 15 (24) | 17 (25) |
| `disk attach`, repeated | 30 (39) | 41 (54) |

## Attack

With the control plane's key, 1,170 requests gave the commands' fields values such as 2^64 - 1, 500 billion years, an empty string, a NUL, `--help` and a list of 300 names. No daemon died or logged a panic.
`disk add`, `host retire`, `host evacuate` and portals were left out.

## What changes a version, and which operations outlast a fault

The manual of 0.6.0 leaves these details out.

| the version of | also changes when |
| --- | --- |
| a disk that does not exist | a disk of that name is made, even if it is then removed again |
| a disk in a group | another disk of the group changes. Only `disk migrate` and a forced `disk attach`, which move the whole group, mind that |
| a host | one of its drives is added or removed, its daemon starts, or it returns after its lease has lapsed |

A host keeps its operations in memory. It forgets one a day after its end, or once later results take 32 MiB, which is about 30,000 small ones. When its daemon stops, its operations are interrupted and forgotten, although
a detached disk goes on draining. If you get `no-such-operation`, or the host is down, send the command again to any host. That is like repeating it on the command line, so do it before you send the disk's next command.

A host that comes back does not finish what you have sent elsewhere. Once its lease in etcd has lapsed, which is when `status` calls it down, its operations fail with the code `unavailable`. That can also follow an outage of etcd.
Send such a command again if you still want it. Only drains, traces, reloads and commands that change nothing go on.

Close your connection to a silent host before you send its command to another. It then drops a request that it had not begun on, and the same `PUT` would start that afresh.

A host that is silent but still up goes on with the operations that it has begun, so cancel them when you can. Each keeps to the disk, the attachment and the migration that it found first, and fails with `superseded` where it would change a later one.
A setting, a resize, a checkpoint or a command for a host that a later command has overtaken fails with `changed`, or with `unavailable` if no `PUT` or `POST` for it is waiting for its answer.
A command for a drive also fails with `unavailable` if nobody waits and it has yet to hear from the drive's host, or would have to ask it again. A removal leaves alone a drive that was added after it began.

A daemon that carries out an operation for the admin or a control plane must ask other hosts for its steps, and its key alone does not allow those.
So it sends a random token with each step. The other host calls the daemon back, at its address in the config or in etcd, and acts only if the daemon confirms that it has sent
that request to that host. A token is good once. No operation can fetch a ledger or take part in a recovery. To learn whether etcd has lost data, an operation gets the entries that hosts know, without their volumes' URIs.
