//! A real Linux guest under QEMU, through migrations, restarts and the loss of its host.

mod adoption;
mod anywhere;
mod daemon_lost_in_migration;
mod early_request;
mod hidden;
mod image;
mod kernel_lun;
mod libvirt;
mod libvirts_words;
mod long_migrations;
mod nova;
mod pacemaker;
mod printed;
mod qmp;
mod random_migrations;
mod relay_killed_in_migration;
mod sharing;
mod stale;
mod switch_overs;
mod tickets;
mod trim;
mod uefi;
mod vm;

use std::process::Command;

use anyhow::{Context, Result};
use hidden::*;
use image::Image;
use sharing::*;
use stale::*;
use tandem_admin::{Config, Operator};
use tandem_cluster::harness::{Attachment, Cluster, run_tool};
use vm::{FrontEnd, Machine, Vm};

const DISK: &str = "vm";
const FULL_SPEED: u64 = 4 << 30;
const CRAWL: u64 = 1 << 20;

macro_rules! over_each_front_end {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn over_nbd() -> anyhow::Result<()> {
                super::Site::run(super::FrontEnd::Nbd, super::$test)
            }

            #[test]
            fn over_vhost_user() -> anyhow::Result<()> {
                super::Site::run(super::FrontEnd::VhostUser, super::$test)
            }
        }
    )*};
}

over_each_front_end! {
    a_guest_migrates_around_the_cluster_with_dirty_data,
    a_cancelled_migration_leaves_the_source_running,
    a_guest_sees_no_error_when_its_daemon_is_killed_and_restarted,
    a_guest_sees_no_error_when_every_daemon_is_restarted_in_turn,
    a_write_with_fdatasync_reaches_the_daemon_as_one_request,
    a_database_that_loses_its_host_has_every_commit_on_another,
    a_databases_checkpoint_checks_clean_from_its_export_and_from_the_volume,
    a_forced_out_guest_gets_errors_at_its_printed_address_when_the_disk_returns,
    a_forced_out_guest_gets_errors_at_the_fixed_address_when_the_disk_returns,
    a_second_qemu_is_refused_at_every_address_unless_the_disk_is_shared,
    a_qemu_that_another_process_connects_for_is_one_guest_like_any_other,
    qemu_nbd_takes_a_guests_place_only_if_it_can_write,
    a_qemu_that_has_yet_to_reconnect_keeps_its_place,
    a_guest_can_be_started_again_as_soon_as_it_is_killed,
    a_qemu_that_closes_the_disk_gives_up_its_place,
    a_shared_disk_does_not_migrate_from_under_a_second_guest,
    a_shared_disk_follows_its_guest_and_no_stale_copy,
    no_guest_migrates_unchecked_while_one_that_was_forced_out_may_run,
    saved_memory_is_restored_by_hand_only_if_the_operator_has_vouched_since_the_last_write,
    after_a_force_an_incoming_qemu_is_let_in_by_an_attach_that_says_resume,
}

fn a_guest_migrates_around_the_cluster_with_dirty_data(site: &Site) -> Result<()> {
    let mut vm = site.boot_churning()?;
    for host in ["h2", "h3", "h1"] {
        vm = site.move_guest(vm, host)?;
    }
    Ok(())
}

fn a_cancelled_migration_leaves_the_source_running(site: &Site) -> Result<()> {
    let mut source = site.boot_churning()?;
    let destination = site.prepare_destination("h2")?;
    source.begin_migration(&destination, CRAWL)?;
    source.wait_for_migration("active")?;
    source.expect_work()?;
    source.cancel_migration()?;
    source.wait_for_migration("cancelled")?;
    drop(destination);
    site.cluster.run(&["disk", "migrate", DISK, "--abort"])?;

    source.expect_work()?;
    assert_eq!(site.owner()?, "h1");
    site.move_guest(source, "h2").map(drop)
}

fn a_guest_sees_no_error_when_its_daemon_is_killed_and_restarted(site: &Site) -> Result<()> {
    let mut vm = site.boot_churning()?;
    site.crash_under(&vm, "h1")?;
    // After a migration the rings are far from zero, and the record of requests in flight is new.
    vm = site.move_guest(vm, "h2")?;
    site.crash_under(&vm, "h2")
}

fn a_guest_sees_no_error_when_every_daemon_is_restarted_in_turn(site: &Site) -> Result<()> {
    let vm = site.boot_churning()?;
    for host in site.cluster.hosts() {
        site.cluster.stop(&host)?;
        site.cluster.start(&host)?;
        vm.expect_work()?;
    }
    Ok(())
}

#[test]
fn detach_refuses_under_a_paused_vhost_user_guest_whose_daemon_has_restarted() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut vm = site.machine("churn").boot(&site.at_h1.fixed(DISK)?)?;
        vm.expect_work()?;
        vm.pause()?;
        for stop in [Cluster::stop, Cluster::kill] {
            stop(&site.cluster, "h1")?;
            site.cluster.start("h1")?;
            let refusal = site.cluster.run(&["disk", "detach", DISK]).err();
            let refusal = format!("{:#}", refusal.context("the disk was detached")?);
            assert!(refusal.contains("1 open connection"), "{refusal}");
        }
        vm.resume()?;
        vm.expect_work()
    })
}

fn a_write_with_fdatasync_reaches_the_daemon_as_one_request(site: &Site) -> Result<()> {
    let commits = site.machine("commit").boot(&site.at_h1)?.wait_for_progress(1)?;
    assert_eq!(site.writes_and_flushes("h1")?, (commits, 0));
    Ok(())
}

#[test]
fn a_guest_that_booted_believing_in_a_write_cache_migrates_and_goes_on_flushing() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let front_end = FrontEnd::VhostUserWithoutCacheMode;
        let vm = Machine { front_end, ..site.machine("churn") }.boot(&site.at_h1)?;
        // A device that starts after `--to` cannot give the source's word.
        vm.expect_work()?;
        let vm = site.move_guest(vm, "h2")?;
        site.crash_under(&vm, "h2")?;
        assert_ne!(site.writes_and_flushes("h2")?.1, 0);
        Ok(())
    })
}

fn a_database_that_loses_its_host_has_every_commit_on_another(site: &Site) -> Result<()> {
    let vm = site.machine("ledger").boot(&site.at_h1)?;
    vm.wait_for_progress(100)?;
    site.expect_dirty_data()?;
    site.cluster.kill("h1")?;
    let committed = vm.kill()?.context("the guest committed nothing")?;
    site.cluster.wipe_flash("h1")?;

    let vm = site.machine("audit").boot(&site.cluster.force_attach(DISK, "h2")?)?;
    let found = vm.wait_for_progress(0)?;
    assert!(found >= committed, "{committed} rows were committed, and {found} are left");
    Ok(())
}

fn a_databases_checkpoint_checks_clean_from_its_export_and_from_the_volume(
    site: &Site,
) -> Result<()> {
    let (cluster, vm) = (&site.cluster, site.machine("ledger").boot(&site.at_h1)?);
    let committed = vm.wait_for_progress(100)?;
    site.expect_dirty_data()?;
    let export: Attachment = cluster.json(&["disk", "checkpoint", DISK, "--job", "a"])?;
    let later = vm.wait_for_progress(0)? + 10;
    vm.wait_for_progress(later)?;
    cluster.create_disk("restored", "128M")?;
    let restored = cluster.attach("restored", "h2")?;
    run_tool(Command::new("nbdcopy").args([&export.nbd, &restored.nbd]))?;

    cluster.run(&["disk", "checkpoint", DISK, "--job", "a", "--existing", "--to-array"])?;
    vm.expect_work()?;
    let mut volume = std::fs::read(cluster.array_path(DISK))?;
    let copy = Command::new("nbdcopy").args([&restored.nbd, "-"]).output()?.stdout;
    volume.truncate(128 << 20);
    assert!(volume == copy, "the volume is not the export");
    cluster.run(&["disk", "checkpoint", DISK, "--job", "a", "--release"])?;
    vm.kill()?;

    let found = site.machine("audit").boot(&restored)?.wait_for_progress(0)?;
    assert!((committed..later).contains(&found), "{found} rows are not {committed} to {later}");
    Ok(())
}

/// NBD has no way to tell a guest. The second time, the guest's connection has changed daemons.
#[test]
fn a_running_vhost_user_guest_is_told_that_its_disk_has_grown_and_uses_the_space() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let cluster = &site.cluster;
        cluster.create_disk("small", "32M")?;
        let vm = site.machine("expand").boot(&cluster.attach("small", "h1")?)?;
        vm.wait_for_progress(1)?;
        cluster.run(&["disk", "resize", "small", "--size", "48M"])?;
        vm.wait_for_progress(2)?;
        cluster.kill("h1")?;
        cluster.start("h1")?;
        cluster.run(&["disk", "resize", "small", "--size", "64M"])?;
        let used_kib = vm.wait_for_progress(3)?;
        assert!(used_kib > 42 << 10, "the guest has used only {used_kib} KiB");
        Ok(())
    })
}

/// Three hosts, and a disk on the first.
struct Site {
    cluster: Cluster,
    image: Image,
    front_end: FrontEnd,
    at_h1: Attachment,
}

impl Site {
    fn run<T>(front_end: FrontEnd, test: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        // The array is too slow to keep up with a guest, so there is always dirty data.
        let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).array_iops(100).up()?;
        let image = Image::build(cluster.dir())?;
        cluster.create_disk(DISK, "128M")?;
        let site = Self { at_h1: cluster.attach(DISK, "h1")?, cluster, image, front_end };
        test(&site).inspect_err(|_| site.cluster.keep_logs())
    }

    fn machine(&self, job: &'static str) -> Machine<'_> {
        Machine { image: &self.image, front_end: self.front_end, job }
    }

    fn boot_churning(&self) -> Result<Vm> {
        let vm = self.machine("churn").boot(&self.at_h1)?;
        vm.expect_work()?;
        Ok(vm)
    }

    fn prepare_destination(&self, host: &str) -> Result<Vm> {
        self.machine("churn").await_migration(&self.cluster.migrate(DISK, host)?)
    }

    /// Over vhost-user nobody runs `--finish`: the guest's own arrival must move the disk, and nothing before it.
    fn move_guest(&self, mut source: Vm, host: &str) -> Result<Vm> {
        let destination = self.prepare_destination(host)?;
        source.expect_work()?;
        assert_ne!(self.owner()?, host);
        self.expect_dirty_data()?;

        source.begin_migration(&destination, FULL_SPEED)?;
        source.wait_for_migration("completed")?;
        self.quit_source(source)?;
        destination.expect_work()?;
        assert_eq!(self.owner()?, host);
        Ok(destination)
    }

    /// NBD does not show the source that its guest has left, so the operator must say so.
    fn quit_source(&self, source: Vm) -> Result<()> {
        if !matches!(self.front_end, FrontEnd::Nbd) {
            return source.kill().map(drop);
        }
        let refusal = self.cluster.refusal(&["disk", "migrate", DISK, "--finish"])?;
        assert!(refusal.contains("has not seen it leave"), "{refusal}");
        source.kill()?;
        self.cluster.finish_migration(DISK)
    }

    fn crash_under(&self, vm: &Vm, host: &str) -> Result<()> {
        self.expect_dirty_data()?;
        self.cluster.kill(host)?;
        self.cluster.start(host)?;
        vm.expect_work()
    }

    fn expect_dirty_data(&self) -> Result<()> {
        self.cluster.wait_for_disk(DISK, "dirty data", |disk| disk.dirty_bytes > Some(0)).map(drop)
    }

    /// How many of each a host's daemon has answered since it started.
    fn writes_and_flushes(&self, host: &str) -> Result<(u64, u64)> {
        let (config, host) = (Config::load(&self.cluster.config_path())?, host.parse()?);
        let report = tokio::runtime::Runtime::new()?.block_on(async {
            let mut reports = Operator::new(config)?.latencies([host].into_iter()).await;
            reports.remove(&host).context("the host did not answer")
        })?;
        Ok((report.write.counts.iter().sum(), report.flush.counts.iter().sum()))
    }

    fn owner(&self) -> Result<String> {
        self.cluster.show(DISK)?.owner.context("the disk has no owner")
    }
}
