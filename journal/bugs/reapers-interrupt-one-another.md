# Reapers that run together interrupt one another

The test suite found this. `memory_that_many_disks_have_yet_to_unmap…` usually takes under 5 s, and had not ended after 318 s in a VM that was losing 40% of its CPU time to its host.

The cause showed in a profile: 94% of the time went on waiting for other cores to flush their TLBs. Each of 25 reapers lets go of 4 TiB in pieces of 32 MiB, and each piece interrupts the cores of the others.

The test now keeps to one core, where it takes 2 s, with the same checks. That costs the product nothing, and leaves it as it was: a host that is itself a busy VM is slow to unmap many huge guests at once.
