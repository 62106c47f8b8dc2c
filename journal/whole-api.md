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

## Times

These are medians of 15 alternating calls, with the worst in brackets, on nine hosts that shared three busy cores. Each call made a new TLS connection.

| ms | API | command line |
| --- | --- | --- |
| `disk show` | 15 (24) | 17 (25) |
| `disk attach`, repeated | 30 (39) | 41 (54) |
