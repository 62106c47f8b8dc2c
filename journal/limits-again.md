# The limits of 0.6.0, looked at again

## The problem

A reader of 0.6.0's promises held that four of its limits were wrong answers, and that nine of the sixteen changes which Tandem cannot see could be closed or narrowed.
Three such rows had turned out to be bugs in the release before. So each was read again beside the code, beginning with those that one fault can turn into an overwrite.

## What was mended

| the limit | what had been overlooked |
| --- | --- |
| [A shared disk's migration was not checked.](bugs/stale-copy-takes-a-shared-disk.md) | A migrating disk has only one guest, even if it is shared. |
| [A guest behind an NBD proxy counted as a tool.](bugs/stale-copy-behind-a-proxy-takes-the-disk.md) | `--from` says that it is a guest. |
| [A writer behind a forking proxy, or out of sight, could repeat a write over another's.](bugs/restart-forgets-a-writer-behind-a-fork.md) | The kernel shows a fork. And a writer that cannot keep others out can be kept out itself. |

Earlier fixes had already narrowed a LUN that is mapped anew, on LIO, and the sectors that a power cut harms. They had also made `--finish` refuse beside a silent source.

## The cost

A tester of second writers found two changes from 0.6.0, which break no promise.

- A guest that is migrated by hand with a shared NBD disk has its other disks' writes wait for `--finish` too. If the source is failed over before that, the guest loses all of those disks. Under 0.6.0 it kept them.
- A script that has arrived by `--from` counts as a guest for as long as it is connected, so the next migration's `--finish` needs `--force`. This was not mended, because nothing tells it from a guest behind a proxy, whose disk that `--finish` would take.

The same tester found two bugs in the third fix: [a forked writer left two places](bugs/forked-writer-leaves-two-places.md), and [a reader shut an unseen guest out](bugs/reader-shuts-an-unseen-guest-out.md).

## What was left

These were weighed from the code and the earlier journals. None was built.

| the limit | the proposal | why it stays |
| --- | --- | --- |
| Saved memory is not checked on a shared disk. | Check it. | Other guests write while one is saved, so every rightful restore would be refused. A guest that is only paused overwrites the same data. |
| Writers share a process, a proxy or a disk, and a write takes effect twice. | Recognise a repeat. | NBD gives a request no name that outlasts its connection. A repeat looks like a new write of the same bytes, which must take effect. |
| A flush succeeds for a guest whose disk has moved. | Fail it. | It says that every answered write is durable, which is true. A source's QEMU flushes after its guest has left, and would get an error in each good migration. A host that is cut off would also need a lease for each flush. |
| A force that is repeated after five minutes ends the new guest. | Refuse a force at the disk's own host while a guest is connected. | It loses no data, and stays a known issue. That force is also the way to end a hung guest there, which would then take two commands. |
| A clone of an RBD image cannot be judged. | Have the image's stamp say whether the image is of one instant. | It could work, and is the best of those that are left. But a full pool skips stamps, 0.6.0 writes them without that word, and a clone keeps the stamp however it is mended later. Cinder adds such clones unattended, so a false refusal fails a user's volume, and the change needs a run of OpenStack on Ceph. No disk loses a write by it. |
| An RBD image of 0.5.0 is rolled back before its first attach. | Stamp each detached image at the commit. | Only an owner may write a stamp, so the commit would have to attach every detached disk, and would wait for each pool. Such a disk has drained, and its samples show most roll-backs. |
| `tandem recover` adopts another cluster's flash. | Always require `--cluster`. | That is a new step in every recovery of an empty etcd. The mistake needs the loss of etcd and of every ledger, and foreign flash with the same names and authority. |
| A flash file lies under a mount point. | Refuse a formatted file that `mounts.json` lacks. | Every host that is installed afresh would need a new step. When it was [tried](bugs/unmounted-flash-is-taken-for-blank.md#what-is-left-and-why), the disk said `lost` and served nothing, and opened once the real files were back. |
| etcd goes back by `--force-new-cluster`. | Halt if its members have suddenly become one. | Removing two of three members in quick succession looks the same to a host that reconnects, and a halt stops every fail-over. The loss also needs every host that knows better to be down, and the volume to have gone back. |
| A LUN is mapped anew beside an old session, on another target than LIO. | Stop the disk if a login finds no reservation while a session is listed. | Many arrays forget reservations at an ordinary restart, so those would need `disk vouch` each time. |
