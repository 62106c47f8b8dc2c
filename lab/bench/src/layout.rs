//! Who runs on which of the machine's cores.
//!
//! ```text
//! | the array, etcd and the script | the generator's threads | unused | h1 | h2 | h3 |
//! ```
//!
//! A host's stand-in for a drive has the core before that host's own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use anyhow::{Result, ensure};
use tandem_cluster::cores::{self, Allotment};
use tandem_cluster::local::FlashIo;

use crate::load::Threads;

pub const DEFAULT_HOST_CORES: usize = 4;
/// For the array, etcd and the script, if the generator can spare the second.
pub const SERVICE_CORES: usize = 2;

#[derive(Clone, Debug)]
pub struct Layout {
    /// Each host's own cores. If it is empty, everything shares the machine.
    pub hosts: Vec<Vec<usize>>,
    /// The core of each host's stand-in for a drive, if they have such cores.
    pub stand_ins: Vec<usize>,
    pub services: Vec<usize>,
    pub generator: Threads,
    pub unused: Vec<usize>,
}

impl Layout {
    /// `host_cores` is `Some(0)` for shared cores. `None` is the default number, if they fit.
    pub fn new(
        machine: &[usize],
        hosts: usize,
        host_cores: Option<usize>,
        flash_io: FlashIo,
        generator_threads: usize,
    ) -> Result<Self> {
        // The generator and the services need one each.
        let fits = |each| hosts * (each + flash_io.cores_per_host()) + 2 <= machine.len();
        let each = match host_cores {
            None if fits(DEFAULT_HOST_CORES) => DEFAULT_HOST_CORES,
            None | Some(0) => return Ok(Self::shared(machine, hosts, generator_threads)),
            Some(each) => each,
        };
        ensure!(
            fits(each),
            "{hosts} hosts of {each} cores, and {} for flash, leave too few of {} for the load: lower --cores or --hosts",
            flash_io.cores_per_host(),
            machine.len()
        );
        let Allotment { hosts, stand_ins, rest } = Allotment::new(machine, hosts, each, flash_io)?;
        let (services, rest) = rest.split_at(SERVICE_CORES.min(rest.len() - 1));
        let (generator, unused) = rest.split_at(generator_threads.min(rest.len()));
        let cores = generator.iter().map(|core| vec![*core]).collect();
        let generator = Threads { cores, polling: true };
        Ok(Self { hosts, stand_ins, services: services.into(), generator, unused: unused.into() })
    }

    /// For hosts that somebody else has started on other cores. The generator's threads spin on the
    /// last of these, if that leaves one for the rest.
    pub fn without_hosts(machine: &[usize], generator_threads: usize) -> Self {
        if machine.len() < 2 {
            return Self::shared(machine, 0, generator_threads);
        }
        let (services, own) =
            machine.split_at(machine.len().saturating_sub(generator_threads).max(1));
        let generator =
            Threads { cores: own.iter().map(|core| vec![*core]).collect(), polling: true };
        Self {
            hosts: Vec::new(),
            stand_ins: Vec::new(),
            services: services.into(),
            generator,
            unused: Vec::new(),
        }
    }

    /// The generator spins only on cores that are left when each host has two, and the services
    /// theirs. Otherwise it would take the core of what it measures.
    fn shared(machine: &[usize], hosts: usize, generator_threads: usize) -> Self {
        let spare = machine.len().saturating_sub(2 * hosts + SERVICE_CORES);
        let most = if spare > 0 { spare } else { machine.len().div_ceil(4) };
        let cores = vec![machine.to_vec(); generator_threads.min(most)];
        let generator = Threads { cores, polling: spare > 0 };
        Self {
            hosts: Vec::new(),
            stand_ins: Vec::new(),
            services: machine.into(),
            generator,
            unused: Vec::new(),
        }
    }

    /// 0 if hosts share the machine.
    pub fn cores_per_host(&self) -> usize {
        self.hosts.first().map_or(0, Vec::len)
    }
}

/// Keeps cores busy, as a full hypervisor's other guests do, until it is dropped.
pub struct BusyCores {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl BusyCores {
    pub fn start(cores: impl IntoIterator<Item = usize>) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let spin_on = |core| {
            let stop = stop.clone();
            std::thread::spawn(move || {
                cores::confine_this_thread(&[core])?;
                // No `spin_loop` hint: a hypervisor would take that as leave to run something else.
                let mut count = 0u64;
                while !stop.load(Ordering::Relaxed) {
                    count = std::hint::black_box(count.wrapping_add(1));
                }
                Ok(())
            })
        };
        Self { threads: cores.into_iter().map(spin_on).collect(), stop }
    }
}

impl Drop for BusyCores {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            if let Ok(Err(error)) = thread.join() {
                eprintln!("  a core was not kept busy: {error}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(machine: usize, host_cores: Option<usize>) -> Result<Layout> {
        Layout::new(&Vec::from_iter(0..machine), 3, host_cores, FlashIo::Mapped, 3)
    }

    #[test]
    fn every_core_has_one_use() {
        for machine in [14, 16, 32] {
            let Layout { hosts, services, generator, unused, .. } = layout(machine, None).unwrap();
            assert!(hosts.iter().all(|cores| cores.len() == 4) && !generator.cores.is_empty());
            let all = [services, generator.cores.concat(), unused, hosts.concat()].concat();
            assert!(all.into_iter().eq(0..machine));
        }
    }

    #[test]
    fn a_small_machine_is_shared_unless_cores_were_asked_for() {
        let shared = layout(2, None).unwrap();
        assert!(shared.hosts.is_empty() && !shared.generator.polling);
        assert!(layout(2, Some(1)).is_err());
    }
}
