# `underprotected_bytes` reached 0 before etcd knew

A tester of the protocol found this.

## How it showed

A mirror lost its flash, and destage overtook the repair. The owner was destroyed as soon as `underprotected_bytes` said 0. The disk said `lost`, and `--accept-loss` put older data over newer.

## Cause

The figure left out what had been destaged and stamped. A takeover needs the log from etcd's watermark on, and that could lag by a second or more.
The figure did so to hide another shortcut: the owner forgot a holder as soon as it had asked etcd for a watermark past that holder's records.

## Fix

Both now go by the watermark that etcd has confirmed. A watermark is sent at once if it ends a shortage of copies, or frees a holder.

## Test

`the_owner_may_die_at_the_instant_that_nothing_is_underprotected` in `lab/sim/tests/repair.rs`.

## Cost

Dropping a former mirror from the entry takes one more write to etcd. During a repair, watermarks are not batched.
