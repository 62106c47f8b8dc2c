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

Without that section, the daemon and `doctor` refuse a flash file on tmpfs. A production config that has kept the section still gets only the warning. A RAM disk of brd or zram is refused in the same way, which `a_ram_disk_is_refused_outside_a_trial` tests.

## The flash's other warnings

| warning | why it is safe to go on |
| --- | --- |
| One superblock or a guard cannot be written. | The other is enough. If both go, the flash stops counting. |
| A file's space cannot be reserved, or a segment cannot be marked. | A write that fails is not counted. Zeros are believed only once all segments are marked. |
| The drive has a volatile cache, rotates, or has no io_uring, or a file is not written through yet. | Each costs only time. Every write is flushed before it counts. |
| The flash was partly erased, or was cut short. | It gets a new id, so no takeover counts on it. |

The only setting that weakens anything is `scrub_bytes_per_second = 0`, and the scrub is on by default.

## Test

`flash_in_memory_is_refused_except_beside_the_test_array` in `lab/e2e/tests/doctor.rs`.

## Cost

Such a host does not start until its file has been moved to a drive, where it keeps its id and its records.

## What is left

A config that has `[array]` may still keep flash in memory for a disk on a real array. Counting such copies only for the test array's disks would end that. But every local cluster with iSCSI or Ceph is just such a config,
so those would need a new setting, which the older releases that share their file refuse. It has not been tried.
