//! The steps that every scenario is made of: start, fill, load, then drain and check.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tandem_cluster::cores;
use tandem_cluster::harness::{Cluster, FaultyFile, FileMode, FlashKind, TIMEOUT};
use tandem_guest::Client;

use crate::destage::Reading;
use crate::layout::{BusyCores, Layout};
use crate::load::{Control, Expect, Guest, Job, Load, Pace, Record, Seat};
use crate::parallel;
use crate::plan::{Plan, host_name};
use crate::report::{FLASH_PATH, Figures, Report};
use crate::rota::{LEAD_IN_SECONDS, Place, TURN_SECONDS, UnmeasuredTurns};
use crate::subject::ceph::Ceph;
use crate::subject::peers::{IMAGE_BYTES, Peers};
use crate::subject::usage::{Meter, Server};
use crate::subject::{Subject, array, ceph, cluster, floor};
use crate::traces::{self, Traces};
use crate::workload::{MIN_DISK_BYTES, PREWRITE_SIZES, Sizes, WARM_SECTORS};

const FILL_DEPTH: usize = 16;
const END_TO_END_DEPTH: usize = 4;
const FILL_ROUNDS: usize = 30;
const PEER_FILL_WRITES: u64 = 500;

/// The disks of one host that are being made dirty.
#[derive(Clone, Default)]
struct Filling {
    dirty_bytes: u64,
    /// What writes land in.
    area_bytes: f64,
    /// Of an average host's writes.
    share: f64,
}

impl Filling {
    /// How much to write at random for `wanted` bytes to be dirty. The more of the area is dirty
    /// already, the fewer writes add to it.
    fn bytes_to_write(&self, wanted: u64) -> f64 {
        // A little extra, since destage takes some away meanwhile.
        let aim = (wanted as f64 * 1.05).min(self.area_bytes * 0.95);
        let clean_now = self.area_bytes - self.dirty_bytes as f64;
        self.area_bytes * (clean_now / (self.area_bytes - aim)).max(1.0).ln()
    }
}

enum Servers {
    Cluster(Arc<Cluster>),
    /// It is measured as the peers are, with their small disks and no backlog to start with.
    OnCeph(Box<(Cluster, Peers, Ceph)>),
    Floor(Peers),
    Peers(Peers),
    Elsewhere,
}

/// One subject, running, with its guests connected.
pub struct Trial<'a> {
    pub plan: Plan<'a>,
    pub guests: Vec<Guest>,
    pub report: Report,
    servers: Servers,
    layout: Layout,
    started: Instant,
    /// What the array had done before the guests' first write.
    earlier_array_ops: u64,
    unmeasured_turns: Option<UnmeasuredTurns>,
}

impl<'a> Trial<'a> {
    pub fn start(mut plan: Plan<'a>, subject: &Subject) -> Result<Self> {
        if let Subject::Tandem { .. } | Subject::Floor = subject {
            plan.fit_in_dirs()?;
        }
        let seats = plan.seats();
        Self::start_with(plan, subject, seats)
    }

    /// For a scenario that chooses its own disks.
    pub fn start_with(plan: Plan<'a>, subject: &Subject, mut seats: Vec<Seat>) -> Result<Self> {
        let (started, layout) = (Instant::now(), plan.layout()?);
        let can_be_busy = !plan.args.build.busy || !layout.hosts.is_empty();
        ensure!(can_be_busy, "--busy needs hosts with cores of their own: pass --cores");
        let mut report = Report::new(subject, &plan);
        report.conditions.set("cores_per_host", layout.cores_per_host());
        let mut earlier_array_ops = 0;
        let (servers, clients, expect) = match subject {
            Subject::Floor => {
                let mut peers = Peers::new(&plan)?;
                floor::start(&mut peers, &plan, &layout, &seats)?;
                report.conditions.set(FLASH_PATH, floor::access(&plan).1);
                let clients =
                    seats.iter().map(|seat| peers.connect(seat)).collect::<Result<_>>()?;
                (Servers::Floor(peers), clients, Expect::Everything)
            }
            Subject::Tandem { .. } if plan.args.build.on_ceph => {
                let mut peers = Peers::new(&plan)?;
                let ceph = Ceph::start(&mut peers, &plan, &seats, |_| ceph::OSDS.into())?;
                let cluster = cluster::start(&plan, &layout)?;
                let add = |seat: &Seat| {
                    ceph.enable_lock(&seat.name)?;
                    cluster
                        .run(&["disk", "add", &seat.name, "--volume", &ceph.uri(&seat.name)])
                        .map(drop)
                };
                let clients = attach(&cluster, &plan, &seats, add)?;
                (Servers::OnCeph(Box::new((cluster, peers, ceph))), clients, Expect::Everything)
            }
            Subject::Tandem { .. } => {
                let cluster = cluster::start(&plan, &layout)?;
                let create =
                    |seat: &Seat| cluster.create_disk(&seat.name, &seat.size_bytes.to_string());
                let clients =
                    attach(&cluster, &plan, &seats, create).inspect_err(|_| cluster.keep_logs())?;
                earlier_array_ops = array::stats(&cluster)?.writes.ops;
                report.conditions.set(FLASH_PATH, cluster::flash_path(&cluster)?);
                (Servers::Cluster(Arc::new(cluster)), clients, Expect::Everything)
            }
            Subject::Uris => {
                let connect = |uri: &String| Ok(Client::connect(uri, TIMEOUT)?);
                (Servers::Elsewhere, parallel::map(&plan.args.uris, connect)?, Expect::OwnWrites)
            }
            peer => {
                let mut peers = Peers::new(&plan)?;
                seats.iter_mut().for_each(|seat| seat.size_bytes = IMAGE_BYTES);
                match peer {
                    Subject::Qemu => peers.start_qemu(&plan, &seats),
                    Subject::Nbdkit => peers.start_nbdkit(&plan, &seats),
                    _ => ceph::start(&mut peers, &plan, &seats),
                }?;
                let clients =
                    seats.iter().map(|seat| peers.connect(seat)).collect::<Result<_>>()?;
                (Servers::Peers(peers), clients, Expect::Everything)
            }
        };
        let run = fastrand::u64(..);
        let guests = parallel::map(
            seats.into_iter().zip(clients).zip(0..),
            |((mut seat, client), number)| {
                seat.size_bytes = seat.size_bytes.min(client.size_bytes());
                let least_bytes = MIN_DISK_BYTES + seat.bulk_bytes;
                ensure!(seat.size_bytes >= least_bytes, "{} is too small", seat.name);
                Ok(Guest::new(seat, client, run, number, expect))
            },
        )?;
        report.figures.set("start_seconds", started.elapsed().as_secs_f64());
        let mut trial = Self {
            plan,
            guests,
            report,
            servers,
            layout,
            started,
            earlier_array_ops,
            unmeasured_turns: None,
        };
        trial.confine_servers()?;
        if let Some(place) = &trial.plan.args.place {
            let processes = trial.hosts()?.iter().map(|it| it.pid).collect();
            place.meet();
            trial.unmeasured_turns = Some(UnmeasuredTurns::start(place.clone(), processes));
        }
        Ok(trial)
    }

    /// Puts each server on its cores. One that has been restarted needs this again.
    pub fn confine_servers(&self) -> Result<()> {
        let hosts_confine_themselves = self.layout.cores_per_host() > 0
            && matches!(self.servers, Servers::Cluster(_) | Servers::OnCeph(_) | Servers::Floor(_));
        for server in self.servers()? {
            let cores = match server.host() {
                Some(_) if hosts_confine_themselves => continue,
                Some(host) => self.layout.hosts.get(host).unwrap_or(&self.layout.services),
                None if server.name == ceph::OSDS && !self.layout.unused.is_empty() => {
                    &self.layout.unused
                }
                None => &self.layout.services,
            };
            cores::confine_process(server.pid, cores)?;
        }
        Ok(())
    }

    /// For a scenario that sends requests from its own thread.
    pub fn move_to_generators_core(&self) -> Result<()> {
        cores::confine_this_thread(&self.layout.generator.cores[0])
    }

    /// Up to two of the cores that nothing else has been given.
    pub fn spare_cores(&self) -> Vec<usize> {
        let is_idle = |_: &usize| !self.plan.args.build.busy;
        self.layout.unused.iter().copied().filter(is_idle).take(2).collect()
    }

    /// Restarts a host on flash that can be made to fail, and connects its guests again.
    pub fn restart_on_faulty_flash(&mut self, host: usize) -> Result<FaultyFile> {
        let (cluster, name) = (self.cluster()?, host_name(host));
        cluster.kill(&name)?;
        let device = cluster.start_on_faulty_flash(&name, FlashKind::File, FileMode::Working)?;
        self.reconnect(host)?;
        Ok(device)
    }

    /// Connects a host's guests again, after its restart.
    pub fn reconnect(&mut self, host: usize) -> Result<()> {
        let (cluster, name) = (self.cluster()?, host_name(host));
        for guest in self.guests.iter_mut().filter(|guest| guest.seat.host == host) {
            guest.client = None;
            let attachment = cluster.attach(&guest.seat.name, &name)?;
            guest.client = Some(cluster::connect(&attachment, self.plan.args.front_end())?);
        }
        self.confine_servers()
    }

    /// Measures the array by itself. Nothing may have been written yet.
    pub fn measure_bare_array(&mut self) -> Result<()> {
        let cluster = self.cluster()?;
        self.report.add_bare_array(array::measure(&cluster)?);
        self.earlier_array_ops = array::stats(&cluster)?.writes.ops;
        Ok(())
    }

    /// For the scenarios that only make sense on Tandem.
    pub fn cluster(&self) -> Result<Arc<Cluster>> {
        match &self.servers {
            Servers::Cluster(cluster) => Ok(cluster.clone()),
            _ => bail!(
                "this scenario needs a local cluster on the test array: measure only tandem with it"
            ),
        }
    }

    pub fn servers(&self) -> Result<Vec<Server>> {
        match &self.servers {
            Servers::Cluster(cluster) => cluster::servers(cluster),
            Servers::OnCeph(all) => Ok([cluster::servers(&all.0)?, all.1.servers()].concat()),
            Servers::Floor(peers) | Servers::Peers(peers) => Ok(peers.servers()),
            Servers::Elsewhere => Ok(Vec::new()),
        }
    }

    fn hosts(&self) -> Result<Vec<Server>> {
        Ok(self.servers()?.into_iter().filter(|it| it.host().is_some()).collect())
    }

    /// Gives each disk a working set that is clean, and has been read often enough to be cached.
    pub fn warm(&mut self) -> Result<()> {
        let cluster = self.cluster()?;
        let warm = |guest: &mut Guest| {
            guest.write(WARM_SECTORS)?;
            cluster.drain(&guest.seat.name)?;
            let pieces = WARM_SECTORS.step_by(128).map(|start| start..start + 128);
            pieces.clone().chain(pieces).try_for_each(|sectors| guest.read(sectors))
        };
        parallel::map(&mut self.guests, warm).map(drop)
    }

    /// Gives each guest its job, if it has one, and waits until all are done. Nothing is measured.
    pub fn prepare(&mut self, job: impl Fn(&Seat) -> Option<Job>) -> Result<()> {
        let mut threads = self.layout.generator.clone();
        // They would spin through the other subjects' turns.
        threads.polling &= self.unmeasured_turns.is_none();
        let load = Load { threads, warm_up_seconds: 0.0, expected_seconds: 0.0 };
        load.run(&mut self.guests, job, |control| control.wait(f64::INFINITY)).map(drop)
    }

    /// Writes the chosen disks from end to end, in pieces of these sizes.
    pub fn write_end_to_end(&mut self, chosen: impl Fn(&Seat) -> bool, sizes: Sizes) -> Result<()> {
        let pace = Pace::EndToEnd { depth: END_TO_END_DEPTH, sizes };
        let job = Job { shape: self.plan.shape.only_writes(), pace };
        self.prepare(|seat| chosen(seat).then_some(job))
    }

    /// Writes the chosen disks from end to end, if the workload reads them so.
    ///
    /// Then writes as the workload does, but flat out, until the chosen disks of each host hold the
    /// planned dirty data between them. Other subjects have no cache to fill, but get some of
    /// the same, so that they too are measured with their buffers and threads in place.
    pub fn fill(&mut self, chosen: impl Fn(&Seat) -> bool) -> Result<()> {
        let (shape, wanted) = (self.plan.shape.only_writes(), self.plan.dirty_bytes());
        let flat_out = |requests| Job { shape, pace: Pace::Closed { depth: FILL_DEPTH, requests } };
        if self.plan.shape.is_prewritten() {
            self.write_end_to_end(&chosen, PREWRITE_SIZES)?;
        }
        if wanted == 0 {
            return Ok(());
        }
        let Ok(cluster) = &self.cluster() else {
            return self.prepare(|_| Some(flat_out(PEER_FILL_WRITES)));
        };
        let mut is_destaging = false;
        for _ in 0..FILL_ROUNDS {
            let disks = cluster::disks(cluster)?;
            let mut hosts = vec![Filling::default(); self.plan.hosts];
            for seat in self.guests.iter().map(|guest| &guest.seat).filter(|seat| chosen(seat)) {
                let host = &mut hosts[seat.host];
                host.dirty_bytes +=
                    disks.get(&seat.name).and_then(|it| it.dirty_bytes).unwrap_or(0);
                host.area_bytes += seat.ordinary_bytes() as f64 * (1.0 - seat.cold_share);
                host.share += seat.share;
            }
            if hosts.iter().all(|host| host.dirty_bytes >= wanted || host.share == 0.0) {
                if std::mem::replace(&mut is_destaging, true) {
                    return Ok(());
                }
                array::await_busy(cluster)?;
                continue;
            }
            let job = |seat: &Seat| {
                let host = &hosts[seat.host];
                let bytes = host.bytes_to_write(wanted) * seat.share / host.share;
                let requests = (bytes / shape.mean_write_bytes()).ceil() as u64;
                chosen(seat).then_some(flat_out(requests))
            };
            self.prepare(job)?;
        }
        bail!("the cache will not stay dirty: pass a lower --array-iops, or --dirty 0")
    }

    /// Runs the plan's open-loop load for as long as it says.
    pub fn steady(&mut self) -> Result<Record> {
        let plan = self.plan.clone();
        self.hold(|seat| plan.job(seat))
    }

    /// Runs any load for as long as the plan says.
    pub fn hold(&mut self, job: impl Fn(&Seat) -> Job) -> Result<Record> {
        let seconds = self.plan.seconds;
        match &self.plan.args.place {
            Some(place) => self.take_turns(place, job),
            None => Ok(self.run(job, |control| control.wait(seconds))?.0),
        }
    }

    /// Destage is not reported, because the array saves up its budget between turns.
    fn take_turns(&mut self, place: &Arc<Place>, job: impl Fn(&Seat) -> Job) -> Result<Record> {
        let load = Load {
            threads: self.layout.generator.clone(),
            warm_up_seconds: LEAD_IN_SECONDS,
            expected_seconds: TURN_SECONDS,
        };
        let hosts = self.hosts()?;
        let processes: Vec<_> = hosts.iter().map(|it| it.pid).collect();
        let turns = |seconds: f64| (seconds / (LEAD_IN_SECONDS + TURN_SECONDS)).ceil() as u64;
        let first = turns(self.plan.warm_up_seconds());
        let end = first + turns(self.plan.seconds);
        let busy_cores = self.layout.unused.iter().copied().filter(|_| self.plan.args.build.busy);
        cores::confine_this_thread(&self.layout.services)?;
        place.meet();
        self.unmeasured_turns = None;
        let (mut meter, mut whole) = (Meter::start(Vec::new()), None::<Record>);
        for turn in 0..end {
            if turn == first {
                (meter, whole) = (Meter::start(hosts.clone()), None);
            }
            meter.leave_out(|| place.await_turn(turn, &processes))?;
            let _busy = BusyCores::start(busy_cores.clone());
            let (record, ()) =
                load.run(&mut self.guests, |it| Some(job(it)), |it| it.wait(TURN_SECONDS))?;
            match &mut whole {
                Some(whole) => whole.append(record),
                None => whole = Some(record),
            }
        }
        meter.read(&mut self.report.figures);
        self.unmeasured_turns = Some(UnmeasuredTurns::start(place.clone(), processes));
        cores::confine_this_thread(self.plan.args.machine_cores())?;
        let whole = whole.context("no turn was measured")?;
        self.report.add_record(&whole);
        Ok(whole)
    }

    /// Runs a load until `script` returns, and reports the figures that every scenario has.
    pub fn run<T>(
        &mut self,
        job: impl Fn(&Seat) -> Job,
        script: impl FnOnce(&Control<'_>) -> Result<T>,
    ) -> Result<(Record, T)> {
        let (cluster, servers) = (self.cluster().ok(), self.servers()?);
        let load = Load {
            threads: self.layout.generator.clone(),
            warm_up_seconds: self.plan.warm_up_seconds(),
            expected_seconds: self.plan.seconds,
        };
        self.confine_servers()?;
        self.report.figures.set("setup_seconds", self.started.elapsed().as_secs_f64());
        let before = cluster.as_ref().map(|it| Reading::take(it, &self.guests)).transpose()?;
        let (mut costs, mut traces) = (Figures::default(), None);
        let (trace, owners) = (self.plan.args.trace, self.plan.owners);
        let metered = |control: &Control<'_>| {
            if let Some((cluster, span)) = cluster.as_deref().zip(trace) {
                traces = Some(Traces::start(cluster, owners, span)?);
                control.wait(traces::START_SECONDS)?;
            }
            // Read under load: destage that only resumes when the guests stop must not count.
            let array_stats = || cluster.as_deref().map(array::stats).transpose();
            let (meter, first) = (Meter::start(servers), array_stats()?);
            let outcome = script(control)?;
            meter.read(&mut costs);
            if let Some((first, last)) = first.zip(array_stats()?) {
                let busy_share = |budget| array::busy_share(&first, &last, budget);
                costs.set("array_busy_share", busy_share(|it| it.writes));
                costs.set("array_reads_busy_share", busy_share(|it| it.reads));
            }
            Ok(outcome)
        };
        let args = self.plan.args;
        let busy = BusyCores::start(self.layout.unused.iter().copied().filter(|_| args.build.busy));
        // The commands that the script runs must not take a host's core, or the generator's.
        cores::confine_this_thread(&self.layout.services)?;
        let ran = load.run(&mut self.guests, |seat| Some(job(seat)), metered);
        cores::confine_this_thread(args.machine_cores())?;
        drop(busy);
        let (record, outcome) = ran?;
        traces.map_or(Ok(()), Traces::print)?;
        let after = cluster.as_ref().map(|it| Reading::take(it, &self.guests)).transpose()?;

        self.report.add_record(&record);
        self.report.figures.extend(costs);
        if let Some((before, after)) = before.zip(after) {
            self.report.figures.extend(after.since(&before, &record, &self.plan));
        }
        Ok((record, outcome))
    }

    /// For a closed loop, whose rate was only a guess when the flash was sized.
    pub fn warn_if_flash_was_small(&self, writes_per_second: f64) {
        let per_owner = writes_per_second / self.plan.owners as f64;
        if per_owner > self.plan.rate && self.cluster().is_ok() {
            eprintln!(
                "  the flash may have filled and slowed this run: pass a --rate above {per_owner:.0}"
            );
        }
    }

    /// Checks every sector where it comes to rest, and stops the subject.
    pub fn finish(mut self, headline: &'static str) -> Result<Report> {
        let checked =
            |guests: &[Guest]| guests.iter().map(|it| it.ledger.checked_sectors()).sum::<u64>();
        cores::confine_this_thread(self.plan.args.machine_cores())?;
        let in_reads = checked(&self.guests);
        match &self.servers {
            _ if self.plan.args.no_drain => {}
            Servers::Cluster(cluster) => self.drain_and_check(&cluster.clone())?,
            Servers::OnCeph(all) => {
                let ((cluster, _, ceph), started) = (&**all, Instant::now());
                parallel::map(self.guests.iter().map(|it| &it.seat.name), |name| {
                    cluster.drain(name)
                })?;
                self.report
                    .figures
                    .set("unthrottled_drain_seconds", started.elapsed().as_secs_f64());
                parallel::map(&mut self.guests, |it| it.check_image(&ceph.export(&it.seat.name)?))?;
            }
            _ => drop(parallel::map(&mut self.guests, Guest::read_all)?),
        }
        self.report.figures.set("sectors_checked_in_reads", in_reads);
        self.report.figures.set("sectors_checked_at_end", checked(&self.guests) - in_reads);
        self.report.headline = headline;
        self.leave_rota();
        // Leaving the servers in place would make `drop` keep the logs.
        self.servers = Servers::Elsewhere;
        Ok(std::mem::take(&mut self.report))
    }

    /// Stopping a cluster takes longer than the others' hosts may be kept stopped.
    fn leave_rota(&mut self) {
        self.unmeasured_turns = None;
        self.plan.args.place.iter().for_each(|place| place.leave());
    }

    fn drain_and_check(&mut self, cluster: &Cluster) -> Result<()> {
        let throttled_ops = array::stats(cluster)?.writes.ops - self.earlier_array_ops;
        array::unthrottle(cluster).context("restarting the array for the final drain")?;
        let mut rest = self.plan.args.machine_cores().to_vec();
        rest.retain(|core| !self.layout.hosts.iter().any(|own| own.contains(core)));
        cores::confine_process(cluster.process("array")?.pid, &rest)?;
        let started = Instant::now();
        parallel::map(self.guests.iter().map(|it| &it.seat.name), |name| cluster.drain(name))?;
        let figures = &mut self.report.figures;
        figures.set("unthrottled_drain_seconds", started.elapsed().as_secs_f64());
        let ops = (throttled_ops + array::stats(cluster)?.writes.ops) as f64;

        let fewest = parallel::map(&mut self.guests, |guest| {
            guest.check_image(&cluster.array_path(&guest.seat.name))?;
            Ok(guest.ledger.fewest_array_ops())
        })?;
        figures.set("array_ops_over_fewest", ops / fewest.iter().sum::<u64>() as f64);
        Ok(())
    }
}

impl Drop for Trial<'_> {
    /// A trial that did not finish has failed, and its logs may say why.
    fn drop(&mut self) {
        self.leave_rota();
        if let Servers::Cluster(cluster) = &self.servers {
            cluster.keep_logs();
        }
    }
}

fn attach(
    cluster: &Cluster,
    plan: &Plan,
    seats: &[Seat],
    make: impl Fn(&Seat) -> Result<()> + Sync,
) -> Result<Vec<Client>> {
    parallel::map(seats, |seat| {
        make(seat)?;
        cluster::connect(&cluster.attach(&seat.name, &host_name(seat.host))?, plan.args.front_end())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mostly_dirty_area_needs_many_more_writes_than_it_lacks_bytes() {
        let to_write =
            |area_bytes| Filling { dirty_bytes: 950, area_bytes, share: 1.0 }.bytes_to_write(1000);
        assert!((100.0..101.0).contains(&to_write(1e6)));
        assert!((430.0..440.0).contains(&to_write(1300.0)));
    }
}
