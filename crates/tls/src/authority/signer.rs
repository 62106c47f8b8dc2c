//! One authority's key, and the things that it signs.

use std::path::Path;
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationList,
    CertificateRevocationListParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams,
};
use time::OffsetDateTime;

use crate::files::read;
use crate::revocation::SUMMARY_ISSUER;
use crate::{Certificate, RevocationList, Role, Serial, TlsError};

pub(super) const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const CA_DAYS: u32 = 20 * 365;

pub(super) struct Signer {
    pub certificate: Certificate,
    issuer: Issuer<'static, KeyPair>,
}

impl Signer {
    /// A new authority. Its name is its own, so that a certificate says which one it is from.
    pub fn generate() -> Result<Self, TlsError> {
        let key = new_key()?;
        let tag: String = key.public_key_raw()[1..9].iter().map(|it| format!("{it:02x}")).collect();
        Self::named(&format!("Tandem cluster authority {tag}"), key)
    }

    fn named(name: &str, key: KeyPair) -> Result<Self, TlsError> {
        let mut params = params(name, Vec::new(), CA_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self::new(parsed(&params.self_signed(&key)?), key)
    }

    /// The authority whose key is at `path`, if its certificate is one of these.
    pub fn read(path: &Path, certificates: &[Certificate]) -> Result<Option<Self>, TlsError> {
        let key = read_key(path)?;
        let certificate = certificates.iter().find(|it| it.public_key == key.public_key_raw());
        certificate.map(|it| Self::new(it.clone(), key)).transpose()
    }

    fn new(certificate: Certificate, key: KeyPair) -> Result<Self, TlsError> {
        Ok(Self { issuer: Issuer::from_ca_cert_der(&certificate.der, key)?, certificate })
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub fn certify(
        &self,
        key: &KeyPair,
        (role, serial, generation): (Role, &Serial, usize),
        addresses: &[String],
        days: u32,
    ) -> Result<Certificate, TlsError> {
        let mut params = params(&role.dns_name(), [&[role.dns_name()], addresses].concat(), days)?;
        params.serial_number = Some(serial.0.clone().into());
        if generation > 0 {
            params.distinguished_name.push(DnType::OrganizationalUnitName, generation.to_string());
        }
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(parsed(&params.signed_by(key, &self.issuer)?))
    }

    pub fn sign_list(&self, serials: &[Serial]) -> Result<RevocationList, TlsError> {
        let pem = self.list_of(serials)?.pem()?;
        Ok(RevocationList::parse(pem.as_bytes()).expect("it has just been made"))
    }

    fn list_of(&self, serials: &[Serial]) -> Result<CertificateRevocationList, TlsError> {
        let now = OffsetDateTime::now_utc();
        let entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.0.clone().into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update: now,
            next_update: now + DAY * CA_DAYS,
            crl_number: (serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(params.signed_by(&self.issuer)?)
    }
}

/// A list of these in DER, signed by a key that nobody trusts. See [`SUMMARY_ISSUER`].
pub(crate) fn summarize(serials: &[Serial]) -> Vec<u8> {
    let sign = || Signer::named(SUMMARY_ISSUER, new_key()?)?.list_of(serials);
    sign().expect("a new key can sign any list").der().to_vec()
}

/// AWS-LC is far faster with P-256 than with P-384, and `status` shakes hands with every host.
pub(super) fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

pub(super) fn read_key(path: &Path) -> Result<KeyPair, TlsError> {
    KeyPair::from_pem(&String::from_utf8_lossy(&read(path)?)).map_err(|it| TlsError::file(path, it))
}

fn parsed(certificate: &rcgen::Certificate) -> Certificate {
    Certificate::parse(certificate.der()).expect("it has just been made")
}

fn params(subject: &str, names: Vec<String>, days: u32) -> Result<CertificateParams, TlsError> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    // A day early, for hosts whose clocks are behind.
    params.not_before = OffsetDateTime::now_utc() - DAY;
    params.not_after = OffsetDateTime::now_utc() + DAY * days;
    Ok(params)
}
