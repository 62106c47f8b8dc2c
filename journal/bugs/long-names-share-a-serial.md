# Two disks of one guest had the same serial number

## How it showed

A guest had `customer-4711-web-01-disk-0` and `customer-4711-web-01-disk-1` over vhost-user, and read the same serial number from both. udev makes one link in `/dev/disk/by-id` for the two,
so a script that formats "its" disk can get the other. A script with a real guest showed it on 0.3.0.

## Cause

The serial number was the first 20 bytes of the name, and names may have 64. Neither QEMU nor libvirt can set the serial number of a vhost-user disk.

## Fix

A disk's spec may hold a serial number, which `disk set --serial` chooses. These were weighed for the default.

| option | why not |
| --- | --- |
| A digest of every long name | Guests that mount by id would lose their disks at the upgrade. |
| A digest for every new disk with a long name | Scripts that follow 0.3.0's manual expect the first 20 bytes, and so do clouds that name a disk after its volume's UUID. |
| Refuse a name that begins like another | It breaks naming schemes that work, where the disks belong to different guests. |
| A digest only for a new disk whose serial number is taken | Chosen. |

`disk create` and `disk add` look for a twin after they have made the entry. Looking first would let two commands that run at once miss each other. Only a disk that has never been attached is changed, so a repeated command is safe.

A 0.3.0 host ignores the field, and a guest would see its serial number change as it moved. So none is stored before the upgrade is committed.
Twins from before then keep their serial numbers, and `status` names those that are attached to one host, as `same-serial`.

## Test

`lab/e2e/tests/serials.rs`, and `a_guest_reads_the_serial_number_that_its_disk_has_been_given` in `crates/frontend/tests/frontend/vhost_user.rs`.

## Cost

Making a disk with a name of 20 bytes or more reads every entry once. A disk that is removed and added again forgets its serial number with its other settings.

## Attack

A real guest with both disks read two different serial numbers. It read a chosen one at once, and again after a restart of its daemon. Empty, long and non-ASCII ones were refused.
`disk set --serial` accepts another disk's number, as a restored copy may need, and `status` then names the twins.
