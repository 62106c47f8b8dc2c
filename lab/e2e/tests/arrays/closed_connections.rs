//! A destage that is stalled in LIO's drive when its connection closes, and a guest that has overwritten its block.

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cable, CableFault, Cluster, Fabric, TIMEOUT, wait_until};
use tandem_guest::Client;

/// The disk `vm` on h1, which has only the second of two portal groups until its destage has stalled.
struct Site {
    cluster: Cluster,
    fabric: Fabric,
    cables: [Cable; 2],
}

impl Site {
    fn with_a_stalled_destage() -> Result<Self> {
        let (fabric, portals) = Fabric::with_portals([1, 2], 96 << 20)?;
        let cables = [Cable::new(portals[0])?, Cable::new(portals[1])?];
        let cluster = crate::cluster().flash_size("64M").set("hold", "1h").up()?;
        let uri = format!("iscsi://{}/{}/0", cables[0].address(), Fabric::TARGET);
        let portal = cables[1].address().to_string();
        cluster
            .run(&["disk", "add", "vm", "--size", "16M", "--volume", &uri, "--portal", &portal])?;
        cables[0].fail(CableFault::Closed)?;
        let site = Self { cluster, fabric, cables };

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
        let says_why = |status: Value| status.to_string().contains("the end of h1's sessions");
        wait_until("destage to write or wait", || {
            is_on_lun() || self.cluster.status().is_ok_and(says_why)
        })?;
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
