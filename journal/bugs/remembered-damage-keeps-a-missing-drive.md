# Damage of a disk that had left kept a missing drive from leaving

The simulator found it with seed 920060266: "h5 does not get its drives back". Seed 920091136 has the same cause.

A host lets a drive go once no disk needs it. For a disk that it no longer watches, it asked only whether it knew of damaged records above the watermark. Its ledger remembered some, on the drive that had died.
The owner had dropped the host from the holders, so the watch had ended, and the host never saw the watermark rise. It went on missing the drive, and so stayed silent or harmed in takeovers.

In that case the host now reads the entry, and a disk that does not list it needs none of its drives. That is the rule for a watched disk too.

The test is `a_missing_drive_is_let_go_although_it_had_rot_of_a_disk_that_has_left`. The cost is one read of etcd for each such disk.
