//! Issuing certificates, and revoking them.

mod rotation;
mod signer;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use tandem_log::HostId;

pub use self::rotation::{Rotation, Trial};
pub(crate) use self::signer::summarize;
use self::signer::{DAY, Signer, new_key, read_key};
use crate::credentials::Contents;
use crate::files::{PUBLIC, SECRET, lock_folder, read, read_certificates, replace_file};
use crate::role::ROLE_DOMAIN;
use crate::{Certificate, Credentials, PemPaths, RevocationList, Role, Serial, TlsError};

/// The certificates of the authorities that are trusted: one, or two during a rotation.
pub(crate) const CA_CERT: &str = "ca.crt";
/// The key of the one that signs.
const CA_KEY: &str = "ca.key";
/// The key of an authority that is being founded, until its certificate has been stored.
const FIRST_KEY: &str = "ca.key.new";
/// The extension of an empty file beside a certificate that another copy of the folder has revoked.
const REVOKED_ELSEWHERE: &str = "revoked-elsewhere";

/// A fleet's bundles may be made all at once, and each takes its turn.
const LOCK_PATIENCE: Duration = Duration::from_secs(120);

const LEAF_DAYS: u32 = 5 * 365;
const RENEW_WITHIN_DAYS: u32 = 365;
/// These are on every revocation list, which keeps them out of etcd.
const BARRED_FROM_ETCD: [Role; 2] = [Role::Monitor, Role::Array];

/// A cluster's certificate authority, kept in a directory. It locks the directory while it lives.
pub struct Authority {
    dir: PathBuf,
    trusted: Vec<Certificate>,
    signer: Signer,
    revoked: RevocationList,
    _lock: File,
}

impl Authority {
    /// Whether `dir` holds nothing of any authority's: no key, certificate or revocation list.
    pub fn is_blank(dir: &Path) -> bool {
        let mut files = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
        !files.any(|path| path.extension().is_some_and(|it| it == "key" || it == "crt"))
            && !RevocationList::path(dir).exists()
    }

    /// Opens the authority in `dir`, and founds one if that is [blank](Self::is_blank).
    pub fn open(dir: &Path) -> Result<Self, TlsError> {
        let [cert_path, key_path, first_key] = [CA_CERT, CA_KEY, FIRST_KEY].map(|it| dir.join(it));
        // Most users of a host could not even take the lock.
        if !Self::is_blank(dir) && !first_key.exists() && !key_path.exists() {
            return Err(TlsError::NoAuthority(key_path));
        }
        let lock = lock_folder(dir, LOCK_PATIENCE)?;
        // ca.key comes last, so one that is there is never a leftover, and is never replaced.
        if Self::is_blank(dir) {
            let signer = Signer::generate()?;
            write_pair((&first_key, signer.key_pem()), (&cert_path, &signer.certificate))?;
        }
        if !key_path.exists() {
            replace_file(&key_path, &read(&first_key)?, SECRET)?;
            fs::remove_file(first_key).ok();
        }
        if !cert_path.exists() {
            let reason = "ca.key is here without it (every host has it too)";
            return Err(TlsError::file(&cert_path, reason));
        }
        let trusted = read_certificates(&cert_path)?;
        let signer = Signer::read(&key_path, &trusted)?
            .ok_or_else(|| TlsError::file(&key_path, "it does not belong to ca.crt"))?;
        let revoked = RevocationList::read(dir, &trusted)?;
        let mut authority = Self { dir: dir.to_owned(), trusted, signer, revoked, _lock: lock };
        authority.add_to_list(BARRED_FROM_ETCD.map(|role| Serial::of(role, 0)))?;
        Ok(authority)
    }

    /// Makes sure that `role` has a certificate that also covers `addresses`: IP addresses or DNS
    /// names, without ports, for clients such as etcd's and curl that check the address they dial.
    ///
    /// One that is already there is kept, unless it lacks an address or ends within a year. One that
    /// has been revoked, or is another authority's, is replaced together with its key.
    pub fn issue(&self, role: Role, addresses: &[String]) -> Result<PemPaths, TlsError> {
        let mut names = vec![role.server_name()?];
        for address in addresses {
            let is_role = address.to_ascii_lowercase().trim_end_matches('.').ends_with(ROLE_DOMAIN);
            let name = ServerName::try_from(address.clone()).ok().filter(|_| !is_role);
            names.push(name.ok_or_else(|| TlsError::Name(address.clone()))?);
        }
        let (paths, serial) = (PemPaths::new(&self.dir, role), self.serial_for(role));
        let generation = if role == Role::Backup { self.backups_generation() } else { 0 };
        let old = self.issued(role).filter(|it| {
            it.serial == serial
                && it.generation == generation
                && it.is_from(&self.signer.certificate)
        });
        let kept = old.zip(read_key(&paths.key).ok());
        // Keeping the key means that a crash between the two files leaves a matching pair.
        let key = match kept.filter(|(old, key)| old.public_key == key.public_key_raw()) {
            Some((old, _)) if is_current(&old, &names) => return Ok(paths),
            Some((_, key)) => key,
            None => new_key()?,
        };
        let certificate =
            self.signer.certify(&key, (role, &serial, generation), addresses, LEAF_DAYS)?;
        write_pair((&paths.key, key.serialize_pem()), (&paths.cert, &certificate))?;
        Ok(paths)
    }

    /// Takes in as much of the `published` list as is authentic. This folder may have been restored
    /// from a backup, or be one of two copies.
    pub fn learn(&mut self, published: &RevocationList) -> Result<(), TlsError> {
        let published = published.signed_by(&self.trusted);
        let files = fs::read_dir(&self.dir).into_iter().flatten().flatten().map(|it| it.path());
        for path in files.filter(|it| it.extension().is_some_and(|it| it == "crt")) {
            let is_news = |it: &Certificate| {
                published.contains(&it.serial) && !self.revoked.contains(&it.serial)
            };
            if read_certificates(&path).is_ok_and(|it| it.iter().any(is_news)) {
                replace_file(&path.with_extension(REVOKED_ELSEWHERE), b"", PUBLIC)?;
            }
        }
        self.revoked = self.revoked.clone().merged(&published, &self.trusted);
        self.add_to_list([])
    }

    /// Revokes every certificate that `host` has been given, and replaces the backups' key, which it may have had.
    ///
    /// It first [learns](Self::learn) the `published` list. A revocation of `host` that was made
    /// elsewhere may have been followed by a new key, which is then the one to revoke.
    pub fn revoke(&mut self, host: HostId, published: &RevocationList) -> Result<(), TlsError> {
        self.learn(published)?;
        if self.is_revoked(host) && !self.may_have_returned(host) {
            // Release 0.6 revoked a host without the backups' key.
            self.add_to_list([Serial::of_backups(0)])?;
        } else {
            let role = Role::Host(host);
            // One that release 0.2 issued has a serial number of another kind.
            let last_issued = self.issued(role).map(|certificate| certificate.serial);
            let present = [self.serial_for(role), Serial::of_backups(self.backups_generation())];
            self.add_to_list(present.into_iter().chain(last_issued))?;
            fs::remove_file(self.note_of(host)).ok();
        }
        self.issue(Role::Backup, &[]).map(drop)
    }

    fn backups_generation(&self) -> usize {
        (0..)
            .find(|it| !self.revoked.contains(&Serial::of_backups(*it)))
            .expect("the list is finite")
    }

    /// Whether another copy of this folder revoked `host`, and so may have given it a new key.
    pub fn may_have_returned(&self, host: HostId) -> bool {
        self.is_revoked(host) && self.note_of(host).exists()
    }

    fn note_of(&self, host: HostId) -> PathBuf {
        PemPaths::new(&self.dir, Role::Host(host)).cert.with_extension(REVOKED_ELSEWHERE)
    }

    /// Whether the last certificate that `host` was given has been revoked.
    pub fn is_revoked(&self, host: HostId) -> bool {
        self.issued(Role::Host(host)).is_some_and(|it| self.revoked.contains(&it.serial))
    }

    /// The signed list.
    pub fn revocations(&self) -> &RevocationList {
        &self.revoked
    }

    fn add_to_list(&mut self, more: impl IntoIterator<Item = Serial>) -> Result<(), TlsError> {
        let mut serials = self.revoked.serials();
        for serial in more {
            if !serials.contains(&serial) {
                serials.push(serial);
            }
        }
        // Ports are tried with the last serial number alone, so that must stand for all the others.
        if let [others @ .., last] = &serials[..]
            && serials.len() > BARRED_FROM_ETCD.len()
            && *last != Serial::digest(others)
        {
            serials.push(Serial::digest(&serials));
        }
        let signer = std::slice::from_ref(&self.signer.certificate);
        if self.revoked.is_divided() || serials != self.revoked.signed_by(signer).serials() {
            self.revoked = self.signer.sign_list(&serials)?;
        }
        self.revoked.store(&self.dir, signer)
    }

    fn serial_for(&self, role: Role) -> Serial {
        let is_free = |it: &Serial| !matches!(role, Role::Host(_)) || !self.revoked.contains(it);
        (0..).map(|count| Serial::of(role, count)).find(is_free).expect("the list is finite")
    }

    fn issued(&self, role: Role) -> Option<Certificate> {
        read_certificates(&PemPaths::new(&self.dir, role).cert).ok()?.into_iter().next()
    }

    /// Credentials that exist only in memory.
    fn mint(
        &self,
        signer: &Signer,
        role: Role,
        serial: &Serial,
        machines: &[String],
    ) -> Result<Credentials, TlsError> {
        let key = new_key()?;
        let contents = Contents {
            authorities: self.trusted.clone(),
            own: signer.certify(&key, (role, serial, 0), machines, 1)?,
            key: PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
            revoked: RevocationList::default(),
        };
        Credentials::new(&self.dir, role, contents)
    }
}

fn is_current(certificate: &Certificate, names: &[ServerName<'_>]) -> bool {
    let Ok(leaf) = webpki::EndEntityCert::try_from(&certificate.der) else { return false };
    certificate.expires_at > SystemTime::now() + DAY * RENEW_WITHIN_DAYS
        && names.iter().all(|name| leaf.verify_is_valid_for_subject_name(name).is_ok())
}

/// The certificate goes last, so that its presence vouches for the key.
fn write_pair(
    (key_path, key_pem): (&Path, String),
    (cert_path, certificate): (&Path, &Certificate),
) -> Result<(), TlsError> {
    replace_file(key_path, key_pem.as_bytes(), SECRET)?;
    replace_file(cert_path, certificate.to_pem().as_bytes(), PUBLIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_renewed_only_in_its_last_year() {
        for (days_left, renewed) in [(360, true), (370, false)] {
            let dir = tempfile::tempdir().unwrap();
            let authority = Authority::open(dir.path()).unwrap();
            let paths = authority.issue(Role::Admin, &[]).unwrap();
            let (key, serial) = (read_key(&paths.key).unwrap(), Serial::of(Role::Admin, 0));
            let aged = authority.signer.certify(&key, (Role::Admin, &serial, 0), &[], days_left);
            let aged = aged.unwrap().to_pem();
            fs::write(&paths.cert, &aged).unwrap();

            authority.issue(Role::Admin, &[]).unwrap();
            assert_eq!(fs::read_to_string(&paths.cert).unwrap() != aged, renewed, "{days_left}");
        }
    }
}
