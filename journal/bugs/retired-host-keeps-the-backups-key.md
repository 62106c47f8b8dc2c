# A retired host kept the backups' key

A tester of the operator's tools followed the manual's steps for a stolen machine. With that machine's copy of the key, a caller could still release any checkpoint, and block a disk's backups and its detach.

## Cause

There is one such key, the manual had it copied to every host, and it could not be revoked. Its serial number is on every revocation list, to keep it out of etcd.

## Fix

The certificate now has a generation, in its subject. Each revocation of a host lists the present generation too, and issues the next. A certificate of 0.6.0 is generation 0, and repeating an old revocation ends it.

That alone would stop every backup at each retirement. So a host's key may now have its own daemon make checkpoints, which gives it nothing new, and a backup falls back on it. A key for each host in its bundle was rejected: no running cluster has one, so the first retirement would have stopped all backups until every host had a new bundle.

## Test

`the_backups_key_ends_with_any_host_and_backups_go_on_with_their_hosts_key` and `a_hosts_key_may_start_no_operation_but_a_checkpoint_at_that_host`, in `lab/e2e/tests/keys.rs`.

## Cost

A backup that cannot read its host's key needs the new files after each revocation, and the command says so. A daemon of 0.6.0 goes on admitting the old key, and refuses the host's.

## A regression of this fix

A tester of the fix retired a host while a backup ran on another. The run had chosen its key once, took every refusal for silence, and waited at its release with its checkpoint and its folder's lock.

The client now chooses again whenever no host answers, and fails with `no-backup-key` if it has no current key. It does not choose before every call, because a daemon of 0.6.0 admits only the old key. The tests are `a_run_whose_key_is_revoked_goes_on_with_its_hosts_key` and `a_run_whose_only_key_is_revoked_fails_and_says_so`, in `lab/e2e/tests/backups.rs`.

A run that fails so cannot release its checkpoint, which expires in 15 minutes. A run learns of a revocation only from the list in its `certs` folder, which the daemon keeps current. With a folder of its own, it waits and says to copy the key again, and goes on once that is done.
