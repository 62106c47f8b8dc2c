# An adopted guest booted without its snapshot

A tester of clients found this.

After `guest adopt`, `virsh snapshot-create-as --disk-only` succeeded, and the guest went on writing. Its next boot had none of those writes. `blockcopy --pivot` did the same.

The adoption put the saved definition on vhost-user while the guest ran on NBD. libvirt carries a change of a disk over to the saved definition only if both have the same source.

The two definitions now stay alike for as long as the guest runs.

| way to get to vhost-user | result |
| --- | --- |
| Leave it to the operator | Every adopted guest would stay on the slower front end. `adopt` on a guest that is off still does it. |
| Have a process run `virsh define` after the guest's stop | A start can come between its look and its change, which brings the bug back. It could also undo an `undefine`. This was not built. |
| Have it run `virsh update-device --current` | libvirt changes the saved definition only if the guest is off, and otherwise refuses. This was chosen. |

The hook reads the saved definition from libvirt's file, and lets virsh connect before it returns. So the change is usually ahead of a start that follows at once. If it is not, the guest boots on NBD, and the next stop tries again.

A guest that 0.6.0 adopted may still run with definitions that differ. A repeated `adopt` mends that. If such a run ends on another image, the hook keeps that disk's element in a file, and refuses to start the guest without it. No hook runs at a host's crash, so only the repeated `adopt` covers that.

A guest whose host crashes before its first shutdown now boots on NBD once more. So does one that is started from a copy of its definition.

The tests are `an_adopted_guest_boots_with_what_it_has_written_to_a_snapshot_or_a_copy` and `a_definition_that_went_to_vhost_user_under_its_running_guest_is_mended_or_not_started` in `lab/e2e/tests/guests/adoption.rs`.
