# Orphans past the bound on caretakers never drained

A dead host's disks that have no live holder are found by the two hosts that monitor it. Each of their shards took 32 of them, and then never another. The rest kept any dirty data in their
journals until an operator stepped in, which broke promise B5. Nothing was lost, and no release had the bug.

It showed in an attack on [that bound](../power-cut-of-the-site.md#the-stampede), on real processes. A host had 100 disks and had lost its only partner. After its death, 64 disks got a caretaker within 20 s,
and the other 36 still had none a minute later.

A disk counted against the bound for as long as its claim was not blocked. But a caretaker keeps a disk after it has drained it, until the attached host returns. The only test of the bound had the array down, so that no takeover finished.

| option | verdict |
| --- | --- |
| A caretaker closes a disk that it has drained. | A migration's destination or a checkpoint can need it for ever, and `status` would stop saying `caretaker`. |
| A disk counts until it has drained. | 32 full volumes or held checkpoints would still keep all the others waiting. |
| A disk counts until its epoch is open. | Built. |

The cost is after a power cut of the site. The first host to boot now goes on to take every disk that needs no other host, such as one with the write-through policy, at 32 at a time on each shard.
Disks whose members are off are still left alone, and those made the stampede.

`a_host_drains_more_orphans_than_it_takes_over_at_once` in `lab/sim/tests/caretakers.rs` fails without the fix.
