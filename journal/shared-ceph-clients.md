# Four Ceph clients for all of a pool's images

## The problem

Each token had a client of its own, with 15 threads, and one more thread for calls that block. That is 3,200 threads for 200 disks. The reason was that the blocklist bans a whole client.

## How many

| clients for each pool | threads | disks that one ban disturbs |
| --- | --- | --- |
| 1 | 15 | all, and an owner needs a second client to ban its own |
| **4** | 60 | a quarter |
| 8 | 120 | an eighth, but two pools then pass 200 threads |

Only four was measured. With 21, 100 and 200 disks the daemon had 69, 69 and 71 threads. A forced fail-over of all 200 took 3.7 s, and made four entries in the blocklist and two OSD maps. That is one run, on three cores of a busy machine.
A fence or a close still has a thread while it lasts.

Clients are not shared between pools. A fence after a ban waits for every placement group of its pool, so one pool's stalled OSD would otherwise disturb the others.

## What sharing changes in the fence

The procedure is the same. The record names a client, and stops naming it only once that client is banned or has let go of that image.

- **A client cannot ban itself.** So an image returns to a client only if it has let go there, with every write answered.
- **A ban reaches the client's other images.** Their requests fail, and their next tokens fence from other clients, as after any broken connection. They find the entry there and add none, and one visit to the placement groups serves all that wait for it.
- **A slow handover must not cause a ban.** A taker waited a quarter of a second for the last client to let go. A migration's destination, and an owner that reconnects, now wait 3 s. A source that dies just at the switch-over costs its guest that much more.
- **Replacing a short ban concerns every image of that client.** A taker removes the entry and adds a long one, [under a mark](bugs/rbd-ban-expires.md) on its image's fence. With sharing, the taker of image X could pause before the removal. The taker of Y would see no mark, rely on its own long entry, and then lose it.
  So the mark also goes on `rbd_directory`. An object of Tandem's own would have been tidier, but it might have to be created on a full pool. A user may be confined to one namespace, so clients are not shared between namespaces.
  Release 0.3.0 sets only the first mark, so nothing is shared until the upgrade is committed.

The tests are in `crates/array/tests/rbd_sharing.rs`. That of the mark fails if a taker looks only at its own image's fence. The simulator still gives each token a client, and plays a neighbour's ban only as a broken connection.

## What it costs

- A move after a failed write bans a client with a quarter of the pool's disks. If the cause is a stalled OSD, those disks wait for it too, even if they had not needed it. An overdue request did the same, until it was [given 16 minutes](one-fault.md).
- If a taker fails while it replaces a short ban, its mark is collected only an hour after its *client* has ended, which its other images may put off until the daemon restarts.
