# A flash file that was mounted late was taken for blank

A tester of the drives kept each host's flash file on a file system of its own, and mounted that after the daemons had started. Each made a new file under the empty mount point and joined as an empty host. The disk said `lost`, with both copies intact.

Any missing file counted as blank. Refusing to make missing folders would not help a file that lies in the mount point itself. Refusing every missing file would end the manual's way to erase flash, which is to delete it.

The daemon now notes each flash file's mount point in `mounts.json`, in its state directory. A missing file counts as absent while nothing is mounted there, so the host runs without it and takes it in when it appears.

The test is `a_file_whose_file_system_is_not_mounted…`.

## A sandbox or an earlier file hid the missing mount

A tester of that fix got `lost` again in two ways. With `ReadWritePaths=`, systemd binds an empty mount point onto itself, and any mount passed for the right one. And the note was not read if an earlier file lay under the mount point, as 0.4.0 leaves after a late mount.

The note now also has the inode number of the mount's root, which is compared whether or not a file is there. The watch for late flash compares it too, or an earlier file would bring restart after restart.
The device number was rejected because it changes with the drives' names, and so does `f_fsid` on XFS. The ioctl for a file system's UUID needs Linux 6.9.

The test is `neither_a_sandbox_nor_an_earlier_file…`.

An operator who gives the file system up, or mounts one with another root there, must delete `mounts.json`, as the message says. That includes a first mount on a folder that the sandbox had bound.
The way out used to be an empty file at the path, but a start that finds no room can leave one of those.

## Another file system of the same kind, and a first start

Two file systems of one kind have the same root inode, so a wrong one passed for the right one, and got a new flash file. The note now also has a number that `mkfs` chose: `f_fsid` on ext4 and Btrfs, which make it of their UUID,
and the root's time of birth on XFS, which is exact to a microsecond. ext4's is only exact to a second, so that would not do there. The test is `another_file_system_of_the_same_kind…`, on ext4 and XFS. Btrfs was not run.

The first start of this release has no note, and nor has a host that has lost its state directory. A missing file that the note lacks is now waited for if `/etc/fstab` has a file system above it that is not mounted.
The test is `a_first_start_makes_no_file_where_fstab…`. Waiting for every missing file of a host that an earlier release had run was rejected: a host whose flash is erased as it is upgraded would need an operator, and 0.3.0 leaves no sign that it ran.

The cost is that any new file system at the mount point needs `mounts.json` deleted. Until then the host runs without that drive. A machine that makes its file system anew at each boot must delete it at each boot.

## A missing file needs proof

That left every mount that only a script or a mount unit makes, a sandbox at a first start, and file systems with no such number. More ways to detect a mount would each have left another, so the rule was turned round.
A start founds new flash on a missing file only if the note shows that the file's own file system is there, or if etcd has no flash of this host's that is not retired. Otherwise the host runs without flash, and restarts when the file appears.
The same rule covers a file that was made under an empty mount point, and was then hidden by the mount.

Only etcd can say that the host has had flash, since 0.3.0 and a 0.4.0 with one drive leave no note. Making the file first and deleting it if etcd objects was rejected: the mount can come between the two, and the real file would be deleted.

The tests are `a_first_start_waits_for_a_missing_file…` and `a_first_start_makes_a_missing_file_anew…` in `lab/e2e/tests/hosts.rs`, and three from `a_host_that_has_had_flash…` on in `crates/runtime/src/flash/set/tests.rs`.

A tester of that fix found two gaps, on hosts with several drives. A missing second file was made anew, since only the founding of a set asked for proof. And a drive that had left wrote the note as it was opened,
so the member's path passed for one that is new in the config. A path is now new only if no roster has it, and a running set makes no file at any other without proof.
The tests are `a_second_file_that_is_mounted_after…` in `lab/e2e/tests/drives.rs`, and `another_drive_that_opens…` beside the three above.

The cost falls on a host whose file really is gone: one that is erased as it is upgraded, or reinstalled without `host retire`, or whose file is on a separate file system of another kind, such as F2FS.
It serves its guests from other hosts' flash until the operator makes an empty file and restarts it. A new host whose flash is a file opens its admin port only once etcd has answered.

## The daemon no longer makes the file

Two cases were left, at a first start with no entry in `/etc/fstab`. If etcd had been emptied too, nothing that the host could reach knew of its flash. And a file that 0.4.0 had left under the mount point passed for the real one.

Every fix above tried to prove that a missing file had been deleted. The first guess, that refusing every missing file costs too much, was wrong: it costs one `touch` at installation, and flash is erased by emptying its file.
So a missing file now always counts as absent. The reading of `/etc/fstab`, the question to etcd and the search for proof of a deletion are gone, and so are the tests named above that required a file to be made.
`mounts.json` stays, because only it notices a file that lies under the mount point.

The package does not make the file either, since an installation can also come before the mount. `host drive add` still makes one, because the operator names it and the host keeps its flash id, so no records are given up.
It refuses at the path of a drive that the host is waiting for.

The tests are `a_missing_file_is_never_made…` in `crates/runtime/src/flash/set/tests.rs`, and `a_first_start_waits_for_a_missing_file…` in `lab/e2e/tests/hosts.rs`.

## What is left, and why

A file that 0.4.0 or the operator has put under the mount point is taken for the flash at a start that has no `mounts.json`. Nothing tells it from a drive that was put back or replaced. Delete such a file before upgrading.

This was tried by swapping the files of both hosts that held a dirty disk. The disk said `lost` and served nothing. With the real files back it opened by itself, with its data.
Refusing a file whose id etcd has as an earlier one of the host's would not do, since the real file has just such an id once the host has started on the other.
