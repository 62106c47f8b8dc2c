# A cluster on one machine

## The problem

Every end-to-end test, the benchmark and the fault runs start clusters, many at the same instant, and then
kill and restart their processes. A lab that fails one time in a thousand would be taken for a storage bug,
or worse, would teach us to ignore one.

## Addresses

| option | fault |
| --- | --- |
| bind port 0, close it, and write the number in the config | between the close and the daemon's bind, and whenever the daemon is dead, any outgoing connection can take the port |
| a range of fixed ports for each cluster | 240 hosts need 483 ports, so about 60 such clusters fit below the ephemeral range, and any other program may be in the way |
| **a block of addresses for each cluster, and the same ports everywhere** | needs Linux, where all of 127/8 is loopback |

There are 8,192 blocks of 1,024 addresses. The claim is a symbolic link in `/tmp`, since creating one is atomic. A lock
held by a process would not do: "kill everything" is a test, and the addresses must still be there afterwards.
A claim that is never released wastes one block, and nothing else.

With namespaces the same block is used in 10/8. After `down` the bridge is gone, and a command for those
addresses would leave by the machine's default route. So `down` points the config back at loopback.

## When a process is ready

`start` must work while a firewall cuts the process off, so it can't connect to it. It reads the process's
table of listening sockets in `/proc`, and checks that the socket is that process's own: otherwise "port in use"
would look like success. Only then does it give the host up to 3 s to appear in `status`.

`kill -9` returns before the process has gone, so a `start` straight after it finds the process alive. It
looks for a pending SIGKILL, and waits. A zombie with threads still holds its ports, so that counts as alive.

## Stopping

`down` sends SIGKILL. A polite stop would have to wake paused processes and then wait for hosts that may be
waiting for a dead etcd, and would save nothing: recovery from a crash is the path that every start takes.

The harness leaves a shell waiting on a pipe, which runs `down` if the pipe closes. That covers Ctrl-C, an abort
and a test runner's SIGKILL alike; a signal handler would cover only the first.

## The libvirt hook

Logged with libvirt 9.0, in order:

| event | destination | source |
| --- | --- | --- |
| a migration | `migrate`, `prepare`, `start`, `started` | then `stopped`, `release` |
| a cancelled one | `migrate`, `prepare`, `start`, `started`, `stopped`, `release` | nothing |

The arguments of `release` are the same for a shutdown, a migration and a cancellation. So the hook keeps no
state and reads the disk's entry: if this host is the destination it aborts, and if it is the source it finishes.

Detaching when a guest stops would let it start anywhere, but waits for a drain, which may take days. Moving the
disk at every start would be quick, but could take it from a guest that still runs. So the disk stays, and starting
elsewhere takes one more command.
