//! Every host is emptied, switched off and brought back, while guests write.

use tandem_log::DiskId;
use tandem_protocol::{Command, Entry};

use super::fleet::{ARRAY_OPS_PER_SECOND, Fleet, RACKS};
use super::load::Shape;
use super::report::Goal::{AtLeast, AtMost};
use super::report::mean;
use crate::promises::ensure;
use crate::{Fault, Node, Promise, TIMEOUT, Verdict, ms, secs};

const DISKS_AT_ONCE: usize = 10;

impl Fleet {
    /// Guests write at twice the array's rate, so the debt stays throughout.
    pub fn maintenance(&mut self, shape: Shape) -> Verdict {
        self.fill(self.habits(shape, 2.0 * ARRAY_OPS_PER_SECOND))?;
        self.begin_watch();
        let (copies_before, mut most_roles) = (self.world.mean_copies(), 0);
        let (mut moves, mut exposed_bytes, mut timeouts, mut waits) = (0, 0, 0, Vec::new());
        for rack in 0..RACKS.min(self.report.hosts) {
            let hosts = self.rack(rack);
            hosts.iter().for_each(|node| self.world.set_evacuating(*node, true));
            let began = self.world.now();
            moves += self.move_disks_off(&hosts, rack % 2 == 0)?;
            while self.still_needed(&hosts) {
                self.watch_for(ms(500))?;
                let patient = self.world.now() < began + TIMEOUT;
                ensure!(patient, Promise::Drain, "{hosts:?} are never emptied");
            }
            waits.push((self.world.now() - began).as_secs_f64());

            exposed_bytes += self.world.exposed_bytes(&hosts);
            timeouts += self.array_timeouts(hosts.iter().copied())?;
            hosts.iter().for_each(|node| self.world.inject_for(Fault::Down(*node), ms(500)));
            self.watch_for(secs(1))?;
            hosts.iter().for_each(|node| self.world.set_evacuating(*node, false));
            self.watch_for(ms(500))?;
            let roles = |node: Node| self.entries().filter(|it| it.concerns(node.id())).count();
            most_roles = self.world.layout.nodes().map(roles).fold(most_roles, usize::max);
        }
        timeouts += self.array_timeouts((0..self.report.hosts).map(Node))?;
        let growth = self.world.mean_copies() / copies_before;
        let report = &mut self.report;
        report.note("growth in the copies of a record, times", growth);
        report.note("most disks in which one host had a role", most_roles as f64);
        report.note("disks moved", moves as f64);
        let refused = self.watch.served.iter().filter(|it| it.failed).count();
        report.judge("requests of stale guests that were refused", refused as f64, AtLeast(1.0));
        report.judge("bytes underprotected at a switch-off", exposed_bytes as f64, AtMost(0.0));
        report.judge("array commands that timed out", timeouts as f64, AtMost(0.0));
        report.note("mean time to empty a rack, s", mean(waits.into_iter()));
        report.note("fullest host, %", report.highest(|it| it.most_full_percent));
        report.note(
            "most registry writes a second",
            report.highest(|it| it.registry_writes_per_second),
        );
        Ok(())
    }

    /// Since each of these hosts last started.
    fn array_timeouts(&mut self, hosts: impl Iterator<Item = Node>) -> Verdict<u64> {
        let count = |node| Ok(self.world.report(node)?.map_or(0, |it| it.counters.array_timeouts));
        hosts.map(count).sum()
    }

    fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.world.disks().into_iter().map(|disk| self.world.entry(disk))
    }

    /// Moves ten disks from each host at a time, and returns how many that was in all. With
    /// `partition`, the first host is cut off from all but the array during its first ten. Its
    /// guests run on, while their disks are taken from it.
    fn move_disks_off(&mut self, hosts: &[Node], mut partition: bool) -> Verdict<usize> {
        let mut attached = vec![Vec::new(); self.report.hosts];
        for entry in self.entries() {
            entry
                .attachment
                .iter()
                .for_each(|it| attached[Node::of(it.host).0].push(entry.spec.id));
        }
        let cuts = [Fault::Isolated(hosts[0]), Fault::RegistryCut(hosts[0])];
        let mut moved = 0;
        loop {
            let mut wave: Vec<(Node, DiskId)> = Vec::new();
            for from in hosts {
                for _ in 0..DISKS_AT_ONCE {
                    let others = self.world.layout.nodes().filter(|it| !hosts.contains(it));
                    let to = others.min_by_key(|node| attached[node.0].len());
                    let Some((to, disk)) = to.zip(attached[from.0].pop()) else { break };
                    attached[to.0].push(disk);
                    wave.push((to, disk));
                }
            }
            if wave.is_empty() {
                break;
            }
            let each = |command: fn(DiskId) -> Command| {
                wave.iter().map(|(to, disk)| (*to, command(*disk))).collect()
            };
            self.require_all(each(Command::PrepareMigration))?;
            if std::mem::take(&mut partition) {
                cuts.into_iter().for_each(|cut| self.world.inject_for(cut, secs(3)));
                self.watch_for(ms(500))?;
            }
            self.require_all(each(Command::FinishMigration))?;
            // The guests that were started at the destinations have only read so far.
            wave.iter().for_each(|(_, disk)| self.world.switch_over(*disk));
            moved += wave.len();
            self.watch_for(ms(100))?;
        }
        Ok(moved)
    }

    /// What `tandem host evacuate` waits for, going by what owners report.
    fn still_needed(&self, hosts: &[Node]) -> bool {
        let leaving = |host| hosts.contains(&Node::of(host));
        let mut concerned = self.entries().filter(|entry| {
            hosts.iter().any(|node| entry.concerns(node.id())) && !entry.is_at_rest()
        });
        concerned.any(|entry| {
            let figures = self.watch.disks.get(&entry.spec.id).and_then(|it| it.figures.as_ref());
            entry.write_set.iter().any(|member| leaving(member.host))
                || figures.is_none_or(|it| it.underprotected_bytes > 0)
        })
    }
}
