# The registry, and the operator's commands

All figures are from real processes on one 32-core machine that was busy with other work (load average 30 to 45),
in the development profile, with Debian's etcd 3.4 on a filesystem in memory. Take them as ratios.
`cargo run -p tandem-registry --example costs` makes the registry's figures again.

## Finding one host's disks

A host needs the entries that concern it when it starts, and a caretaker those of a host that has died. Every
partner of a dead host may ask at once, which is when etcd is least able to spare the work.

| way, with 5,000 disks on 240 hosts | median | worst of 21 | cost elsewhere |
| --- | --- | --- | --- |
| read every entry in pages, and filter | 66 ms | 91 ms | none; grows with the fleet |
| read a key for each of the host's roles, then those entries | 8 ms | 19 ms | a swap also writes the keys of new roles |
| every host watches every entry | not built | | each swap is sent 240 times |

We keep role keys. Reading every entry is still what `status` does, so both can be timed. A swap puts a role's key
in a nested transaction, only if it is missing, so raising a watermark still writes one key. A swap does not know which
roles the old entry had, so it removes none. The next scan removes them, on condition that the entry has not changed.
The keys may thus say too much but never too little, and a scan checks each entry anyway.

## Watches that survive anything

The usual way is to resume from the last revision seen, with a second path for when that has been compacted. But a
host wants only the latest entry. So each disk is watched from the present, and read once etcd confirms the watch.
There is one path, and it runs at every start. The fleet's watch does need each event, so it starts from a reading,
and starts again from another if that is refused.

A silent connection is worse than a broken one. etcd takes HTTP/2 pings closer than five seconds as abuse, so the
lease's renewal is the probe: if one takes over 1.2 s, the connection is dropped with everything on it. The client
library would spread calls over all members, and so send every third to one that is paused. We use one member at a
time, and race them for the next.

- With one of three members paused, in turn, a swap was made and seen by a watch after a median of 2.0 s, and at
  worst 3.9 s in 15 tries. That includes elections. Two seconds is one call's patience.
- After etcd was killed and started under 240 hosts, all had reconnected within 0.3 s of the first.
- Pausing etcd for six seconds makes every lease lapse when it wakes. All 240 hosts took new ones, and every disk
  was serving normally when we looked, about four seconds later. A lapsed lease alone never starts a caretaker.

## Commands that a paused host cannot hang

A time limit on each request does not work. A drain may rightly take days, and asking again would move its barrier,
so that it might never finish under a busy guest. So a request has no limit. The command line polls the entry while it
waits, and drops the request when the entry points elsewhere. TCP keep-alives find a machine that has vanished.

## Status at 240 hosts

`status` asks every host itself. Having hosts publish their figures in etcd would cost 240 writes a second for ever,
and show nothing just when etcd is down.

| 240 hosts, 5,000 attached and idle disks | `status`, three runs |
| --- | --- |
| at first | 0.8 to 1.2 s |
| with P-256 keys and X25519 | 0.25 s |
| two hosts paused, leases still current | 1.55 s |
| the same, leases lapsed | 0.56 s |
| etcd paused | 1.57 s |
| etcd dead | 0.2 s |

I guessed that parsing 5,000 entries was the cost. A profile showed three quarters of the time in P-384 arithmetic,
which both the certificate library and rustls chose by default, and for which ring has no assembly. Hosts were paying
the same for each connection to a peer. `disk show` now takes 21 ms from start to exit.

## Evacuation's race

An owner that has not yet heard of an evacuation still counts the copies on that host, and honestly reports nothing
underprotected. So each host lists the evacuations that it knew of before it made its report, and `evacuate` believes
only reports that list this one.
