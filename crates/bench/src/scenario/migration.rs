//! At peak, the ten busiest disks of the busiest host move to the other hosts at once.

use anyhow::{Result, ensure};

use crate::args::{Args, FrontEnd};
use crate::load::{Control, Kind, Seat};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, array, cluster};
use crate::trial::Trial;
use crate::workload::WARM;

const MOVING_DISKS: usize = 10;

fn moves(seat: &Seat) -> bool {
    seat.host == 0 && seat.rank < MOVING_DISKS
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults { dirty_bytes: Some(100 << 20), ..DEFAULTS };
    let mut plan = Plan::new(args, defaults)?.with_one_dirty_host();
    ensure!(plan.hosts > 1, "the disks need somewhere to go: raise --hosts");
    plan.shape = WARM;
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    trial.warm()?;
    trial.fill(moves)?;

    let moving: Vec<_> = plan.seats().into_iter().filter(moves).collect();
    let script = |control: &Control<'_>| {
        let started = control.now();
        let prepared = parallel::map(&moving, |seat| {
            let there =
                cluster.migrate(&seat.name, &host_name(1 + seat.rank % (plan.hosts - 1)))?;
            // QEMU connects over NBD long before the switch, and starts a vhost ring only at it.
            let early =
                (args.front_end == FrontEnd::Nbd).then(|| cluster::connect(&there, FrontEnd::Nbd));
            Ok((seat, there, early.transpose()?))
        })?;
        let switched = control.now();
        parallel::map(prepared, |(seat, there, early)| {
            control.reconnect(&seat.name, || {
                early.map_or_else(|| cluster::connect(&there, args.front_end), Ok)
            })
        })?;
        control.wait(2.0)?;
        Ok((started, switched))
    };
    let (record, (started, switched)) = trial.run(|seat| plan.job(seat), script)?;
    parallel::map(&moving, |seat| cluster.finish_migration(&seat.name))?;

    let first_second =
        record.of(moves).filter(|it| (switched..switched + 1.0).contains(&it.due_seconds.into()));
    let reads: Vec<_> = first_second.filter(|it| it.kind == Kind::Read).collect();
    // Seen from outside, so a hit that waited for the switch this long counts as a miss.
    let hits = reads.iter().filter(|it| it.latency_us < array::LATENCY.as_secs_f32() * 1e6).count();
    let (moved, others) =
        (Summary::of_samples(record.of(moves)), Summary::of_samples(record.of(|it| !moves(it))));

    let report = &mut trial.report;
    report.figures.set("disks_moved", moving.len());
    report.figures.set("prepare_seconds", switched - started);
    report.figures.set("longest_wait_us", moved.max.unwrap_or(0.0).max(others.max.unwrap_or(0.0)));
    report.figures.set("first_second_hit_share", hits as f64 / reads.len() as f64);
    report.add_latency("first_second_reads", Summary::of_samples(reads));
    report.add_latency("requests_of_moved_disks", moved);
    report.add_latency("requests_of_other_disks", others);
    trial.finish("longest_wait_us")
}
