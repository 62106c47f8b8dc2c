# A force moved a group although one of its volumes had gone back in time

A tester of groups rolled one volume back, and forced the group elsewhere. The command took both disks from the running guest, and only then failed.

The cause was that the new host asked `Entry::why_stopped`, which knows nothing of a roll-back. Declining whenever the entry has `rolled_back_to` would strand a group whose volume was put right after its owner had died.
So for such an entry the new host reads the volume's stamp, and declines only if it is still behind.

The test is `a_group_stays_until_a_volume_that_has_gone_back_is_put_right` in `lab/e2e/tests/groups.rs`. The cost is one read of the stamp for each disk whose entry has `rolled_back_to`. Other groups pay nothing.
