# No host could log in to a LUN of LIO without a write cache

## How it showed

`disk add` accepted such a LUN, and no attach succeeded. Turning the cache off under a disk stranded its dirty data.

Found by the review of eb67427.

## Cause

LIO rejects the FUA bit if its device has no volatile cache. Every durable write had that bit, and each login makes one.

## Fix

No write has the bit any more: a durable one is followed by SYNCHRONIZE CACHE. The first attempt did so only after ILLEGAL REQUEST. That cured this bug, but left [a worse one](lio-drops-a-fua-writes-error.md).

## Test

`a_lun_that_rejects_fua_takes_logins_and_durable_writes` in `crates/array/tests/iscsi_errors.rs`.

## Cost

It is that of the other bug.
