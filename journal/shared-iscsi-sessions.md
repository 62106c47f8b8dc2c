# Two iSCSI sessions for all of a target's LUNs

## The problem

Each token had a session of its own, so a host with 200 disks had 200 sessions. Some arrays give a host four.

## What the fence relied on

A write carries no key. The target asks only whether its *session* holds the reservation, and it may ask late, when the write's data has arrived.
While a session served one token, "this session has been preempted" and "this token is fenced" meant the same, for ever. A shared session outlives its tokens, and can hold the reservation again.

## The trap

1. Token 1 sends a write on session A. Its data is held up on the way.
2. Token 2 preempts token 1, from another host or from session B. It overwrites the block.
3. The disk comes back, or its owner reconnects once more. Token 3 registers on session A, and preempts token 2.
4. The data arrives. Session A holds the reservation, so **token 1's write lands on token 2's data**.

Every key was in order, and every PREEMPT succeeded. A shorter form leaves out step 2: a new key on the session that holds the reservation aborts nothing.
ABORT TASK does not help. In a trial, tgt denied having the write and ran it later, and LIO closed the connection.

## The argument

Call a command a *change* if it sends data: a write, WRITE SAME, or PERSISTENT RESERVE OUT. A token uses a session through a *channel*, which is for one LUN.

**Rule: a channel opens only on a session that has no unanswered change for its LUN, and opening it ends that LUN's earlier channels.** Both happen in one step of one thread, and a channel that has ended sends nothing more.

Suppose that token T's fence has completed on session S, and W is a write of a lower token that has not been answered.

- W was not sent on S, by the rule.
- If W was sent on another live session, that session does not hold the reservation. PREEMPT AND ABORT, or the reset on tgt, has ended W if it was running. If W arrives later, it is refused unless its session has taken the reservation again. That takes a new channel, which the rule forbids until W has been answered.
- If W was sent on an earlier session with S's name and ISID, S may have inherited its reservation, as it does on LIO. Registering would then abort nothing. So a taker first asks whether its session is the holder, and if so it preempts from the other one.

A read or a flush counts if READ RESERVATION shows the token's own *key* afterwards. A session can get the reservation back, but a key cannot, so that proof stands.
The order of keys stands too. Registering replaces a session's earlier key, but only after a look has shown that no key is higher, and no other channel can register on that session in between.

On tgt, a late WRITE SAME is stopped only by the unit attention of the taker's reset. Nothing can use that attention up first, since no channel opens for the LUN while the command is unanswered.

An unanswered read does not bar a session. It changes nothing, and if its late answer carries a deferred error or a unit attention, that ends the LUN's present channel. Barring for reads would close both sessions to a LUN whose drive hangs, and then cost its neighbours a session at each deadline.

Hosts of 0.3.0 see the same keys and the same commands as before, so none of this depends on the cluster's format.
