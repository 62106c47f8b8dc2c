//! `tandem libvirt-hook`: makes a guest's disks follow it as libvirt starts and migrates it.
//!
//! libvirt runs no hook at the switch-over, and none is needed: the destination takes ownership by
//! itself when the guest first uses the disk there. The hook prepares that, and tidies up after.

mod autostart;
pub mod domain;
mod forced;
mod metadata;
mod note;
mod origin;
mod sockets;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use tandem_admin::api::Overrides;
use tandem_admin::{Error, Operator};
use tandem_log::HostId;
use tandem_protocol::Entry;

use self::autostart::PendingRestore;
use self::domain::Domain;
use self::forced::Counts;
use self::note::Note;
use crate::global::Global;
use crate::host::machine_name;
use crate::operate::{CHANGE_LIMIT, act_as_host};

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

/// Prints only a migration's marked definition: libvirt takes any output for the guest's new one.
pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let xml = std::io::read_to_string(std::io::stdin());
    // Above all `reconnect`, where a failure makes libvirt kill the guest.
    let operations = ["migrate", "restore", "prepare", "release", autostart::OPERATION];
    if !operations.contains(&args.operation.as_str()) {
        return Ok(());
    }
    let xml = xml?;
    let domain = Domain::parse(&xml).context("cannot read the guest's XML")?;
    // A guest that has nothing to do with Tandem starts even where Tandem is not set up.
    if domain.disks.is_empty() || !global.config.exists() {
        return origin::forget(&args.operation, &xml, &domain);
    }
    let host = args.host.map_or_else(machine_name, Ok)?;
    let config = global.load_config()?;
    let (guest, socket_dir) = (args.guest.as_str(), &config.host(host)?.socket_dir);
    let disks: BTreeSet<_> = domain.disks_in(socket_dir).map(|(name, _)| name).collect();
    if disks.is_empty() {
        return origin::forget(&args.operation, &xml, &domain);
    }

    let follow = |moment| follow_all(global, guest, &disks, &domain.forced, host, moment);
    let restore = PendingRestore::of(socket_dir, guest);
    if args.operation == autostart::OPERATION {
        let attach = || follow(Moment::BeforeBooting).map(drop);
        return autostart::start_when_ready(guest, &restore, attach);
    }
    let prepare = |moment| follow(moment).inspect(|_| restore.forget());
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
    match (args.operation.as_str(), Note::take(socket_dir, guest)) {
        // Nothing may follow this, so it changes nothing that would have to be undone.
        ("migrate", _) => announce(&xml, guest, socket_dir, domain.host, host),
        ("restore", _) => match restore.note() {
            // Without the note, a restore that gave up would be followed by a boot.
            Err(error) if autostart::is_wanted(guest) && !autostart::would_be_resumed(guest) => {
                Err(error).context(cannot_note(socket_dir))
            }
            // The `prepare` that follows cannot tell this from a boot, so the guest is checked now.
            _ => follow(Moment::Restoring).map(drop).map_err(give_up),
        },
        ("prepare", Some(ref note @ Note::Announced { from, .. }))
            if note.announces(guest, domain.mark.as_deref()) =>
        {
            prepare(Moment::Arriving { from }).map(drop)
        }
        ("prepare", _) => prepare(Moment::Booting)
            .and_then(|counts| forced::hand_to_guest(&counts, &domain))
            .and_then(|()| origin::hand_to_guest(host, &domain))
            .map_err(|error| {
                Note::Refused.leave(socket_dir, guest).ok();
                give_up(error)
            }),
        // Any migration of these disks is that of the guest which was in the way.
        (_, Some(Note::Refused)) => Ok(()),
        _ => follow(Moment::Gone).map(drop),
    }
}

fn announce(
    xml: &str,
    guest: &str,
    socket_dir: &Path,
    from: Option<HostId>,
    here: HostId,
) -> anyhow::Result<()> {
    let mark = note::new_mark();
    let moved = domain::with_element(xml, origin::ELEMENT, here.as_str())?;
    let marked = domain::with_mark(moved.as_deref().unwrap_or(xml), &mark)?;
    let (mark, has_tripwire) = (marked.is_some().then_some(mark), note::lay_tripwire(guest));
    Note::Announced { mark, has_tripwire, from }
        .leave(socket_dir, guest)
        .with_context(|| cannot_note(socket_dir))?;
    Ok(std::io::stdout().write_all(marked.unwrap_or_default().as_bytes())?)
}

fn cannot_note(socket_dir: &Path) -> String {
    format!("cannot write to {}: check that the daemon runs", socket_dir.display())
}

#[derive(Clone, Copy)]
enum Moment {
    /// Before QEMU starts, to receive the guest. `Gone` follows if libvirt gives that up.
    Arriving { from: Option<HostId> },
    /// libvirt has been asked to give the guest back its saved memory. `Booting` may follow.
    Restoring,
    /// Before QEMU starts, for any other reason.
    Booting,
    /// Outside libvirt, while a guest's [autostart] waits.
    BeforeBooting,
    /// After QEMU has gone, for whatever reason.
    Gone,
}

impl Moment {
    /// Refuses a guest that has run before, and has lost the disk since. `carried` is its count of forces.
    fn admit(self, carried: u32, entry: &Entry) -> anyhow::Result<()> {
        match self {
            Self::Arriving { .. } | Self::Restoring if entry.times_forced != carried => {
                Err(forced::refusal(&entry.spec.name, entry.times_forced))
            }
            Self::Arriving { from: Some(from) } => origin::check(from, entry),
            _ => Ok(()),
        }
    }

    /// libvirt holds the guest's lock while a hook runs, and even `virsh list` waits for that.
    fn time_limit(self) -> Duration {
        match self {
            // The guest runs on at the source.
            Self::Arriving { .. } => Duration::from_secs(30),
            Self::Booting | Self::Restoring => Duration::from_secs(30),
            // After a power cut, etcd and the other hosts may still be starting.
            Self::BeforeBooting => CHANGE_LIMIT,
            // An intent that is left over endangers nothing.
            Self::Gone => Duration::from_secs(15),
        }
    }
}

/// All at once, so that one disk's wait or failure does not leave the others half moved. Takes the
/// counts in the guest's definition, and returns the disks' own.
fn follow_all(
    global: &Global,
    guest: &str,
    disks: &BTreeSet<String>,
    carried: &Counts,
    host: HostId,
    now: Moment,
) -> anyhow::Result<Counts> {
    let follow_one = |disk: &str| {
        let carried = carried.of(disk);
        let act = async |it: &Operator| follow(it, disk, carried, host, now).await;
        act_as_host(global, host, now.time_limit(), act)
            .and_then(|entry| match entry {
                Some(entry) => now.admit(carried, &entry).map(|()| entry.times_forced),
                None => Ok(carried),
            })
            .map(|count| (disk.to_owned(), count))
            .with_context(|| format!("disk {disk} of guest {guest}"))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = disks.iter().map(|it| scope.spawn(move || follow_one(it))).collect();
        threads.into_iter().map(|it| it.join().expect("the hook does not panic")).collect()
    })
}

/// Returns the entry to judge the guest by, unless it has gone. One that is not admitted is not followed.
async fn follow(
    operator: &Operator,
    disk: &str,
    carried: u32,
    here: HostId,
    now: Moment,
) -> Result<Option<Entry>, Error> {
    if let Moment::Gone = now {
        return settle(operator, disk, here).await.map(|()| None);
    }
    // A boot gets the count from before its attach, because any later force may have been against it.
    let entry = operator.entry(disk).await?;
    match now {
        Moment::Arriving { .. } if now.admit(carried, &entry).is_ok() => {
            operator.prepare_migration(disk, here).await?;
            // The disk may have been taken meanwhile, and the intent would take it from its new guest.
            operator.entry(disk).await.map(Some)
        }
        // Never by force: the attachment is what keeps one guest from running on two hosts.
        Moment::Booting | Moment::BeforeBooting => {
            operator.attach(disk, here, Overrides::default()).await.map(|_| Some(entry))
        }
        _ => Ok(Some(entry)),
    }
}

/// Ends a migration of which this host's QEMU was one end.
async fn settle(operator: &Operator, disk: &str, here: HostId) -> Result<(), Error> {
    let view = operator.show(disk).await?;
    match view.migrating_to {
        Some(to) if to == here => operator.abort_migration(disk).await.map(drop),
        // A guest that has only read since it moved has not yet taken the disk along.
        Some(_) if view.attached_to == Some(here) => operator.finish_migration(disk).await,
        // The disk stays attached, because detaching would wait for a drain.
        _ => Ok(()),
    }
}
