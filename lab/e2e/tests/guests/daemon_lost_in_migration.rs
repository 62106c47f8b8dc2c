//! A vhost-user guest whose daemon goes at each of the moments that QEMU handles badly.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use serde_json::json;
use tandem_cluster::harness::{wait_for, wait_until};

use crate::vm::{FrontEnd, IMPOSSIBLE_PAUSE, LONG_PAUSE, Vm};
use crate::{CRAWL, DISK, FULL_SPEED, Site};

/// QEMU collects the dirty log once in each pass, and at this speed a pass takes minutes.
pub const STANDSTILL: u64 = 16 << 10;

#[test]
fn pages_read_before_the_sources_daemon_restarts_reach_the_destination() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let (source, destination) = read_into_pages_already_sent(site)?;
        site.cluster.stop("h1")?;
        site.cluster.start("h1")?;
        finish(source, &destination)
    })
}

#[test]
fn a_migrating_guest_gets_its_disk_back_with_the_daemon_and_its_later_reads_are_sent() -> Result<()>
{
    Site::run(FrontEnd::VhostUser, |site| {
        let (source, destination) = read_into_pages_already_sent(site)?;
        for _ in 0..2 {
            site.crash_under(&source, "h1")?;
        }
        finish(source, &destination)
    })
}

#[test]
fn a_guest_runs_on_if_its_migration_is_cancelled_or_fails_while_the_daemon_is_down() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        for ending in ["cancelled", "failed"] {
            let destination = site.prepare_destination("h2")?;
            source.begin_migration(&destination, CRAWL)?;
            source.wait_for_migration("active")?;
            source.expect_work()?;
            site.cluster.stop("h1")?;
            match ending {
                "cancelled" => source.cancel_migration()?,
                _ => destination.signal(Signal::KILL)?,
            }
            source.wait_for_migration(ending)?;
            site.cluster.start("h1")?;
            source.expect_work()?;
            drop(destination);
            site.cluster.run(&["disk", "migrate", DISK, "--abort"])?;
        }
        site.move_guest(source, "h2").map(drop)
    })
}

#[test]
fn pages_read_before_the_sources_daemon_dies_for_good_reach_the_destination() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let (source, destination) = read_into_pages_already_sent(site)?;
        site.cluster.kill("h1")?;
        finish_without_source(site, source, &destination)
    })
}

#[test]
fn a_guest_whose_relay_is_killed_too_never_runs_at_the_destination_and_can_try_again() -> Result<()>
{
    Site::run(FrontEnd::VhostUser, |site| {
        let (mut source, destination) = read_into_pages_already_sent(site)?;
        let relay = site.cluster.relay_of("h1")?;
        site.cluster.kill("h1")?;
        relay.kill_with_spares()?;
        source.set_migration_limits(FULL_SPEED, LONG_PAUSE)?;
        // From 10.1, QEMU gives the migration up by itself.
        if source.migration_outcome()?.is_ok() {
            let refused = || site.cluster.log("h2").is_ok_and(|log| log.contains("is incomplete"));
            wait_until("the destination to refuse the guest", refused)?;
            destination.expect_never_to_have_run()?;
        } else {
            drop(destination);
        }

        site.cluster.start("h1")?;
        source.resume()?;
        source.expect_work()?;
        // The source cannot tell that no copy from the first attempt is left.
        site.cluster.run(&["disk", "migrate", DISK, "--abort"])?;
        site.move_guest(source, "h2").map(drop)
    })
}

#[test]
fn a_guest_migrates_away_from_a_dead_daemon() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        // Only some kills find that a request has overtaken another.
        for (from, to) in [("h1", "h2"), ("h2", "h3"), ("h3", "h1")] {
            let destination = site.prepare_destination(to)?;
            site.cluster.kill(from)?;
            source.begin_migration(&destination, FULL_SPEED)?;
            finish_without_source(site, source, &destination)?;
            site.cluster.start(from)?;
            source = destination;
        }
        Ok(())
    })
}

#[test]
fn a_guest_arrives_at_a_daemon_that_restarted_while_its_qemu_waited() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        let destination = site.prepare_destination("h2")?;
        site.cluster.kill("h2")?;
        site.cluster.start("h2")?;
        source.begin_migration(&destination, FULL_SPEED)?;
        finish(source, &destination)?;
        // A QEMU 7.2 that has missed one disconnection misses all the later ones too.
        site.crash_under(&destination, "h2")
    })
}

#[test]
fn a_save_after_a_restart_does_not_give_the_disk_to_a_copy_that_stayed_paused() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        let copy = leave_paused_copy(site, &mut source, || Ok(()))?;
        site.crash_under(&source, "h1")?;
        save_and_continue_copy(site, source, copy)
    })
}

#[test]
fn a_save_does_not_give_the_disk_to_a_copy_that_was_made_while_the_daemon_was_down() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        let copy = leave_paused_copy(site, &mut source, || site.cluster.kill("h1"))?;
        site.cluster.start("h1")?;
        save_and_continue_copy(site, source, copy)
    })
}

/// QEMU tells a device that is stopped nothing of a migration.
#[test]
fn a_save_does_not_give_the_disk_to_a_copy_that_was_made_while_the_guest_was_paused() -> Result<()>
{
    Site::run(FrontEnd::VhostUser, |site| {
        let mut source = site.boot_churning()?;
        source.pause()?;
        let mut copy = leave_paused_copy(site, &mut source, || Ok(()))?;
        copy.wait_until_loaded_paused()?;
        save_and_continue_copy(site, source, copy)
    })
}

/// A caretaker prepares the destination. With slow flash, the guest runs again before its daemon has taken in the intent.
#[test]
fn a_save_does_not_give_the_disk_to_a_copy_that_was_made_while_the_daemon_was_frozen() -> Result<()>
{
    Site::run(FrontEnd::VhostUser, |site| {
        site.cluster.restart_with("h1", "flash_latency", "50ms")?;
        let mut source = site.machine("count").boot(&site.at_h1)?;
        source.expect_work()?;
        source.pause()?;
        site.cluster.pause("h1")?;
        let mut copy = site.prepare_destination("h2")?;
        copy.pause()?;
        source.begin_migration(&copy, FULL_SPEED)?;
        source.wait_for_migration("completed")?;
        copy.wait_until_loaded_paused()?;
        thread::scope(|scope| {
            // QEMU cannot start the device without the daemon, so its request is the first that the daemon finds.
            let resumed = scope.spawn(|| wait_for("the source to go on", || source.resume()));
            thread::sleep(Duration::from_secs(2));
            // The fence would otherwise end the daemon's claim before it had taken in the intent.
            site.cluster.pause("array")?;
            site.cluster.resume("h1")?;
            let resumed = resumed.join().expect("it does not panic");
            thread::sleep(Duration::from_secs(1));
            site.cluster.resume("array").and(resumed)
        })?;
        save_and_continue_copy(site, source, copy)
    })
}

/// The guest is migrated after `fault`, and then runs on at its source.
fn leave_paused_copy(site: &Site, source: &mut Vm, fault: impl Fn() -> Result<()>) -> Result<Vm> {
    let mut copy = site.prepare_destination("h2")?;
    copy.pause()?;
    fault()?;
    source.begin_migration(&copy, FULL_SPEED)?;
    source.wait_for_migration("completed")?;
    wait_for("the source to go on", || source.resume()).map(|()| copy)
}

fn save_and_continue_copy(site: &Site, mut source: Vm, mut copy: Vm) -> Result<()> {
    source.expect_work()?;
    source.call("migrate", json!({"uri": "exec:cat >/dev/null"}))?;
    source.wait_for_migration("completed")?;
    copy.resume()?;
    site.wait_for_note("its guest has arrived at another host")?;
    assert_eq!(site.owner()?, "h1");
    wait_for("the source to go on", || source.resume())?;
    source.expect_work()?;
    copy.expect_io_error()
}

/// Returns in mid-migration, with pages that only the uncollected dirty log knows to have changed.
pub fn read_into_pages_already_sent(site: &Site) -> Result<(Vm, Vm)> {
    let mut source = site.boot_churning()?;
    let destination = site.prepare_destination("h2")?;
    source.set_migration_limits(16 << 20, IMPOSSIBLE_PAUSE)?;
    source.migrate(&destination)?;
    source.wait_for_first_pass()?;
    source.set_migration_limits(STANDSTILL, IMPOSSIBLE_PAUSE)?;
    source.expect_work()?;
    Ok((source, destination))
}

fn finish(source: Vm, destination: &Vm) -> Result<()> {
    complete(source)?;
    destination.expect_work()
}

/// A dead daemon cannot say that its guest has left.
fn finish_without_source(site: &Site, source: Vm, destination: &Vm) -> Result<()> {
    complete(source)?;
    site.cluster.finish_migration(DISK)?;
    destination.expect_work()
}

pub fn complete(mut source: Vm) -> Result<()> {
    source.set_migration_limits(FULL_SPEED, LONG_PAUSE)?;
    source.wait_for_migration("completed")?;
    source.kill().map(drop)
}
