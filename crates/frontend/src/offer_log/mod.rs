//! Which attachments this host has offered, and when it first did: a small file for each, beside
//! its sockets.
//!
//! The files must last as long as the guests' processes do. So they are not on flash, which can be
//! lost under running guests. A lost file makes an offer look later than it was, which can only keep
//! a process out. A reboot loses them all, and would keep out every guest that starts before the
//! daemon. So each also has a [copy](copies) in a directory that lasts.

mod attendance;
mod copies;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation};

pub use self::attendance::{Attendance, Attendee, Transit};
use self::copies::Copies;
use crate::address::attachment_stem;
use crate::party::Presence;
use crate::process::{Origin, Process, Tick, pid_namespace};
use crate::qemu::Qemu;

const EXTENSION: &str = "offer";
/// A file has the disk's id, which QEMU's user must not read.
const FILE_MODE: u32 = 0o600;
/// A write of one page is never cut short by a kill.
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Record {
    export: Export,
    origin: Origin,
    first_offered: Tick,
    /// Whether an earlier attachment's record was still here then. That proves the directory had
    /// not been wiped, so `first_offered` is exact and not merely an upper bound.
    exact: bool,
    /// Its clients when this was last written.
    #[serde(flatten)]
    attendance: Attendance,
    /// The older process that the operator has last let in at the fixed address.
    #[serde(default)]
    admitted: Option<Process>,
    /// Those that were let in before it, and share the disk with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    admitted_before: Vec<Process>,
    /// 0.3.0 did not note which of the clients are QEMUs.
    #[serde(default)]
    lists_qemus: bool,
    /// The one that their pids belong to.
    #[serde(default = "pid_namespace")]
    pid_namespace: String,
    /// Only its copy was left. That proves nothing about later offers, whose copies may be missing.
    #[serde(skip)]
    is_restored: bool,
    /// Its file is older than it is.
    #[serde(skip)]
    is_unstored: bool,
}

/// How a process's start relates to an attachment's first offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It started afterwards, so no earlier attachment can have served it.
    Younger,
    /// It started before.
    Stale,
    /// It started before the first offer on record, but an earlier record may have been lost.
    Unproven,
}

pub struct OfferLog {
    dir: PathBuf,
    origin: Origin,
    records: BTreeMap<(DiskId, Generation), Record>,
    copies: Option<Copies>,
}

impl OfferLog {
    /// Reads what earlier runs left in `dir`.
    pub fn open(dir: &Path) -> io::Result<Self> {
        Self::open_with(dir, Origin::current()?, Tick::now())
    }

    fn open_with(dir: &Path, origin: Origin, now: Tick) -> io::Result<Self> {
        let records = read_records(dir, &origin, now)?;
        Ok(Self { dir: dir.to_owned(), origin, records, copies: None })
    }

    /// Keeps a copy of each record in `dir`, and restores those that only the copies have.
    pub fn keep_copies_in(&mut self, dir: &Path) -> io::Result<()> {
        self.copies = Some(Copies::open(dir)?);
        for (key, record) in read_records(dir, &self.origin, Tick::now())? {
            self.records.entry(key).or_insert(Record { is_restored: true, ..record });
        }
        Ok(())
    }

    /// Notes that an attachment is on offer, unless it was before. After an error the note holds
    /// for this run only.
    pub fn note(&mut self, export: &Export, now: Tick) -> io::Result<()> {
        let path = self.path(export);
        // A file that is there and yet not on record was unreadable.
        let exact = self.records.values().any(|it| !it.is_restored && it.precedes(export))
            && !path.exists();
        let record =
            self.records.entry((export.disk, export.generation)).or_insert_with(|| Record {
                export: export.clone(),
                origin: self.origin.clone(),
                first_offered: now,
                exact,
                attendance: Attendance::default(),
                admitted: None,
                admitted_before: Vec::new(),
                lists_qemus: true,
                pid_namespace: pid_namespace(),
                is_restored: false,
                is_unstored: true,
            });
        record.export.clone_from(export);
        record.is_restored = false;

        if let Some(copies) = &self.copies {
            copies.write(&path, record.text_of_copy()?);
        }
        record.store(&path)
    }

    /// The clients that were last noted for an attachment, which need not be the latest.
    pub fn attendance(&self, export: &Export) -> Attendance {
        let record = self.records.get(&(export.disk, export.generation));
        record.map(|it| it.attendance.clone()).unwrap_or_default()
    }

    /// The record's copy follows only the guests, so that a tool's visit costs no sync.
    pub fn set_attendance(&mut self, export: &Export, now: Attendance) -> io::Result<()> {
        let path = self.path(export);
        let record = self.records.get_mut(&(export.disk, export.generation));
        let Some(record) = record.filter(|it| it.attendance != now || it.is_unstored) else {
            return Ok(());
        };
        let has_other_guests = record.attendance.of_guests() != now.of_guests();
        record.attendance = now;
        if let Some(copies) = self.copies.as_ref().filter(|_| has_other_guests) {
            copies.write(&path, record.text_of_copy()?);
        }
        record.store(&path)
    }

    /// Lets `process` use the fixed address under an attachment that has been noted. Unless the disk is
    /// shared, it takes the place of any that was admitted before.
    pub fn admit(&mut self, export: &Export, process: Process) -> io::Result<()> {
        let record = self.records.get_mut(&(export.disk, export.generation));
        let Record { admitted, admitted_before, .. } = record.expect("it is on offer");
        admitted_before.extend(admitted.replace(process));
        admitted_before.retain(|it| export.is_shared && *it != process && !it.is_dying());
        self.note(export, Tick::now())
    }

    pub fn has_admitted(&self, export: &Export, process: Process) -> bool {
        let record = &self.records[&(export.disk, export.generation)];
        record.admitted.iter().chain(&record.admitted_before).any(|it| it.returns_as(process))
    }

    /// Whether `process` still had the disk, or a namesake of it, when an attachment before this one ended.
    pub fn has_lost_disk(&self, export: &Export, process: Process) -> bool {
        let earlier = self.records.values().filter(|it| it.precedes(export));
        earlier.flat_map(|it| &it.attendance.qemus).any(|it| it.process.returns_as(process))
    }

    /// The clients that were last noted for an attachment, and are not known to have gone.
    pub fn possible_clients(&self, disk: DiskId, generation: Generation) -> Vec<Attendee> {
        let record = self.records.get(&(disk, generation));
        let is_unseen = |it: &Attendee| it.process.is_some_and(|it| !it.is_seen());
        let attendees = record.into_iter().flat_map(|it| it.attendance.attendees());
        attendees.filter(|it| is_unseen(it) || it.presence() != Presence::Gone).collect()
    }

    /// Names this boot of the machine.
    pub fn boot_id(&self) -> &str {
        &self.origin.boot_id
    }

    /// A disk's attachments, ended or not, that were last noted to have a QEMU which still runs.
    pub fn with_live_qemu(&self, disk: DiskId) -> impl Iterator<Item = Generation> {
        let records = self.records.range((disk, Generation::NONE)..=(disk, Generation(u64::MAX)));
        records.filter_map(move |(&(_, generation), Record { attendance, .. })| {
            let runs = |it: &Qemu| it.process.is_seen() && !it.process.is_dying();
            attendance.qemus.iter().any(runs).then_some(generation)
        })
    }

    /// Forgets an attachment that has ended.
    pub fn forget(&mut self, disk: DiskId, generation: Generation) {
        if let Some(record) = self.records.remove(&(disk, generation)) {
            // If it stays, the next run finds out again that the attachment has ended.
            let path = self.path(&record.export);
            self.copies.iter().for_each(|copies| copies.remove(&path));
            let _ = fs::remove_file(path);
        }
    }

    /// Judges a process that started at `started`, for an attachment that has been noted.
    pub fn standing(&self, export: &Export, started: Tick) -> Standing {
        let record = &self.records[&(export.disk, export.generation)];
        if started > record.first_offered {
            Standing::Younger
        } else if record.exact {
            Standing::Stale
        } else {
            Standing::Unproven
        }
    }

    /// Every attachment on record, by disk and then oldest first.
    pub fn exports(&self) -> impl Iterator<Item = &Export> {
        self.records.values().map(|record| &record.export)
    }

    fn path(&self, export: &Export) -> PathBuf {
        let stem = attachment_stem(&export.name, export.disk, export.generation);
        self.dir.join(format!("{stem}.{EXTENSION}"))
    }
}

fn read_records(
    dir: &Path,
    origin: &Origin,
    now: Tick,
) -> io::Result<BTreeMap<(DiskId, Generation), Record>> {
    let mut records = BTreeMap::new();
    for file in fs::read_dir(dir)? {
        let path = file?.path();
        if path.extension().is_none_or(|it| it != EXTENSION) {
            continue;
        }
        let read = || io::Result::Ok(serde_json::from_slice::<Record>(&fs::read(&path)?)?);
        match read() {
            Ok(mut record) => {
                record.rebase(origin, now);
                record.find_qemus();
                records.insert((record.export.disk, record.export.generation), record);
            }
            Err(error) => tracing::warn!(?path, %error, "ignoring an unreadable offer"),
        }
    }
    Ok(records)
}

/// Puts a whole file in place, and returns it unsynced.
fn replace(path: &Path, text: &[u8]) -> io::Result<File> {
    let (draft, mut options) = (path.with_extension("new"), File::options());
    let mut file = options.write(true).create(true).truncate(true).mode(FILE_MODE).open(&draft)?;
    file.write_all(text)?;
    fs::rename(draft, path).map(|()| file)
}

impl Record {
    /// Overwrites its file in place if it can, so that a full file system does not hide a new client from the
    /// next daemon.
    fn store(&mut self, path: &Path) -> io::Result<()> {
        self.is_unstored = true;
        let mut text = serde_json::to_vec(self)?;
        text.resize(text.len().max(PAGE_BYTES), b' ');
        let is_one_page = |it: &fs::Metadata| it.is_file() && it.len() <= PAGE_BYTES as u64;
        if text.len() == PAGE_BYTES && fs::symlink_metadata(path).is_ok_and(|it| is_one_page(&it)) {
            File::options().write(true).open(path)?.write_all_at(&text, 0)?;
        } else {
            replace(path, &text)?;
        }
        self.is_unstored = false;
        Ok(())
    }

    /// Of the clients it has only the guests, which must not be forgotten if the directory is emptied under them.
    fn text_of_copy(&self) -> io::Result<Vec<u8>> {
        Ok(serde_json::to_vec(&Self { attendance: self.attendance.of_guests(), ..self.clone() })?)
    }

    /// Whether this is an earlier attachment of the same disk, or one of a disk that had its name.
    fn precedes(&self, later: &Export) -> bool {
        match self.export.disk == later.disk {
            true => self.export.generation < later.generation,
            false => self.export.name == later.name,
        }
    }

    /// Restates the time of the first offer on this run's clock, and its clients as this run sees them.
    fn rebase(&mut self, origin: &Origin, now: Tick) {
        let former_namespace = std::mem::replace(&mut self.pid_namespace, pid_namespace());
        if former_namespace != self.pid_namespace || self.origin != *origin {
            self.attendance = self.attendance.unseen();
            (self.admitted, self.admitted_before) = (None, Vec::new());
        }
        if self.origin.boot_id != origin.boot_id {
            // Every process has started since.
            self.first_offered = Tick(0);
            self.attendance = Attendance::default();
        } else if self.origin != *origin {
            (self.first_offered, self.exact) = (now, false);
        }
        self.origin = origin.clone();
    }

    /// Completes a record of 0.3.0's. This runs before any data thread does.
    fn find_qemus(&mut self) {
        if !std::mem::replace(&mut self.lists_qemus, true) {
            self.attendance.find_qemus();
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::tempdir;

    use super::*;

    fn export(disk: u64, generation: u64) -> Export {
        let (disk, generation) = (DiskId(disk), Generation(generation));
        Export::new(disk, "vm.1".into(), 512, generation)
    }

    /// A run that starts at `now`, and offers `export` at once.
    fn run(dir: &Path, (boot, offsets): (&str, &str), now: u64, export: &Export) -> OfferLog {
        let origin = Origin { boot_id: boot.into(), time_offsets: offsets.into() };
        let mut log = OfferLog::open_with(dir, origin, Tick(now)).unwrap();
        log.note(export, Tick(now)).unwrap();
        log
    }

    const BOOT: (&str, &str) = ("first", "");

    #[test]
    fn the_first_offer_counts_through_restarts_and_its_own_tick_is_too_early() {
        let dir = tempdir().unwrap();
        run(dir.path(), BOOT, 100, &export(1, 1));
        for now in [200, 300] {
            let log = run(dir.path(), BOOT, now, &export(1, 3));
            assert_eq!(log.standing(&export(1, 3), Tick(200)), Standing::Stale);
            assert_eq!(log.standing(&export(1, 3), Tick(201)), Standing::Younger);
        }
    }

    #[test]
    fn a_new_disk_does_not_inherit_the_guests_of_its_namesake() {
        let dir = tempdir().unwrap();
        run(dir.path(), BOOT, 100, &export(1, 1));
        let log = run(dir.path(), BOOT, 200, &export(2, 1));
        assert_eq!(log.standing(&export(2, 1), Tick(150)), Standing::Stale);
    }

    #[test]
    fn after_a_reboot_every_process_is_younger() {
        let dir = tempdir().unwrap();
        run(dir.path(), BOOT, 900, &export(1, 1));
        let log = run(dir.path(), ("second", ""), 50, &export(1, 1));
        assert_eq!(log.standing(&export(1, 1), Tick(10)), Standing::Younger);
    }

    #[test]
    fn after_a_reboot_that_empties_the_directory_the_copies_admit_early_guests() {
        let (before, after, copies) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
        let start = |dir: &Path, boot: &str| {
            let origin = Origin { boot_id: boot.into(), time_offsets: String::new() };
            let mut log = OfferLog::open_with(dir, origin, Tick(0)).unwrap();
            log.keep_copies_in(copies.path()).map(|()| log).unwrap()
        };
        let mut log = start(before.path(), "first");
        (1..=3).for_each(|disk| log.note(&export(disk, 1), Tick(900)).unwrap());
        log.forget(DiskId(3), Generation(1));
        log.copies.take().unwrap().finish();

        let mut log = start(after.path(), "second");
        assert_eq!(log.exports().count(), 2);
        // A guest that waited for an attachment that ended meanwhile must not get the next.
        log.note(&export(2, 3), Tick(50)).unwrap();
        assert_eq!(log.standing(&export(2, 3), Tick(10)), Standing::Unproven);
        log.note(&export(1, 1), Tick(50)).unwrap();
        assert_eq!(log.standing(&export(1, 1), Tick(10)), Standing::Younger);
    }

    #[test]
    fn a_running_qemu_is_remembered_although_the_directory_is_emptied() {
        let (before, after, copies) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
        let start = |dir: &Path| {
            let mut log = OfferLog::open(dir).unwrap();
            log.keep_copies_in(copies.path()).map(|()| log).unwrap()
        };
        let process = Process::with_pid(std::process::id() as i32).unwrap();
        let mut log = start(before.path());
        let attendance = Attendance::from_iter([Attendee {
            proxy: None,
            process: Some(process),
            protocol: crate::listener::Protocol::Nbd,
            place: Some(crate::party::Party::Known(Qemu::stand_in(process))),
            may_repeat_writes: false,
            can_migrate_guest: true,
            transit: None,
        }]);
        log.note(&export(1, 1), Tick(1)).unwrap();
        log.set_attendance(&export(1, 1), attendance).unwrap();
        log.copies.take().unwrap().finish();
        assert!(start(after.path()).with_live_qemu(DiskId(1)).eq([Generation(1)]));
    }

    #[test]
    fn a_garbled_record_or_a_shifted_clock_proves_nothing() {
        let (dir, export) = (tempdir().unwrap(), export(1, 1));
        run(dir.path(), BOOT, 50, &self::export(2, 1));
        fs::write(run(dir.path(), BOOT, 100, &export).path(&export), "{").unwrap();
        let log = run(dir.path(), BOOT, 200, &export);
        assert_eq!(log.standing(&export, Tick(150)), Standing::Unproven);
        let log = run(dir.path(), ("first", "boottime 5 0"), 800, &export);
        assert_eq!(log.standing(&export, Tick(650)), Standing::Unproven);
    }
}
