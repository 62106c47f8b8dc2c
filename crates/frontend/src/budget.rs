//! How much of a disk's traffic may be in the daemon. A request that does not fit stays where it
//! is, in its socket or in the guest's memory, until others have finished.
//!
//! Two things are bounded. A [`Permit`] is for memory. The *window* is for writes that the host has
//! been given: more than keep a disk busy would only queue there, ahead of other disks' writes.
//! Reads have no window, because misses would fill it and keep hits out.
//!
//! Each [`Class`] of request is counted apart, so that none can use up another's room. Room is kept for
//! the request that has waited longest, so that smaller ones cannot overtake it for ever. That lasts
//! only while it asks in every turn, and while the room will come free even if no [`Stall`] ever ends.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tandem_protocol::{SMALL_REQUEST_BYTES, Time};

use crate::small_window::SmallWindow;

/// In each class, a disk may always hold this much, or one request of any size, whatever its
/// neighbours hold.
const DISK_RESERVE_BYTES: u64 = 4 << 20;
/// Requests that wait for a slow link or the array use all of this, and cost up to twice as much in
/// buffers. It is still 25 ms of the fastest drive.
const HOST_LIMIT_BYTES: u64 = 128 << 20;
/// Enough that some writes are being copied while others are being staged, and others committed.
const LARGE_WINDOW_BYTES: u64 = 4 << 20;

/// What a request competes with. One without a range counts as a small read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    SmallWrite,
    SmallRead,
    LargeWrite,
    LargeRead,
}

impl Class {
    pub const ALL: [Self; 4] =
        [Self::SmallWrite, Self::SmallRead, Self::LargeWrite, Self::LargeRead];

    pub fn of_read(len: u64) -> Self {
        if len <= SMALL_REQUEST_BYTES { Self::SmallRead } else { Self::LargeRead }
    }

    pub fn of_write(len: u64) -> Self {
        if len <= SMALL_REQUEST_BYTES { Self::SmallWrite } else { Self::LargeWrite }
    }

    pub fn writes(self) -> bool {
        matches!(self, Self::SmallWrite | Self::LargeWrite)
    }

    fn connection_limit_bytes(self) -> u64 {
        match self {
            Self::SmallWrite => 4 << 20,
            Self::SmallRead => 16 << 20,
            // The largest request fits beside a stream of others.
            Self::LargeWrite | Self::LargeRead => 40 << 20,
        }
    }

    /// One connection that is stuck leaves as much again for the others.
    fn disk_limit_bytes(self) -> u64 {
        2 * self.connection_limit_bytes()
    }

    fn window_bytes(self, small_writes: &SmallWindow) -> u64 {
        match self {
            Self::SmallWrite => small_writes.get() * SMALL_REQUEST_BYTES,
            Self::LargeWrite => LARGE_WINDOW_BYTES,
            Self::SmallRead | Self::LargeRead => u64::MAX,
        }
    }
}

/// What a connection holds until some client does something, which may be never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stall {
    #[default]
    None,
    /// The room of one request, whose data has not all come.
    Request(Class, u64),
    /// All that it has, or will get.
    Connection,
}

/// Bytes of each class.
#[derive(Debug, Default)]
struct Tally([Cell<u64>; Class::ALL.len()]);

impl Tally {
    fn get(&self, class: Class) -> u64 {
        self.0[class as usize].get()
    }

    fn total(&self) -> u64 {
        self.0.iter().map(Cell::get).sum()
    }

    fn add(&self, class: Class, bytes: u64) {
        self.0[class as usize].update(|held| held + bytes);
    }

    fn subtract(&self, class: Class, bytes: u64) {
        self.0[class as usize].update(|held| held - bytes);
    }
}

/// The sizes of the requests that wait for some room, by their places in the order of asking.
#[derive(Debug, Default)]
struct Queue(RefCell<BTreeMap<u64, u64>>);

impl Queue {
    /// The room that is kept for the oldest, unless that has this `place`.
    fn kept_bytes(&self, place: Option<u64>) -> u64 {
        let queue = self.0.borrow();
        queue.first_key_value().filter(|it| Some(*it.0) != place).map_or(0, |it| *it.1)
    }

    fn set(&self, place: u64, bytes: Option<u64>) {
        let mut queue = self.0.borrow_mut();
        match bytes {
            Some(bytes) => queue.insert(place, bytes),
            None => queue.remove(&place),
        };
    }
}

/// What all the disks of one shard share.
#[derive(Clone, Debug)]
pub struct HostBudget {
    limit_bytes: u64,
    held: Rc<Tally>,
    stalled: Rc<Tally>,
    /// The requests for which only the host lacks room.
    queue: Rc<Queue>,
    last_place: Rc<Cell<u64>>,
    /// When the present look at the guests began.
    now: Rc<Cell<Time>>,
}

impl HostBudget {
    /// One shard's part of the host's limit.
    pub fn share(shards: usize) -> Self {
        Self {
            limit_bytes: HOST_LIMIT_BYTES / shards as u64,
            held: Rc::default(),
            stalled: Rc::default(),
            queue: Rc::default(),
            last_place: Rc::default(),
            now: Rc::default(),
        }
    }

    pub fn set_time(&self, now: Time) {
        self.now.set(now);
    }

    pub fn open_disk(&self) -> DiskBudget {
        let (held, stalled, queues, window, orphan_writes, connections) = Default::default();
        DiskBudget(Rc::new(DiskAccount {
            host: self.clone(),
            held,
            stalled,
            queues,
            window,
            orphan_writes,
            connections,
            small_writes: SmallWindow::default(),
        }))
    }
}

#[derive(Debug)]
struct DiskAccount {
    host: HostBudget,
    held: Tally,
    stalled: Tally,
    queues: [Queue; Class::ALL.len()],
    window: Tally,
    /// Unanswered writes whose connection has gone.
    orphan_writes: Cell<u64>,
    connections: Cell<usize>,
    small_writes: SmallWindow,
}

impl DiskAccount {
    /// Some of the disk's room and of the host's is `kept` for others.
    fn has_room_for(&self, class: Class, bytes: u64, kept: [u64; 2]) -> bool {
        self.fits(class, bytes, [self.held.get(class) + kept[0], self.host.held.total() + kept[1]])
    }

    /// Whether the room comes free without the help of any client.
    fn will_have_room_for(&self, class: Class, bytes: u64) -> bool {
        self.fits(class, bytes, [self.stalled.get(class), self.host.stalled.total()])
    }

    /// Some of the disk's room and of the host's is `taken`.
    fn fits(&self, class: Class, bytes: u64, taken: [u64; 2]) -> bool {
        let wanted_bytes = taken[0] + bytes;
        let reserved = wanted_bytes == bytes || wanted_bytes <= DISK_RESERVE_BYTES;
        reserved
            || (wanted_bytes <= class.disk_limit_bytes()
                && taken[1] + bytes <= self.host.limit_bytes)
    }
}

/// What the connections of one attachment of a disk share.
#[derive(Debug)]
pub struct DiskBudget(Rc<DiskAccount>);

impl DiskBudget {
    pub fn open_connection(&self) -> Budget {
        let (held, stall, stalled, places, has_asked, writes, closed, are_reads_paused) =
            Default::default();
        self.0.connections.update(|count| count + 1);
        Budget(Rc::new(Account {
            disk: Rc::clone(&self.0),
            held,
            stall,
            stalled,
            places,
            has_asked,
            writes,
            closed,
            are_reads_paused,
        }))
    }
}

#[derive(Debug)]
struct Account {
    disk: Rc<DiskAccount>,
    held: Tally,
    stall: Cell<Stall>,
    stalled: Tally,
    /// That of its next request of each class, if that waits for its disk's or the host's room.
    places: [Cell<Option<u64>>; Class::ALL.len()],
    /// Whether that request has been heard of in this turn.
    has_asked: [Cell<bool>; Class::ALL.len()],
    writes: Cell<u64>,
    closed: Cell<bool>,
    are_reads_paused: Cell<bool>,
}

impl Account {
    fn tallies(&self) -> [&Tally; 3] {
        [&self.held, &self.disk.held, &self.disk.host.held]
    }

    /// Whether a request fits beside those that have waited longest. If not, it keeps its place among them.
    fn take_turn(&self, class: Class, bytes: u64) -> bool {
        let (disk, host, place) = (&self.disk, &self.disk.host, &self.places[class as usize]);
        let queue = &disk.queues[class as usize];
        let kept = [queue.kept_bytes(place.get()), host.queue.kept_bytes(place.get())];
        if disk.has_room_for(class, bytes, kept) {
            self.leave_queues(class);
            return true;
        }
        let number = place.get().unwrap_or_else(|| host.last_place.get() + 1);
        host.last_place.update(|last| last.max(number));
        place.set(Some(number));
        self.has_asked[class as usize].set(true);
        let has_hope =
            self.stall.get() != Stall::Connection && disk.will_have_room_for(class, bytes);
        queue.set(number, has_hope.then_some(bytes));
        let fits_disk = disk.held.get(class) + kept[0] + bytes <= class.disk_limit_bytes();
        host.queue.set(number, (has_hope && fits_disk).then_some(bytes));
        false
    }

    /// Returns whether more is stalled than before.
    fn count_stalled(&self) -> bool {
        let mut has_grown = false;
        for class in Class::ALL {
            let held = self.held.get(class);
            let bytes = match self.stall.get() {
                _ if self.closed.get() => 0,
                _ if self.are_reads_paused.get() && !class.writes() => held,
                Stall::Connection => held,
                Stall::Request(its_class, bytes) if its_class == class => bytes,
                Stall::Request(..) | Stall::None => 0,
            };
            let before = self.stalled.get(class);
            if bytes != before {
                for tally in [&self.stalled, &self.disk.stalled, &self.disk.host.stalled] {
                    tally.subtract(class, before);
                    tally.add(class, bytes);
                }
                has_grown |= bytes > before;
            }
        }
        has_grown
    }

    fn leave_queues(&self, class: Class) {
        if let Some(place) = self.places[class as usize].take() {
            self.disk.queues[class as usize].set(place, None);
            self.disk.host.queue.set(place, None);
        }
    }
}

/// One connection's share. Dropping it makes orphans of the permits that are still out.
#[derive(Debug)]
pub struct Budget(Rc<Account>);

impl Budget {
    /// Gives memory to a request that holds `data_bytes`, or says that it must wait. Every request
    /// counts as at least a small one, so that bytes bound the number of requests too.
    pub fn admit(&self, class: Class, data_bytes: u64) -> Option<Permit> {
        let (account, bytes) = (&self.0, data_bytes.max(SMALL_REQUEST_BYTES));
        let has_room = || match class {
            // One connection's limit is its disk's reserve, so a disk's only writer never waits here.
            Class::SmallWrite => account.disk.has_room_for(class, bytes, [0; 2]),
            _ => account.take_turn(class, bytes),
        };
        if account.held.get(class) + bytes > class.connection_limit_bytes() || !has_room() {
            return None;
        }
        account.writes.update(|count| count + u64::from(class.writes()));
        account.tallies().iter().for_each(|tally| tally.add(class, bytes));
        Some(Permit { account: Rc::clone(account), class, bytes, entered: None, seen: self.now() })
    }

    /// A request that cannot ask in this turn keeps its place, if it has one.
    pub fn hold_place(&self, class: Class) {
        self.0.has_asked[class as usize].set(true);
    }

    /// Requests that have not asked in this turn lose their places. Returns whether others may now get in.
    pub fn end_turn(&self) -> bool {
        let mut has_left = false;
        for class in Class::ALL {
            let index = class as usize;
            if !self.0.has_asked[index].take() && self.0.places[index].get().is_some() {
                self.0.leave_queues(class);
                has_left = true;
            }
        }
        has_left
    }

    /// Call it whenever the connection has done something. Returns whether others may now get in.
    pub fn set_stall(&self, stall: Stall) -> bool {
        let has_changed = self.0.stall.replace(stall) != stall;
        self.0.count_stalled() || has_changed
    }

    /// When the present look at the guests began.
    pub fn now(&self) -> Time {
        self.0.disk.host.now.get()
    }

    /// Whether a request may go to the host now. The last one in may overfill the window.
    pub fn is_window_open(&self, class: Class) -> bool {
        let Account { disk, are_reads_paused, .. } = &*self.0;
        !self.has_orphan_writes()
            && disk.window.get(class) < class.window_bytes(&disk.small_writes)
            && (class.writes() || !are_reads_paused.get())
    }

    /// Whether a connection that has gone has left writes under way. A client that reconnects sends its unanswered
    /// writes again, and then newer ones. The originals must not land on top of those, nor change a block that it
    /// has already read.
    pub fn has_orphan_writes(&self) -> bool {
        self.0.disk.orphan_writes.get() > 0
    }

    /// Closes the window to this connection's reads, or opens it again.
    pub fn pause_reads(&self, are_paused: bool) {
        self.0.are_reads_paused.set(are_paused);
        self.0.count_stalled();
    }

    /// Whether every request has been answered, and the answer delivered.
    pub fn is_unused(&self) -> bool {
        self.0.held.total() == 0
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.0.closed.set(true);
        self.0.count_stalled();
        Class::ALL.into_iter().for_each(|class| self.0.leave_queues(class));
        self.0.disk.connections.update(|count| count - 1);
        self.0.disk.orphan_writes.update(|count| count + self.0.writes.get());
    }
}

/// Memory for one request, held until its answer has been delivered.
#[derive(Debug)]
pub struct Permit {
    /// When its request was first seen.
    pub seen: Time,
    account: Rc<Account>,
    class: Class,
    bytes: u64,
    /// When it entered the window, while it is there.
    entered: Option<Time>,
}

impl Permit {
    pub fn class(&self) -> Class {
        self.class
    }

    /// What is held while its request's data has not all come.
    pub fn as_stall(&self) -> Stall {
        Stall::Request(self.class, self.bytes)
    }

    /// Whether its connection has gone.
    pub fn is_orphan(&self) -> bool {
        self.account.closed.get()
    }

    /// Whether its connection's reads are paused.
    pub fn are_reads_paused(&self) -> bool {
        self.account.are_reads_paused.get()
    }

    /// Whether its attachment has another connection, or waits for one.
    pub fn has_company(&self) -> bool {
        self.account.disk.connections.get() > 1 || self.are_reads_paused()
    }

    /// Its request is on its way to the host.
    pub fn enter_window(&mut self) {
        if self.entered.is_none() {
            self.account.disk.window.add(self.class, self.bytes);
            self.entered = Some(self.account.disk.host.now.get());
        }
    }

    /// The host has answered. A client that is slow to hear so must not hold up the disk.
    pub fn leave_window(&mut self) {
        if let Some(entered) = self.entered.take() {
            let (disk, now) = (&self.account.disk, self.account.disk.host.now.get());
            disk.window.subtract(self.class, self.bytes);
            if self.class == Class::SmallWrite {
                disk.small_writes.note_answer(now - entered, now);
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.leave_window();
        let (account, writes) = (&self.account, u64::from(self.class.writes()));
        account.writes.update(|count| count - writes);
        account.tallies().iter().for_each(|tally| tally.subtract(self.class, self.bytes));
        if self.is_orphan() {
            account.disk.orphan_writes.update(|count| count - writes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use tandem_protocol::MAX_REQUEST_BYTES;

    use super::*;

    fn hoard(disk: &DiskBudget) -> Vec<Permit> {
        let take_all = |_| {
            let budget = disk.open_connection();
            std::iter::from_fn(move || budget.admit(Class::LargeRead, 1 << 20))
        };
        (0..10).flat_map(take_all).collect()
    }

    #[test]
    fn more_connections_do_not_get_a_disk_more_memory() {
        let host = HostBudget::share(1);
        let permits = hoard(&host.open_disk());
        assert_eq!(permits.len() as u64, Class::LargeRead.disk_limit_bytes() >> 20);
        drop(permits);
        assert_eq!(host.held.total(), 0);
    }

    #[test]
    fn a_disk_is_served_when_its_neighbours_hold_all_that_they_can() {
        let host = HostBudget::share(1);
        let _hoards: Vec<_> = (0..20).map(|_| hoard(&host.open_disk())).collect();
        assert!(host.held.total() <= HOST_LIMIT_BYTES + 20 * DISK_RESERVE_BYTES);

        let budget = host.open_disk().open_connection();
        assert!(budget.admit(Class::LargeWrite, MAX_REQUEST_BYTES).is_some());
        let small: Vec<_> = std::iter::from_fn(|| budget.admit(Class::SmallRead, 4096)).collect();
        assert_eq!(small.len() as u64, DISK_RESERVE_BYTES / SMALL_REQUEST_BYTES);
    }

    /// Tools on three disks replace each answered read at once, and ask before the guest does.
    #[test]
    fn smaller_reads_do_not_overtake_a_large_one_for_ever() {
        const READ_BYTES: u64 = 256 << 10;
        for (busy_disks, bytes) in [(1, MAX_REQUEST_BYTES), (3, 1 << 20), (50, 1 << 20)] {
            let host = HostBudget::share(1);
            let disks = Vec::from_iter((0..busy_disks).map(|_| host.open_disk()));
            let tools = disks.iter().flat_map(|it| [(); 4].map(|()| it.open_connection()));
            let (tools, guest) = (Vec::from_iter(tools), disks[0].open_connection());
            let mut reads = VecDeque::new();
            let mut answer_one = || {
                reads.pop_front();
                let ask = || {
                    Vec::from_iter(
                        tools.iter().filter_map(|it| it.admit(Class::LargeRead, READ_BYTES)),
                    )
                };
                reads.extend(std::iter::repeat_with(ask).take_while(|it| !it.is_empty()).flatten());
                reads.len()
            };
            let ahead = answer_one();
            assert!(guest.admit(Class::LargeRead, bytes).is_none());
            let is_admitted =
                |_| answer_one() > 0 && guest.admit(Class::LargeRead, bytes).is_some();
            assert!((0..4 * ahead).any(is_admitted), "beside {busy_disks} disks");
        }
    }

    #[test]
    fn no_room_is_kept_for_a_connection_that_has_gone() {
        let (host, class) = (HostBudget::share(1), Class::LargeRead);
        let disk = host.open_disk();
        let mut permits = hoard(&disk);
        assert!(disk.open_connection().admit(class, MAX_REQUEST_BYTES).is_none());
        permits.pop();
        assert!(disk.open_connection().admit(class, 1 << 20).is_some());
    }

    #[test]
    fn no_room_is_kept_for_a_request_that_has_stopped_asking() {
        let (disk, class) = (HostBudget::share(4).open_disk(), Class::LargeRead);
        let (guest, tool) = (disk.open_connection(), disk.open_connection());
        let _first = guest.admit(class, 1 << 20).unwrap();
        assert!(guest.admit(class, MAX_REQUEST_BYTES).is_none());
        assert!(!guest.end_turn());
        guest.hold_place(class);
        assert!(!guest.end_turn());
        assert!(tool.admit(class, 1 << 20).is_none());
        assert!(guest.end_turn());
        assert!(tool.admit(class, 1 << 20).is_some());
    }

    #[test]
    fn no_room_is_kept_behind_what_only_a_client_can_free() {
        type Stop = fn(&Budget, &Permit);
        let stops: [(Class, Stop); 3] = [
            (Class::LargeRead, |it, _| assert!(it.set_stall(Stall::Connection))),
            (Class::LargeRead, |it, _| it.pause_reads(true)),
            (Class::LargeWrite, |it, permit| assert!(it.set_stall(permit.as_stall()))),
        ];
        for (class, stop) in stops {
            let host = HostBudget::share(4);
            let disk = host.open_disk();
            let [stopped, waiter, guest] = [(); 3].map(|()| disk.open_connection());
            let permit = stopped.admit(class, 2 << 20).unwrap();
            assert!(waiter.admit(class, MAX_REQUEST_BYTES).is_none());
            assert!(guest.admit(class, 1 << 20).is_none());
            stop(&stopped, &permit);
            assert!(waiter.admit(class, MAX_REQUEST_BYTES).is_none());
            assert!(guest.admit(class, 1 << 20).is_some(), "{class:?}");
            let neighbour = host.open_disk().open_connection();
            let reads = Vec::from_iter(std::iter::from_fn(|| neighbour.admit(class, 1 << 20)));
            assert_eq!(reads.len(), 30);
            drop(stopped);
            assert_eq!(host.stalled.total(), 0);
        }
    }

    #[test]
    fn all_requests_wait_for_the_writes_that_a_closed_connection_left_behind() {
        let disk = HostBudget::share(1).open_disk();
        let left_behind = disk.open_connection().admit(Class::SmallWrite, 4096);
        let next = disk.open_connection();
        assert_eq!(Class::ALL.map(|class| next.is_window_open(class)), [false; 4]);
        drop(left_behind);
        assert!(Class::ALL.iter().all(|class| next.is_window_open(*class)));
    }

    #[test]
    fn the_window_of_small_writes_follows_the_round_trip() {
        let (host, mut now) = (HostBudget::share(1), Time(0));
        let budget = host.open_disk().open_connection();
        let mut round = |micros| {
            let next = || {
                let is_open = budget.is_window_open(Class::SmallWrite);
                let mut permit = budget.admit(Class::SmallWrite, 4096).filter(|_| is_open)?;
                permit.enter_window();
                Some(permit)
            };
            let in_flight = Vec::from_iter(std::iter::from_fn(next));
            now = now + Duration::from_micros(micros);
            host.set_time(now);
            in_flight.len()
        };
        let windows = [100, 2000, 100].map(|it| (0..100).map(|_| round(it)).fold(0, |_, it| it));
        assert_eq!(windows, [32, 200, 32]);
    }

    #[test]
    fn a_disks_connections_share_its_window_and_an_answer_opens_it() {
        let disk = HostBudget::share(1).open_disk();
        let (one, other) = (disk.open_connection(), disk.open_connection());
        let mut permit = one.admit(Class::LargeWrite, LARGE_WINDOW_BYTES).unwrap();
        permit.enter_window();
        assert_eq!(Class::ALL.map(|class| other.is_window_open(class)), [true, true, false, true]);
        permit.leave_window();
        assert!(other.is_window_open(Class::LargeWrite));
    }
}
