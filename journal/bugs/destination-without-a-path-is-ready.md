# A destination without a path to the array said that it was ready

## How it showed

`disk migrate --to` exited with 0 for a host that could not reach the volume. libvirt moved the guest there and ended the source, and the guest's disk waited until the path came back.

Found by a tester of [the fix for an unfenced hand-over](unfenced-handover-forks-history.md#attack).

## Cause

A migration's switch-over [now needs the array](unfenced-handover-forks-history.md), and its preparation did not look. Before, such a guest could write, and only its misses and its destage waited.

## Fix

The destination logs in to the volume once before it records the intent. The command waits until that works, and says why.

## Test

`a_host_that_cannot_reach_the_volume_is_not_ready_for_a_migration` in `lab/e2e/tests/commands.rs`.

## Cost

One login for each migration, for which no guest waits. A path that fails between the preparation and the switch-over still stops the guest, until it is mended or the disk is attached elsewhere.

## Attack

On tgt with two portals, the command took at most 0.5 s with either portal silent or the first refusing, and on Ceph 0.1 s. With the only portal silent, or the only OSD stopped, it waited and said why.

**Each try that timed out left its login behind.** The login runs on a thread of its own, which the time limit did not reach. In 35 s of waiting the destination's daemon went from 10 threads to 108 on Ceph,
and from 51 descriptors to 114 on tgt, and it kept them when the command ended. The check before a restart for late flash logs in the same way, for every disk that is served.

Now a look at a LUN ends when its caller gives up (`a_look_at_a_silent_portal_ends_when_its_caller_gives_up`). A call into Ceph cannot be called off, so the next look at that image waits for it
(`a_call_that_was_given_up_holds_back_the_next_at_its_image_only`). A Ceph that hangs thus holds one client for each image that is asked about.

With that, the same waits ended at 24 threads on Ceph and 52 descriptors on tgt. Once the OSD ran again, the command succeeded within 0.3 s in three runs of six, and in two of three without this change. In the others
it went on waiting. In the three of those that tried it, `rbd info` got no answer either.
