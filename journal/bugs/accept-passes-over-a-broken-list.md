# `certs accept` succeeded without a bundle's list

## How it showed

By reading, and then in the test. A bundle's revocation list was cut short, as by a full disk. `tandem certs accept` exited 0 and said that etcd's file had every revocation that a bundle had brought. It lacked that one.

Who found it was not recorded.

## Cause

The command read the bundles' lists as a daemon does, which passes over one that is half unpacked and looks again half a second later. The command does not look again.

## Fix

It still merges every list that it can read, and then fails with the name of one that it cannot.

## Test

`a_bundles_list_that_is_cut_short_is_not_said_to_be_accepted` in `crates/tls/tests/roles.rs`.

## Cost

Such a file must be deleted or unpacked again before the command succeeds.
