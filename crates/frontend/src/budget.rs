//! How much memory guests' requests may hold. A request that does not fit stays where it is, in
//! its socket or its ring, until others have finished.

use std::cell::Cell;
use std::rc::Rc;

/// What the smallest request counts as, so that bytes bound the number of requests too.
const MIN_CHARGE_BYTES: u64 = 16 << 10;
/// The largest request fits beside a stream of small ones.
const CONNECTION_LIMIT_BYTES: u64 = 40 << 20;
const DISK_LIMIT_BYTES: u64 = 96 << 20;
/// A disk may always hold this much, or one request of any size, whatever its neighbours hold.
const DISK_RESERVE_BYTES: u64 = 4 << 20;
const HOST_LIMIT_BYTES: u64 = 1 << 30;

/// A count shared with everything that must undo its part of it later.
#[derive(Clone, Debug, Default)]
struct Tally(Rc<Cell<u64>>);

impl Tally {
    fn get(&self) -> u64 {
        self.0.get()
    }

    fn add(&self, amount: u64) {
        self.0.set(self.get() + amount);
    }

    fn subtract(&self, amount: u64) {
        self.0.set(self.get() - amount);
    }
}

/// What all the disks of one shard share.
#[derive(Debug)]
pub struct HostBudget {
    limit_bytes: u64,
    held_bytes: Tally,
}

impl HostBudget {
    /// One shard's part of the host's limit.
    pub fn share(shards: usize) -> Self {
        Self { limit_bytes: HOST_LIMIT_BYTES / shards as u64, held_bytes: Tally::default() }
    }

    pub fn open_disk(&self) -> DiskBudget {
        let (host_limit_bytes, host_held_bytes) = (self.limit_bytes, self.held_bytes.clone());
        DiskBudget { host_limit_bytes, host_held_bytes, ..DiskBudget::default() }
    }
}

/// What all connections to one disk share.
#[derive(Clone, Debug, Default)]
pub struct DiskBudget {
    host_limit_bytes: u64,
    host_held_bytes: Tally,
    held_bytes: Tally,
    /// Unanswered writes whose connection has gone.
    orphan_writes: Tally,
}

impl DiskBudget {
    pub fn open_connection(&self) -> Budget {
        Budget(Rc::new(Account { disk: self.clone(), ..Account::default() }))
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let wanted_bytes = self.held_bytes.get() + bytes;
        let reserved = self.held_bytes.get() == 0 || wanted_bytes <= DISK_RESERVE_BYTES;
        let shared = wanted_bytes <= DISK_LIMIT_BYTES
            && self.host_held_bytes.get() + bytes <= self.host_limit_bytes;
        reserved || shared
    }
}

#[derive(Debug, Default)]
struct Account {
    disk: DiskBudget,
    held_bytes: Cell<u64>,
    writes: Cell<u64>,
    closed: Cell<bool>,
}

/// Whether a request changes the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Writes,
    None,
}

/// One connection's share. Dropping it makes orphans of the permits that are still out.
#[derive(Debug)]
pub struct Budget(Rc<Account>);

impl Budget {
    /// Admits a request that holds `data_bytes`, or says that it must wait.
    pub fn admit(&self, data_bytes: u64, effect: Effect) -> Option<Permit> {
        let account = &self.0;
        let bytes = data_bytes.max(MIN_CHARGE_BYTES);
        // A client that reconnects sends its unanswered writes again, and then newer ones. The
        // originals must not land on top of those.
        let must_follow_orphans = effect == Effect::Writes && account.disk.orphan_writes.get() > 0;
        if must_follow_orphans
            || account.held_bytes.get() + bytes > CONNECTION_LIMIT_BYTES
            || !account.disk.has_room_for(bytes)
        {
            return None;
        }
        let writes = u64::from(effect == Effect::Writes);
        account.writes.update(|count| count + writes);
        account.held_bytes.update(|held| held + bytes);
        account.disk.held_bytes.add(bytes);
        account.disk.host_held_bytes.add(bytes);
        Some(Permit { account: Rc::clone(account), bytes, writes })
    }

    /// Whether every request has been answered, and the answer delivered.
    pub fn is_unused(&self) -> bool {
        self.0.held_bytes.get() == 0
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.0.closed.set(true);
        self.0.disk.orphan_writes.add(self.0.writes.get());
    }
}

/// Room for one request, held until its answer has been delivered.
#[derive(Debug)]
pub struct Permit {
    account: Rc<Account>,
    bytes: u64,
    writes: u64,
}

impl Permit {
    /// Whether its connection has gone.
    pub fn is_orphan(&self) -> bool {
        self.account.closed.get()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let account = &self.account;
        account.writes.update(|count| count - self.writes);
        account.held_bytes.update(|held| held - self.bytes);
        account.disk.held_bytes.subtract(self.bytes);
        account.disk.host_held_bytes.subtract(self.bytes);
        if self.is_orphan() {
            account.disk.orphan_writes.subtract(self.writes);
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_protocol::MAX_REQUEST_BYTES;

    use super::*;

    fn hoard(disk: &DiskBudget) -> Vec<Permit> {
        let take_all = |_| {
            let budget = disk.open_connection();
            std::iter::from_fn(move || budget.admit(1 << 20, Effect::None))
        };
        (0..10).flat_map(take_all).collect()
    }

    #[test]
    fn more_connections_do_not_get_a_disk_more_memory() {
        let disk = HostBudget::share(1).open_disk();
        let permits = hoard(&disk);
        assert_eq!(permits.len() as u64, DISK_LIMIT_BYTES >> 20);
        drop(permits);
        assert_eq!(disk.host_held_bytes.get(), 0);
    }

    #[test]
    fn a_disk_is_served_when_its_neighbours_hold_all_that_they_can() {
        let host = HostBudget::share(1);
        let _hoards: Vec<_> = (0..20).map(|_| hoard(&host.open_disk())).collect();
        assert!(host.held_bytes.get() <= HOST_LIMIT_BYTES + 20 * DISK_RESERVE_BYTES);

        let budget = host.open_disk().open_connection();
        assert!(budget.admit(MAX_REQUEST_BYTES, Effect::Writes).is_some());
        let small: Vec<_> = std::iter::from_fn(|| budget.admit(4096, Effect::Writes)).collect();
        assert_eq!(small.len() as u64, DISK_RESERVE_BYTES / MIN_CHARGE_BYTES);
    }

    #[test]
    fn writes_wait_for_those_that_a_closed_connection_left_behind() {
        let disk = HostBudget::share(1).open_disk();
        let left_behind = disk.open_connection().admit(4096, Effect::Writes);
        let next = disk.open_connection();
        assert!(next.admit(4096, Effect::Writes).is_none());
        assert!(next.admit(4096, Effect::None).is_some());
        drop(left_behind);
        assert!(next.admit(4096, Effect::Writes).is_some());
    }
}
