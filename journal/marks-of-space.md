# The marks of space

Until 0.6.0 a holder took whatever it was sent, and [an evacuation in debt filled it](bugs/holder-refuses-nothing-for-space.md).

| a holder refuses | from | why there |
| --- | ---: | --- |
| copies of records that have enough, counting hosts that are being evacuated | 84% | Heavy disks are slowed from 80%, which makes room. Fair shares shrink from 85%. |
| an evacuation's copies, by exception, if guests have taken it past 85% | 87.5% | Guests then get a quarter of what destage frees, and the evacuation the rest. |
| new records with data | 92% | Owners stop at 90%, and what they have in flight should not have to go to the journal. |
| repair | 95% | The rest is for a takeover's tail. |
| a takeover's tail, and records without data | never | A write-through waits for its invalidation record, and the journal is too small for hours of those. |

The owner decides for each run of the log whether a copy is a repair or an evacuation, so an evacuation that waits becomes a repair when the evacuated host dies.
The wire's one bit for that used to mean "go gently", which an owner asked only of its own host. So nothing on the wire has changed, but a holder of 0.6.0 takes an evacuation at a quarter of its rate and enforces no mark.
An owner of 0.6.0 calls every evacuation a repair, and is stopped at 95%.

## On real processes

This is [the hard case](real-storm.md#the-hard-case-an-evacuation-without-room), on a machine that others were using. The runs after the change are of a debug build. None lost anything or gave a wrong answer.

| during the wave | before | one mark of 84%, in two runs | with the exception, in two runs |
| --- | ---: | ---: | ---: |
| the fullest host | 99.9% | 87.1% and 87.2% | 88.0% and 88.5% |
| writes that went through, at the worst host | 4,526 | 290 and 170 | 365 and 228 |
| writes done, of 3,600 a second | 1,156 | 2,782 and 3,115 | 2,682 and 2,721 |
| spells in which a disk within its share waited for a second | 66 | 112 and 94 | 87 and 90 |
| the longest of those waits | 58 s | 31 s and 35 s | 44 s and 47 s |
| migrating the disks back afterwards | 65 s | under 8 s | under 5 s |
| evacuations that ended within their minute | 0 of 3 | 0 of 6 | 5 of 6 |

We first had only the mark of 84%, and guessed that slowing the heavy disks would always make room below it. It does not if nearly all disks are beyond their shares: those settle at 85 to 86%, and take all that destage frees.
With a quarter more flash, the evacuations had still not ended after two minutes. Hence the exception. An evacuation does not cross from 84% to 85% by its own copies, so it squeezes fair shares only where guests already do.

**The goal that no disk within its share waits for a second is missed.** With one rack dead and one evacuated, two hosts must hold one copy of everything. They have 870 MiB below 85%, and the fair shares of the five hosts in service add up to 1,024 MiB.
Guests offer more than destage frees, so the shares shrink. Each write then waits for 0.4 s at most, but the load is open, and a wait counts from when its request was due.
To meet the goal, a fair share would have to know which hosts can take a disk's copies.

## The simulated storm of maintenance

These are 12 hosts at the coarse scale, with seed 1 unless there is a range.

| build | the fullest host | |
| --- | ---: | --- |
| before | 98.8% | |
| with one mark of 84% | 90.5% by the eighth rack | The ninth was not emptied in 180 s. |
| and with the throttle's longest pause scaled | 89.5% to 90.5%, in four runs | It goes round, and a rack takes 31 s, as before. |
| and with the exception | 90.9% and 91.9%, with two seeds | A rack takes 26 to 27 s. |

On 48 hosts the fullest had reached 100%. It now reaches 88.6%, or 88.8% without the exception.

The throttle never pauses a writer for more than 0.4 s, and at this scale a guest writes once in 3 s. So no guest was ever slowed, and the fleet went straight to 90%. The storm now multiplies that pause as it divides the rates.
A real host is in that state only if 2.5 writes a second from each of its disks outrun the array. An evacuation then gets little room, and may end only when destage has passed the log that it should copy.

**What still passes 90% is repair.** The fleet is at 86% or more when the storm cuts a host off, and the eleven others must take that host's copies. On 6 hosts that gave 92% without the exception. We did not hold repair back for the sake of the figure.
At the finer scale the fullest host reaches 79%. Without the exception, it reached 85% if the storm began with 850 GB dirty on each host.

Two tries gained nothing: giving an evacuation's copies to the owner first, and to the holder that has most of the log. After seven racks the fleet was 72% full with both, against 74%, and its fullest host was the same.

## Why dirty data stays at 385 GB a host

These runs are at the finer scale, and each figure is taken about 76 s into the storm.

| the storm has | dirty, GB a host | log, GB a host | writes of data | writes of superblocks |
| --- | ---: | ---: | ---: | ---: |
| no maintenance | 243 | 712 | 12,192 | 6 |
| only its migrations and forced takeovers | 446 | 712 | 10,149 | 2,339 |

Evacuations and restarts are not the cause, since the storm without them is no better. Openings take a fifth of the array's writes, about ten for each move, which is an effect of the scale: they cost as much at full size, out of a budget 50 times as large.
The rest is that each write cleans less. Below 55% full a sweep takes the whole disk, and the log was still growing at its first rate in both runs, so few had ended. A new owner begins its sweep again at the first sector, where the last owner had left little to clean,
and a forced takeover counts all of the log as dirty again. We did not measure those two apart. Handing the sweep's place to the next owner would need a new field on the wire.

## Why the storm on 240 hosts did not end

At every step of the registry, the simulator looked at every disk twice, and at every release of spare copies it cloned every entry. So its time grew with the square of the fleet. It now looks only at the disk whose entry was swapped.
[Its memory](bugs/every-mirrored-disk-takes-156-kb.md) was the protocol's.

The storm then went round in 39 minutes on a busy machine, with 7.9 GB of memory. Every promise held, and the fullest host reached 90.0%. That is one run, of the build without the exception. The other storms on 240 hosts were not run again.
