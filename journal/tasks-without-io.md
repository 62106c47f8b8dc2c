# Async procedures inside a protocol that does no I/O

## The problem

The simulator must run the production protocol, so the protocol can name no socket or clock. The usual way is one big
state machine. But a takeover is a dozen waits in a row, with retries, and any of them can be cut short by a newer epoch.
As explicit states, that is the file that nobody can read.

## Options

1. **Explicit state machines throughout.** Fastest, and each procedure is scattered over its completions.
2. **Async throughout, over a trait for I/O.** Readable, but every write is a task, and the simulator must be an executor
   with the daemon's scheduling.
3. **Events and actions at the boundary, and a private executor inside.** Drivers see a plain state machine.

We built the third. The executor, its clock and its signal are under 300 lines.

## What it gave

- The write path has no task in it: `handle(Guest)` emits the send and the flash write, and `handle(Ack)` the answer.
- `work()` polls one task once. The driver decides how much background work goes between two guest requests, which is
  most of what keeps destage and repair out of the tail.
- A claim's tasks share a scope. When a newer epoch is seen, the scope is cancelled and none of them is polled again, so
  no procedure needs an "am I still the owner?" after each wait.

## What it costs

Shared state is in `RefCell`s, so a borrow held across a call that borrows again is a panic, not a compile error. Clippy
refuses a borrow across an `await`; the simulator is what finds the others.

We had also meant not to allocate on the write path. We do allocate: the request's data, the record, and a
few small vectors. See `write-path.md` for what the profile says of that.
