# The hook undid a change of a guest that had just stopped

A tester of libvirt found this in [an earlier fix](adopted-guest-boots-without-its-snapshot.md), before any release had it.

A program stopped an adopted guest, and at once defined it on a restored image. Now and then the guest booted on its old disk.

The hook checked the saved definition while libvirt held the guest's lock. It left a process that moved the disk to vhost-user afterwards, with `virsh update-device`. That replaced whatever had the disk's target by then.

libvirt has no conditional update, so a second check would only have made the race rarer. The hook now changes no definition, and the plans in the metadata are gone. The cost is that an adopted disk stays on NBD until `guest adopt` is run while its guest is off.

That broke a promise of 0.6.0, so [the move is back](adopted-guest-misses-a-resize.md), with a check that cannot miss such a change.

`a_guest_that_stops_in_its_adoption_finds_its_data_and_later_boots_on_vhost_user` in `lab/e2e/tests/guests/adoption.rs` then checked that a stop left the definition alone.
