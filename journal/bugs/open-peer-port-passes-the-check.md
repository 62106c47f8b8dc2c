# `certs check` and a revocation passed although etcd's peer port was open

## How it showed

A tester of the operator's tools ran a member of etcd with TLS on its peer port, but with no demand for a certificate. That port answered anybody. `certs check` said that every port admits only the keys that it should, and `host retire` succeeded.

## Cause

A peer port was judged by its URL's scheme, and never tried. A revocation passed even one with no TLS, [on purpose](failed-command-hides-its-first-step.md).

## Fix

Both commands try each configured member's peer port with a revoked key and with the monitor's, and fail if it answers. That also finds a port that takes any key of the cluster. The port's own certificate is not verified,
since an existing etcd may have an authority of its own for its members, and a failed verification would pass for a refusal. A revocation also fails for a peer port without TLS. It has revoked the key by then, and says so.

The first version passed a port that takes any key of the cluster. etcd refuses a peer's certificate that does not name the caller's address, and a host's does. The trial's certificates now do too.

A port that makes no handshake is named as not checked, and fails neither. A firewall may rightly keep the admin's machine from it, and such a cluster could otherwise never retire a host.

## Test

`a_peer_port_that_answers_others_than_members_fails_the_check_and_a_revocation` and `a_peer_port_without_tls_fails_the_check_and_a_retirement` in `lab/e2e/tests/keys.rs`. The second used to require that the retirement succeeds.

## Cost

With an open peer port, `host retire` and `certs revoke` exit with 1 until it is closed. A port that drops packets delays each command by 3 s.
