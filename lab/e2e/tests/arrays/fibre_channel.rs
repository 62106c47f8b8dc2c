//! Two daemons on a LUN that their kernel reaches over FCoE.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_cluster::harness::{
    Cluster, Fabric, TIMEOUT, Transport, run_tool, wait_for, wait_until,
};
use tandem_guest::Client;

use crate::load::{Load, longest_wait};

/// More than the flash holds, so that reads keep missing.
const DISK_BYTES: u64 = 128 << 20;
const SOCKET: &str = "TANDEM_SCSI_SOCKET";

/// The hosts h1 and h2, and the disk `vm`. Commands run on h2's machine.
struct Site {
    cluster: Cluster,
    fabric: Fabric,
    sockets: [PathBuf; 2],
}

impl Site {
    fn start(policy: &str) -> Result<Self> {
        let carrier = ("tandem-scsi-carrier", env!("CARGO_BIN_EXE_e2e-tandem-scsi-carrier"));
        let fabric = Fabric::start(Transport::Fcoe, 2, DISK_BYTES + (65 << 20), &[carrier])?;
        let sockets = [fabric.socket(1)?, fabric.socket(2)?];
        let cluster = crate::cluster().hosts(2).flash_size("64M");
        let site = Self {
            cluster: cluster.env(SOCKET, &sockets[1].to_string_lossy()).up()?,
            fabric,
            sockets,
        };
        site.restart_h1()?;
        let add =
            ["disk", "add", "vm", "--size", "128M", "--policy", policy, "--volume", Fabric::URI];
        run_tool(&mut site.command(&add)).map(|_| site)
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = self.cluster.command(args);
        command.env(SOCKET, &self.sockets[1]);
        command
    }

    fn restart_h1(&self) -> Result<()> {
        if self.cluster.is_alive("h1") {
            self.cluster.kill("h1")?;
        }
        let mut start = self.cluster.lab_command(&["local", "start", "h1", "--dir"]);
        run_tool(start.arg(self.cluster.dir()).env(SOCKET, &self.sockets[0])).map(drop)
    }

    fn connect(&self, host: &str) -> Result<Client> {
        Ok(Client::connect(&self.cluster.force_attach("vm", host)?.nbd, TIMEOUT)?)
    }

    /// The fabric through which h1 holds the reservation.
    fn active(&self) -> Result<String> {
        self.fabric.wait_for("holding_fabric 1 | grep .")
    }

    fn first_byte(&self) -> Result<u8> {
        Ok(std::fs::read(self.fabric.lun_path())?[0])
    }

    /// Has h1 destage a write that stays in the target's drive.
    fn stall_destage(&self) -> Result<()> {
        self.fabric.hold_writes()?;
        self.connect("h1")?.write(0, &[1; 512])?;
        let mut drain = self.command(&["disk", "drain", "vm"]).spawn()?;
        wait_until("destage", || self.fabric.has_held_a_write())?;
        Ok(drain.kill().and_then(|()| drain.wait()).map(drop)?)
    }

    fn doctor(&self) -> Result<String> {
        Ok(String::from_utf8(self.command(&["doctor", "--host", "h2"]).output()?.stdout)?)
    }
}

#[test]
fn a_dead_owner_keeps_its_lun_reserved_until_it_has_seen_its_paths_clear() -> Result<()> {
    let site = Site::start("write-back")?;
    let Site { cluster, fabric, .. } = &site;
    site.stall_destage()?;
    cluster.kill("h1")?;
    // The write-back disk has a second copy to serve from, and its fence waits for the stalled write.
    let mut attach = site.command(&["disk", "attach", "vm", "--host", "h2", "--force"]).spawn()?;
    fabric.wait_for("holding_fabric 2 | grep .")?;
    fabric.release_writes()?;
    ensure!(attach.wait()?.success());
    let mut guest = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    ensure!(guest.read(0, 512)? == [1; 512]);
    guest.write(0, &[2; 512])?;
    cluster.force_detach("vm")?;

    let refusal = run_tool(&mut site.command(&["disk", "remove", "vm"]))
        .err()
        .context("it was removed")?
        .to_string();
    ensure!(refusal.contains("can tell that its kernel has no write queued"), "{refusal}");
    site.restart_h1()?;
    wait_for("h1 to clear itself", || {
        let shown: Value = cluster.json(&["disk", "show", "vm"])?;
        ensure!(shown["stale_sessions"] == json!([]), "{shown}");
        Ok(())
    })?;

    ensure!(site.doctor()?.contains("disk vm has 2 working paths"), "{}", site.doctor()?);
    fabric.run("cut_link 2 1")?;
    ensure!(site.doctor()?.contains("disk vm has 1 working path, "), "{}", site.doctor()?);
    fabric.run("mend_link 2 1")?;

    run_tool(&mut site.command(&["disk", "remove", "vm"]))?;
    ensure!(fabric.run("cat $DEVICE/pr/res_holder")?.starts_with("No SPC-3"));
    ensure!(site.first_byte()? == 2);
    Ok(())
}

#[test]
#[ignore = "it takes minutes: run `make fibre-channel`"]
fn a_daemon_that_is_killed_with_its_carrier_and_a_write_in_the_kernel_starts_again() -> Result<()> {
    let site = Site::start("write-back")?;
    site.stall_destage()?;
    let other = 3 - site.active()?.parse::<u8>()?;
    site.fabric.run(&format!("kill -9 $(carriers 1) && cut_link 1 {other}"))?;
    site.restart_h1()?;
    site.cluster.wait_until_up("h1")?;
    ensure!(site.fabric.run("commands_in_kernel 1")? != "0");
    site.fabric.release_writes()?;
    site.connect("h1")?.write(0, &[2; 512])?;
    site.cluster.drain("vm")?;
    ensure!(site.first_byte()? == 2);
    Ok(())
}

/// A script that fails the active path, and one that mends it.
type Fault = (&'static str, &'static str);

/// Linux's FC target does not survive a link that fails in the middle of a write. So this cuts one between two
/// commands, and the next ones queue on the dead path.
const CLEAN_CUT: Fault =
    ("freeze_carriers 1; cut_link 1 $failed; thaw_carriers 1", "mend_link 1 $failed");
const KILL: Fault = ("kill -9 $(carriers 1); true", "true");

#[test]
#[ignore = "it takes minutes: run `make fibre-channel`"]
fn write_back_outlives_links_and_carriers_on_fcoe() -> Result<()> {
    fail_under_load("write-back", &[CLEAN_CUT, CLEAN_CUT, KILL, CLEAN_CUT, KILL, CLEAN_CUT])
}

#[test]
#[ignore = "it takes minutes: run `make fibre-channel`"]
fn write_through_outlives_links_and_carriers_on_fcoe() -> Result<()> {
    fail_under_load("write-through", &[CLEAN_CUT, KILL])
}

/// No request may fail or be wrong, and the LUN must end up right.
fn fail_under_load(policy: &str, faults: &[Fault]) -> Result<()> {
    let site = Site::start(policy)?;
    let load = Load::start(&site.cluster.attach("vm", "h1")?.nbd, DISK_BYTES)?;
    for (fail, mend) in faults {
        load.progress()?;
        let failed = site.active()?;
        site.fabric.run(&format!("failed={failed}; {fail}"))?;
        wait_until("the other path", || site.active().is_ok_and(|it| it != failed))?;
        load.progress()?;
        // What the path has held back now reaches the target.
        site.fabric.run(mend)?;
        site.fabric.wait_for("[ $(carriers 1 | wc -l) = 1 ]")?;
    }
    let guests = load.stop()?;
    site.cluster.drain("vm")?;
    let lun = std::fs::read(site.fabric.lun_path())?;
    guests.iter().try_for_each(|guest| guest.check(&lun))?;
    println!("{policy}: the longest wait was {:.2?}", longest_wait(&guests));
    Ok(())
}
