# A detached disk did not drain while its host had no path to the array

A tester of the core found this. The dirty data stayed on flash for as long as that one path was down, although the mirror could reach the array.

The cause was that only a claim which had yet to open gave way. An open claim without a guest now does so too, once it has had no login for 10 s, its log has all its copies, and a holder has found the volume.

The first try asked a holder only whether its own disks had lost the array. One without disks always said no, so the owner gave way while the array was away for all, and nothing repaired the log any more.
`a_draining_disk_is_repaired_while_the_array_is_away` showed that.

The test is `a_host_without_a_path_to_the_array_passes_the_drain_on` in `lab/sim/tests/detach.rs`. On real processes the disk drained within 25 s.

The cost is one login by each holder every 10 s for each such disk, while the array is away for all. The question is a new message, so it needs format 3.
