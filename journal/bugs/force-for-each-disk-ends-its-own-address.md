# Forcing each disk of a group in turn ended the first one's new address

A tester of the fixes ran `disk attach --force` for each disk of a group on its own host. The old guest did not have the first disk open, so that was forced alone. The second force then renewed the whole group, and ended the address that the first had printed.

Only the named disk was checked for a recent force. Now a companion keeps its attachment if a recent force gave it and nobody uses it.
Sparing every recently forced companion was not chosen: the old guest may have plugged one in since, and would keep it.

The test is `forcing_each_disk_in_turn…` in `lab/e2e/tests/groups.rs`. A script that connects to the first address before it forces the second disk still loses that connection, since the client could be the old guest.
