# A takeover waited for a host that had been evacuated

A tester who followed up the manual's limits found this.

## How it showed

With two fault domains, a disk's mirror was evacuated while the array was away. The command succeeded, and the host was switched off. The owner then died, and the disk waited for the evacuated host.

## Cause

A takeover must hear one host that the superblock names, and the superblock still named the old mirror. The entry had dropped it, and the command goes by the entry.

## Fix

An owner does not call its write set sound while fewer than `copies` of its witnesses are in service. `underprotected_bytes` is then withheld, so the command waits, and so does an operator who goes by that figure.
Such a witness also stays among the entry's holders, because the command looks only at entries that list the host. We tried each half alone first. A tester of the fix showed that the figure alone overlooked a clean disk. A disk with a standby still lets its mirror go while the array is away.

## Test

`a_mirrors_evacuation_does_not_end_while_a_takeover_could_need_it` in `lab/sim/tests/newcomers.rs`.

The listed witness also saves the write in `a_drop_lands_late`, which then passed without its own rule. That story now also runs with a standby, where it needs the rule as before.

## Cost

Without a standby, an evacuation waits until the array takes a write.

## The same, with the owner away

The tester's second case stayed open through 0.6.0. A clean disk's owner stopped, and so closed the disk. Its mirror was evacuated with success and switched off, and the fail-over then waited for both.

The command skipped every disk that was at rest. But a disk that is closed while attached keeps its holders, and its superblock still names them. It has no caretaker either, so nobody names another.

`host evacuate` now waits for every such disk that lists the host as a holder. It names up to five, with their hosts and the remedy: start that host, or fail it over.
We could have let a host go while another holder is in service. But a closed entry has no write set, so it does not tell a witness from a holder of spare copies. The cost is that a disk with a standby is waited for too.

Test: `a_mirrors_evacuation_waits_until_its_closed_disk_has_an_owner_again` in `lab/e2e/tests/hosts.rs`. It tries both remedies, and then kills the owner and the evacuated host.
