# A password reached etcd's keys and the logs

## How it showed

With a `?` in the SAN's password, a second LUN was refused as belonging to the first disk, and the start of the password was the name of a key in etcd. A URI that was
mistyped as `iscsi:/` had its password written to three hosts' logs.

Found by the review of eb67427.

## Cause

`Volume::place` cut the URI at the first `?` before it cut at the last `@`, while the parser does the reverse. The record of a command hid passwords only in words with `://`.

## Fix

For iSCSI, the place is what follows the last `@`. The record leaves out all that precedes the last `@` of any word.

## Test

`a_volumes_place_has_no_part_of_a_password_or_an_option`, in `crates/protocol/src/entry.rs`, and `a_password_is_left_out_even_of_a_uri_that_is_mistyped`, in `crates/tandem/src/operate.rs`.

## Cost

None.

## Attack

`disk add` was given twelve URIs with a password, nearly all mistyped, and its output and the hosts' logs were searched. The output never had it. The logs had it if the URI lacked its `@`, or had it as an option after `iscsi:/`.
The record now also ends each word at a `%` or a `?`. The test is `a_password_is_left_out_of_a_uri_that_lacks_its_at_sign`.
