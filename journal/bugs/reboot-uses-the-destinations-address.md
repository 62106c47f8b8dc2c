# A server could not reboot after an interrupted live migration

A tester of the clients found this.

## How it showed

`nova-compute` was restarted at the source of a live migration, and the guest went on there. Its next hard reboot hung, because QEMU waited for the destination's socket.

## Cause

Nova stores the destination's attachment before it migrates, and a restart does not put the source's back. That is harmless for RBD, but Tandem's addresses hold on one host only.
A reboot also deletes each attachment that Nova has not stored. That was the source's, which the Cinder driver took for the end of the migration.

## Fix

A connection now names its host. If a stored one names another at a reboot, start or rescue, the Nova driver deletes that attachment, makes a new one here, and deletes the source's old one.
It refuses unless Nova still lists the server here and Cinder still has this host's attachment, so a late request cannot take an evacuated server's disk.

If the disk never left, its address stays. Otherwise the address is new and only the boot gets it, so neither earlier copy of the guest can write.

Two other ways were considered, and not tried. A roll-back when `nova-compute` starts cannot know whether its abort came in time. The disk's fixed address would not survive the reboot's deletion of the source's attachment.

## Test

`integrations/openstack/tests/compute/test_boots.py`, with Nova's code and a stand-in for Cinder.
On a real OpenStack, over vhost-user, the tester's steps pass. So does a migration that completes while `nova-compute` is away: the boot finds the destination's last write, and the copy there gets I/O errors.

## Cost

Four more of Nova's internal functions are wrapped, and each boot reads the server's mappings once more. A migration that 0.4.0's Cinder driver began is not recognised.

## Before the next boot

At first only a boot mended the attachments. A detach, a cold migration or an evacuation deleted the destination's, and left the source's.
The Nova driver now deletes the source's too, once Nova's own step has succeeded. A boot's repair would not do there, since it may change the address under a running guest.
That wraps two more of Nova's functions, and an evacuation asks Cinder for each volume's attachments. It is tested in `test_boots.py`, and has not run on a real OpenStack.
