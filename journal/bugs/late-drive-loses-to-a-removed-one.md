# A host gave up a drive that was only late

A tester of the drives removed one of each host's two drives and left it listed. After a power cut the drive in use was late, so the removed one got its name. Each host founded a new set on that, and the disk said `lost` although both copies were intact.
The same happened when the late drive was known only from `drives.json`, and the listed one was blank.

A start founds no set while a path cannot be read, but it looked only at the listed paths from which no drive had been removed. It also chose its founder by path.

Now every listed path counts, and a removed drive founds nothing, wherever it is. A path that only the note has counts until the config names a new drive. Counting it always was rejected: replacing all of a host's drives would then need a second step.

The test is `no_set_is_founded_while_a_member_may_be_late…`.

A host whose new drive has an old one's path, while another old drive is absent, cannot tell that from a late drive. It runs without flash until the operator deletes `drives.json`.
The tester met that too, at a removed drive's path, and no message gave a way out. The log, `host drive add` and the manual now do.
