# A copy of a flash file on XFS kept its daemon from starting

A tester of the drives copied a stopped host's flash file with plain `cp`. The daemon then refused to start, even after the copy was deleted, and said wrongly that the device had sectors of 4,096 bytes.

`cp` shares the file's blocks. XFS then asks for direct writes of whole blocks, since it puts smaller ones through the page cache. The daemon took that for the device's sector size.

Having XFS unshare the file with `fallocate` was tried. The call succeeded, but XFS went on asking for whole blocks.
So the daemon now names the cause and the cure, and meanwhile runs without that drive, so that its guests are served.

The test is `a_file_whose_blocks_a_copy_has_shared…`. The drive still needs an operator.
Linux before 6.14 does not show the sharing, and nothing notices a copy that is made under a running daemon.
