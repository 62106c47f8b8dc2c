use tandem_log::Seq;

use super::*;
use crate::{DiskSpec, Incarnation, Policy, Volume};

const DISK: DiskId = DiskId(1);

pub fn host(number: u64) -> HostId {
    format!("h{number}").parse().unwrap()
}

fn identity(number: u64) -> Identity {
    Identity { host: host(number), incarnation: Incarnation(number), flash: FlashId(number) }
}

/// The entry that a compare-and-swap makes of `old`.
pub fn after(old: &Entry, change: impl FnOnce(&mut Entry)) -> Entry {
    let mut entry = old.clone();
    change(&mut entry);
    entry.set_version_after(old);
    entry
}

fn moved(old: &Entry, owner: u64, mirror: u64) -> Entry {
    after(old, |entry| {
        let attachment = entry.new_attachment(host(owner));
        entry.reattach(attachment);
        entry.close_epoch(entry.committed + 64);
        entry.open_epoch(vec![identity(owner), identity(mirror)]);
    })
}

/// A disk that h1 serves and h2 mirrors.
pub fn attached_entry() -> Entry {
    let spec = DiskSpec {
        id: DISK,
        name: "d".into(),
        size_bytes: 1 << 20,
        copies: 2,
        policy: Policy::WriteBack,
        volume: Volume { uri: "d".into(), identity: None, journal_bytes: 1 << 20 },
        write_limit: None,
        weight: 1,
        unknown: Default::default(),
    };
    moved(&Entry::new(spec), 1, 2)
}

fn survey(ledgers: &[(u64, &Entry)], gone: &[u64]) -> Survey {
    let ledger = |(number, entry): &(u64, &Entry)| {
        let owned = entry.owner.filter(|it| it.host == host(*number)).map(|it| it.epoch);
        let (entry, owned) = (Entry::clone(entry), owned.unwrap_or_default());
        let records = vec![LedgerRecord { revision: Revision(1), entry, owned }];
        HostLedger {
            identity: identity(*number),
            cluster: Some(ClusterId(1)),
            records,
            frozen_until: Era(0),
        }
    };
    Survey {
        ledgers: ledgers.iter().map(ledger).collect(),
        gone: gone.iter().copied().map(host).collect(),
    }
}

fn examine(survey: &Survey, registry: Option<&Entry>, fence: u64) -> Finding {
    let facts = VolumeFacts { fence: Epoch(fence), ..VolumeFacts::default() };
    survey.examine(DISK, registry, Ok(&facts)).unwrap()
}

#[test]
fn the_newest_log_wins_over_any_number_of_claims_on_a_restored_entry() {
    let old = attached_entry();
    let new = moved(&old, 3, 4);
    let mut restored = old.clone();
    let attachment = restored.new_attachment(host(2));
    restored.reattach(attachment);
    (0..4).for_each(|_| restored.claim(host(2)));
    let finding =
        examine(&survey(&[(1, &old), (2, &restored), (3, &new)], &[]), Some(&restored), 6);
    assert_eq!((&finding.newest, &finding.doubt), (&new, &None));

    let rebuilt = finding.rebuilt(Era(1));
    assert_eq!(rebuilt.attachment, new.attachment, "the guest that runs carries on");
    assert!(rebuilt.epoch > restored.epoch && rebuilt.generation > restored.generation);
}

#[test]
fn the_newest_log_does_not_bring_back_an_attachment_that_ended_in_another_history() {
    let old = attached_entry();
    let destaged = after(&old, |entry| entry.raise_watermark(Seq(8)));
    let detached = Entry { attachment: None, era: Era(1), ..old.clone() };
    let forced = after(&old, |entry| {
        let attachment = entry.new_attachment(host(3));
        entry.reattach(attachment);
    });
    for ended in [detached, forced] {
        let finding = examine(&survey(&[(1, &destaged), (3, &ended)], &[]), None, 1);
        let rebuilt = finding.rebuilt(Era(2));
        assert_eq!((rebuilt.watermark, rebuilt.attachment), (Seq(8), ended.attachment));
    }
}

#[test]
fn no_log_position_is_used_again() {
    let old = attached_entry();
    let rebuilt = examine(&survey(&[(1, &old)], &[]), None, 1).rebuilt(Era(1));
    assert!(moved(&rebuilt, 1, 2).committed > old.committed + (1 << 32));
}

#[test]
fn a_forced_out_attachment_is_not_brought_back() {
    let old = attached_entry();
    let forced = after(&old, |entry| {
        let attachment = entry.new_attachment(host(3));
        entry.reattach(attachment);
    });
    let reclaimed = after(&old, |entry| (0..3).for_each(|_| entry.claim(host(1))));
    let finding = examine(&survey(&[(3, &forced), (1, &reclaimed)], &[]), Some(&reclaimed), 4);
    assert_eq!(finding.newest.attachment, forced.attachment);
}

#[test]
fn a_mirror_that_only_the_lost_owner_had_listed_is_sealed_too() {
    let old = attached_entry();
    let finding = examine(&survey(&[(2, &old), (3, &old)], &[1]), None, 1);
    assert_eq!(finding.doubt, None);
    assert!(finding.rebuilt(Era(1)).holders.iter().any(|holder| holder.host == host(3)));
}

#[test]
fn a_disk_that_some_forgotten_claim_has_fenced_comes_back_detached() {
    let entry = attached_entry();
    let survey = survey(&[(1, &entry), (2, &entry)], &[3]);
    let attachment = |fence| examine(&survey, None, fence).rebuilt(Era(1)).attachment;
    assert_eq!([1, 2].map(|fence| attachment(fence).is_some()), [true, false]);
}

#[test]
fn lost_ledgers_matter_only_if_they_can_hide_a_write_set() {
    let entry = attached_entry();
    assert_eq!(examine(&survey(&[(1, &entry)], &[3, 4, 5]), None, 1).doubt, None);
    let doubt = Doubt::TooManyLedgersLost(vec![host(1), host(3)]);
    assert_eq!(examine(&survey(&[(2, &entry)], &[1, 3]), None, 1).doubt, Some(doubt));
}

#[test]
fn an_epoch_opened_from_an_old_entry_is_a_second_history() {
    let old = attached_entry();
    let (swept, forked) = (after(&old, |entry| entry.raise_watermark(Seq(8))), moved(&old, 2, 3));
    let finding = examine(&survey(&[(1, &swept), (2, &forked)], &[]), Some(&forked), 2);
    assert_eq!(finding.doubt, Some(Doubt::TwoHistories(Epoch(1), Epoch(2))));
}

#[test]
fn a_stopped_entry_yields_to_the_ledger_of_a_host_that_returns() {
    let old = attached_entry();
    let new = after(&old, |entry| entry.raise_watermark(Seq(8)));
    let stopped = examine(&survey(&[(2, &old)], &[1, 3]), None, 1).stopped(Era(1), "why".into());
    assert!(examine(&survey(&[(2, &old)], &[1, 3]), Some(&stopped), 1).doubt.is_some());
    let finding = examine(&survey(&[(1, &new), (2, &old)], &[]), Some(&stopped), 1);
    assert_eq!((finding.newest, finding.doubt), (new, None));
}

#[test]
fn a_tombstone_in_any_ledger_keeps_a_disk_removed() {
    let detached = after(&attached_entry(), |entry| {
        entry.close_epoch(Seq(0));
        entry.attachment = None;
    });
    let survey = survey(&[(1, &detached), (2, &detached.tombstone())], &[]);
    assert!(survey.examine(DISK, Some(&detached), Err("gone")).unwrap().rebuilt(Era(1)).removed);
}

#[test]
fn two_recoveries_from_one_entry_do_not_share_epochs() {
    let finding = examine(&survey(&[(2, &attached_entry())], &[1]), None, 1);
    assert!(finding.rebuilt(Era(2)).epoch.0 > finding.rebuilt(Era(1)).epoch.0 + 100);
}

/// Tries every way to go on from `history`, which has the last entry of each era. Any one of those
/// may be the newest that survives, and each new claim may or may not fence the volume.
fn recover_in_every_way(history: &[Entry], fence: Epoch) {
    let (era, last) = (Era(history.len() as u64), history.last().unwrap());
    for known in history.iter().filter(|_| era <= Era(5)) {
        let rebuilt = examine(&survey(&[(2, known)], &[1]), None, fence.0).rebuilt(era);
        assert!(rebuilt.epoch > last.epoch, "{era:?} from {:?}", known.era);
        assert!(rebuilt.generation > last.generation, "{era:?} from {:?}", known.era);
        let claimed = moved(&rebuilt, 1, 2);
        let fences = [fence, claimed.epoch];
        let history = [history, &[claimed]].concat();
        fences.into_iter().for_each(|fence| recover_in_every_way(&history, fence));
    }
}

#[test]
fn a_recovery_is_above_all_earlier_ones_whichever_of_them_are_forgotten() {
    recover_in_every_way(&[attached_entry()], attached_entry().epoch);
}
