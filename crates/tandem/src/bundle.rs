//! `tandem host bundle`: all that one machine needs in `/etc/tandem`, as a tar archive.

use std::io::{IsTerminal, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tandem_admin::Config;
use tandem_admin::certificates::machine_of;
use tandem_log::HostId;
use tandem_tls::{Authority, ETCD_CIPHER_SUITES, PemPaths, RevocationList, Role};
use tar::{EntryType, Header};

use crate::global::Global;
use crate::operate::block_on;

/// Where the archive is meant to be unpacked. Only etcd's settings depend on it.
const DESTINATION: &str = "/etc/tandem";
const CERTS: &str = "certs";
/// The user that the package runs the daemons as.
const DAEMON: &str = "tandem";

#[derive(clap::Args)]
pub struct Args {
    /// The host or, for a machine that runs only etcd or the test array, its address in the config
    name: String,
    /// Write the archive to this file, and not to stdout
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// What runs on one machine.
struct Machine<'a> {
    host: Option<HostId>,
    services: Vec<(Role, &'a str)>,
}

impl<'a> Machine<'a> {
    fn find(config: &'a Config, name: &str) -> anyhow::Result<Self> {
        let host = config.hosts.iter().find(|(host, _)| host.as_str() == name);
        let addresses = match host {
            Some((_, section)) => vec![machine_of(&section.peer), machine_of(&section.admin)],
            None => vec![name],
        };
        let is_here = |(_, address): &(Role, &str)| addresses.contains(&machine_of(address));
        let services: Vec<_> = config.services().filter(is_here).collect();
        ensure!(
            host.is_some() || !services.is_empty(),
            "the config has no host {name}, and no etcd or array at that address: add a [hosts.{name}] section"
        );
        Ok(Self { host: host.map(|(host, _)| *host), services })
    }
}

pub fn run(global: &Global, Args { name, output }: Args) -> anyhow::Result<()> {
    ensure!(
        output.is_some() || !(global.json || std::io::stdout().is_terminal()),
        "pass --output FILE, or pipe the archive into `ssh {name} tar -xC {DESTINATION}`"
    );
    let config = global.load_config()?;
    let machine = Machine::find(&config, &name)?;
    let mut archive = Archive::default();
    archive.add("tandem.toml", "root", 0o644, portable_config(global, &config)?.as_bytes())?;
    if let Some(host) = machine.host {
        archive.add("host.env", "root", 0o644, format!("TANDEM_HOST={host}\n").as_bytes())?;
    }
    if let Some((_, address)) = machine.services.iter().find(|(role, _)| *role == Role::Etcd) {
        archive.add("etcd.env", "root", 0o644, etcd_settings(&config, address)?.as_bytes())?;
    }
    if config.tls {
        add_certificates(&mut archive, &config, &machine)?;
    }

    let Archive { tar, names } = archive;
    let bytes = tar.into_inner()?;
    let Some(output) = output else { return Ok(std::io::stdout().write_all(&bytes)?) };
    let save = || -> anyhow::Result<()> {
        // A temporary file is its owner's alone, whatever was at that path before.
        let folder = std::path::absolute(&output)?.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(&bytes)?;
        Ok(file.persist(&output)?.sync_all()?)
    };
    save().with_context(|| format!("cannot write {}", output.display()))?;
    global.print(&json!({ "name": name, "path": output, "files": names }), |_| {
        let path = output.display();
        let has_daemon = machine.host.is_some() || !config.tls;
        let more = if has_daemon { "" } else { " Then run `tandem certs accept`." };
        format!("{path} holds {name}'s keys. There, run `tar -xC {DESTINATION} -f {path}` as root.{more}")
    })
}

fn add_certificates(
    archive: &mut Archive,
    config: &Config,
    machine: &Machine<'_>,
) -> anyhow::Result<()> {
    if !Authority::is_blank(&config.certs) {
        block_on(config.learn_revocations())??;
    } else if let Some((role, address)) = block_on(config.port_with_certificate())? {
        bail!(
            "{} holds no authority, but {role} at {address} has a certificate already, and a bundle \
             from a new authority would cut its machine off: restore that folder from its backup. \
             To replace every key all the same, run `tandem certs` first",
            config.certs.display()
        );
    }
    let authority = config.open_or_found_authority()?;
    let host = machine.host.map(Role::Host);
    let mut roles: Vec<_> = machine.services.iter().map(|(role, _)| *role).chain(host).collect();
    roles.dedup();
    config.issue_certificates(&authority)?;

    let inside = Path::new(CERTS);
    let list = authority.revocations().bundled_path(inside);
    archive.add_folder(inside, "root")?;
    archive.add_folder(list.parent().unwrap_or(inside), DAEMON)?;
    archive.add(&list, DAEMON, 0o644, &authority.revocations().pem())?;
    let mut copy = |from: &Path, owner, mode| {
        let bytes =
            std::fs::read(from).with_context(|| format!("cannot read {}", from.display()))?;
        archive.add(inside.join(from.strip_prefix(&config.certs)?), owner, mode, &bytes)
    };
    copy(&PemPaths::new(&config.certs, Role::Admin).ca, "root", 0o644)?;
    for role in roles {
        // This is what gives a host that was revoked a new key.
        let PemPaths { cert, key, .. } = config.issue(&authority, role)?;
        copy(&key, if role == Role::Etcd { "etcd" } else { DAEMON }, 0o600)?;
        copy(&cert, "root", 0o644)?;
    }
    Ok(())
}

/// The config's own text, unless it has its certificates somewhere other than beside it.
fn portable_config(global: &Global, config: &Config) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(&global.config)?;
    let mut table: toml::Table = text.parse()?;
    let is_elsewhere = table.remove("certs").is_some_and(|it| it.as_str() != Some(CERTS));
    Ok(if config.tls && is_elsewhere { table.to_string() } else { text })
}

/// `/etc/default/etcd` for the member whose clients reach it at `address`.
fn etcd_settings(config: &Config, address: &str) -> anyhow::Result<String> {
    let scheme = if config.tls { "https" } else { "http" };
    let split = |address: &str| -> anyhow::Result<(String, u16)> {
        let (machine, port) = address.rsplit_once(':').context("an address has a port")?;
        Ok((machine.to_owned(), port.parse()?))
    };
    let name = |machine: &str, port| format!("{}-{port}", machine.trim_matches(['[', ']']));
    let url = |machine: &str, port: u16| format!("{scheme}://{machine}:{port}");
    let mut members = Vec::new();
    for member in config.etcd.addresses() {
        let (machine, port) = split(member)?;
        members.push(format!("{}={}", name(&machine, port), url(&machine, port.wrapping_add(1))));
    }
    let (machine, port) = split(address)?;
    // etcd listens only on numeric addresses.
    let listen = if machine_of(address).parse::<IpAddr>().is_ok() { &machine } else { "0.0.0.0" };
    let mut text = format!(
        "# Copy this to /etc/default/etcd. `tandem host bundle` made it from the config's etcd.endpoints.
ETCD_NAME={}
ETCD_LISTEN_CLIENT_URLS={}
ETCD_ADVERTISE_CLIENT_URLS={}
ETCD_LISTEN_PEER_URLS={}
ETCD_INITIAL_ADVERTISE_PEER_URLS={}
ETCD_INITIAL_CLUSTER={}
ETCD_DATA_DIR=/var/lib/etcd/tandem
# Entries change with every sweep. Without this, their history fills etcd and it refuses writes.
ETCD_AUTO_COMPACTION_RETENTION=1m
# 8 GiB. A large fleet would fill the default of 2 GiB.
ETCD_QUOTA_BACKEND_BYTES=8589934592
ETCD_ENABLE_GRPC_GATEWAY=false
",
        name(&machine, port),
        url(listen, port),
        url(&machine, port),
        url(listen, port.wrapping_add(1)),
        url(&machine, port.wrapping_add(1)),
        members.join(","),
    );
    if config.tls {
        let certs = Path::new(DESTINATION).join(CERTS);
        let PemPaths { ca, cert, key } = PemPaths::new(&certs, Role::Etcd);
        for side in ["ETCD", "ETCD_PEER"] {
            text += &format!("{side}_CLIENT_CERT_AUTH=true\n");
            for (setting, path) in [("TRUSTED_CA", &ca), ("CERT", &cert), ("KEY", &key)] {
                text += &format!("{side}_{setting}_FILE={}\n", path.display());
            }
        }
        text += &format!(
            "# This keeps out the monitor, and every host that has been retired. Tandem's daemon writes it.
# On a machine that runs none, run `tandem certs accept` after each bundle.
ETCD_CLIENT_CRL_FILE={}
# A host's certificate comes from the same authority, and must not pass for a member's.
ETCD_PEER_CERT_ALLOWED_CN={}
# This leaves only TLS 1.3, since the one older suite needs a kind of key that etcd does not have.
# An etcd that has --tls-min-version can have ETCD_TLS_MIN_VERSION=TLS1.3 in its place, but not both.
ETCD_CIPHER_SUITES={ETCD_CIPHER_SUITES}
",
            RevocationList::path(&certs).display(),
            Role::Etcd.dns_name(),
        );
    }
    Ok(text)
}

struct Archive {
    tar: tar::Builder<Vec<u8>>,
    names: Vec<PathBuf>,
}

impl Default for Archive {
    fn default() -> Self {
        Self { tar: tar::Builder::new(Vec::new()), names: Vec::new() }
    }
}

impl Archive {
    fn add(
        &mut self,
        name: impl AsRef<Path>,
        owner: &str,
        mode: u32,
        bytes: &[u8],
    ) -> anyhow::Result<()> {
        let mut header = header(EntryType::Regular, owner, mode)?;
        header.set_size(bytes.len() as u64);
        self.names.push(name.as_ref().to_owned());
        Ok(self.tar.append_data(&mut header, name, bytes)?)
    }

    fn add_folder(&mut self, name: &Path, owner: &str) -> anyhow::Result<()> {
        Ok(self.tar.append_data(&mut header(EntryType::Directory, owner, 0o755)?, name, &[][..])?)
    }
}

/// tar gives the file to the user of that name, or to root if the machine has none.
fn header(kind: EntryType, owner: &str, mode: u32) -> anyhow::Result<Header> {
    let mut header = Header::new_gnu();
    header.set_entry_type(kind);
    header.set_mode(mode);
    header.set_username(owner)?;
    header.set_groupname("root")?;
    header.set_uid(0);
    header.set_gid(0);
    header.set_size(0);
    header.set_mtime(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    Ok(header)
}
