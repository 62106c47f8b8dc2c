//! What is read from a certificate.

use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::Role;

/// A certificate's serial number.
///
/// It names one *enrolment* of a role. Every certificate that a host is given until it is next
/// revoked has the same one, whichever key and authority it has. So one entry of the revocation
/// list covers them all, and the authority keeps no record of what it has issued.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub(crate) Vec<u8>);

impl Serial {
    /// The serial number of a role that has been revoked `revocations` times.
    pub(crate) fn of(role: Role, revocations: usize) -> Self {
        // Every revocation list that etcd has ever been given has the monitor's number. So a control
        // plane's key and the backups' are barred from etcd even in a cluster that is older than their roles.
        let role = if matches!(role, Role::Control | Role::Backup) { Role::Monitor } else { role };
        Self::hashed(format!("{} {revocations}", role.dns_name()).as_bytes())
    }

    /// What the revocation list has for the backups' key once that has been replaced `generation` times and is
    /// revoked. The key's own number is on every list, to keep it out of etcd.
    pub(crate) fn of_backups(generation: usize) -> Self {
        Self::hashed(format!("{} {generation}", Role::Backup.dns_name()).as_bytes())
    }

    /// One that no key has, and that stands for these, in whatever order they are.
    pub(crate) fn digest(serials: &[Self]) -> Self {
        let mut sorted: Vec<_> = serials.iter().map(|it| &it.0[..]).collect();
        sorted.sort();
        Self::hashed(&sorted.concat())
    }

    fn hashed(name: &[u8]) -> Self {
        let mut bytes = digest(&SHA256, name).as_ref()[..16].to_vec();
        // A positive integer with no leading zero, which DER writes as it is.
        bytes[0] = bytes[0] & 0x3f | 0x40;
        Self(bytes)
    }
}

/// A certificate, with the fields that decide whether it is still good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub(crate) der: CertificateDer<'static>,
    pub(crate) role: Option<Role>,
    pub(crate) serial: Serial,
    /// How many backups' keys were revoked before this one. It is 0 for every other role.
    pub(crate) generation: usize,
    pub(crate) public_key: Vec<u8>,
    pub(crate) expires_at: SystemTime,
    subject: Vec<u8>,
    pub(crate) issuer: Vec<u8>,
}

impl Certificate {
    pub(crate) fn parse(der: &CertificateDer<'_>) -> Result<Self, String> {
        let (_, parsed) = X509Certificate::from_der(der).map_err(|error| error.to_string())?;
        let expiry = parsed.validity().not_after.timestamp().try_into().unwrap_or(0);
        let mut units = parsed.subject().iter_organizational_unit();
        Ok(Self {
            generation: units.find_map(|it| it.as_str().ok()?.parse().ok()).unwrap_or(0),
            der: der.clone().into_owned(),
            role: Role::of_certificate(der),
            serial: Serial(parsed.raw_serial().to_vec()),
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
            expires_at: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry),
            subject: parsed.subject().as_raw().to_vec(),
            issuer: parsed.issuer().as_raw().to_vec(),
        })
    }

    /// Every certificate in a PEM file, of which there is at least one.
    pub(crate) fn parse_all(pem: &[u8]) -> Result<Vec<Self>, String> {
        let parse = |der: Result<_, _>| Self::parse(&der.map_err(|error| format!("{error}"))?);
        let all: Vec<_> =
            CertificateDer::pem_slice_iter(pem).map(parse).collect::<Result<_, _>>()?;
        if all.is_empty() { Err("it holds no certificate".into()) } else { Ok(all) }
    }

    /// Whose it is.
    pub fn role(&self) -> Option<Role> {
        self.role
    }

    /// When it ends.
    pub fn expires_at(&self) -> SystemTime {
        self.expires_at
    }

    /// Compares names, which differ between authorities. The handshake has checked the signature.
    pub(crate) fn is_from(&self, authority: &Self) -> bool {
        self.issuer == authority.subject
    }

    pub(crate) fn to_pem(&self) -> String {
        pem::encode(&pem::Pem::new("CERTIFICATE", self.der.to_vec())).replace('\r', "")
    }
}
