# A thief kept etcd after a revocation that was checked

## How it showed

With a stolen key, a thief added a learner to etcd at a plain `http` address. After the revocation and etcd's restart, etcd still sent it every change, and took its proposals. `host retire` and `certs check` said that all was well.

Found by the review of eb67427.

## Cause

The trials knocked only at the ports that the config names. Nothing looked at etcd's list of members, and etcd calls each of those itself.

## Fix

`certs check`, `certs revoke` and `host retire` ask every configured member for its list. They fail, and name the member, if any peer URL is not exactly one that `etcd.env` would give. The whole URL is compared, since a thief may have another port on one of etcd's machines, or may move a real member. A thief's open connection can add a member later, so the revocation now says to check again after etcd's restart.

Tandem does not remove the member: it may be the operator's own, and removing a voter can cost the quorum. It cannot prevent the trick either, because etcd 3.4 lets any client with a key change its members, and its users are lost with its data.

This detects one trick. What a thief wrote to etcd stays, and `docs/security.md` says that only a new etcd and `tandem recover` are rid of the rest.

## Test

`a_member_that_a_thief_gave_etcd_fails_the_revocation_and_the_check` in `lab/e2e/tests/keys.rs`. `revoked_key_keeps_etcd` in `lab/known-issues` shows what is left: the thief reads and writes etcd until the operator removes its member.

## Cost

A member whose peer URL is not the one of `etcd.env` must be listed in `etcd.peers`. Otherwise these commands fail, although the key is revoked.

## Attack

The first fix refused honest clusters. With another peer port, or a network of its own for etcd's members, `host retire` and `certs revoke` could never succeed, and their only advice was to remove the member. Accepting any port on etcd's machines would not cover the second, and would admit a thief there. So the config can now own to such a member, in `etcd.peers`.

A learner that was in the config was said not to answer, because etcd 3.4 refuses to list members there. That failed `certs check`, and so held up a rotation. Its refusal now counts as an answer. `a_member_that_the_config_owns_to_is_no_stranger_at_any_port_or_as_a_learner` tests both, on a real learner.

Without a quorum, `certs check` fails within 4 s. It calls the surviving member silent too.

## Settings

Nothing in the `--help` of etcd 3.4.23 forbids new members, or limits the age of a connection, which would end a revoked key's open ones. Keeping etcd from calling plain `http` addresses would not do either, by reading:
a host's certificate names its address, and the revocation list applies only to callers. No later etcd [could be tried](silent-callers-fill-etcds-port.md#settings-and-other-releases).
