# An encrypted volume on Ceph lost its last 2 MB

**Found by** a developer, who looked for other sizes that Cinder's copies get wrong.

**How it showed.** A retype by a copy succeeded, and the volume's last block then had zeros. So did a volume that was made from a backup. A restore in place kept that block's later contents.

**Cause.** Cinder's RBD driver adds the LUKS header, 2,068,480 bytes, to the size that Cinder lists. A migration and a restore copy only the listed size. A restore did so with Cinder's own RBD driver too.

**Fix.** The driver refuses such a migration if anything has been written there. After an extend the volume has its listed size, and can move.

**What is left.** The restore runs in the backup service, which calls no volume driver for the data. The driver could only refuse the backup or the restore, which would leave a tenant with nothing in place of all but the end. By the code, a reimage from an encrypted snapshot cuts the same bytes off.

Ceph's backup driver has a second bug, which also showed without Tandem. In a full restore to a new volume it skips each 128 MiB of zeros without seeking, so a block from 1020 MiB came back at 252 MiB. An encrypted volume always gets a full restore, and by the code so does one on LVM. A restore to an existing volume put it in its place. The backup itself is whole.

**Tests.** `test_no_migration_cuts_off_the_end_of_an_encrypted_volume` in `integrations/openstack/tests/volume/test_rbd.py`. The rig's step `still_open_a_restore_damages_an_encrypted_volume` shows what is left.
