//! Promise 1: a write is acknowledged only when it is on flash in `copies` fault domains, or
//! durable on the array.

use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use tandem_log::DiskId;
use tandem_log::record::{Header, Kind};
use tandem_protocol::{DiskSpec, GuestId, Policy};

use super::{Promise, Verdict, ensure};
use crate::stamp::{Content, SECTOR, Stamp, ZEROS, headers_in};
use crate::{Layout, Node};

/// Follows each unanswered write's sectors to wherever they become durable.
pub(crate) struct Protection {
    domains: Vec<u16>,
    /// What each disk's entry asked when each host last opened it.
    terms: BTreeMap<(DiskId, Node), Terms>,
    watched: BTreeMap<(DiskId, GuestId), Write>,
}

#[derive(Clone, Copy)]
struct Terms {
    copies: usize,
    may_write_back: bool,
}

struct Write {
    node: Node,
    /// The least that its host's epochs have asked while it was unanswered, once there has been one.
    terms: Option<Terms>,
    first: u64,
    content: Content,
    sectors: Vec<Copies>,
}

#[derive(Clone, Debug, Default)]
struct Copies {
    domains: ArrayVec<u16, 3>,
    in_place: bool,
    in_journal: bool,
}

impl Write {
    fn mark(&mut self, sectors: Range<u64>, mark: impl Fn(&mut Copies)) {
        let index =
            |sector: u64| (sector.saturating_sub(self.first) as usize).min(self.sectors.len());
        let indexes = index(sectors.start)..index(sectors.end);
        self.sectors[indexes].iter_mut().for_each(mark);
    }
}

impl Protection {
    pub fn new(layout: &Layout) -> Self {
        Self {
            domains: layout.hosts.iter().map(|host| host.domain).collect(),
            terms: BTreeMap::new(),
            watched: BTreeMap::new(),
        }
    }

    pub fn epoch_opened(&mut self, node: Node, spec: &DiskSpec) {
        let new = Terms { copies: spec.copies, may_write_back: spec.policy == Policy::WriteBack };
        self.terms.insert((spec.id, node), new);
        let writes = self.watched.range_mut((spec.id, GuestId(0))..=(spec.id, GuestId(u64::MAX)));
        for (_, write) in writes.filter(|(_, write)| write.node == node) {
            let old = write.terms.unwrap_or(new);
            let may_write_back = old.may_write_back || new.may_write_back;
            write.terms = Some(Terms { copies: old.copies.min(new.copies), may_write_back });
        }
    }

    pub fn watch(
        &mut self,
        node: Node,
        disk: DiskId,
        id: GuestId,
        sectors: Range<u64>,
        content: Content,
    ) {
        let copies = vec![Copies::default(); (sectors.end - sectors.start) as usize];
        let terms = self.terms.get(&(disk, node)).copied();
        self.watched.insert(
            (disk, id),
            Write { node, terms, first: sectors.start, content, sectors: copies },
        );
    }

    pub fn forget(&mut self, disk: DiskId, id: GuestId) {
        self.watched.remove(&(disk, id));
    }

    pub fn reached_flash(&mut self, node: Node, data: &[u8]) {
        let domain = self.domains[node.0];
        for bytes in data.chunks(SECTOR) {
            self.reached(Stamp::read_stored(bytes), bytes, |copies| {
                if !copies.domains.contains(&domain) && !copies.domains.is_full() {
                    copies.domains.push(domain);
                }
            });
        }
    }

    /// One sector is durable: at the place in the disk that is given, or else in the journal.
    pub fn reached_array(&mut self, disk: DiskId, place: Option<u64>, bytes: &[u8]) {
        match place {
            None => {
                self.reached(Stamp::read_stored(bytes), bytes, |copies| copies.in_journal = true)
            }
            Some(sector) if bytes == ZEROS => {
                self.mark_zeros(disk, sector..sector + 1, |copies| copies.in_place = true)
            }
            Some(_) => self.reached(Stamp::read(bytes), bytes, |copies| copies.in_place = true),
        }
    }

    fn reached(&mut self, stamp: Option<Stamp>, bytes: &[u8], mark: impl Fn(&mut Copies)) {
        if let Some(Stamp { disk, write, sector }) = stamp {
            if let Some(write) = self.watched.get_mut(&(disk, write)) {
                write.mark(sector..sector + 1, mark);
            }
            return;
        }
        for Header { disk, meta, .. } in headers_in(bytes) {
            if matches!(meta.kind, Kind::Zero | Kind::AllocatedZero) {
                self.mark_zeros(disk, meta.range.start.0..meta.range.end.0, &mark);
            }
        }
    }

    /// Zeros do not say who wrote them, so they count for every request that wants them.
    fn mark_zeros(&mut self, disk: DiskId, sectors: Range<u64>, mark: impl Fn(&mut Copies)) {
        for (_, write) in self.watched.range_mut((disk, GuestId(0))..=(disk, GuestId(u64::MAX))) {
            if write.content == Content::Zeros {
                write.mark(sectors.clone(), &mark);
            }
        }
    }

    pub fn check_acknowledged(&self, disk: DiskId, id: GuestId) -> Verdict {
        let write = &self.watched[&(disk, id)];
        let unowned =
            || Promise::OneOwner.broken(format!("#{} was acknowledged by no owner", id.0));
        let Terms { copies: needed, may_write_back } = write.terms.ok_or_else(unowned)?;
        for (sector, copies) in (write.first..).zip(&write.sectors) {
            let logged = copies.in_journal || copies.domains.len() >= needed;
            ensure!(
                copies.in_place || (logged && may_write_back),
                Promise::Protection,
                "#{} was acknowledged with sector {sector} in only {copies:?}",
                id.0
            );
        }
        Ok(())
    }
}
