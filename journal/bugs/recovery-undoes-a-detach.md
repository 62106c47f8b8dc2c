# A recovery brought back an attachment that had been detached

## How it showed

Seed 604200835 at 964fbd32 broke `OneOwner`. A host whose ledger had stalled finished a migration of a disk that had never been opened, and then detached it. The only other host with
a role had been wiped. etcd was lost, and the recovery rebuilt the entry from an older ledger record, with the migration still pending. The migration finished again, and a guest was served after its detach had succeeded.

Real processes show it with less. A disk is at rest and its last hosts are down. A host whose flash has failed detaches it, and etcd is lost. `tandem recover` then attaches the disk to its old host again.

## Cause

A detach was confirmed as soon as etcd had it. A detach of a disk at rest neither fences the volume nor writes the superblock, so only ledgers can tell a recovery of it, and nothing waited for one.

The first guess was the superblock's witnesses, which were new. They play no part: the detach never reaches a takeover.

## Options

- Have a recovery drop the attachment whenever a ledger is missing or has been failing. That takes disks from running guests, which [an earlier fix](recover-brings-disk-back-detached.md) ended.
- Fence the volume at each detach. A drained disk could then not be detached while the array is away.
- Wait for two ledgers. With two hosts, one failure would then stop a forced detach.

## Fix

`LedgerBeforeDetached`: the command waits until its own ledger has the entry, or else that of any live host. After 10 s without one it fails with `no-ledger`. The attachment has ended
all the same, and the command can be repeated. It costs at most one write of the ledger, which the host was making anyway.

That mended the simulator, and real processes still showed the bug. `tandem disk detach` watched etcd while it asked the host, and exited 0 as soon as the entry was detached and at rest.
It now waits for a host's answer, also when it is repeated. Only if no host is live does it go by the entry alone.

## Test

`lab/sim/tests/rules/forgotten_detach.rs` has the story, and the refusal. `a_detach_fails_until_a_ledger_has_it` has the command. The seed plays differently with the fix, so it proves nothing.

## That was not enough

If the only ledger that had the detach was lost together with etcd, the attachment still came back. That takes a disk at rest whose other holders are all away. No other guest can have been served meanwhile, since that writes the superblock.

Seed 640040664 at 0979a5b8 showed a second case. The disk's host has been shut down, so the disk is at rest, and another host detaches it by force. etcd is then restored to just before that, and the first host comes back.
No evidence that its takeover meets knows of the detach, so it serves the old guest, until the host that made the detach sees the restored entry and halts etcd. That guest's writes change a volume that the operator took for final.

Four of 100,000 seeds at ab6db645 have the same root, a detach of a disk at rest that the volume never saw. 642014331 is the case above. In 642000697 and 642049371, etcd was restored or emptied and the flash of the hosts that knew was wiped.
In 642066764, etcd was emptied and the recovery brought the attachment back. Why the ledger of the host that made that detach did not prevent it was not looked into.

## The second fix

| option | outcome |
| --- | --- |
| Fence the volume. | Not enough: the restored host's next claim has the same epoch as the detach. |
| Wait until every holder's ledger has the detach. | The attached host is away in just this case, and ledgers can be lost. |
| Open and close one more epoch, as for a dirty disk. | Built. |

`DetachMarksVolume`: a host that ends the attachment of a disk at rest sets `owes_stamp` in the same swap. The disk is then draining, so the usual path opens an epoch, writes the superblock and closes it, and a repeated
command waits for the same. That adds no state, and 0.3.0 knows the field. The swap still empties the list of holders, so the takeover needs no witness, and a detach remains the way to free a disk whose last hosts are all off.
`--no-wait` at another host than the attached one waits for the superblock too. It used to return at once for any closed epoch, a dirty one included.

The cost is that such a detach waits while the array refuses the superblock, as on a full pool. The command needed to read the volume already.
`a_restore_undoes_a_detach` and `a_restore_does_not_undo_a_detach_that_did_not_wait` fail without the rule.

At first the attached host's own detach kept the short cut, on the guess that only that host could serve the old guest again. That was wrong twice. On real processes, a forced attach to a host that could not reach the array,
and then a detach there, left nothing on the volume for the first host to find. And seed 644002653 gave the same generation to two hosts in that way. Now only a disk that has never been opened keeps the short cut,
so that a first attach to a volume that does not work can be undone. No guest has been served from such a disk.

## Attack

On real processes, a disk at rest was detached by force. Then etcd was restored, every other host's flash was wiped, and the old guest tried to write. Thirteen variants either stopped that guest or had failed the command:
among them `--no-wait`, the old holders down, the array down, and old flash. One more, a forced attach that never reached the volume followed by a detach at that host, let the guest write. It no longer does.
