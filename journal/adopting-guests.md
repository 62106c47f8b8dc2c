# Adopting running guests

## The problem

A fleet that already runs had no way in but to stop each guest. `disk add` on a running guest's LUN succeeded, and the reservation then failed that guest's writes.

QEMU changes a disk's source only at the end of a block job. A plain copy would read and write the same volume, and the guest cannot write there once Tandem has fenced it.
So the guest's writes go to a qcow2 overlay first, and the job copies only the overlay.

## The states

Each disk's state is read from the running definition, and its Tandem disk from etcd. Nothing stores which step comes next.

| the disk is | its newest data is in | a boot at this point |
| --- | --- | --- |
| on its volume | the volume | is right |
| on an overlay above the volume | both together | is right |
| the same, and the copy to Tandem has begun | both together, since Tandem destages only what the overlay covers | is refused by the hook |
| on Tandem | Tandem | is right |
| on an empty overlay above Tandem, paused | Tandem, or the volume once the disk is removed | is right, or is refused because there is no such disk |

The third row looked safe to boot at first. But a crash loses the overlay's unflushed writes, and Tandem may have them. It would destage them later, and a block would change under the next run.
So the definition notes that the copy has begun, and the command removes the Tandem disk before it lets such a guest start. This was found by reasoning, and was not reproduced.

## Keeping the saved definition in step

libvirt switches QEMU first, and rewrites the saved definition afterwards. A power cut in between would leave a definition that names old data. Only the last option was built.

| option | result |
| --- | --- |
| Save the new source before the switch | It is wrong if the command dies and the job then fails. |
| Make the definition unstartable around the switch | After a crash nothing says whether the switch was made, so an operator would have to guess. |
| Pause the guest until the definition is durable | Both places have the same data throughout, so either definition is right. The first version's pauses took 0.4 to 0.6 s in a debug build, at a load average of about 100 on 32 cores. A release's took 1.4 to 1.8 s on tgt, and 2.0 to 3.5 s on Ceph. |

## A command that is killed in a pause

| option | result |
| --- | --- |
| Have the operator repeat the command | The first version did that. A `SIGKILL` left a tenant's guest paused until somebody noticed. |
| Have the daemon end the pause | It has neither root nor the admin's key. This was not built. |
| Start a second process before each pause | It waits for the guest's lock, which the kernel frees however the command ends, and then does what a repeated command would do first. This was chosen. If both are killed, the command must still be repeated. |

## Releasing

Adoption cannot simply be run backwards. QEMU reads from Tandem until the pivot, but may write to the volume only once the disk has been removed. So the guest is paused from before the removal until the pivot.
The disk is made write-through and drained first, so that the pause does not depend on the guest's dirty data.

The copy of the empty overlay is started before the removal. It writes nothing, and shows that QEMU can open the volume. Otherwise a missing libvirt secret would strand the guest with no disk.

A LUN has grown for its journal, and QEMU copies only between disks of one size. A `<slice>` cuts it back. A vhost-user disk has no block jobs, so its guest must be shut down.

## Ceph

QEMU keeps an image open under its overlay, and `disk add` refuses an image that is open. Adoption requires exactly one client instead, at an address of this machine.
An image with `journaling` is refused, because librbd is expected to want the exclusive lock for reads there. That was not tried.

QEMU also keeps the image's exclusive lock after its last write, and an owner takes that from no live client. So the command asks librbd for the lock, and closes the image.
Asking once, before the disk was added, was a wrong guess: after one killed command a live client had the lock again, and the attach waited for ever. We think that QEMU took it for a query of allocation.
The command now asks every 2 s for as long as an attach, a detach or a removal waits.

## Wrong guesses

- `virsh version --daemon` fails on a machine without a default emulator. The command asks `virsh --version`, and checks again that the copy's destination has kept its `<reconnect>`.
- The tests' guests all had one name, and each daemon saw all of them. They now have a name each.
- The first test of power cuts booted its guest between the LUN's growth and the adoption. The guest took the new space, and the adoption was rightly refused. The manual warns of that.
- On Ceph, a release that was killed 1.3 s into its removal left a second client listed, and the next adoption was refused. Adoption now waits up to 40 s for such a client to go.

## Trials outside the tests

Each case ran once on the first version, which had no second process, with an emulated guest that verifies its writes, and on tgt unless it names Ceph. None showed a lost write or a boot on stale data. The trials are not in the test suite.

| case | result |
| --- | --- |
| `release` killed after its calls 7 to 10, or 0.1, 0.5 or 1 s after `blockcopy`, and then the guest's power cut | Each boot found the last count. |
| On Ceph, `release` killed 1.3, 1.6 or 2 s after `blockcopy` | The repeated release and the next adoption succeeded. No adoption took over 6 s, so none waited out a dead client. |
| etcd killed at two points of each command, and the daemon at one | Each command succeeded, at once or when it was repeated. |
| `adopt` killed on its overlay before the copy, and then a managed save and a start | The adoption was finished. |
| The same kill, and then a migration | It was undone on the other host, and the guest migrated back. A new adoption was then refused, because QEMU now saw the whole grown LUN. That ended the trials of migration. |
| `release` killed after `snapshot-create`, and then a managed save and a start | **The release cannot be finished, and the guest stays paused.** |

In the last case QEMU refuses the copy with "Inactive 'libvirt-1-format' can't be a backing child of active", presumably because the restored guest has never run. The command has removed the Tandem disk by then.
The volume should have all the data, since the overlay is empty. The likely way out is to destroy the guest and run `release` again, which was tried only without the save.
This was [mended later](bugs/restored-guest-cannot-finish-its-release.md). Starting the copy before the removal is unsafe here, because the overlay has writes if somebody has resumed the guest.
