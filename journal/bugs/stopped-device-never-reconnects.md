# On QEMU 7.2, a stopped device that loses its relay never gets its disk back

This is still open on QEMU before 9.1.

## How it showed

A destination's daemon and relay were both killed while its QEMU waited for a guest. The guest arrived, the daemon was started again, and the guest's requests were never answered.
A paused guest shows the same, as it did at eb67427. [front-ends.md](../../docs/front-ends.md#versions-of-qemu) described it, but no test showed it.

The documents described it already; who first found it was not recorded.

## Cause

That QEMU [takes its handlers off a socket that closes](../vhost-migration.md), and puts them back only if the device was running. It connects again, but sends nothing, and does not notice another hang-up.

## Fix

There is none on Tandem's side. Only QEMU can begin the negotiation, and the back end has neither the guest's memory nor a channel of its own until then.
The relay exists to keep that socket from closing, and does so when only the daemon dies. QEMU 10.0 recovers by itself.

## Test

`lab/known-issues/stopped_device_never_reconnects.py` shows it on QEMU 7.2, and not on 10.0. It first kills the daemon alone, which does no harm.

## Cost

None, since nothing has changed.
