# A backup rested on a damaged image

A tester of backups overwrote 4 KiB of an old image, and zeroed the end of another. Later runs exited with 0, and restored wrong data.

The cause was that only qcow2's tables were checked, and that leaked clusters passed for sound. Now any complaint of `qemu-img check` makes a run full, and so does data that differs from [the digest in the last image](../backup-digests.md).

The tests are `a_backup_is_full_if_data_that_it_would_rest_on_is_damaged` and `a_chain_goes_on_from_an_image_that_was_rebased` in `lab/e2e/tests/backups.rs`.
