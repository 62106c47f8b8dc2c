# One bad sector hid a ledger's last change from a recovery

## How it showed

An owner changed its mirror while the array was away. Then etcd and the owner's flash were lost. The new mirror had the last write, and its ledger
had the change twice, but one of the two copies was on a bad sector. `tandem recover` dropped the write without a word.

Found by the review of eb67427.

## Cause

A host that waits for etcd answers a recovery from what the daemon read as it opened the flash. That reading went through the page cache, and
zeroed a whole page for one bad sector, and with it both copies of a frame. It then called the ledger sound. If every read failed, the flash passed
for new. The host's own reading had none of these faults, and it is the only one that the simulator runs.

## Fix

The daemon reads the ledger as the host does: with direct I/O, by sectors where a larger read fails, and again until two passes agree. With more than
one bad sector, no record is trusted to be the last that its host relied on. The ledger is reported as unreadable only if all of it is, or if three
passes disagree. If two bad sectors were enough for that, a recovery would wait until the operator gave up a flash whose records are intact.

## Test

`one_bad_sector_hides_nothing_in_the_ledger_of_a_host_that_waits_for_etcd` in `lab/e2e/tests/recover.rs`, and the tests in `crates/runtime/src/flash/ledger.rs`.

## Cost

None on sound flash. A start reads a ledger with a bad sector twice.

## Attack

The ledger's reader was fuzzed with frames that have the right checksums. [One serial number](excerpt-beyond-any-disk-stops-holder.md) stopped the host. A page of noise or of zeros over the newest frame of the only copy's ledger cost no write in a takeover. No recovery was run on such a ledger.
