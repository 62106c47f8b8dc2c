//! The host's keys, its daemon, and its paths to etcd and to other hosts.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use tandem_admin::api::HostClient;
use tandem_admin::large_packets::are_dropped_to;
use tandem_admin::problems::{CERTIFICATE_NOTICE, Kind, count, some_of};
use tandem_admin::settings::Reload;
use tandem_admin::view::HostView;
use tandem_protocol::units::format_size;
use tandem_protocol::{HostReport, better_operation_bytes};
use tandem_tls::{Credentials, PemPaths, RevocationList, Role};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Finding, Subject, failed, is_denied, ok, refused, warning};
use crate::operate::block_on;

const PATIENCE: Duration = Duration::from_secs(3);
const DAY_SECONDS: u64 = 24 * 60 * 60;

impl Subject {
    /// Runs a check that needs the host's key. If that cannot be loaded, [`keys`] says so.
    fn with_key(
        &self,
        check: impl AsyncFnOnce(Option<Credentials>) -> Vec<Finding>,
    ) -> Vec<Finding> {
        let Ok(credentials) = self.config.credentials(Role::Host(self.name)) else {
            return vec![warning("not checked", "mend the keys first")];
        };
        block_on(check(credentials)).unwrap_or_else(|error| vec![refused(error)])
    }
}

pub fn keys(subject: &Subject) -> Vec<Finding> {
    let Subject { name, config, .. } = subject;
    let again = format!("run `tandem host bundle {name}` where ca.key is kept, and unpack it here");
    let credentials = match config.credentials(Role::Host(*name)) {
        Ok(Some(credentials)) => credentials,
        Ok(None) => return vec![warning("TLS is off", "set tls = true, except for a trial")],
        Err(error) => return vec![failed(error, again)],
    };
    let days = |left: Duration| left.as_secs() / DAY_SECONDS;
    let mut findings = vec![match credentials.expires_at().duration_since(SystemTime::now()) {
        _ if credentials.is_revoked() => failed(format!("{name}'s key is revoked"), again),
        Err(_) => failed("its certificate has ended", format!("check the clock, or {again}")),
        Ok(left) if left < CERTIFICATE_NOTICE => {
            warning(format!("its certificate ends in {} days", days(left)), again)
        }
        Ok(left) => ok(format!("its certificate lasts another {} days", days(left))),
    }];
    findings.extend(permissions(subject, credentials.paths()));
    let mighty = [PemPaths::new(&config.certs, Role::Admin).key, config.certs.join("ca.key")];
    findings.extend(mighty.iter().filter(|path| path.exists()).map(|path| {
        let found = format!("{} is here, and controls the whole cluster", path.display());
        warning(found, "keep it only where you administer from")
    }));
    findings
}

/// The key must be secret, and the service must be able to use its files.
fn permissions(subject: &Subject, PemPaths { ca, cert, key }: PemPaths) -> Vec<Finding> {
    let mut findings = Vec::new();
    if key.metadata().is_ok_and(|it| it.mode() & 0o077 != 0) {
        // QEMU's account is in the service's group.
        let found = format!("{} is not its owner's alone, and it opens every disk", key.display());
        findings.push(warning(found, format!("chmod 600 {}", key.display())));
    }
    let Some(user) = subject.service_user() else { return findings };
    let (list, again) =
        (RevocationList::path(&subject.config.certs), "unpack the bundle again, as root");
    for path in [&subject.config_path, &ca, &cert, &key, &list] {
        if path.exists() && is_denied(user, "-r", path) {
            findings.push(failed(format!("{user} cannot read {}", path.display()), again));
        }
    }
    if let Some(folder) = list.parent().filter(|it| is_denied(user, "-w", it)) {
        let harm = "so an etcd on this machine would go on admitting a key that is revoked";
        findings
            .push(failed(format!("{user} cannot write in {}, {harm}", folder.display()), again));
    }
    findings
}

pub fn etcd(subject: &Subject) -> Vec<Finding> {
    subject.with_key(async |credentials| {
        let finding = match subject.config.registry(credentials).cluster().await {
            Ok(cluster) if cluster.admission.is_none() => ok("it answers, and no host has joined yet"),
            Ok(cluster) => cluster.era().map_or_else(refused, |_| ok("it answers, and has a quorum")),
            Err(error) => failed(
                error,
                "do not restart the daemon meanwhile: one that starts serves no guest until etcd has a quorum",
            ),
        };
        vec![finding]
    })
}

pub fn daemon(subject: &Subject) -> Vec<Finding> {
    let Subject { name, section, config, .. } = subject;
    subject.with_key(async |credentials| {
        let client = HostClient { host: *name, address: section.admin.clone(), credentials };
        let answer = client.status().await;
        let HostView { trouble, detail, version, settings, drives, .. } =
            HostView::new(*name, None, &answer);
        let (detail, version) = (detail.unwrap_or_default(), version.unwrap_or_default());
        let mut findings = vec![match trouble {
            None => ok(format!("version {version} is serving")),
            Some(Kind::HostDown) => warning(
                detail,
                "`systemctl start tandem-host`, and see `journalctl -u tandem-host`",
            ),
            Some(Kind::HostStarting) => warning(detail, "wait until it has read its flash"),
            Some(Kind::DriveOut) => warning(detail, format!("see `tandem host drive list {name}`")),
            Some(Kind::WaitingForEtcd) => {
                failed(detail, "restore etcd's quorum; restarting the daemon again does not help")
            }
            Some(_) => failed(detail, "see `tandem status`, and the runbook"),
        }];
        let in_use = drives.into_iter().flatten().filter(|it| it.bytes.is_some());
        let unlisted =
            in_use.filter(|drive| !section.flash.iter().any(|it| it.as_os_str() == drive.name()));
        findings.extend(unlisted.map(|drive| {
            let found = format!("it uses the drive {}, which the config lacks", drive.name());
            warning(found, format!("add that path to hosts.{name}.flash"))
        }));
        let installed = env!("CARGO_PKG_VERSION");
        if answer.is_ok() && version != installed {
            let found = format!("version {installed} is installed, and {version} is running");
            findings.push(warning(found, "restart the daemon, as upgrades.md says"));
        } else if let (Some(running), Ok(file)) = (settings, config.settings_of(*name)) {
            let Reload { applied, need_restart } = Reload::between(&running, &file);
            let pending =
                [(applied, "systemctl reload tandem-host"), (need_restart, "restart the daemon")];
            for (changes, remedy) in pending.iter().filter(|(changes, _)| !changes.is_empty()) {
                findings
                    .push(warning(format!("the config file changes {}", some_of(changes)), remedy));
            }
        }
        let operation_bytes = config.tuning.array_operation_bytes;
        findings.extend(answer.ok().and_then(|it| operation_size(&it.report, operation_bytes)));
        findings
    })
}

/// Advises larger array operations, if the host's flash is filling and they would help.
fn operation_size(report: &HostReport, operation_bytes: u64) -> Option<Finding> {
    let size = format_size(better_operation_bytes(report, operation_bytes)?);
    Some(warning(
        format!(
            "its flash is filling, and would last twice as long with array operations of {size}"
        ),
        format!(
            "if the array can write {size} as often, set array_operation_bytes = \"{size}\" in [tuning]"
        ),
    ))
}

pub fn peers(Subject { name, section, config, .. }: &Subject) -> Vec<Finding> {
    let is_apart = |domain: &Option<String>| domain.is_none() || *domain != section.domain;
    let others = config.hosts.iter().filter(|(host, it)| *host != name && is_apart(&it.domain));
    let probes = others.map(async |(host, it)| {
        (*host, matches!(timeout(PATIENCE, TcpStream::connect(&it.peer)).await, Ok(Ok(_))))
    });
    let answers = block_on(join_all(probes)).unwrap_or_default();
    let silent: Vec<_> = answers.iter().filter(|(_, is_open)| !is_open).map(|it| it.0).collect();
    let probes = answers
        .iter()
        .filter(|(_, is_open)| *is_open)
        .map(async |(host, _)| are_dropped_to(&config.hosts[host].peer).await.then_some(*host));
    let unreached = Vec::from_iter(block_on(join_all(probes)).into_iter().flatten().flatten());
    vec![if !unreached.is_empty() {
        let found = format!("only small packets get from here to {}", some_of(&unreached));
        failed(found, "give every switch port on the way an MTU at least as large as the hosts'")
    } else if answers.is_empty() {
        let found = "the config has no host in another fault domain, so its disks write through";
        warning(found, "add one, or correct the hosts' `domain`")
    } else if silent.is_empty() {
        ok(format!("it reaches {} in other fault domains", count(answers.len(), "host")))
    } else {
        let found = format!("it cannot connect to the peer port of {}", some_of(&silent));
        warning(found, "start those daemons, or open that port in the firewall")
    }]
}
