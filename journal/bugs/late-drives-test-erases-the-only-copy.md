# The test of a late drive erased the only copy

`a_late_drive_is_taken_in_without_a_restart` failed once in CI: an erased drive stayed `missing`, and never became `unused`.

The test was wrong. It destroys the mirror's copies, brings the owner's late drive back, reads 4 MiB, and then erases that drive. Nothing made it wait for the repair of those 4 MiB.
If the reads win, the erased drive had the only copy of some writes, and the host must go on missing it.

It passed 64 times with 16 copies on four busy cores, and 36 times with its daemons stopped at random. With `repair_bytes_per_second = "1M"` the same steps left the drive `missing` in two runs of two, with
141 and 169 of the 1,024 blocks on the mirror. With a wait for the repair, they passed in two of two. CI had not kept the owner's log.

The test now waits until no byte is underprotected. Its checks are unchanged.

The test suite found this, and the product is unchanged.
