# A restart forgot that the last write had rotted

A tester of the drives found this. After a power cut the owner's flash was gone, and the last write then rotted on the mirror, whose scrub noted that in the ledger. Once the mirror had restarted, the disk opened with older data and said nothing.

The cause was that a start used the ledger's note only to look at segments again. One that a crash has left open has no summary, so nothing showed that the record had been there. The noted ranges now count as damaged wherever no record is found.

The test is `a_restart_does_not_forget_that_the_last_write_has_rotted` in `lab/sim/tests/rules/damaged_flash.rs`. The fix has no cost.
