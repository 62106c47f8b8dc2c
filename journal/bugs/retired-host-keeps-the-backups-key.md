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
