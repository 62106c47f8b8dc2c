//! Guests whose QEMU is not the process that has connected: it uses a proxy, or was handed its socket.
//!
//! Only the way in which QEMU sets a connection up shows such a guest. One process may connect for
//! several, so each connection counts as a guest of its own, for as long as it is open.
//!
//! Any other unknown program that uses vhost-user is taken for a VMM. All of its connections are one guest's.

use std::io;

use super::gate::Guest;
use super::{Client, Frontends};
use crate::connection::{Access, Hangup};
use crate::listener::Protocol;
use crate::process::Process;
use crate::qemu::Program;

/// Whom the process that has made a connection stands in for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Behind {
    #[default]
    Nobody,
    Unknown,
    Guest,
    OwnGuest,
    /// Perhaps a guest. An earlier daemon's relay has handed it over, so this daemon has not judged it.
    HandedOver,
}

impl Behind {
    pub fn of(program: Program) -> Self {
        if program == Program::Unknown { Self::Unknown } else { Self::Nobody }
    }

    fn guest_of(self, process: Option<Process>) -> Option<Guest> {
        match self {
            Self::Nobody | Self::Unknown => None,
            Self::Guest | Self::HandedOver => Some(Guest::Behind(process)),
            Self::OwnGuest => Some(process.map_or(Guest::Behind(None), Guest::InVmm)),
        }
    }
}

impl Client {
    pub(super) fn hidden_guest(&self) -> Option<Guest> {
        let guest = self.behind.guest_of(self.process)?;
        (self.qemu.is_none() && !self.is_evicted).then_some(guest)
    }
}

impl Frontends {
    /// Judges a connection that is being set up as for a guest of this `kind`, and has yet to make a request.
    #[cold]
    pub(super) fn judge_hidden_guest(&mut self, key: usize, kind: Behind) {
        let Some(client) = self.client(key).filter(|it| it.behind == Behind::Unknown) else {
            return;
        };
        client.behind = Behind::Nobody;
        let (disk, generation) = (client.session.export.disk, client.generation());
        let Some(newcomer) = kind.guest_of(client.process) else { return };
        if generation != self.offers[&disk].export.generation {
            return;
        }
        let verdict = self.require_sole_guest(disk, newcomer);
        // It has given way itself, if it has replaced a writer's connection and hung up already.
        let Some(client) = self.client(key) else { return };
        match verdict {
            Ok(()) => {
                client.behind = kind;
                self.recount.insert(disk);
            }
            // It may be a backup. A QEMU that wants to write gives up on a read-only export.
            Err(refusal) if client.protocol == Protocol::Nbd => {
                client.session.access = Access::ReadOnly;
                let offer = self.offers.get_mut(&disk).expect("a client has an offer");
                if offer.complaints.worth_logging() {
                    tracing::warn!(disk = offer.export.name, %refusal, "a client may only read");
                }
            }
            Err(refusal) => {
                self.refusals.insert(disk, refusal.to_string());
                self.evict(key, &Hangup::Io(io::Error::other(refusal)));
            }
        }
    }
}
