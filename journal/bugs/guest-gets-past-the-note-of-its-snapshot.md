# A guest got past the note of its snapshot

The hook [notes a run that ends on an image which the saved definition lacks](adopted-guest-boots-without-its-snapshot.md), and refuses the next start. A tester of libvirt showed two ways in which the guest still booted without its newest writes, and suspected a third.

| way | cause | fix |
| --- | --- | --- |
| `guest release` of the stopped guest | It did not look at the note, and deleted the record that makes the hook look. | `release` and `adopt` refuse as the hook does. |
| `blockcopy --pivot` to another Tandem disk | Any NBD socket passed for the adopted disk. | The socket must belong to the disk that the saved definition names. |
| `virsh domrename` | The note had the guest's name. | It has the guest's UUID. |

The note is not heeded once the operator has taken the saved disk off vhost-user. That is a choice of source, as it would be without Tandem.

The tests are `a_definition_that_went_to_vhost_user_under_its_running_guest_is_mended_or_not_started` and `a_guest_is_not_started_without_the_tandem_disk_that_it_was_copied_to` in `lab/e2e/tests/guests/adoption.rs`.
