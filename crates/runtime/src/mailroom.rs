//! The loop's dealings with other threads: the array client, the registry and operators.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};

use tandem_array::ArrayClient;
use tandem_protocol::{ArrayOp, CommandId, Event, OpId, Outcome, Refusal, Token, Volume};

use crate::guests::Guests;
use crate::handle::{Mail, RegistryCall, Reply};

/// An action that another thread carries out.
pub enum Errand {
    Array { op: OpId, volume: Arc<Volume>, token: Token, request: ArrayOp },
    Release { volume: Arc<Volume>, token: Token },
    Registry(RegistryCall),
    Reply { id: CommandId, result: Result<Outcome, Refusal> },
}

impl From<RegistryCall> for Errand {
    fn from(call: RegistryCall) -> Self {
        Self::Registry(call)
    }
}

pub struct Mailroom {
    inbox: mpsc::Receiver<Mail>,
    array: ArrayClient,
    registry: Box<dyn FnMut(RegistryCall)>,
    commands: HashMap<CommandId, Reply>,
    /// Waking a thread takes microseconds, so errands wait until guests have been answered.
    errands: Vec<Errand>,
    stopped: bool,
}

impl Mailroom {
    pub fn new(
        inbox: mpsc::Receiver<Mail>,
        array: ArrayClient,
        registry: Box<dyn FnMut(RegistryCall)>,
    ) -> Self {
        let (commands, errands) = Default::default();
        Self { inbox, array, registry, commands, errands, stopped: false }
    }

    pub fn post(&mut self, errand: impl Into<Errand>) {
        self.errands.push(errand.into());
    }

    /// Hands over all that was posted, in order. Returns whether there was anything.
    pub fn run_errands(&mut self) -> bool {
        let any = !self.errands.is_empty();
        for errand in self.errands.drain(..) {
            match errand {
                Errand::Array { op, volume, token, request } => {
                    self.array.submit(op, volume, token, request);
                }
                Errand::Release { volume, token } => self.array.release(volume, token),
                Errand::Registry(call) => (self.registry)(call),
                Errand::Reply { id, result } => {
                    // The operator may have just given up.
                    if let Some(reply) = self.commands.remove(&id) {
                        reply.send(result).ok();
                    }
                }
            }
        }
        any
    }

    pub fn next_mail(&self) -> Option<Mail> {
        self.inbox.try_recv().ok()
    }

    /// Deals with `mail`, and returns what the host must be told of it.
    pub fn open(&mut self, mail: Mail, guests: &Guests) -> Option<Event> {
        match mail {
            Mail::Event(event) => Some(event),
            Mail::Command { id, command, reply } => {
                self.commands.insert(id, reply);
                Some(Event::Command { id, command })
            }
            Mail::Abandon(id) => self.commands.remove(&id).map(|_| Event::Abandon(id)),
            Mail::Latencies(reply) => {
                reply.send(guests.latencies()).ok();
                None
            }
            Mail::Probe(reply) => {
                // The array client's thread answers, so that one probe covers both.
                self.array.share_thread(async move { reply.send(()).unwrap_or_default() });
                None
            }
            Mail::Stop => {
                self.stopped = true;
                None
            }
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }
}
