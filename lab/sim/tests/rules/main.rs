//! Every rule is needed, and the checkers notice when it is gone.
//!
//! Each test takes one rule away and plays seeds until a promise is broken. The same seed must then
//! pass with the rule back. Where chance seldom needs a rule, a story sets the scene.

mod backups;
mod crashes;
mod damaged_flash;
mod drives;
mod erased_segments;
mod failed_destage;
mod forgotten_detach;
mod forgotten_disks;
mod idle;
mod lost_registry;
mod one_instant;
mod random_tickets;
mod refused_marks;
mod relog;
mod saved_cache;
mod short_rollbacks;
mod spare_copies;
mod stories;
mod switch_overs;
mod through_repairs;
mod tickets;
mod timed_lease;
mod torn_sectors;
mod torn_snapshots;
mod unfinished_writes;
mod unwritable_blocks;
mod witnesses;

use backups::*;
use crashes::*;
use damaged_flash::*;
use drives::*;
use erased_segments::*;
use failed_destage::*;
use forgotten_detach::*;
use forgotten_disks::*;
use idle::*;
use lost_registry::*;
use one_instant::*;
use refused_marks::*;
use relog::*;
use saved_cache::*;
use short_rollbacks::*;
use spare_copies::*;
use stories::*;
use switch_overs::*;
use tandem_protocol::rules::{Rule, waive};
use tandem_sim::{Promise, Verdict};
use through_repairs::*;
use tickets::*;
use torn_sectors::*;
use torn_snapshots::*;
use unfinished_writes::*;
use unwritable_blocks::*;
use witnesses::*;

/// The search ends at the first catch, so this only needs to be generous.
const SEEDS: u64 = 3000;

fn random_run(seed: u64) -> Verdict {
    tandem_sim::play(seed).1
}

fn is_caught(rule: Rule, story: fn(u64) -> Verdict, promise: Promise) {
    let caught = (0..SEEDS).find(|seed| {
        waive(Some(rule));
        story(*seed).is_err_and(|violation| violation.promise == promise)
    });
    let seed = caught.unwrap_or_else(|| panic!("nothing broke {promise:?} without {rule:?}"));
    waive(None);
    if let Err(violation) = story(seed) {
        panic!("seed {seed} fails even with {rule:?}: {violation}");
    }
}

#[test]
fn the_ordinary_seeds_find_a_mirror_that_counts_before_it_is_named() {
    let split_cluster = |number| random_run(8 * number + 5);
    is_caught(Rule::NameBeforeCounting, split_cluster, Promise::LatestRead);
}

#[test]
fn the_ordinary_seeds_find_a_backup_that_misses_a_write() {
    for rule in [Rule::MapBeforeStamp, Rule::MapBeforeCheckpoint] {
        is_caught(rule, random_run, Promise::Checkpoint);
    }
}

#[test]
fn a_volume_loses_the_zeros_of_its_new_space() {
    is_caught(Rule::StampZeros, a_volume_slips_back_before_its_journal_moves, Promise::LatestRead);
}

#[test]
fn a_volume_loses_the_zeros_over_its_old_journal() {
    for story in [
        a_volume_slips_back_after_its_journal_has_moved,
        a_lun_slips_back_as_it_grows_into_its_journal,
    ] {
        is_caught(Rule::StampZeros, story, Promise::LatestRead);
    }
}

#[test]
fn a_restart_forgets_a_drive_that_was_given_up() {
    let story = a_mirror_gives_up_the_last_copy_and_restarts;
    is_caught(Rule::GivenUpDriveIsLost, story, Promise::LatestRead);
}

macro_rules! needed {
    ($($test:ident: $rule:ident, $story:ident => $promise:ident;)*) => {
        // A new rule does not compile until it has a test.
        const _: fn(Rule) = |rule| match rule { $(Rule::$rule)|* => {} };
        $(
            #[test]
            fn $test() {
                is_caught(Rule::$rule, $story, Promise::$promise);
            }
        )*
    };
}

needed! {
    reused_positions_mix_up_epochs: VoidPastEnd, an_old_tail_returns => LatestRead;
    an_unrecorded_commit_point_loses_writes:
        RaiseCommitted, owner_dies_replacing_a_mirror => LatestRead;
    a_rotted_last_record_is_not_missed:
        RecordIdleCommitPoint, an_idle_disks_last_record_rots => LatestRead;
    a_failed_write_is_read_and_then_gone:
        LogFailedWrite, a_failed_write_through_outlives_its_owner => LatestRead;
    a_write_that_failed_unheard_is_read_and_then_gone:
        ListBeforeWritingThrough, an_owner_dies_before_its_write_through_fails => LatestRead;
    one_disk_ends_host_after_host: PassOver, a_disk_ends_the_daemon_of_each_taker => Drain;
    a_host_crashes_on_its_own_disk_for_ever:
        HoldBack, a_host_restarts_after_crashes_on_its_own_disk => Drain;
    a_dropped_mirror_that_counts_loses_writes: StopCountingFirst, a_drop_lands_late => LatestRead;
    an_unlisted_mirror_that_counts_loses_writes:
        ListBeforeCounting, a_listing_never_lands => LatestRead;
    a_dead_host_that_is_listed_makes_one_failure_two:
        ListOnlyTheLiving, a_dead_hosts_answer_arrives_late => Protection;
    a_stale_guest_writes_when_its_disk_returns: Generations, random_run => OneOwner;
    a_stale_guest_reconnects_and_is_served: OwnAddresses, random_run => OneOwner;
    a_saved_guest_is_restored_over_anothers_write:
        VoidTicketFirst, a_tool_writes_while_a_guest_is_saved => OneOwner;
    a_guest_without_a_ticket_is_restored_over_anothers_write:
        RestoreNeedsTicket, a_tool_writes_to_a_disk_that_never_had_a_ticket => OneOwner;
    a_saved_guest_is_restored_on_a_volume_that_anybody_could_change:
        DetachEndsTicket, a_saved_guests_disk_is_detached => OneOwner;
    a_guest_from_a_failed_switch_over_takes_the_disk:
        DoubtLateArrival, the_source_resumes_after_a_cut_at_the_switch_over => OneOwner;
    a_stale_copy_takes_the_disk_on_an_answer_that_is_out_of_date:
        ShutOutStaleCopy, the_source_writes_while_libvirts_answer_is_on_its_way => OneOwner;
    a_guests_disks_are_split_between_its_two_copies:
        DisksLeaveTogether, the_source_resumes_after_one_disk_has_left => OneOwner;
    a_restart_forgets_that_one_of_a_guests_disks_has_left:
        RecallHandovers, the_source_restarts_after_one_disk_has_left => OneOwner;
    a_restarted_source_takes_a_write_before_it_knows_of_the_other_disk:
        AwaitFormerHandovers, the_source_restarts_as_one_disk_leaves => OneOwner;
    a_migration_takes_a_shared_disk_from_a_second_guest:
        StrandNoGuest, one_of_two_guests_migrates => OneOwner;
    a_reader_at_the_destination_sees_the_first_try_of_a_write:
        ForwardNoFirstTry, a_tool_reads_at_the_destination_during_a_write => LatestRead;
    the_old_log_of_a_disk_that_writes_through_is_never_repaired:
        RecruitForRepair, a_dirty_disk_writes_through_and_loses_two_hosts_in_turn => LatestRead;
    a_stale_copy_that_never_asked_takes_the_disk_of_a_dead_source:
        WatchMigratingGuest, the_source_runs_on_and_dies_before_its_copy_asks => OneOwner;
    a_stale_copy_takes_the_disk_of_a_dead_source:
        OnlyOnSourcesWord, an_unwatched_source_runs_on_and_ends => OneOwner;
    a_fail_over_gives_a_stale_copy_the_disk:
        ForceIsNoWord, an_unwatched_source_is_failed_over_to_its_copy => OneOwner;
    a_guest_that_comes_by_hand_takes_anothers_disk:
        DoubtGuestByHand, another_guest_is_migrated_by_hand => OneOwner;
    a_save_after_a_restart_passes_for_the_sources_word:
        DoubtUnwatchedStop, the_source_misses_a_stop_and_its_guest_is_saved => OneOwner;
    a_frozen_source_dates_an_intent_late:
        LeaseAfterIntent, the_source_hears_of_the_intent_after_a_caretaker => OneOwner;
    a_guest_that_boots_at_the_destination_takes_anothers_disk:
        BootTakesOnlyUnused, a_guest_boots_at_the_destination_beside_another => OneOwner;
    a_guest_that_boots_at_the_destination_goes_on_from_older_data:
        BootReadsOnlyOwnDisk, a_booted_guest_reads_before_the_sources_last_write => OneOwner;
    a_later_save_passes_for_the_sources_word:
        FirstStopOnly, the_source_runs_on_and_is_saved => OneOwner;
    a_recovery_adopts_the_only_ledger_that_answers:
        DoubtLoneLedger, only_a_stranger_has_a_ledger => OneOwner;
    a_recovery_adopts_a_cluster_whose_hosts_have_the_same_names:
        DoubtOtherAuthority, only_a_stranger_with_familiar_hosts_has_a_ledger => OneOwner;
    a_write_with_one_copy_is_noticed: CommitWithCopies, random_run => Protection;
    an_uncommitted_write_is_seen_and_unseen: ShowOnlyCommitted, random_run => LatestRead;
    a_damaged_draft_passes_for_a_copy: DraftMatchesRecord, a_draft_is_damaged => Protection;
    rewritten_flash_loses_writes: KeepNeededRecords, random_run => Protection;
    a_record_counts_before_a_start_would_find_it:
        SegmentOrder, power_fails_on_slow_flash_that_was_erased => LatestRead;
    a_revived_disks_mirror_stores_nothing: WatermarkGoesBack, a_removed_disk_is_revived => Protection;
    a_torn_write_destroys_its_neighbour:
        FreshPhysicalSector, power_fails_on_large_physical_sectors => LatestRead;
    a_power_cut_takes_both_ends_of_a_segment: LabelFirst, power_fails_under_load => Drain;
    a_second_power_cut_takes_the_other_end: MendTornHead, power_fails_twice => Drain;
    a_power_cut_takes_both_ends_of_a_segment_of_fills:
        FillsSpareTheEnd, power_fails_during_a_large_miss => Drain;
    a_torn_fill_passes_for_a_later_logs_end: FindTornFills, a_log_reuses_torn_fills => Drain;
    a_torn_repair_stops_an_idle_disk: LabelOldRecords, power_fails_during_a_repair => Drain;
    an_erased_segment_hides_its_next_record: LabelAgain, clean_flash_is_erased => LatestRead;
    unreadable_flash_passes_for_empty_flash:
        UnreadIsNotEmpty, the_last_copy_is_unreadable_at_a_start => LatestRead;
    a_restart_forgets_a_record_that_cannot_be_read:
        KeepUnreadSegments, the_last_copy_has_bad_sectors => LatestRead;
    an_erased_segment_passes_for_an_unused_one:
        ErasedIsNotEmpty, the_last_copys_segment_is_erased => LatestRead;
    a_stale_owner_reads_without_a_lease: ReadLease, a_disk_is_taken_from_a_live_owner => OneOwner;
    a_slow_fill_hides_a_newer_write: FillBehindWrites, random_run => LatestRead;
    older_flash_restores_an_older_cache: SameToken, older_flash_is_put_back => LatestRead;
    a_cache_is_restored_again_after_writes: GuestEndsToken, random_run => LatestRead;
    a_cache_outlives_its_volumes_data:
        DetachEndsToken, a_volume_is_restored_during_a_stop => Drain;
    a_restored_cache_hides_a_write_through:
        RestoreUnderWrites, a_write_through_precedes_the_restore => LatestRead;
    a_restarted_holder_passes_for_its_old_self: Incarnations, a_mirror_is_rolled_back => LatestRead;
    an_unsealed_mirror_serves_a_stale_owner: Seal, a_disk_is_taken_from_a_live_owner => OneOwner;
    a_takeover_that_hears_too_few_loses_writes: Quorum, every_copy_is_out_of_sight => LatestRead;
    a_dead_device_that_passes_for_empty_loses_writes:
        FailedFlashIsSilent, a_mirrors_flash_is_out_for_a_while => LatestRead;
    a_record_on_a_dead_drive_passes_for_repaired:
        CountOnlyWorkingDrives, a_drive_dies_some_time_before_the_owner => Drain;
    a_suspect_drive_is_not_repaired: SuspectDriveIsNoCopy, a_suspect_drive_dies_with_the_owner => Drain;
    a_holder_is_dropped_with_the_last_copy:
        KeepPartialHolder, a_mirror_is_replaced_while_the_last_copy_is_away => Drain;
    a_read_fails_although_its_drive_returns:
        WaitForAbsentDrive, a_guest_reads_while_the_last_copy_is_away => Protection;
    a_failed_drive_passes_for_an_empty_one: FailedDriveIsSilent, the_last_copy_is_on_a_failed_drive => LatestRead;
    a_missing_drive_is_not_missed: UnreadDriveIsSilent, the_last_copy_is_on_a_missing_drive => LatestRead;
    data_is_called_lost_although_its_drive_returns:
        AbsentDriveMayReturn, the_last_copy_is_on_a_failed_drive => Protection;
    a_drive_that_was_given_up_is_not_missed:
        GivenUpDriveIsLost, a_running_mirror_gives_up_the_last_copy => LatestRead;
    a_disk_waits_for_a_drive_of_the_future: GiveUpAfterRollback, all_drives_go_back_past_a_replacement => Drain;
    a_drive_leaves_with_the_last_copy: MoveBeforeRemoving, the_drive_with_the_last_copy_is_removed => LatestRead;
    a_restart_makes_a_rotten_copy_count: RememberDamage, a_mirror_restarts_with_known_rot => Protection;
    an_accepted_loss_is_followed_by_another: FindAllDamageFirst, the_last_copy_rots_in_several_segments => Drain;
    a_drive_leaves_with_the_good_copy: VerifyOtherCopy, a_drive_is_removed_beside_a_rotten_copy => Protection;
    a_drive_leaves_with_the_trace_of_a_loss: DamagedIsNotMoved, a_drive_is_removed_with_a_rotten_last_copy => LatestRead;
    the_last_good_drive_is_removed: TestAnotherDriveFirst, a_drive_is_removed_just_after_the_other_has_died => Drain;
    a_missing_drive_is_forgotten_too_soon: RepairBeforeRemoving, the_last_copy_is_on_a_missing_drive => LatestRead;
    a_log_cut_short_loses_writes: ReachCommitted, owner_dies_replacing_a_mirror => LatestRead;
    an_unprotected_tail_strands_the_disk: ProtectTail, a_taker_dies_as_it_opens => Drain;
    an_unloaded_range_is_read_from_the_array: UnloadedIsUnknown, random_run => LatestRead;
    an_adopted_record_outlives_a_write_through:
        SupersedeUnloaded, a_write_through_precedes_the_load => LatestRead;
    a_sweep_passes_records_that_have_not_loaded: LoadBeforeWalking, random_run => LatestRead;
    the_adopted_log_hides_newer_writes: LoadUnderWrites, random_run => LatestRead;
    an_index_that_was_not_sent_counts_as_clean: UnsentIsUnknown, random_run => LatestRead;
    a_stale_write_steals_the_disk: Intent, random_run => OneOwner;
    a_guest_that_was_forced_out_takes_its_disk_back:
        GuestMayHaveLeft, a_disk_is_forced_back_to_its_source => Drain;
    an_interrupted_attach_undoes_the_next:
        OvertakeLateSwaps, an_interrupted_attach_lands_late => Drain;
    an_attach_that_was_taken_back_is_made:
        LastMoveDecides, an_attach_waits_at_a_host_that_is_cut_off => Drain;
    a_change_that_was_taken_back_is_made:
        LastCommandDecides, a_change_waits_at_a_host_that_is_paused => Drain;
    a_guest_is_served_after_its_disk_was_detached:
        SealBeforeDetached, a_disk_is_detached_from_a_live_owner => OneOwner;
    a_restore_undoes_a_detach: DetachMarksVolume, a_detach_is_missed_and_the_registry_restored => OneOwner;
    an_idle_disk_loses_the_write_that_woke_it:
        WakeEveryMember, a_disk_wakes_just_before_a_power_cut => LatestRead;
    a_recovery_undoes_a_detach: LedgerBeforeDetached, a_host_without_flash_detaches_a_disk => OneOwner;
    a_guest_reads_what_a_power_loss_takes_back:
        FlushFailedDestage, a_takeovers_destage_fails_half_way => LatestRead;
    a_detach_that_nobody_waits_for_never_ends: DetachedDiskDrains, a_detach_is_left_to_itself => Drain;
    a_destination_keeps_stale_warm_data:
        FollowWriteThroughs, a_write_through_precedes_a_handover => LatestRead;
    an_impossible_watermark_frees_dirty_data: SoundEntries, an_entry_is_overwritten => LatestRead;
    freeing_above_the_watermark_loses_writes: FreeBelowWatermark, random_run => Protection;
    a_spare_copy_is_freed_for_one_that_is_leaving:
        ReleaseOnlySpareCopies, an_evacuated_host_dies_with_the_owner => Drain;
    a_spare_copy_is_freed_for_one_in_the_owners_domain:
        CountOnlyKnownDomains, an_owner_starts_without_news_of_the_fleet => Protection;
    a_spare_copy_is_freed_past_the_commit_point:
        ReleaseBelowCommitPoint, a_third_copy_is_made_while_the_registry_is_away => Protection;
    a_spare_copy_is_freed_at_two_holders: UncountBeforeReleasing, the_answer_to_a_release_is_lost => Protection;
    a_spare_copy_counts_again_after_a_late_acknowledgement:
        IgnoreReleasedAcks, acknowledgements_are_repeated_after_a_release => Protection;
    a_spare_copy_is_freed_once_it_counts_again: ReleaseOnlyAsOffered, a_release_arrives_late => Protection;
    a_spare_copy_is_freed_for_a_holder_that_etcd_forgets:
        LedgerBeforeReleasing, a_holder_is_asked_to_release_for_one_that_it_does_not_know => Drain;
    a_spare_copy_that_was_freed_passes_for_a_repair: UnmapReleased, released_records_are_needed_again => Protection;
    unlocked_array_writes_put_old_over_new: RangeLock, random_run => OneOwner;
    a_failed_request_lands_on_newer_data: FenceOwnConnection, random_run => OneOwner;
    an_unfenced_owner_destages_old_over_new: ArrayEnforcesFence, random_run => OneOwner;
    a_held_write_lands_on_a_lun_that_is_mapped_anew:
        EndSessions, a_held_write_outlasts_the_reservation => OneOwner;
    a_held_write_lands_on_data_that_was_written_before_its_session_ended:
        EndSessionsFirst, a_sources_held_write_outlasts_the_reservation => OneOwner;
    a_write_that_lio_hides_lands_on_a_successors_data:
        DoubtHiddenSession, lio_hides_a_dead_owners_write => OneOwner;
    a_write_through_an_unrecorded_session_of_lio_lands_on_a_successors_data:
        RecordSessionFirst, lio_hides_a_write_that_was_sent_without_the_registry => OneOwner;
    a_write_whose_access_list_lio_has_replaced_lands_on_a_successors_data:
        DoubtLostFence, lio_replaces_a_dead_owners_access_list => OneOwner;
    a_ceph_client_that_is_not_blocklisted_destages_old_over_new: BlocklistHolder, random_run => OneOwner;
    a_write_in_flight_outlasts_a_handover_on_ceph: LetGoOnlyWhenQuiet, random_run => OneOwner;
    an_osd_with_an_old_map_takes_an_old_write: FetchLatestMap, random_run => OneOwner;
    a_late_write_changes_a_checkpoint_on_ceph:
        SpreadBan, a_write_reaches_ceph_after_a_checkpoint => Checkpoint;
    a_blocklisted_client_believes_its_success: ConfirmFence, a_stale_owner_writes_through_to_ceph => OneOwner;
    overlapping_writes_put_old_over_new: AimPastLastWrite, aimed_writes_are_late => OneOwner;
    a_copy_hides_a_newer_write:
        RelogOnlyLatest, a_block_is_overwritten_as_it_is_logged_again => LatestRead;
    a_record_is_freed_before_its_copy_is_safe:
        CommitRelogsFirst, an_owner_dies_with_copies_on_their_way => LatestRead;
    a_lost_copy_is_not_missed: RecordRelogs, the_last_copy_rots => LatestRead;
    a_lone_block_is_logged_again_for_ever:
        BoundRelogs, a_lone_block_waits_under_endless_load => Drain;
    a_drain_leaves_data_in_the_log:
        RelogOnlyInShortSweeps, a_checkpoint_and_a_drain_begin_among_copies => Drain;
    dead_copies_fill_the_journal_for_good:
        SweepUpToPinned, a_lone_owner_drains_over_many_bad_sectors => Drain;
    failed_passes_leave_no_room_for_the_oldest_blocks_copy:
        CopyOncePerRound, a_lone_owners_bad_blocks_keep_its_journal_filling => Drain;
    copies_starve_an_overwrite:
        CopiesAreNotPaced, a_lone_owners_bad_blocks_keep_its_journal_filling => Drain;
    an_unflushed_sweep_is_noticed: FlushBeforeWatermark, random_run => Drain;
    a_flush_is_believed_although_a_write_took_its_error:
        FailureDoubtsOthers, a_sweep_loses_a_write_in_the_arrays_cache => Drain;
    a_write_through_is_believed_while_its_error_is_on_its_way:
        HearOtherWrites, a_neighbour_takes_a_write_throughs_error => Protection;
    a_frame_that_was_only_in_the_arrays_cache_hides_later_ones:
        RewriteInheritedFrame, a_takeover_reads_a_frame_that_the_array_has_lost => LatestRead;
    a_takeover_replays_over_a_write_through: Supersede, random_run => LatestRead;
    a_write_that_starts_over_comes_back:
        KeepFinishedParts, a_large_write_outlives_its_claim => LatestRead;
    a_write_is_acknowledged_without_its_lost_parts:
        FailWritesAcrossLoss, a_large_write_spans_a_loss => Protection;
    a_write_is_acknowledged_without_its_start:
        FailWritesWithLostParts, a_large_write_ends_after_a_loss => Protection;
    an_adopted_write_is_read_and_comes_back:
        RepeatBeforeReads, unanswered_writes_are_adopted => LatestRead;
    a_drain_that_skips_leaves_a_hole:
        DrainSkipsNothing, a_block_is_overwritten_during_a_drain => Drain;
    a_restored_entry_loses_later_writes: DetectRollback, hosts_restart_on_a_restored_registry => LatestRead;
    an_epoch_that_no_ledger_has_cannot_be_recovered:
        LedgerBeforeAcknowledging, only_the_owner_hears_that_its_epoch_is_open => Protection;
    a_disk_that_no_ledger_has_is_used_and_left_out:
        LedgerBeforeFirstClaim, a_new_disk_meets_a_slow_ledger => Protection;
    a_disk_that_one_ledger_has_is_lost_with_it:
        TwoLedgers, a_disk_without_mirrors_loses_its_owners_flash => Drain;
    a_recovery_replays_over_a_write_through:
        SuperblockBeforeWriteThrough, only_the_owner_hears_of_the_watermark => OneOwner;
    an_epoch_that_its_volume_lacks_is_opened_again:
        SuperblockBeforeServing, a_destination_cannot_reach_the_array => OneOwner;
    a_witness_that_was_not_told_opens_a_restored_entry:
        TellEveryWitness, a_witness_misses_a_refused_opening => LatestRead;
    a_newcomer_is_its_own_witness:
        KeepUnseenWitnesses, a_mirror_is_replaced_while_the_superblock_fails => LatestRead;
    a_restart_believes_a_refused_superblock:
        ListHiddenVersions, the_array_shows_an_opening_that_it_has_refused => LatestRead;
    a_restart_believes_a_refused_version:
        ListInVersionSector, a_refused_write_hides_the_versions_sector => LatestRead;
    a_restart_overlooks_what_is_under_a_torn_slot:
        DoubtTornSlot, a_slot_is_torn_only_in_the_arrays_cache => LatestRead;
    a_witness_drops_its_record_for_room:
        WitnessesStayHolders, a_witness_has_a_full_ledger => LatestRead;
    a_stranger_that_asks_nobody_opens_a_restored_entry:
        HearAWitness, every_witness_of_a_refused_opening_is_down => LatestRead;
    a_dropped_mirror_opens_a_restored_entry:
        NameBeforeCounting, a_mirror_is_replaced_while_the_array_is_away => LatestRead;
    one_bad_sector_hides_a_new_mirror: WriteTwoPlaces, one_place_of_the_superblock_goes_bad => LatestRead;
    an_unreadable_superblock_is_taken_on_trust:
        ReadTwoPlaces, two_places_of_the_superblock_go_bad => LatestRead;
    a_second_opening_of_an_epoch_serves_old_data:
        OneOpeningOfAnEpoch, a_stalled_handover_ends_on_a_restored_registry => LatestRead;
    a_snapshot_of_a_later_era_brings_back_an_ended_attachment:
        EpochsOrderEras, a_snapshot_from_before_the_disk_was_forgotten_is_restored => OneOwner;
    a_second_opening_that_is_closed_passes_for_the_first:
        CheckBeforeClosing, a_second_opening_is_shut_down_before_it_reaches_the_array => LatestRead;
    a_second_history_hides_behind_its_later_epochs:
        RememberUnheardOwners, a_dropped_mirror_takes_a_restored_entry => LatestRead;
    a_second_history_that_a_handover_began_goes_unreported:
        NoteUncheckedHandover, a_handover_begins_a_second_history => LatestRead;
    the_records_of_two_histories_mix:
        IgnoreOtherHistory, two_histories_begin_at_one_position => LatestRead;
    a_mirror_whose_ledger_fits_both_histories_mixes_them:
        SkipPastSilentMirror, a_mirror_hears_nothing_from_the_registry => OneOwner;
    flash_that_missed_a_recovery_mixes_its_records_with_the_log:
        SkipPastForgottenOpenings, the_flash_of_an_unseen_history_comes_back => LatestRead;
    a_replaced_owner_serves_with_a_new_mirror:
        LeaseBeforeListing, a_replaced_owner_meets_a_restored_registry => OneOwner;
    a_takeover_overwrites_a_version_that_it_has_not_seen:
        ReadBeforeSwapping, a_lost_claim_shares_its_revision_with_a_new_mirror => LatestRead;
    a_takeover_from_a_restored_entry_replays_an_old_log:
        CheckSuperblock, a_mirror_that_was_away_takes_a_restored_entry => OneOwner;
    a_volume_that_goes_back_in_time_is_believed: CheckStamp, random_run => LatestRead;
    records_are_freed_for_destage_that_the_volume_loses:
        StampBeforeWatermark, a_volume_slips_back_as_its_owner_dies => LatestRead;
    destage_that_the_volume_has_lost_is_stamped:
        RepeatUnstampedDestage, a_volume_slips_back_under_its_owner => LatestRead;
    a_destination_stamps_destage_that_the_volume_has_lost:
        HandOverOnlyStamped, a_volume_slips_back_at_a_handover => LatestRead;
    an_image_loses_the_zeros_of_its_new_space: StampZeros, an_image_slips_back_as_it_grows => LatestRead;
    a_miss_is_read_from_a_volume_that_has_gone_back:
        StampBeforeMiss, a_volume_goes_back_under_its_sessions => LatestRead;
    a_lost_write_through_goes_unnoticed:
        CountBeforeAnswering, a_volume_loses_a_write_through_in_a_power_cut => LatestRead;
    the_log_is_freed_without_a_mark:
        MarkOrWait, a_volume_that_took_no_mark_loses_what_was_destaged => LatestRead;
    a_hidden_stamp_is_taken_on_trust:
        SeeTheMark, a_volume_goes_back_while_its_stamp_is_hidden => LatestRead;
    a_write_through_is_lost_with_its_owner:
        TellAPeerTheCounter, a_volume_loses_a_write_through_as_its_owner_dies => LatestRead;
    a_new_owner_overlooks_a_lost_write_through:
        AskLastOwnerForCounter, a_volume_loses_a_write_through_at_a_handover => LatestRead;
    claims_climb_over_the_fence: NeverClimbFence, an_old_owner_finds_its_entry_restored => OneOwner;
    a_sweep_writes_past_a_checkpoint: DestageOnlyTheImage, random_run => Checkpoint;
    a_sweep_that_is_under_way_writes_past_a_checkpoint: EndPassAtCheckpoint, a_checkpoint_is_made_during_a_sweep => OneOwner;
    a_write_through_changes_a_checkpoint: BreakBeforeWritingPast, random_run => Checkpoint;
    a_restored_checkpoint_shows_later_writes:
        SuperblockBeforeWritingPast, a_released_checkpoint_is_restored => Checkpoint;
    a_stale_superblock_vouches_for_a_torn_volume:
        WithdrawOldCheckpoint, a_superblock_keeps_a_released_checkpoint => Checkpoint;
    a_slow_read_of_a_checkpoint_sees_what_came_after_its_end:
        CheckAfterReadingImage, random_run => Checkpoint;
    a_backup_is_given_the_image_of_an_earlier_run:
        OneRunPerCheckpoint, two_runs_of_a_backup_give_one_name => Checkpoint;
    one_disks_image_is_ahead_of_anothers:
        FixImageBeforeNextWrite, a_guest_writes_to_two_disks_in_turn => Checkpoint;
    a_backup_misses_what_was_destaged:
        MapBeforeStamp, an_owner_dies_between_a_drain_and_a_backup => Checkpoint;
    a_backup_misses_what_the_last_owner_left_dirty:
        MarkInheritedLog, a_dirty_disk_moves_between_two_backups => Checkpoint;
    a_backup_misses_what_is_dirty: MapBeforeCheckpoint, a_dirty_disk_is_backed_up => Checkpoint;
    a_map_cuts_the_journal_that_a_recovery_replays:
        SuperblockBeforeMaps, all_but_the_volume_is_lost_during_a_first_checkpoint => Protection;
    a_backup_misses_a_write_through:
        MapBeforeWriteThrough, an_owner_dies_between_a_write_through_and_a_backup => Checkpoint;
    a_backup_misses_what_came_between_two_dead_runs:
        FoldBeforeEvicting, many_runs_die_between_two_backups => Checkpoint;
    a_journal_that_moves_loses_its_records:
        EmptyJournalFirst, an_owner_without_mirrors_dies_as_its_disk_grows => Protection;
    a_guest_reads_the_old_journal: ZeroOldJournal, a_disk_without_mirrors_grows => LatestRead;
    a_disk_that_has_grown_passes_for_rolled_back: StampNewSuperblock, a_disk_without_mirrors_grows => Drain;
    a_recovery_puts_the_journal_over_a_guests_data:
        DoubtMovedJournal, only_the_owner_hears_that_the_disk_has_grown => OneOwner;
    a_stale_owner_puts_its_journal_over_a_guests_data:
        ConfirmFirstFence, an_owner_sleeps_through_a_resize => OneOwner;
}
