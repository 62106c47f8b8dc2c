//! A daemon's hold on its host's name: twins, restarts, retirement, and threads that get stuck.

use std::os::unix::net::UnixDatagram;
use std::process::Stdio;
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tandem_cluster::harness::{
    Cluster, FaultyFile, FileMode, FrozenThread, KillOnDrop, TIMEOUT, TwinFlash, TwinStart,
    wait_for, wait_until,
};
use tandem_guest::Client;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
const BLOCK: [u8; 4096] = [7; 4096];

/// A cluster with a disk `vm` on h1, whose one write stays dirty, and that disk's guest.
fn dirty_cluster() -> Result<(Cluster, Client)> {
    let cluster = Cluster::builder(TANDEM).flash_size("32M").set("hold", "1h").up()?;
    cluster.create_disk("vm", "16M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.wait_for_disk("vm", "a mirror and a standby", |view| view.holders.len() == 3)?;
    guest.write(0, &BLOCK)?;
    Ok((cluster, guest))
}

fn reads_back(cluster: &Cluster) -> Result<()> {
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    ensure!(guest.read(0, 4096)? == BLOCK[..], "the write is gone");
    Ok(())
}

fn wait_for_lease(cluster: &Cluster, host: &str, held: bool) -> Result<()> {
    wait_for("the change in the host's lease", || {
        let status = cluster.status()?;
        let mut hosts = status["hosts"].as_array().into_iter().flatten();
        ensure!(hosts.any(|it| it["name"] == host && it["registered"] == held), "{status}");
        Ok(())
    })
}

#[test]
fn a_twin_of_a_running_host_is_refused_and_its_guest_notices_nothing() -> Result<()> {
    let (cluster, mut guest) = dirty_cluster()?;
    let epoch = cluster.show("vm")?.epoch;
    for flash in [TwinFlash::Blank, TwinFlash::Cloned] {
        let mut twin = cluster.start_twin("h1", flash)?;
        assert_eq!(twin.outcome()?, TwinStart::Exited(Some(78)), "{}", twin.log()?);
        assert!(twin.log()?.contains("another daemon is running as h1"));
        guest.write(4096, &BLOCK)?;
    }
    assert_eq!(cluster.show("vm")?.epoch, epoch);
    Ok(())
}

#[test]
fn a_daemon_that_was_replaced_during_a_pause_stops_when_it_wakes() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.pause("h1")?;
    let mut twin = cluster.start_twin("h1", TwinFlash::Cloned)?;
    assert_eq!(twin.outcome()?, TwinStart::Joined, "{}", twin.log()?);
    cluster.resume("h1")?;
    wait_until("the first daemon to exit", || !cluster.is_alive("h1"))?;
    assert!(cluster.log("h1")?.contains("another daemon joined as h1"));
    drop(twin);
    cluster.start("h1")?;
    reads_back(&cluster)
}

#[test]
fn a_restart_after_a_kill_does_not_wait_for_the_old_lease() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    for wiped in [false, true] {
        cluster.kill("h1")?;
        if wiped {
            cluster.wipe_flash("h1")?;
        }
        cluster.start("h1")?;
        reads_back(&cluster)?;
    }
    assert!(!cluster.log("h1")?.contains("waiting for an earlier run's lease"));
    Ok(())
}

#[test]
fn retiring_a_host_retires_the_flash_that_it_had_before_its_last() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let holders = cluster.show("vm")?.holders;
    let (mirror, standby) = (holders[1].as_str(), holders[2].as_str());
    cluster.kill_together(&["h1", mirror, standby])?;
    let first_flash = cluster.snapshot_flash(standby)?;
    // Alone, it cannot take the disk over, so the entry goes on listing its first flash.
    cluster.wipe_flash(standby)?;
    cluster.start(standby)?;
    wait_until("its second start", || {
        cluster.log(standby).is_ok_and(|log| log.matches(" ready ").count() == 2)
    })?;
    cluster.kill(standby)?;
    cluster.start(mirror)?;
    cluster.start("h1")?;
    cluster.run(&["host", "retire", standby])?;
    reads_back(&cluster)?;

    cluster.roll_back_flash(standby, &first_flash)?;
    assert!(cluster.refusal(&["host", "run", standby])?.contains("was retired"));
    Ok(())
}

/// h1 has just been started without its flash. Returns once it has served a read and a write.
fn serves_without_flash(cluster: &Cluster) -> Result<()> {
    reads_back(cluster)?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(4096, &BLOCK)?;
    ensure!(cluster.log("h1")?.contains("starting without flash"));
    let status = cluster.status()?.to_string();
    ensure!(status.contains("could not be opened when the daemon started"), "{status}");
    Ok(())
}

#[test]
fn a_host_whose_device_is_absent_serves_its_guest_and_takes_the_device_back_later() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    let (flash, aside) = (cluster.flash_path("h1")?, cluster.dir().join("aside"));
    std::fs::rename(&flash, &aside)?;
    std::os::unix::fs::symlink(format!("/dev/tandem-test-{}", fastrand::u64(..)), &flash)?;
    cluster.start("h1")?;
    serves_without_flash(&cluster)?;

    cluster.kill("h1")?;
    std::fs::rename(&aside, &flash)?;
    cluster.start("h1")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 8192)? == [BLOCK, BLOCK].concat());
    assert_eq!(cluster.log("h1")?.matches("formatting flash").count(), 1);
    Ok(())
}

/// h1's flash has just become available. This test takes the place of systemd.
fn restarts_with_flash(cluster: &Cluster) -> Result<()> {
    wait_until("the daemon to stop", || !cluster.is_alive("h1"))?;
    cluster.start("h1")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    ensure!(guest.read(0, 8192)? == [BLOCK, BLOCK].concat());
    ensure!(cluster.log("h1")?.matches("starting without flash").count() == 1);
    Ok(())
}

#[test]
fn a_daemon_whose_device_appears_late_stops_so_that_it_is_started_with_it() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    let (flash, aside) = (cluster.flash_path("h1")?, cluster.dir().join("aside"));
    std::fs::rename(&flash, &aside)?;
    std::os::unix::fs::symlink(format!("/dev/tandem-test-{}", fastrand::u64(..)), &flash)?;
    cluster.start("h1")?;
    serves_without_flash(&cluster)?;
    std::fs::rename(&aside, &flash)?;
    restarts_with_flash(&cluster)
}

/// Leaves h1 as after an upgrade, before a script has mounted its flash. Returns where the file is.
fn hide_the_file_from_a_first_start(cluster: &Cluster) -> Result<std::path::PathBuf> {
    cluster.kill("h1")?;
    let aside = cluster.flash_path("h1")?.with_added_extension("aside");
    std::fs::rename(cluster.flash_path("h1")?, &aside)?;
    // `local start` makes no file through a link.
    std::os::unix::fs::symlink(cluster.dir().join("unmounted"), cluster.flash_path("h1")?)?;
    std::fs::remove_dir_all(cluster.dir().join("state/h1"))?;
    Ok(aside)
}

#[test]
fn a_first_start_waits_for_a_missing_file_of_a_host_that_has_had_flash() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let (aside, flash) = (hide_the_file_from_a_first_start(&cluster)?, cluster.flash_path("h1")?);
    cluster.start("h1")?;
    ensure!(!flash.exists(), "h1 has made a new file");
    serves_without_flash(&cluster)?;
    std::fs::rename(aside, flash)?;
    restarts_with_flash(&cluster)
}

#[test]
fn a_first_start_waits_for_a_missing_file_although_etcd_has_been_emptied() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let (aside, flash) = (hide_the_file_from_a_first_start(&cluster)?, cluster.flash_path("h1")?);
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    ensure!(!flash.exists(), "h1 has made a new file");
    std::fs::rename(aside, flash)?;
    wait_until("a fresh start", || cluster.log("h1").is_ok_and(|it| it.contains("starts afresh")))?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"]))?;
    ensure!(cluster.log("h1")?.matches("formatting flash").count() == 1);
    wait_for("the guest's data", || reads_back(&cluster))
}

#[test]
fn a_retired_host_gets_new_flash_only_once_its_operator_has_made_the_file() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    hide_the_file_from_a_first_start(&cluster)?;
    wait_for("the retirement", || cluster.run(&["host", "retire", "h1", "--keep-key"]))?;
    cluster.start("h1")?;
    let (flash, log) = (cluster.flash_path("h1")?, cluster.log("h1")?);
    ensure!(!flash.exists(), "h1 has made a new file");
    ensure!(log.contains("make an empty file"), "{log}");
    cluster.stop("h1")?;
    std::fs::write(flash, "")?;
    cluster.start("h1")?;
    ensure!(cluster.log("h1")?.matches("formatting flash").count() == 2);
    wait_for("the guest's data", || reads_back(&cluster))
}

fn the_restart_for_late_flash_waits_for(service: &str) -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    let (flash, aside) = (cluster.flash_path("h1")?, cluster.dir().join("aside"));
    std::fs::rename(&flash, &aside)?;
    std::os::unix::fs::symlink(format!("/dev/tandem-test-{}", fastrand::u64(..)), &flash)?;
    cluster.start("h1")?;
    serves_without_flash(&cluster)?;
    cluster.wait_for_disk("vm", "two mirrors", |view| view.state == "write-back")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.kill(service)?;
    std::fs::rename(&aside, &flash)?;
    wait_until("h1 to see its flash", || {
        cluster.log("h1").is_ok_and(|log| log.contains("the flash can be opened now"))
    })?;
    ensure!(cluster.log("h1")?.contains("the restart for it waits"));
    guest.write(4096, &BLOCK)?;
    cluster.start(service)?;
    restarts_with_flash(&cluster)
}

#[test]
fn late_flash_stops_no_guest_while_etcd_is_away() -> Result<()> {
    the_restart_for_late_flash_waits_for("etcd")
}

#[test]
fn late_flash_stops_no_guest_while_the_array_is_away() -> Result<()> {
    the_restart_for_late_flash_waits_for("array")
}

/// Returns what brings the device back.
fn unplug(path: std::path::PathBuf) -> Result<impl FnOnce() -> std::io::Result<()>> {
    let aside = path.with_added_extension("aside");
    std::fs::rename(&path, &aside)?;
    std::os::unix::fs::symlink(format!("/dev/tandem-test-{}", fastrand::u64(..)), &path)?;
    Ok(|| std::fs::rename(aside, path))
}

/// Returns the cluster, in which h1 is down, and what brings the device back.
fn retire_an_absent_device() -> Result<(Cluster, impl FnOnce() -> std::io::Result<()>)> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    let bring_back = unplug(cluster.flash_path("h1")?)?;
    wait_for("the retirement", || cluster.run(&["host", "retire", "h1", "--keep-key"]))?;
    Ok((cluster, bring_back))
}

/// Starts h1 without its retired drives, and returns its daemon once that has joined and left them out.
fn bring_back_while_etcd_is_away(
    cluster: &Cluster,
    returns: Vec<impl FnOnce() -> std::io::Result<()>>,
) -> Result<KillOnDrop> {
    cluster.kill("etcd")?;
    let log = cluster.dir().join("by-hand.log");
    let mut daemon = cluster.command(&["host", "run", "h1"]);
    let daemon = KillOnDrop(daemon.stderr(std::fs::File::create(&log)?).spawn()?);
    let count = |words| std::fs::read_to_string(&log).map_or(0, |it| it.matches(words).count());
    wait_until("a start without flash", || count("starting without flash") > 0)?;
    for (earlier, bring_back) in returns.into_iter().enumerate() {
        bring_back()?;
        wait_until("a fresh start", || count("so the daemon starts afresh") > earlier)?;
        wait_until("a run with flash", || count("flash is a file in memory") > 0)?;
    }
    cluster.start("etcd")?;
    cluster.wait_until_up("h1")?;
    wait_until("the refusal", || count("was retired") > 0)?;
    Ok(daemon)
}

#[test]
fn a_retired_device_that_comes_back_while_etcd_is_away_is_left_out() -> Result<()> {
    let (cluster, bring_back) = retire_an_absent_device()?;
    let _daemon = bring_back_while_etcd_is_away(&cluster, vec![bring_back])?;
    wait_for("the guest's data", || reads_back(&cluster))
}

#[test]
fn a_daemon_that_starts_afresh_has_systemd_close_the_sockets_that_it_kept() -> Result<()> {
    let (cluster, bring_back) = retire_an_absent_device()?;
    cluster.kill("etcd")?;
    let h1 = Supervised::start_h1(&cluster)?;
    h1.wait_for("STATUS=waiting for etcd, and reading the flash")?;
    bring_back()?;
    h1.wait_for("FDSTOREREMOVE=1\nFDNAME=kept")
}

#[test]
fn retired_drives_that_come_back_one_by_one_while_etcd_is_away_are_left_out() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).drives(2).flash_size("32M").up()?;
    let paths = cluster.process("h1")?.drives;
    wait_until("both drives", || {
        let list = cluster.run(&["host", "drive", "list", "h1"]);
        list.is_ok_and(|it| it.matches("working").count() == 2)
    })?;
    cluster.stop("h1")?;
    let returns = paths.into_iter().map(unplug).collect::<Result<Vec<_>>>()?;
    wait_for("the retirement", || cluster.run(&["host", "retire", "h1", "--keep-key"]))?;
    bring_back_while_etcd_is_away(&cluster, returns).map(drop)
}

#[test]
fn a_retired_device_that_comes_back_brings_no_restart() -> Result<()> {
    let (cluster, bring_back) = retire_an_absent_device()?;
    cluster.start("h1")?;
    reads_back(&cluster)?;
    bring_back()?;
    wait_until("h1 to see its flash", || {
        cluster.log("h1").is_ok_and(|log| log.contains("the flash can be opened now"))
    })?;
    ensure!(cluster.log("h1")?.contains("it was retired"), "the daemon stops for it");
    reads_back(&cluster)
}

#[test]
fn a_claim_that_outlives_its_daemon_keeps_the_next_only_from_the_flash() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    // As with a write that hangs, the file stays open after the process that locked it has gone.
    let held = std::fs::File::open(cluster.flash_path("h1")?)?;
    ensure!(
        std::process::Command::new("flock").arg("0").stdin(held.try_clone()?).status()?.success()
    );
    cluster.start("h1")?;
    serves_without_flash(&cluster)?;
    held.unlock()?;
    restarts_with_flash(&cluster)
}

/// h1's daemon, with this test in the place of systemd.
struct Supervised {
    daemon: KillOnDrop,
    messages: mpsc::Receiver<String>,
}

impl Supervised {
    fn restart_h1(cluster: &Cluster) -> Result<Self> {
        cluster.kill("h1")?;
        let this = Self::start_h1(cluster)?;
        this.wait_for("READY=1")?;
        Ok(this)
    }

    fn start_h1(cluster: &Cluster) -> Result<Self> {
        let path = cluster.dir().join("notify");
        let (socket, (sender, messages)) = (UnixDatagram::bind(&path)?, mpsc::channel());
        std::thread::spawn(move || -> Option<()> {
            let mut bytes = [0; 512];
            loop {
                let len = socket.recv(&mut bytes).ok()?;
                sender.send(String::from_utf8_lossy(&bytes[..len]).trim().to_owned()).ok()?;
            }
        });
        let mut command = cluster.command(&["host", "run", "h1"]);
        command.env("LISTEN_FDNAMES", "kept");
        let daemon = KillOnDrop(command.env("NOTIFY_SOCKET", path).stdout(Stdio::null()).spawn()?);
        Ok(Self { daemon, messages })
    }

    /// Fails if the daemon first asks to be restarted.
    fn wait_for(&self, wanted: &str) -> Result<()> {
        let deadline = std::time::Instant::now() + TIMEOUT;
        loop {
            let left = deadline.saturating_duration_since(std::time::Instant::now());
            match self.messages.recv_timeout(left).with_context(|| format!("no {wanted}"))? {
                message if message == wanted => return Ok(()),
                message => ensure!(message != "WATCHDOG=trigger", "it asked to be restarted"),
            }
        }
    }

    /// Waits for more signs of life than the ticks after which a stuck daemon is restarted.
    fn stays_healthy(&self) -> Result<()> {
        (0..50).try_for_each(|_| self.wait_for("WATCHDOG=1"))
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.daemon), signal)?)
    }
}

fn a_stuck_thread_costs_the_lease_and_brings_a_restart(thread: Option<&str>) -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let h1 = Supervised::restart_h1(&cluster)?;
    reads_back(&cluster)?;
    let frozen = FrozenThread::freeze(h1.daemon.id(), thread)?;
    h1.wait_for("WATCHDOG=trigger")?;
    wait_for_lease(&cluster, "h1", false)?;
    if thread.is_none() {
        let is_cared_for = |owner: Option<&str>| owner.is_some_and(|host| host != "h1");
        cluster.wait_for_disk("vm", "a caretaker", |view| is_cared_for(view.owner.as_deref()))?;
    }

    // With no systemd to restart it, it recovers if the thread does.
    drop(frozen);
    h1.wait_for("WATCHDOG=1")?;
    wait_for_lease(&cluster, "h1", true)?;
    reads_back(&cluster)
}

#[test]
fn a_stuck_event_loop_costs_the_lease_and_brings_a_restart() -> Result<()> {
    a_stuck_thread_costs_the_lease_and_brings_a_restart(None)
}

#[test]
fn a_stuck_array_thread_costs_the_lease_and_brings_a_restart() -> Result<()> {
    a_stuck_thread_costs_the_lease_and_brings_a_restart(Some("array-client"))
}

#[test]
fn a_pause_of_the_whole_daemon_brings_no_restart() -> Result<()> {
    const OUTLASTS_THE_WATCHDOG: std::time::Duration = std::time::Duration::from_secs(12);
    let (cluster, _guest) = dirty_cluster()?;
    let h1 = Supervised::restart_h1(&cluster)?;
    // The pause comes while a probe is unanswered, and the watchdog wakes before the event loop.
    let frozen = FrozenThread::freeze(h1.daemon.id(), None)?;
    std::thread::sleep(OUTLASTS_THE_WATCHDOG / 24);
    h1.signal(Signal::STOP)?;
    std::thread::sleep(OUTLASTS_THE_WATCHDOG);
    h1.messages.try_iter().for_each(drop);
    h1.signal(Signal::CONT)?;
    std::thread::sleep(OUTLASTS_THE_WATCHDOG / 24);
    drop(frozen);
    h1.wait_for("WATCHDOG=1")?;
    reads_back(&cluster)
}

#[test]
fn etcd_and_an_array_that_hang_bring_no_restart() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let h1 = Supervised::restart_h1(&cluster)?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.pause("etcd")?;
    cluster.pause("array")?;
    let miss = std::thread::spawn(move || guest.read(1 << 20, 4096).map(drop));
    h1.stays_healthy()?;
    assert!(!miss.is_finished(), "the read did not wait for the array");
    cluster.resume("etcd")?;
    cluster.resume("array")?;
    Ok(miss.join().ok().context("the guest panicked")??)
}

/// h1 on flash that has hung with a write in hand. The flash comes first, to be healed first.
fn hung_flash(cluster: &Cluster) -> Result<(FaultyFile, Supervised)> {
    let mut h1 = None;
    let device = FaultyFile::interpose(&cluster.flash_path("h1")?, FileMode::Working, || {
        Supervised::restart_h1(cluster).map(|it| h1 = Some(it))
    })?;
    reads_back(cluster)?;
    device.set(FileMode::Hung);
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(4096, &BLOCK)?;
    wait_until("an operation to hang", || device.hung_operations() > 0)?;
    Ok((device, h1.context("h1 did not start")?))
}

#[test]
fn a_guest_carries_on_when_hung_flash_has_a_full_queue() -> Result<()> {
    let (cluster, _) = dirty_cluster()?;
    cluster.kill("h1")?;
    let path = cluster.flash_path("h1")?;
    let device =
        FaultyFile::interpose_with_queue(&path, FileMode::Working, 1, || cluster.start("h1"))?;
    reads_back(&cluster)?;
    device.set(FileMode::Hung);
    wait_until("a probe to hang", || device.hung_operations() > 0)?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(4096, &BLOCK)?;
    reads_back(&cluster)
}

#[test]
fn systemd_is_asked_for_more_time_while_the_flash_is_read() -> Result<()> {
    /// Only the reading of all segments asks for the start of the second.
    const SECOND_SEGMENT: u64 = (64 + 128) << 10;
    let (cluster, _guest) = dirty_cluster()?;
    cluster.kill("h1")?;
    let (path, mut h1) = (cluster.flash_path("h1")?, None);
    let device = FaultyFile::interpose(&path, FileMode::SectorHung(SECOND_SEGMENT), || {
        h1.insert(Supervised::start_h1(&cluster)?)
            .wait_for("STATUS=waiting for etcd, and reading the flash")
    })?;
    let h1 = h1.as_ref().context("h1 did not start")?;
    h1.wait_for("EXTEND_TIMEOUT_USEC=600000000")?;
    device.set(FileMode::Working);
    h1.wait_for("READY=1")
}

#[test]
fn flash_that_hangs_brings_no_restart() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let hung = hung_flash(&cluster)?;
    hung.1.stays_healthy()?;
    wait_for_lease(&cluster, "h1", true)?;
    reads_back(&cluster)
}

/// The kernel may keep the remains of a process until its device answers, so this looks only at
/// what the daemon controls: its main thread must end.
#[test]
fn a_daemon_whose_flash_hangs_exits_when_it_is_asked_to() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let mut hung = hung_flash(&cluster)?;
    let stat = format!("/proc/{}/stat", hung.1.daemon.id());
    hung.1.signal(Signal::TERM)?;
    wait_until("h1 to exit", || {
        std::fs::read_to_string(&stat).is_ok_and(|it| it.contains(") Z "))
    })?;
    hung.0.set(FileMode::Working);
    assert!(hung.1.daemon.0.wait()?.success());
    cluster.start("h1")?;
    reads_back(&cluster)
}

#[test]
fn a_standby_that_is_restarted_beside_a_dead_owner_strands_nothing() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    let standby =
        cluster.wait_for_disk("vm", "its holders", |it| it.holders.len() == 3)?.holders[2].clone();
    cluster.kill("h1")?;
    cluster.stop(&standby)?;
    cluster.start(&standby)?;
    // A caretaker whose disk has all of its copies waits for `hold`, like any owner.
    cluster.edit_config(|config| config["tuning"]["hold"] = "1s".into())?;
    for host in ["h2", "h3"] {
        wait_for("a reload", || cluster.run(&["host", "reload", host]))?;
    }
    // If the standby itself became the caretaker, it has drained the disk and closed it on its way down.
    cluster.wait_for_disk("vm", "a caretaker to drain it", |view| {
        matches!(&*view.state, "caretaker" | "closed") && view.dirty_bytes == Some(0)
    })?;
    ensure!(
        std::fs::read(cluster.array_path("vm"))?.starts_with(&BLOCK),
        "the volume lacks the write"
    );
    Ok(())
}

#[test]
fn a_mirrors_evacuation_waits_until_its_closed_disk_has_an_owner_again() -> Result<()> {
    for is_started_again in [true, false] {
        let builder = Cluster::builder(TANDEM).hosts(4).args(["--racks", "2"]);
        let cluster = builder.flash_size("32M").up()?;
        cluster.create_disk("vm", "16M")?;
        Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &BLOCK)?;
        let view = cluster.wait_for_disk("vm", "a mirror", |view| view.holders.len() == 2)?;
        cluster.drain("vm")?;
        cluster.stop("h1")?;
        cluster.wait_for_disk("vm", "it to be closed", |view| view.state == "closed")?;
        let evacuate = ["host", "evacuate", &view.holders[1]];
        cluster.waits_for(&evacuate, "such as vm on h1")?;

        match is_started_again {
            true => cluster.start("h1")?,
            false => drop(cluster.run(&["host", "failover", "h1"])?),
        }
        cluster.run(&evacuate)?;
        let owner = cluster.entry("vm")?.attachment.context("it is detached")?.host.to_string();
        cluster.kill_together(&[&owner, &view.holders[1]])?;
        let mut hosts = cluster.hosts().into_iter();
        let survivor = hosts.find(|it| cluster.is_alive(it)).context("no host is left")?;
        let mut guest = Client::connect(&cluster.force_attach("vm", &survivor)?.nbd, TIMEOUT)?;
        assert!(guest.read(0, 4096)? == BLOCK[..]);
    }
    Ok(())
}

#[test]
fn an_evacuated_host_takes_a_disk_only_by_force_until_it_is_resumed() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.create_disk("new", "16M")?;
    cluster.run(&["host", "evacuate", "h3"])?;
    for command in [["attach", "new", "--host"], ["migrate", "vm", "--to"]] {
        let refusal = cluster.refusal(&[&["disk"], &command[..], &["h3"]].concat())?;
        assert!(refusal.contains("`tandem host resume`"), "{refusal}");
    }
    cluster.run(&["host", "evacuate", "h3"])?;

    cluster.kill("h1")?;
    cluster.force_attach("vm", "h3")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h3")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 4096)? == BLOCK[..]);
    cluster.run(&["host", "resume", "h3"])?;
    cluster.attach("new", "h3").map(drop)
}

#[test]
fn the_daemon_of_a_machine_that_is_no_host_asks_not_to_be_restarted() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).hosts(2).flash_size("32M").up()?;
    let status =
        |words| cluster.command(words).env_remove("TANDEM_HOST").output().map(|it| it.status);
    assert_eq!(status(&["host", "run"])?.code(), Some(78));
    // A host's section may be missing only until the next config arrives.
    assert_eq!(status(&["host", "run", "h9"])?.code(), Some(1));
    Ok(())
}

#[test]
fn an_evacuation_does_not_end_beside_an_attach_that_it_has_overtaken() -> Result<()> {
    let (cluster, _guest) = dirty_cluster()?;
    cluster.run(&["host", "evacuate", "h3"])?;
    cluster.run(&["host", "resume", "h3"])?;
    cluster.create_disk("new", "16M")?;
    cluster.pause("array")?;
    let start = |args: &[&str]| cluster.command(args).stdout(Stdio::null()).spawn();
    let mut attach = start(&["disk", "attach", "new", "--host", "h3"])?;
    wait_until("the request", || cluster.log("h3").is_ok_and(|it| it.contains("/new/attach")))?;
    let mut evacuation = start(&["host", "evacuate", "h3"])?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.resume("array")?;
    let (is_granted, is_evacuated) = (attach.wait()?.success(), evacuation.wait()?.success());
    assert_eq!(is_granted, cluster.show("new")?.owner.is_some());
    assert_ne!(is_granted, is_evacuated);
    Ok(())
}
