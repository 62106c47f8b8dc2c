# Four seeds of the simulator fail

The simulator found them among 228,000 new seeds. Each fails on b317a4e9 too. They were noticed after the last fix of 0.5.0, and replay only at bd92db90. All four are mended, and the last section says how.

## A detach beside a twin

Seed 920233356. A second daemon takes a host's name while the first still serves a disk. The second confirms a forced detach that waits for no drain, before any takeover has ended. The first then takes a new write of its guest's, which the next epoch adopts and destages.
That write was not acknowledged here, and no acknowledged one was lost.

`end_attachment` calls the epoch sealed if its owner has this host's name, so the second daemon takes the first's epoch for its own. It should ask whether this very run opened that epoch. A detach just after a restart would then wait for the takeover.

## A slow read of the journal

Seed 920241753. Sectors of the journal are unreadable as a takeover begins, and then heal. `read_journal_prefix` halves its step at each error and never doubles it again, so it made 512 reads in turn, which took 75 s.
The simulated operator used up its three rounds meanwhile, and nobody accepted the loss that the disk then reported. That loss seems to be real, and rightly reported: the run had destroyed both copies.

The step should grow after a read that succeeds, and the operator should count only the rounds in which it acts.

## Two checks that are probably wrong

Seed 920210241. A disk is detached before any epoch has opened, and etcd is restored from before its attach. Another host's attachment then gets the same generation. The check compares generations without their hosts, and so calls the new guest's read stale. No write had been acknowledged.

Seed 920310516. Both drives of an idle host are erased just after the second has joined. One got a late frame of the ledger, so the simulator does not count the host as having lost every drive, and never restarts it. The host held no disk.

## What was done

- **The twin.** A detach counts the epoch as sealed only if this very run had it. It compares identities and not epochs, because a restored registry can give two runs one epoch. The first story for it passed without the fix, since the first daemon heard of the detach from its watch. With that watch stalled, `a_twin_confirms_no_detach…` fails without the fix.
- **The journal.** The step doubles after each read that succeeds. `a_takeover_reads_the_journal_in_long_steps_again…` fails without that. The simulated operator keeps its three rounds.
- **The generation that was given twice.** The trace shows `h1/g1` detached, a restore, and then `h2/g1` attached and rightly served. The check was wrong, and now compares the host too when the generations are equal.
- **The erased drives.** A debugger printed each frame as it reached that host's flash. The first drive took frames 1 to 5, and both drives were erased at 0.48 s. Frame 4 reached the second drive only after 0.65 s, and said that the first had frame 3.
  The idle host wrote no further frame, so from outside the first drive looked like an older copy, and the checker called it missing. The host was using both, and reads its ledgers only at a start. The roster in the message had misled us: it is the one that was announced at the join.
  The check was wrong, as it had been [for rot](simulated-operator-misjudges-drives.md#rot-in-an-idle-hosts-ledger-counted-as-a-missing-drive). It now restarts a host whose only missing drives are in use and have taken no frame since they went back, and then requires all of its drives as before.
  `an_idle_host_gets_its_drives_back_although_one_takes_a_late_frame…` in `lab/sim/tests/several_drives.rs` fails without that, with the same message.
