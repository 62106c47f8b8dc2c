//! The front ends as the loop uses them: requests are timed, and a failed export is tried again.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_frontend::Frontends;
use tandem_log::DiskId;
use tandem_protocol::{
    Clients, Event, Export, Generation, GuestError, GuestId, GuestRequest, ReadData, Time,
};
use tokio::sync::watch;

use crate::latency::Stopwatch;
use crate::trace::{Summary, TraceId, Tracer};
use crate::{Latencies, clock};

const EXPORT_RETRY: Duration = Duration::from_secs(1);
/// How often one disk's socket files are looked for.
const PATROL_INTERVAL: Duration = Duration::from_millis(250);

/// The disks whose clients have changed, for [`crate::Handle::disks_with_new_clients`].
pub type NewClients = watch::Sender<BTreeMap<DiskId, Generation>>;

pub struct Guests {
    pub frontends: Frontends,
    pub tracer: Tracer,
    stopwatch: Stopwatch,
    requests: Vec<GuestRequest>,
    /// The exports whose sockets could not be made, by disk and whether each is a checkpoint's, with
    /// when to try again and what went wrong.
    unexported: BTreeMap<(DiskId, bool), (Export, Time, String)>,
    next_patrol: Time,
    new_clients: NewClients,
    last_counts: BTreeMap<DiskId, Clients>,
}

impl Guests {
    pub fn new(frontends: Frontends, new_clients: NewClients) -> Self {
        let (tracer, stopwatch) = (Tracer::default(), Stopwatch::new());
        Self {
            frontends,
            tracer,
            stopwatch,
            requests: Vec::new(),
            unexported: BTreeMap::new(),
            next_patrol: Time::default(),
            new_clients,
            last_counts: BTreeMap::new(),
        }
    }

    pub fn export(&mut self, export: Export) {
        let key = (export.disk, export.generation.is_checkpoint());
        if !export.generation.is_checkpoint() {
            self.stopwatch.add_disk(export.disk);
        }
        self.unexported.remove(&key);
        if let Err(error) = self.frontends.export(&export) {
            tracing::error!(disk = export.name, %error, "cannot make the disk's sockets");
            self.unexported.insert(key, (export, clock::now() + EXPORT_RETRY, error.to_string()));
        }
    }

    pub fn failed_exports(&self) -> Vec<(Export, String)> {
        self.unexported.values().map(|(export, _, why)| (export.clone(), why.clone())).collect()
    }

    pub fn attachments_with_qemu(&self, disk: DiskId) -> Vec<Generation> {
        self.frontends.attachments_with_qemu(disk)
    }

    pub fn ask_libvirt(
        &mut self,
        disk: DiskId,
        run: tandem_protocol::Ticket,
        question: tandem_protocol::Question,
    ) {
        self.frontends.ask_libvirt(disk, run, question);
    }

    pub fn withdraw(&mut self, disk: DiskId) {
        self.stopwatch.remove_disk(disk);
        self.last_counts.remove(&disk);
        self.new_clients.send_if_modified(|it| it.insert(disk, Generation::NONE).is_none());
        self.unexported.remove(&(disk, false));
        self.frontends.withdraw(disk);
    }

    pub fn withdraw_checkpoint(&mut self, disk: DiskId) {
        self.unexported.remove(&(disk, true));
        self.frontends.withdraw_checkpoint(disk);
    }

    /// Tells `take` of guests' comings, goings and requests, each with a time after it arrived. Returns
    /// whether the front ends are busy.
    pub fn poll(&mut self, now: Time, mut take: impl FnMut(Time, Event)) -> bool {
        if let Some((export, ..)) = self.unexported.values().find(|(_, retry, _)| *retry <= now) {
            self.export(export.clone());
        }
        if now >= self.next_patrol {
            self.next_patrol = now + PATROL_INTERVAL;
            if let Some(export) = self.frontends.find_deleted_socket() {
                tracing::warn!(disk = export.name, "a socket's file was deleted: making it again");
                self.export(export);
            }
        }
        self.tracer.looking(now);
        self.frontends.set_time(now);
        let busy = self.frontends.poll(&mut self.requests);
        if !busy {
            self.tracer.found_nothing();
            self.stopwatch.count_stopped();
        }
        while let Some(clients) = self.frontends.next_client_count() {
            self.tell_of(clients);
            take(clock::now(), Event::Clients(clients));
        }
        while let Some(export) = self.frontends.next_unrecorded() {
            if !self.unexported.contains_key(&(export.disk, false)) {
                self.export(export);
            }
        }
        while let Some((disk, run, state)) = self.frontends.next_guest_state() {
            take(clock::now(), Event::GuestState { disk, run, state });
        }
        while let Some((disk, intent)) = self.frontends.next_departure() {
            take(clock::now(), Event::GuestMigrated { disk, intent });
        }
        while let Some((disk, reason)) = self.frontends.next_refusal() {
            take(clock::now(), Event::ClientRefused { disk, reason });
        }
        self.pass_on_requests(now, &mut take);
        while let Some((disk, requests)) = self.frontends.next_abandoned() {
            take(clock::now(), Event::Abandoned { disk, requests });
        }
        busy
    }

    /// Each long write brings a count too, which must not wake another thread.
    fn tell_of(&mut self, clients: Clients) {
        let Clients { disk, generation, oldest_long_write, .. } = clients;
        let before = self.last_counts.insert(disk, clients);
        if before.is_none_or(|it| it == clients || Clients { oldest_long_write, ..it } != clients) {
            self.new_clients.send_if_modified(|it| it.insert(disk, generation).is_none());
        }
    }

    fn pass_on_requests(&mut self, looked: Time, mut take: impl FnMut(Time, Event)) {
        let mut now = None;
        for request in self.requests.drain(..) {
            self.stopwatch.start(&request, looked);
            self.tracer.submitting(&request, || self.frontends.first_seen(request.id));
            take(*now.get_or_insert_with(clock::now), Event::Guest(request));
        }
    }

    pub fn answer(&mut self, now: Time, id: GuestId, result: Result<ReadData, GuestError>) {
        self.frontends.answer(id, result);
        self.stopwatch.stop(id, now);
        self.tracer.answering(id);
    }

    /// Sends the answers that are queued.
    pub fn flush(&mut self) {
        self.frontends.flush();
        self.tracer.answers_sent();
    }

    pub fn stop_trace(&mut self, id: TraceId) -> Summary {
        let unanswered = self.stopwatch.unanswered_writes(clock::now());
        Summary { unanswered, ..self.tracer.stop(id).unwrap_or_default() }
    }

    /// When [`Self::poll`] is next needed if nothing happens.
    pub fn deadline(&self) -> Option<Time> {
        self.unexported.values().map(|(_, retry, _)| *retry).min()
    }

    pub fn latencies(&self) -> Latencies {
        self.stopwatch.latencies()
    }
}
