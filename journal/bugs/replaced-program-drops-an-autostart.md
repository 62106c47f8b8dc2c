# An upgrade during a hook's wait dropped an autostart

Found while the hook's fixes were being tested.

## How it showed

etcd was away, so the hook waited for the disk of a guest that was marked for autostart. The program was replaced meanwhile. The guest was not started when etcd came back.

## Cause

The hook left its waiting process by the path of its own program, which by then ended in "(deleted)".

## Fix

It runs `/proc/self/exe`.

## Test

`autostarts_once_etcd_is_back` in `lab/e2e/tests/guests/libvirt.rs`, which two tests use, now runs every hook from a deleted file.

## Cost

None.
