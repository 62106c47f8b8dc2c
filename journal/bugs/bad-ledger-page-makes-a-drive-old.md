# One bad page of a ledger made its drive an older copy

## How it showed

A tester of the drives cut every host's power, and made the last written page of one drive's ledger unreadable. The host called the drive an older copy of itself, and the disk waited for an operator.

## Cause

A page of 4 KiB holds both copies of up to four frames. The other drive knew that this one had had them, and the judgement ignored the bad sectors.

## Options

Putting a frame's copies in different pages would change the format, and use the ledger up several times as fast. Excusing any drive with bad sectors would let a copy of any age pass.

## Fix

A drive may lack one frame for each two bad sectors of its ledger, up to eight frames. A ledger with such sectors already vouches for no watermark.

## Test

`a_drive_is_not_old_for_lacking_only_the_frames_that_its_bad_sectors_may_hold` in `crates/protocol/src/ledger/copies/tests.rs`.

## Cost

An older copy that also has bad sectors in its ledger can be up to four seconds older before it is recognised. Its host counts as restarted all the same.
