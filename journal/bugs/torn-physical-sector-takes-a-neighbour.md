# A torn physical sector destroyed an acknowledged write

Only a drive's logical sector size was checked. With sectors of 512 bytes a record of 4 KiB takes 4.5 KiB, so on a drive with physical sectors of 4 KiB the next write rewrites the sector in which that record ends.
A power cut can destroy all of that sector. Both hosts write the same records at the same moment, so one cut could take both copies of an acknowledged write. The ledger's frames shared sectors in the same way.

It was found by reading, and shown in the simulator, whose flash can now tear whole physical sectors. It has not been shown on a real drive.

## Options

| option | verdict |
| --- | --- |
| Refuse such a drive unless `flash_sector_size` is 4096. | Most SATA drives and many virtual disks are such drives. A cluster on them would have to erase all of its flash to upgrade. |
| Use sectors of 4 KiB for new flash on such a drive. | A record has the same bytes on every host, so the size is the whole cluster's. It would not help flash that exists. |
| Rewrite the last record's end with the next write. | The sector is still written twice, and can still be torn. |
| Start each write at the next physical sector. | Chosen. |

The first guess was that gaps need a new format. They do not: a summary has an offset for each run, and a start already looks for records and frames at every sector, to get past damage. So no reader had to learn anything, and the gaps begin before the upgrade is committed. Release 0.5.0 read back 1,500 writes from such flash after both hosts were killed.
A start does look 3.5 KiB further for bad sectors that may hide the next record, which 0.5.0 does not.

The summary and the label keep whole physical sectors to themselves. Fills get no gaps, since the array has their data.

## Cost

Each write becomes a run, which takes memory, and which repair copies by itself. That was not measured. Flash that reports no volatile cache is exempt, so the drives that the manual recommends lay their records out as before.

## Tests

The rule is `FreshPhysicalSector`, and its story is `power_fails_on_large_physical_sectors`. `no_write_shares_a_physical_sector…` covers the ledger, and `crates/runtime/src/flash/physical.rs` has the test of which drives get gaps.

## What is left

A drive that misreports its sectors or its cache, one with physical sectors of more than 4 KiB, and a partition that is not aligned to them.
