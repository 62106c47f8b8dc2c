# Callers with no key can fill etcd's client port

This is open.

## How it showed

On the packages' containers, a local user opened 22,000 connections to one member's client port, and finished no handshake. etcd held 19,878 descriptors and 650 MB, and answered no new caller until they were closed. It did not crash, and the guests and the other members went on.

The same did nothing at etcd's peer port. All five ports were also flooded for 45 s with garbage, half handshakes, TLS 1.2, and missing, foreign, revoked and monitor's keys. Only the monitor was answered, at the admin port. No process restarted, commands worked, and the daemon stayed under 450 descriptors.

Who found it was not recorded.

## Cause

etcd 3.4 sets no time limit on a handshake at its client port, and has no setting for one.

## Fix

None. Tandem would have to stand between etcd and all of its clients, or manage the machine's firewall. `docs/security.md` says what the firewall must do.

## Test

`lab/known-issues/silent_callers_fill_etcds_port.py`, which is expected to fail.

## Cost

While every member is filled, commands fail, and a daemon that restarts cannot join.

## Settings, and other releases

No later etcd could be tried: the newest that conda-forge offered was 3.4.16, and Debian 12 has 3.4.23. The keepalives and the limit on streams in that one's `--help` are gRPC's, and apply only after a handshake.
systemd's `IPAddressAllow` could keep strangers out, but a bundle does not know the addresses of the machines that administer, or of hosts that are added later.
