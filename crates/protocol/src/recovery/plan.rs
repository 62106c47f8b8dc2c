//! What becomes of each disk, given the other disks and the operator's options.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tandem_log::{ClusterId, DiskId, Epoch, HostId};

use super::finding::Finding;
use super::survey::Survey;
use super::{Facts, FlashHistory, Options, Refused};
use crate::{DiskSpec, Doubt, Entry, Era, Revision, Token, Unproved};

/// What a recovery would do, or has done.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Plan {
    /// What is wrong with the registry as a whole, if anything is.
    pub diagnosis: Option<String>,
    /// The hosts that must be heard before any disk is opened, and why each has not been.
    pub waiting_for: BTreeMap<HostId, String>,
    /// The hosts whose flash is left out, each with the other cluster that it belongs to.
    pub foreign: BTreeMap<HostId, String>,
    /// The hosts whose ledgers are missing. A disk that only they knew is in no plan.
    pub lost_ledgers: Vec<HostId>,
    /// The disks that need something done.
    pub disks: Vec<DiskPlan>,
    /// The operator's options that have no effect, each with the reason.
    pub ignored: Vec<String>,
    /// Whether it has been carried out.
    pub applied: bool,
    /// The volumes that an old owner may still write to, each with a token that shuts it out.
    #[serde(skip)]
    pub fences: Vec<(DiskSpec, Token)>,
    /// The entries to write, in order.
    #[serde(skip)]
    pub rewrites: Vec<Rewrite>,
    /// The doubts for the ledgers to keep.
    #[serde(skip)]
    pub doubts: Vec<(DiskId, Doubt)>,
    /// What each host's record must say of its flash.
    #[serde(skip)]
    pub histories: BTreeMap<HostId, FlashHistory>,
    /// The clusters whose hosts the registry must let in.
    #[serde(skip)]
    pub clusters: BTreeSet<ClusterId>,
}

/// What becomes of one disk.
#[derive(Clone, Debug, Serialize)]
pub struct DiskPlan {
    /// Its name.
    pub name: String,
    /// Its id, which tells it from another disk that has had the name.
    #[serde(serialize_with = "as_text")]
    pub id: DiskId,
    /// Its size in bytes, in the newest entry that was found.
    pub size: u64,
    /// What is done.
    pub remedy: Remedy,
    /// The last epoch that was opened, in the newest entry that was found.
    pub epoch: Epoch,
    /// The host whose guest carries on.
    pub attached_to: Option<HostId>,
    /// The hosts whose ledgers have the newest entry. If none, it is from the registry or the volume.
    pub found_on: Vec<HostId>,
    /// What cannot be proved. If the disk is rebuilt all the same, the operator has accepted that.
    #[serde(serialize_with = "in_words")]
    pub unproved: Vec<Unproved>,
    /// What else the operator should know.
    pub note: Option<String>,
}

fn as_text<S: serde::Serializer>(id: &DiskId, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(id)
}

fn in_words<S: serde::Serializer>(reasons: &[Unproved], to: S) -> Result<S::Ok, S::Error> {
    (!reasons.is_empty()).then(|| Unproved::describe(reasons)).serialize(to)
}

/// What a recovery does with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Remedy {
    /// Its entry is rebuilt, and its host opens it again.
    Rebuild,
    /// It stays stopped.
    LeaveStopped,
    /// It is removed. Its volume is not touched.
    Remove,
}

/// One entry to write to the registry.
#[derive(Clone, Debug)]
pub struct Rewrite {
    /// The entry.
    pub entry: Entry,
    /// The revision of the entry that it replaces, or zero if there is none.
    pub replaces: Revision,
    /// The name and the volume that the disk gives up, or `None` if it has its own.
    pub gives_up: Option<DiskSpec>,
}

impl Plan {
    /// Whether carrying it out would change anything.
    pub fn has_work(&self) -> bool {
        self.diagnosis.is_some() || !self.rewrites.is_empty()
    }
}

impl Survey<'_> {
    /// The disks whose volumes [`decide`] needs. That of a disk which is removed may be long gone.
    pub fn volumes_to_read(&self, options: &Options) -> Vec<DiskSpec> {
        let entries = self.disks().into_iter().map(|disk| self.newest(disk));
        entries.filter(|it| !is_given_up(it, options)).map(|it| it.spec).collect()
    }
}

fn is_given_up(entry: &Entry, options: &Options) -> bool {
    entry.removed || options.discard.contains(&entry.spec.id)
}

/// Decides everything that a recovery does. Its entries are of `era`, which is a new one if the
/// registry is damaged, and otherwise the one that is open.
pub fn decide(facts: &Facts, options: &Options, era: Era) -> Result<Plan, Refused> {
    let survey = Survey::new(facts, options)?;
    let examine = |disk| {
        let volume = facts.volumes.get(&disk).map(|it| it.as_ref().map_err(String::as_str));
        (disk, survey.examine(disk, volume.unwrap_or(Err("it was not asked for")), options, era))
    };
    let findings: BTreeMap<_, _> = survey.disks().into_iter().map(examine).collect();
    let claims = Claims::new(&survey, &findings, options);

    let mut plan = Plan {
        diagnosis: survey.diagnosis.clone(),
        waiting_for: survey.silent.clone(),
        foreign: survey.foreign.iter().map(|(host, id)| (*host, id.to_string())).collect(),
        lost_ledgers: survey.newly_lost(),
        histories: survey.histories_after(&options.gone, era),
        clusters: survey.clusters.clone(),
        ..Plan::default()
    };
    for (&disk, finding) in &findings {
        let (mut shown, is_listed) = decide_about(finding, &claims, options);
        if !survey.silent.is_empty() {
            let hosts: Vec<_> = survey.silent.keys().map(HostId::as_str).collect();
            shown.remedy = Remedy::LeaveStopped;
            shown.note = Some(format!("{} may have a later entry", hosts.join(", ")));
        } else {
            let entry = match shown.remedy {
                Remedy::Rebuild => finding.rebuilt.clone(),
                Remedy::LeaveStopped => finding.stopped(shown.unproved.clone()),
                Remedy::Remove => finding.rebuilt.tombstone(),
            };
            // A fence above the newest entry is a forgotten claim's, which may have a write on its way.
            if let (Remedy::Rebuild, Some(Ok(volume))) = (shown.remedy, facts.volumes.get(&disk))
                && (!is_idle(&entry) || volume.fence.epoch > finding.newest.epoch)
            {
                let epoch = volume.fence.epoch.max(entry.log.opened);
                let has_moved = entry.journal_has_moved || volume.fence.may_follow_a_move();
                plan.fences.push((
                    entry.spec.clone(),
                    Token::ending(epoch, era).with_move_flag(has_moved),
                ));
            }
            plan.doubts.extend(entry.doubt.as_deref().map(|doubt| (disk, doubt.clone())));
            let (replaces, old) = match survey.registry.entries.get(&disk) {
                Some((revision, old)) => (*revision, old),
                None => (Revision(0), &finding.newest),
            };
            if replaces == Revision(0) || *old != entry {
                let gives_up = (!is_listed).then(|| old.spec.clone());
                plan.rewrites.push(Rewrite { entry, replaces, gives_up });
            }
        }
        plan.disks.extend((!finding.newest.removed).then_some(shown));
    }
    // A name is given up before another disk takes it. Apart from that, the doubts go first.
    plan.rewrites.sort_by_key(|it| (it.gives_up.is_none(), it.entry.doubt.is_none()));
    plan.disks.sort_by(|a, b| a.name.cmp(&b.name));
    plan.ignored = ignored_options(&plan, &survey, options);
    Ok(plan)
}

/// They are no error, because a command that has worked may be repeated.
fn ignored_options(plan: &Plan, survey: &Survey<'_>, options: &Options) -> Vec<String> {
    let is_in_doubt =
        |name: &&String| plan.disks.iter().any(|it| it.name == **name && !it.unproved.is_empty());
    let losses = options.accept_loss.iter().filter(|name| !is_in_doubt(name)).map(|name| {
        format!("--accept-loss {name}: no such disk is in doubt. For one that is `lost`, give that flag to `disk attach`")
    });
    let discards = options.discard.iter().filter(|id| plan.disks.iter().all(|it| it.id != **id));
    let discards = discards.map(|id| {
        format!("--discard {id}: no such disk is stopped. `disk remove` removes any other")
    });
    let sizes = options.sizes.keys().filter(|name| plan.disks.iter().all(|it| it.name != **name));
    let sizes = sizes.map(|name| format!("--size {name}: no such disk needs a recovery"));
    let retires_nothing = !plan.has_work() && plan.disks.is_empty();
    let hosts = options.gone.iter().filter(|_| retires_nothing).map(|host| {
        format!("--gone {host}: there is nothing to recover. `host retire` gives up a host's flash")
    });
    let is_known = |id: &&ClusterId| {
        survey.registry.clusters.contains(id)
            || survey.ledgers.iter().any(|it| it.cluster == Some(**id))
    };
    let clusters = options.clusters.iter().filter(|id| !is_known(id));
    let clusters = clusters.map(|id| format!("--cluster {id}: no host that answers has its flash"));
    losses.chain(discards).chain(sizes).chain(hosts).chain(clusters).collect()
}

/// Also returns whether the disk keeps its name and its volume.
fn decide_about(finding: &Finding, claims: &Claims<'_>, options: &Options) -> (DiskPlan, bool) {
    let (entry, mut unproved, mut note) = (&finding.newest, finding.reasons.clone(), None);
    let id = entry.spec.id;
    let (remedy, is_listed) = if is_given_up(entry, options) {
        (Remedy::Remove, false)
    } else if let Some(other) = claims.successor(id) {
        note = Some(format!("it was detached, and disk {other} has its name or its volume now"));
        (Remedy::Remove, false)
    } else if let Some(rival) = claims.rival(id) {
        unproved.push(Unproved::Rival(rival));
        (Remedy::LeaveStopped, false)
    } else {
        if is_idle(entry) {
            note = Some("it is detached; if it was removed since, remove it again".into());
        }
        if unproved.contains(&Unproved::JournalMoved) {
            note = Some(advice_on_size(&entry.spec, options));
        }
        let is_accepted = options.accept_loss.contains(&entry.spec.name);
        let may_open = unproved.iter().all(|it| is_accepted && it.is_possible_loss());
        (if may_open { Remedy::Rebuild } else { Remedy::LeaveStopped }, true)
    };
    unproved.retain(|_| remedy != Remedy::Remove);
    let plan = DiskPlan {
        name: entry.spec.name.clone(),
        id,
        size: entry.spec.size_bytes,
        remedy,
        epoch: entry.log.opened,
        attached_to: finding.rebuilt.attachment.map(|right| right.host),
        found_on: finding.found_on.clone(),
        unproved,
        note,
    };
    (plan, is_listed)
}

fn advice_on_size(DiskSpec { name, id, size_bytes, .. }: &DiskSpec, options: &Options) -> String {
    let found = format!("its newest entry has {size_bytes} bytes");
    match options.sizes.get(name) {
        None => format!("{found}, but only its guest or your own records can confirm that"),
        Some(stated) if stated < size_bytes => {
            format!("{found}, and a disk never shrinks, so --size is too small")
        }
        Some(stated) if stated == size_bytes => format!(
            "{found}. If this run has only just found that, repeat it. Otherwise the volume shows a larger disk, so --size is too small"
        ),
        Some(stated) => format!(
            "{found}, and the volume has no superblock that fits {stated} bytes. If you are sure of that size, pass --discard {id}, and then `disk add` the volume with it. That gives up its dirty data"
        ),
    }
}

fn is_idle(entry: &Entry) -> bool {
    entry.attachment.is_none() && entry.is_at_rest()
}

/// Which disks claim each name and each volume. A removal that no ledger has heard of leaves two.
struct Claims<'a> {
    claimants: BTreeMap<DiskId, Claimant<'a>>,
    by_key: BTreeMap<Key<'a>, Vec<DiskId>>,
}

struct Claimant<'a> {
    entry: &'a Entry,
    last_heard: (Era, Revision),
    /// Whether it may be removed for no better reason than that a later disk has its place.
    is_dispensable: bool,
    is_disowned: bool,
}

/// What no two disks may share.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Key<'a> {
    Name(&'a str),
    Place(&'a str),
    Identity(&'a str),
}

fn keys(spec: &DiskSpec) -> impl Iterator<Item = Key<'_>> {
    let identity = spec.volume.identity.iter().map(|it| Key::Identity(&it.0));
    [Key::Name(&spec.name), Key::Place(spec.volume.place())].into_iter().chain(identity)
}

impl<'a> Claims<'a> {
    fn new(
        survey: &Survey<'a>,
        findings: &'a BTreeMap<DiskId, Finding>,
        options: &Options,
    ) -> Self {
        let last_heard = |disk| {
            let in_ledgers = survey.records(disk).map(|(_, record)| record.position());
            // A recovery's own write says nothing of when the disk was in use.
            let in_registry = survey.registry.entries.get(&disk).filter(|it| it.1.doubt.is_none());
            in_ledgers
                .chain(in_registry.map(|(at, entry)| (entry.era, *at)))
                .max()
                .unwrap_or_default()
        };
        let decided = findings.iter().filter(|(_, it)| !is_given_up(&it.newest, options));
        let decided = decided.map(|(disk, finding)| Claimant {
            entry: &finding.newest,
            last_heard: last_heard(*disk),
            is_dispensable: is_idle(&finding.newest)
                && !finding.had_rival
                && !finding.reasons.iter().any(Unproved::is_possible_loss),
            is_disowned: finding.reasons.contains(&Unproved::VolumeDisowned),
        });
        let others = survey.registry.entries.iter();
        let others = others.filter(|(disk, (_, it))| !findings.contains_key(disk) && !it.removed);
        let others = others.map(|(disk, (_, entry))| Claimant {
            entry,
            last_heard: last_heard(*disk),
            is_dispensable: false,
            is_disowned: false,
        });
        let claimants: BTreeMap<_, _> =
            decided.chain(others).map(|it| (it.entry.spec.id, it)).collect();
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (disk, claimant) in &claimants {
            keys(&claimant.entry.spec).for_each(|key| by_key.entry(key).or_default().push(*disk));
        }
        Self { claimants, by_key }
    }

    fn others(&self, disk: DiskId) -> impl Iterator<Item = DiskId> {
        let sharing = keys(&self.claimants[&disk].entry.spec).flat_map(|key| &self.by_key[&key]);
        sharing.copied().filter(move |other| *other != disk)
    }

    /// A disk is given a name or a volume only once the last disk with it has been removed, which only
    /// an idle one can be.
    fn successor(&self, disk: DiskId) -> Option<DiskId> {
        let order = |disk| (self.claimants[&disk].last_heard, disk);
        let is_later = |other: &DiskId| order(*other) > order(disk);
        self.others(disk).filter(|_| self.claimants[&disk].is_dispensable).find(is_later)
    }

    /// Another disk that stays, and whose claim is no worse.
    fn rival(&self, disk: DiskId) -> Option<DiskId> {
        let yields =
            |other| self.claimants[&other].is_disowned && !self.claimants[&disk].is_disowned;
        self.others(disk).find(|other| self.successor(*other).is_none() && !yields(*other))
    }
}
