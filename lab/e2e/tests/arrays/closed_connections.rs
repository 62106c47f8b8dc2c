//! A write that is stalled in LIO's drive when its connection closes, and an owner that has something newer for that place.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_array::{ArrayAdmin, VolumeUri, initiator_name};
use tandem_cluster::harness::{Cable, CableFault, Cluster, Fabric, TIMEOUT, wait_until};
use tandem_guest::{Client, Request};
use tandem_protocol::Entry;

const ONE_GROUP: [u8; 2] = [1, 1];
const TWO_GROUPS: [u8; 2] = [1, 2];

/// The disk `vm` on h1, which has only the second of two portals until a write has stalled.
struct Site {
    cluster: Cluster,
    fabric: Fabric,
    cables: [Cable; 2],
}

impl Site {
    /// `prepare` may change the target before the disk is added.
    fn new(
        groups: [u8; 2],
        policy: &str,
        prepare: impl FnOnce(&Fabric) -> Result<()>,
    ) -> Result<Self> {
        let (fabric, portals) = Fabric::with_portals(groups, 96 << 20)?;
        prepare(&fabric)?;
        let cables = [Cable::new(portals[0])?, Cable::new(portals[1])?];
        let cluster = crate::cluster().flash_size("64M").set("hold", "1h").up()?;
        let uri = format!("iscsi://{}/{}/0", cables[0].address(), Fabric::TARGET);
        let add = ["disk", "add", "vm", "--size", "16M", "--policy", policy, "--volume", &uri];
        cluster.run(&add)?;
        // 0.6.0 took portals of several groups, which `disk add` now refuses.
        let stored: VolumeUri = cluster.entry("vm")?.spec.volume.uri.parse()?;
        let both = stored.with_portals(&[cables[1].address().to_string()])?.to_stored();
        cluster.edit_entry("vm", |entry| entry.spec.volume.uri = both)?;
        cables[0].fail(CableFault::Closed)?;
        Ok(Self { cluster, fabric, cables })
    }

    fn with_a_stalled_destage() -> Result<Self> {
        Self::new(TWO_GROUPS, "write-back", |_| Ok(()))?.stall_a_destage()
    }

    fn stall_a_destage(self) -> Result<Self> {
        self.fabric.hold_writes()?;
        let mut guest = self.connect("h1")?;
        guest.write(0, &[1; 512])?;
        let mut drain = self.cluster.command(&["disk", "drain", "vm"]).spawn()?;
        wait_until("destage", || self.fabric.has_held_a_write())?;
        drain.kill().and_then(|()| drain.wait())?;
        guest.write(0, &[2; 512])?;
        Ok(self)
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
    fn lose_the_path(&self, close: impl FnOnce() -> Result<()>) -> Result<()> {
        self.cables[1].fail(CableFault::Closed)?;
        close()?;
        self.fabric.wait_for_a_closing_connection()?;
        self.cables[0].mend();
        Ok(())
    }

    /// The same, and the second portal comes back.
    fn close_the_connection(&self, close: impl FnOnce() -> Result<()>) -> Result<()> {
        self.lose_the_path(close).map(|()| self.cables[1].mend())
    }

    /// Checks that the guest is served, and that a drain does not put its data under the stalled write.
    fn check_that_destage_waits(&self, host: &str) -> Result<()> {
        let mut guest = self.connect(host)?;
        ensure!(guest.read(0, 512)? == [2; 512]);
        let mut drain = self.cluster.command(&["disk", "drain", "vm"]).spawn()?;
        let is_on_lun = || self.first_byte().is_ok_and(|it| it == 2);
        wait_until("destage to write or wait", || is_on_lun() || self.waits_for_sessions())?;
        ensure!(!is_on_lun(), "the stalled write will land on this");
        drain.kill().and_then(|()| drain.wait())?;
        guest.write(512, &[3; 512])?;
        ensure!(guest.read(0, 1024)? == [[2; 512], [3; 512]].concat());
        Ok(())
    }

    /// Lets the stalled write land, which it must do before any newer data. The disk then drains after `mend`.
    fn check_that_it_drains_after(&self, mend: impl FnOnce() -> Result<()>) -> Result<()> {
        ensure!(self.first_byte()? == 0, "the stalled write will land on this");
        self.fabric.release_writes()?;
        wait_until("the stalled write", || self.first_byte().is_ok_and(|it| it != 0))?;
        mend()?;
        self.cluster.drain("vm")?;
        let lun = std::fs::read(self.fabric.lun_path())?;
        ensure!(lun[..1024] == [[2; 512], [3; 512]].concat());
        Ok(())
    }

    fn check_that_the_guests_write_is_kept(&self, host: &str) -> Result<()> {
        self.check_that_destage_waits(host)?;
        self.check_that_it_drains_after(|| Ok(()))
    }

    /// An owner takes a vouch for itself only once it has recorded its wait.
    fn vouch_for_h1(&self) -> Result<()> {
        let vouch = ["disk", "vouch", "vm", "--host", "h1"];
        wait_until("the vouch", || self.cluster.run(&vouch).is_ok() && !self.waits_for_sessions())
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
fn destage_waits_for_a_dead_owners_portal_group_to_come_back_on_lio() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    site.lose_the_path(|| site.cluster.kill("h1"))?;
    site.check_that_destage_waits("h2")?;
    site.check_that_it_drains_after(|| {
        site.cables[1].mend();
        Ok(())
    })
}

#[test]
fn a_dead_path_beside_a_dead_owner_needs_no_operator_if_lio_has_one_group() -> Result<()> {
    let site = Site::new(ONE_GROUP, "write-back", |_| Ok(()))?.stall_a_destage()?;
    site.lose_the_path(|| site.cluster.kill("h1"))?;
    site.check_that_the_guests_write_is_kept("h2")
}

#[test]
fn destage_waits_for_a_vouch_if_lio_no_longer_admits_the_dead_owner() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    let refuse = format!("echo 1 >{}/attrib/authentication", Fabric::portal_group(2));
    site.close_the_connection(|| site.cluster.kill("h1").and(site.fabric.run(&refuse).map(drop)))?;
    site.check_that_destage_waits("h2")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn lio_is_recognised_under_another_company_id() -> Result<()> {
    let change_company = |fabric: &Fabric| {
        let links = [1, 2].map(|it| Fabric::portal_group(it) + "/lun/lun_0/disk").join(" ");
        let change = "echo 0x123456 >$DEVICE/wwn/company_id";
        let map = format!("for link in {links}; do ln -s $DEVICE $link; done");
        fabric.run(&format!("rm {links} && {change} && {map}")).map(drop)
    };
    let site = Site::new(TWO_GROUPS, "write-back", change_company)?.stall_a_destage()?;
    let identity = site.cluster.entry("vm")?.spec.volume.identity;
    ensure!(identity.is_some_and(|it| it.0.starts_with("naa.6123456")));
    site.close_the_connection(|| site.cluster.kill("h1"))?;
    site.check_that_the_guests_write_is_kept("h2")
}

/// The portal never comes back, so only the operator can end the wait.
fn destage_waits_for_a_portal_that_is_taken_away(
    owner: &str,
    close: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    site.lose_the_path(|| close(&site.cluster))?;
    site.connect(owner)?;
    site.cluster.run(&["disk", "set", "vm", "--portal", &site.cables[0].address().to_string()])?;
    site.check_that_destage_waits(owner)?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn destage_waits_for_the_owners_session_at_a_portal_that_is_taken_away_on_lio() -> Result<()> {
    destage_waits_for_a_portal_that_is_taken_away("h1", |_| Ok(()))
}

#[test]
fn destage_waits_for_a_dead_owners_session_at_a_portal_that_is_taken_away_on_lio() -> Result<()> {
    destage_waits_for_a_portal_that_is_taken_away("h2", |cluster| cluster.kill("h1"))
}

#[test]
fn a_restarted_owner_whose_portal_group_is_gone_for_good_drains_after_a_vouch_on_lio() -> Result<()>
{
    let site = Site::with_a_stalled_destage()?;
    site.lose_the_path(|| site.cluster.kill("h1"))?;
    site.cluster.start("h1")?;
    site.check_that_destage_waits("h1")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

/// The ending is the one that the taker of another of h1's disks makes. It leaves h1's pings unanswered.
#[test]
fn destage_waits_while_another_host_ends_the_owners_stalled_session_on_lio() -> Result<()> {
    let site = Site::with_a_stalled_destage()?;
    let (volume, portal) = (site.cluster.entry("vm")?.spec.volume, site.cables[1].address());
    let (admin, portal) = (ArrayAdmin::new(Default::default()), portal.to_string());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let ending = admin.end_sessions(&volume, "h1".parse()?, initiator_name(), Some(&portal));
    ensure!(runtime.block_on(ending).is_err(), "it waits for the stalled write");
    site.fabric.wait_for_a_closing_connection()?;
    site.cables[0].mend();
    site.check_that_the_guests_write_is_kept("h1")
}

/// A login skips a session that LIO is closing by itself, as it does when `change` changes an access list.
fn with_a_hidden_session(change: impl FnOnce(&Site) -> Result<()>) -> Result<Site> {
    let names = [initiator_name(), &format!("{}.second", initiator_name())];
    let site = Site::new(ONE_GROUP, "write-back", |fabric| fabric.admit_only(1, &names))?;
    let site = site.stall_a_destage()?;
    change(&site)?;
    site.fabric.wait_for_a_closing_connection()?;
    site.cables[0].mend();
    Ok(site)
}

fn widen(site: &Site) -> Result<()> {
    site.fabric.change_windows(1, 256)
}

fn replace_the_list_in_use(site: &Site) -> Result<()> {
    let session = site.cluster.entry("vm")?.data_session.context("no session")?;
    site.fabric.replace_access_list(1, &session.window.initiator)
}

fn wait_until_status_says(site: &Site, text: &str) -> Result<()> {
    wait_until(text, || site.cluster.status().is_ok_and(|it| it.to_string().contains(text)))
}

/// The source sees its socket close when the stall ends, but a proxy could have done that.
fn check_that_a_migration_passes_the_wait_on(site: &Site) -> Result<()> {
    site.cluster.run(&["disk", "migrate", "vm", "--to", "h2"])?;
    site.cluster.run(&["disk", "migrate", "vm", "--finish"])?;
    site.check_that_destage_waits("h2")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn destage_waits_for_a_stalled_session_that_lio_itself_is_closing() -> Result<()> {
    let site = with_a_hidden_session(widen)?;
    site.check_that_destage_waits("h1")?;
    wait_until_status_says(&site, "still holds a connection")?;
    site.cables[1].fail(CableFault::Closed)?;
    wait_until_status_says(&site, "from 64 to 256")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn a_migrations_destination_waits_for_a_session_that_lio_hides() -> Result<()> {
    check_that_a_migration_passes_the_wait_on(&with_a_hidden_session(widen)?)
}

#[test]
fn a_source_tells_its_destination_of_a_session_that_lio_hides_with_its_window_unchanged()
-> Result<()> {
    let site = with_a_hidden_session(replace_the_list_in_use)?;
    site.check_that_destage_waits("h1")?;
    let is_hidden = |entry: Entry| entry.data_session.is_some_and(|it| it.is_hidden);
    wait_until("h1 to see that", || site.cluster.entry("vm").is_ok_and(is_hidden))?;
    check_that_a_migration_passes_the_wait_on(&site)
}

fn a_killed_owners_hidden_session_needs_a_vouch(site: &Site, next_owner: &str) -> Result<()> {
    site.check_that_destage_waits(next_owner)?;
    wait_until_status_says(site, "from 64 to 256")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn a_successor_waits_for_a_killed_owners_session_that_lio_hides() -> Result<()> {
    let site = with_a_hidden_session(|site| widen(site).and(site.cluster.kill("h1")))?;
    a_killed_owners_hidden_session_needs_a_vouch(&site, "h2")
}

#[test]
fn a_successor_waits_for_a_killed_owners_session_whose_access_list_lio_has_replaced() -> Result<()>
{
    let replace = |site: &Site| {
        site.cluster.pause("h1")?;
        replace_the_list_in_use(site)?;
        site.fabric.wait_for_a_closing_connection()?;
        site.cluster.kill("h1")
    };
    let site = with_a_hidden_session(replace)?;
    site.check_that_destage_waits("h2")?;
    wait_until_status_says(&site, "has lost the LUN's reservation")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

/// h1 is paused while LIO replaces its access list, and while a proxy closes its connection.
fn with_a_paused_owners_hidden_session() -> Result<Site> {
    let site = with_a_hidden_session(|site| {
        site.cluster.pause("h1")?;
        replace_the_list_in_use(site)
    })?;
    site.cables[1].fail(CableFault::Closed)?;
    site.cables[1].mend();
    Ok(site)
}

#[test]
fn a_disk_that_migrates_away_and_back_still_waits_for_a_session_that_lio_hides() -> Result<()> {
    let site = with_a_paused_owners_hidden_session()?;
    site.cluster.resume("h1")?;
    site.check_that_destage_waits("h1")?;
    for host in ["h2", "h1"] {
        site.cluster.run(&["disk", "migrate", "vm", "--to", host])?;
        site.cluster.run(&["disk", "migrate", "vm", "--finish"])?;
        site.check_that_destage_waits(host)?;
    }
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

/// h1 never finds the LUN without its reservation, so only the entry tells it.
#[test]
fn an_owner_that_returns_from_a_pause_waits_for_its_session_that_lio_hides() -> Result<()> {
    let site = with_a_paused_owners_hidden_session()?;
    site.check_that_destage_waits("h2")?;
    site.cluster.resume("h1")?;
    site.check_that_destage_waits("h1")?;
    site.check_that_it_drains_after(|| site.vouch_for_h1())
}

#[test]
fn a_restarted_owner_waits_for_its_session_that_lio_hides() -> Result<()> {
    let site = with_a_hidden_session(|site| widen(site).and(site.cluster.kill("h1")))?;
    site.cluster.start("h1")?;
    a_killed_owners_hidden_session_needs_a_vouch(&site, "h1")
}

#[test]
fn a_change_of_lios_window_that_its_owner_has_outlived_holds_up_no_fail_over() -> Result<()> {
    let names = [initiator_name(), &format!("{}.second", initiator_name())];
    let site = Site::new(ONE_GROUP, "write-through", |fabric| fabric.admit_only(1, &names))?;
    let mut guest = site.connect("h1")?;
    guest.write(0, &[2; 512])?;
    site.cluster.drain("vm")?;
    widen(&site)?;
    let lists = Fabric::portal_group(1) + "/acls/*/cmdsn_depth";
    site.fabric.wait_for(&format!("! grep -qx 64 {lists}"))?;
    let window = || site.cluster.entry("vm").ok()?.data_session.map(|it| it.window.commands);
    wait_until("the new window", || guest.write(0, &[3; 512]).is_ok() && window() == Some(256))?;
    site.cluster.kill("h1")?;
    site.connect("h2")?.write(0, &[4; 512])?;
    ensure!(site.first_byte()? == 4);
    Ok(())
}

#[test]
fn a_killed_owners_stalled_counter_does_not_pass_for_a_roll_back_on_lio() -> Result<()> {
    let site = Site::new(TWO_GROUPS, "write-through", |_| Ok(()))?;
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
