# A missing drive could not be given up while the others were suspect

## How it showed

In seed 660418856, at b331cccc, three disks waited for a host for ever. The disks advised `host drive remove --force`, and the host refused that because no other drive worked. No data was lost.

## Cause

Four waits formed a ring.

1. The takeovers waited for a drive that had died.
2. Giving that drive up needed another that works.
3. The others had stalled once, and were suspect. Their probation ends with a write to an empty segment.
4. The start had found all of their segments erased. Those are kept as they are until the takeovers are over, because they are all that tells the next start of the damage.

## Options

The probe could write to a kept segment, but that can change what the next start makes of it. The operator could retire the host's whole flash, but that gives up the records on its other drives too.

## Fix

Giving a drive up needs only another member that can record it, and a suspect drive can. So `--force` is no longer refused while another member is suspect. It goes on once that member [has taken a write](removal-takes-the-last-good-drive.md), and is refused after 30 s if none does.
A drive that works is still removed only if another works too.

## Test

`a_missing_drive_can_be_given_up_while_the_only_other_stays_suspect` in `lab/sim/tests/several_drives.rs` fails without the fix.

## Cost

There is none.
