# The daemon logged in under another name than its machine's

## How it showed

Found by a tester of the arrays. open-iscsi lets only root read `/etc/iscsi/initiatorname.iscsi`, and the packaged daemon runs as `tandem`. `disk add` used the file's name and
succeeded. The daemon used the name made from the host name, so `disk attach` timed out, and no message said why.

## Cause

Any failure to read the file was taken for a missing file.

## Fix

The unit passes the file to the daemon as a systemd credential. A program that cannot read a file that exists makes no iSCSI login, and its error names the file.

A host that has run under the other name changes its name at the upgrade, so the target must admit the file's name first.

## Test

`only_a_file_that_is_missing_or_has_no_name_gives_no_name` in `crates/array/src/machine.rs`.
