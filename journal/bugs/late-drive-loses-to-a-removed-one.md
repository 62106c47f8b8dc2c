# A host gave up a drive that was only late

A tester of the drives removed one of each host's two drives and left it listed. After a power cut the drive in use was late, so the removed one got its name. Each host founded a new set on that, and the disk said `lost` although both copies were intact.
The same happened when the late drive was known only from `drives.json`, and the listed one was blank.

A start founds no set while a path cannot be read, but it looked only at the listed paths from which no drive had been removed. It also chose its founder by path.

Now every listed path counts, and a removed drive founds nothing, wherever it is. A path that only the note has counts until the config names a new drive. Counting it always was rejected: replacing all of a host's drives would then need a second step.

The test is `no_set_is_founded_while_a_member_may_be_late…`.

A host whose new drive has an old one's path, while another old drive is absent, cannot tell that from a late drive. It runs without flash until the operator deletes `drives.json`.
The tester met that too, at a removed drive's path, and no message gave a way out. The log, `host drive add` and the manual now do.

## A drive that could not be opened yet

A tester of that fix had the late drive appear before its owner was set, and the disk said `lost` again. Only failures of a device counted as hiding a member, and a lack of access is not one.

Now every error counts, except those that show what the path holds. The daemon exits with that path and its error, as it does for a listed drive, and systemd starts it again. The same test has these cases.

A host that has no drive of its set left therefore does not start while such a path stays closed to it. The operator takes the path out of `flash`, or deletes `drives.json` if only that names it.

The tester's second case still leaves the disk waiting, because it cuts the power 3 s after it has deleted a drive on each host. The disk waits for those just the same if access is never withheld. With them let go first, the case passes.
