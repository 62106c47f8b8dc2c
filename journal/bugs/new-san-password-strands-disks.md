# A new password on the SAN stranded its disks

## How it showed

After a key's theft, [security.md](../../docs/security.md) says to change the SAN's secrets. Each disk's next login then failed for ever, so none could be taken over or drained.
`disk add` with the new password exited 0, and changed nothing.

Found by the review of eb67427.

## Cause

A repeated `disk add` compared the URI without its password, and kept the old one. No other command could change it.

## Fix

A repeated `disk add` stores a user or a password that differs, once it has logged in with them and has found the disk's own LUN. That login registers no key, so it disturbs no owner.
A wrong password is refused, and one that is left out is kept. The owner follows the URI as it does after `disk set --portal`, even in a takeover that waits at its login.
The password is one of the settings that [a recovery keeps](recover-undoes-disk-set.md).

## Test

`a_repeated_add_gives_a_disk_its_luns_new_password` in `lab/e2e/tests/san.rs`.

## Cost

The owner logs in again, and requests that need the array wait for that.

## Attack

On tgt, the password was changed three times: under writes, between two resizes that one host missed, and just before etcd was lost. In the last case the recovery left the disk stopped, a repeated `disk add` gave it
the password, and a second recovery opened it with all its data. The old password was refused. None of the four was in a log, in `status`, `disk show` or a recovery's plan, or in the LUN's journal and superblock.
Ledgers had it in the clear, and flash kept earlier ones until that part of the ledger was written again. They are now [encrypted](../passwords-on-flash.md).
