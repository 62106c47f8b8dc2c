use std::sync::Arc;

use tandem_log::{ClusterId, DriveId, Epoch, FlashId, Geometry};

use super::*;
use crate::ledger::cursor::Writes;
use crate::ledger::{Copies, DriveLedger, Table};
use crate::recovery::tests::attached_entry;
use crate::{DriveConfig, FlashOp, Revision};

const FLASH: FlashId = FlashId(0);
const DRIVE: DriveId = DriveId(0);
const GEOMETRY: Geometry =
    Geometry { least_ledger_bytes: 512 << 10, ..Geometry::new(512, 1 << 16, 0) };
const SECRET: &str = "s3cret";
const DISKS: u64 = 5;

/// Writes a password backwards, after the key's name, and pads it.
struct Key(char);

impl PasswordCipher for Key {
    fn encrypt(&self, _: DiskId, password: &str) -> String {
        format!("{:-<23}", String::from_iter(password.chars().chain([self.0]).rev()))
    }

    fn decrypt(&self, _: DiskId, ciphertext: &str) -> Option<String> {
        Some(ciphertext.strip_prefix(self.0)?.trim_end_matches('-').chars().rev().collect())
    }
}

fn record(disk: u64, revision: u64) -> Arc<LedgerRecord> {
    let mut entry = attached_entry();
    entry.spec.id = DiskId(disk);
    entry.spec.volume.uri = format!("iscsi://vm%{SECRET}{revision}@san/iqn.x/{disk}");
    Arc::new(LedgerRecord { revision: Revision(revision), entry, owned: Epoch(0), doubt: None })
}

struct Run {
    region: Vec<u8>,
    physical_bytes: u64,
    table: Table,
    copies: Copies,
}

impl Run {
    fn start(region: Vec<u8>, physical_bytes: u64, key: char) -> Self {
        let drive = DriveConfig { id: DRIVE, geometry: GEOMETRY, is_marked: true, physical_bytes };
        let mut ledger = DriveLedger::read(FLASH, drive, &region, 0);
        ledger.decrypt_passwords(&Key(key));
        let (mut table, mut copies) = (Table::new(FLASH, GEOMETRY), Copies::default());
        copies.take_in(&mut table, &[ledger]);
        table.set_cluster(ClusterId(1));
        Self { region, physical_bytes, table, copies }
    }

    /// A ledger that has had so many frames before the commit.
    fn in_the_clear(physical_bytes: u64, frames: u64) -> Self {
        let mut run = Self::start(vec![0; GEOMETRY.ledger_bytes() as usize], physical_bytes, 'a');
        for revision in 1..=frames {
            run.table.put(record(revision % DISKS, revision), |_| true).unwrap();
            run.write(|_, _| {});
        }
        assert!(run.has_secret());
        run
    }

    fn restart(&self, key: char) -> Self {
        Self::start(self.region.clone(), self.physical_bytes, key)
    }

    fn commit(&mut self, key: char) {
        self.table.encrypt_with(Arc::new(Key(key)));
    }

    fn needs_write(&self) -> bool {
        self.table.needs_write() || self.copies.is_erasing(&self.table)
    }

    /// Writes one frame. `before` sees each of its writes before that lands.
    fn write(&mut self, mut before: impl FnMut(&Self, &FlashOp)) {
        let (_, Writes { zeros, frame }) =
            self.copies.begin_write(&mut self.table, |_| true).remove(0);
        for write in zeros.into_iter().chain([frame]) {
            before(self, &write);
            let Range { start, end } = write.extent();
            self.region[start as usize..end as usize].copy_from_slice(&write.buffers()[0]);
        }
        self.copies.finish_write(DRIVE, true);
        self.table.finish_write(true);
    }

    /// Returns how many frames it took.
    fn settle(&mut self) -> usize {
        let written = |_: &usize| self.needs_write().then(|| self.write(|_, _| {})).is_some();
        let frames = (0..1000).take_while(written).count();
        assert!(!self.needs_write(), "the erasure never ends");
        frames
    }

    fn has_secret(&self) -> bool {
        memchr::memmem::find(&self.region, SECRET.as_bytes()).is_some()
    }

    fn durable(&self) -> Vec<Arc<LedgerRecord>> {
        (0..DISKS).filter_map(|it| self.table.durable(DiskId(it)).cloned()).collect()
    }
}

#[test]
fn the_commit_erases_every_password_and_a_later_start_has_nothing_to_erase() {
    for (physical_bytes, frames) in [(512, 1), (512, 400), (4096, 7), (4096, 400)] {
        let before = Run::in_the_clear(physical_bytes, frames);
        for mut run in [before.restart('a'), Run::in_the_clear(physical_bytes, frames)] {
            run.settle();
            assert!(run.has_secret(), "the last release must read it until the commit");
            run.commit('a');
            run.settle();
            assert!(!run.has_secret());
            let mut next = run.restart('a');
            assert_eq!(next.durable(), before.durable());
            next.commit('a');
            assert_eq!(next.settle(), 1);
        }
    }
}

#[test]
fn a_power_cut_at_any_write_of_an_erasure_loses_no_record_and_the_next_start_finishes() {
    for (physical_bytes, frames) in [(512, 130), (512, 400), (4096, 50), (4096, 400)] {
        let mut run = Run::in_the_clear(physical_bytes, frames);
        run.commit('a');
        for revision in frames + 1.. {
            if !run.needs_write() {
                break;
            }
            run.table.put(record(revision % DISKS, revision), |_| true).unwrap();
            run.write(|run, write| {
                let (Range { start, end }, mut torn) = (write.extent(), run.region.clone());
                let (start, end) =
                    (start - start % physical_bytes, end.next_multiple_of(physical_bytes));
                torn[start as usize..end as usize].fill(7);
                let mut next = Run::start(torn, physical_bytes, 'a');
                assert_eq!(next.durable(), run.durable());
                next.commit('a');
                next.settle();
                assert!(!next.has_secret());
            });
        }
        assert!(!run.has_secret());
    }
}

#[test]
fn an_erasure_leaves_an_earlier_snapshot_to_fall_back_on() {
    let mut run = Run::in_the_clear(512, 400);
    run.commit('a');
    let mut last = 0..0;
    while run.needs_write() {
        run.write(|_, write| last = write.extent());
    }
    run.region[last.start as usize..last.end as usize].fill(7);
    assert_eq!(run.restart('a').durable(), run.durable());
}

#[test]
fn a_host_with_another_key_has_all_of_each_record_but_its_password() {
    let mut run = Run::in_the_clear(512, 10);
    run.commit('a');
    run.settle();
    let mut keyless = run.restart('b');
    assert_eq!(keyless.durable().len(), DISKS as usize);
    for (known, truth) in keyless.durable().into_iter().zip(run.durable()) {
        assert!(known.entry.spec.volume.encrypted_password().is_some());
        assert!(known.is_followed_by(&truth.entry, truth.revision), "it would halt etcd");
        assert!(
            truth.improves_on(&known) && !known.improves_on(&truth) && !truth.improves_on(&truth)
        );
    }
    // It writes back what it cannot read, in case the key returns.
    keyless.commit('b');
    keyless.table.allow_for_lost_frames();
    keyless.settle();
    assert_eq!(keyless.restart('a').durable(), run.durable());
}
