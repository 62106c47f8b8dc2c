# An earlier build of 0.3 served wrong data after a roll-back, or beside a later one

## How it showed

A cluster of a build from before [escaping](guest-forges-record-and-kills-hosts.md) was upgraded under a guest. Half of the guest's blocks began with `TD`. When the owner went back with its dirty data, 733 of 1,833 blocks
read wrongly, and nothing said so. The same followed when a host that had not been upgraded took the disk over. In random data, such as an encrypted disk's, one sector in 32 MiB begins so.

Found by a tester of [upgrades from an earlier build](flash-without-guards-loses-its-id.md#attack).

## Cause

Records, summaries and messages had changed while 0.3 was unreleased, and no version had been raised. The earlier build knew nothing of the bits that mark escaped sectors, and gave the guest zeros in place of those two bytes.

## Fix

The earlier builds are kept from each place where they could meet such a record.

| place | what keeps them out |
| --- | --- |
| a peer | The only wire version is 6. |
| flash | A start raises the superblock's version to 3. Version 2 is still read. |
| the journal | An entry's `opened_at` is stored as `when_open`, so they cannot read an entry that this build has written. The old name is still read. |

The first two are not enough. A host without mirrors writes to the journal, and a takeover from there needs neither its flash nor its answer.

## Test

`a_caller_is_answered_only_if_it_shares_a_wire_version`, `flash_of_the_earlier_version_keeps_its_id_and_is_closed_to_the_builds_that_wrote_it`, and
`the_builds_that_misread_escaped_records_cannot_read_an_entry_but_theirs_can_be_read`.

On real processes, the earlier build now refuses the flash, the peer and the entry, each with its reason. An upgrade of all hosts at once after a power cut kept every block, and so did one host at a time.

## Cost

Nobody can go back to an earlier build of 0.3 with dirty data. Hosts of the two builds cannot mirror each other's disks. No release is affected.

## Attack

A build of 8b2a2c8d took 300 writes, half of them escaped, and all three hosts were killed with that data dirty. Each flash was then put by hand into a state that a power cut could leave as the version is raised:
neither copy written, either alone, or the one being written half done, zeros or noise. In all nine, this build kept the flash's id, raised both copies and read every block.
The earlier build refused the flash as soon as one copy had version 3. Until then this build has written no record.
