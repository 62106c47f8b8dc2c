# The daemon formatted drives that one power cut can tear

**Found by** a reader of the known issues, who then showed it on emulated drives. The loss itself was not shown.

**How it showed.** A drive with a volatile cache and physical sectors of 16 KiB was formatted, and so was a partition at sector 63 of a drive with physical sectors of 4 KiB. `doctor` said nothing.

**Cause.** `physical.rs` clamped the size to 4 KiB, and never read `alignment_offset`.

**Fix.** Formatting refuses both, and a file on either. A drive that is formatted already stays in use, since it may have the last copy of a write. `doctor` fails on it, and `status` warns with `drive-unprotected`.

**Cost.** A virtual disk that reports large sectors and a volatile cache is refused, even if it never tears them. Drives with power-loss protection are not affected.

**Test.** `a_drive_with_large_physical_sectors_is_not_formatted_and_is_reported_if_in_use`, and the table in `physical.rs`.
