# Rot in the last copy of the newest record went unnoticed

## How it showed

A disk had been idle for 15 s with dirty data. The power failed, the owner's flash did not come back, and one bit of the newest record had rotted at the mirror. The disk opened with the
older data, and did not say `lost`. The same followed from rot at both ends of a segment.

Found by the review of eb67427.

## Cause

Only a later record, or a swap that was made for another reason, told a takeover how far the log was committed.

## Fix

`Rule::RecordIdleCommitPoint`: once the commit point has stood still for 2 s, the owner raises `committed` in the entry. A busy disk's later records carry it already.

## Test

`a_rotted_last_record_is_not_missed` in `lab/sim/tests/rules`.

## Cost

At worst twice the swaps in etcd: a disk makes one for this reason no more often than its sweeps do, which is every 300 ms for each disk of its host. If both copies of a write are harmed
before that swap, its loss can still go unnoticed. Only a swap before each acknowledgement could end that, which would put etcd on the path of every write.

## Attack

With the owner's flash gone, a page at the end of a segment of the last copy was zeroed or filled with noise. It took part of an older record with it, and the attach said that 4,608 bytes were lost. Damage to the label, the ledger or unused space raised no alarm.
Nothing was found.
