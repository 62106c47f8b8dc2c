# Flash in memory drew only a warning

## How it showed

By reading, in a review of the flash's warnings. A `flash` path under `/run`, or under `/tmp` where that is tmpfs, gave a line in the log and a warning from `tandem doctor`. The host then acknowledged writes
that a power cut at two hosts would lose.

## Cause

Local clusters and benchmarks keep their flash in memory on purpose, and nothing told those from a mistake.

## Options

A new setting could allow it. But 0.3.0 refuses a config with a setting that it does not know, and local clusters run both releases from one file. The config already says which clusters are trials:
they have an `[array]` section for the test array, which the manual tells everybody else to delete.

## Fix

Without that section, the daemon and `doctor` refuse a flash file on tmpfs. A RAM disk of brd or zram is refused in the same way, which `a_ram_disk_is_refused_outside_a_trial` tests.

## The flash's other warnings

| warning | why it is safe to go on |
| --- | --- |
| One superblock or a guard cannot be written. | The other is enough. If both go, the flash stops counting. |
| A file's space cannot be reserved, or a segment cannot be marked. | A write that fails is not counted. Zeros are believed only once all segments are marked. |
| The drive has a volatile cache, rotates, or has no io_uring, or a file is not written through yet. | Each costs only time. Every write is flushed before it counts. |
| The flash was partly erased, or was cut short. | It gets a new id, so no takeover counts on it. |

The only setting that weakens anything is `scrub_bytes_per_second = 0`, and the scrub is on by default.

## Test

`flash_in_memory_is_refused_except_in_a_trial_that_asks_for_it` in `lab/e2e/tests/doctor.rs`.

## Cost

Such a host does not start until its file has been moved to a drive, where it keeps its id and its records.

## A config that had kept the section

A reader pointed out that a trial's config gets copied to real hosts, `[array]` and all. A disk on a real LUN then acknowledged writes from tmpfs.

The daemon now also needs `TANDEM_FLASH_IN_MEMORY=1`, which the lab gives to the daemons that it starts. A variable does not travel with the config, and the older releases that share the file ignore it.
Counting such copies only for the test array's disks was rejected, because local clusters test iSCSI and Ceph too. The same test starts a daemon without the variable.

A trial that is run by hand with flash in memory must set it. A loop device or an overlay on top of memory is not recognised, any more than a drive that ignores flushes.
