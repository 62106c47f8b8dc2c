# etcd accepted TLS 1.2

## How it showed

A caller that had a key could speak TLS 1.2 to etcd, although `docs/security.md` says that every port uses TLS 1.3.

Found by the review of eb67427.

## Cause

Nothing set a lowest version, and Debian 12's etcd, 3.4.23, has no setting for one.

## Fix

A bundle's `etcd.env`, and a local cluster, give etcd one cipher suite: `TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256`. The list governs only versions before 1.3. That suite needs an RSA certificate, and the authority issues only ECDSA ones, so no handshake of an older version can succeed, at the client port or the peer port. The suite is also one of the two that Go's HTTP/2 server insists on.

Newer releases of etcd have `--tls-min-version`, but their source refuses it together with a list of suites. A bundle cannot know which etcd will read it, so it has the list, which needs no particular release, and a comment that names the alternative. Only 3.4.23 was run.

## Test

`etcd_speaks_only_tls_1_3_even_to_a_caller_that_has_a_key` in `lab/e2e/tests/keys.rs`.

## Cost

A member that is already set up needs the new line in its `/etc/default/etcd`, and a restart.

## Attack

With the packages' `etcd.env`, both of etcd's ports refused each of about 200 handshakes in TLS 1.2 that had the admin's key and offered every suite.
