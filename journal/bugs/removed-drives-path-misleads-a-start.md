# A blank drive is judged by its path

A tester of the drives found two cases. In both an erased drive has no id, so only its path says whether it was removed.

## A removed drive was formatted again

A drive took a dead one's path, and was then removed and erased. The next start formatted it, and put guests' data on it.

The roster took the entry that had joined last for the last drive at a path. A drive that is found at a path now moves behind the others that have had it. Clearing the path from those was rejected, since a merge with an older ledger would bring it back.

The test is `the_last_drive_at_a_path_need_not_be_the_last_that_joined`. There is no cost. A blank drive that turns up at a listed path from which none was removed is formatted, like any new drive.

## A new drive at a removed path is not used

This is open: `new_drive_at_a_removed_path_is_never_used`. The host's other drive has died, and `flash` lists only the path of the removed one, where a blank drive is now.

A start sees just the same if the removed drive was erased and left in the config, and the drive that `host drive add` brought in is late. Founding a set there would give up that drive's records, so only the operator can decide, by deleting `drives.json`.
`host drive list` called the drive `starting` for ever, and `host drive add` advised what had been done already. Both now name that step.
