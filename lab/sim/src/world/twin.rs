//! A second machine that starts under a running host's name.
//!
//! The newcomer becomes the host, and the first daemon runs on beside it as *displaced*, with its
//! own flash and guests. Some peers stay connected to it. A real twin waits for the first daemon's
//! lease to lapse, but no promise may rest on that, so here it does not wait.

use tandem_log::DiskId;
use tandem_protocol::RegistryOp;

use super::driver::{Daemon, Machine};
use super::flash::Flash;
use super::registry::RegistryStep;
use super::{Fault, Process, World};
use crate::Node;

pub(crate) struct Displaced {
    daemon: Daemon,
    flash: Flash,
    /// One bit for each host, which is set if its messages still come here.
    connected: u64,
}

impl Machine {
    /// This process with its flash, if it runs, whether as the host or displaced.
    pub(super) fn running(&mut self, process: Process) -> Option<(&mut Daemon, &mut Flash)> {
        match (&mut self.daemon, &mut self.displaced) {
            (Some(daemon), _) if daemon.process == process => Some((daemon, &mut self.flash)),
            (_, Some(old)) if old.daemon.process == process => {
                Some((&mut old.daemon, &mut old.flash))
            }
            _ => None,
        }
    }

    /// Whether a ledger has ever had this disk, on any flash that has served under this host's name.
    pub(super) fn has_recorded(&self, disk: DiskId) -> bool {
        let displaced = self.displaced.iter().map(|old| &old.flash);
        displaced.chain([&self.flash]).any(|flash| flash.recorded.contains(&disk))
    }

    pub(super) fn displaced_process(&self) -> Option<Process> {
        self.displaced.as_ref().map(|old| old.daemon.process)
    }

    /// The process that gets what `sender` sends to this host.
    pub(super) fn receiver(&self, sender: Node) -> Option<Process> {
        let old = self.displaced.as_ref().filter(|old| old.connected >> (sender.0 % 64) & 1 == 1);
        old.map(|old| &old.daemon).or(self.daemon.as_ref()).map(|daemon| daemon.process)
    }
}

impl World {
    /// Starts a twin, on new flash or on a copy. Nothing happens unless exactly one daemon runs.
    pub(super) fn start_twin(&mut self, node: Node) {
        let (machine, rng) = (&mut self.machines[node.0], &mut self.agenda.rng);
        let Some(daemon) = machine.daemon.take_if(|_| machine.displaced.is_none()) else { return };
        self.promises.ownership.displaced.insert(daemon.process);
        let mut copy = machine.flash.duplicate();
        if rng.bool() {
            copy.wipe(rng);
        }
        let flash = std::mem::replace(&mut machine.flash, copy);
        machine.displaced = Some(Box::new(Displaced { daemon, flash, connected: rng.u64(..) }));
        self.start(node);
    }

    /// The displaced daemon learns what has happened, and stops for good.
    pub(super) fn stop_displaced(&mut self, node: Node) {
        if let Some(old) = self.machines[node.0].displaced.take() {
            self.machines[node.0].flash.recorded.extend(old.flash.recorded);
            self.forget_process(old.daemon.process);
        }
    }

    /// Whether the registry knows that a later run has taken this one's name. It then refuses this
    /// one's compare-and-swaps, and this one gets no watch events, or else it would stop.
    pub(super) fn is_shut_out(&self, process: Process) -> bool {
        self.machines[process.node.0].displaced_process() == Some(process)
            && !self.suffers(Fault::UnguardedTwin(process.node))
    }

    /// Whether this is a step that the registry does not take for a displaced daemon.
    pub(super) fn is_refused(&self, step: &RegistryStep) -> bool {
        match step {
            RegistryStep::Request { by, request: RegistryOp::CompareAndSwap { .. }, .. } => {
                self.is_shut_out(*by)
            }
            RegistryStep::Notify { to, .. } | RegistryStep::Fleet(to) => self.is_shut_out(*to),
            RegistryStep::Renew(by, _) => self.machines[by.node.0].displaced_process() == Some(*by),
            _ => false,
        }
    }
}
