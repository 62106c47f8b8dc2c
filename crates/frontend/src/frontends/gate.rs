//! The one place that decides whether a connecting process is admitted, and under which attachment.

use std::{fmt, io};

use mio::net::UnixStream;
use tandem_log::DiskId;
use tandem_protocol::{Generation, QemuId};

use super::Frontends;
use crate::connection::Hangup;
use crate::listener::Scope;
use crate::offer_log::Standing;
use crate::process::{self, Process};
use crate::qemu::Qemu;

/// One that has a disk, or wants it.
#[derive(Clone, Copy, Debug)]
pub(super) enum Guest {
    Known(Qemu),
    /// A [hidden](super::hidden_guests) one, with the process that has connected for it.
    Behind(Option<Process>),
    /// That of an unknown program which uses vhost-user.
    InVmm(Process),
    /// Any other program that [writes](super::writers). It may well serve a guest.
    Tool(Option<Process>),
}

impl Guest {
    fn process(self) -> Option<Process> {
        match self {
            Self::Known(Qemu { process, .. }) | Self::InVmm(process) => Some(process),
            Self::Behind(process) | Self::Tool(process) => process,
        }
    }

    /// Whether both have certainly connected from one process.
    pub fn shares_process(self, other: Self) -> bool {
        self.process().zip(other.process()).is_some_and(|(one, other)| one.returns_as(other))
    }

    /// Whether it may write although `guest` has the disk. A relay's hand-over does not say of which kind a hidden guest is.
    fn is_part_of(self, guest: Self) -> bool {
        match (self, guest) {
            (Self::Tool(_), _) => self.shares_process(guest),
            (Self::InVmm(vmm), Self::InVmm(it) | Self::Behind(Some(it))) => vmm == it,
            _ => false,
        }
    }
}

impl fmt::Display for Guest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Known(qemu) => qemu.fmt(f),
            Self::Behind(Some(it)) if it.is_seen() => write!(f, "a QEMU behind process {}", it.pid),
            Self::InVmm(it) => write!(f, "the vhost-user client in process {}", it.pid),
            Self::Behind(_) => f.write_str("a QEMU that the daemon cannot see in /proc"),
            Self::Tool(Some(it)) if it.is_seen() => write!(f, "the writer in process {}", it.pid),
            Self::Tool(_) => f.write_str("a writer that the daemon cannot see in /proc"),
        }
    }
}

/// Why a process is hung up on, or a tool's write fails. A QEMU that is starting then exits, and a running one tries again.
#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error(transparent)]
    Unidentified(#[from] io::Error),
    #[error(
        "process {0} started before the attachment is known to have been offered here, so it may not use the fixed address; \
         restart it, or give it the address that `disk attach` prints"
    )]
    UnprovenAge(i32),
    #[error(
        "{newcomer} was refused, because {holder} has the disk; stop that one first. \
         If both are meant to share the disk, run `tandem disk set {name} --shared`"
    )]
    InUse { name: String, newcomer: Guest, holder: Guest },
    #[error(
        "{newcomer} was refused, because {holder} has the disk, and has yet to reconnect after a restart; stop that one first. \
         If it has closed or unplugged the disk, run `tandem disk detach {name} --force` and attach the disk again"
    )]
    Reserved { name: String, newcomer: Guest, holder: Guest },
    #[error(
        "incoming QEMU process {0} was refused, because a guest that was forced out may still run, and this could be it. \
         Give the guest's printed address to `tandem disk migrate --to HOST --from ADDRESS`, or for saved memory run `tandem disk attach --resume`"
    )]
    UncheckedGuest(i32),
    #[error(
        "incoming QEMU process {0} was refused, because the disk is not migrating here, and saved memory may no longer match it. \
         If nothing has written to the disk since the save, run `tandem disk attach --resume`. For a hot-plug, run `tandem disk attach --guest`"
    )]
    UncheckedMemory(i32),
}

/// Why a running guest may not hot-plug a disk at its fixed address.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NotAdmitted {
    #[error("the attachment has ended meanwhile: repeat the command")]
    NotOffered,
    #[error(
        "{0} had the disk when it was taken away, so its guest's memory is out of date: restart that guest"
    )]
    Stale(Qemu),
    #[error("{0} has the disk: unplug it there first")]
    InUse(Qemu),
    #[error("the daemon cannot note it beside the disk's sockets: {0}")]
    NotNoted(#[from] io::Error),
}

/// A connection that may come in.
pub(super) struct Admitted {
    /// What it is stamped with. Under any but the latest attachment it gets only errors.
    pub generation: Generation,
    /// `None` if it has gone already.
    pub process: Option<Process>,
}

impl Frontends {
    /// Judges the process that has connected `socket` to one of a disk's addresses, and has been
    /// recognised as `qemu` or as a tool.
    ///
    /// A VMM that a relay hands over after a restart is not judged again. The process that connects
    /// is then the relay, and the address is the attachment's own.
    pub(super) fn judge(
        &mut self,
        socket: &UnixStream,
        disk: DiskId,
        scope: Scope,
        qemu: Option<Qemu>,
    ) -> Result<Admitted, Refusal> {
        let (generation, process) = match scope {
            Scope::Attachment(address) => {
                (self.offers[&disk].export.stamp_at(address), process::client_behind(socket))
            }
            Scope::Fixed => {
                let process = process::behind(socket)?;
                (self.stamp_by_age(disk, process)?, Some(process))
            }
        };
        if generation == self.offers[&disk].export.generation
            && let Some(qemu) = qemu.filter(|_| process.is_some())
        {
            self.judge_qemu(disk, scope, qemu)?;
        }
        Ok(Admitted { generation, process })
    }

    /// Judges a QEMU that would be served under the disk's latest attachment.
    fn judge_qemu(&mut self, disk: DiskId, scope: Scope, qemu: Qemu) -> Result<(), Refusal> {
        let Qemu { process, is_incoming, is_libvirts, .. } = qemu;
        let name = &self.offers[&disk].export.name;
        tracing::debug!(
            disk = name,
            pid = process.pid,
            is_incoming,
            ?scope,
            "a QEMU has connected"
        );
        // One that has its place already is reconnecting.
        if self.qemus(disk).any(|it| it.process.returns_as(process)) {
            return Ok(());
        }
        let export = &self.offers[&disk].export;
        // One that is older than the attachment, or was named with `--guest`, has its guest already, and is
        // hot-plugging the disk.
        let is_new = {
            let log = &self.directory.lock().log;
            log.standing(export, process.started) == Standing::Younger
                && !log.has_admitted(export, process)
        };
        if export.refuses_incoming && is_incoming && is_new {
            return Err(Refusal::UncheckedGuest(process.pid));
        }
        if export.refuses_restores && is_incoming && is_new && !is_libvirts {
            return Err(Refusal::UncheckedMemory(process.pid));
        }
        self.require_sole_guest(disk, Guest::Known(qemu))?;
        // It has `-incoming` for life, and may plug the disk in again.
        if is_incoming
            && is_new
            && let Err(error) = self.directory.lock().log.admit(&self.offers[&disk].export, process)
        {
            tracing::debug!(pid = process.pid, %error, "cannot note an incoming QEMU");
        }
        Ok(())
    }

    /// Refuses a guest or a writer while another has the attachment, unless the disk is shared.
    pub(super) fn require_sole_guest(
        &mut self,
        disk: DiskId,
        newcomer: Guest,
    ) -> Result<(), Refusal> {
        let export = &self.offers[&disk].export;
        if export.is_shared {
            return Ok(());
        }
        let hidden = self
            .present_clients(disk)
            .filter_map(|it| it.hidden_guest().filter(|_| !it.has_hung_up()));
        if let Some(holder) = { hidden }.find(|it| !newcomer.is_part_of(*it)) {
            return Err(Refusal::InUse { name: export.name.clone(), newcomer, holder });
        }
        let is_rival = |it: &Qemu| {
            let is_itself =
                matches!(newcomer, Guest::Tool(_)) && newcomer.shares_process(Guest::Known(*it));
            !is_itself && !it.process.is_dying()
        };
        if let Some(qemu) = self.qemus(disk).find(is_rival) {
            let (name, holder) = (export.name.clone(), Guest::Known(qemu));
            return Err(match self.present_clients(disk).any(|it| it.qemu == Some(qemu)) {
                true => Refusal::InUse { name, newcomer, holder },
                false => Refusal::Reserved { name, newcomer, holder },
            });
        }
        self.require_sole_writer(disk, newcomer)?;
        // What is left in the rings and sockets of those that have gone must not be served now. A killed
        // QEMU closes its sockets last.
        let gone = self.present_clients(disk).filter(|it| match it.qemu {
            Some(qemu) => qemu.process.is_dying(),
            None => (it.has_written || it.hidden_guest().is_some()) && it.has_hung_up(),
        });
        for key in Vec::from_iter(gone.map(|it| it.session.key)) {
            self.evict(key, &Hangup::Left);
        }
        Ok(())
    }

    /// Lets one running QEMU use a disk's fixed address, although it is older than the attachment.
    pub fn admit_guest(
        &self,
        disk: DiskId,
        generation: Generation,
        qemu: Qemu,
    ) -> Result<QemuId, NotAdmitted> {
        let offer = self.offers.get(&disk).filter(|it| it.export.generation == generation);
        let export = &offer.ok_or(NotAdmitted::NotOffered)?.export;
        let stale = self.clients(disk).filter(|it| it.generation() != generation);
        let is_stale = stale.filter_map(|it| it.process).any(|it| it.returns_as(qemu.process));
        let other = self.qemus(disk).find(|it| !it.process.returns_as(qemu.process));
        if let Some(other) = other.filter(|it| !export.is_shared && !it.process.is_dying()) {
            return Err(NotAdmitted::InUse(other));
        }
        let log = &mut self.directory.lock().log;
        if is_stale || log.has_lost_disk(export, qemu.process) {
            return Err(NotAdmitted::Stale(qemu));
        }
        log.admit(export, qemu.process)?;
        Ok(qemu.describe(log.boot_id()).id)
    }

    /// The generation that a process gets at the fixed address.
    fn stamp_by_age(&mut self, disk: DiskId, process: Process) -> Result<Generation, Refusal> {
        let offer = self.offers.get_mut(&disk).expect("a listener has an offer");
        if self.directory.lock().log.has_admitted(&offer.export, process) {
            return Ok(offer.export.generation);
        }
        let standing = self.directory.lock().log.standing(&offer.export, process.started);
        match standing {
            Standing::Younger => Ok(offer.export.generation),
            Standing::Stale => {
                if offer.complaints.worth_logging() {
                    tracing::warn!(
                        disk = offer.export.name,
                        pid = process.pid,
                        "a process that is older than the attachment gets only errors at the fixed address; stop it"
                    );
                }
                Ok(Generation::NONE)
            }
            // It may be the rightful guest, who must get no error. Turned away, it only waits.
            Standing::Unproven => Err(Refusal::UnprovenAge(process.pid)),
        }
    }
}
