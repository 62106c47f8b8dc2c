//! A daemon's shards. Their threads are modelled by taking steps of them in a random order.

use std::collections::BTreeMap;

use fastrand::Rng;
use tandem_log::{DiskId, Seq};
use tandem_protocol::{
    Action, CommandId, DriveLedger, Event, Host, HostConfig, OpId, Outcome, Recipient, Refusal,
    Shard, Time,
};

/// It has the face of one [`Host`].
pub(super) struct Shards {
    hosts: Vec<Host>,
    /// Which of them may have work that is ready.
    busy: Vec<bool>,
    /// Commands that every shard answers: how many have yet to, and what the others have said.
    merging: BTreeMap<CommandId, (usize, Option<Result<Outcome, Refusal>>)>,
    rng: Rng,
}

impl Shards {
    pub fn new(config: &HostConfig, count: usize, ledgers: Vec<DriveLedger>, now: Time) -> Self {
        let shards = Shard::split(count);
        shards[0].give_ledgers(ledgers);
        let start = |shard| Host::new(config.clone(), shard, now);
        Self {
            hosts: shards.into_iter().map(start).collect(),
            busy: vec![true; count],
            merging: BTreeMap::new(),
            rng: Rng::with_seed(config.identity.incarnation.0),
        }
    }

    /// Every shard once, starting with a random one.
    fn in_turn(&mut self) -> impl Iterator<Item = usize> + use<> {
        let (first, count) = (self.rng.usize(..self.hosts.len()), self.hosts.len());
        (0..count).map(move |step| (first + step) % count)
    }

    pub fn set_time_of_day(&mut self, time: Time) {
        self.hosts.iter_mut().for_each(|host| host.set_time_of_day(time));
    }

    pub fn handle(&mut self, now: Time, mut event: Event) {
        let count = self.hosts.len();
        let recipient = event.recipient(count);
        match &mut event {
            Event::FlashDone { op, .. } => op.0 /= count as u64,
            Event::Command { id, .. } if recipient == Recipient::All => {
                self.merging.insert(*id, (count, None));
            }
            _ => {}
        }
        let last = match recipient {
            Recipient::Shard(shard) => shard,
            Recipient::Any => self.rng.usize(..count),
            Recipient::All => {
                self.hosts[1..].iter_mut().for_each(|host| host.handle(now, event.clone()));
                self.busy.fill(true);
                0
            }
        };
        self.hosts[last].handle(now, event);
        self.busy[last] = true;
    }

    pub fn flash_started(&mut self, op: OpId) {
        let count = self.hosts.len() as u64;
        self.hosts[(op.0 % count) as usize].flash_started(OpId(op.0 / count));
    }

    /// Takes one step of one shard. Returns whether any has more to do.
    pub fn work(&mut self, now: Time) -> bool {
        for (busy, host) in self.busy.iter_mut().zip(&self.hosts) {
            *busy |= host.deadline().is_some_and(|deadline| deadline <= now);
        }
        if let Some(shard) = self.in_turn().find(|shard| self.busy[*shard]) {
            self.busy[shard] = self.hosts[shard].work(now);
        }
        self.busy.contains(&true)
    }

    pub fn next_action(&mut self) -> Option<Action> {
        let count = self.hosts.len() as u64;
        loop {
            let mut hosts = (0..).zip(&mut self.hosts);
            match hosts.find_map(|(shard, host)| Some((shard, host.next_action()?)))? {
                // In the daemon each shard has its own queue at the device, so its ids are its own.
                (shard, Action::Flash { op, drive, urgency, request }) => {
                    return Some(Action::Flash {
                        drive,
                        op: OpId(op.0 * count + shard),
                        urgency,
                        request,
                    });
                }
                (_, Action::CommandDone { id, result }) if self.merging.contains_key(&id) => {
                    let (left, so_far) = self.merging.remove(&id).expect("it is there");
                    let merged = match so_far {
                        None => result,
                        Some(so_far) => so_far.and_then(|so_far| Ok(so_far.merge(result?))),
                    };
                    if left == 1 {
                        return Some(Action::CommandDone { id, result: merged });
                    }
                    self.merging.insert(id, (left - 1, Some(merged)));
                }
                (_, action) => return Some(action),
            }
        }
    }

    pub fn lists(&self, disk: DiskId, seq: Seq) -> bool {
        self.hosts.iter().any(|host| host.lists(disk, seq))
    }

    pub fn remembered_disks(&self) -> usize {
        self.hosts.iter().map(Host::remembered_disks).sum()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.hosts.iter().filter_map(Host::deadline).min()
    }
}
