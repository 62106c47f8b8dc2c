# A removal took a host's last good drive out of use

## How it showed

In five random runs of the simulator, a host with two drives never got its flash back: seeds 660426075, 660442446, 670002415, 670019051 and 670024560, at b331cccc. In the last, a recovery waited for that host's ledger for ever. No data was lost.

## Cause

In each, one drive died while it was idle, and the operator removed the other a few milliseconds later. A drive that has died passes for working until its next probe, so the removal was allowed.
The good drive had no records to move, and its stage was raised in memory at once. The frame that should have recorded this went to the dead drive alone.
From then on the host used neither drive, and no member was left to record a new one. After 30 s the command said that it had been refused, although it had taken effect. Only a restart brought the good drive back.

## Options

| option | verdict |
| --- | --- |
| Lower the stage again when the write fails. | A failed write may still have landed. The next start could then take the host for whole without the drive that has its newest records. |
| Raise the stage only once it is durable. | The drive must take no record while such a write may have landed, so it stays out of use all the same. |
| Have another drive take a write first. | **Chosen.** Nothing has changed yet if that fails. |

## Fix

Before a drive is removed, given up or let go, the host writes a ledger frame, and waits until another member has it (`TestAnotherDriveFirst`). It does so again after moving the drive's records, which can take hours.
If the other drive dies in the instant between that frame and the next, the host is as badly off as if it had died just after the removal, and needs a restart.

The first version of this fix had a fault of its own, which a run on real processes found. When all of a host's drives were removed at once, the last removal could wait the full 30 s for a member that had just left, and the host took no record meanwhile. It is now refused as soon as its drive is the only member.

## Test

`the_last_good_drive_is_removed` in `lab/sim/tests/rules` fails without the rule. `of_removals_of_all_drives_at_once_the_last_is_refused_without_delay` in `lab/sim/tests/several_drives.rs` fails with the first version.

## Cost

A removal writes two more frames of the ledger. A guest's write does nothing more.
