# A takeover waited for a superblock that could not be written, although a mirror had room

## How it showed

In the simulator, an owner died while neither slot of its superblock could be written. In 2 runs of 40 the mirror's takeover never ended, although a third host was up. Nothing was lost.

Who found it was not recorded.

## Cause

A takeover that cannot put the tail on enough hosts turns to the journal, and a frame is written only once the superblock has the entry. That wait had no end, so no other mirror was ever tried.

## Fix

While the superblock's last write has failed, the takeover looks for room on other hosts every second. If there is some, it goes on as it does when the journal is full, and its next attempt chooses the write set again. With no room it
waits as before.

## Test

`a_takeover_leaves_a_superblock_that_cannot_be_written_for_a_mirror_that_has_room` in `lab/sim/tests/rules`.

## Cost

None.

## Attack

A tester who had not written the fix played it on real processes. The takeover ended within about 3 s of the third host's start, where the build at eb67427 still waited after 40 s. It also ended when the old owner came back instead, when the
third host came and went four times first, when a slot was unreadable too, and when the superblock was mended. Each time the new owner's flash was then destroyed, and no write was lost.
`disk detach` still waits for such a superblock, on purpose, and names the failed write.
