# A restore returned damaged data with status 0

A review of [the digests](../backup-digests.md) found this. The manual restored with `qemu-img convert` after `qemu-img check`, and neither looks at an image's data. Only the next run compared that with its digest, so damage after the last run never showed. A run on a large disk also said only `incremental`, although it had read just a part of its chain.

`tandem backup --verify IMAGE` now reads all that an image restores, and the manual's restore begins with it. It fails on an image without a digest, since damage could have removed that. A run says how much earlier data it has verified, and how much not.

A bare `qemu-img convert` still checks nothing. It could if each cluster were a zstd frame with a checksum, but Tandem would have to write qcow2 itself, and a damaged table would still not show. That was not tried.

The test is `runs_verify_a_large_disk_in_turns_and_say_so_while_a_restores_check_reads_all` in `lab/e2e/tests/backups.rs`.
