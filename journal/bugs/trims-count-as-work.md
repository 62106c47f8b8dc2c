# A trim's length counted as work

A tester of overload found two bugs with this cause. A heavy writer that also trimmed a gigabyte each second was not slowed in time, and its neighbours wrote through. And after a guest had discarded its whole disk, the index kept every block that had left the flash.

The throttle went by the bytes that had become clean, and the pruning of the index by the sectors that it knew. A trim adds its whole length to both, but takes one header of log and one extent of index.

A piece of zeros now counts as one sector when it is settled. Counting nothing was rejected, since a drain of trims would then look stalled. The pruning goes by the index's memory, where that is the smaller figure.

The tests are in `lab/sim/tests/credit/trims.rs`. A trimmed disk now walks its index as often as any other.
