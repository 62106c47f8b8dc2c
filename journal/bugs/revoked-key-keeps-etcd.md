# A thief kept etcd after a revocation that was checked

## How it showed

With a stolen key, a thief added a learner to etcd at a plain `http` address. After the revocation and etcd's restart, etcd still sent it every change, and took its proposals. `host retire` and `certs check` said that all was well.

## Cause

The trials knocked only at the ports that the config names. Nothing looked at etcd's list of members, and etcd calls each of those itself.

## Fix

`certs check`, `certs revoke` and `host retire` ask every configured member for its list. They fail, and name the member, if any peer URL is not exactly one that `etcd.env` would give. The whole URL is compared, since a thief may have another port on one of etcd's machines, or may move a real member. A thief's open connection can add a member later, so the revocation now says to check again after etcd's restart.

Tandem does not remove the member: it may be the operator's own, and removing a voter can cost the quorum. It cannot prevent the trick either, because etcd 3.4 lets any client with a key change its members, and its users are lost with its data.

This detects one trick. What a thief wrote to etcd stays, and `docs/security.md` says that only a new etcd and `tandem recover` are rid of the rest.

## Test

`a_member_that_a_thief_gave_etcd_fails_the_revocation_and_the_check` in `lab/e2e/tests/keys.rs`.

## Cost

The config must list every member, by the name that its peer URL has, and each peer port must be the one after the client port. Otherwise these commands fail, although the key is revoked.
