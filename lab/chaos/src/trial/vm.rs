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
    /// What a further guest is started with once the attachment has ended, and that guest.
    stale_plan: Plan,
    reconnecting: Option<Guest>,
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
            stale_plan: Plan { seed: steady.seed ^ 2, writes: true, ..steady.clone() },
            reconnecting: None,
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
    ///
    /// One more guest keeps reconnecting, over both front ends, to the addresses that were printed
    /// and to the fixed ones. This process is older than any attachment, so none may serve it.
    pub fn run_stale(&mut self) -> Result<()> {
        self.run();
        self.guests.iter().for_each(Guest::deepen_queue);
        let mut uris = Vec::new();
        for Addresses { nbd, vhost_user } in
            [self.addresses.fixed(&self.via.disk)?, self.addresses.clone()]
        {
            uris.push(nbd);
            uris.extend(vhost_user.map(|socket| format!("vhost-user:{}", socket.display())));
        }
        let (plan, recorder) = (self.stale_plan.clone(), self.recorder.clone());
        self.reconnecting = Some(Guest::start_reconnecting(uris, plan, recorder));
        Ok(())
    }

    /// How the reconnecting guest's reads and writes have ended.
    pub fn reconnecting_counts(&self) -> Counts {
        self.reconnecting.as_ref().map(Guest::counts).unwrap_or_default()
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
        self.guests.drain(..).chain(self.reconnecting.take()).try_for_each(Guest::stop)
    }
}
