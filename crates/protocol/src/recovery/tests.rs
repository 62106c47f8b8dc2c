use std::collections::BTreeMap;

use tandem_log::{ClusterId, DiskId, Epoch, FlashId, HostId, Seq};

use super::*;
use crate::{
    DiskSpec, Entry, Era, Identity, Incarnation, LedgerRecord, Revision, Token, Unproved, Volume,
};

const DISK: DiskId = DiskId(1);
const CLUSTER: ClusterId = ClusterId(1);
const OTHER_CLUSTER: ClusterId = ClusterId(2);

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

fn forced_to(old: &Entry, number: u64) -> Entry {
    after(old, |entry| {
        let attachment = entry.new_attachment(host(number));
        entry.reattach(attachment);
    })
}

fn swept(old: &Entry) -> Entry {
    after(old, |entry| entry.raise_watermark(entry.watermark + 8))
}

fn detached(old: &Entry) -> Entry {
    after(old, |entry| {
        entry.close_epoch(entry.committed);
        entry.attachment = None;
    })
}

/// A disk that h1 serves and h2 mirrors.
pub fn attached_entry() -> Entry {
    let spec = DiskSpec::new(
        DISK,
        "d".into(),
        1 << 20,
        Volume { uri: "d".into(), identity: None, journal_bytes: 1 << 20 },
    );
    moved(&Entry::new(spec), 1, 2)
}

/// Another disk with the same name, on a volume of its own.
fn namesake() -> Entry {
    let mut entry = attached_entry();
    (entry.spec.id, entry.spec.volume.uri) = (DiskId(2), "other".into());
    entry
}

/// A cluster whose registry is empty, and an operator who is about to recover it.
#[derive(Clone, Default)]
struct Scene {
    facts: Facts,
    options: Options,
}

impl Scene {
    fn new(ledgers: &[(u64, &Entry)]) -> Self {
        ledgers.iter().fold(Self::default(), |scene, (host, entry)| scene.ledger(*host, entry, 1))
    }

    fn answer(&mut self, number: u64) -> &mut HostFacts {
        let answer = self.facts.hosts.entry(host(number)).or_insert(Err(String::new()));
        if answer.is_err() {
            let (identity, health) = (identity(number), LedgerHealth::Working);
            let (cluster, records, frozen_until) = (Some(CLUSTER), Vec::new(), Era(0));
            let former_clusters = Vec::new();
            let ledger = HostLedger {
                identity,
                health,
                cluster,
                former_clusters,
                authority: None,
                records,
                frozen_until,
            };
            *answer = Ok(HostFacts { ledger, fleet: BTreeMap::new() });
        }
        answer.as_mut().unwrap()
    }

    /// The disk's volume is fenced as the newest owner left it.
    fn ledger(mut self, number: u64, entry: &Entry, revision: u64) -> Self {
        let owned = entry.owner.filter(|it| it.host == host(number)).map(|it| it.epoch);
        let (revision, owned) = (Revision(revision), owned.unwrap_or_default());
        let ledger = &mut self.answer(number).ledger;
        ledger.records.push(LedgerRecord { revision, entry: entry.clone(), owned, doubt: None });
        ledger.keep_newest_records();
        let volume = self.volume(entry.spec.id);
        volume.fence.epoch = volume.fence.epoch.max(entry.log.opened);
        self
    }

    fn volume(&mut self, disk: DiskId) -> &mut VolumeFacts {
        self.facts.volumes.entry(disk).or_insert(Ok(VolumeFacts::default())).as_mut().unwrap()
    }

    fn fence(mut self, epoch: u64) -> Self {
        self.volume(DISK).fence.epoch = Epoch(epoch);
        self
    }

    fn silent(mut self, hosts: &[u64]) -> Self {
        self.facts.hosts.extend(hosts.iter().map(|it| (host(*it), Err("silent".into()))));
        self
    }

    fn gone(mut self, hosts: &[u64]) -> Self {
        self.options.gone.extend(hosts.iter().copied().map(host));
        self.silent(hosts)
    }

    /// These hosts have joined with new flash.
    fn replaced(mut self, hosts: &[u64]) -> Self {
        self = self.silent(hosts);
        hosts.iter().for_each(|it| self.answer(*it).ledger.identity.flash.0 += 100);
        self.options.gone.clear();
        self
    }

    /// The registry holds the cluster, and this entry.
    fn registry(mut self, entry: &Entry, revision: u64) -> Self {
        let registry = &mut self.facts.registry;
        (registry.clusters, registry.admission) = ([CLUSTER].into(), Some(Ok(entry.era)));
        registry.entries.insert(entry.spec.id, (Revision(revision), entry.clone()));
        self
    }

    fn restored(mut self, entry: &Entry) -> Self {
        self.options.restored = true;
        self.registry(entry, 1)
    }

    fn emptied(mut self) -> Self {
        self.facts.registry = RegistryFacts::default();
        self
    }

    fn era(&self) -> Era {
        survey::Survey::new(&self.facts, &self.options).unwrap().era_to_write()
    }

    fn plan(&self) -> Plan {
        decide(&self.facts, &self.options, self.era()).unwrap()
    }

    fn written(&self) -> Entry {
        let mut entries = self.plan().rewrites.into_iter().map(|it| it.entry);
        entries.find(|entry| entry.spec.id == DISK).unwrap()
    }

    fn verdict_on(&self, disk: DiskId) -> (Remedy, Vec<Unproved>) {
        let disk = self.plan().disks.into_iter().find(|it| it.id == disk).unwrap();
        (disk.remedy, disk.unproved)
    }

    fn verdict(&self) -> (Remedy, Vec<Unproved>) {
        self.verdict_on(DISK)
    }

    /// The scene after the plan has been carried out.
    fn recovered(mut self) -> Self {
        let (plan, era) = (self.plan(), self.era());
        for Rewrite { entry, .. } in &plan.rewrites {
            self = self.registry(entry, 1000);
        }
        self.facts.registry.fleet = plan.histories;
        for HostFacts { ledger, .. } in self.facts.hosts.values_mut().flatten() {
            ledger.frozen_until = era;
            for (disk, doubt) in &plan.doubts {
                let records = ledger.records.iter_mut().filter(|it| it.entry.spec.id == *disk);
                records.for_each(|record| record.note(doubt));
            }
        }
        self.options.restored = false;
        self
    }

    fn accepting_loss(mut self) -> Self {
        self.options.accept_loss.push("d".into());
        self
    }
}

const PROVED: (Remedy, Vec<Unproved>) = (Remedy::Rebuild, Vec::new());

fn stopped(reason: Unproved) -> (Remedy, Vec<Unproved>) {
    (Remedy::LeaveStopped, vec![reason])
}

fn ledgers_lost(hosts: &[u64]) -> Unproved {
    Unproved::LedgersLost(hosts.iter().copied().map(host).collect())
}

mod entries {
    use super::*;

    #[test]
    fn the_newest_log_wins_over_any_number_of_claims_on_a_restored_entry() {
        let old = attached_entry();
        let new = moved(&old, 3, 4);
        let mut restored = forced_to(&old, 2);
        (0..4).for_each(|_| restored.claim(host(2)));
        let scene =
            Scene::new(&[(1, &old), (2, &restored), (3, &new)]).restored(&restored).fence(6);
        assert_eq!(scene.verdict(), PROVED);
        let rebuilt = scene.written();
        assert_eq!((rebuilt.owner, rebuilt.attachment), (new.owner, new.attachment));
        assert!(rebuilt.epoch > restored.epoch && rebuilt.generation > restored.generation);
    }

    #[test]
    fn the_newest_log_wins_over_any_number_of_attachments_and_goes_to_the_last_of_them() {
        let old = attached_entry();
        let new = moved(&old, 3, 4);
        let restored = (0..5).fold(old.clone(), |entry, _| forced_to(&entry, 2));
        let scene =
            Scene::new(&[(1, &old), (2, &restored), (3, &new)]).restored(&restored).fence(6);
        assert_eq!(scene.verdict(), PROVED);
        let rebuilt = scene.written();
        // Any claim that the fence shows may have opened a history that nobody has seen.
        let skips = 2 * (6 - new.log.opened.0) * crate::limits::SKIP_AFTER_LOSS_SECTORS;
        assert!(
            rebuilt.has_same_log(&Entry { strays_reached: Some(new.committed + skips), ..new })
        );
        assert_eq!(rebuilt.attachment, restored.attachment);
        assert!(rebuilt.epoch > restored.epoch && rebuilt.generation > restored.generation);
    }

    #[test]
    fn the_newest_log_does_not_bring_back_an_attachment_that_ended_in_another_history() {
        let old = attached_entry();
        let given_up = Entry { attachment: None, era: Era(1), ..old.clone() };
        for ended in [given_up, forced_to(&old, 3)] {
            let rebuilt = Scene::new(&[(1, &swept(&old)), (3, &ended)]).written();
            assert_eq!((rebuilt.watermark, rebuilt.attachment), (Seq(8), ended.attachment));
        }
    }

    #[test]
    fn an_arrival_stands_only_if_no_later_intent_can_have_been_forgotten() {
        let arrived = after(&attached_entry(), |entry| {
            let intent = entry.new_attachment(host(3));
            entry.migration = Some(intent);
            entry.reattach(intent);
            entry.close_epoch(entry.committed + 64);
            entry.open_epoch(vec![identity(3), identity(2)]);
        });
        let stands = |scene: Scene| {
            let rebuilt = scene.written();
            assert_eq!((rebuilt.attachment, &rebuilt.stopped), (arrived.attachment, &None));
            rebuilt.has_arrived()
        };
        let mirror = || Scene::new(&[(2, &arrived)]);
        assert!(stands(mirror().ledger(3, &arrived, 1).gone(&[4, 5])));
        // h3 may have been sending it on to h4.
        assert!(!stands(mirror().gone(&[3, 4]).accepting_loss()));
        assert!(!stands(mirror().replaced(&[3, 4]).accepting_loss()));

        let aborted = after(&arrived, |entry| _ = entry.new_attachment(host(4)));
        assert!(!stands(mirror().ledger(3, &aborted, 2)));
    }

    #[test]
    fn a_bad_sector_in_the_superblock_casts_doubt_only_if_the_owners_ledger_is_missing() {
        let entry = attached_entry();
        let mut scene = Scene::new(&[(1, &entry), (2, &entry)]);
        scene.volume(DISK).has_bad_sector = true;
        assert_eq!(scene.verdict(), PROVED);
        assert_eq!(scene.clone().gone(&[2]).verdict(), PROVED);
        let scene = scene.gone(&[1]);
        assert_eq!(scene.verdict(), stopped(Unproved::SuperblockUnreadable));
        let mut scene = scene.recovered().replaced(&[1]);
        assert_eq!(scene.verdict(), stopped(Unproved::SuperblockUnreadable));
        assert_eq!(scene.clone().accepting_loss().verdict().0, Remedy::Rebuild);
        scene.volume(DISK).has_bad_sector = false;
        assert_eq!(scene.verdict(), PROVED);
    }

    #[test]
    fn a_forced_out_attachment_is_not_brought_back() {
        let old = attached_entry();
        let forced = forced_to(&old, 3);
        let reclaimed = after(&old, |entry| (0..3).for_each(|_| entry.claim(host(1))));
        let scene = Scene::new(&[(3, &forced), (1, &reclaimed)]).restored(&reclaimed).fence(4);
        assert_eq!(scene.written().attachment, forced.attachment);
    }

    #[test]
    fn a_late_swap_on_a_restored_entry_loses_to_the_entry_of_that_version_which_was_acted_on() {
        let old = attached_entry();
        let acted_on = after(&old, |entry| entry.set_write_set(vec![identity(1), identity(3)]));
        let scene = Scene::new(&[(1, &acted_on)]).restored(&swept(&old));
        assert_eq!(scene.written().write_set, acted_on.write_set);
    }

    #[test]
    fn a_mirror_that_only_the_lost_owner_had_listed_is_sealed_too() {
        let old = attached_entry();
        let scene = Scene::new(&[(2, &old), (3, &old)]).gone(&[1]);
        assert_eq!(scene.verdict(), PROVED);
        assert!(scene.written().holders.iter().any(|holder| holder.host == host(3)));
    }

    #[test]
    fn a_disk_that_some_forgotten_claim_has_fenced_comes_back_detached() {
        let entry = attached_entry();
        let scene = Scene::new(&[(1, &entry), (2, &entry)]).gone(&[3]);
        let is_attached = |fence| scene.clone().fence(fence).written().attachment.is_some();
        assert_eq!([1, 2].map(is_attached), [true, false]);
    }

    #[test]
    fn a_forgotten_claim_that_is_proved_not_to_have_served_ends_no_attachment() {
        let entry = attached_entry();
        let mut scene = Scene::new(&[(1, &entry), (2, &entry)]).gone(&[3]).fence(2);
        scene.volume(DISK).superblock = JournalSuperblock::holding(entry.clone());
        assert_eq!(scene.written().attachment, entry.attachment);
        // If the superblock was refused, two ledgers had the opening.
        assert_eq!(scene.clone().gone(&[4]).plan().disks[0].attached_to, None);
        scene.volume(DISK).superblock = JournalSuperblock::decode_slots(&[None, None]);
        assert_eq!(scene.written().attachment, None);
    }

    #[test]
    fn the_volume_of_a_detached_disk_is_fenced_only_if_a_forgotten_claim_may_write_to_it() {
        let mut scene = Scene::new(&[(2, &detached(&attached_entry()))]).gone(&[1]);
        scene.volume(DISK).superblock = JournalSuperblock::holding(attached_entry());
        assert_eq!([1, 2].map(|fence| scene.clone().fence(fence).plan().fences.len()), [0, 1]);
    }

    #[test]
    fn a_ledger_of_a_later_era_shows_damage_even_if_the_registrys_entry_is_stopped() {
        let later = Entry { era: Era(3), ..attached_entry() };
        let stopped = Entry { era: Era(1), stopped: Some("why".into()), ..attached_entry() };
        let scene = Scene::new(&[(1, &later)]).registry(&stopped, 1);
        assert_eq!((scene.plan().diagnosis.is_some(), scene.era()), (true, Era(4)));
    }

    #[test]
    fn a_recovery_that_repeats_a_forgotten_one_after_a_restart_has_another_epoch() {
        let mut scene = Scene::new(&[(1, &attached_entry())]);
        let forgotten = scene.written();
        scene.answer(1).ledger.identity.incarnation = Incarnation(77);
        assert_ne!(scene.written().epoch, forgotten.epoch);
    }

    #[test]
    fn the_generations_that_went_with_a_forgotten_fence_are_not_used_again() {
        let rebuilt = Scene::new(&[(1, &attached_entry())]).fence(5000).written();
        assert!(rebuilt.generation.0 > 5000);
    }

    #[test]
    fn no_log_position_is_used_again() {
        let old = attached_entry();
        let rebuilt = Scene::new(&[(1, &old)]).written();
        assert!(moved(&rebuilt, 1, 2).committed > old.committed + (1 << 32));
    }

    /// Tries every way to go on from `history`, which has the last entry of each era. Any one of
    /// those may be the newest that survives, each new claim may or may not fence the volume, and each
    /// recovery may open the disk at once or only when it is run again.
    fn recover_in_every_way(history: &[Entry], fence: Epoch) {
        let last = history.last().unwrap();
        for known in history.iter().filter(|_| history.len() <= 4) {
            let mut scene = Scene::new(&[(2, known)]).gone(&[1]).fence(fence.0);
            scene.answer(2).ledger.frozen_until = last.era;
            let later = scene.clone().gone(&[3]).recovered().accepting_loss();
            for rebuilt in [scene.written(), later.written()] {
                assert_eq!((rebuilt.era.0, &rebuilt.stopped), (last.era.0 + 1, &None));
                assert!(rebuilt.epoch > last.epoch, "{:?} from {:?}", rebuilt.era, known.era);
                assert!(
                    rebuilt.generation > last.generation,
                    "{:?} from {:?}",
                    rebuilt.era,
                    known.era
                );
                let claimed = moved(&rebuilt, 1, 2);
                let fences = [fence, claimed.epoch];
                let history = [history, &[claimed]].concat();
                fences.into_iter().for_each(|fence| recover_in_every_way(&history, fence));
            }
        }
    }

    #[test]
    fn a_recovery_is_above_all_earlier_ones_whichever_of_them_are_forgotten() {
        recover_in_every_way(&[attached_entry()], attached_entry().epoch);
    }
}

mod doubts {
    use super::*;

    fn owner_and_another_gone() -> Scene {
        Scene::new(&[(2, &attached_entry())]).gone(&[1, 3])
    }

    fn forked() -> Scene {
        let old = attached_entry();
        let second = moved(&old, 2, 3);
        Scene::new(&[(1, &swept(&old)), (2, &second)]).restored(&second)
    }

    const FORK: Unproved = Unproved::TwoHistories(Epoch(1), Epoch(2));

    #[test]
    fn options_that_have_no_effect_are_named() {
        assert!(owner_and_another_gone().accepting_loss().plan().ignored.is_empty());
        let entry = attached_entry();
        let mut sound = Scene::new(&[(1, &entry)]).registry(&entry, 1).gone(&[2]).accepting_loss();
        sound.options.discard.push(DISK);
        let ignored = sound.plan().ignored;
        let flags: Vec<_> = ignored.iter().filter_map(|it| it.split(' ').next()).collect();
        assert_eq!(flags, ["--accept-loss", "--discard", "--gone"]);
    }

    #[test]
    fn lost_ledgers_matter_only_if_they_can_hide_a_write_set() {
        let mut others_gone = Scene::new(&[(1, &attached_entry())]).gone(&[3, 4, 5]);
        others_gone.options.clusters.push(CLUSTER);
        assert_eq!(others_gone.verdict(), PROVED);
        assert_eq!(owner_and_another_gone().verdict(), stopped(ledgers_lost(&[1, 3])));
    }

    #[test]
    fn a_claim_that_never_fenced_the_volume_hides_nothing() {
        let claimed = forced_to(&Entry::new(attached_entry().spec), 1);
        let mut scene = Scene::default().restored(&claimed).gone(&[1, 2]).fence(0);
        scene.answer(3);
        assert_eq!(scene.verdict(), PROVED);
        assert_eq!(scene.fence(1).verdict(), stopped(ledgers_lost(&[1, 2])));
    }

    #[test]
    fn two_histories_stay_in_doubt_until_the_loss_is_accepted() {
        assert_eq!(forked().verdict(), stopped(FORK));
        let again = forked().recovered();
        assert_eq!((again.verdict(), again.plan().has_work()), (stopped(FORK), false));
        assert_eq!(again.clone().gone(&[1]).verdict(), stopped(FORK));
        assert_eq!(again.accepting_loss().verdict(), (Remedy::Rebuild, vec![FORK]));
    }

    #[test]
    fn new_flash_does_not_settle_a_doubt_about_the_flash_that_it_replaces() {
        let mut other = namesake();
        (other.spec.name, other.era) = ("other".into(), Era(1));
        let scene = owner_and_another_gone().recovered().replaced(&[1, 3]);
        let scene = scene.ledger(1, &other, 5).registry(&other, 5);
        assert_eq!(scene.verdict(), stopped(ledgers_lost(&[1, 3])));
    }

    #[test]
    fn only_its_own_ledger_shows_that_an_idle_hosts_flash_is_not_new() {
        let mut scene = Scene::new(&[(2, &attached_entry())]).replaced(&[1]);
        scene.facts.registry.clusters = [OTHER_CLUSTER].into();
        for number in [1, 3] {
            scene.answer(number).ledger.cluster = Some(OTHER_CLUSTER);
        }
        // A ledger can be erased on flash that keeps its id.
        let mut erased = scene.clone();
        let seen = FlashHistory { flashes: [FlashId(3)].into(), ..FlashHistory::default() };
        erased.answer(2).fleet.insert(host(3), seen);
        assert_eq!(erased.verdict(), stopped(ledgers_lost(&[1, 3])));

        scene.answer(3).ledger.former_clusters = vec![CLUSTER];
        assert_eq!(scene.verdict(), PROVED);
    }

    #[test]
    fn a_doubt_outlives_the_registry() {
        let scene = owner_and_another_gone().recovered().replaced(&[1, 3]).emptied();
        assert_eq!(scene.verdict(), stopped(ledgers_lost(&[1, 3])));
        assert_eq!(forked().recovered().emptied().gone(&[1]).verdict(), stopped(FORK));
    }

    #[test]
    fn an_accepted_doubt_does_not_return_from_a_ledger_that_still_has_it() {
        let scene = forked().recovered();
        let reopened = moved(&scene.clone().accepting_loss().written(), 3, 4);
        assert_eq!(scene.ledger(3, &reopened, 1).emptied().verdict(), PROVED);
    }

    #[test]
    fn the_missing_ledger_settles_the_doubt_and_outranks_the_stopped_entry() {
        let newer = swept(&attached_entry());
        let mut scene = owner_and_another_gone().recovered().ledger(1, &newer, 2);
        scene.options.gone.clear();
        assert_eq!((scene.verdict(), scene.written().watermark), (PROVED, newer.watermark));
    }

    #[test]
    fn ledgers_that_were_missing_while_the_volume_was_unreadable_count_once_it_is_read() {
        let mut scene = owner_and_another_gone().accepting_loss();
        let volume = scene.facts.volumes.insert(DISK, Err("down".into())).unwrap();
        assert_eq!(scene.verdict(), stopped(Unproved::VolumeUnreadable("down".into())));
        let mut scene = scene.recovered().replaced(&[1, 3]);
        scene.facts.volumes.insert(DISK, volume);
        scene.options.accept_loss.clear();
        assert_eq!(scene.verdict(), stopped(ledgers_lost(&[1, 3])));
    }

    #[test]
    fn doubts_are_written_before_the_disks_that_open() {
        let mut sound = moved(&namesake(), 2, 4);
        (sound.spec.id, sound.spec.name) = (DiskId(0), "sound".into());
        let rewrites = owner_and_another_gone().ledger(2, &sound, 1).plan().rewrites;
        assert_eq!(
            rewrites.iter().map(|it| it.entry.doubt.is_some()).collect::<Vec<_>>(),
            [true, false]
        );
    }
}

mod hosts {
    use super::*;

    fn retired(number: u64, revision: u64) -> (HostId, FlashHistory) {
        let (flashes, retired) = ([FlashId(number)].into(), [FlashId(number)].into());
        (
            host(number),
            FlashHistory { flashes, retired, retired_at: Some((Era(0), Revision(revision))) },
        )
    }

    fn awaited(scene: &Scene) -> Vec<HostId> {
        let plan = scene.plan();
        assert!(plan.waiting_for.is_empty() || plan.rewrites.is_empty());
        plan.waiting_for.into_keys().collect()
    }

    /// h2 mirrors the disk, and saw h4 retired before it lost the registry.
    fn with_retirement_at(revision: u64) -> Scene {
        let mut scene = Scene::default().ledger(2, &attached_entry(), 10).gone(&[1]).silent(&[4]);
        scene.answer(2).fleet.extend([retired(4, revision)]);
        scene
    }

    #[test]
    fn a_host_whose_ledger_does_not_work_is_waited_for_unless_it_is_given_up() {
        for health in [LedgerHealth::Unreadable, LedgerHealth::Unwritable] {
            let mut scene = Scene::new(&[(2, &attached_entry())]);
            scene.answer(3).ledger.health = health;
            assert_eq!(awaited(&scene), [host(3)]);
            scene.options.gone.push(host(3));
            assert_eq!(awaited(&scene), []);
            assert!(scene.plan().histories[&host(3)].retired.is_empty(), "its daemon runs on");
        }
    }

    #[test]
    fn giving_up_a_hosts_drives_needs_its_answer_and_retires_nothing() {
        let mut scene = Scene::new(&[(1, &attached_entry()), (2, &attached_entry())]);
        scene.options.gone_drives.push(host(2));
        let silent = scene.clone().silent(&[2]);
        assert_eq!(awaited(&silent), [host(2)]);
        scene.answer(2).ledger.health = LedgerHealth::Unreadable;
        assert_eq!(awaited(&scene), []);
        for scene in [silent, scene] {
            assert!(scene.plan().histories.values().all(|it| it.retired.is_empty()));
        }
    }

    #[test]
    fn a_host_whose_ledger_works_cannot_be_given_up() {
        let mut scene = Scene::new(&[(2, &attached_entry())]);
        scene.options.gone.push(host(2));
        let refusal = decide(&scene.facts, &scene.options, Era(1)).unwrap_err();
        assert_eq!(refusal, Refused::NotGone(host(2)));
    }

    #[test]
    fn a_retirement_casts_doubt_only_on_entries_from_before_it() {
        assert_eq!(with_retirement_at(9).verdict(), PROVED);
        assert_eq!(with_retirement_at(10).verdict(), stopped(ledgers_lost(&[1, 4])));
    }

    #[test]
    fn a_retirement_that_a_restored_registry_shows_is_not_believed() {
        let mut scene = with_retirement_at(9).restored(&attached_entry());
        scene.facts.registry.fleet.extend([retired(4, 9)]);
        assert_eq!(awaited(&scene), [host(4)]);
    }

    #[test]
    fn a_retired_host_is_waited_for_if_an_entry_names_later_flash() {
        let mut entry = attached_entry();
        entry.set_write_set(vec![identity(1), Identity { flash: FlashId(44), ..identity(4) }]);
        let scene = with_retirement_at(9).ledger(2, &entry, 11);
        assert_eq!(awaited(&scene), [host(4)]);
        assert!(!scene.plan().histories[&host(4)].retired.contains(&FlashId(44)));
        assert!(scene.gone(&[4]).plan().histories[&host(4)].retired.contains(&FlashId(44)));
    }

    fn with_stranger(mut scene: Scene) -> Scene {
        scene = scene.ledger(3, &namesake(), 99);
        scene.answer(3).ledger.cluster = Some(OTHER_CLUSTER);
        scene
    }

    #[test]
    fn foreign_flash_is_named_and_changes_nothing_in_a_sound_registry() {
        let entry = attached_entry();
        let plan = with_stranger(Scene::new(&[(1, &entry)]).registry(&entry, 1)).plan();
        assert!(!plan.has_work() && plan.foreign.contains_key(&host(3)));
    }

    #[test]
    fn foreign_flash_is_not_adopted_by_a_cluster_that_has_no_disks_yet() {
        let mut scene = Scene::default();
        scene.answer(1);
        assert!(!with_stranger(scene.clone()).plan().has_work());
        scene.facts.registry.clusters.insert(CLUSTER);
        assert!(!with_stranger(scene).plan().has_work());
    }

    #[test]
    fn the_operator_chooses_between_two_clusters_unless_a_host_had_joined_one() {
        let scene = with_stranger(Scene::new(&[(1, &attached_entry()), (2, &attached_entry())]));
        assert!(!scene.plan().has_work());
        let (mut named, mut joined) = (scene.clone(), scene);
        named.options.clusters.push(CLUSTER);
        joined.answer(1).fleet.insert(host(1), FlashHistory::default());
        for plan in [named.plan(), joined.plan()] {
            assert_eq!((plan.rewrites.len(), plan.clusters), (1, [CLUSTER].into()));
        }
    }

    #[test]
    fn a_last_survivor_names_the_cluster_only_if_it_knows_a_host_that_is_gone() {
        let survivor = || Scene::new(&[(1, &attached_entry())]);
        assert_eq!(survivor().gone(&[2, 3]).plan().clusters, [CLUSTER].into());
        let mut alone = survivor();
        alone.answer(1).ledger.health = LedgerHealth::Unreadable;
        alone.options.gone_drives.push(host(1));
        assert_eq!(alone.plan().clusters, [CLUSTER].into());
        let mut unknown = survivor().gone(&[3, 4]);
        assert!(!unknown.plan().has_work());
        unknown.options.clusters.push(CLUSTER);
        assert_eq!(unknown.plan().clusters, [CLUSTER].into());
    }

    #[test]
    fn entries_that_an_unfinished_recovery_wrote_show_which_cluster_it_chose() {
        let mut scene = with_stranger(Scene::new(&[(1, &attached_entry())]).recovered());
        scene.facts.registry.clusters.clear();
        assert_eq!(scene.plan().clusters, [CLUSTER].into());
    }

    #[test]
    fn what_a_host_without_a_ledger_remembers_waits_for_the_choice_of_a_cluster() {
        let mut scene =
            with_stranger(Scene::new(&[(1, &attached_entry()), (2, &attached_entry())]));
        let ledger = &mut scene.answer(2).ledger;
        (ledger.health, ledger.cluster) = (LedgerHealth::Unreadable, None);
        scene.options.gone.push(host(2));
        assert!(!scene.plan().has_work());
    }

    #[test]
    fn clusters_that_share_a_disk_are_one() {
        let mut scene = Scene::new(&[(1, &attached_entry()), (2, &attached_entry())]);
        scene.answer(1).ledger.cluster = Some(OTHER_CLUSTER);
        assert_eq!(scene.plan().clusters, [CLUSTER, OTHER_CLUSTER].into());
    }

    #[test]
    fn a_disk_that_only_flash_of_an_earlier_era_has_is_recovered_alone() {
        let mut running = Entry { era: Era(1), ..namesake() };
        running.spec.name = "running".into();
        let plan = Scene::new(&[(1, &attached_entry())]).registry(&running, 1).plan();
        assert_eq!((plan.diagnosis, plan.rewrites.len()), (None, 1));
    }
}

mod removals {
    use super::*;

    #[test]
    fn a_tombstone_in_any_ledger_keeps_a_disk_removed_and_its_volume_unread() {
        let last = detached(&attached_entry());
        let scene = Scene::new(&[(1, &attached_entry()), (2, &last.tombstone())]).restored(&last);
        let survey = survey::Survey::new(&scene.facts, &scene.options).unwrap();
        assert_eq!(survey.volumes_to_read(&scene.options), []);
        assert!(scene.written().removed && scene.plan().fences.is_empty());
    }

    #[test]
    fn a_volume_that_has_lost_its_fence_and_its_superblock_is_never_fenced_or_opened() {
        let scene = Scene::new(&[(1, &attached_entry())]).fence(0).accepting_loss();
        assert_eq!(scene.verdict(), stopped(Unproved::VolumeDisowned));
        assert_eq!(scene.plan().fences, []);
    }

    #[test]
    fn a_volume_that_was_given_back_is_not_the_disks_although_it_has_its_superblock() {
        let mut scene = Scene::new(&[(1, &attached_entry())]);
        scene.volume(DISK).superblock = JournalSuperblock::holding(attached_entry());
        scene.volume(DISK).fence = Token::giving_back(Epoch(3));
        assert_eq!(scene.verdict(), stopped(Unproved::VolumeDisowned));
    }

    #[test]
    fn a_disk_that_has_left_no_trace_on_its_volume_comes_back_detached() {
        let scene = Scene::new(&[(1, &forced_to(&Entry::new(attached_entry().spec), 1))]);
        assert_eq!((scene.written().attachment, scene.plan().fences), (None, Vec::new()));
    }

    #[test]
    fn a_volume_that_another_has_fenced_and_whose_superblock_is_overwritten_is_never_fenced() {
        let unused = JournalSuperblock::first(&Entry::new(attached_entry().spec)).1;
        for entry in [Entry { stamp: unused.stamp, ..attached_entry() }, unused] {
            let mut scene = Scene::new(&[(1, &entry)]).fence(5);
            scene.volume(DISK).superblock = JournalSuperblock::blank();
            assert_eq!(scene.verdict(), stopped(Unproved::VolumeDisowned));
            assert_eq!(scene.plan().fences, []);
        }
    }

    #[test]
    fn a_volume_with_a_later_disks_superblock_is_that_disks() {
        let mut scene = Scene::new(&[(1, &attached_entry())]).fence(2);
        scene.volume(DISK).superblock = JournalSuperblock::holding(moved(&namesake(), 3, 4));
        assert_eq!(scene.verdict(), stopped(Unproved::VolumeDisowned));
    }

    #[test]
    fn a_detached_disk_yields_its_name_only_to_a_disk_that_was_heard_of_later() {
        let scene = |revision| Scene::default().ledger(1, &detached(&attached_entry()), revision);
        let scene = |revision| scene(revision).ledger(1, &namesake(), 5);
        assert_eq!(scene(4).verdict().0, Remedy::Remove);
        assert_eq!(scene(4).verdict_on(DiskId(2)), PROVED);
        for scene in [scene(6), scene(6).recovered()] {
            assert_eq!(scene.verdict(), stopped(Unproved::Rival(DiskId(2))));
            assert_eq!(scene.verdict_on(DiskId(2)), stopped(Unproved::Rival(DISK)));
        }
    }

    #[test]
    fn a_disk_whose_volume_is_no_longer_its_own_does_not_hold_up_its_namesake() {
        let scene =
            Scene::new(&[(1, &attached_entry())]).ledger(3, &detached(&namesake()), 5).fence(0);
        assert_eq!(scene.verdict_on(DiskId(2)), PROVED);
        assert_eq!(scene.verdict().0, Remedy::LeaveStopped);
    }
}
