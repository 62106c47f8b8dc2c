# One instant for several disks

Two `disk checkpoint` commands give two instants. In six tries of six, a guest's data was ahead of its log.

| option | result |
| --- | --- |
| Each disk takes its commit point, and holds back new writes until all have. | It is wrong. A write that was in flight on the first disk is answered, and the guest's next write gets into the second disk's image. |
| The command pauses the disks, and resumes them with a second request. | The pause would include two round trips through the admin API, and each reads etcd. It was not built. |
| All owners hold back new writes, and only then does any take its commit point. | A first version did this. It is right, but writes wait for the slowest shard, and the write path gains a state. |
| The instant is a flag that the shards share. An owner that finds it set takes its commit point before it takes another write. | This was chosen. Nothing waits, and outside a meeting a write pays one test of a pointer. |

An owner may take its commit point late, because until it takes another write only those that were in flight at the instant can commit. A power cut could have left any of those.
So an idle owner only looks at the flag every 5 ms, and no shard has to wake another.

A checkpoint's id already had its caller's random number. Each try uses a new number for all of its disks, so the entries show which checkpoints belong together, and no stored format changed.
They are still stored by separate swaps. A command that is killed can therefore leave some without the others, and a repeat refuses to complete that set.

The simulator's guest writes to two disks in turn, and compares the two positions. It fails without `FixImageBeforeNextWrite`. The random seeds do not make such checkpoints.
The time that a write takes during a meeting was not measured.
