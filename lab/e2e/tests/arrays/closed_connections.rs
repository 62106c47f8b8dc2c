//! A write that is stalled in LIO's drive when its connection closes, and an owner that has something newer for that place.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cable, CableFault, Cluster, Fabric, TIMEOUT, wait_until};
use tandem_guest::{Client, Request};

/// The disk `vm` on h1, which has only the second of two portal groups until a write has stalled.
struct Site {
    cluster: Cluster,
    fabric: Fabric,
    cables: [Cable; 2],
}

impl Site {
    fn new(policy: &str) -> Result<Self> {
        let (fabric, portals) = Fabric::with_portals([1, 2], 96 << 20)?;
        let cables = [Cable::new(portals[0])?, Cable::new(portals[1])?];
        let cluster = crate::cluster().flash_size("64M").set("hold", "1h").up()?;
        let uri = format!("iscsi://{}/{}/0", cables[0].address(), Fabric::TARGET);
        let portal = cables[1].address().to_string();
        let add = ["disk", "add", "vm", "--size", "16M", "--policy", policy];
        cluster.run(&[&add[..], &["--volume", &uri, "--portal", &portal]].concat())?;
        cables[0].fail(CableFault::Closed)?;
        Ok(Self { cluster, fabric, cables })
    }

    fn with_a_stalled_destage() -> Result<Self> {
        let site = Self::new("write-back")?;
        site.fabric.hold_writes()?;
        let mut guest = site.connect("h1")?;
        guest.write(0, &[1; 512])?;
        let mut drain = site.cluster.command(&["disk", "drain", "vm"]).spawn()?;
        wait_until("destage", || site.fabric.has_held_a_write())?;
        drain.kill().and_then(|()| drain.wait())?;
        guest.write(0, &[2; 512])?;
        Ok(site)
    }

    fn connect(&self, host: &str) -> Result<Client> {
        Ok(Client::connect(&self.cluster.force_attach("vm", host)?.nbd, TIMEOUT)?)
    }

    fn first_byte(&self) -> Result<u8> {
        Ok(std::fs::read(self.fabric.lun_path())?[0])
    }

    fn counters_sector(&self) -> Result<Vec<u8>> {
        let lun = std::fs::read(self.fabric.lun_path())?;
        Ok(lun.chunks(512).find(|it| it.starts_with(b"TDC1")).context("no counter")?.into())
    }

    fn waits_for_sessions(&self) -> bool {
        let says_why = |status: Value| status.to_string().contains("the end of h1's sessions");
        self.cluster.status().is_ok_and(says_why)
    }

    /// The next fence comes only once LIO has begun to close the connection, and goes through the first portal.
    fn close_the_connection(&self, close: impl FnOnce() -> Result<()>) -> Result<()> {
        self.cables[1].fail(CableFault::Closed)?;
        close()?;
        self.fabric.wait_for_a_closing_connection()?;
        self.cables.iter().for_each(Cable::mend);
        Ok(())
    }

    fn check_that_the_guests_write_is_kept(&self, host: &str) -> Result<()> {
        let mut guest = self.connect(host)?;
        ensure!(guest.read(0, 512)? == [2; 512]);
        let mut drain = self.cluster.command(&["disk", "drain", "vm"]).spawn()?;
        let is_on_lun = || self.first_byte().is_ok_and(|it| it == 2);
        wait_until("destage to write or wait", || is_on_lun() || self.waits_for_sessions())?;
        ensure!(!is_on_lun(), "the stalled write will land on this");
        drain.kill().and_then(|()| drain.wait())?;
        guest.write(512, &[3; 512])?;
        ensure!(guest.read(0, 1024)? == [[2; 512], [3; 512]].concat());

        self.fabric.release_writes()?;
        self.cluster.drain("vm")?;
        let lun = std::fs::read(self.fabric.lun_path())?;
        ensure!(lun[..1024] == [[2; 512], [3; 512]].concat());
        Ok(())
    }
}

#[test]
fn a_killed_owners_stalled_destage_does_not_land_on_its_successors_data_on_lio() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    site.close_the_connection(|| site.cluster.kill("h1"))?;
    site.check_that_the_guests_write_is_kept("h2")
}

#[test]
fn a_restarted_owners_stalled_destage_does_not_land_on_newer_data_on_lio() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    site.close_the_connection(|| site.cluster.kill("h1"))?;
    site.cluster.start("h1")?;
    site.check_that_the_guests_write_is_kept("h1")
}

#[test]
fn a_stalled_destage_does_not_land_on_newer_data_after_its_link_flaps_on_lio() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    site.close_the_connection(|| Ok(()))?;
    site.check_that_the_guests_write_is_kept("h1")
}

#[test]
fn a_killed_owners_stalled_counter_does_not_pass_for_a_roll_back_on_lio() -> Result<()> {
    let site = Site::new("write-through")?;
    let mut guest = site.connect("h1")?;
    guest.write(8192, &[7; 512])?;
    site.fabric.hold_a_counter()?;
    guest.submit(1, Request::Write { offset: 0, data: &[2; 512], fua: false })?;
    wait_until("the stall", || guest.poll(|_| {}).is_ok() && site.fabric.has_held_a_write())?;
    site.close_the_connection(|| site.cluster.kill("h1"))?;

    let before = site.counters_sector()?;
    let mut guest = site.connect("h2")?;
    guest.submit(1, Request::Write { offset: 4096, data: &[3; 512], fua: false })?;
    wait_until("the write to wait", || guest.poll(|_| {}).is_ok() && site.waits_for_sessions())?;
    ensure!(site.counters_sector()? == before, "the stalled write will land on this counter");

    site.fabric.release_writes()?;
    wait_until("the write", || guest.poll(|_| {}).is_ok() && guest.in_flight() == 0)?;
    ensure!(guest.read(4096, 512)? == [3; 512] && guest.read(8192, 512)? == [7; 512]);
    site.cluster.drain("vm").map(drop)
}
