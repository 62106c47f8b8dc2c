# Mirrors with full ledgers were changed round and round

## How it showed

The maintenance storm of `make storms` did not end. On 12 simulated hosts, etcd took 3,000 swaps a second. At eb67427 it had not ended after 18 minutes of processor time on 48 hosts, and since ledgers refuse migrations it failed.

Found by the simulator's storms.

## Cause

There were two.

A host said that it was full only while its ledger was refusing some disk. The owner then chose another mirror, the refusal ended, and the host was chosen again at once. With several such hosts, each disk went round them as fast as etcd answered.

And the storm's ledgers were all full, which no real host's is. A ledger's size follows from its flash, which the storm divides by 100,000, while a host has a role in as many disks as at full size. The storms' recorded results were from before there were ledgers.

## Fix

A host now says that it is full for 10 s after its last refusal.

The storms give each host a ledger of 4 MiB, which is an eighth of a real one. Their flash, load, seeds and goals are as they were.

The first attempt kept a part of each ledger for guests that arrive, so that the storm's migrations were not refused. The storm then ran for as long as at eb67427, without ending. That was undone.

## Test

`mirrors_whose_ledgers_are_full_are_not_changed_round_and_round` in `lab/sim/tests/ledgers.rs`: 170 disks made 51,000 swaps in 30 s, and now make 510.

## Cost

A host whose ledger has room again is passed over as a mirror for up to 10 s more, and its own disks write through for as long.

## Attack

Three real hosts with 32 MiB of flash took 134 disks before they refused more. With all of those written to, etcd made 18 changes a second, also after one host was killed, and no write took 50 ms.
After a fail-over every disk had its last write. Once most were detached, the rest were in write-back. The test fails without the fix. Nothing was found.
