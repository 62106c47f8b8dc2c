# The test of a medium error missed its warning

The test suite found this under load. `a_medium_error_fails_one_read…` cuts a LUN short, which also makes its superblock unreadable. If a second has passed since the drain, the guest's read checks the stamp,
and that failure takes the one warning that a disk may log at a time.

The test now repeats the read, which must fail each time, until its own warning is there. The product is unchanged.
