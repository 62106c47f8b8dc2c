# A drive that was slow to open joined again after its removal

A tester of the core let a host give up an absent drive, and brought that back sick, so that opening it took seconds. `host drive remove` succeeded meanwhile.
The drive then joined under a new id and took guests' records, although the operator had been told that it could be pulled.

The attempt judged the drive by the roster from before it began to open it. It now looks at the roster again before it gives the drive a new id, and before it hands the drive to the shards.
A blank drive is exempt, since the removal is then of the one that it replaces. A drive that got its new id just before the removal stays out too.

The test is `a_drive_that_is_removed_while_it_is_slow_to_open_stays_out` in `lab/e2e/tests/drives.rs`. The fix adds nothing to a guest's requests.

## Just as it joins

A first version of that test met another order. The shards had the drive, and had yet to list it. Its removal found nothing to remove and succeeded, and the drive then joined.
The host now repeats a removal until the drive is recorded as removed, or is no longer open. The test is `a_drive_that_is_removed_just_as_it_joins_stays_out`.

A drive that is handed to the shards in the moment between a removal's start and its record is a new drive, with an id of its own, and stays. The command prints the id of the one that it removed.

## One that fails as it joins

A tester of that fix made a new drive fail after it was formatted and before it was listed. Such a drive never joins, so its removal waited until its timeout, and blamed a disk that lacked nothing.

A removal now gives up an open drive that the roster lacks, as `--force` does. It has no records, because a drive is listed before it takes any. That is known only once every member's ledger has been read, so until then the removal waits as before. The test is `a_new_drive_that_fails_before_it_has_joined_can_be_removed`, in `lab/sim/tests/several_drives.rs`.
