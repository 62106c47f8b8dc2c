# A slow etcd was given more work, and a restarted host never served

## Who found it, and how it showed

A run on 500 hosts first showed it, and a tester of the limits then saw a restarted host wait for a minute. We repeated it on 4 hosts and 80 disks, with one etcd.
Either every `fdatasync` of etcd was delayed, or etcd was stopped for 1.7 s in every 1.8. Each figure is one run on a busy machine.

| etcd | watches a second, before and after | transactions a second | the last of 40 disks serves after a restart, s |
| --- | --- | --- | --- |
| healthy | 0, 0 | 4.5, 4.3 | not timed |
| syncs take 0.6 s | 0, 0 | 2.4, 2.3 | 71, 29 |
| syncs take 1 s | 28, 5 | 11, 3.2 | not in 70, 44 |
| stopped for 1.7 s at a time | 103, 5 | 28, 2.8 | 14, 7 |

The five watches that remain are about one reconnection of one host in 25 s, from before it had learnt that etcd was slow.

## Cause

Every limit was fixed: 2 s for a call, 1.5 s for a new connection, and 0.3 s for a sign of life. An etcd that was slower than those finished work that nobody waited for any more, and was then asked
again, over a new connection with all of its watches. And while answers were slow, a host sent one request at a time, each for one disk.

## Fix

Each limit is now at least three times the slowest recent answer (`crates/registry/src/patience.rs`). A member that times out but shows that it is there raises that too. Silence raises nothing, so a member that is cut off from a healthy
cluster is left as soon as before. Reads of entries that wait for a turn go in one request (`shared_reads.rs`).

| other option | verdict |
| --- | --- |
| Give the watches a connection of their own. | No. A swap is sent only over the connection on which its entry was read, which is how a restore is noticed. It would also not have helped the restart. |
| Wait without limit while the member answers `Status`. | No. A proposal that is lost in an election would then hold a fail-over for etcd's own 7 s. |

## Test

`a_host_works_with_an_etcd_whose_every_answer_is_late` and `disks_that_wait_for_a_slow_etcd_are_read_in_one_request`, in `crates/registry/tests/registry.rs`.

## Cost, and what is left

For about half a minute after etcd was slow, a host takes up to 18 s to leave a member that falls silent, so its lease can lapse. `status` still says `etcd-down` if etcd takes over 1.5 s. Nothing was run again on 500 hosts.
