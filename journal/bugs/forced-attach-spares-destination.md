# A guest that was forced out took its disk back

## How it showed

A guest migrated from h1 to h2, which was cut off just before the switch-over. The operator ran `disk attach --host h1 --force` and started
the guest again there. When h2 came back, the old guest's write took the disk and landed on an acknowledged one. The new guest got I/O errors.

Found by the review of eb67427.

## Cause

The disk was still attached to h1, so `attach` changed nothing, and left the intent for h2 in the entry.

## Fix

An intent means that the guest may already run at the destination (`Rule::GuestMayHaveLeft`). The source refuses `attach` with `migrating`.
With `--force` it drops the intent, exactly as `--abort` does. At first it made no new generation, because repeating the command would then kill the new guest. [It now does](forced-detach-keeps-acknowledging.md#a-forced-attach-on-the-same-host).

## Test

`a_guest_that_was_forced_out_takes_its_disk_back` in `lab/sim/tests/rules`, and `lab/sim/tests/intents.rs`.

## Cost

`attach` can no longer be repeated during a migration, say to see the addresses again. The simulator's ending did that, and now aborts the migration first.
