# Checkpoints

## The problem

A busy disk could not be backed up. Its volume is no usable image while it is dirty, and the advice was to drain until little is left and then freeze the
guest. That never converges when the guest writes faster than the array. A vhost-user guest had no other way, since its QEMU never sees the data.

The log already orders every write, so the volume with the log replayed up to one position is a state that the disk has had. The work is to keep that
state readable while both the log and the volume move on.

## The choices

Only the first of each pair was built, so the others have no numbers.

| choice | instead of | why |
| --- | --- | --- |
| A second index, replayed from summaries | saving each index entry when a write first replaces it | Saving entries puts work in every write. It also needs a second way in for a new owner, which has only the summaries. Replay is what a takeover does already. Its price is memory for what was dirty, and a wait before the export's first read. |
| Sweeps always write the image | stopping destage until `--to-array` asks for it | The old log is freed while the backup runs, and `--to-array` needs no state in the entry: it is a wait for the watermark. The price is that blocks which the guest has since overwritten are still written. |
| Any host that has offered the export forwards its reads to the owner | an export that ends when the disk moves | A backup takes hours, and a migration must not wait for it or spoil it. |
| An ended checkpoint stays in the entry | deleting it at the release | If the answer to a release is lost, the second try must still say that it had broken. |
| A broken checkpoint blocks the next until it is released | making a new one at once | `checkpoint`, a copy, and `checkpoint --to-array` would otherwise give two different images, each with exit 0. |
| Owners count the lifetime down in the entry, once a minute | a time of day | Hosts share no clock. A timer in the owner alone would start again at each migration. |
| A recovery of etcd breaks it | carrying it over | The change that ended it may be the one that was lost. |

The export's connections are stamped with the checkpoint's id where a guest's have their attachment's generation. So a request gained no field, and the
test for a checkpoint comes after the one that every guest's request passes.

## What needs care

**A sweep that is under way must not count.** It skips blocks that are overwritten while it runs, and the watermark then passes records that the image
needs. A pass therefore ends when a checkpoint is made. It also ends when one breaks, or it would put the image's data over a write-through.

At first a pass only asked, at its end, whether it was still the right one. A pass that had stopped for a checkpoint, and whose last answer came after that checkpoint had ended,
then passed for complete, and acknowledged writes were lost. About one seed in 10,000 found it. A pass that stops now remembers that.

**Marking the entry is not enough.** If etcd is restored to a time when the checkpoint was held, and the owner is gone, a new owner would export it over a volume
that has later writes. So the superblock gets the ended checkpoint before anything newer reaches the volume, and that takeover stops at its login.

**An older release keeps the field and ignores it.** The checkpoint names the last epoch that obeyed it, and breaks if another was opened in between.

## How it is tested

The simulator's checker knows no log positions. From the guests' requests it works out when each sector can have held what the export or the volume shows,
and demands one instant that fits them all, between the operator's order and the owner's compare-and-swap. Each of the five rules has a test that
fails without it.

`make checkpoints` times a guest that writes about 1,500 times a second to an array that does 100 operations. In each of five rounds of 6 s, a checkpoint is made, copied, put on the
array and released. On ten quiet cores, with flash in RAM and the tests' build, the rounds' longest writes took 0.4, 0.4, 4.1, 0.8 and 6.3 ms. In as long without a checkpoint, they took 0.3 to 2.6 ms.

## What is left

- A disk whose guest is already being slowed gets no checkpoint. Its log cannot grow, so the checkpoint would break at once.
- Breaking needs etcd. A write-through waits if etcd and the mirrors are away together.
- The export does not use the disk's read cache, and does not tell a backup program where the zeros are.

## Limits of exports, releases and snapshots

The manual of 0.6.0 leaves these details out.

The checkpoint is in the disk's entry, so it survives a migration, a restart, a fail-over and the loss of a mirror. The URI belongs to the host that printed
it. That host goes on serving it after the disk has moved, by asking the new owner. Repeat the command with `--existing` for a URI on the new host.
The first URI outlasts a restart of its host, and so do the last 16 others once the cluster has format 3.

- A `--release` that finds no checkpoint, or one that is released already, checks etcd against the volume, since a restored etcd may never have heard of a break. If the array gives no answer
  for 5 s, the hosts can confirm it instead: the disk's owner, and all others but those of one fault domain. That takes the admin's key.
- The image has an index of its own, of up to 12 bytes for each 4 KiB that was dirty. It is built in the background, and the export's first read waits for that.

A snapshot of a detached disk can need the flag too, if the detach met a full pool or came before the upgrade to 0.6.0 was committed. So can one of a checkpoint, if its owner changed while the array refused to write that entry.
A disk that is set to write through counts as one that does once it has destaged its old log.
