# `status` and `doctor` passed a port that dropped jumbo frames

A tester of 0.5.0 lowered the MTU of one host's switch port. Attaches and migrations there timed out, and both commands said that all was well.

## Cause

Pings and `doctor`'s connections are small. The peers' handshake is large, but a link that was already up never repeats it.

## Fix

`doctor` connects to each peer's port and sends 10 KiB. Each daemon does that every 5 s with one peer, in turn, and with up to three that have failed. A path is blamed only if the kernel gets no acknowledgement in 3 s, while connections before and after succeed at once. So a stalled or dead peer is not blamed. `status` names the host that is on most such paths, as `large-packets-lost`.

Large pings were rejected. They need a new wire version, and a lost one stalls the link that it is on.

## Test

`it_and_status_name_a_host_whose_large_packets_are_dropped`, in `lab/e2e/tests/doctor.rs`.

## Cost

Each host makes one short connection every 5 s. The paths to the array and to etcd are not tried.
