# A held write was not woken when there was room again

A tester of the core found this.

A write found the flash full while its volume was away. The operator added drives, and the write still waited until another write came or the array returned.

That wait ended only at a commit, a login or a change of members. Room can come from many places, such as another disk's drain, a mirror or a setting, and none of them knew of the write.
Each heartbeat now looks at waiting writes again, so no source of room has to.

The test is `a_write_that_found_no_room_and_no_volume_goes_on_once_a_neighbour_has_drained` in `lab/sim/tests/full_mirrors.rs`. The fix costs one look at each heartbeat, for a disk that has a waiting write.
