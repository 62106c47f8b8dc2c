# The manual promised a migration during an upload to Glance

A tester of the clients found this.

## How it showed

While the upload of a volume in use waited for its drain, its server's live migration failed with "status must be available or downloading to reserve, but the current status is uploading". During a snapshot it completed.

## Cause

The rule is Cinder's. Its API sets `uploading` before it calls a driver, and its manager resets that once the driver has returned. `_attachment_reserve` in `cinder/volume/api.py` gives a server a second attachment only
if the volume is `in-use` or `reserved`, and asks no driver. By that code, the same holds for `backing-up`, and for a cold migration or an evacuation; those were not run. Tandem's drain makes the time longer.

## Fix

The manual now says so, and suggests uploading a clone.

The driver could avoid the rule only by falsifying the status, which also keeps other operations from the volume, or by returning before the image exists, so that Cinder would report success for an upload that may yet fail.

## Test

None, since no code changed.

## Cost

None.
