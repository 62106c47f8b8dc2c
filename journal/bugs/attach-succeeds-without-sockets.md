# `attach` printed sockets that did not exist

## How it showed

A host's socket folder was full. `disk attach` exited 0 and printed addresses at which nobody listened, and `status --check` found nothing wrong.

Found by the review of eb67427.

## Cause

The runtime logged a failed export and tried it again, but the command had been answered already.

## Fix

Before it answers with addresses, the admin API asks the runtime whether that export has failed. If so it says that it is unavailable, and why, so the
command waits and repeats itself. The disk gets the same words as its note, which `status` counts as a problem. Looking for the files would not do,
since they outlast their listeners.

## Test

`an_attach_waits_for_the_disks_sockets_and_says_so` in `lab/e2e/tests/commands.rs`.

## Cost

One more message to each shard for each such command, and for each status.

## Attack

With a file in the place of its socket folder, a migration's destination made `migrate --to` wait and say why, and served once the folder was back.

But after a socket's file had been deleted, `attach` exited 0 and printed it. The command now also looks for the files that it prints, and says that a restart of the daemon makes them again.

## Deleted sockets are made again

`status` still said nothing, and no guest could reconnect. Each shard now looks for one disk's files four times a second, and exports the disk again if one is missing twice in a row. If that fails, `status` names it like any failed export.
A watch with inotify would have needed a second mechanism for a folder that is itself replaced. The cost is four `lstat` calls each time. A checkpoint's socket is not looked for.
The test is `a_deleted_socket_is_made_again_and_no_attach_prints_it_before`.
