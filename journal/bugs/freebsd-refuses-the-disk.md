# FreeBSD's driver would refuse a vhost-user disk

## How it showed

It was found by reading FreeBSD's driver, which takes `VIRTIO_BLK_F_SIZE_MAX` and then refuses a value below its `maxphys`, 1 MiB. The device said 256 KiB.
No FreeBSD guest has been run, before or after the fix. A Linux guest shows what any driver is offered.

## Cause

The host takes at most 32 MiB in a request, and a request may have 126 buffers. `size_max` was chosen to keep the product below that.

## Options

| option | verdict |
| --- | --- |
| Stop offering the feature | A running guest that has accepted it could no longer migrate. |
| 1 MiB, and 31 buffers | A guest with scattered pages could put only 124 KiB in a request, where it can put 504 KiB now. Every guest would pay for FreeBSD's. This was not measured. |
| 1 MiB, and refuse what is over 32 MiB | A Linux guest that raises `max_sectors_kb` to what the device offers would get errors. |
| 1 MiB, and split what is over 32 MiB | Chosen. |

## Fix

A request of over 32 MiB goes to the host in parts, one after the other, under one permit. Every client's reads wait for all of it.

At first only its own guest's reads did. Another client's read waited for the tag of the part that the host had, and between two parts for nothing.
So it could see a part that a restart of the daemon would write again, which broke promise V7. A held read now knows a write by its number, which all its parts share,
and a write counts while it is being copied too. The writer is asked which of them are left after each answer, and after each turn, because a part that cannot be copied gets no answer.
Raising the host's limit to 126 MiB would also have closed this, but the memory that each disk may hold is sized for 32 MiB.

## Test

`a_buffer_may_be_as_large_as_freebsd_needs_and_a_request_may_have_many_of_those`, in `crates/frontend/tests/frontend/vhost_user.rs`.
Beside it, `company.rs` has `a_read_waits_for_the_last_part_of_a_write_that_the_host_takes_in_parts`.

## Cost

A request is 16 bytes larger, and its length is compared twice more. A turn that gets somewhere checks whether any read is held.
While one is, each answer and turn of its writer looks through that writer's begun requests. This was not timed.
