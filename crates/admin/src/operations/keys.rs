//! Revoking a host's key, and replacing the authority. Neither is taken on trust: each port is tried
//! with keys that it must admit, and with keys that it must refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, SystemTime};

use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use tandem_log::HostId;
use tandem_tls::{Authority, Credentials, Knock, Role, Rotation, Trial, is_open_to, knock};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::{Operator, POLL};
use crate::Error;
use crate::error::Result;
use crate::problems::CERTIFICATE_NOTICE;

/// How long a revocation may take to reach every daemon, and the files of etcd's machines.
const SPREADING_TIME: Duration = Duration::from_secs(10);
/// How long a daemon may take to read a bundle that has just been unpacked.
const RELOADING_TIME: Duration = Duration::from_secs(3);
/// A whole fleet's handshakes share one thread.
const KNOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd answers this without a quorum, and a host without its data path.
const HTTP_REQUEST: &[u8] = b"GET /version HTTP/1.1\r\nHost: tandem\r\nConnection: close\r\n\r\n";

/// One step of a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum RotationStep {
    Begin,
    Switch,
    Finish,
}

/// What is wrong with one port's certificates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// What listens there, such as `host h1` or `etcd`.
    pub role: String,
    /// Its `HOST:PORT` or, for a strange member of etcd, its peer URL.
    pub address: String,
    /// What is wrong.
    pub flaw: Flaw,
}

/// See [`Finding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Flaw {
    Silent,
    RefusesAdmin,
    RefusesNextAuthority,
    ShowsOldCertificate,
    AdmitsOldAuthority,
    AdmitsRevokedKey,
    AdmitsMonitor,
    StrangeMember,
    PeersWithoutTls,
    PeerPortOpen,
    /// No fault: a firewall may keep all but the members from that port.
    PeerPortUnreachable,
    CertificateEnding,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { role, address, flaw } = self;
        let what = match flaw {
            Flaw::Silent => return write!(f, "{role} at {address} does not answer"),
            Flaw::StrangeMember => {
                return write!(
                    f,
                    "{role} at {address} is not in the config, and can read and write etcd without \
                     a key. If it is yours, it must use https, with its HOST:PORT in the config's \
                     etcd.peers. If not, remove it with `etcdctl member remove`, and see \
                     \"What a stolen host key can do\" in security.md"
                );
            }
            Flaw::PeersWithoutTls => {
                return write!(
                    f,
                    "{role} at {address} has no TLS on its peer port, so whoever reaches that can \
                     read and write etcd without a key: give it the peer options of its etcd.env"
                );
            }
            Flaw::PeerPortOpen => {
                return write!(
                    f,
                    "{role} at {address} answers others than members at its peer port, and they can \
                     read and write etcd there: give it the peer options of its etcd.env"
                );
            }
            Flaw::PeerPortUnreachable => {
                return write!(
                    f,
                    "{role} at {address} makes no TLS 1.3 handshake with this machine at its peer port"
                );
            }
            Flaw::CertificateEnding => "has under 30 days of certificate left",
            Flaw::RefusesAdmin => "does not share this machine's authority",
            Flaw::RefusesNextAuthority => "does not trust the new authority",
            Flaw::ShowsOldCertificate => "still has a certificate from the old authority",
            Flaw::AdmitsOldAuthority => "still trusts the old authority",
            Flaw::AdmitsRevokedKey => "still admits a revoked key",
            Flaw::AdmitsMonitor => "admits the monitor's key",
        };
        let restart = match flaw {
            _ if *role != Role::Etcd.to_string() => "",
            Flaw::AdmitsRevokedKey | Flaw::AdmitsMonitor => {
                " (made by its address if its host is retired, since one made by name has a new \
                 key), run `tandem certs accept` there if it runs no host, and check that etcd runs \
                 with the --client-crl-file of its etcd.env"
            }
            Flaw::RefusesAdmin => {
                ", run `tandem certs accept` there if it runs no host, and restart etcd there"
            }
            Flaw::CertificateEnding => "",
            _ => ", and restart etcd there",
        };
        write!(f, "{role} at {address} {what}: give that machine a new bundle{restart}")
    }
}

/// Where the others reach the member of etcd that has this address: at the next port, as in `etcd.env`.
fn peer_url(address: &str) -> Option<String> {
    let (machine, port) = address.rsplit_once(':')?;
    Some(format!("https://{machine}:{}", port.parse::<u16>().ok()?.wrapping_add(1)))
}

/// The keys with which ports are tried.
struct TrialKeys {
    admin: Credentials,
    /// Each with whether it must be admitted, and the flaw if it is otherwise.
    others: Vec<(Credentials, bool, Flaw)>,
}

impl TrialKeys {
    fn new(authority: &Authority) -> Result<Self> {
        let mut others = Vec::new();
        for (trial, must_admit, flaw) in [
            (Trial::NextAuthority, true, Flaw::RefusesNextAuthority),
            (Trial::OldAuthority, false, Flaw::AdmitsOldAuthority),
            (Trial::Revoked, false, Flaw::AdmitsRevokedKey),
            (Trial::Monitor, false, Flaw::AdmitsMonitor),
        ] {
            others.extend(authority.trial_key(trial)?.map(|key| (key, must_admit, flaw)));
        }
        let admin = authority.trial_key(Trial::Admin)?.expect("there is always an admin");
        Ok(Self { admin, others })
    }

    async fn flaws_of(&self, role: Role, address: &str) -> Vec<Flaw> {
        let request = if role == Role::Array { &tandem_array::wire::HELLO } else { HTTP_REQUEST };
        let try_key =
            async |key| timeout(KNOCK_TIMEOUT, knock(address, key, role, request)).await.ok()?.ok();
        let mut flaws = Vec::new();
        for (key, must_admit, flaw) in &self.others {
            if *flaw == Flaw::AdmitsMonitor && role != Role::Etcd {
                continue;
            }
            let Some(answer) = try_key(key).await else { return vec![Flaw::Silent] };
            flaws.extend((matches!(answer, Knock::Admitted(_)) != *must_admit).then_some(*flaw));
        }
        // This goes last, to show that the refusals were not those of a process on its way out.
        match try_key(&self.admin).await {
            None => return vec![Flaw::Silent],
            Some(Knock::Refused) => return vec![Flaw::RefusesAdmin],
            Some(Knock::Admitted(shown)) if self.admin.shares_authority_with(&shown) => {
                let is_ending = shown.expires_at() < SystemTime::now() + CERTIFICATE_NOTICE;
                flaws.extend(is_ending.then_some(Flaw::CertificateEnding));
            }
            Some(Knock::Admitted(_)) => flaws.push(Flaw::ShowsOldCertificate),
        }
        flaws
    }
}

impl Operator {
    /// Tries every port, and says what is not as the authority's folder has it.
    pub async fn check_keys(&self) -> Result<Vec<Finding>> {
        self.config.learn_revocations().await?;
        let findings = self.check_until_mended(RELOADING_TIME, |flaw| flaw != Flaw::Silent).await?;
        self.check_members(findings).await
    }

    /// Adds each member of etcd that is not where the config puts one. Any key can add a member or
    /// move one, and etcd then calls that address itself, whatever has been revoked. It tries the others' peer ports.
    async fn check_members(&self, mut findings: Vec<Finding>) -> Result<Vec<Finding>> {
        let mut expected: Vec<_> = self.config.etcd.addresses().filter_map(peer_url).collect();
        expected.extend(self.config.etcd.peers.iter().map(|it| format!("https://{it}")));
        // A member answers from its own copy of the list, so each is asked.
        let is_shut = |address: &str| {
            let mut flaws = findings.iter().filter(|it| it.address == address);
            flaws.any(|it| matches!(it.flaw, Flaw::Silent | Flaw::RefusesAdmin))
        };
        let addresses = self.config.etcd.addresses().filter(|address| !is_shut(address));
        let ask = async |address| (address, self.registry.members_known_at(address).await);
        let answers = join_all(addresses.map(ask)).await;
        let mut ports = BTreeSet::new();
        for (address, answer) in answers {
            let Ok(members) = answer else {
                let (role, address) = (Role::Etcd.to_string(), address.into());
                findings.push(Finding { role, address, flaw: Flaw::Silent });
                continue;
            };
            for (id, urls) in members {
                ports.extend(urls.into_iter().map(|url| (id, url)));
            }
        }
        let is_ours = |address: &str| expected.contains(&format!("https://{address}"));
        let examine = async |(id, url): (u64, String)| {
            let flaw = match url.split_once("://").filter(|(_, address)| is_ours(address)) {
                Some(("https", address)) => self.flaw_of_peer_port(address).await?,
                Some(("http", _)) => Some(Flaw::PeersWithoutTls),
                _ => Some(Flaw::StrangeMember),
            };
            let (role, address) = (format!("etcd member {id:x}"), url.escape_debug().to_string());
            Ok::<_, Error>(flaw.map(|flaw| Finding { role, address, flaw }))
        };
        findings.extend(try_join_all(ports.into_iter().map(examine)).await?.into_iter().flatten());
        Ok(findings)
    }

    /// The port may have an authority of its own, so its certificate is not looked at.
    async fn flaw_of_peer_port(&self, address: &str) -> Result<Option<Flaw>> {
        for trial in [Trial::Monitor, Trial::Revoked] {
            let Ok(Ok(socket)) = timeout(KNOCK_TIMEOUT, TcpStream::connect(address)).await else {
                return Ok(Some(Flaw::PeerPortUnreachable));
            };
            // etcd refuses a certificate there that does not name its caller's address. A stolen one may.
            let own = Vec::from_iter(socket.local_addr().map(|it| it.ip().to_string()));
            let Some(key) = self.config.authority()?.trial_key_for(trial, &own)? else { continue };
            match timeout(KNOCK_TIMEOUT, is_open_to(socket, &key, Role::Etcd, HTTP_REQUEST)).await {
                Ok(Ok(false)) => {}
                Ok(Ok(true)) => return Ok(Some(Flaw::PeerPortOpen)),
                _ => return Ok(Some(Flaw::PeerPortUnreachable)),
            }
        }
        Ok(None)
    }

    /// Tries a port again for as long as it has a flaw that `may_pass`, and `patience` lasts.
    async fn check_until_mended(
        &self,
        patience: Duration,
        may_pass: impl Fn(Flaw) -> bool,
    ) -> Result<Vec<Finding>> {
        let mut findings = self.check_ports(|_| true).await?;
        let give_up_at = Instant::now() + patience;
        loop {
            let passing = findings.iter().filter(|it| may_pass(it.flaw));
            let again: BTreeSet<_> = passing.map(|it| it.address.clone()).collect();
            if again.is_empty() || Instant::now() >= give_up_at {
                return Ok(findings);
            }
            sleep(3 * POLL).await;
            findings.retain(|it| !again.contains(&it.address));
            findings.extend(self.check_ports(|address| again.contains(address)).await?);
        }
    }

    async fn check_ports(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Finding>> {
        let fleet = timeout(self.time_limit.get(), self.registry.fleet()).await;
        let fleet = fleet.ok().and_then(|it| it.ok()).unwrap_or_default();
        let in_service = fleet.into_iter().filter(|(_, it)| !it.record.is_retired());
        let mut hosts: BTreeMap<_, _> =
            in_service.map(|(host, it)| (host, it.record.admin)).collect();
        hosts.extend(self.config.hosts.iter().map(|(host, it)| (*host, it.admin.clone())));
        let (keys, may_be_gone) = {
            let authority = self.config.authority()?;
            hosts.retain(|it, _| !authority.is_revoked(*it) || authority.may_have_returned(*it));
            let revoked = hosts.keys().copied().filter(|host| authority.is_revoked(*host));
            (TrialKeys::new(&authority)?, revoked.map(Role::Host).collect::<Vec<_>>())
        };
        let hosts = hosts.iter().map(|(host, address)| (Role::Host(*host), address.as_str()));
        self.note("some ports have not answered");
        let examine = async |(role, address): (Role, &str)| {
            let finding = |flaw| Finding { role: role.to_string(), address: address.into(), flaw };
            let mut flaws = keys.flaws_of(role, address).await;
            flaws.retain(|flaw| *flaw != Flaw::Silent || !may_be_gone.contains(&role));
            flaws.into_iter().map(finding).collect::<Vec<_>>()
        };
        let ports = self.config.services().chain(hosts).filter(|(_, address)| is_wanted(address));
        Ok(join_all(ports.map(examine)).await.concat())
    }

    /// Revokes every key that `host` has had, and returns when each port that answers refuses them.
    /// Returns the ports that could not be tried. Their machines learn of it from etcd.
    pub async fn revoke_key(&self, host: HostId) -> Result<Vec<Finding>> {
        self.client(host).await?;
        // A thief can stop etcd. The list is made all the same, so that bundles can carry it.
        let first = timeout(self.time_limit.get(), self.registry.revocations()).await;
        let mut published = first.ok().and_then(|it| it.ok()).unwrap_or_default();
        loop {
            let list = {
                let mut authority = self.config.authority()?;
                authority.revoke(host, &published.list)?;
                authority.revocations().clone()
            };
            if self.with_retries(|| self.registry.publish(&list, &published)).await? {
                break;
            }
            published = self.with_retries(|| self.registry.revocations()).await?;
        }
        let is_open = |flaw| flaw == Flaw::AdmitsRevokedKey;
        let findings = self.check_until_mended(SPREADING_TIME, is_open).await?;
        let findings = self.check_members(findings).await?.into_iter();
        let needs_no_key =
            |flaw| matches!(flaw, Flaw::StrangeMember | Flaw::PeersWithoutTls | Flaw::PeerPortOpen);
        let (findings, mut others): (Vec<_>, Vec<_>) =
            findings.partition(|it| is_open(it.flaw) || needs_no_key(it.flaw));
        if !findings.is_empty() {
            return Err(Error::StillAdmitted { host, findings });
        }
        others.retain(|it| {
            matches!(it.flaw, Flaw::Silent | Flaw::RefusesAdmin | Flaw::PeerPortUnreachable)
        });
        Ok(others)
    }

    /// Takes one step of a rotation in the authority's folder, once every machine has had the last.
    /// With `force`, ports that are silent are not waited for.
    pub async fn rotate(&self, step: RotationStep, force: bool) -> Result<()> {
        let is_due = match (step, self.config.authority()?.rotation()) {
            (RotationStep::Switch, Rotation::None) => return Err(Error::RotationStep("begin")),
            (RotationStep::Finish, Rotation::Begun) => return Err(Error::RotationStep("switch")),
            (RotationStep::Begin, Rotation::Switched) => return Err(Error::RotationStep("finish")),
            (RotationStep::Switch, now) => now == Rotation::Begun,
            (RotationStep::Finish, now) => now == Rotation::Switched,
            (RotationStep::Begin, _) => false,
        };
        if is_due {
            let mut findings = self.check_keys().await?;
            findings.retain(|it| match it.flaw {
                Flaw::Silent => !force,
                Flaw::RefusesAdmin | Flaw::RefusesNextAuthority | Flaw::ShowsOldCertificate => true,
                Flaw::AdmitsOldAuthority | Flaw::AdmitsRevokedKey | Flaw::AdmitsMonitor => false,
                Flaw::StrangeMember | Flaw::PeersWithoutTls | Flaw::CertificateEnding => false,
                Flaw::PeerPortOpen | Flaw::PeerPortUnreachable => false,
            });
            if !findings.is_empty() {
                return Err(Error::NotReadyToRotate(findings));
            }
        }
        let mut authority = self.config.authority()?;
        match step {
            RotationStep::Begin => authority.begin_rotation()?,
            RotationStep::Switch => authority.switch_authority()?,
            RotationStep::Finish => authority.finish_rotation()?,
        }
        self.config.issue_certificates(&authority)?;
        Ok(())
    }
}
