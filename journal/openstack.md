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
