//! At peak, the ten busiest disks of the busiest host move to the other hosts at once.

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::args::{Args, FrontEnd};
use crate::load::{Control, Kind, Seat};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::WARM;

const MOVING_DISKS: usize = 10;

fn moves(seat: &Seat) -> bool {
    seat.host == 0 && seat.rank < MOVING_DISKS
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults { dirty_bytes: Some(100 << 20), seconds: 5.0, ..DEFAULTS };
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
            let early = (args.front_end() == FrontEnd::Nbd)
                .then(|| cluster::connect(&there, FrontEnd::Nbd));
            Ok((seat, there, early.transpose()?))
        })?;
        let switched = control.now();
        parallel::map(prepared, |(seat, there, early)| {
            control.reconnect(&seat.name, || {
                early.map_or_else(|| cluster::connect(&there, args.front_end()), Ok)
            })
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
        Ok((started, switched, hit_share))
    };
    let (record, (started, switched, hit_share)) = trial.run(|seat| plan.job(seat), script)?;
    parallel::map(&moving, |seat| cluster.finish_migration(&seat.name))?;

    let first_second =
        record.of(moves).filter(|it| (switched..switched + 1.0).contains(&it.due_seconds.into()));
    let reads = first_second.filter(|it| it.kind == Kind::SmallRead);
    let (moved, others) =
        (Summary::of_samples(record.of(moves)), Summary::of_samples(record.of(|it| !moves(it))));

    let report = &mut trial.report;
    report.figures.set("disks_moved", moving.len());
    report.figures.set("prepare_seconds", switched - started);
    report.figures.set("longest_wait_us", moved.max.unwrap_or(0.0).max(others.max.unwrap_or(0.0)));
    report.figures.set("first_second_hit_share", hit_share);
    report.add_latency("first_second_reads", Summary::of_samples(reads));
    report.add_latency("requests_of_moved_disks", moved);
    report.add_latency("requests_of_other_disks", others);
    trial.finish("longest_wait_us")
}
