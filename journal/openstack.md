# Drivers for OpenStack

## The problem

Nobody drives thousands of guests by hand. A prototype had shown that Cinder can make every call to Tandem, and that Nova needs a module but no patch. It ran the command line with the admin's key, and had only been tried with a few dirty blocks.
Read with hours of dirty data in mind, it had these faults.

- One lock covered a whole snapshot, so a drain blocked that volume's attaches, detaches and migrations. Their callers wait for only a minute.
- A snapshot of a volume that was still draining after a detach did not wait, and was torn.
- A snapshot whose checkpoint broke stayed on the array.
- A failed start of a migration left Tandem's intent, and a `reserved` attachment that nobody could name.
- Growth over NBD was reported as done.
- A raw upload waited for its own lock, because the RBD driver connects to the volume through its own `initialize_connection`.

## Decisions

Only the chosen options were built, except where this says otherwise.

**Two locks.** One is held for seconds, by whatever changes who may use the disk. The other is held for the length of a copy. A copy of an idle volume therefore does not keep guests out.
It compares the disk's epoch before and after, and deletes what it made if that has changed. Holding the short lock instead would fail attaches for as long as a full clone takes.

**A drain is awaited by looking.** Repeating `disk detach` also waits for it, but would end an attachment that was made a moment earlier and has no client yet.

**A broken copy is not tried again.** A second try would be of a later instant, at which a quiesced guest has been thawed. Nor does a detach wait for a snapshot: it must end access now, and so it breaks the checkpoint.

**A frozen guest is thawed at the checkpoint.** Nova waits until the snapshot exists. Draining before the freeze, which was the first idea, still freezes a busy guest for a second drain, and Nova has no key to ask for one.
The checkpoint fixes the instant at once, so the driver sets the snapshot's progress to `captured`, and Nova's wait is replaced by one that accepts that. The rig's guest has no agent, so only a test against Nova's own code covers it.

**No `attach --force`.** The driver ends whatever attachment there is, and then attaches. That is one path for every case, and also shuts out a leftover QEMU on the same host.
It tries a plain detach before a forced one, because an API host that stalls with a request in hand may carry it out late. That danger is narrowed and not gone: the request's timeout starts only when the host reads it.

**No groups.** Cinder calls once for each volume, and Nova undoes a migration for all of a server's volumes if one fails.

**Growth over NBD is refused by the scheduler,** through `online_extend_support`. A refusal by the driver alone leaves the volume in `error_extending`.

**A delete never answers "busy".** Cinder would make the volume available again, after its dirty data had been discarded.

**Backups of a volume in use.** The first try offered Ceph's backup driver a clone. That driver made its snapshot on the clone, looked for it on the original by name, and failed.
The second try made a temporary snapshot, and told the backup service that the backup was of that. One backup and its restore passed. Tempest's incremental test then failed, because that driver stores every backup of a volume's snapshots under one name.
By its source, deleting the failed second backup would have deleted the first one's image. That try was taken out again, and Ceph's backup driver is now refused a volume in use.
Holding a checkpoint for the backup's length would not do either: the backup service ignores a failure at its detach, so a break could not fail the backup.

**LVM.** Making every logical volume 68 MiB larger is simplest, but backups, images and directly attached guests would then see the journal, and a guest could grow a partition into it. So the room exists only while the volume is a disk, which needs thin volumes.
On LIO, an access list for every host would take two commands for each host and volume, so the target admits whoever has the volume's CHAP secret, as tgt's does. `targetcli` was tried for that, and failed on a node without D-Bus.
tgt gets a `scsi_id`, because its default identity follows from a number that changes when it restarts.

**The tests use Cinder and Nova from PyPI,** and not stand-ins, since the risk is that their internals move. All of their dependencies took 689 MB. The 107 packages that the tests import take 222 MB.

## The rig

This machine's kernel has no device mapper, so LVM, LIO and tgt run on an emulated node. These cost time:

- os-brick writes its own Ceph configuration, so uploads and backups need a Ceph with authentication.
- QEMU's user network passed a connection on with the node's own address as its source, and the node dropped it.
- A `disk add` that timed out on that silent target said "etcd has not answered". It now names the array.
- Cinder's API refused to upload a volume that had been made from an image, before any driver was called ("Unable to set 'properties'").
- LIO refused every reservation until it had a `pr` folder, which Debian's packages do not make.

## What the runs showed

These first runs were on a debug build, with up to three rigs on four cores of a machine whose load was 100 to 200. [The last section](#the-whole-target) has a later run.

| type | the scenario |
| --- | --- |
| `vhost` | All 26 steps passed in one run. Its backup step was still that of the second try above. |
| `nbd` | 24 of 25 steps passed. The backup failed, which was the first try above. The present backup step and the rebuild then passed by themselves. |
| `tgt` | Boot, a clone in use, growth in use with a live migration, and a revert passed. No other step was run to its end. |
| `lio` | Boot, live migration, a killed daemon and a snapshot in use passed. No other step was run to its end. |

By Cinder's log, a first attach on Ceph took about 2.5 s, most of it in `disk add`. With 90 MiB to drain at 256 KiB a second, a detach took 0.08 s, and an attach on another host 1.4 s. Preparing a migration took 0.5 s. These are single calls.

### Tempest

Over NBD, 76 of the 108 chosen tests and classes passed, 23 were skipped and 9 failed.

| failed | why |
| --- | --- |
| `test_update_attached_volume_with_nonexistent_volume_in_body` | Debian's Nova allows that call only from Cinder, and answers 409. |
| `test_rebuild_volume_backed_server`, `test_volume_backup_restore`, `test_instances_with_cinder_volumes_on_all_compute_nodes`, and both of `test_minimum_basic` | They need a guest's address, or a real Neutron. The scenario has a rebuild and a restore of its own. |
| `test_encrypted_cinder_volumes_cryptsetup` | The RBD driver offers only LUKS. |
| `test_boot_server_from_encrypted_volume_luks` | Its volume was scheduled on the vhost-user back end, which refused it. With that one disabled it passed, so the rig now enables only one of the two. |
| `test_volume_backup_incremental` | It found the fault in the second try at backups. It and `test_backup_create_attached_volume`, which passed then, are now refused. |

An earlier run over vhost-user had 70 passed, 22 skipped and 16 failed. Nine were the tests above, and one was `test_backup_create_attached_volume`. `test_attach_scsi_disk_with_config_drive` failed because libvirt allows vhost-user only on virtio.
The other five came from the rig's settings: it had no key manager, the wrong name for a managed snapshot, and a stricter check of service tokens than tempest expects. Those five passed over NBD once that was mended.
A second run over vhost-user was stopped after 28 had passed, 13 were skipped and none had failed.

| skipped over NBD | why |
| --- | --- |
| 8 | They log in to a guest, or need a public network. |
| 4 | They swap volumes, or retype between back ends, which tempest was not told it may do. The scenario retypes in use. |
| 4 | They need multi-attach, or growth in use. |
| 3 | The rig has no serial console or stable rescue. |
| 2 | They need LUKS 2, which Ceph's driver lacks. |
| 2 | Tempest marks them as unstable. |

## The whole target

One suite after another would take over four hours, so each got its own rig, and `AT_ONCE` runs them side by side. `make openstack AT_ONCE=6` ran once, with a release build of b331cccc, on twelve shared cores of a machine whose load was about 100.
Just before, the image had been built from an empty folder in 5 minutes.

| type | suite | result | minutes |
| --- | --- | --- | --- |
| `vhost` | scenario | All 26 steps passed. | 29 |
| `nbd` | scenario | All 26 steps passed. | 30 |
| `vhost` | tempest | 74 passed, 19 were skipped and none failed. | 27 |
| `nbd` | tempest | 75 passed, 23 were skipped and one failed. | 36 |
| `tgt` | scenario | The first 11 of 20 steps passed. It was stopped at least five minutes into `extend_in_use`. | 46 |
| `lio` | scenario | The first 8 of 20 steps passed. It was stopped at least five minutes into `upload_in_use`. | 46 |

So the target has not yet passed as a whole. On LVM, no reboot, cold migration, shelve or evacuation has ever been run. Its steps took up to nine minutes each on the emulated node.

`run-suite` leaves out the tests that the table of failures above shows to be impossible here. Over vhost-user it also leaves out the SCSI and encrypted ones. The skipped tests have the reasons in the table above.

The failure was `test_encrypted_cinder_volumes_luks`. Tempest asked for the detach 14 s after the server was spawned. Nova then asked the guest eight times to release the device, got no event from libvirt, and logged "Guest refused to detach volume". A second detach, five minutes later, timed out too.
Nova calls Cinder's driver only after that release. The first guess was an unplug that reached a guest that was still booting, since tempest cannot log in to wait for it.
One control did not bear that out. A plain, unencrypted RBD volume was unplugged from a guest that was paused before it had printed anything. The guest booted and wrote to it, but released it within 45 s.
So the cause is not known, and Tandem is not ruled out. The failed guest's console was not kept. The test was not run again, and it stays in the suite.

Step 5 of the manual was followed on the rig with the `openstack` client and `--no-network`. The guest booted from a 20 GiB vhost-user volume and wrote to it.

## Copies and reimages in detail

This is how 0.6.0 behaves, in more detail than [openstack.md](../docs/openstack.md) needs.

A drain can take hours, and the snapshot or volume stays `creating` for that long. A snapshot's progress reads `captured` as soon as its instant is fixed. Nova thaws a quiesced guest at that point.

A reimage waits for the volume's unfinished copies, and Nova gives a rebuild only `reimage_timeout_per_gb`. So let a snapshot become `available` before you rebuild its server. A reimage from a server's snapshot also waits for a drain.

If a server connects before Cinder has passed a reimage to the driver, the reimage fails, and leaves the volume in `error` with its data.

Each copy, revert, retype or backup that waits for a drain keeps one of its back end's threads, and up to two open files. The driver therefore raises the default of Cinder's `executor_thread_pool_size` from 64 to 4096.

It refuses a further one once they have three quarters of the threads. Give `cinder-volume` a limit on open files to match.

A disk's RBD image is a little larger than its volume. The driver keeps that room out of clones, backups, uploads and volumes that are made from snapshots, for which it notes the disk's size in each snapshot's `provider_location`.

## The runs for 0.6.0

These used a release build of 815112e8, with up to four rigs and a compiler on six cores. Each suite was started by itself with `run-suite`.

| type | suite | result |
| --- | --- | --- |
| `vhost` | scenario | All 27 steps passed, in 28 minutes. |
| `nbd` | scenario | Ten steps passed, and `revert` hung because of the guest's bug below. With that mended, `revert` and the 16 steps after it passed on a fresh rig. |
| `nbd` | tempest | 76 passed, 23 were skipped and none failed, in 35 minutes. `test_encrypted_cinder_volumes_luks` passed, so its earlier failure is still unexplained. |
| `vhost` | tempest | It did not run to its end. |
| `lio` | scenario | 15 of 22 steps passed, in two parts on one rig. They include the reboot, the cold migration, the shelve and all three evacuations, which had never run on LVM. |
| `tgt` | scenario | The first 8 of 22 steps passed. It was stopped in `upload_in_use`, when the machine ran short of memory. |

On `lio`, `snapshot_in_use` was put after `extend_in_use`, and failed: Cinder's API refuses to make a volume of 1 GiB from a snapshot of 2 GiB. So those two steps must keep their order. The other six steps did not run.
A first attach on `lio` took up to four minutes, most of it in the 4,000 reads of `disk add` on the emulated node. The driver doubled its timeout until the search fitted.

**A new volume seemed to hold the last volume's data.** In `revert` the guest found the count 26 on a blank volume, and 26 was the last count of the volume that had just been detached. Every write then failed.
But QEMU had passed on only one read and no write for that disk, and Tandem gave zeros for that block. So the guest was not reading the disk.
Its script checked that `/dev/vdb` was a block device, and then ran `dd`. An unplug between the two makes `dd` create a file of that name, which hides the next disk. That fits every sign, though the guest has no shell in which to look at the file.
The guest now writes through a descriptor that was opened for reading, which can create nothing.
