# `backup --verify` passed images that restored wrongly

A tester of backups found two such images. For both, the command exited with 0 and said `intact`.

| the image | the cause | the fix |
| --- | --- | --- |
| It rested on an image of 0.6.0 that had rotted before the first run of this release. The next run also said `all earlier data verified`. | That first run made its digest from the old chain, so the digest was of the damaged data. | A run is [a full one](../backup-digests.md#after-an-image-of-060) if the last image has no digest. |
| The size in its header had changed from 16M to 24M, or to 8M on a disk that ended in zeros. | The digest leaves zeros out, and the record had no size. | The record has the disk's size, and both a run and `--verify` compare it. |

Reading the code showed a third case. A run on a large disk could pass over stripes that should have had no data, and still say `all earlier data verified`, since it counts only bytes of data. Each run now checks those stripes too, which needs only the tables.

To look for other parts that nothing verifies, we flipped 1,530 single bits, one at a time, in both images of a chain. They were in the header, its extensions, the record, the backing file's name, and the L1 and L2 tables. `--verify` refused 1,033 of the results, and the other 497 restored exactly. The backing file's name and format need no check of their own, because the digest is of the data that they lead to.

The tests are in `lab/e2e/tests/backups.rs`:

- `a_backup_is_full_if_the_last_image_has_no_digest`
- `an_image_whose_size_is_damaged_is_refused_though_only_zeros_are_added_or_lost`
- `a_run_that_verifies_a_part_finds_data_where_the_disk_had_none`
