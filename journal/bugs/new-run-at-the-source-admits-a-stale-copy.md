# A new run at the source let a stale copy take the disk

A tester of the hook found this.

## How it showed

libvirt left an idle NBD guest at both ends, with its disk at a printed address. The source's guest wrote on, and was saved and restored, or stopped and booted. The copy's first write then took the disk (6 acknowledged, 2 on disk). A guest of Nova's only had to be stopped.

## Cause

A source doubts an arrival only while the entry awaits that run. A new run at the source dropped the awaited one and left the intent. The hook reported no stop of Nova's guests.

## Fix

A step at the source that drops the awaited run also ends the intent. The hook reports the stop of a guest of Nova's whose volume is migrating, and that counts even if the volume has no ticket.

## Test

`a_later_run_at_the_source_shuts_the_copy_out` and `a_copy_does_not_take_the_disk_of_a_stopped_guest_that_had_no_ticket` in `lab/sim/tests/rules/switch_overs.rs`.

## Cost

Without etcd, the stop of a guest of Nova's waits for 15 s and goes unreported. A boot at the source also shuts out a rightful copy that has yet to take its disk.
