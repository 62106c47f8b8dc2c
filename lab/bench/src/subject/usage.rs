//! What the servers cost, from `/proc`.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};

use crate::report::{Figures, MEAN_CORES};

/// A process whose cost is reported.
#[derive(Clone, Debug)]
pub struct Server {
    /// Processes of one name are added up. Hosts are `h1` and so on.
    pub name: String,
    pub pid: u32,
}

impl Server {
    /// Counted from 0, if it is a host.
    pub fn host(&self) -> Option<usize> {
        self.name.strip_prefix('h')?.parse::<usize>().ok()?.checked_sub(1)
    }
}

/// Counts CPU time from when it is made.
pub struct Meter {
    started: Instant,
    servers: Vec<(Server, f64)>,
}

impl Meter {
    pub fn start(servers: Vec<Server>) -> Self {
        let with_time = |server: Server| cpu_seconds(server.pid).map(|time| (server, time));
        let servers = servers.into_iter().filter_map(with_time).collect();
        Self { started: Instant::now(), servers }
    }

    /// Leaves out the time that `wait` takes, during which the servers are stopped.
    pub fn leave_out<T>(&mut self, wait: impl FnOnce() -> T) -> T {
        let (stopped, outcome) = (Instant::now(), wait());
        self.started += stopped.elapsed();
        outcome
    }

    /// Adds cores and RAM to `figures`. A process that has died since the start is left out.
    pub fn read(&self, figures: &mut Figures) {
        let elapsed = self.started.elapsed().as_secs_f64();
        let mut costs = indexmap::IndexMap::<&str, (f64, u64)>::new();
        for (server, before) in &self.servers {
            // Anonymous memory only: guests' memory and files in /dev/shm are not the server's.
            let ram = kib_field(&format!("/proc/{}/status", server.pid), "RssAnon:");
            if let (Some(now), Ok(ram)) = (cpu_seconds(server.pid), ram) {
                let cost = costs.entry(&server.name).or_default();
                *cost = (cost.0 + (now - before) / elapsed, cost.1 + ram);
            }
        }
        let (hosts, others): (Vec<_>, Vec<_>) =
            costs.into_iter().partition(|it| it.0.starts_with('h'));
        if !hosts.is_empty() {
            let cores = hosts.iter().map(|(_, (cores, _))| *cores);
            figures.set("host_cores_most", cores.clone().fold(0.0, f64::max));
            figures.set(MEAN_CORES, cores.sum::<f64>() / hosts.len() as f64);
            figures.set("host_ram_most_bytes", hosts.iter().map(|(_, (_, ram))| *ram).max());
        }
        for (name, (cores, _)) in others {
            figures.set(&format!("{name}_cores"), cores);
        }
    }
}

/// The folder of the kernel thread that plays a process's drive, if it has one.
pub fn stand_in_thread(process: &Path) -> Option<PathBuf> {
    let mut threads = std::fs::read_dir(process.join("task")).ok()?.flatten().map(|it| it.path());
    threads.find(|it| std::fs::read(it.join("comm")).is_ok_and(|name| name.starts_with(b"iou-sqp")))
}

/// Leaves out the stand-in for a drive, whose work a real drive does by itself.
fn cpu_seconds(pid: u32) -> Option<f64> {
    let process = PathBuf::from(format!("/proc/{pid}"));
    let stand_in = stand_in_thread(&process).and_then(|thread| seconds_run(&thread));
    Some(seconds_run(&process)? - stand_in.unwrap_or(0.0))
}

fn seconds_run(process_or_thread: &Path) -> Option<f64> {
    let stat = std::fs::read_to_string(process_or_thread.join("stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<u64> = user_and_system.map(|field| field.parse::<u64>().ok()).sum();
    Some(ticks? as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// The bytes in a line such as `RssAnon:  1234 kB`.
pub fn kib_field(path: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.strip_suffix("kB"));
    Ok(value.with_context(|| format!("{path} has no {label}"))?.trim().parse::<u64>()? << 10)
}
