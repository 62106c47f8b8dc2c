# With one LUN stalled, ending a host's sessions closed LIO to every host

**It is fixed for one taker.** A restart of the stalled LUN's host still shows it.

## How it showed

A tester of the devices stalled one LUN's drive, and took a healthy disk from its host by force. Neither portal then took a login from any host, until the stall ended. A clean restart of that host did the same.

## Cause

The stalled LUN had a command in both of its host's sessions. LIO takes no login at a portal while it ends such a session. The taker gave up on the first portal, and went on to close the second.

## Fix

A host remembers a portal that passed its trial and then fell silent at an ending's login. It ends nothing at the LUN's other portals until that one takes a login again.
A portal that was silent from the start still holds up no other, since it may be down for good.

## Test

`an_ending_that_silences_one_portal_leaves_the_other_alone_until_that_answers_again` in `crates/array/tests/iscsi_sharing.rs`.

## Cost

Sessions at the other portals end later. The host stays listed meanwhile, as it would for the silent portal alone.

## What is left

A restarted host logs in under its two fixed names, which ends both old sessions. It needs both names to preempt itself on LIO, so avoiding that takes further ISIDs, which every taker must first know to end. That was not tried.
A taker of 0.4.0 ends only today's names, and would take the host off the list with a session left. So they could be used only after the commit. The old sessions must still be ended once the stall is over, and nothing tells a new daemon when that is safe.
By reading, a second taker finds the first portal silent from the start, and closes the other.
