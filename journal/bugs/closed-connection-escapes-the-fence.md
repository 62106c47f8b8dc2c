# A closed connection's write escapes the fence on LIO

**It is open.** It loses acknowledged data on `iscsi://`, and 0.5.0 has it too.

## The story

A destage stalls in the target's drive. The guest overwrites that block, and the write is acknowledged. The owner is killed, so its connection closes.
Another host fences 4 s or more later, and drains. Then the stall ends, and both the LUN and the guest have the old data.

## The cause

LIO marks a closed connection's commands `CMD_T_FABRIC_STOP`, and `__target_check_io_state` skips those for PREEMPT AND ABORT. By the source, it does so for LOGICAL UNIT RESET too.
The target's stacks show `iscsit_close_connection` in `__transport_wait_for_tasks`, while the fence returns in 0.1 to 0.3 s. Only a login that reinstates the session at its own portal waits for the write.
A new owner made such logins at one portal only, and took 4 s of LIO's silence for leave to write.

Earlier tests missed it, because a suspended drive also holds up the fence's read of the mark.

## The runs

All ran at fe2ba0a5 on an emulated LIO of Linux 6.1, with two portals in separate groups.

| run | result |
| --- | --- |
| real daemons, with etcd paused for about 5 s to delay the takeover | old data in 2 of 2, and in 1 of 1 on 0.5.0 |
| the same without the pause | old data in 1 of 4, and in 0 of 1 on 0.5.0. In the two passing runs that have stacks, the PREEMPT came first and waited. |
| control: the owner lives, so its connection stays open | passed, once |
| the array's client alone, as below | old data, once. Its control passed, once. |

```rust
put(&mut old, token(1, 0), 9);
fabric.hold_writes().unwrap();
old.submit(token(1, 0), write(0, 1, 512));
wait_until("the write", || fabric.has_held_a_write()).unwrap();
drop(old); // The control keeps it, and ends the stall 3 s into the fence.
thread::sleep(Duration::from_secs(3));
new.fence(token(2, 0));
new.must_end_sessions(SessionsOf::Predecessor { host: h1, initiator });
put(&mut new, token(2, 0), 2);
fabric.release_writes().unwrap();
thread::sleep(Duration::from_secs(3));
assert_eq!(first_byte(), 2);
```

## The fixes tried

| try | result |
| --- | --- |
| One ORDERED command after the fence. | It waits, but LIO had not answered it 50 s after the stall ended. |
| The test itself ends the old owner's sessions at every portal before it writes, and takes silence for a reason to wait. | It waited out a stall of 40 s, and passed. One stalled LUN then delays its neighbours' destage, and a portal that is down remains a hole. |

A restart on the same host was not tried. On LIO a host does not end its own earlier sessions before it writes, so that is probably exposed too.
