//! Starting one process, and learning whether it came up.

use std::ffi::OsString;
use std::io::{Read, Seek, SeekFrom};
use std::process::Command;

use anyhow::{Context, Result, bail};
use tandem_admin::Config;
use tandem_admin::config::FLASH_IN_MEMORY;

use super::dir::{ClusterDir, State};
use super::service::{ETCD_PEER_PORT, ETCD_PORT};
use super::{Deadline, Service, config, namespaces};
use crate::process::spawn_detached;
use crate::roster::{Member, Roster};
use crate::{binaries, cores, etcd};

/// Settings that are meant for whoever ran us: the machine's own etcd, or a systemd unit.
const FOREIGN_VARIABLES: [&str; 3] = ["ETCD_", "LISTEN_", "NOTIFY_SOCKET"];
const LOG_LINES_SHOWN: usize = 8;

/// A process that may not be ready yet.
pub(super) struct Launched {
    pub service: Service,
    pub member: Member,
    log_start_bytes: u64,
}

/// Starts a process and records it in `cluster.json`. The directory must be locked.
pub(super) fn launch(
    dir: &ClusterDir,
    state: &State,
    roster: &mut Roster,
    service: Service,
) -> Result<Launched> {
    config::enrol_again(dir, service)?;
    make_missing_flash(dir, service);
    let netns = namespaces::name(state.network(), service);
    let mut words: Vec<OsString> = Vec::new();
    if let Some(netns) = &netns {
        words.extend(["ip", "netns", "exec", netns].map(Into::into));
    }
    if state.shape.cores.is_some()
        && !matches!(service, Service::Host(_))
        && let Some(list) = cores_left_by_hosts(dir)?
    {
        words.extend(["taskset", "--cpu-list", &list].map(Into::into));
    }
    words.extend(command_line(dir, state, service)?);
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).current_dir(dir.path());
    for (name, _) in std::env::vars_os() {
        if FOREIGN_VARIABLES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            command.env_remove(name);
        }
    }
    command.env("STATE_DIRECTORY", dir.state_directory(service)).env(FLASH_IN_MEMORY, "1");
    // A test may run a libvirtd for this host there. The machine's own is none of the cluster's business.
    let libvirt = dir.path().join(format!("{service}/run/libvirt/libvirt-sock-ro"));
    command.env("LIBVIRT_DEFAULT_URI", format!("qemu+unix:///system?socket={}", libvirt.display()));

    let log = dir.log(service);
    let log_start_bytes = log.metadata().map_or(0, |file| file.len());
    let process = spawn_detached(&mut command, &log)
        .with_context(|| format!("cannot run {}; `make deps` installs it", words[0].display()))?;
    let member = Member {
        pid: process.pid,
        start_ticks: process.start_ticks,
        address: state.network().address(service),
        netns,
        flash: matches!(service, Service::Host(_)).then(|| dir.data(service)),
        drives: dir.drives(service, &state.shape),
        log,
    };
    roster.processes.insert(service.to_string(), member.clone());
    // A process that is not on record could never be stopped.
    dir.save_roster(roster).inspect_err(|_| drop(process.signal(rustix::process::Signal::KILL)))?;
    Ok(Launched { service, member, log_start_bytes })
}

/// Makes an empty file for each of a host's drives that is missing, as its operator would. A link
/// that leads nowhere is left alone. Whatever fails here, the daemon meets too, and reports.
fn make_missing_flash(dir: &ClusterDir, service: Service) {
    let Ok(config) = Config::load(&dir.config()) else { return };
    let sections = config.hosts.iter().filter(|(host, _)| host.to_string() == service.to_string());
    for path in sections.flat_map(|(_, section)| section.flash.iter()) {
        if !path.starts_with("/dev") || path.starts_with("/dev/shm") {
            std::fs::File::create_new(path).ok();
        }
    }
}

/// The cores that no host has to itself, as a list for `taskset`. `None` if there are none, and
/// etcd and the array have to share the hosts' cores.
fn cores_left_by_hosts(dir: &ClusterDir) -> Result<Option<String>> {
    let hosts = Config::load(&dir.config())?.hosts;
    let stand_ins = hosts.values().filter_map(|host| Some(host.flash_stand_in?.core? as usize));
    let taken: Vec<_> =
        hosts.values().flat_map(|host| host.cores.clone()).chain(stand_ins).collect();
    let is_left = |core: &usize| !taken.contains(core);
    let left = cores::allowed()?.into_iter().filter(is_left).map(|core| core.to_string());
    Ok(left.reduce(|list, core| list + "," + &core))
}

fn command_line(dir: &ClusterDir, state: &State, service: Service) -> Result<Vec<OsString>> {
    let name = service.to_string();
    let (program, verb) = match service {
        Service::Etcd => return Ok(etcd_command_line(dir, state)),
        Service::Array => (std::env::current_exe()?, vec!["array", "run"]),
        Service::Host(_) => (binaries::tandem()?, vec!["host", "run", &name]),
    };
    let mut words = vec![program.into()];
    words.extend(verb.into_iter().map(Into::into));
    words.extend(["--config".into(), dir.config().into()]);
    Ok(words)
}

fn etcd_command_line(dir: &ClusterDir, state: &State) -> Vec<OsString> {
    let address = |port| state.network().socket(Service::Etcd, port).to_string();
    let member = etcd::Member {
        name: "local".into(),
        client_address: address(ETCD_PORT),
        peer_address: address(ETCD_PEER_PORT),
        data_dir: dir.data(Service::Etcd),
    };
    let certs = (!state.shape.no_tls).then(|| dir.certs());
    etcd::Ensemble { members: vec![member], certs }.command_line(0)
}

impl Launched {
    /// Waits until it has opened its ports, which takes no other process.
    pub fn wait_until_listening(&self, deadline: Deadline) -> Result<()> {
        let process = self.member.identity();
        let address = std::net::SocketAddrV4::new(self.member.address, self.service.last_port());
        let settled = deadline.wait(|| !process.is_alive() || process.listens_at(address));
        self.check_alive()?;
        if !settled {
            bail!(
                "{} is not ready yet; a longer --timeout may help{}",
                self.service,
                self.log_tail()
            );
        }
        Ok(())
    }

    pub fn check_alive(&self) -> Result<()> {
        if !self.member.is_alive() {
            bail!("{} exited as it started{}", self.service, self.log_tail());
        }
        Ok(())
    }

    fn log_tail(&self) -> String {
        let mut bytes = Vec::new();
        // The log only adds to a message that is an error already.
        let _ = std::fs::File::open(&self.member.log).and_then(|mut log| {
            log.seek(SeekFrom::Start(self.log_start_bytes))?;
            log.read_to_end(&mut bytes)
        });
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        format!(". The end of {}:\n  {}", self.member.log.display(), tail.join("\n  "))
    }
}
