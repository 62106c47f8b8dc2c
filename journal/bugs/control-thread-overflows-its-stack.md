# A daemon's control thread overflowed its stack

## How it showed

In the audit's round `one-writer-288953044`, a debug build of h3 aborted within 2 s of etcd's death, with `thread 'control' has overflowed its stack`. No backtrace was kept.

## Cause

That thread had the default stack of 2,048 KiB, and its futures are large. In a quiet cluster a debug build had used 1,906 KiB of it by the end of its start, and 1,929 KiB after an outage of etcd.
The release build of 0.5.0 used 1,063 KiB. So a path that is a little deeper is the likely cause, though that path was not found.

## Fix

The thread has 8 MiB, as the thread for operations has. Two futures in the registry had already been boxed for the same reason, and boxing more would again have lasted only until the next was added.

## Test

None of its own. The audit reports any stack overflow as a breach of D5.
