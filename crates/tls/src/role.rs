//! Who a certificate belongs to.

use std::fmt;

use rustls::pki_types::{CertificateDer, ServerName};
use tandem_log::HostId;

use crate::TlsError;

/// Names under this domain are roles, never addresses.
pub(crate) const ROLE_DOMAIN: &str = ".tandem";

/// What the holder of a certificate is.
///
/// The role is the certificate's one DNS name under `.tandem`. Hosts have a subdomain of their
/// own, so a host called `admin` is still only a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// A host's daemon.
    Host(HostId),
    /// The test array.
    Array,
    /// A member of etcd, towards its clients and its peers.
    Etcd,
    /// An operator, or a tool that acts for one.
    Admin,
    /// Prometheus, or another tool that may read hosts' figures but not command them.
    Monitor,
    /// A cloud's control plane, which may manage disks through the admin API.
    Control,
    /// A backup job, which may make and release checkpoints through the admin API.
    Backup,
}

impl Role {
    /// The role that a certificate claims.
    pub(crate) fn of_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let leaf = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut roles = leaf.valid_dns_names().filter_map(|name| name.strip_suffix(ROLE_DOMAIN));
        match (roles.next()?, roles.next()) {
            (_, Some(_)) => None,
            ("array", _) => Some(Self::Array),
            ("etcd", _) => Some(Self::Etcd),
            ("admin", _) => Some(Self::Admin),
            ("monitor", _) => Some(Self::Monitor),
            ("control", _) => Some(Self::Control),
            ("backup", _) => Some(Self::Backup),
            (name, _) => name.strip_suffix(".host")?.parse().ok().map(Self::Host),
        }
    }

    /// The name in this role's certificate, such as `h1.host.tandem`.
    pub fn dns_name(self) -> String {
        match self {
            Self::Host(host) => format!("{host}.host{ROLE_DOMAIN}"),
            _ => format!("{self}{ROLE_DOMAIN}"),
        }
    }

    /// The name that a client asks for, so that no other role can answer.
    pub fn server_name(self) -> Result<ServerName<'static>, TlsError> {
        ServerName::try_from(self.dns_name()).map_err(|_| TlsError::Name(self.dns_name()))
    }

    pub(crate) fn file_stem(self) -> String {
        self.to_string().replace(' ', "-")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(host) => write!(f, "host {host}"),
            Self::Array => f.write_str("array"),
            Self::Etcd => f.write_str("etcd"),
            Self::Admin => f.write_str("admin"),
            Self::Monitor => f.write_str("monitor"),
            Self::Control => f.write_str("control"),
            Self::Backup => f.write_str("backup"),
        }
    }
}
