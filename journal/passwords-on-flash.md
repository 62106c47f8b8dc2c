# Passwords on flash

## The problem

A drive that dies cannot be erased, and goes back to its vendor. Its ledger had the CHAP password of every disk that its host had seen, and earlier passwords too.

The ledger is the only way by which one of Tandem's secrets reaches flash, and the password in an iSCSI URI is the only secret in an entry. A Ceph URI names a configuration file and a user.
The array journal's superblock and a tombstone leave the URI out. The reasons for which a disk is stopped print a URI without its login. TLS keys are files.

## The options

| option | verdict |
| --- | --- |
| Leave the password out of the ledger. | Every loss of etcd would then need a `disk add` for each disk. Under OpenStack each volume has a secret of its own. |
| Keep passwords in a file in the state directory. | That file must be durable before each frame that depends on it, so a slow root disk would hold up takeovers. |
| Derive a key from the host's TLS key. | A renewal, a revocation or a new authority would strand the passwords, and `tls = false` has no key. |
| Keep one key for the cluster in etcd. | It would be lost exactly when it is needed. |
| Encrypt whole frames. | A lost key would lose the ledger, and with it the evidence that etcd has gone back in time. |
| **Encrypt only the password, under a random key in the state directory.** | Chosen. A lost key loses only passwords, which etcd, other hosts and the operator have too. |

Only the last was built, so the others have no numbers.

## The design

From format 4 on, a record's URI reads `iscsi://USER%{encrypted}CIPHERTEXT@…`. The cipher is AES-256-GCM-SIV, with the disk's id as its nonce.
Random nonces with plain GCM were the first idea. But a busy ledger encodes a record at each change, and would in time use up the 2^32 messages that those allow.
A password of 16 bytes grows by 38, in a record of about 1 KiB. The ciphertext shows a password's length.

The protocol has only the trait `PasswordCipher`. The simulator gives it none, so its runs are unchanged: seeds 0 to 39 have the same fingerprint before and after.
It therefore tests none of this. Unit tests cut the power at each write of an erasure instead.

A host that cannot decrypt a password keeps the ciphertext in its place, and writes that back. Four things allow for such an entry:

- It equals etcd's entry of the same revision, whatever the password there. Otherwise a reinstalled host would halt etcd.
- The ledger takes that same revision again, and so has the password under its new key. That happens only for the disks that the host follows, so not for detached ones.
- An operation of the admin API compares digests of URIs, and accepts the digest of one without its password.
- A recovery takes the latest password for the same user from any other ledger, or from etcd. If there is none, the disk stays stopped, even with `--accept-loss`. The plan then says to repeat its `disk add`, which already gave a stopped disk a new password.

A daemon that cannot keep a key, as when it has no `STATE_DIRECTORY`, uses a new one in each run and logs a warning. It never falls back on clear text.

A wrong guess: that the shards hear of the format before they write their first frame. That event is background work, and the ledger's task is not. So the driver hands over the format with the key.

## Erasing the clear copies

Zeroing old frames had been put off for two reasons: a late write of zeros could erase a later frame, and a start falls back on old frames.

Zeros therefore go out only as the first part of a frame's write, 64 KiB at a time. A drive has one such write in flight, so no later frame can overtake them.
They never touch a physical sector between the newest durable snapshot and the last frame, and none are sent after a start or a failure until a frame has succeeded.
When only needed bytes are left, the next frame is a snapshot in the other half. An erasure also ends with a snapshot, so that there is again an earlier one to fall back on.

Nothing is stored about an erasure. A start searches the ledger's bytes for a URI with a clear password, and if it finds one, erases every block that was ever written.
That covers a host that was down at the commit, a crash in the middle, and a drive that returns later. A host whose disks have no password erases nothing, unless a start finds an iSCSI URI that is cut short.

Padding each of two snapshots with zeros to the end of its half would have been simpler. But one sector that takes no write would then fail the ledger for good.
As it is, a failed write of zeros ends that drive's erasure until the next start, with an error in the log, because each failure counts against the drive.

## What is left

- A start misses a password if the only one left is in the remains of a frame whose `iscsi://` has been overwritten.
- Zeros do not reach a drive's spare cells, nor a file system's snapshots. Only a new password on the SAN makes those copies useless.
- If flash is a file on the same drive as the state directory, that drive has the key too. The same goes for etcd's data, which has the passwords in the clear.
- Earlier passwords stay in old frames, encrypted.

## Tests

`lab/e2e/tests/passwords.rs` searches the flash, and takes the keys from one host and from all, with and without a loss of etcd. `upgrade.rs` has 0.5.0 write two passwords and recover from this release's ledgers, and then commits with one host down.
