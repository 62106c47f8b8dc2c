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

## TLS, revocation lists and forged data in detail

The manual of 0.6.0 leaves these details out.

rustls makes every handshake and derives every key, with AWS-LC's cryptography. Between hosts, Tandem then frames the TLS records
itself (`crates/tls/src/records.rs`), and replaces a key after 2^23 of them. Its tests talk to rustls's own record layer.
On processors that have vector AES but no AVX-512, such as AMD's Milan, those records' AES-128-GCM comes from the ring library, which is twice as fast there.

Until a caller has shown a certificate it gets a few seconds and a place in a short queue. Only its own certificate is examined, and any others that it sends are ignored.
The admin API has a thread of its own, so no caller can delay a host's lease. The monitor's key has eight connections to each host, apart from the admin's and the hosts', and one request in each. Every length is checked
before memory is set aside for it. `lab/e2e/tests/closed_doors.rs` tries unauthorised clients on every port, and garbage,
floods and slow drips on every port and socket of Tandem's own.

- The list travels through etcd. Each daemon checks its signature, stores it in its own `certs/revoked`, and ends that host's connections.
  A host that is down gets it when it next reaches etcd.
- Lists are merged, and never replaced. A bundle brings its list under a name of its own. So neither an old bundle, an older copy of `certs`,
  nor an etcd that was emptied or restored undoes a revocation.
- etcd reads the same file, as its `--client-crl-file`. The monitor's, a control plane's and the test array's certificates are on it from the start, which is what keeps them out of etcd.
  A daemon on the same machine keeps the file current. A machine that runs only etcd needs a new bundle after each revocation, and `tandem certs accept` after each bundle.
- The command then tries every port with a key that only this list refuses. It fails, and names the machine, if any port lets it in. It also fails if etcd has a member that the config lacks, or a peer port that is open.

Tandem does not use etcd's own users and permissions. They are lost with etcd's data, and in etcd 3.4.23 a user with no permissions can still write any key.

Back up the `certs` folder after each revocation and each new key. An older copy learns of revocations from etcd whenever it makes a bundle, revokes or checks.
It does not learn of keys that were made since, so if another copy has revoked a host, this one revokes that host's next key too.
If a copy had itself revoked a host that another has since brought back, revoke it by `tandem host bundle HOST` and then `tandem certs revoke HOST`.
Hosts keep their lists even under an unrelated authority. So if you found one in place of a lost `ca.key`, copy a host's `keys.crl` into its folder before you make bundles.

Data that imitates a record, a summary or a journal frame is never taken for one. That rests on no secret: each of those starts its sectors with two bytes
that no sector of stored data has. A disk's id is no secret either, since any copy of its volume has it.

A write that power cuts short leaves old sectors, whose guest can have given them any CRC. So a record also has a digest with keys of its own. To pass that, the guest would have
to know the disk's id, and foresee the record's epoch, position, commit point and address, and its place on flash. A large write's key depends on the daemon's random incarnation
and its clock in nanoseconds, in place of the position and the commit point.

A volume holds a guest's data as it was written. So when one is added with a smaller size, what looks like an old journal may be its guest's work.
`disk add` takes no impossible number from there, and a copy of a LUN's fence that would spend half of its epochs is refused until the operator zeroes it. A guest's space ends before its own disk's superblock,
so `disk add --recover` looks for a later one on the volume, and refuses if there is one. `tandem recover` does the same if the fence shows that a disk may have grown unnoticed.
