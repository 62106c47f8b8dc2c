//! Several processes on one host that want the same attachment.

use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde_json::{Value, json};
use tandem_cluster::harness::{Attachment, Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

use crate::vm::{FrontEnd, Machine, Vm};
use crate::{DISK, Site};

impl Site {
    pub fn wait_for_note(&self, words: &str) -> Result<()> {
        let has_note = |detail: &String| detail.contains(words);
        self.cluster.wait_for_disk(DISK, words, |it| it.detail.iter().any(has_note)).map(drop)
    }

    fn expect_refusal(&self, front_end: FrontEnd, address: &Attachment, holder: &Vm) -> Result<()> {
        let second = Machine { front_end, ..self.machine("churn") }.boot_paused(address);
        assert!(second.is_err(), "a second QEMU was served over {front_end:?}");
        self.wait_for_note(&format!("because QEMU process {} has the disk", holder.pid()))
    }

    /// Kills the daemon and its relay, so that a vhost-user guest must reconnect by itself.
    fn crash_with_relay(&self) -> Result<()> {
        let relay = self.cluster.relay_of("h1")?;
        self.cluster.kill("h1")?;
        relay.kill()?;
        self.cluster.start("h1")
    }

    pub fn reader(&self) -> Command {
        let mut tool = Command::new("qemu-io");
        tool.args(["-f", "raw", "-c", "read 0 512", &self.at_h1.nbd]).stdout(Stdio::null());
        tool
    }

    pub fn writer(&self) -> Command {
        let mut tool = Command::new("qemu-io");
        tool.args(["-f", "raw", "-c", "write 100M 512", &self.at_h1.nbd]).stdout(Stdio::null());
        tool
    }
}

pub fn a_second_qemu_is_refused_at_every_address_unless_the_disk_is_shared(
    site: &Site,
) -> Result<()> {
    let first = site.boot_churning()?;
    for address in [&site.at_h1, &site.at_h1.fixed(DISK)?] {
        for front_end in [FrontEnd::Nbd, FrontEnd::VhostUser] {
            site.expect_refusal(front_end, address, &first)?;
        }
    }
    assert!(site.cluster.status()?["problems"].to_string().contains("--shared"));
    run_tool(&mut site.reader())?;
    assert!(run_tool(&mut site.writer()).is_err(), "a tool wrote beside the guest");

    site.cluster.run(&["disk", "set", DISK, "--shared"])?;
    run_tool(&mut site.writer())?;
    let second = wait_for("a second QEMU", || site.machine("churn").boot_paused(&site.at_h1))?;
    // Those that have the disk keep it, also through a restart.
    let spec: Value = site.cluster.json(&["disk", "set", DISK, "--shared=false"])?;
    assert_eq!(spec["shared"], false);
    site.crash_under(&first, "h1")?;
    second.kill()?;
    site.expect_refusal(site.front_end, &site.at_h1, &first)
}

pub fn a_qemu_that_has_yet_to_reconnect_keeps_its_place(site: &Site) -> Result<()> {
    let first = site.boot_churning()?;
    first.signal(Signal::STOP)?;
    // The second time, the daemon that dies has never seen that QEMU either.
    for _ in 0..2 {
        site.crash_with_relay()?;
        site.expect_refusal(FrontEnd::Nbd, &site.at_h1, &first)?;
        site.wait_for_note("has yet to reconnect")?;
    }
    first.signal(Signal::CONT)?;
    first.expect_work()
}

pub fn a_guest_can_be_started_again_as_soon_as_it_is_killed(site: &Site) -> Result<()> {
    let mut vms = vec![site.boot_churning()?];
    for _ in 0..3 {
        vms.last().context("there is one")?.signal(Signal::KILL)?;
        vms.push(site.machine("churn").boot_paused(&site.at_h1.fixed(DISK)?)?);
    }
    Ok(())
}

pub fn a_qemu_that_closes_the_disk_gives_up_its_place(site: &Site) -> Result<()> {
    site.cluster.create_disk("root", "16M")?;
    let mut first = site.machine("churn").boot_paused(&site.cluster.attach("root", "h2")?)?;
    let socket = site.at_h1.vhost_user.as_ref().context("there is no socket")?;
    let (plug, unplug) = if let FrontEnd::Nbd = site.front_end {
        let server = json!({"type": "unix", "path": socket.with_extension("nbd")});
        let node = json!({"driver": "nbd", "node-name": "extra", "server": server});
        (("blockdev-add", node), ("blockdev-del", json!({"node-name": "extra"})))
    } else {
        let data = json!({"addr": {"type": "unix", "data": {"path": socket}}, "server": false});
        let chardev = json!({"id": "extra", "backend": {"type": "socket", "data": data}});
        (("chardev-add", chardev), ("chardev-remove", json!({"id": "extra"})))
    };
    first.call(plug.0, plug.1)?;
    site.expect_refusal(FrontEnd::Nbd, &site.at_h1, &first)?;
    if let FrontEnd::VhostUser = site.front_end {
        // The daemon must also notice that on a connection that it has been handed.
        let relay = site.cluster.relay_of("h1")?;
        site.cluster.kill("h1")?;
        site.cluster.start("h1")?;
        relay.wait_for_exit()?;
    }
    first.call(unplug.0, unplug.1)?;
    wait_for("the disk to be free", || site.machine("churn").boot_paused(&site.at_h1)).map(drop)
}

#[test]
fn a_vhost_user_guest_keeps_its_place_when_only_its_relay_dies() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let first = site.boot_churning()?;
        first.signal(Signal::STOP)?;
        site.cluster.relay_of("h1")?.kill()?;
        site.expect_refusal(FrontEnd::Nbd, &site.at_h1, &first)?;
        assert!(site.cluster.refusal(&["disk", "detach", DISK])?.contains("1 open connection"));
        first.signal(Signal::CONT)?;
        first.expect_work()
    })
}

#[test]
fn a_daemon_that_cannot_see_its_clients_still_serves_one_vhost_user_guest() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let first = site.boot_churning()?;
        site.cluster.kill("h1")?;
        // The old relay, which hands the guest over, is out of this daemon's sight too.
        let _daemon = site.cluster.start_in_a_pid_namespace("h1")?;
        first.expect_work()?;
        assert!(site.machine("churn").boot_paused(&site.at_h1).is_err(), "two were served");
        site.wait_for_note("because a vhost-user client that the daemon cannot see")?;
        let over_nbd = Machine { front_end: FrontEnd::Nbd, ..site.machine("churn") };
        assert!(over_nbd.boot_paused(&site.at_h1).is_err(), "a second was served over NBD");
        run_tool(site.reader().arg("-r"))?;
        assert!(run_tool(&mut site.reader()).is_err(), "a tool that looks like QEMU can write");
        let mut tool = Client::connect(&site.at_h1.nbd, TIMEOUT)?;
        assert!(tool.write(100 << 20, &[1; 512]).is_err(), "a tool wrote beside the guest");
        first.expect_work()?;
        first.kill()?;
        site.machine("churn").boot_paused(&site.at_h1).map(drop)
    })
}

#[test]
fn after_a_restart_a_tool_reads_once_the_vhost_user_guest_has_resumed_or_exited() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let vm = site.boot_churning()?;
        for signal in [Signal::CONT, Signal::KILL] {
            vm.expect_work()?;
            vm.signal(Signal::STOP)?;
            site.crash_with_relay()?;
            site.wait_for_note(&format!("reads wait until process {} ", vm.pid()))?;
            let mut tool = KillOnDrop(site.reader().spawn()?);
            // A refusal takes a second, which is far longer than a read.
            site.expect_refusal(FrontEnd::Nbd, &site.at_h1, &vm)?;
            assert!(tool.try_wait()?.is_none(), "the tool did not wait");
            vm.signal(signal)?;
            assert!(wait_for("the read", || tool.try_wait()?.context("it waits"))?.success());
            let is_clear = |detail: &String| !detail.contains("reads wait");
            site.cluster.wait_for_disk(DISK, "no wait", |it| it.detail.iter().all(is_clear))?;
        }
        Ok(())
    })
}

pub fn a_shared_disk_does_not_migrate_from_under_a_second_guest(site: &Site) -> Result<()> {
    site.cluster.run(&["disk", "set", DISK, "--shared"])?;
    let boot = || site.machine("churn").boot_paused(&site.at_h1);
    let (_first, second) = (boot()?, wait_for("a second QEMU", boot)?);
    let prepare = ["disk", "migrate", DISK, "--to", "h2"];
    site.cluster.pause("h1")?;
    let refusal = site.cluster.refusal(&prepare)?;
    assert!(refusal.contains("h1 does not answer, so several guests"), "{refusal}");
    site.cluster.resume("h1")?;
    site.cluster.wait_until_up("h1")?;
    for setting in ["--shared", "--shared=false"] {
        site.cluster.run(&["disk", "set", DISK, setting])?;
        let refusal = site.cluster.refusal(&prepare)?;
        assert!(refusal.contains("2 guests on h1 share"), "{refusal}");
    }
    second.kill()?;
    site.cluster.migrate(DISK, "h2").map(drop)
}

#[test]
fn a_guest_that_has_two_connections_is_one_guest_to_a_migration() -> Result<()> {
    Site::run(FrontEnd::Nbd, |site| {
        let mut vm = site.machine("churn").boot_paused(&site.at_h1)?;
        let socket = site.at_h1.vhost_user.as_ref().context("there is no socket")?;
        let server = json!({"type": "unix", "path": socket.with_extension("nbd")});
        vm.call("blockdev-add", json!({"driver": "nbd", "node-name": "extra", "server": server}))?;
        site.cluster.migrate(DISK, "h2").map(drop)
    })
}

#[test]
fn a_finish_takes_no_disk_from_the_guest_of_a_source_that_is_silent() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let (cluster, vm) = (&site.cluster, site.boot_churning()?);
        cluster.migrate(DISK, "h2")?;
        type Step = fn(&Cluster, &str) -> Result<()>;
        let outages: [[Step; 2]; 2] =
            [[Cluster::pause, Cluster::resume], [Cluster::stop, Cluster::start]];
        for [strike, mend] in outages {
            strike(cluster, "h1")?;
            let refusal = cluster.refusal(&["disk", "migrate", DISK, "--finish"])?;
            assert!(refusal.contains("h1 does not answer"), "{refusal}");
            mend(cluster, "h1")?;
            vm.expect_work()?;
        }
        Ok(())
    })
}
