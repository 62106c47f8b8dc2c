# A thief could rewrap the revocation list, and shut everyone out of etcd for good

## How it showed

A host was down while a key was revoked. Its thief, whose connection to etcd was still open, put the new list back with one byte added, or with a length padded. The host started, believed those bytes, and stored them. An etcd that read that file refused every key, the admin's too. A new bundle did not mend it.

Found by a tester of [the fix for revocations that were undone](revocation-is-undone.md#attack).

## Cause

A list's signature does not cover the DER around it. Tandem's parser forgave what etcd's does not, and of two lists with the same keys a host keeps the one that it has.

## Fix

A list counts as signed only if webpki, which takes nothing but strict DER, can read it as well. Hosts then put the real list back in etcd, as they do after any other forgery.

## Test

`a_signed_list_is_not_believed_in_a_wrapping_that_etcd_cannot_read` in `crates/tls/tests/roles.rs`. On real processes, with either forgery, the host now stores the real list.

## Cost

None.

## Attack

About 100,000 variants of a signed list were offered. Each byte of its outer header, its algorithm and its signature took every other value, and bytes were inserted there, with and without the lengths being mended. None was believed.
