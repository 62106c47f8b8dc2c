# A blank drive is judged by its path

A tester of the drives found two cases. Both are open, and their scripts in `lab/known-issues` are the tests.

- `new_drive_at_a_removed_path_is_never_used`: a host stays without flash, and `drive add` is refused. Messages and the manual now give the way out.
- `removed_drive_is_formatted_again`: a removed and erased drive takes a dead drive's name, and gets guests' data again.

The cause of both is that an erased drive has no id, so only its path says whether it was removed. No fix has been tried, so there is no cost to record.
