# An old skip map hid records that counted as copies

An attack on real processes put a clean drive back in time under its daemon. Ten seconds later a guest wrote 98 blocks, and `underprotected_bytes` was 0. That host then restarted, and the other lost its flash.
The disk opened without any of the 98, and did not say `lost`. The build before the skip map kept them all. That broke promise F13. No release had the bug.

The daemon remembers which bits it has cleared, and never reads the map again. The old map still skipped the segments that then took the new records. One lost write of a page would do the same.
No scenario of the audit has a drive with enough segments for a map.

| option | verdict |
| --- | --- |
| Have the scrub write the map again. | A pass can take hours, and the copies are missing until then. |
| Write a segment's page again when a log opens it. | That leaves the segments that were open at the fault. Not built. |
| Read the skipped segments in the background, and call the host's inventory partial until then. | It looks sound, but a power cut would wait as long as without a map. Not built. |
| Set no bit unless the operator turns `skip_map` on. | Built. |

The cost is that a start reads every segment by default, as in 0.3.0. With the setting on, the loss remains, and takes both such a drive and the loss of the other copy.

`a_large_drive_that_went_back_in_time_while_it_was_clean_keeps_later_writes` in `lab/e2e/tests/drives.rs` holds the default. It failed with the setting on. It passed one run that was meant to use the build before the fix,
perhaps because the pool happened to write the page again. The attack itself passes with the fix.

## The setting is removed

Turning the map off by default left the loss to whoever turned it on. Reading skipped segments in the background would need takeovers to work with a partial inventory, which is a new state in every verdict. So the map is removed, with its rule and its benchmark.

A config that turns `skip_map` on is refused by name, and one that has it off still loads. Release 0.4.0 believes a map even with the setting off, so a drive's map is zeroed when the drive is opened, before any record is written.
If that write fails, the drive is still opened, since it may have the last copies, and the log says not to run 0.4.0 on it again.

The tests are `a_removed_switch_is_refused_by_name_unless_it_is_off`, `opening_a_drive_erases_the_skip_map…` and `a_large_drive_that_went_back_in_time…`. Those who used the map now wait for a start that reads every segment: about 50 s for 30 TB.
