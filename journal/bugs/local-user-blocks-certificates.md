# Any local user could stop revocations and renewals

## How it showed

`flock /etc/tandem/certs/revoked sleep infinity`, run as `nobody`, kept the daemon from storing the next revocation, and from taking up any certificate after that. The same lock on `certs` hung the operator's commands.

Found by the review of eb67427.

## Cause

Both locks were on folders, which everybody can open and so lock. Neither wait had a limit.

## Fix

The lock is on a file `.lock` of mode 0600 in each folder. Whoever makes it gives it to the folder's owner, so one that root makes does not shut the daemon out. An owner that finds one from before it had the folder replaces it. No bundle has the file.

Each wait has a limit, and ends in an error that names the file. A daemon takes up new certificates before it stores the list, and tries the list again twice a second.

## Test

`locks_on_all_that_any_user_can_open_hold_nothing_up` in `crates/tls/tests/roles.rs`.

## Cost

None.

## Attack

On the packages' containers, `nobody` locked every file and folder of Tandem's and etcd's that it could open, on each machine. A revocation, a new bundle, `certs accept`, the daemon's restart and a rotation all worked, with the daemon as its own user.
