# A copy of a flash file on XFS kept its daemon from starting

A tester of the drives copied a stopped host's flash file with plain `cp`. The daemon then refused to start, even after the copy was deleted, and said wrongly that the device had sectors of 4,096 bytes.

`cp` shares the file's blocks. XFS then asks for direct writes of whole blocks, since it puts smaller ones through the page cache. The daemon took that for the device's sector size.

A better message was suggested, but guests would still have waited for an operator. The daemon now takes the sector size from the alignment of reads, and has XFS give the file its own blocks again before any record is written.

The test is `a_file_on_xfs_opens_after_a_copy_has_shared_its_blocks`. If the copy still exists, that start copies the whole file while guests wait. Without room for that, the host runs without flash.
Linux before 6.14 does not show the sharing, and nothing notices a copy that is made under a running daemon.
