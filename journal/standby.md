# A standby, against replacing a late mirror through etcd

When a mirror goes silent at peak, no write may wait over 25 ms. Nothing tells a silent mirror from a slow one.

Both designs were built. `tandem-lab bench mirror-loss` on four hosts, one run each:

| | killed: longest write | silent: longest write | silent: p99 during repair | protected again |
| --- | --- | --- | --- | --- |
| a standby takes any record that is 0.5 ms late | 11.5 ms | 2.1 ms | 0.4 ms | 1.4 and 2.4 s |
| a mirror that is 10 ms late is swapped out of the entry | 12.1 ms | 20.5 ms | 9.9 ms | 1.6 and 0.5 s |

Two more runs with the standby gave 1.3 and 1.9 ms. In steady state the two were alike (p99 300 and 318 µs).

The standby stays. Guessing wrong costs it a few extra records, so it can guess early; a wrong swap starts a repair. It also works while etcd
is down. The loser was removed in 5a984f2, and is last in 133048c.

It costs two things. Repair starts later, after a second of silence. And a takeover has one more member to account for: if the owner and the
standby die together, the disk waits, although the mirror has everything. Nobody can know that the standby was never used.

We expected a kill to be the easy case, since the connection closes. It gave the longer wait with a standby in one run of two, and we do not know why.
