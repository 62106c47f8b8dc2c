//! A local cluster, set up and read from outside as an operator would.

use std::collections::HashMap;
use std::fs::DirEntry;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_admin::Config;
use tandem_cluster::harness::{Attachment, Cluster, DiskView, TIMEOUT};
use tandem_cluster::local::FlashIo;
use tandem_cluster::roster::Roster;
use tandem_guest::{Address, Client, Prepared};
use tandem_registry::Registry;
use tandem_tls::{Credentials, Role};

use super::usage::{Server, stand_in_thread};
use crate::args::FrontEnd;
use crate::layout::Layout;
use crate::plan::Plan;

const STATUS_TRIES: usize = 10;

pub fn start(plan: &Plan, layout: &Layout) -> Result<Cluster> {
    let (args, build) = (plan.args, &plan.args.build);
    let binary = build.binary.clone().map_or_else(tandem_cluster::binaries::tandem, Ok)?;
    let mut builder = Cluster::builder(std::path::absolute(binary)?)
        .under(&args.dir)
        .hosts(plan.hosts)
        .flash_latency(&format!("{}ns", args.flash_latency.as_nanos()))
        .array_iops((plan.array_iops_per_host * plan.hosts as f64).ceil() as u64)
        .array_latency(&format!("{}ns", super::array::LATENCY.as_nanos()))
        .args([format!("--flash-sector={}", args.flash_sector)])
        .args(build.no_tls.then_some("--no-tls"))
        .args(build.polling.iter().map(|mode| format!("--polling={mode}")));
    builder = builder.args(build.tuning.iter().map(|setting| format!("--set={setting}")));
    builder = match build.loop_device {
        true => builder.flash_on_loop_devices(plan.flash_bytes()),
        false => builder.flash_size(&plan.flash_bytes().to_string()),
    };
    if args.flash_io() == FlashIo::Polled {
        let is_known = builder.knows_flag("--flash-io")?;
        ensure!(is_known, "this build has no stand-in for a drive: pass --flash-io mapped");
        builder = builder.args(["--flash-io=polled"]);
    }
    if build.link.is_some() {
        builder = builder.netns();
    }
    if let Some(dir) = &args.flash_dir {
        builder = builder.flash_under(dir);
    }
    for (name, value) in &build.environment {
        builder = builder.env(name, value);
    }
    // `local up` allots cores just as the layout does.
    let has_cores = layout.cores_per_host() > 0;
    builder = builder.args(has_cores.then(|| format!("--cores={}", layout.cores_per_host())));
    let cluster = builder.up()?;
    if let Some(bytes) = plan.doomed_flash_bytes() {
        // It destages only if space is short, so what it is given is still dirty when it dies.
        cluster.rebuild_host("h1", bytes, ("hold", "1h"))?;
    }
    if let Some(gigabits) = build.link {
        cluster.limit_links((gigabits * 1e9) as u64)?;
    }
    Ok(cluster)
}

/// How the first host reaches its flash, as `/proc` shows it.
pub fn flash_path(cluster: &Cluster) -> Result<String> {
    let flash = cluster.flash_path("h1")?.canonicalize()?;
    let process = PathBuf::from(format!("/proc/{}", cluster.process("h1")?.pid));
    let maps = std::fs::read_to_string(process.join("maps"))?;
    if maps.lines().any(|line| line.ends_with(&*flash.to_string_lossy())) {
        return Ok("mapped memory".into());
    }
    let is_direct = |descriptor: DirEntry| {
        std::fs::read_link(descriptor.path()).ok().filter(|target| *target == flash)?;
        let info = std::fs::read_to_string(process.join("fdinfo").join(descriptor.file_name()));
        let flags = info.as_deref().ok()?.lines().find_map(|it| it.strip_prefix("flags:"))?;
        Some(i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_DIRECT != 0)
    };
    let direct =
        std::fs::read_dir(process.join("fd"))?.flatten().filter_map(is_direct).any(|it| it);
    let calls = if maps.contains("[io_uring]") { "io_uring" } else { "pwrite" };
    let calls = stand_in_thread(&process).map_or(calls, |_| "polled");
    Ok(format!("{calls}, {}", if direct { "direct" } else { "buffered" }))
}

/// The flash that a host has filled, with records that are needed or with clean data.
pub fn used_bytes(cluster: &Cluster, host: &str) -> Result<u64> {
    let status = status(cluster)?;
    let view = status["hosts"].as_array().into_iter().flatten().find(|it| it["name"] == host);
    let used = view.and_then(|it| Some(it["held_bytes"].as_u64()? + it["cached_bytes"].as_u64()?));
    used.with_context(|| format!("{host} does not say how full it is"))
}

pub fn connect(attachment: &Attachment, front_end: FrontEnd) -> Result<Client> {
    Ok(prepare(attachment, front_end)?.start()?)
}

pub fn prepare(attachment: &Attachment, front_end: FrontEnd) -> Result<Prepared> {
    let address = match front_end {
        FrontEnd::Nbd => attachment.nbd.parse()?,
        FrontEnd::Vhost => Address::VhostUser {
            socket: attachment.vhost_user.clone().context("this build has no vhost-user")?,
        },
    };
    Ok(Client::prepare(&address, TIMEOUT)?)
}

pub fn servers(cluster: &Cluster) -> Result<Vec<Server>> {
    let processes = Roster::read(cluster.dir())?.processes.into_iter();
    Ok(processes.map(|(name, member)| Server { name, pid: member.pid }).collect())
}

/// `status`, asked for again while a busy host is too slow to give its figures.
pub fn status(cluster: &Cluster) -> Result<Value> {
    for _ in 1..STATUS_TRIES {
        let status = cluster.status()?;
        if status["hosts"].as_array().into_iter().flatten().all(|it| it["state"] != "unreachable") {
            return Ok(status);
        }
    }
    cluster.status()
}

/// Every disk in `status`, by name.
pub fn disks(cluster: &Cluster) -> Result<HashMap<String, DiskView>> {
    let disks: Vec<DiskView> = serde_json::from_value(status(cluster)?["disks"].take())?;
    Ok(disks.into_iter().map(|disk| (disk.name.clone(), disk)).collect())
}

/// What the hosts that answered `status` have repaired since they started.
pub fn repaired_bytes(status: &Value) -> u64 {
    let hosts = status["hosts"].as_array().into_iter().flatten();
    hosts.filter_map(|host| host["repaired_bytes"].as_u64()).sum()
}

/// `None` if some disk's is not known.
pub fn dirty_bytes(cluster: &Cluster) -> Result<Option<u64>> {
    Ok(disks(cluster)?.values().map(|disk| disk.dirty_bytes).sum())
}

/// The reads that have hit and that have missed, on all disks since their owners took them.
pub fn read_counts(cluster: &Cluster) -> Result<[u64; 2]> {
    let disks = disks(cluster)?;
    let total = |count: fn(&DiskView) -> Option<u64>| {
        disks.values().map(count).sum::<Option<u64>>().context("some disk has no owner")
    };
    Ok([total(|it| it.read_hits)?, total(|it| it.read_misses)?])
}

/// etcd's revision at the last change to any disk. Every write to etcd raises it by one.
pub fn etcd_revision(cluster: &Cluster) -> Result<u64> {
    let config = Config::load(&cluster.config_path())?;
    let settings = tandem_registry::Settings {
        addresses: config.etcd.addresses().map(Into::into).collect(),
        prefix: config.etcd.prefix.clone(),
        credentials: credentials(&config)?,
    };
    let disks = block_on(async { Registry::new(settings).disks().await })??;
    Ok(disks.iter().map(|disk| disk.revision.0).max().unwrap_or(0))
}

pub(super) fn credentials(config: &Config) -> Result<Option<Credentials>> {
    Ok(config.tls.then(|| Credentials::load(&config.certs, Role::Admin)).transpose()?)
}

pub(super) fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}
