# A bad ceph.conf aborted the daemon

## How it showed

A tester of bad input sent `disk add` through the API, with a ceph.conf that had a byte order mark, or a mistyped `ms_type`. The daemon aborted, and each repeat aborted another.

## Cause

librados asserts on such files, and the API runs commands inside the daemon.

## Fix

Each process first logs in from a child, `tandem ceph-trial`, once for each file and user, and again after the file has changed. That also covers a file that is edited under a running daemon.
Checking the file's text would have caught only the mistakes that are known.

## Test

`a_ceph_configuration_that_crashes_librados_is_refused_and_the_daemon_goes_on` in `lab/e2e/tests/api.rs`.

## Cost

A process's first login to Ceph takes one more. While the monitors are down, its first error comes after 20 s, and not 10.

## What is left

A keyring that changes is not tried again.
