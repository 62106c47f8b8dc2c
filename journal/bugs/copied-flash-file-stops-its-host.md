# A copy of a flash file on XFS kept its daemon from starting

A tester of the drives copied a stopped host's flash file with plain `cp`. The daemon then refused to start, even after the copy was deleted, and said wrongly that the device had sectors of 4,096 bytes.

`cp` shares the file's blocks. XFS then asks for direct writes of whole blocks, since it puts smaller ones through the page cache. The daemon took that for the device's sector size.

Having XFS unshare the file with `fallocate` was tried. The call succeeded, but XFS went on asking for whole blocks.
So the daemon now names the cause and the cure, and meanwhile runs without that drive, so that its guests are served.

The test is `a_file_whose_blocks_a_copy_has_shared…`.
Linux before 6.14 does not show the sharing, and nothing notices a copy that is made under a running daemon.

## Sectors of a whole block

A tester of that fix upgraded hosts with `flash_sector_size = 4096` whose files had been copied. They ran without flash that 0.4.0 had used safely, because the check ignored the sector size.
A file is now refused only if its writes need more than a sector. The test is `a_file_with_shared_blocks_is_used…`.

## After the copy has gone

XFS keeps a flag on a file that has ever been shared. It clears that at the end of any request to unshare, if no block is shared and the inode is not marked as having dirty pages. Unsharing itself sets that mark, and `fsync` leaves it, which is why the first try failed. `syncfs` clears it.

A start now calls `syncfs`, and then unshares one byte. So the file is used again once its copy has been deleted, or moved to another file system. The same test shows it.

Unsharing all of a file whose copy still exists also worked by hand. It is not done, because guests would wait while the whole file was rewritten, and that could fill the file system. Such a file is still left out, and `copied_flash_file_is_left_out` shows that.
