//! Every scenario of `tandem-lab chaos`, a short random run, and the steps for separate machines.

use std::process::Command;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, run_tool};

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
const LAB: &str = env!("CARGO_BIN_EXE_e2e-tandem-lab");

fn chaos(args: &[&str]) -> Result<String> {
    run_tool(Command::new(LAB).arg("chaos").args(args))
}

macro_rules! scenarios {
    ($($name:ident)*) => {
        $(
            #[test]
            fn $name() -> Result<()> {
                chaos(&["--seed", "1", "--scenario", &stringify!($name).replace('_', "-")]).map(drop)
            }
        )*

        #[test]
        fn no_scenario_is_left_out() {
            let all = tandem_chaos::SCENARIOS.iter().map(|it| it.name.replace('-', "_"));
            assert_eq!(all.collect::<Vec<_>>(), [$(stringify!($name)),*]);
        }
    };
}

mod promises_hold_when {
    use super::*;

    scenarios! {
        owner_killed
        owner_restarted
        owner_shut_down
        owner_restarts_warm
        owner_wiped
        owner_rolled_back
        owner_cut_off
        owner_paused_through_takeover
        owner_returns_from_caretaker
        owner_forced_out_alive
        owner_forced_out_while_down
        owner_never_replaced
        owner_has_a_twin
        mirror_killed
        mirror_wiped
        mirror_rolled_back
        second_death_after_takeover
        second_death_after_repair
        three_copies_two_deaths
        evacuate
        owner_alone_then_destroyed
        owner_alone_then_rejoined
        owner_alone_then_rolled_back
        two_hosts
        mirror_space_full
        full_journal
        write_through_policy
        resized_alone
        copies_and_policy_changed
        etcd_down
        etcd_deleted
        etcd_restored
        etcd_deleted_owner_wiped
        array_restarted
        array_has_bad_sectors
        array_loses_commands
        osd_stalled
        osd_stalled_owner_restarted
        osd_restarted
        everything_killed
        everything_killed_owner_wiped
        rot_on_owner
        rot_on_mirror
        rot_in_both_copies
        mirror_flash_dies
        mirror_flash_hangs_with_no_standby
        mirror_flash_hangs_with_no_standby_or_array
        owner_flash_dies
        owner_flash_hangs_and_returns
        owner_flash_has_a_bad_sector
        owner_starts_with_dead_flash
        owner_starts_with_hung_flash
        power_cut_leaves_one_drive
        flash_syncs_fail
        one_drive_dies
        one_drive_hangs
        one_drive_wiped
        one_drive_rolled_back
        one_drive_is_late
        one_drive_is_replaced
        two_drives_change_paths
        both_copies_gone
        retire
        migrate_around
        migrate_to_mirror
        migrate_during_repair
        migrate_then_source_destroyed
        migrate_source_killed
        migrate_source_paused
        migrate_source_cut_off
        migrate_destination_killed
        migrate_destination_paused
        migrate_destination_cut_off
        migrate_mirror_killed
        migrate_mirror_paused
        migrate_mirror_cut_off
        migrate_etcd_killed
        migrate_etcd_paused
        migrate_etcd_cut_off
        migrate_aborted
        commands_repeated
        unknown_figures
        invalid_requests
    }
}

#[test]
fn promises_hold_through_random_faults() -> Result<()> {
    chaos(&["--seed", "1", "--duration", "15s", "--netns", "--hosts", "4", "--disks", "3"])
        .map(drop)
}

#[test]
fn promises_hold_through_random_faults_and_power_cuts_on_block_devices() -> Result<()> {
    let shape = ["--duration", "15s", "--hosts", "4", "--disks", "3"];
    chaos(&[&["--seed", "2", "--flash", "device"], &shape[..]].concat()).map(drop)
}

#[test]
fn promises_hold_through_random_faults_and_power_cuts_on_files() -> Result<()> {
    let shape = ["--duration", "15s", "--hosts", "4", "--disks", "3"];
    chaos(&[&["--seed", "2", "--flash", "file"], &shape[..]].concat()).map(drop)
}

#[test]
fn promises_hold_through_power_cuts_when_writes_share_a_sync() -> Result<()> {
    chaos(&["--seed", "1", "--flash", "file", "--scenario", "power-cut-leaves-one-drive"]).map(drop)
}

#[test]
fn promises_hold_when_a_shared_sync_fails() -> Result<()> {
    chaos(&["--seed", "1", "--flash", "file", "--scenario", "flash-syncs-fail"]).map(drop)
}

#[test]
fn histories_recorded_by_hand_pass_a_fail_over_and_show_a_loss() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).flash_size("64M").up()?;
    let record = |uri: &str, name: &str, flags: &[&str]| -> Result<String> {
        let file = cluster.dir().join(name).display().to_string();
        chaos(&[&["record", "--uri", uri, "--span", "8M", "--history", &file], flags].concat())?;
        Ok(file)
    };
    cluster.create_disk("vm", "8M")?;
    let first = record(&cluster.attach("vm", "h1")?.nbd, "first", &["--duration", "1s"])?;
    cluster.kill("h1")?;
    let moved = cluster.force_attach("vm", "h2")?.nbd;
    let second = record(&moved, "second", &["--duration", "0s", "--attachment", "2"])?;
    chaos(&["check", &first, &second])?;

    cluster.create_disk("empty", "8M")?;
    let empty = record(&cluster.attach("empty", "h3")?.nbd, "empty", &["--duration", "0s"])?;
    let message = cluster.lab_refusal(&["chaos", "check", &first, &empty])?;
    ensure!(message.contains("a promise was broken"), "{message}");
    Ok(())
}
