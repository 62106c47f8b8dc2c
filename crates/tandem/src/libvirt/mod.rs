//! `tandem libvirt-hook`: makes a guest's disks follow it as libvirt starts and migrates it.
//!
//! libvirt runs no hook at the switch-over, and none is needed: the destination takes ownership by
//! itself when the guest first uses the disk there. The hook prepares that, and tidies up after.

mod arguments;
mod autostart;
mod disks;
pub mod domain;
mod ending;
mod forced;
pub mod identities;
mod images;
mod metadata;
pub mod note;
mod nova;
mod origin;
pub mod snapshots;
pub mod sockets;
pub mod ticket;
mod unplugged;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use tandem_admin::Config;
use tandem_admin::guest_run::GuestRun;
use tandem_admin::operations::Purpose;
use tandem_frontend::departure;
use tandem_log::HostId;

use self::autostart::PendingRestore;
use self::disks::{Guest, Moment};
use self::domain::{Domain, Form};
use self::ending::Ending;
pub use self::ending::log_dir;
use self::note::Note;
use crate::global::Global;
use crate::host::machine_name;

#[derive(clap::Args)]
pub struct Args {
    /// This machine's section of the config [default: its short name]
    #[arg(long, env = "TANDEM_HOST")]
    host: Option<HostId>,
    /// The guest's name
    guest: String,
    /// What libvirt is doing, such as prepare, migrate or release
    operation: String,
    /// Whatever else libvirt passes
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    rest: Vec<String>,
}

/// Prints only a migration's definition, with its ticket: libvirt takes any output for the guest's new one.
pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let xml = std::io::read_to_string(std::io::stdin());
    // Above all `reconnect`, where a failure makes libvirt kill the guest.
    let operations = ["migrate", "restore", "prepare", "started", "release", autostart::OPERATION];
    if !operations.contains(&args.operation.as_str()) {
        return Ok(());
    }
    // libvirt 11.3 deletes a managed save if `restore` fails, and reports success. So `prepare` checks in its place.
    let has_save = autostart::would_be_resumed(&args.guest);
    if args.operation == "restore" && has_save {
        return Ok(());
    }
    let xml = xml?;
    let domain = Domain::parse(&xml).context("cannot read the guest's XML")?;
    let is_unchecked_restore = args.operation == "prepare"
        && has_save
        && snapshots::may_be_restoring(&args.guest, domain.ticket);
    match args.operation.as_str() {
        "prepare" => crate::guest::check_startable(&xml)?,
        // The disks must be released all the same.
        "release" => crate::guest::follow_stop(&xml, Ending::of(&args.guest) == Ending::Stopped)
            .unwrap_or_else(|error| eprintln!("tandem: {error:#}")),
        _ => {}
    }
    // A guest that has nothing to do with Tandem starts even where Tandem is not set up.
    let follow_without_disks = || {
        prepare_for_hot_plug(global, &args, &domain).ok();
        origin::forget(&args.operation, &xml, &domain)
    };
    if domain.disks.is_empty() || matches!(global.config.try_exists(), Ok(false)) {
        return follow_without_disks();
    }
    let host = args.host.map_or_else(machine_name, Ok)?;
    let config = global.load_config()?;
    let (guest, socket_dir) = (args.guest.as_str(), &config.host(host)?.socket_dir);
    let disks: BTreeSet<_> = domain.disks_in(socket_dir).map(|(name, _)| name).collect();
    let printed = domain.printed_in(socket_dir);
    // First, since all else needs etcd.
    if args.operation == "release" {
        let addresses = &printed | &domain.volumes_in(socket_dir);
        let is_its_own = |name: &str, tag: &str| {
            disks.contains(name) || addresses.iter().any(|it| it.contains(&format!("-{tag}.")))
        };
        let has_migrated = Ending::of(guest) == Ending::Migrated;
        departure::note_end(socket_dir, guest, has_migrated, is_its_own);
        // After a failure, the hook's other ways of telling the daemons remain.
        if has_migrated {
            for (name, run) in disks.iter().filter_map(|it| Some((it, domain.ticket?))) {
                departure::note_sent_run(socket_dir, name, run).ok();
            }
            for socket in &addresses {
                departure::note_sent_address(socket_dir, socket).ok();
            }
        }
    }
    let operation = if is_unchecked_restore { "restore" } else { &args.operation };
    let volumes = nova::follow(global, host, socket_dir, &domain, operation);
    if disks.is_empty() && printed.is_empty() {
        return volumes.and(follow_without_disks());
    }
    // A save that goes unreported costs at most a refusal, and the other disks must still be released.
    if args.operation != "release" {
        volumes?;
    }

    let followed =
        Guest { global, name: guest, here: host, socket_dir, disks, printed, domain: &domain };
    let follow = |moment| followed.follow(moment);
    let restore = PendingRestore::of(socket_dir, guest);
    if args.operation == autostart::OPERATION {
        let attach = || follow(Moment::BeforeBooting).map(drop);
        return autostart::start_when_ready(guest, &restore, attach);
    }
    let give_up = |error: anyhow::Error| {
        let will_start = autostart::has_timed_out(&error)
            && autostart::is_wanted(guest)
            && restore.allows_start(guest)
            && autostart::leave_waiter(&global.config, host, guest, &xml).is_ok();
        match will_start {
            true => error.context(format!(
                "{guest} will be started if its disks are ready within five minutes for each \
                 of this host's autostart guests, unless you run `virsh autostart --disable`"
            )),
            false => error,
        }
    };
    let leave = |note: Note| note.leave(socket_dir, guest).with_context(|| cannot_note(socket_dir));
    let note_run = |ticket, is_restore| {
        GuestRun::note(socket_dir, guest, ticket, followed.disks.clone(), is_restore)
            .with_context(|| cannot_note(socket_dir))
    };
    let run = GuestRun::ticket_of(socket_dir, guest);
    if args.operation == "release" {
        GuestRun::forget(socket_dir, guest);
    }
    let last = domain.ticket.filter(|ticket| !snapshots::may_be_snapshot(guest, *ticket));
    let check_restore = || {
        follow(Moment::Restoring { last })?;
        followed.gather(Purpose::Restore, None)
    };
    match (args.operation.as_str(), Note::take(socket_dir, guest)) {
        // Nothing may follow this, so it changes nothing that would have to be undone.
        ("migrate", _) => {
            check_memory(&config, &domain, host)?;
            announce(&xml, guest, &domain, host, leave)
        }
        ("restore", note) => {
            // libvirt calls this before it locks the guest, so another start may be under way.
            if let Some(note @ Note::Prepared { .. }) = note {
                leave(note)?;
            }
            match restore.note() {
                // Without the note, a restore that gave up would be followed by a boot.
                Err(error) if autostart::is_wanted(guest) => {
                    Err(error).context(cannot_note(socket_dir))
                }
                // libvirt tells the `prepare` that follows nothing that it would not tell a boot's.
                _ => check_restore()
                    .and_then(|()| {
                        let note = Note::Restoring { last: domain.ticket };
                        note.leave_if_none(socket_dir, guest)
                            .with_context(|| cannot_note(socket_dir))
                    })
                    .map_err(give_up),
            }
        }
        ("prepare", Some(ref note @ Note::Announced { ticket, last, from, .. }))
            if note.announces(guest, domain.ticket) =>
        {
            let ticket = ticket.unwrap_or_else(ticket::new);
            note_run(ticket, false)?;
            // First, so that the `release` after a refusal does not pass for the end of a guest.
            leave(Note::Prepared { ticket, last, from, is_arrival: true })?;
            follow(Moment::Arriving { last, from })?;
            followed.gather(Purpose::Arrival, Some(ticket))
        }
        ("prepare", note) => {
            let ticket = ticket::new();
            let prepared = followed.await_daemon().and_then(|()| {
                if is_unchecked_restore {
                    check_restore()?;
                } else if last.is_none()
                    && domain.ticket.is_some_and(|it| snapshots::is_listed_as_internal(guest, it))
                {
                    follow(Moment::Restoring { last })
                        .context("the definition is that of a snapshot of memory")?;
                }
                let is_announced = note == Some(Note::Restoring { last: domain.ticket });
                note_run(ticket, is_announced || is_unchecked_restore)?;
                followed.gather(Purpose::Boot, Some(ticket))?;
                let entries = follow(Moment::Booting)?;
                leave(Note::Prepared { ticket, last, from: domain.host, is_arrival: false })?;
                ticket::hand_to_guest(ticket, &domain)?;
                forced::hand_to_guest(&entries, &domain)?;
                identities::hand_to_guest(&entries, &domain)?;
                origin::hand_to_guest(host, &domain)
            });
            prepared.map_err(|error| {
                GuestRun::forget(socket_dir, guest);
                leave(Note::Refused).ok();
                give_up(error)
            })
        }
        ("started", Some(Note::Prepared { ticket, last, from, is_arrival })) => {
            follow(Moment::Started { ticket, last, from, is_arrival })
                .map_err(|error| if is_arrival { error } else { give_up(error) })?;
            restore.forget();
            // If this fails, the guest's first write to each disk does the same.
            follow(Moment::Admitted(ticket)).ok();
            // The daemon will see this QEMU unplug a disk or exit, and no hook need hear of either.
            if let Ok(unseen) = followed.disks_unseen_by_daemon() {
                GuestRun::note(socket_dir, guest, ticket, unseen, false).ok();
            }
            Ok(())
        }
        ("started", _) => anyhow::bail!(
            "the hook's note for {guest} is gone from {}, so the guest cannot be checked: try again",
            socket_dir.display()
        ),
        // Any migration of these disks is that of the guest which was in the way.
        (_, Some(Note::Refused)) => Ok(()),
        // A guest that never started still has the ticket of the memory that it was to be given.
        (_, Some(Note::Prepared { .. })) => {
            follow(Moment::Gone { spent: None, ending: Ending::Failed }).map(drop)
        }
        _ => {
            let ending = Ending::of(guest);
            let spent = domain.ticket.filter(|_| ending == Ending::Stopped);
            follow(Moment::Gone { spent, ending })?;
            if let (Ending::Saved | Ending::Unknown, Some(ticket)) = (ending, domain.ticket)
                && snapshots::may_report_save(guest, ticket)
            {
                follow(Moment::Restorable(ticket))?;
            }
            let ended = run
                .map_or(Ok(()), |it| unplugged::end_tickets(global, host, socket_dir, &domain, it));
            // Its new host has listed the disks of a guest that has migrated.
            if ending == Ending::Migrated {
                ended
            } else {
                ended.and(followed.list_disks_at_stop())
            }
        }
    }
}

/// A guest that has no disk of Tandem's gets a ticket all the same, for any that it is given later.
fn prepare_for_hot_plug(global: &Global, args: &Args, domain: &Domain) -> anyhow::Result<()> {
    let (config, ticket) = (global.load_config()?, ticket::new());
    let host = args.host.map_or_else(machine_name, Ok)?;
    let socket_dir = &config.host(host)?.socket_dir;
    // libvirt calls `restore` before it locks the guest, so the note may be another start's.
    if args.operation != "restore" {
        Note::take(socket_dir, &args.guest);
    }
    match args.operation.as_str() {
        "prepare" => {
            GuestRun::note(socket_dir, &args.guest, ticket, BTreeSet::new(), false)?;
            ticket::hand_to_guest(ticket, domain)?;
            identities::hand_to_guest(&[], domain)?;
            // libvirt has yet to read the backing chains, where `started` may find a disk of Tandem's.
            Note::Prepared { ticket, last: None, from: domain.host, is_arrival: false }
                .leave(socket_dir, &args.guest)?;
        }
        "release" => {
            let run = GuestRun::ticket_of(socket_dir, &args.guest).filter(|_| !domain.is_novas);
            GuestRun::forget(socket_dir, &args.guest);
            run.map_or(Ok(()), |it| unplugged::end_tickets(global, host, socket_dir, domain, it))?;
        }
        _ => {}
    }
    Ok(())
}

/// QEMU shares a guest's memory only after the switch-over, and runs the guest even if that is refused. A
/// file on tmpfs needs no setting, so a guest is turned away only if its present host has it.
fn check_memory(config: &Config, domain: &Domain, here: HostId) -> anyhow::Result<()> {
    let section = config.host(here)?;
    let source = domain.host.and_then(|host| config.host(host).ok());
    let would_lose_disks = !domain.is_in_ram
        && domain.disks_in(&section.socket_dir).any(|(_, disk)| disk.form == Form::VhostUser)
        && source.is_some_and(|it| it.guest_memory_in_files)
        && !section.guest_memory_in_files;
    anyhow::ensure!(
        !would_lose_disks,
        "{} has its memory in a file, which {here} does not accept: set `guest_memory_in_files` for {here} too",
        domain.name
    );
    Ok(())
}

fn announce(
    xml: &str,
    guest: &str,
    domain: &Domain,
    here: HostId,
    leave: impl Fn(Note) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let ticket = ticket::new();
    let moved = domain::with_element(xml, origin::ELEMENT, here.as_str())?;
    let moved = moved.as_deref().unwrap_or(xml);
    let renewed = domain::with_element(moved, ticket::ELEMENT, &ticket.to_string())?;
    let (ticket, has_tripwire) = (renewed.is_some().then_some(ticket), note::lay_tripwire(guest));
    leave(Note::Announced { ticket, last: domain.ticket, has_tripwire, from: domain.host })?;
    Ok(std::io::stdout().write_all(renewed.unwrap_or_default().as_bytes())?)
}

fn cannot_note(socket_dir: &Path) -> String {
    format!("cannot write to {}: check that the daemon runs", socket_dir.display())
}
