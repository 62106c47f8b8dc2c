# A hung block device kept its daemon from exiting

## How it showed

A tester of the drives hung loop devices with 128 places in their queues.

| when | what happened |
| --- | --- |
| Under one guest | The killed daemon never died. It kept its ports, so no other could start. |
| Under four busy guests | The host gave up its healthy drive too. |
| At a start | That daemon could never exit, and kept its claim on the healthy drive. |
| After two minutes | The drive was listed as `starting`, and its alert ended. |

## Cause

An operation that finds a device's queue full goes to one of io_uring's kernel workers, which waits uninterruptibly. The workers are threads of the daemon, and are shared by its drives.
A start probed the drive with a direct read, which waits in the same way. And a drive that had been let go was never closed, so its path was never tried and had no error.

## Options

| option | verdict |
| --- | --- |
| Submit with `RWF_NOWAIT`. | The kernel also refuses such an operation for reasons that never pass, so it would need a blocking retry. Not tried. |
| Allow more workers. | That helps only the other drives. |
| Keep the queue from filling. | **Chosen.** |

## Fix

The rings of a block device share three quarters of its `nr_requests`, and keep the rest of their operations in the daemon. Each ring may always have one.
The probe goes through io_uring, and a device is not tried again while an earlier attempt is stuck on it. A path whose last drive cannot be closed says so.

## Test

`rings_share_a_queues_places_and_each_finishes_without_the_others` in `crates/runtime/src/flash/device/ring.rs`. In `lab/e2e/tests/drives.rs`: `a_daemon_can_die_while_its_block_device_hangs_under_load`,
`a_daemon_that_started_beside_a_hung_block_device_exits` and `a_hung_drive_is_still_reported_after_it_has_been_let_go`.
The first of those passed without the fix while it used two drives and writes of 16 KiB, so it now has one drive and smaller writes.

## Cost

Each operation on a block device makes two atomic updates. A drive with several hardware queues gets the depth of one: 767 for a usual NVMe drive. The effect on speed was not measured.

## What is left

A file system or a device-mapper target can still block a worker. So can a queue that other programs fill, or writes that the kernel splits into more parts than their length suggests.
A drive that answers a start's reads, and then hangs in its sync, still holds that daemon.
