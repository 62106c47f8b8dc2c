# `disk add --recover` believed a resize that had been given up

## How it showed

By reading, and then in the test. A resize from 8 to 80 MiB is given up just before its switch, and one to 10 MiB is made. etcd and every ledger are lost. `disk add --recover --size 80M` took the disk, with an entry
that told its takeover to zero the journal's old place. The guest had 2 MiB of data there by then.

Who found it was not recorded.

## Cause

A resize writes its new superblock before the switch. `disk add` took it for proof of the switch once the old superblock was gone, but the smaller resize had zeroed that.

## Fix

A resize zeroes all between the old journal and its new superblock before it writes that. So any superblock in between is a later one's. `disk add --recover` searches that space when the superblock that it has found is
from before a switch, and refuses with the size that it finds there (`Operator::check_resize_was_made`). A superblock of any disk in the old place counts likewise.

Having the next resize erase the stale superblock was the other choice. But it would need to know the place, and etcd can forget that.

## Test

`a_resize_that_was_given_up_is_not_believed_once_a_smaller_one_has_followed` in `lab/e2e/tests/resize.rs`. It writes the stale superblock itself.

## Cost

Bringing back a disk that was forgotten in the middle of a resize reads all of its new space, and twice on a LUN that is still reserved. `--force` skips that.
