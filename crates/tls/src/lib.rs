//! A cluster's certificates, and the TLS settings of every port.
//!
//! One [`Authority`] signs one certificate for each [`Role`]. A process loads its own as
//! [`Credentials`], and both ends of every connection must show one.
//!
//! ```text
//! ca.crt  ca.key          the authority; only the machine that issues needs ca.key
//! revoked/keys.crl        the keys that are refused
//! host-h1.crt  .key       h1.host.tandem
//! array.crt  .key         array.tandem
//! etcd.crt  .key          etcd.tandem
//! admin.crt  .key         admin.tandem
//! monitor.crt  .key       monitor.tandem
//! control.crt  .key       control.tandem
//! backup.crt  .key        backup.tandem
//! ```

mod any_server;
mod authority;
mod certificate;
mod credentials;
mod files;
mod handshake;
mod records;
mod revocation;
mod role;
mod stream;
mod verifier;

use std::io;
use std::path::{Path, PathBuf};

pub use authority::{Authority, Rotation, Trial};
pub use certificate::{Certificate, Serial};
pub use credentials::{Changes, Credentials, install_provider};
pub use records::{MAX_RECORD_BYTES, Opened, RecordError, Session};
pub use revocation::RevocationList;
pub use role::Role;
pub use stream::{
    Knock, Stream, avoid_pacing, dial, dial_and_identify, is_open_to, knock, prepare_socket,
    root_cause, shows_certificate,
};

/// The `--cipher-suites` that leave etcd only TLS 1.3.
///
/// That setting governs only earlier versions, and this suite needs an RSA certificate, which the
/// authority never issues. etcd 3.4.23 lacks `--tls-min-version`, and those that have it refuse the
/// two together. etcd does not start with a list that lacks both this suite and its ECDSA twin.
pub const ETCD_CIPHER_SUITES: &str = "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256";

/// Why certificates could not be made or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TlsError {
    #[error("cannot use {}: {reason}; copy it from where the certificates were issued", path.display())]
    File { path: PathBuf, reason: String },
    #[error("there is no {}: run this on the machine that has the authority's key", .0.display())]
    NoAuthority(PathBuf),
    #[error("cannot write {}: {source}", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("{} is not a certificate for {expected}; issue one for it", path.display())]
    WrongRole { path: PathBuf, expected: Role },
    #[error("{0:?} cannot go in a certificate: use an IP address or a DNS name outside .tandem")]
    Name(String),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("cannot set up TLS: {0}; check that the key and the certificate belong together")]
    Config(#[from] rustls::Error),
}

impl TlsError {
    fn file(path: &Path, reason: impl ToString) -> Self {
        Self::File { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Where a role's PEM files are, for programs such as etcd, curl and Prometheus.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PemPaths {
    /// The authority's certificate.
    pub ca: PathBuf,
    /// The role's certificate.
    pub cert: PathBuf,
    /// The role's private key.
    pub key: PathBuf,
}

impl PemPaths {
    /// The files of `role` in `dir`, whether or not they exist.
    pub fn new(dir: &Path, role: Role) -> Self {
        let stem = role.file_stem();
        Self {
            ca: dir.join(authority::CA_CERT),
            cert: dir.join(format!("{stem}.crt")),
            key: dir.join(format!("{stem}.key")),
        }
    }
}
