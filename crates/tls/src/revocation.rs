//! The list of keys that are refused.
//!
//! It is an ordinary X.509 revocation list, so that etcd can read it. etcd refuses every serial
//! number on it, and those of the monitor and the test array are there from the start. Tandem's own
//! ports apply it only to hosts and to the backups' key. The authority signs it, so it can travel by
//! way of etcd, which any host can write.
//!
//! One list never takes the place of another: the two are merged. Nearly always one of them has all
//! that the other has. But two copies of the authority's folder can each revoke a key, and both
//! lists are then kept until the authority has signed their union.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::authority::{CA_CERT, summarize};
use crate::files::{PUBLIC, lock_folder, read, read_certificates, replace_file};
use crate::{Certificate, Serial, TlsError};

/// The issuer of the union that goes before several lists, because etcd reads only a file's first.
/// etcd checks no signature on it, and Tandem passes over it.
pub(crate) const SUMMARY_ISSUER: &str = "Tandem summary of the lists below";
/// How the name of a list that came in a bundle begins.
const BUNDLED: &str = "bundled-";
/// Bounds the signatures that a writer of etcd can make a host check.
const MOST_PUBLISHED_PARTS: usize = 64;
/// Another writer holds the lock for one write and its flush. A daemon that gives up tries again.
const LOCK_PATIENCE: Duration = Duration::from_secs(10);

/// The serial numbers that have been revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevocationList {
    parts: Vec<Part>,
}

/// One list, as an authority signed it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    der: Vec<u8>,
    in_order: Vec<Serial>,
    serials: BTreeSet<Serial>,
}

impl Part {
    fn is_signed_by(&self, authorities: &[Certificate]) -> bool {
        // The signature does not cover its own wrapping, and etcd admits nobody unless that is strict DER.
        if webpki::BorrowedCertRevocationList::from_der(&self.der).is_err() {
            return false;
        }
        let Ok((_, list)) = CertificateRevocationList::from_der(&self.der) else { return false };
        let mut parsed = authorities.iter().flat_map(|it| X509Certificate::from_der(&it.der));
        parsed.any(|(_, authority)| list.verify_signature(authority.public_key()).is_ok())
    }
}

impl RevocationList {
    /// Where it is in a certificates' folder. It has a folder of its own, which daemons may write.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("revoked/keys.crl")
    }

    /// Where a bundle puts this list. The name depends on what it revokes, so no bundle writes over
    /// the list that etcd reads, or over another that has yet to be merged into it.
    pub fn bundled_path(&self, dir: &Path) -> PathBuf {
        let digest = Serial::digest(&self.serials());
        let tag: String = digest.0[8..].iter().map(|it| format!("{it:02x}")).collect();
        Self::path(dir).with_file_name(format!("{BUNDLED}{tag}.crl"))
    }

    /// Reads PEM, without checking any signature.
    pub fn parse(pem: &[u8]) -> Result<Self, String> {
        let mut parts = Vec::new();
        for der in CertificateRevocationListDer::pem_slice_iter(pem) {
            let der = der.map_err(|it| it.to_string())?;
            let (_, list) =
                CertificateRevocationList::from_der(&der).map_err(|it| it.to_string())?;
            if list.issuer().iter_common_name().any(|it| it.as_slice() == SUMMARY_ISSUER.as_bytes())
            {
                continue;
            }
            let revoked = list.iter_revoked_certificates();
            let in_order: Vec<_> = revoked.map(|it| Serial(it.raw_serial().to_vec())).collect();
            let serials = in_order.iter().cloned().collect();
            parts.push(Part { der: der.to_vec(), in_order, serials });
        }
        if parts.is_empty() {
            Err("it holds no revocation list".into())
        } else {
            Ok(Self { parts })
        }
    }

    /// The list that etcd reads in `dir`, which is empty if there is no file.
    fn read_stored(dir: &Path) -> Result<Self, TlsError> {
        let path = Self::path(dir);
        match fs::read(&path) {
            Ok(pem) => Self::parse(&pem).map_err(|reason| TlsError::file(&path, reason)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(TlsError::file(&path, error)),
        }
    }

    /// That list, and all that bundles have brought. One that is half unpacked is passed over.
    pub(crate) fn read(dir: &Path, trusted: &[Certificate]) -> Result<Self, TlsError> {
        let lists = Self::read_bundled(dir).flatten();
        Ok(lists.fold(Self::read_stored(dir)?, |all, list| all.merged(&list, trusted)))
    }

    fn read_bundled(dir: &Path) -> impl Iterator<Item = Result<Self, TlsError>> {
        let files =
            fs::read_dir(Self::path(dir).with_file_name("")).into_iter().flatten().flatten();
        let bundled = files.filter(|it| it.file_name().to_string_lossy().starts_with(BUNDLED));
        bundled.map(|file| {
            let path = file.path();
            Self::parse(&read(&path)?).map_err(|reason| {
                TlsError::file(&path, format!("{reason}; delete it, and unpack the bundle again"))
            })
        })
    }

    /// The signed list or lists, in a form that etcd can read.
    pub fn pem(&self) -> Vec<u8> {
        let summary = (self.parts.len() > 1).then(|| summarize(&self.serials()));
        let lists = summary.into_iter().chain(self.parts.iter().map(|it| it.der.clone()));
        let blocks = lists.map(|der| pem::encode(&pem::Pem::new("X509 CRL", der)));
        blocks.collect::<String>().replace('\r', "").into()
    }

    /// Each once, in the order of their revocation.
    pub(crate) fn serials(&self) -> Vec<Serial> {
        let mut seen = BTreeSet::new();
        let all = self.parts.iter().flat_map(|it| &it.in_order);
        all.filter(|serial| seen.insert(*serial)).cloned().collect()
    }

    pub(crate) fn contains(&self, serial: &Serial) -> bool {
        self.parts.iter().any(|it| it.serials.contains(serial))
    }

    /// Whether it has all that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        other.parts.iter().flat_map(|it| &it.serials).all(|serial| self.contains(serial))
    }

    /// Whether it is made of lists of which none has all the keys.
    pub(crate) fn is_divided(&self) -> bool {
        self.parts.len() > 1
    }

    /// As much of it as one of `authorities` has signed.
    pub(crate) fn signed_by(&self, authorities: &[Certificate]) -> Self {
        let parts = self.parts.iter().take(MOST_PUBLISHED_PARTS);
        Self { parts: parts.filter(|it| it.is_signed_by(authorities)).cloned().collect() }
    }

    /// All that either has. Of two lists with the same keys, this one's stays, unless only the other's
    /// is from a `trusted` authority, as after a rotation.
    pub(crate) fn merged(mut self, other: &Self, trusted: &[Certificate]) -> Self {
        for new in &other.parts {
            let is_as_good = |old: &Part| {
                let is_outdated = || !old.is_signed_by(trusted) && new.is_signed_by(trusted);
                old.serials.is_superset(&new.serials)
                    && (old == new || old.serials != new.serials || !is_outdated())
            };
            if !self.parts.iter().any(is_as_good) {
                self.parts.retain(|old| !new.serials.is_superset(&old.serials));
                self.parts.push(new.clone());
            }
        }
        self.parts.sort();
        self
    }

    /// Merges it into the list that etcd reads in `dir`. Several daemons and the authority may share
    /// one folder.
    pub(crate) fn store(&self, dir: &Path, trusted: &[Certificate]) -> Result<(), TlsError> {
        let change = || {
            let old = Self::read_stored(dir).unwrap_or_default();
            Some(old.clone().merged(self, trusted)).filter(|new| *new != old)
        };
        if change().is_none() {
            return Ok(());
        }
        let path = Self::path(dir);
        let folder = path.parent().expect("the path has a folder");
        let _lock = lock_folder(folder, LOCK_PATIENCE)?;
        change().map_or(Ok(()), |new| replace_file(&path, &new.pem(), PUBLIC))
    }

    /// Merges the lists that bundles have brought to `dir` into the one that etcd reads, as a daemon
    /// does by itself. If one cannot be read, it merges the others and then fails.
    pub fn accept_bundled(dir: &Path) -> Result<(), TlsError> {
        let trusted = read_certificates(&dir.join(CA_CERT))?;
        let list = Self::read(dir, &trusted)?;
        if list.parts.is_empty() {
            return Err(TlsError::file(&Self::path(dir), "no bundle has brought a list"));
        }
        list.store(dir, &trusted)?;
        Self::read_bundled(dir).try_for_each(|it| it.map(drop))
    }
}
