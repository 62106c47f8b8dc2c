# A stale owner's zeros passed the fence on tgt

## How it showed

An owner was destaging zeros when its connection to tgt was held up in the network. Another host took the disk over, and its guest wrote and drained 32 MiB. Then the old commands arrived, and up to four of those MiB read as zeros again.
Nothing noticed. Plain writes that were held up in the same way did no harm.

The unmap of [`disk add`'s trial](cut-off-add-writes-in-a-larger-disk.md) did the same to a disk that had been attached and grown meanwhile.

Found by a tester of that trial, and independently by a tester of the clients and connectors. That one needed only a partition, or a stalled path of a LUN with two portals.

## Cause

tgt 1.0.85 does not hold WRITE SAME against a reservation, and Tandem sends all its zeros and unmaps that way. `disk add` tries only WRITE. A takeover leaves the old session two unit attentions, which failed its first two commands. The rest were carried out.

## Fix

On a target without PREEMPT AND ABORT every login resets the LUN, which waits for the commands that have arrived, and leaves each session a unit attention. That fails a late WRITE SAME, unless another command has used it up first.
So on such a target an owner sends one only when no other command is under way, as the very next after a READ RESERVATION that has shown its own key. `disk add` ends its trial at any unit attention, where it used to send the command again.

Sending no WRITE SAME there would be simpler, but then no trim would give space back on tgt.

## Test

`zeros_that_reach_tgt_after_a_takeover_do_not_land` in `crates/array/tests/iscsi_fence.rs`, and `a_trials_unmap_that_is_held_up_erases_nothing_once_the_disk_has_grown` in `lab/e2e/tests/san.rs`.
`zeros_get_their_turn_on_tgt_amid_probes` beside the first shows that probes wait for such a command too. At first they did not, and a stream of them could keep it from ever being alone.

On real processes, an owner's connection was held up at a random moment of a drain of trims, zeros and writes, and let go after a takeover. Data was lost in 8 rounds of 15 before the fix, and in none of 15 after it.

## Cost

On such a target each WRITE SAME takes one more round trip, and the LUN's other commands wait for it. So trims are destaged one at a time, and a read that misses can wait for one of them. In one run on a busy machine, 64 trims of 256 KiB took 0.43 s to drain, where they had taken 0.28 s. LIO is not affected.

## What is left

A target that has PREEMPT AND ABORT is trusted to hold WRITE SAME against a reservation, as the standard asks.

## Attack

The partition was run again on real processes, with a thick LUN and a thin one, and with the old owner running, paused or killed. Nothing was lost. A tester of this fix found two faults:

- With `ImmediateData` off, tgt asks for the command's sector, and runs later commands meanwhile. Two of the old owner's looks at its reservation used up both unit attentions, and the zeros landed, in 2 runs of 2.
  Such a session now sends no WRITE SAME, so its trims give no space back, and a resize writes all of its new space: `tgt_gets_no_write_same_that_must_wait…` in `crates/array/tests/iscsi_errors.rs`.
- With no mirror up and a round trip of 2 ms, a guest's cached reads kept its zeros waiting for as long as they went on. That is the stream of probes above. By reading, its fix makes such reads wait while a WRITE SAME does.

A second reader found `an_add_that_is_cut_off_in_its_trial…` a little weaker, since its portal now holds only the first trial. A repeated `disk add` that made another would no longer hang there. The test now checks that the first trial's sector is still on the LUN.

A second tester attacked those two fixes on real processes, and found nothing. With `ImmediateData` off, `disk add` still sends its trial's unmap. That was held up before its command, and before its sector, while the disk was attached, grown and written. It erased nothing.
Two runs of [the load](ended-session-is-kept.md#attack), with the setting off at first and after most restarts of the target, gave no wrong answer to 37,000 requests. With no mirror up, a delay of 2 ms and 16 readers that never paused,
none of 1,126 zeroings took over 0.11 s, and no read over 0.07 s. The two new tests each passed 18 times of 18 on an overloaded machine.

That tester also read the added check, and found it sound. On a real LUN, an add that makes a trial erases such a sector, and a repeated add leaves it. The first trial's unmap is held until the test has ended, so timing cannot erase it.
