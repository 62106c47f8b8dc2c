# An epoch that its volume did not know was opened twice

## How it showed

A migration's destination could not reach the array, and acknowledged a write. The power failed, etcd was restored to before the move, and the old hosts came up first.
The source took the disk over under the same epoch, and served old data. `tandem recover` saw one history, and kept writes of both. Seed 139000101229 did the same after a takeover.

Found by the review of eb67427.

## Cause

An epoch served as soon as its host's ledger had it, so it could exist in etcd and two ledgers alone. And two openings of one epoch passed for one history.

## Fix

- `Rule::SuperblockBeforeServing`: an epoch serves only once it has fenced the volume, checked the superblock, and written its entry there. Bad sectors must not keep a disk
  closed, so after three refusals of that write the fence and the ledger stand in for it.
- `Rule::OneOpeningOfAnEpoch`: an entry in which another run has opened the same epoch is another history, to a login, to a ledger and to a recovery. The fence does
  not show that, since a second opening whose first login fails has the higher token.
- A recovery passes over an entry that the superblock shows to be out of date. A handover on a restored etcd can still open an epoch, although it never serves. That entry
  looked the newest, and a recovery from it destaged old data over new. The doubt about two histories stays, for a superblock that was refused.

At first the whole epoch waited for the superblock. In the storms, where writes queue for seconds at the array, repair then began too late, and three of them failed.
So there is a phase between the two, `Phase::Open`, in which the owner repairs and destages, and only guests and commands wait.

## Test

`an_epoch_that_its_volume_lacks_is_opened_again` and `a_second_opening_of_an_epoch_serves_old_data` in `lab/sim/tests/rules`, and
`a_recovery_keeps_the_history_that_the_superblock_has_although_another_looks_newer`. The simulated array had hidden this bug: it refused a token that another host had
merely tried to send. It now knows only the tokens that have reached it.

The write at a destination without the array, which the bug needs, now waits: `a_handover_waits_for_the_array_and_says_so`. That test replaces one which required the opposite.

## Cost

A migration needs the array at its switch-over, and its guest waits for a fence, two reads and a write there. A takeover waits for one more read and one write. A volume whose
superblock can be neither read nor written is still open to a second history.

## The cost on Ceph

`make ceph` moves ten busy disks at once, five times, and allows a wait of 50 ms. It was run on two release builds at the same moment, at a load average of 75 to 110 on 32 cores. Both builds failed each time.
The later one logged how long each step took.

| the later build | its longest wait in each round, ms | that of eb67427, beside it |
| --- | --- | --- |
| before [the image's stamp](rbd-rollback-goes-unnoticed.md) | 268, 205, 161, 276, 216 | 173, 95, 163, 163, 156 |
| the same, both under `nice -n -15` | 146, 199, 175, 122, 162 | 125, 111, 113, 78, 151 |
| 063d739b, which has the stamp, likewise | 156, 166, 163, 173, 134 | 95, 87, 65, 78, 74 |

These are the steps of the last run's fifty switch-overs, in order.

| step | median, ms | did eb67427's guest wait for it? |
| --- | ---: | --- |
| The source stops. | 1 | yes |
| etcd takes the swap. | 9 | yes |
| The fence. Of this, 42 ms pass until the source has closed the image and let go, and 3 ms go to fetching the OSD map. | 64 | at its first miss |
| The login reads the superblock. | 10 | beside its first miss |
| The superblock is read again before it is written. | 9 | no |
| The image is stamped, and the superblock is written. | 26 | no |

So this fix adds the last two steps, and the guest's first miss can no longer overlap the read before them. The image's stamp, which has since been taken out, added a round trip to each of the last three.
No client was banned, so [no placement group was visited](rbd-late-write-after-fence.md).

Nothing was changed. The source may let go only when nothing of its own can still land, and closing an image writes to it. The write is this fix. The second read could use what the login found, but that would save
a sixteenth of the wait, and add an exception to the rule that the stamp is checked before every write of the superblock. On a quiet machine the longest waits of five rounds were 22 to 28 ms, at 4c7b4f0b, against the 21 to 35 ms that were recorded before.

## Attack

`lab/sim/tests/stalled_opening.rs` keeps a destination from the array, and meanwhile tries a checkpoint, a resize, a detach, a shutdown, a forced attach, a rolled-back volume, and the death or evacuation of the source.
All waited or went on rightly. Until that destination logs in it repairs nothing, and `migrate --to` does not warn of a destination without a path. Two runs of one host could still [serve one epoch](fence-token-used-twice.md).

## Real guests without the array

Guests were migrated by libvirt, over vhost-user and over NBD. With the array paused for 30 s, the migration waited, and then completed. With the destination alone cut off from the array, `migrate --to` still succeeded,
and the guest moved and then waited for its disk until the path was back. No guest had an error. The hundred migrations of `make migrations` passed.
