# A flash file that was mounted late was taken for blank

A tester of the drives kept each host's flash file on a file system of its own, and mounted that after the daemons had started. Each made a new file under the empty mount point and joined as an empty host. The disk said `lost`, with both copies intact.

Any missing file counted as blank. Refusing to make missing folders would not help a file that lies in the mount point itself. Refusing every missing file would end the manual's way to erase flash, which is to delete it.

The daemon now notes each flash file's mount point in `mounts.json`, in its state directory. A missing file counts as absent while nothing is mounted there, so the host runs without it and takes it in when it appears.

The test is `a_file_whose_file_system_is_not_mounted…`. An operator who gives such a file system up must make an empty file at the path, as the message says.
The first start of this release has no note yet, and nor has a host that has lost its state directory.
