# The audit's scenario `debt` proved nothing, and its checker passed two wrong histories

## How it showed

Runs of the whole audit called `debt` vacuous, on 0.4.0 too, since no owner had logged data again. A tester's own checker caught two planted histories that the audit's passed: a write that takes effect twice, and one to a read-only disk.

## Cause

Destage logs data again only while flash is under 87% full, and for scattered data only if a lap of the log takes 15 s. By reading, the scenario's guests kept flash fuller than that, and its array made laps shorter.

The checker let a write take effect at any time until its answer, however often. It knew nothing of read-only disks, and no scenario made one.

## Fix

The guests of `debt` run at 15% of their pace, against 200 IOPS where they had 500. That still fills the flash, and the episode waits for up to 30 s for the first copy. At 100 IOPS, one round at full pace and one at 10% logged nothing again. The scenario `full` keeps the full pace.

Once a guest's read has shown a write in a sector, that write is over there. The exception is the documented one: it was in flight during a restart, a move or a broken connection.
The new scenario `read-only` records when each disk was read-only, and a write in that time must fail and leave no trace.

## Test

Nine new histories in `lab/audit/selftest.py`.

## Cost

A restart of any host excuses a repeated write, and not only that of its own. A trim that takes effect twice passes, since all zeros look alike.

## Later: `san-power-cuts`, and the default of one writer

A whole run ended with status 2, because no power cut in `san-power-cuts-288953043` lost an unsynced write. The same had happened at 0979a5b8.
The cuts come at random times, and destage syncs soon after it writes, so all of a round's cuts can find nothing to lose.
More cuts would only make that rarer. The new episode `array_power_cut_amid_a_sync` makes a volume hold back a sync of 16 blocks or more, and cuts the power then.
Each block is lost with a chance of 0.6, so fewer than one such cut in a million loses none. The random cuts stay, and so does the test for a vacuous round.

Every disk was also set `--shared`, since each of the audit's clients is a process. Taking that off would have left the existing scenarios one writer where they have two, and so weakened them.
They stay as they are. The new `one-writer` and `one-writer-storm` play the same episodes on disks that are not shared, with one guest on either front end.
The episode `second_writer` checks the new promise V10. With its disks set `--shared`, it fails at its first write, as it should.
