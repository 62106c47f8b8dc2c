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
A grant in etcd would prove nothing either, since any host can write one. So a host names its caller in a header, and is believed. A host's key could already change any entry. What is lost is that a thief with such a key
needed a route to etcd, and now needs only one to an admin port.

A control plane's key must be kept out of etcd, which only the revocation list does. A new serial number would have been missing from the lists that existing etcd machines hold. So its certificate has the monitor's, which is on every list.

## Restoring promises S3 and S9

Believing the header weakened two promises: that a host's key cannot use the admin API's other commands (S3), and that only the admin's key can fetch a ledger (S9).
The last lines of `each_key_is_held_to_its_own_commands` show both. None of the options below has been built.

| option | verdict |
| --- | --- |
| Ask the first host whether the operation exists | A thief who has that host answers yes. |
| Believe only a few named hosts | Their keys still break both promises. |
| Redirect the caller to each host in turn | It is sound, but an operation could no longer outlive its caller. |
| The caller signs each request, and the daemon passes that on | Plain `curl` would no longer do. Each host would have to work out which steps a command permits, and remember which it has seen. |
| Carry out operations where the caller's key is | Best. |

In that design a service, started from the same program, serves `/v1/operations` on the machine that already holds the admin's or the control plane's key. It admits only callers with that same role.
It runs the same commands, and asks hosts with that key, so TLS proves every step. The header and `is_deputy` are deleted, and no host has more authority than its own. Three things go with it.

1. A control plane's key has no access to etcd, so its service also needs a key of a new role, which no host holds and which can be revoked alone. Hosts let that role ask for the steps of a control plane's commands.
2. That role may not fetch a ledger. A command that reads ledgers today gets a route that answers only its question. That restores S9.
3. The libvirt hook has only its host's key, so a start must not need the admin's. The host that is asked to give up a disk checks for itself that no guest uses it, and accepts no force. S3 then lists that among a host's own commands.

The cost is one more service to run, and that a caller can no longer ask any host for an operation. A host's key could still write etcd, which is exception X13.

## Times

These are medians of 15 alternating calls, with the worst in brackets, on nine hosts that shared three busy cores. Each call made a new TLS connection.

| ms | API | command line |
| --- | --- | --- |
| `disk show` | 15 (24) | 17 (25) |
| `disk attach`, repeated | 30 (39) | 41 (54) |

## Attack

With the control plane's key, 1,170 requests gave the commands' fields values such as 2^64 - 1, 500 billion years, an empty string, a NUL, `--help` and a list of 300 names. No daemon died or logged a panic.
`disk add`, `host retire`, `host evacuate` and portals were left out.
