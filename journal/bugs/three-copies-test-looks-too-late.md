# A test of three copies failed on a busy machine

## How it showed

With five runnable threads for each core, `three_copies_two_deaths` once found an acknowledged write only on its owner's flash. No read was wrong, and no host logged a fault.

Found by that test; who ran it was not recorded.

## Cause

Not proved: the logs do not say where one write committed. The test searches one host's flash after another while the guest writes flat out. A mirror may rightly lack the write by then, since it reuses a destaged segment at once. It may also
never have had it, if it was late and the write committed in the array journal.

## Fix

The array is paused while the test writes its block and looks for it. Neither can then happen, so fewer than three copies would be a real fault.

## Test

That test, which is otherwise unchanged.

## Cost

None.
