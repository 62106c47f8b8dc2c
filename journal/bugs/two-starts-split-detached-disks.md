# Two starts at once split a guest's detached disks

No release had this bug. It lost no data: both starts failed.

## How it showed

`of_several_starts_at_once_exactly_one_succeeds` failed once, at a load of about 110 on 32 cores. The guest's two disks were detached, and h2 and h3 started it together. h3 got `data`, h2 got `root`, and both were refused the other.

## The cause

Each start first attaches the same one of the guest's disks, so that the loser stops there. It did that only if the disk was still detached. h3 attached `data` after h2's daemon had found both disks free, and before h2 looked again.
h2 took "attached" for "attached here", skipped the contest, and went on to attach all of the disks.

## The fix

A start that finds the first disk on another host asks its daemon again. The daemon then hears from that host that the guest is starting there, and refuses with the usual message.
Attaching the first disk in every case would also work, but adds a request to every start, and its refusal advises a force.

The same test holds the fix. It meets the race only by chance, since the gap is one read of etcd.
