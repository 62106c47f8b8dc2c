# A restored `ca.key` was overwritten

## How it showed

The operator restored `tandem.toml` and `ca.key`, as `docs/backups.md` said, and renewed a host. `host bundle` replaced the key with a new authority's, and the bundle cut the host off. With no `certs` folder at all, the bundle did the same harm.

Found by the review of eb67427.

## Cause

Any command that opened the authority founded one if `ca.crt` and the revocation list were missing. A lone `ca.key` was taken for the remains of an interrupted founding.

## Fix

An authority is founded only in a folder that has no key, certificate or list. Its key is written under another name and becomes `ca.key` last, so a `ca.key` is never a leftover. One that lacks its `ca.crt` gets an error, which says that every host has that file.

Only `host bundle` and `tandem certs` found an authority. `host bundle` first knocks at the config's ports, and refuses if any shows a certificate. `tandem certs` does not, so that a cluster whose `ca.key` is lost can be given new keys. It says that the authority is new.

A daemon still takes up an unrelated authority, since one that missed a forced rotation must.

## Test

`a_key_that_is_restored_alone_is_kept` in `crates/tls/tests/roles.rs`, and `a_machine_without_the_authority_makes_no_new_one_for_a_running_cluster` in `lab/e2e/tests/keys.rs`.

## Cost

A cluster's first bundle takes up to 3 s longer if its addresses do not answer. A machine that has no certificates and reaches no port cannot tell that there is a cluster, and founds an authority.
