# A rotten inode, or a drive that had shrunk, kept its daemon from starting

A tester of the drives damaged two bytes of a flash file's inode on ext4. The daemon exited at every start with "Bad message", and its guests hung. So it did for a drive that came up with 8 MiB.

A daemon runs without flash only for errors that it knows as a device's, and takes any other for a mistake in the config. `EBADMSG` is now such an error, and so is a formatted device that has become smaller.

The test is `a_rotten_inode_and_a_drive_that_has_shrunk…`. It costs nothing. A drive that comes up both small and blank still looks like a wrong path, and stops the start.
