//! A local cluster's `tandem.toml`, and its certificates.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use tandem_admin::Config;
use tandem_tls::Role;
use toml::{Table, Value};

use super::dir::{ClusterDir, replace};
use super::network::Network;
use super::service::{ADMIN_PORT, ARRAY_PORT, ETCD_PORT, PEER_PORT};
use super::{FlashIo, Service, Shape};
use crate::cores::{self, Allotment};

/// Writes a new config. Whatever `shape` leaves open keeps the config's own default.
pub(super) fn write(dir: &ClusterDir, shape: &Shape, network: Network) -> Result<()> {
    let time = |span| humantime::format_duration(span).to_string();
    let mut config = Table::new();
    set(&mut config, &["tls"], !shape.no_tls)?;
    set(&mut config, &["certs"], dir.certs())?;
    set(&mut config, &["array", "dir"], dir.data(Service::Array))?;
    set(&mut config, &["array", "write_early"], true)?;
    set_given(&mut config, &["array", "iops"], shape.array_iops)?;
    set_given(&mut config, &["array", "latency"], shape.array_latency.map(time))?;
    let flash_io = shape.flash_io.unwrap_or_default();
    let allot =
        |each: u16| Allotment::new(&cores::allowed()?, shape.hosts().into(), each.into(), flash_io);
    let cores = shape.cores.map(allot).transpose()?;
    for number in 1..=shape.hosts() {
        let service = Service::Host(number);
        let mut host = Table::new();
        match &dir.drives(service, shape)[..] {
            [only] => set(&mut host, &["flash"], only)?,
            several => set(&mut host, &["flash"], several)?,
        }
        set(&mut host, &["flash_size"], shape.flash_size.unwrap_or(1 << 30))?;
        set(&mut host, &["flash_latency"], time(shape.flash_latency()))?;
        set(&mut host, &["socket_dir"], dir.sockets(service))?;
        set_given(&mut host, &["flash_sector_size"], shape.flash_sector)?;
        set_given(&mut host, &["polling"], shape.polling.as_ref())?;
        let place = usize::from(number - 1);
        set_given(&mut host, &["cores"], cores.as_ref().map(|it| &it.hosts[place]))?;
        if flash_io == FlashIo::Polled {
            set(&mut host, &["flash_stand_in"], Table::new())?;
            let core = cores.as_ref().map(|it| it.stand_ins[place]);
            set_given(&mut host, &["flash_stand_in", "core"], core)?;
        }
        let rack = shape.racks.map(|racks| format!("rack{}", (number - 1) % racks + 1));
        set_given(&mut host, &["domain"], rack)?;
        set(&mut config, &["hosts", &service.to_string()], host)?;
    }
    for (key, text) in &shape.tuning {
        let value = text.parse::<Value>().unwrap_or_else(|_| text.as_str().into());
        set(&mut config, &["tuning", key], value)?;
    }
    save(dir, config, shape, network)
}

/// Changes the addresses in the config, and keeps any edits to the rest.
pub(super) fn readdress(dir: &ClusterDir, shape: &Shape, network: Network) -> Result<()> {
    let path = dir.config();
    let config = std::fs::read_to_string(&path).map_err(anyhow::Error::from);
    let config = config.and_then(|text| Ok(text.parse::<Table>()?));
    save(dir, config.with_context(|| format!("correct {}", path.display()))?, shape, network)
}

fn save(dir: &ClusterDir, mut config: Table, shape: &Shape, network: Network) -> Result<()> {
    let socket = |service, port| network.socket(service, port).to_string();
    set(&mut config, &["etcd", "endpoints"], [socket(Service::Etcd, ETCD_PORT)])?;
    set(&mut config, &["array", "address"], socket(Service::Array, ARRAY_PORT))?;
    for service in (1..=shape.hosts()).map(Service::Host) {
        set(&mut config, &["hosts", &service.to_string(), "peer"], socket(service, PEER_PORT))?;
        set(&mut config, &["hosts", &service.to_string(), "admin"], socket(service, ADMIN_PORT))?;
    }
    let check = |draft: &Path| Config::load(draft).map(drop).context("the settings are not valid");
    replace(&dir.config(), &config.to_string(), check)
}

fn set(mut table: &mut Table, path: &[&str], value: impl Serialize) -> Result<()> {
    let (key, sections) = path.split_last().context("an empty key")?;
    for section in sections {
        let inner = table.entry(*section).or_insert_with(|| Table::new().into()).as_table_mut();
        table = inner.with_context(|| format!("make {section} a section of the config"))?;
    }
    let value =
        Value::try_from(value).with_context(|| format!("a config cannot hold this {key}"))?;
    table.insert((*key).to_owned(), value);
    Ok(())
}

fn set_given(table: &mut Table, path: &[&str], value: Option<impl Serialize>) -> Result<()> {
    value.map_or(Ok(()), |value| set(table, path, value))
}

/// Gives every process, and the operator, a certificate for its present address.
pub(super) fn issue_certificates(dir: &ClusterDir) -> Result<()> {
    let config = Config::load(&dir.config())?;
    config.issue_certificates(&config.open_or_found_authority()?)?;
    Ok(())
}

/// Gives a retired host that is about to start without its flash a new key, as its operator would.
/// A real one gets it from `tandem host bundle`.
pub(super) fn enrol_again(dir: &ClusterDir, service: Service) -> Result<()> {
    let config = Config::load(&dir.config())?;
    if !config.tls || !matches!(service, Service::Host(_)) {
        return Ok(());
    }
    let (authority, host) = (config.authority()?, service.to_string().parse()?);
    if authority.is_revoked(host) && !config.host(host)?.flash.iter().any(|it| looks_formatted(it))
    {
        config.issue(&authority, Role::Host(host))?;
    }
    Ok(())
}

fn looks_formatted(flash: &Path) -> bool {
    let mut magic = [0; 8];
    File::open(flash).and_then(|mut it| it.read_exact(&mut magic)).is_ok() && magic == *b"TANDEMFL"
}
