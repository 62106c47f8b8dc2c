//! Named faults. Each strikes under load, shows that it bit, and ends in [`Trial`]'s calm.

mod ceph;
mod changes;
mod drives;
mod etcd_loss;
mod flash;
mod interface;
mod loss;
pub(crate) mod migration;
mod mirror;
mod owner;
mod power;
mod services;
mod write_through;

use anyhow::Result;
use migration::Victim;
use tandem_cluster::harness::FileMode::{Failing, Hung};

use crate::trial::ArrayKind::{Ceph, Test};
use crate::trial::faults::Outage::{Cut, Kill, Pause};
use crate::trial::{ArrayKind, Options, Report, Setup, Trial};

/// A story, and the cluster that it needs.
pub struct Scenario {
    /// What `--scenario` calls it.
    pub name: &'static str,
    setup: Setup,
    story: fn(&mut Trial) -> Result<()>,
}

impl Scenario {
    pub(crate) fn can_run_on(&self, array: ArrayKind) -> bool {
        self.setup.array.is_none_or(|only| only == array)
    }

    pub(crate) fn run(&self, options: &Options) -> Result<Report> {
        Trial::run(self.name, self.setup, options, self.story)
    }
}

const fn scenario(
    name: &'static str,
    setup: Setup,
    story: fn(&mut Trial) -> Result<()>,
) -> Scenario {
    Scenario { name, setup, story }
}

const THREE: Setup = Setup::PLAIN;
const FOUR: Setup = Setup::PLAIN.hosts(4);
/// Data that is dirty at one step of a story is still dirty at the next.
const SLOW_IOPS: u64 = 400;
const SMALL_FLASH: Setup = Setup { flash_bytes: 32 << 20, ..THREE.array_iops(SLOW_IOPS) };
const SEVERAL_DRIVES: Setup =
    Setup { drives: 3, flash_bytes: 64 << 20, ..THREE.hosts(2).array_iops(SLOW_IOPS) };

const CROWDED: Setup =
    Setup { flash_bytes: 256 << 20, holds_dirty_data: true, ..FOUR.array_iops(20_000) };

/// Every scenario.
#[rustfmt::skip]
pub const SCENARIOS: &[Scenario] = &[
    scenario("owner-killed", THREE, owner::killed),
    scenario("owner-restarted", THREE, owner::restarted),
    scenario("owner-shut-down", THREE, owner::shut_down),
    scenario("owner-restarts-warm", THREE, owner::restarts_warm),
    scenario("owner-wiped", THREE, owner::wiped),
    scenario("owner-rolled-back", THREE, owner::rolled_back),
    scenario("owner-cut-off", THREE.netns(), owner::cut_off),
    scenario("owner-paused-through-takeover", THREE.netns(), owner::paused_through_takeover),
    scenario("owner-returns-from-caretaker", THREE, owner::returns_from_caretaker),
    scenario("owner-forced-out-alive", THREE, owner::forced_out_alive),
    scenario("owner-forced-out-while-down", THREE, owner::forced_out_while_down),
    scenario("owner-never-replaced", THREE, owner::never_replaced),
    scenario("owner-has-a-twin", THREE, owner::has_a_twin),
    scenario("mirror-killed", THREE, mirror::killed),
    scenario("mirror-wiped", THREE, mirror::wiped),
    scenario("mirror-rolled-back", THREE, mirror::rolled_back),
    scenario("second-death-after-takeover", FOUR.array_iops(SLOW_IOPS), mirror::second_death_after_takeover),
    scenario("second-death-after-repair", FOUR.array_iops(SLOW_IOPS), mirror::second_death_after_repair),
    scenario("three-copies-two-deaths", THREE.hosts(5), mirror::three_copies_two_deaths),
    scenario("evacuate", FOUR.array_iops(SLOW_IOPS), mirror::evacuate),
    scenario("owner-alone-then-destroyed", THREE.netns().array_iops(SLOW_IOPS), write_through::alone_then_destroyed),
    scenario("owner-alone-then-rejoined", THREE, write_through::alone_then_rejoined),
    scenario("owner-alone-then-rolled-back", THREE.netns(), write_through::alone_then_rolled_back),
    scenario("two-hosts", THREE.hosts(2), write_through::two_hosts),
    scenario("mirror-space-full", SMALL_FLASH, write_through::mirror_space_full),
    scenario("full-journal", THREE.netns().only_on(Test), write_through::full_journal),
    scenario("write-through-policy", THREE, write_through::policy),
    scenario("resized-alone", THREE.netns().array_iops(SLOW_IOPS), changes::resized_alone),
    scenario("copies-and-policy-changed", THREE.array_iops(SLOW_IOPS), changes::copies_and_policy),
    scenario("etcd-down", THREE, services::etcd_down),
    scenario("etcd-deleted", CROWDED, etcd_loss::deleted),
    scenario("etcd-restored", CROWDED, etcd_loss::restored),
    scenario("etcd-deleted-owner-wiped", CROWDED, etcd_loss::deleted_and_owner_wiped),
    scenario("array-restarted", THREE, services::array_restarted),
    scenario("array-has-bad-sectors", THREE.only_on(Test), services::array_has_bad_sectors),
    scenario("array-loses-commands", Setup { short_array_deadline: true, ..THREE.only_on(Test) }, services::array_loses_commands),
    scenario("osd-stalled", Setup { short_array_deadline: true, ..THREE.only_on(Ceph) }, ceph::osd_stalled),
    scenario("osd-stalled-owner-restarted", Setup { short_array_deadline: true, ..THREE.only_on(Ceph) }, ceph::osd_stalled_owner_restarted),
    scenario("osd-restarted", THREE.only_on(Ceph), ceph::osd_restarted),
    scenario("everything-killed", THREE, services::everything_killed),
    scenario("everything-killed-owner-wiped", THREE, services::everything_killed_owner_wiped),
    scenario("rot-on-owner", THREE, loss::rot_on_owner),
    scenario("rot-on-mirror", THREE, loss::rot_on_mirror),
    scenario("rot-in-both-copies", THREE, loss::rot_in_both_copies),
    scenario("mirror-flash-dies", FOUR.array_iops(SLOW_IOPS), |t| flash::mirror_fails(t, Failing)),
    scenario("mirror-flash-hangs-with-no-standby", Setup { standbys: false, ..FOUR.array_iops(SLOW_IOPS) }, flash::only_mirror_hangs),
    scenario("mirror-flash-hangs-with-no-standby-or-array", Setup { standbys: false, ..FOUR.array_iops(SLOW_IOPS) }, flash::only_mirror_hangs_without_array),
    scenario("owner-flash-dies", FOUR, flash::owner_dies),
    scenario("owner-flash-hangs-and-returns", THREE, flash::owner_hangs_and_returns),
    scenario("owner-flash-has-a-bad-sector", THREE, flash::owner_has_a_bad_sector),
    scenario("owner-starts-with-dead-flash", THREE, |t| flash::owner_starts_without(t, Failing)),
    scenario("owner-starts-with-hung-flash", THREE, |t| flash::owner_starts_without(t, Hung)),
    scenario("power-cut-leaves-one-drive", THREE.hosts(2).on_devices(), power::cut_with_one_drive_left),
    scenario("flash-syncs-fail", THREE.hosts(2).array_iops(SLOW_IOPS).on_devices(), power::syncs_fail),
    scenario("one-drive-dies", SEVERAL_DRIVES, |t| drives::one_fails(t, Failing)),
    scenario("one-drive-hangs", SEVERAL_DRIVES, |t| drives::one_fails(t, Hung)),
    scenario("one-drive-wiped", SEVERAL_DRIVES, |t| drives::one_comes_back(t, true)),
    scenario("one-drive-rolled-back", SEVERAL_DRIVES, |t| drives::one_comes_back(t, false)),
    scenario("one-drive-is-late", SEVERAL_DRIVES, drives::one_is_late),
    scenario("one-drive-is-replaced", SEVERAL_DRIVES, drives::one_is_replaced),
    scenario("two-drives-change-paths", SEVERAL_DRIVES, drives::two_change_paths),
    scenario("both-copies-gone", THREE, loss::both_copies_gone),
    scenario("retire", FOUR, loss::retire),
    scenario("migrate-around", THREE, migration::around),
    scenario("migrate-to-mirror", THREE, migration::to_mirror),
    scenario("migrate-during-repair", FOUR.array_iops(SLOW_IOPS), migration::during_repair),
    scenario("migrate-then-source-destroyed", FOUR, migration::then_source_destroyed),
    scenario("migrate-source-killed", FOUR, |t| migration::disturbed(t, Victim::Source, Kill)),
    scenario("migrate-source-paused", FOUR, |t| migration::disturbed(t, Victim::Source, Pause)),
    scenario("migrate-source-cut-off", FOUR.netns(), |t| migration::disturbed(t, Victim::Source, Cut)),
    scenario("migrate-destination-killed", FOUR, |t| migration::disturbed(t, Victim::Destination, Kill)),
    scenario("migrate-destination-paused", FOUR, |t| migration::disturbed(t, Victim::Destination, Pause)),
    scenario("migrate-destination-cut-off", FOUR.netns(), |t| migration::disturbed(t, Victim::Destination, Cut)),
    scenario("migrate-mirror-killed", FOUR, |t| migration::disturbed(t, Victim::Mirror, Kill)),
    scenario("migrate-mirror-paused", FOUR, |t| migration::disturbed(t, Victim::Mirror, Pause)),
    scenario("migrate-mirror-cut-off", FOUR.netns(), |t| migration::disturbed(t, Victim::Mirror, Cut)),
    scenario("migrate-etcd-killed", FOUR, |t| migration::disturbed(t, Victim::Etcd, Kill)),
    scenario("migrate-etcd-paused", FOUR, |t| migration::disturbed(t, Victim::Etcd, Pause)),
    scenario("migrate-etcd-cut-off", FOUR.netns(), |t| migration::disturbed(t, Victim::Etcd, Cut)),
    scenario("migrate-aborted", THREE, interface::abort),
    scenario("commands-repeated", THREE.only_on(Test), interface::commands_repeated),
    scenario("unknown-figures", THREE, interface::unknown_figures),
    scenario("invalid-requests", THREE, interface::invalid_requests),
];
