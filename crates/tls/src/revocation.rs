//! The list of keys that are refused.
//!
//! It is an ordinary X.509 revocation list, so that etcd can read it. etcd refuses every serial
//! number on it, and those of the monitor and the test array are there from the start. Tandem's own
//! ports apply it to hosts only. It only grows, and the authority signs it, so it can travel by way
//! of etcd, which any host can write.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::files::{PUBLIC, replace_file};
use crate::{Certificate, Serial, TlsError};

/// The serial numbers that have been revoked, in that order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevocationList {
    pem: Vec<u8>,
    der: Vec<u8>,
    pub(crate) serials: Vec<Serial>,
}

impl RevocationList {
    /// Where it is in a certificates' folder. It has a folder of its own, which daemons may write.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("revoked/keys.crl")
    }

    /// Reads PEM, without checking the signature.
    pub fn parse(pem: &[u8]) -> Result<Self, String> {
        let der = CertificateRevocationListDer::from_pem_slice(pem).map_err(|it| it.to_string())?;
        let (_, list) = CertificateRevocationList::from_der(&der).map_err(|it| it.to_string())?;
        let serials = list.iter_revoked_certificates().map(|it| Serial(it.raw_serial().to_vec()));
        Ok(Self { pem: pem.to_vec(), der: der.to_vec(), serials: serials.collect() })
    }

    /// The list in `dir`, which is empty if there is no file.
    pub(crate) fn read(dir: &Path) -> Result<Self, TlsError> {
        let path = Self::path(dir);
        match fs::read(&path) {
            Ok(pem) => Self::parse(&pem).map_err(|reason| TlsError::file(&path, reason)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(TlsError::file(&path, error)),
        }
    }

    /// The signed list.
    pub fn pem(&self) -> &[u8] {
        &self.pem
    }

    pub(crate) fn contains(&self, serial: &Serial) -> bool {
        self.serials.contains(serial)
    }

    /// Whether it has all that `other` has.
    pub fn covers(&self, other: &Self) -> bool {
        other.serials.iter().all(|serial| self.contains(serial))
    }

    /// Whether it has all that `other` has, and more.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.covers(other) && !other.covers(self)
    }

    pub(crate) fn is_signed_by(&self, authorities: &[Certificate]) -> bool {
        let Ok((_, list)) = CertificateRevocationList::from_der(&self.der) else { return false };
        let mut parsed = authorities.iter().flat_map(|it| X509Certificate::from_der(&it.der));
        parsed.any(|(_, authority)| list.verify_signature(authority.public_key()).is_ok())
    }

    /// Replaces the list in `dir`, unless that has a serial number which this one lacks. Several
    /// daemons and the authority may share one folder.
    pub(crate) fn store(&self, dir: &Path) -> Result<(), TlsError> {
        let path = Self::path(dir);
        let folder = path.parent().expect("the path has a folder");
        let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder));
        let lock = lock.and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(|source| TlsError::Write { path: folder.to_owned(), source })?;
        match Self::read(dir) {
            Ok(old) if !self.covers(&old) => Ok(()),
            _ => replace_file(&path, &self.pem, PUBLIC),
        }
    }
}
