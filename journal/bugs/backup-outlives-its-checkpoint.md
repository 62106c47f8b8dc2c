# `--release` vouched for a backup whose checkpoint had gone

## How it showed

The release exited 0 for an array snapshot that was not the checkpoint's image, in two ways. Two jobs on one disk were given the same checkpoint, and
the first release ended it for both. Or one job renewed its checkpoint in time, it expired all the same, and the next renewal silently made another.

Found by the review of eb67427.

## Cause

A release named no checkpoint. The owner's timer restarted only if a renewal changed the entry. A checkpoint that had expired was replaced without a
word, and so was one that a forced detach had broken.

## Fix

Every renewal restarts the timer, after any step of the countdown that is under way has landed. No checkpoint that broke is replaced until a release
has reported it, whatever broke it.

A checkpoint keeps the `--job` that it was made with, and refuses every other. Two jobs without names send the very commands that one job sends when
it repeats itself, which must succeed, so no fix is possible for them. An id that the command prints would tell them apart, but an interrupted command
could then not be repeated.

## Test

`one_that_is_renewed_in_time_does_not_expire` and `one_that_a_detach_broke_is_not_replaced_before_its_job_has_heard` in
`lab/sim/tests/checkpoints.rs`, and `a_job_neither_shares_nor_releases_the_checkpoint_of_another` in `lab/e2e/tests/checkpoints.rs`.

## Cost

A checkpoint in an entry has a new optional field, `job`. After a job has died, the next checkpoint is refused until somebody releases the old one. A
release while the disk is detached reports the breakage and cannot record that, so it must be repeated after the next attach.

## Attack

A checkpoint of 6 s was renewed across a restart of its owner, a pause of etcd and a fail-over, and stayed the same. After a stall past its end, after expiry
and after a recovery of etcd, both the renewal and the release failed. So did another job's commands, and a late repeat of a release. Nothing new was found.
Two jobs without names still shared a checkpoint.

A refusal was looked for once more, and each of these fails:

| refuse | why not |
| --- | --- |
| a second `checkpoint` with no name | That is how one job renews its checkpoint, goes on to `--to-array`, or gets a URI after a migration. It is promised the same checkpoint. |
| a second release | A job whose release was cut short must be able to repeat it, and would throw a good backup away. It would not close the case either. If A and B begin, A releases, and A's next run begins, then B's release is that checkpoint's first. One job that renews once and then runs again sends just those commands. |
| a command from another user, machine or parent process | Two jobs of one scheduler can share all three, and one job's commands over `ssh` have different parents. It would refuse good jobs and still pass bad ones. |
| to end a checkpoint until it has had as many releases as requests | One job that renews it, or goes on to `--to-array`, releases once. Its checkpoint would stay, and hold up the volume until it expired. |

## Why `--job` is required

No fix is possible while a job may leave out `--job`. Take these five commands, with the same guest's writes at the same times:

| step | command | as one job | as two jobs |
| --- | --- | --- | --- |
| 1 | `checkpoint --to-array` | begins | A begins |
| 2 | `checkpoint --to-array` | repeats that, having lost the answer | B begins |
| 3 | `checkpoint --release` | ends, with its snapshot taken | A ends, and B takes its snapshot too late |
| 4 | `checkpoint --to-array` | begins its next run | A begins its next run |
| 5 | `checkpoint --release` | ends, with its snapshot taken | B ends |

Tandem is sent the same in both cases, and does not see when the array takes a snapshot. So it must give the same answers. For the one job all five must succeed, and step 3 must let the volume move on, since every command may be repeated and a release ends a checkpoint.
For the two, step 2 or step 5 must fail, or step 3 must keep the volume as it is. Nothing does both.

Only the callers know whether they are one job or two, and `--job` is how they say so. Release 0.3.0 left it optional, so as to break no script. It is now
required, by the command and by the admin API, and the refusal (`job-needed`) says what to give. `disk show` names the job, so that a later run can release a dead one's checkpoint.

A release without a name is still taken for a checkpoint that has none, which only 0.3.0 can have made. It is refused if the disk has no checkpoint at all. Otherwise an old script, whose
`disk checkpoint` had just been refused, would hear from its release that all was well. For that reason clap does not enforce the option: the answer depends on the entry.

A default name was considered, such as the caller's host and process id. Each command of a script is another process, so a run could not renew or release its own checkpoint.

The test is `a_job_without_a_name_can_only_release_a_checkpoint_that_has_none` in `lab/e2e/tests/checkpoints.rs`. The cost is that every backup script must give a name.

## Two runs under one name

Two runs that gave the same name sent the five commands above, and shared a checkpoint. A nightly script with a fixed name was silently given the image of a run that had died.
The table's argument holds only while step 2 of one job looks like step 2 of two. So the one job now says `--existing`, and the owner refuses a second beginning without it.

The command itself asks again when a host dies or the disk moves, and those tries must succeed. Each command draws a 32-bit number and sends it with every try. The owner makes it
the low half of the checkpoint's id, which is in the entry already, so a later owner knows the command too and nothing new is stored. The other half stays random, because a try that was
overtaken and its repeat can fix different images, and sweeps tell images apart by their ids.

| option | verdict |
| --- | --- |
| The command looks at the entry before it asks. | Two runs that start together would both see no checkpoint. |
| The first command prints an id, which every later one must give. | It is sound, but an interrupted command could not be repeated, and every release in every script would change. |
| Refuse a name that has been released. | A script with a fixed name would work only once. |
| `--existing` fails if there is no checkpoint. | A caller whose command was cut short could not know which form to repeat. |
| Refuse as soon as the owner has been upgraded. | Release 0.5.0 rejects the flag, so no script would work on both kinds of host. The refusal begins with the commit. |

The rule is `OneRunPerCheckpoint`. `lab/e2e/tests/checkpoints.rs` has a run after a dead one, four runs at once, and a command whose host dies.

## What is left, and why

`--existing` and `--release` go by the name alone. A run that gives either for a checkpoint that it did not begin has said that it is that run.
