# A ring that had no size yet made the relay panic

## How it showed

The audit's round `hostile-513009107` broke D5 at 810b9825. In `random_messages` the relay logged "attempt to subtract with overflow" four times. Each time it caught the panic,
and closed only that VMM's connection. No other guest saw an error. QEMU gives a ring's size before its addresses, so it does not meet this.

Found by the audit.

## Cause

The relay takes a ring's size to be 0 until the VMM has given it. Since it [signs every ring](reset-device-loses-its-mark.md), it looks for the used ring's first entry as soon as it has the addresses.
The place of an entry was computed with the size less one.

## Fix

The place of an entry in either ring is now defined for every size. The first entry, which has the signature, is in the same place whatever the size.

## Test

`a_ring_may_be_given_its_addresses_before_its_size` in `crates/frontend/tests/frontend/hostile_vmm.rs`, which fails with the same panic without the fix, and the audit's `hostile`.

## Cost

None.

## Attack

At cf162963, 1,961 connections each gave a ring its addresses before its size, and then up to twelve random steps: sizes from 0 to 65,536, logging, bases, kicks, stops, and rings at the end of memory. The daemon was killed a few times meanwhile.
Nothing panicked, and another VMM's write to the same disk succeeded after each.

Such a ring kept the size 0 in the relay, which [misplaced its mark](late-ring-size-misplaces-the-mark.md). That is fixed.
