//! The guests that use one attachment.

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Attachment as Addresses, wait_for};

use crate::guest::{Connection, Counts, Guest, Plan};
use crate::history::{Attachment, Recorder};

/// A VM: a steady guest on the chosen front end, and a restless one on NBD beside it.
pub struct Vm {
    pub host: String,
    pub via: Attachment,
    pub addresses: Addresses,
    recorder: Recorder,
    /// The steady guest's plan, until it starts.
    waiting: Option<Plan>,
    guests: Vec<Guest>,
}

impl Vm {
    /// Starts a VM that only reads and flushes, as QEMU does before a switch-over.
    pub fn start(host: &str, addresses: Addresses, steady: Plan, recorder: &Recorder) -> Self {
        let uri = addresses.nbd.clone();
        let restless = Plan { uri, seed: steady.seed ^ 1, restless: true, ..steady.clone() };
        let mut vm = Self {
            host: host.to_owned(),
            via: steady.via.clone(),
            addresses,
            recorder: recorder.clone(),
            guests: vec![Guest::start(restless, recorder.clone())],
            waiting: Some(steady),
        };
        // Starting a vhost ring would move ownership.
        if vm.waiting.as_ref().is_some_and(|plan| plan.uri == vm.addresses.nbd) {
            vm.start_steady_guest();
        }
        vm
    }

    fn start_steady_guest(&mut self) {
        self.guests.extend(self.waiting.take().map(|it| Guest::start(it, self.recorder.clone())));
    }

    /// Lets every guest write.
    pub fn run(&mut self) {
        self.start_steady_guest();
        self.guests.iter().for_each(|guest| guest.allow_writes(true));
    }

    /// Goes back to reading only, and returns when no write is in flight.
    pub fn quiesce(&self) -> Result<()> {
        self.guests.iter().for_each(|guest| guest.allow_writes(false));
        wait_for("the last writes to end", || {
            ensure!(!self.guests.iter().any(Guest::is_writing), "they did not");
            Ok(())
        })
    }

    /// Its attachment is over, and it goes on as if it had not heard.
    pub fn run_stale(&mut self) {
        self.run();
        self.guests.iter().for_each(Guest::deepen_queue);
    }

    /// The disk is coming back to this host, where a new connection would rightly be served.
    pub fn forbid_connecting(&self) {
        self.guests.iter().for_each(Guest::forbid_connecting);
    }

    /// What each guest has got done.
    pub fn counts(&self) -> Vec<Counts> {
        self.guests.iter().map(Guest::counts).collect()
    }

    /// Opens one more connection, waiting for the host if need be.
    pub fn connect(&self) -> Result<Connection> {
        let what = format!("{} to be served at {}", self.via.disk, self.host);
        wait_for(&what, || Connection::open(&self.addresses.nbd, &self.via, &self.recorder))
    }

    /// Waits for every guest's last requests to end.
    pub fn stop(&mut self) -> Result<()> {
        self.guests.drain(..).try_for_each(Guest::stop)
    }
}
