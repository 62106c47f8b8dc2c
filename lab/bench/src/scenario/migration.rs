//! At peak, the ten busiest disks of the busiest host move to the other hosts at once.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::cores;

use crate::args::Args;
use crate::load::{Control, Kind, Record, Sample, Seat};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::{WARM, Workload};

const MOVING_DISKS: usize = 10;
/// The load runs for this long before the move, to show what the same figures are without one.
const BEFORE_SECONDS: f64 = 1.5;
/// More than a guest has in flight, unless its disk has fallen behind.
const USED_BUFFER_BYTES: usize = 32 << 20;

fn moves(seat: &Seat) -> bool {
    seat.host == 0 && seat.rank < MOVING_DISKS
}

fn due_in<'a>(
    record: &'a Record,
    span: &'a Range<f64>,
    chosen: impl Fn(&Seat) -> bool,
) -> impl Iterator<Item = &'a Sample> {
    record.of(chosen).filter(|it| span.contains(&it.due_seconds.into()))
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults { workload: Workload::Mixed, seconds: 6.0, ..DEFAULTS };
    // The destinations need room for the disks that arrive.
    let mut plan = Plan::new(args, defaults)?.with_room_to_lose_a_flash();
    ensure!(plan.hosts > 1, "the disks need somewhere to go: raise --hosts");
    // Other workloads read only what they have just written, and would hit in any cache.
    let reads_all_over = plan.shape.is_prewritten();
    if !reads_all_over {
        plan.shape = WARM;
    }
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    if !reads_all_over {
        trial.warm()?;
    }
    trial.fill(|seat| reads_all_over || moves(seat))?;

    let moving: Vec<_> = plan.seats().into_iter().filter(moves).collect();
    let spare_cores = trial.spare_cores();
    let script = |control: &Control<'_>| {
        // Every handover waits for etcd, which would otherwise queue behind this script's VMMs.
        if !spare_cores.is_empty() {
            cores::confine_process(cluster.process("etcd")?.pid, &spare_cores)?;
        }
        control.wait(BEFORE_SECONDS)?;
        let started = control.now();
        let prepared = parallel::map(&moving, |seat| {
            let there =
                cluster.migrate(&seat.name, &host_name(1 + seat.rank % (plan.hosts - 1)))?;
            // QEMU connects long before the switch, and starts a vhost ring only at it.
            let mut connection = cluster::prepare(&there, args.front_end())?;
            connection.touch_buffers(USED_BUFFER_BYTES);
            Ok((seat, connection))
        })?;
        let switched = control.now();
        let pauses = parallel::map(prepared, |(seat, connection)| {
            let (asked, mut stopped) = (control.now(), 0.0);
            control.reconnect(&seat.name, || {
                stopped = control.now();
                Ok(connection.start()?)
            })?;
            Ok([stopped - asked, control.now() - stopped])
        })?;
        control.wait(switched + 1.0 - control.now())?;
        // A disk's counts start when its owner takes over.
        let views =
            parallel::map(&moving, |seat| cluster.json::<Value>(&["disk", "show", &seat.name]))?;
        let total = |count| views.iter().map(|view| view[count].as_f64()).sum::<Option<f64>>();
        let hit_share = total("read_hits")
            .zip(total("read_misses"))
            .map(|(hits, misses)| hits / (hits + misses));
        control.wait(1.0)?;
        Ok((started, switched, pauses, hit_share))
    };
    let (record, (started, switched, pauses, hit_share)) =
        trial.run(|seat| plan.job(seat), script)?;
    parallel::map(&moving, |seat| cluster.finish_migration(&seat.name))?;

    let (before, during) = (record.measured.start..started, started..record.measured.end);
    let first_second = switched..switched + 1.0;
    let reads = due_in(&record, &first_second, moves).filter(|it| it.kind == Kind::SmallRead);
    let longest = |span, counted: fn(&&Sample) -> bool| {
        Summary::of_samples(due_in(&record, span, |_| true).filter(counted)).max
    };
    let others_p99 = |span| {
        let of_host = |host| {
            let stayed = due_in(&record, span, move |seat| seat.host == host && !moves(seat));
            Summary::of_samples(stayed.filter(|it| it.is_small_write()))
        };
        Summary::worst((0..plan.owners).map(of_host)).p99
    };
    let moved = Summary::of_samples(due_in(&record, &during, moves));
    let others = Summary::of_samples(due_in(&record, &during, |seat| !moves(seat)));

    let report = &mut trial.report;
    report.figures.set("disks_moved", moving.len());
    report.figures.set("prepare_seconds", switched - started);
    report.figures.set("longest_wait_us", longest(&during, |_| true));
    report.figures.set("longest_wait_before_us", longest(&before, |_| true));
    report.figures.set("longest_small_write_us", longest(&during, |it| it.is_small_write()));
    for (part, name) in ["longest_stop_us", "longest_ring_start_us"].into_iter().enumerate() {
        report.figures.set(name, pauses.iter().map(|it| it[part] * 1e6).reduce(f64::max));
    }
    report.figures.set("other_disks_p99_us", others_p99(&during));
    report.figures.set("other_disks_p99_before_us", others_p99(&before));
    report.figures.set("first_second_hit_share", hit_share);
    report.add_latency("first_second_reads", Summary::of_samples(reads));
    report.add_latency("requests_of_moved_disks", moved);
    report.add_latency("requests_of_other_disks", others);
    trial.finish("longest_wait_us")
}
