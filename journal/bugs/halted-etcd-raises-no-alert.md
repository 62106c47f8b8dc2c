# No metric said that etcd was halted

## How it showed

etcd was restored from a snapshot, and the hosts halted it. No disk could be taken over, and `status` called that critical, but every gauge was as on
a healthy cluster.

Found by the review of eb67427.

## Cause

The only gauge for etcd knew of a lost connection and of a full etcd.

## Fix

Each host already reads etcd's standing every 2 s. It now exports that as `tandem_host_etcd_halted`, on which `TandemEtcdHalted` fires.

## Test

`etcd_is_restored` in `lab/e2e/tests/monitoring/alerts.rs`.

## Cost

One more series for each host.
