# One host's lost path to the array stopped a Cinder back end

## How it showed

A tester of the OpenStack drivers found it on a local cluster. The first host of `tandem_hosts` was cut off from the array. No volume could be attached for the first time on any host, and a snapshot of an idle volume hung.

## Cause

`disk add`, `remove`, `resize` and the `detach` of a disk at rest reach the array from the host that is asked. The driver passed a host over only if it was silent or lacked etcd.

## Fix

Those commands get 15 s at first. A host that times out is asked last from then on, and the next gets twice as long, so a command that is only slow still ends. A host that answers `volume` is passed over too, until each has said so.

## Test

`test_a_host_that_cannot_reach_the_array_is_passed_over` in `integrations/openstack/tests/volume/test_api.py`.

## Cost

The first such command after a path is lost takes 15 s longer. A `disk add` that needs over 30 s no longer fits into the default `tandem_attach_timeout`. A refusal by the array is reported only after every listed host has met it.
