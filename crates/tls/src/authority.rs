//! Issuing certificates.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use time::OffsetDateTime;

use crate::credentials::{provider, read_certificates};
use crate::role::ROLE_DOMAIN;
use crate::{PemPaths, Role, TlsError};

pub(crate) const CA_CERT: &str = "ca.crt";
const CA_KEY: &str = "ca.key";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const CA_DAYS: u32 = 20 * 365;
const LEAF_DAYS: u32 = 5 * 365;
const RENEW_WITHIN_DAYS: u32 = 365;

/// A cluster's certificate authority, kept in a directory. It locks the directory while it lives.
pub struct Authority {
    dir: PathBuf,
    certificates: Vec<CertificateDer<'static>>,
    issuer: Issuer<'static, KeyPair>,
    lock: File,
}

impl Authority {
    /// Opens the authority in `dir`, and makes one if there is none.
    pub fn open(dir: &Path) -> Result<Self, TlsError> {
        let lock = fs::create_dir_all(dir)
            .and_then(|()| File::open(dir))
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|source| TlsError::Write { path: dir.to_owned(), source })?;
        let (cert_path, key_path) = (dir.join(CA_CERT), dir.join(CA_KEY));

        let mut params = params("Tandem cluster authority", Vec::new(), CA_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        if !cert_path.exists() {
            let key = new_key()?;
            write_pair(&lock, (&key_path, &key), (&cert_path, &params.self_signed(&key)?))?;
        }

        let pem = fs::read_to_string(&key_path).map_err(|e| TlsError::file(&key_path, e))?;
        let key = KeyPair::from_pem(&pem).map_err(|e| TlsError::file(&key_path, e))?;
        let certificates = read_certificates(&cert_path)?;
        Ok(Self { dir: dir.to_owned(), certificates, issuer: Issuer::new(params, key), lock })
    }

    /// Makes sure that `role` has a certificate that also covers `addresses`: IP addresses or DNS
    /// names, without ports, for clients such as etcd's and curl that check the address they dial.
    ///
    /// One that is already there is kept, unless it lacks an address or ends within a year.
    pub fn issue(&self, role: Role, addresses: &[String]) -> Result<PemPaths, TlsError> {
        let mut checked = vec![role.server_name()?];
        for address in addresses {
            let is_role = address.to_ascii_lowercase().trim_end_matches('.').ends_with(ROLE_DOMAIN);
            let name = ServerName::try_from(address.clone()).ok().filter(|_| !is_role);
            checked.push(name.ok_or_else(|| TlsError::Name(address.clone()))?);
        }
        let paths = PemPaths::new(&self.dir, role);
        if paths.key.exists() && self.is_current(&paths.cert, &checked) {
            return Ok(paths);
        }

        let names = [&[role.dns_name()], addresses].concat();
        let mut params = params(&role.dns_name(), names, LEAF_DAYS)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // Keeping the key means that a crash between the two files leaves a matching pair.
        let old_key = fs::read_to_string(&paths.key).ok().and_then(|k| KeyPair::from_pem(&k).ok());
        let key = old_key.map_or_else(new_key, Ok)?;
        if !paths.key.exists() {
            // It certifies the key that was lost.
            let _ = fs::remove_file(&paths.cert);
        }
        let certificate = params.signed_by(&key, &self.issuer)?;
        write_pair(&self.lock, (&paths.key, &key), (&paths.cert, &certificate))?;
        Ok(paths)
    }

    fn is_current(&self, path: &Path, names: &[ServerName<'_>]) -> bool {
        let chain = read_certificates(path).unwrap_or_default();
        let Some(Ok(leaf)) = chain.first().map(webpki::EndEntityCert::try_from) else {
            return false;
        };
        let anchors: Vec<_> =
            self.certificates.iter().flat_map(webpki::anchor_from_trusted_cert).collect();
        let later = Duration::from_secs(UnixTime::now().as_secs()) + DAY * RENEW_WITHIN_DAYS;
        let algorithms = provider().signature_verification_algorithms;
        let (later, usage) = (UnixTime::since_unix_epoch(later), webpki::KeyUsage::server_auth());
        leaf.verify_for_usage(algorithms.all, &anchors, &[], later, usage, None, None).is_ok()
            && names.iter().all(|name| leaf.verify_is_valid_for_subject_name(name).is_ok())
    }
}

/// ring has assembly for P-256 but not for P-384, the default, and `status` shakes hands with
/// every host.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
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

/// The certificate goes last, so that its presence vouches for the key.
fn write_pair(
    dir: &File,
    (key_path, key): (&Path, &KeyPair),
    (cert_path, cert): (&Path, &rcgen::Certificate),
) -> Result<(), TlsError> {
    for (path, pem, mode) in
        [(key_path, key.serialize_pem(), 0o600), (cert_path, cert.pem(), 0o644)]
    {
        replace_file(path, &pem, mode)
            .map_err(|source| TlsError::Write { path: path.to_owned(), source })?;
    }
    dir.sync_all().map_err(|source| TlsError::Write { path: cert_path.to_owned(), source })
}

fn replace_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
    file.write_all(text.as_bytes())?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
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
            let name = Role::Admin.dns_name();
            let key = KeyPair::from_pem(&fs::read_to_string(&paths.key).unwrap()).unwrap();
            let aged = params(&name, vec![name.clone()], days_left).unwrap();
            let aged = aged.signed_by(&key, &authority.issuer).unwrap().pem();
            fs::write(&paths.cert, &aged).unwrap();

            authority.issue(Role::Admin, &[]).unwrap();
            assert_eq!(fs::read_to_string(&paths.cert).unwrap() != aged, renewed, "{days_left}");
        }
    }
}
