# Three mistakes of the simulator with several drives

The simulator's random runs found all three. They made runs fail although the hosts did what the manual says. The fixes cost the product nothing, since only one of its messages changed. The seeds replay at b331cccc.

## The checks began before a host had restarted for its flash

In six seeds, a request or a command of the final checks got no answer: 660406416, 660412375, 660414340, 660416836, 660436081 and 660438246.

A daemon that starts without flash starts afresh when its drives appear. The simulated one looks for them every 500 ms, and is then killed and started. If the disks were clean, the world counted as at rest before that look.
The checker then sent its request to a daemon that was about to be killed, and did not send it again, as a guest would. In every trace the disk was served again within two seconds.

The world is now not at rest while such a restart is due. That only adds a condition to the check.
`a_world_is_not_at_rest_until_a_host_that_began_without_flash_has_restarted` in `lab/sim/tests/several_drives.rs` fails without it.

## Nobody restarted a host that had lost every drive

| seed | what became of the drives | what the checker said |
| --- | --- | --- |
| 660406610 | One of two was an older copy, which the host refused. The other then died. | A disk waits for the host. |
| 660416600 | One of three died, and all were erased, while a start was reading their ledgers. It had read the dead drive's, and so took the other two for older copies. | The host does not get its drives back. |

No member is then left that could record a new drive, or the loss of an old one. A run cannot change its flash id, so the daemon must be restarted, just as when a host's only drive dies. `host drive add` says so.
The faults are meant to spare a host's last drive, but they counted a drive that had gone back in time as a spare.

Sparing more would have made the runs milder. Instead, the simulated operator now restarts such a host when the faults end. It goes by what the faults did, and not by what the host says:
a member must have died, and every other must have died too, or have gone back in time and taken no ledger frame since. The host must then get all of its drives back, as before.

The refusal of `host drive remove` advised adding a drive first, which is refused too. It now names the restart.
`a_host_that_has_lost_every_drive_says_so_and_comes_back_after_a_restart` is the story.

## Rot in an idle host's ledger counted as a missing drive

In seeds 670138636 and 670164495, at a5f79879, a host used all of its drives, and the checker still said that it had not got them back. Read from outside, one drive looked like an older copy. In the first, which was traced, rot had struck every ledger of a host that was idle and wrote no further frame.
A host reads its ledgers only at a start, so it cannot know of that. The checker now restarts such a host, if rot has struck the last ledger frame of each drive that looks old, and then requires all of its drives as before.
`an_idle_host_whose_last_ledger_frame_rots_has_all_its_drives_after_a_restart` is the story.

## What two second readers found

| change | verdict |
| --- | --- |
| Waiting for the restart for late flash | As strict as before. |
| The restart after rot | Weaker at first: any rot on the host, at any time, excused a drive that looked old for any reason. It was narrowed to the rule above. |
| The restart of a host that has lost every drive | Weaker at first: it follows the manual, but it also ended any unrelated hang on that host. The full checks cannot run before it, because disks may rightly wait for that host. The host must now first answer its guests, unless their disk says that it needs the operator. `the_restart_of_a_host_without_drives_hides_no_other_hang` shows that. A hung command or destage there would still be hidden. |
