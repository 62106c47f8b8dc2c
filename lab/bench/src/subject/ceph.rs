//! Ceph with two copies: a monitor, an OSD for each host, and a `qemu-nbd` for each disk, since
//! each VM has a client of its own.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::ceph::uuid;
use tandem_cluster::harness::run_tool;

use super::peers::{IMAGE_BYTES, Peers};
use crate::args::FrontEnd;
use crate::load::Seat;
use crate::parallel;
use crate::plan::{Plan, host_name};

const MONITOR: &str = "monitor";
/// The name that the OSDs under Tandem have together.
pub const OSDS: &str = "osds";
const COPIES: u64 = 2;
/// BlueStore's own needs, beside the data.
const OSD_SPARE_BYTES: u64 = 2 << 30;
/// Ceph's tools wait for ever for a daemon that has died.
const TOOL_TIMEOUT: &str = "180s";

pub struct Ceph {
    config: PathBuf,
}

pub fn start(peers: &mut Peers, plan: &Plan, seats: &[Seat]) -> Result<()> {
    ensure!(
        plan.args.front_end() == FrontEnd::Nbd,
        "Ceph is served over NBD only: pass --front-end nbd"
    );
    let ceph = Ceph::start(peers, plan, seats, host_name)?;
    for Seat { name, host, .. } in seats {
        let host = host_name(*host);
        let mut server = ceph.command(&format!(
            "qemu-nbd --persistent --format=raw --cache=none --export-name={name} rbd:rbd/{name}"
        ));
        server.arg("--socket").arg(peers.dir_of(&host)?.join(format!("{name}.sock")));
        peers.spawn(&host, &mut server)?;
    }
    Ok(())
}

impl Ceph {
    /// Starts it with an image for each seat. `server` names the one whose cores and costs an OSD shares.
    pub fn start(
        peers: &mut Peers,
        plan: &Plan,
        seats: &[Seat],
        server: fn(usize) -> String,
    ) -> Result<Self> {
        ensure!(plan.hosts > 1, "Ceph keeps two copies, so it needs --hosts 2 or more");
        run_tool(Command::new("ceph-osd").arg("--version"))
            .context("Ceph is not on PATH: run `make deps`")?;
        let ceph = Ceph::start_monitor(peers, plan, seats)?;
        (0..plan.hosts).try_for_each(|host| ceph.start_osd(peers, host, &server(host)))?;
        peers.wait_for("Ceph's OSDs", || {
            let stat: serde_json::Value =
                serde_json::from_str(&ceph.run("ceph osd stat -f json")?)?;
            ensure!(stat["num_up_osds"] == plan.hosts, "not all are up: {stat}");
            Ok(())
        })?;
        ceph.run(&format!("ceph osd pool create rbd {}", (32 * plan.hosts).next_power_of_two()))?;
        // Written in full, as the other peers' files are, and with no lock or object map to keep up.
        let shape = format!("--size {IMAGE_BYTES}B --thick-provision --image-feature layering");
        parallel::map(seats, |seat| ceph.run(&format!("rbd create {} {shape}", seat.name)))?;
        Ok(ceph)
    }

    pub fn uri(&self, image: &str) -> String {
        format!("rbd://rbd/{image}?conf={}", self.config.display())
    }

    /// `disk add` refuses an image that has no exclusive lock.
    pub fn enable_lock(&self, image: &str) -> Result<()> {
        self.run(&format!("rbd feature enable {image} exclusive-lock")).map(drop)
    }

    /// Copies an image to a file, which goes when Ceph does.
    pub fn export(&self, image: &str) -> Result<PathBuf> {
        self.run(&format!("rbd export --no-progress {image} {image}.raw"))?;
        Ok(self.config.with_file_name(format!("{image}.raw")))
    }

    fn start_monitor(peers: &mut Peers, plan: &Plan, seats: &[Seat]) -> Result<Self> {
        let dir = peers.dir_of(MONITOR)?;
        let (id, address) = (uuid(), TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        // Twice the mean, because placement is uneven and overwrites go to new space.
        let osd_bytes =
            2 * COPIES * IMAGE_BYTES * seats.len() as u64 / plan.hosts as u64 + OSD_SPARE_BYTES;
        let folder = dir.display();
        let config = format!(
            "[global]
             fsid = {id}
             mon_host = [v2:{address}]
             auth_cluster_required = none
             auth_service_required = none
             auth_client_required = none
             run_dir = {folder}
             mon_data = {folder}/data
             osd_data = {folder}/osd$id
             admin_socket =
             log_file =
             mon_cluster_log_file =
             osd_pool_default_size = {COPIES}
             osd_pool_default_pg_autoscale_mode = off
             osd_crush_chooseleaf_type = 0
             bluestore_block_size = {osd_bytes}
             [osd]
             public_addr = 127.0.0.1
             cluster_addr = 127.0.0.1
             bluestore_debug_enforce_settings = ssd"
        );
        let ceph = Self { config: dir.join("ceph.conf") };
        // Ceph does not accept an indented section.
        let lines = config.lines().flat_map(|line| [line.trim(), "\n"]);
        std::fs::write(&ceph.config, lines.collect::<String>())?;
        ceph.run(&format!("monmaptool --create --addv a [v2:{address}] --fsid {id} map"))?;
        ceph.run("ceph-mon --id a --mkfs --monmap map")?;
        peers.spawn(MONITOR, &mut ceph.command("ceph-mon --id a --foreground"))?;
        Ok(ceph)
    }

    fn start_osd(&self, peers: &mut Peers, host: usize, server: &str) -> Result<()> {
        let id = uuid();
        std::fs::create_dir(self.config.with_file_name(format!("osd{host}")))?;
        self.run(&format!("ceph osd new {id} {host}"))?;
        self.run(&format!("ceph-osd --id {host} --mkfs --osd-uuid {id}"))?;
        let mut osd = self.command(&format!("ceph-osd --id {host} --foreground"));
        peers.spawn(server, &mut osd)
    }

    fn command(&self, line: &str) -> Command {
        let (program, args) = line.split_once(' ').unwrap_or((line, ""));
        let mut command = Command::new(program);
        command.args(args.split_whitespace()).env("CEPH_CONF", &self.config);
        command
    }

    /// Runs a tool in the monitor's directory, and returns what it printed.
    fn run(&self, line: &str) -> Result<String> {
        let mut tool = self.command(&format!("timeout {TOOL_TIMEOUT} {line}"));
        run_tool(tool.current_dir(self.config.with_file_name(".")))
    }
}
