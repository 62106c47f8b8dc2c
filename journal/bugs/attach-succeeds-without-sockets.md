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
The test is `an_attach_prints_no_socket_that_has_been_deleted`. `status` does not look for them.
