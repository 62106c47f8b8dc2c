# A saved guest resumed on another disk of the same name

## How it showed

A tester of the hook removed the disk of a guest that had a managed save, made another of that name, and wrote to it. `virsh start` gave the guest its old memory, and it overwrote that write.

## Cause

A new disk has never had a ticket, so it admitted any guest whose count of forces was 0. Nothing but its name tied a disk to the guest's memory.

## Fix

A guest that boots or is restored gets a one-way tag of each disk's id in its definition. A disk without a ticket must match its tag. A hot-plugged disk has none, and must have a ticket or be shared.
Starting each new disk with a void ticket was considered. That misses a new disk that is shared, and one that the previous release makes. It also refuses the guests of a disk that was shared from its start and no longer is.

## Test

`saved_memory_is_not_restored_on_another_disk_of_the_same_name` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

One more call of `virsh` at a start. A volume that is removed and added again is a new disk, so its guest's saved memory needs `disk attach --resume`.
A guest that an earlier release started has no tags until it next boots or is restored. A shared disk that was hot-plugged has none either.

## Rightful guests were refused after a hot-plug

A tester found two rightful guests whose migration is refused. One started with only a shared disk, and hot-plugged another disk at its printed address without `--guest`.
The other unplugged a shared disk, and plugged a new one of that name. The destination sees the same definition and entry as for a guest whose disk was replaced under it.
The source's daemon can tell them apart, so the hook now asks it whether this guest has the disk, before it refuses. Putting the tag into the definition at the hot-plug would need the daemon to have libvirt's rights.
The test is `a_guest_migrates_with_a_shared_disks_namesake_only_once_it_has_plugged_that_in`. Saved memory has no source to ask, so such a guest's restore still needs `disk attach --resume`.

## Guests that an earlier hook started

Their definitions have no tags, so they still resumed on a namesake. But etcd keeps a tombstone of each removed disk. Such a guest is now refused if its disk has no ticket and a tombstone has the disk's name.
Refusing every definition without tags would have stopped each managed save that spans an upgrade. The test is `a_guest_of_an_earlier_hook_is_not_restored_on_a_new_disk_of_the_same_name`.
The cost is one `disk attach --resume` for a rightful guest whose shared or ticketless disk has a reused name.

## Every restore needs a ticket

Nothing was refused until an upgrade from 0.3.0 was committed. That format had no place for the operator's vouching, so a refusal would have had no way out.

No cluster runs in that format any more. So a restore on an unshared disk now always needs a valid ticket or `disk attach --resume` (`Rule::RestoreNeedsTicket`), and three exemptions are gone:

| admitted before | the test that refuses it |
| --- | --- |
| Any memory, on a disk that had never had a ticket | `a_guest_that_was_saved_without_a_ticket_is_restored_only_if_the_operator_vouches` |
| A guest that 0.4.0 had started at printed addresses, on a void ticket (`was_unchecked`) | `a_guest_whose_printed_address_an_earlier_hook_passed_by_is_restored_only_if_vouched_for` |
| A suspend of Nova's that the hook had not seen, as after a power cut | `a_suspend_that_was_not_reported_is_resumed_only_if_the_operator_vouches` |

Each of those now costs one `--resume`, and the second costs one `--from` if it migrates. A migration with a disk that never had a ticket is checked as before, since Nova's guests have none.
Giving such a disk a ticket at the save, as is done for Nova, was considered. It would not show whether a guest had lost the disk and others had written before that save.
