# A migration completes without its relay, and the destination refuses the guest

This is still open for a guest that uses its disk during the migration, on QEMU before 10.1, where [no other relay can take the connection over](reset-device-loses-its-mark.md#a-will-for-the-relay).

## How it showed

A host's daemon and its relay were both killed while a guest migrated away. The source's QEMU said `completed`, and the destination refused to run the guest. The source can go on, unless somebody has quit it on that word.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

When its socket closes, QEMU throws away the part of the dirty log that it has not collected, and completes the migration without those pages. They hold what the guest has read from its disk. The refusal is right: the memory is wrong.

## Fix

A guest that has made no request since the migration began [now runs](paused-guest-is-held-by-false-mark.md), because its rings prove that no page is missing. If QEMU reconnects before the switch-over, all memory is sent again, as before.

For the rest, a fix must do one of four things, with no process of Tandem's alive at the source.

| | why it cannot |
| --- | --- |
| Make the source's QEMU fail the migration | All that QEMU sees of a dead back end is that its socket closes, and before 10.1 it goes on |
| Keep the socket open in a third process, or in systemd | That process can be killed as well. Until a new relay has the socket and the device's state, QEMU waits at the switch-over with the guest stopped, for ever if the host's daemon does not return |
| Mend the pages at the destination | It does not know which they are, because descriptors are reused and the log is gone. Nor does it know their contents: the guest may have overwritten the sectors since it read them |
| Have nothing uncollected that the guest has seen | Each read would have to wait until QEMU has collected its pages, which is once in a pass over memory. That is seconds or minutes for every read in every migration, and breaks the limit of 3 s that `make restarts` checks |

Only the last is safe, and it would stop the disk of every migrating guest to spare a rare one a second try. These are arguments. The second [was built later](reset-device-loses-its-mark.md#a-will-for-the-relay), and the others were not. By its source, QEMU 10.1 fails such a migration itself.

## Test

`lab/known-issues/killed_relay_fails_migration.py` shows what is left. `a_guest_whose_relay_is_killed_too_never_runs_at_the_destination_and_can_try_again`, in `lab/e2e/tests/guests`, shows that nothing is lost.

## Cost

None beyond that of the tag.
