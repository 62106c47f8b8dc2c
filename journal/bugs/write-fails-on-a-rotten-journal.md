# A write fails when the journal rots under it

Seed 920392327 said `#1446 found every copy damaged`.

Flash was full, so the disk was logging to the journal on the array. A write of 94 sectors was in several parts, and waited 0.43 s for its last one. Meanwhile a sector of the journal went bad, in a record that had no other copy.
By the rule `FailWritesWithLostParts`, a write fails if a record since its first part is known to be lost. Acknowledging it could have promised data that was gone.

The checker excused only a read that was unanswered when the array failed to read the journal. It now excuses a write of over 16 KiB on the same condition. The first change excused every write, and a second reader pointed out that a small one is always one record. Any other `Damaged` still needs a loss that the seed has allowed.
The trace does not show whether the lost record was that write's own part or a neighbour's. The rule does not tell them apart either, so a large write can fail although its own data is whole. That part is **still open**.
