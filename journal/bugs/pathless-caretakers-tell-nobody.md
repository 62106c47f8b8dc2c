# Two caretakers without a path gave way only to each other

## How it showed

The audit's `half-connected`, seed 513006206, at 988c4a26. h2 died, and its disk's other holders, h3 and h4, could not reach the array. They took turns as its caretaker for the 90 s that the audit waits.
h1 and h5 had a path, and never tried. Nothing was lost, but the dirty data was neither drained nor given another copy.

Found by the audit.

## Cause

A caretaker [gives way](stuck-caretaker-is-never-relieved.md) to whoever is next in line, but only hosts that watch the disk's entry stand in it. Those are its holders, and the two hosts that follow the dead one by name, which scan etcd for its disks.
Here those two were the holders. The earlier story had four hosts, and a monitor with a path.

## Fix

A caretaker that gives way sends `Remind` to a host that has no role for the disk, and to one more each further time. That host watches the entry, and takes its place in line. The order is by a hash, so it soon leaves a rack that has lost its path.
It is the same for all caretakers, so a fleet whose array is away for all does not join in host after host. No message has changed, and any host could already become a caretaker.

The first version told them after its swap. That ends the claim and the task with it, so nobody was told, and the story still failed.

## Test

`a_caretaker_that_gives_way_tells_a_host_that_has_not_heard_of_the_disk` in `lab/sim/tests/caretakers.rs` fails without the fix. `a_fleet_does_not_take_turns_as_caretaker_while_the_array_is_away_for_all` bounds the cost.

A copy of the audit's episode, on six hosts, took the array from the holders and both monitors. It failed three rounds of three at 988c4a26, and passed the same three with the fix, where the disk drained after 32, 32 and 59 s.
Its first form, which let mirrors rotate, passed without the fix too, and so proves nothing of its one round before and three after. `half-connected` passed with the fix and the same seed, but a seed does not choose the holders.

## Cost

While the array is away for all of 24 hosts, an orphan used 18 epochs in the first ten minutes, where it had used 12. If nearly all hosts lack a path, it takes long to find one that has it, since patience doubles.

## Attack

On six real hosts, the owner was killed while its holders and monitors lacked the array. etcd was then restored or emptied: as the first caretaker gave way, once a reminded host had claimed the disk, or once that had drained it. In some cases the reminded hosts were restarted too.
In all ten cases a forced attach before the recovery failed, and every write was read back after it.

With a path on only one of the five survivors, that one had the disk after 31, 45 and 151 s. In another such run it did not have it when the script gave up, after 150 s. That is the cost above: each of the others may have two turns first.

## Going straight to a host with a path

A caretaker that gives way now asks the holders and 16 other hosts whether they find the volume, and claims the log in the name of one that does. A live taker keeps the others in line away, and they remind it of its claim,
as they do after a swap that landed late. If that host gets no login either, it gives way in turn. If none has a path, the old order applies. This needs format 3.

`an_orphan_goes_straight_to_the_only_host_with_a_path` failed without it. The cost is one more epoch, up to 2 s, and a read of etcd and a look at the array by each host that is asked.
