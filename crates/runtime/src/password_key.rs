//! The key under which the ledger stores volumes' passwords. It is kept in the state directory, so that a
//! drive which leaves its host gives none of them away.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Once;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use tandem_log::DiskId;
use tandem_protocol::PasswordCipher;

const FILE: &str = "passwords.key";

type Secret = [u8; 32];

/// Encrypts with AES-256-GCM-SIV, whose nonce is the disk's id. That mode allows a nonce to repeat, and
/// then shows only whether two of a disk's records have the same password.
pub struct PasswordKey {
    key: LessSafeKey,
    /// Why it will not outlast this run.
    trouble: Option<io::Error>,
    warning: Once,
}

impl PasswordKey {
    /// Reads the key, or makes one. No disk needs it to open, so a host that cannot keep one still starts.
    pub fn open(state_dir: Option<&Path>) -> io::Result<Self> {
        let mut fresh = Secret::default();
        getrandom::fill(&mut fresh).map_err(|error| io::Error::other(error.to_string()))?;
        let dir = state_dir.ok_or(io::Error::other("STATE_DIRECTORY is not set"));
        let (secret, trouble) = match dir.and_then(|dir| read_or_store(dir, fresh)) {
            Ok(secret) => (secret, None),
            Err(error) => (fresh, Some(error)),
        };
        let key = UnboundKey::new(&AES_256_GCM_SIV, &secret).expect("it has the right length");
        Ok(Self { key: LessSafeKey::new(key), trouble, warning: Once::new() })
    }
}

/// A file that cannot be read is left alone, since the next start may read it.
fn read_or_store(dir: &Path, fresh: Secret) -> io::Result<Secret> {
    let path = dir.join(FILE);
    match fs::read(&path).map(Secret::try_from) {
        Ok(Ok(secret)) => return Ok(secret),
        Ok(Err(_)) => tracing::warn!(path = %path.display(), "replacing a key that is damaged"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => fs::create_dir_all(dir)?,
        Err(error) => return Err(error),
    }
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(&fresh)?;
    file.sync_all()?;
    File::open(dir)?.sync_all()?;
    Ok(fresh)
}

fn nonce(disk: DiskId) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&disk.0.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl PasswordCipher for PasswordKey {
    fn encrypt(&self, disk: DiskId, password: &str) -> String {
        if let Some(error) = &self.trouble {
            self.warning.call_once(|| {
                tracing::warn!(
                    %error,
                    "cannot keep {FILE} in the state directory: if etcd is lost while this daemon is down, `tandem recover` may ask for CHAP passwords"
                );
            });
        }
        let mut bytes = password.as_bytes().to_vec();
        let sealed = self.key.seal_in_place_append_tag(nonce(disk), Aad::empty(), &mut bytes);
        sealed.expect("only gigabytes are too long");
        URL_SAFE_NO_PAD.encode(bytes)
    }

    fn decrypt(&self, disk: DiskId, ciphertext: &str) -> Option<String> {
        let mut bytes = URL_SAFE_NO_PAD.decode(ciphertext).ok()?;
        let password = self.key.open_in_place(nonce(disk), Aad::empty(), &mut bytes).ok()?;
        String::from_utf8(password.to_vec()).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const DISK: DiskId = DiskId(7);

    #[test]
    fn only_the_same_state_directory_decrypts_and_only_for_the_same_disk() -> io::Result<()> {
        let (own, other) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let stored = PasswordKey::open(Some(own.path()))?.encrypt(DISK, "s3cret@é");
        let again = PasswordKey::open(Some(own.path()))?;
        assert_eq!(again.decrypt(DISK, &stored).as_deref(), Some("s3cret@é"));
        assert_eq!(again.decrypt(DiskId(8), &stored), None);
        assert_eq!(again.decrypt(DISK, &stored[..8]), None);
        assert_eq!(PasswordKey::open(Some(other.path()))?.decrypt(DISK, &stored), None);
        assert_eq!(fs::metadata(own.path().join(FILE))?.permissions().mode() & 0o077, 0);
        Ok(())
    }

    /// Flash outlasts a release, so this ciphertext must always open.
    #[test]
    fn a_stored_password_still_decrypts() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join(FILE), [1; 32])?;
        let key = PasswordKey::open(Some(dir.path()))?;
        assert_eq!(
            key.decrypt(DISK, "wi1Aht7z1v_5tNfKvja9vhGQUOUIcQ8KlLID_kAAybU").as_deref(),
            Some("not-for-the-logs")
        );
        Ok(())
    }

    #[test]
    fn a_damaged_key_is_replaced_for_good() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join(FILE), "")?;
        let stored = PasswordKey::open(Some(dir.path()))?.encrypt(DISK, "s3cret");
        assert!(PasswordKey::open(Some(dir.path()))?.decrypt(DISK, &stored).is_some());
        Ok(())
    }

    #[test]
    fn a_host_that_cannot_keep_a_key_has_a_new_one_in_each_run() -> io::Result<()> {
        let not_a_directory = tempfile::NamedTempFile::new()?;
        for dir in [None, Some(not_a_directory.path())] {
            let key = PasswordKey::open(dir)?;
            let stored = key.encrypt(DISK, "s3cret");
            assert!(key.decrypt(DISK, &stored).is_some());
            assert_eq!(PasswordKey::open(dir)?.decrypt(DISK, &stored), None);
        }
        Ok(())
    }
}
