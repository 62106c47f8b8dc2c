# A command that gave up while it used Ceph crashed on its way out

## How it showed

The audit's first round on Ceph, `ceph-514010000`, broke D5. Twice a `disk resize` that had been given 30 ms printed that it gave up, and then died of a signal.
On eb67427 a `recover` also printed bytes that were not text. Of 150 resizes with timeouts from 10 to 160 ms, 33 ended with SIGSEGV and 30 with SIGABRT. No disk was harmed.

Found by the audit.

## Cause

A command reaches an image from a thread of its own, and librbd starts more. At its timeout the command returns without them. `exit` then runs the destructors of Ceph's libraries,
which free what those threads are still using. A daemon that stopped with an image open ran the same destructors.

## Fix

`tandem` flushes its output and ends with `_exit`. Waiting for the threads would break `--timeout`, since librbd can wait for ever.

## Test

`no_librarys_destructors_run_at_the_end` in `crates/tandem/tests/exit.rs`, which asks the dynamic linker, and the audit's `ceph`. The same 150 resizes then all exited with 1.

## Cost

A profiler that writes its results at exit does not get to.

## Attack

The code was read for work that is left to `exit`. The log's writer and temporary files are dropped before `_exit`, standard output is flushed, and Ceph's client is given no admin socket to remove. Nothing was found.
