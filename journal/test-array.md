# The test array

## The problem

Every benchmark and fault test leans on this array. It must hold its latency and budget to 10% from 20 to 150,000 operations a
second, and be as unkind as a real one: a request takes effect at the *end* of its delay, when a fence has had time to pass it.

## Choices

- **The array ties a token to a connection.** The client could have tracked that, but the array knows for certain, also
  across its own restart. The client keeps nothing for a token, and never resends.
- **One connection for each host, with four windows.** With one window, a full write queue would stop the array from reading
  the socket, and a fence or a read miss would wait behind it.
- **A request pays after it starts.** Paying first would make a 1 MiB write on an idle array of 20 operations a second take 800 ms.
- **Fair queueing by operations, not by requests**, or hosts with large writes would get 16 times the share. Durable writes go
  first, but leave a tenth to destage, or a write-through disk could stall every drain.
- **Silence, not slowness, ends a connection.** Keepalive is off while data is unacknowledged, and `TCP_USER_TIMEOUT` also
  fires on a paused peer. The client reads `TCP_INFO`, and gives up after 4 s with two retransmissions unanswered.

## Figures

From `cargo run --release -p tandem-test-array --example calibrate`: 4 KiB writes, 4 ms, files in RAM, no TLS, on a 32-core VM that
other work shared. They are a rough guide.

| budget | in flight | result |
| --- | --- | --- |
| 20 | 16 | 20.3 a second |
| 1,875 | 64 | 1,875 a second |
| 150,000 | 4,096 | 139,000 a second at a load average of 3 (a development build); 73,000 to 120,000 at 35 to 55, in stalls of 20 to 40 ms |
| 625 | 1 | 4.74 ms at first; 4.33 and 4.37 ms now, at a load average of 16 |

I guessed that timers on threads would be exact enough. But a request wakes six threads on its way there and back, and a
plain 4 ms sleep on that VM overshot by 140 µs. For a while the array took its own wake-ups out of the delay, up to a twelfth, and so
could answer early. An injected latency must be a floor, so that went. The threads that wait now ask the kernel for no timer slack. On a real disk a durable write also waits for its `fdatasync`, which added 0.9 ms.
