# A mirror without etcd counted as a copy, and blocked every takeover

## How it showed

A mirror lost its way to etcd, and nothing else. It stayed in its write sets, and nothing was underprotected. When an owner then merely restarted, its disk waited for that mirror.

Found by the review of eb67427.

## Cause

A holder is sealed by the claim that it reads in etcd. Owners judged their members only by pings.

## Fix

A host whose lease has been gone for 10 s, while the judge's own was current, is out of service, as one that is evacuated is. So its place and its copies are replaced, and it is not chosen again until
it has its lease back. A seal on the taker's word would need no repair, but would let a claim on a restored entry past the holder that knows better.

## Test

`a_mirror_that_has_lost_only_the_registry_is_replaced_and_blocks_no_takeover` and `a_minute_without_the_registry_changes_no_write_set` in `lab/sim/tests/caretakers.rs`.

## Cost

Such a host's copies are made again elsewhere. If it is the only other host, disks write through. An owner that fails within those seconds still waits for it.

## Attack

With etcd away for a minute under load, no write set changed. But an owner that restarted had forgotten how long the host had been without etcd, and could list it again for 10 s. Hosts without a lease
are now chosen last: `an_owner_that_restarts_prefers_mirrors_that_have_the_registry`.
