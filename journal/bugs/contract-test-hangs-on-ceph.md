# The test of the arrays' contract hung on Ceph

## How it showed

`it_keeps_the_contract_of_every_array` failed in CI after 327.6 s, and its output was lost. The test waits 300 s for a request, and 180 s for a state.

## Cause

It is not known which of these it was.

| cause | evidence |
| --- | --- |
| A login's try of the lock changed the image's metadata on a thread that outlived it. The next write then read the header first, the test's hold caught that read, and the write's data never came. | Reproduced, in one of three loops with delayed answers from the OSDs. It ends in the wait of 180 s. |
| The hold chose packets by their source port alone. Connections between OSDs have the same address and range of ports, so one could be held too, and the taker's fence with it. | By reading `ss`. It would end in the wait of 300 s. |
| A login that was banned while it took the lock waited for librbd alone, which may never answer such a client. | By reading. Over 1,800 races of four takers did not show it, although hundreds of logins were banned. |

## Fix

The [try writes nothing](takeover-cuts-rbd-rollback-short.md#a-try-that-writes-nothing), and has no thread. The hold names both ports. A login watches its fence while it takes the lock, as requests do.

## Test

The test is unchanged. With the same delays, its two checks that hold a write then passed 28 times.

## Cost

Tests that start a Ceph or an emulated machine count as three threads, so the suite takes longer.
