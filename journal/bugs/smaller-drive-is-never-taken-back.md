# A host's smaller drive was refused after being late once

## How it showed

A tester of the drives made the smaller of a host's two drives late at one start. The host let it go, and then refused it until it was erased.

## Cause

A drive could join only if its ledger was as large as the set's, and a start took the set's from the drives that it had found.

## Fix

A drive that has the set's flash id joins whatever its ledger, and the host then keeps its records within that ledger's room, as its next start would.

## Test

`a_drive_with_a_smaller_ledger_joins_only_the_set_that_it_has_been_in` in `crates/runtime/src/flash/set/tests.rs`.

## Cost

A host that has meanwhile taken on more disks than the smaller ledger has room for finds its ledger full. It then needs that drive removed, and a restart.
