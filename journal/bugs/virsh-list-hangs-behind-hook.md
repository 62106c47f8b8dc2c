# `virsh list` hung while the hook waited

## How it showed

A guest stopped while its migration's destination was down. `virsh list` then hung on that healthy host, for five minutes for each of the guest's disks.

Found by the review of eb67427.

## Cause

libvirt holds a guest's lock while a hook runs for it, and listing takes every guest's lock. The hook gave each disk in turn the five minutes of an operator's command.

## Fix

The hook deals with all of a guest's disks at once. It gives up after 15 s when the guest has stopped, and after 30 s when it is arriving. Both are harmless, since a leftover intent lets no guest start.

A boot kept its five minutes until [a later fix](virsh-list-hangs-behind-a-boot.md). After a power cut it must wait for etcd and the other hosts, and libvirt tries an autostart only once.

## Test

`a_guests_end_holds_libvirt_up_only_briefly_if_its_destination_is_down` in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

An outage of over 15 s as a migration ends leaves it for the operator to finish or abort, unless the guest's first write finishes it.
