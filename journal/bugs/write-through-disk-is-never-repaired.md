# The dirty data of a disk that had been set to write-through was never repaired

A tester of the core set a disk in debt to `--policy write-through`, in a cluster of two racks, and destroyed its mirror. The data kept one copy, although empty hosts were up. The owner's loss half a minute later took it.

## Cause

Repair copies only to holders, and a host becomes one by joining the write set. A disk that writes through has no members, whatever its log still has. With a third fault domain, the old standby had hidden this.

## Fix

Such a disk takes members when its repair has no target, and drops them once its log is gone.

Keeping the write set for as long as the log lasts would have been one condition less. But a single failed write-through also leaves a log, and each would then have cost two changes of the entry.

## Test

The story for the rule `RecruitForRepair`, in `lab/sim/tests/rules/through_repairs.rs`.
