# A disk says `lost` although nothing is

**Two cases are open, and neither can be fixed.** In both the disk waits for `--accept-loss`, and then has every write.

## How it showed

The simulator excused these in `is_only_unprovable`, and forgave no write for them. Each now has a story.

1. The owner's flash is lost. The mirror restarts with an unreadable sector just after its last record.
2. The owner lists a new mirror, and both lose their flash before that has acknowledged anything. An earlier holder has every record.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

Each looks exactly like a real loss. In the first, the sector may hold a write that was acknowledged an instant before the owner's flash went. In the second, the two may have acknowledged one between the swap and their loss. Only
something that every write waits for could tell, and that would be etcd, the array or a third copy.

## Fix

None. [An owner that still runs](lost-although-owner-answers.md) is now asked where its log ends.

A third case was seen once: hosts with new flash said `lost` on a restored entry, until the recovery. Its seed no longer replays. A story built from that description does not show it, because the takeover finds the superblock ahead
of its entry first.

## Test

The two `still_open_…_makes_one_loss_look_like_two` in `lab/sim/tests/known_issues.rs`, and `a_restored_entry_of_replaced_flash_does_not_make_a_drained_disk_say_lost` in `restored_registry.rs`.

## Cost

None.
