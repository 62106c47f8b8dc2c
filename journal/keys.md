# Revoking keys, and keeping them out of etcd

## The problem

Every hypervisor held the admin key, because the libvirt hook used it. etcd admitted every certificate of the cluster, Prometheus's too. There was no
revocation, so a retired machine could rewrite any entry for five years, and the only cure for a leak was to stop everything.

## Keeping a key out of etcd

| option | for | against |
| --- | --- | --- |
| etcd's users and roles, by the certificate's common name | Replicated, and checked on every request, so open connections are covered. | See below. It is also part of etcd's data: an emptied etcd admits everyone, and a restored one admits hosts that were retired since and refuses those that were added. |
| a second authority for the monitor | Needs no setting in etcd. | Does nothing for retired hosts, and doubles every step of a rotation. |
| **a revocation list, as `--client-crl-file`** | Independent of etcd's data. etcd reads it at each handshake, so nothing restarts. One mechanism serves the monitor and retired hosts. | It is a file on each member, and open connections are not checked again. |

Users and roles were the first choice, and the documents had recommended them. A test on Debian 12's etcd 3.4.23 ended that. With authentication on, a user with no role was refused a
put. The same user then wrote the key from inside a nested transaction, compacted the history, and raised the NOSPACE alarm. Only refusing the connection is sound there.

An open connection therefore survives a revocation, until that member restarts. `retire` says so each time, and so does `docs/security.md`.

## Getting the list to 240 hosts, and to etcd

Copying a file to every machine for each retirement would not be done. Keeping the revoked keys in the host's record would let the thief delete them. So the authority signs the
list, etcd carries it, and each daemon stores it where an etcd on the same machine reads it. The list only grows, so "newer" needs no clock and no counter, and a host can
put it back into an etcd that has lost it. `tandem recover` knows nothing of keys.

The command does not assume that this worked. It mints a key with the revoked serial number, and tries every port. The same trial finds an etcd that was started without the
list, and tells a rotation when it is safe to go on. A refusal by etcd is only a closed connection, so each port is also tried with a good key afterwards.

## What is revoked

A host may have had several keys: one was lost and replaced, or a rotation is under way. A record of every certificate issued would be more state to lose. Instead the serial number is
a hash of the role and of how often it has been revoked. One entry covers every key of that enrolment, under either authority, and the monitor's serial number can be listed before it has a key.
This breaks X.509's rule that an issuer's serial numbers are unique. Renewals broke it already, and neither rustls nor etcd relies on it.

## How a retired host comes back

Before, a retired host rejoined by starting with blank flash. That can't stay: a key that can rejoin can write etcd, and a thief has blank flash too. The options were:

- **Revoke only with a flag.** The default would leave the hole open.
- **Let an operator re-admit the same key.** Every copy of it would be re-admitted too, and the list would no longer only grow.
- **Issue the next key during `retire`.** The folder would then always hold a working key for a host that is meant to be gone.
- **Chosen: `retire` revokes, and `tandem host bundle` issues the next key.** It is the same step as adding any host.

`tandem-lab local` holds the authority, so it plays that operator: it issues a key when it starts a revoked host whose flash is blank. The runbook also used `retire` to give up a
failed device in a machine that stays, and `--keep-key` is for that. `recover --gone` speaks only of flash, so it revokes nothing. Flash is retired before the key is touched, because disks may be waiting.

## The hook, and the record

The hook needs four verbs, each about its own host, and `api/access.rs` allows a host's key just those. That is a guard against mistakes, since the same key can write etcd. Closing that hole
would take a service in front of etcd that judges each compare-and-swap, and even that must let any host claim any disk whose owner it says is dead. What the change does buy is that a
theft can now be ended by revoking one key. Putting the check in front of every route also closed `POST /v1/removals`, which had none.

The record of changes could have been keys in etcd. Any host could erase those, and `recover` runs when etcd is empty. So commands are told to three hosts, whose logs have the proved key and address.
All operators share one key, so the user's name in the log is only what the command claims.
