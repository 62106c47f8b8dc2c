# Flash that appeared after its daemon had started was never used

## How it showed

After a power cut, the daemons started two seconds before udev had made their devices' links. Each ran without flash from then on. The guest waited, and its
dirty data never reached the array, until somebody restarted the daemons.

Found by the review of eb67427.

## Cause

A path under `/dev` that does not exist is an absent device, and nothing looked at it again.

## Fix

Such a daemon looks at the path once a second. When it finds this host's own flash there, and can claim it, it stops cleanly, and systemd starts it again.
A run's identity includes its flash, so only a new run can use it. Anything else at that path brings no restart, because the next start might refuse it and
leave the guests without a daemon. Nor does a device that failed or hung, which could bring one restart after another.

## Test

`a_daemon_whose_device_appears_late_stops_so_that_it_is_started_with_it` in `lab/e2e/tests/hosts.rs`.

## Cost

The host's guests pause for one restart. A daemon that has no supervisor must be started again by hand.

## Attack

**The restart stopped guests that had been running.** A host served its guest without flash, etcd or the array went away, and the guest's writes went on. Then the flash appeared.
The daemon stopped, and the next could serve nobody until the outage had ended.

Now a daemon that serves a disk first asks etcd, and the array for each such disk's volume, and puts the restart off while one does not answer. Its log says why. Going by what the
owner reports was tried first and is not enough, since an idle owner does not know that its array has gone. A volume that is out of reach does not put the restart off if another disk, whose volume
answers, waits on this host for this flash. The tests are `late_flash_stops_no_guest_while_*` in `lab/e2e/tests/hosts.rs`.

An outage that begins during the restart still stops the guests. And while one served disk's volume is gone for good, a disk that waits for this flash on *another* host waits for the operator to restart this daemon.

No loop of restarts was found by reading: another needs the device to be absent again at the next start. The look at the path used to claim whatever device was there, once a second. It now claims only this host's flash.

## Why a lost volume still puts the restart off

No wait proves that a volume is gone for good, and a restart would stop a guest that still runs on its mirrors. The log gives the reason, and the operator can restart the daemon.
The real remedy is to take flash up without a restart. A run's identity has its flash's id, in every write set and every handshake, so that is a redesign. It has not been tried.
