//! Which certificates a cluster needs, and which of them this machine has.

use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;
use tandem_tls::{Authority, Credentials, PemPaths, Role, TlsError, Trial, shows_certificate};
use tokio::time::timeout;

use crate::Config;
use crate::config::ConfigError;
use crate::error::Result;

/// How long a port has to answer a question that is asked in passing.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

impl Config {
    /// Opens the cluster's authority.
    pub fn authority(&self) -> Result<Authority> {
        if self.tls && Authority::is_blank(&self.certs) {
            return Err(TlsError::NoAuthority(self.certs.join("ca.key")).into());
        }
        self.open_or_found_authority()
    }

    /// The same, but founds one if this machine has no certificates at all.
    pub fn open_or_found_authority(&self) -> Result<Authority> {
        if !self.tls {
            return Err(ConfigError::NoTls.into());
        }
        Ok(Authority::open(&self.certs)?)
    }

    /// Gives the authority's folder the revocations that etcd has, if etcd answers. If each had some
    /// that the other lacked, etcd gets their union.
    pub async fn learn_revocations(&self) -> Result<()> {
        let registry = self.registry(self.authority()?.trial_key(Trial::Admin)?);
        let Ok(Ok(published)) = timeout(PROBE_TIMEOUT, registry.revocations()).await else {
            return Ok(());
        };
        let (before, after) = {
            let mut authority = self.authority()?;
            let before = authority.revocations().clone();
            authority.learn(&published.list)?;
            (before, authority.revocations().clone())
        };
        if after != before && !published.list.covers(&after) {
            // If this fails, the next bundle or revocation carries it.
            timeout(PROBE_TIMEOUT, registry.publish(&after, &published)).await.ok();
        }
        Ok(())
    }

    /// A port of the config that has a certificate already, and so shows that there is an authority.
    pub async fn port_with_certificate(&self) -> Option<(Role, &str)> {
        let hosts = self.hosts.iter().map(|(host, it)| (Role::Host(*host), it.admin.as_str()));
        let ask = async |(role, address)| {
            let shows = timeout(PROBE_TIMEOUT, shows_certificate(address, role)).await;
            (shows == Ok(true)).then_some((role, address))
        };
        join_all(self.services().chain(hosts).map(ask)).await.into_iter().flatten().next()
    }

    /// The members of etcd and the test array, each with its `HOST:PORT`.
    pub fn services(&self) -> impl Iterator<Item = (Role, &str)> {
        let array = self.array.iter().map(|array| (Role::Array, array.address.as_str()));
        self.etcd.addresses().map(|address| (Role::Etcd, address)).chain(array)
    }

    /// Makes or renews the certificate of one role.
    pub fn issue(
        &self,
        authority: &Authority,
        role: Role,
    ) -> std::result::Result<PemPaths, TlsError> {
        let hosts = self.hosts.iter().map(|(host, it)| (Role::Host(*host), it.admin.as_str()));
        let ports = self.services().chain(hosts).filter(|(owner, _)| *owner == role);
        let machines: Vec<_> = ports.map(|(_, address)| machine_of(address).to_owned()).collect();
        authority.issue(role, &machines)
    }

    /// Makes or renews every certificate, except those of hosts that have been revoked.
    pub fn issue_certificates(&self, authority: &Authority) -> Result<Vec<(Role, PemPaths)>> {
        let mut roles = vec![Role::Admin, Role::Monitor, Role::Control, Role::Backup, Role::Etcd];
        roles.extend(self.array.as_ref().map(|_| Role::Array));
        let hosts = self.hosts.keys().copied().filter(|host| !authority.is_revoked(*host));
        roles.extend(hosts.map(Role::Host));
        roles.into_iter().map(|role| Ok((role, self.issue(authority, role)?))).collect()
    }

    /// The role in which this machine looks at the cluster: the admin, or else the host that it is.
    pub fn own_role(&self) -> Role {
        let has_key = |role: &Role| PemPaths::new(&self.certs, *role).key.exists();
        let hosts = self.hosts.keys().map(|host: &HostId| Role::Host(*host));
        let roles = Vec::from_iter([Role::Admin].into_iter().chain(hosts).filter(has_key));
        // A bundle deletes nothing, so a machine that was another host before still has that one's key.
        let freshness = |role: &Role| {
            Credentials::load(&self.certs, *role).ok().map(|it| (!it.is_revoked(), it.expires_at()))
        };
        match roles[..] {
            [Role::Host(_), _, ..] => roles.into_iter().rev().max_by_key(freshness),
            _ => roles.first().copied(),
        }
        .unwrap_or(Role::Admin)
    }
}

/// The `HOST` of `HOST:PORT`.
pub fn machine_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
