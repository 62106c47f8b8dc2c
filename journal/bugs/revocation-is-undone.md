# An old bundle, or an older copy of the certificates, undid a revocation

## How it showed

1. An old bundle was unpacked on a machine that runs etcd. etcd admitted the revoked key until the daemon put its list back, or for good if no daemon ran there.
2. An older copy of `certs` revoked another host while etcd was down. Running daemons dropped their list for its, and admitted the first key again.

That copy's `host bundle` and `certs check` also knew nothing of the first revocation, even while etcd was up.

Found by the review of eb67427.

## Cause

A bundle had the list at the path that etcd reads. And a daemon chose between two lists, which admits a stolen key if each has one that the other lacks.

## Fix

Lists are only ever merged: in a daemon's memory, in its file, in etcd and in the authority's folder.

- A bundle names its list after what it revokes. The daemon merges it into `keys.crl`, and `tandem certs accept` does so where no daemon runs. No arrangement of files in a tar archive can do without that step, since whatever an old bundle wrote once it writes again.
- A daemon cannot sign a union, so it keeps both signed lists, and passes both on through etcd. etcd reads only a file's first list, and checks no signature on it. So the file then starts with the union, signed by a key that is thrown away, which Tandem itself ignores.
- `host bundle` and `certs check` first learn etcd's lists, and the authority signs their union.
- Ports were tried with the key that was revoked last, which says nothing of another list's keys. Each list now ends in a serial number that is a digest of all the others, and ports are tried with that.
- A copy that learns of a host's revocation cannot know whether the host has come back. It notes that beside the certificate, still tries the host's port, and revokes its next key when asked. Without the note, learning would have turned that command into a repeat that does nothing.

## Test

In `lab/e2e/tests/keys.rs`, `no_bundle_undoes_a_revocation_on_a_machine_that_runs_only_etcd` and `revocations_from_two_copies_of_the_folder_both_spread`. In `crates/tls/tests/roles.rs`, `lists_from_two_copies_of_the_folder_are_both_kept_through_a_restart` and the two tests after it.

## Cost

A machine that runs only etcd needs one more command after each bundle, and etcd admits nobody before the first. A list has two entries for each revocation, and a machine keeps one small file for each list that a bundle has brought. A bundle takes up to 3 s longer while etcd is down.

A bundle from before a rotation still brings the old `ca.crt` back, because a daemon must take up whichever authority root gives it. `certs check` finds that.

## Attack

These ran on the packages' containers, with the daemons as their own user and two guests writing:

- An old bundle was unpacked on a member of etcd after a revocation. `certs check` passed.
- A copy of `certs` from before `rotate switch` revoked a host after it, and then the other copy did. That second revocation named the host's own member of etcd, whose daemon had stopped. After new bundles the rotation finished, and the check passed.
- With `keys.crl` emptied, the daemon does not start, and a bundle no longer mends that. The error says to copy the file, which does.

A forged wrapping of the list [got through](rewrapped-list-shuts-etcd.md), and is now refused.
