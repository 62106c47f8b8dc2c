# Drives that went back past a replacement made a disk wait

The audit's round `lost-drives-6071049` killed every host, and put all of the owner's drives back to a time before one of them was replaced. The disk then waited for its own host until `host drive remove --force`.

etcd and the state directory still listed the new drive as a member, and its place had the drive from before. A missing member makes its host [silent](../several-drives.md#silence-in-a-takeover), and after a power cut no other host can vouch for the log.
The manual says that a host whose drives all go back counts as restarted.

| option | verdict |
| --- | --- |
| Give up a member that no drive's ledger lists. | A drive that merely missed those frames looks the same, and then the missing one is only late. |
| Start a new set, as for blank drives. | It throws away the older records, which may be the last copies. |
| Give up the missing members if every path can be read, and every member that is there lacks a frame that the note has. | **Chosen.** |

The note's frame numbers prove the roll-back. With every path readable, blank drives would have ended the whole set, so this gives up less than a start already may. The host counts as harmed, and a drive that turns up after all joins under a new id with its records.

The note is written only when the list of drives changes. So a copy that an idle host made between the removal and the addition may not be recognised, and then the disk still waits. So it does if the daemon has no state directory.
