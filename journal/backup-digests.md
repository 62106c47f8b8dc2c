# Finding damage in a chain of backups

A run that rests on a damaged image [restores wrong data](bugs/backup-builds-on-a-damaged-image.md), and qcow2 has no checksums.

## What is digested

| option | why not |
| --- | --- |
| Each image's file | A run would read all 90 images, though most of their data has been replaced. The manual's `qemu-img rebase` would look like damage. |
| The disk itself, compared with the checkpoint | That reads the array, and holds the checkpoint for as long as a full run would. |
| The disk as the last image restores it | This was chosen. |

That digest is a sum over clusters. A run adds the clusters that it copies, and subtracts those that they replace, which it reads from the base after its release. So it needs nothing from earlier runs but the last image's header. It also shows a wrong table or a wrong backing file. It does not show damage to data that a later night has replaced, which harms only the earlier nights.

## Where it is kept

It is in a header extension, so it is copied, moved and deleted with its image, and a run's folder still has only images. A separate file that had been lost would have looked like an image of 0.6.0, which has no digest. The same goes for a trailer after the last cluster, when the end of a file is zeroed.

## After an image of 0.6.0

| option | why not |
| --- | --- |
| Digest the old chain as it is found | This was the first design, and it was wrong. It [vouched for data that had rotted before](bugs/verify-vouches-for-what-was-never-compared.md). |
| Mark the new images as resting on unverified data | `--verify` would refuse every image until the chain ended, up to 89 nights later. |
| Compare the old chain with the checkpoint | That reads the whole disk as a full run does, and the chain too. It saves only space, and adds a third kind of run. |
| Make the run a full one | This was chosen. Every digest is then of data that was read from a checkpoint. |

It costs one full run for each chain at the upgrade, and another after each later run of 0.6.0 into that folder.

## What it costs

A disk with 1 GiB of data had 10 MiB written before each incremental run. The folder was in the page cache. These are builds with assertions, on three cores of a machine whose load was 50.

| run | 0.6.0 | with digests |
| --- | --- | --- |
| full, once each | 3.09 s | 3.27 s |
| incremental, three each in turn | 0.27, 0.27, 0.34 s | 1.27, 1.24, 1.16 s |

So verifying takes about 0.9 s for each GiB, if the destination keeps up. That would be 15 minutes for a TiB, or three hours at 100 MB/s, every night. A run therefore verifies 64 GiB or a quarter of the stripes, whichever is more, and the next goes on from there. The check comes before the checkpoint, so it delays the backup's instant, and does not hold destage up.

## Why a part is no wrong answer

Up to three runs can rest on damage that they have not read. Each says how much it has left unverified, and [the check before a restore](bugs/restore-returns-damaged-data.md) reads everything and refuses those images. So the damage costs those nights' backups, as it costs the nights before it was done, but no restore takes it for the guest's data.

A run that replaces damaged data before it has been read subtracts the wrong sum. Its image is then right, but is refused too, and a later run is a full one.
