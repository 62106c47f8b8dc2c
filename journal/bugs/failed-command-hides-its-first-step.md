# `host evacuate` and `host retire` failed without saying what they had done

## How it showed

An evacuation was refused because a disk was still attached. The host stayed out of service, and nothing said so. `host retire` exited with 1 after it had retired the flash
and revoked the key, in a cluster whose etcd had no TLS on its peer port. It called that cluster's own member a stranger.

## Cause

Each command has a first step that stands whatever comes next, and most errors of the second step did not mention it. A member's peer URL was compared whole, scheme included.

## Fix

Every failure after the first step, a timeout included, now begins with what has been done. The error's code is unchanged.

Putting the host back in service was considered. But the operator usually migrates the named disks and evacuates again, and the host would take on new duty meanwhile. It may also have been
out of service before the command.

A member at an address of the config, but with `http`, now has a finding of its own. `certs check` fails for it. A revocation names it and succeeds, because that port never asked for a key,
and repeating the command could change nothing. A member at any other address still fails both.

## Test

`evacuation_names_attached_disks_and_leaves_nothing_on_the_host` in `lab/e2e/tests/commands.rs`. `a_peer_port_without_tls_fails_the_check_and_no_retirement` and
`a_member_that_a_thief_gave_etcd_fails_the_revocation_and_the_check` in `lab/e2e/tests/keys.rs`. The first of those two changes the URL that the member advertises, and not its listener.

## Cost

A script that retired a host no longer stopped at an etcd whose peer port is open to all. [A later fix](open-peer-port-passes-the-check.md) has it stop again.
