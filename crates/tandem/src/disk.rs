//! `tandem disk`.

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use tandem_admin::Error;
use tandem_admin::api::{CHECKPOINT_LIFETIME, Overrides, Sockets};
use tandem_admin::operations::{AddRisks, ForgottenDisk, Limits, NewDisk};
use tandem_admin::units::{format_size, parse_disk_size, parse_duration};
use tandem_log::HostId;
use tandem_protocol::{DiskSpec, JobName, Policy, Refusal};

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, MOVE_LIMIT, act, look};
use crate::{list, tables};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a disk that reads as zeros, on the test array
    Create {
        #[command(flatten)]
        disk: Choices,
        /// Its size, as in 4G
        #[arg(long, value_parser = parse_disk_size)]
        size: u64,
    },
    /// Make a disk of an existing volume, data and all
    Add {
        #[command(flatten)]
        disk: Choices,
        /// iscsi://[USER%PASSWORD@]HOST:PORT/IQN/LUN, rbd://POOL/IMAGE?conf=PATH&id=USER, or tandem://HOST:PORT/NAME or NAME.raw on the test array
        #[arg(long, value_name = "URI")]
        volume: String,
        /// A further path to the LUN; give it once for each
        // None by default, since Tandem does not discover portals. With a second one, a disk
        // outlives a controller: through twenty failures of the active portal no request failed,
        // and the longest wait was 4.98 s. It adds no bandwidth. Give one for each further
        // controller that serves the LUN. See journal/iscsi-paths.md.
        #[arg(long, value_name = "HOST:PORT")]
        portal: Vec<String>,
        /// How much of the volume is the disk. The 64M after that become its journal. Required, except for an RBD image, which keeps its journal apart
        #[arg(long, value_parser = parse_disk_size)]
        size: Option<u64>,
        /// Accept a target on which a fenced owner's writes in flight can still land
        // Off by default. It admits a target that lacks PREEMPT AND ABORT, such as tgt. No gain in
        // speed was measured. It is off because the fence then relies on a LOGICAL UNIT RESET
        // waiting for running writes, which `disk add` cannot test. If it does not wait, an old
        // write can land on newer data. Turn it on only for a target that is known to wait, and
        // only tgt is. See journal/iscsi-fencing.md and
        // journal/bugs/slow-write-outlives-plain-preempt.md.
        #[arg(long)]
        allow_preempt_without_abort: bool,
        /// Give up whatever lies past --size, even a part of a file system. With --recover, believe it although the volume has had a larger disk
        #[arg(long)]
        force: bool,
        /// If etcd has lost the volume's last disk, bring that back with what its journal holds
        #[arg(long)]
        recover: bool,
        /// If etcd has lost the volume's last disk, take the volume without that disk's dirty data
        #[arg(long, conflicts_with = "recover")]
        accept_loss: bool,
    },
    /// Serve a disk from a host, and print its sockets
    Attach {
        /// The disk
        name: String,
        /// The host that will run its VM
        #[arg(long)]
        host: HostId,
        /// Take it from whichever guest has it, on a dead host or on this one, and from any migration's destination.
        /// A repeat within five minutes keeps the new guest
        #[arg(long)]
        force: bool,
        /// Open it although acknowledged writes are lost for good
        #[arg(long)]
        accept_loss: bool,
        /// If it is stopped because its volume has gone back in time, give up every write since, dirty data included
        #[arg(long, conflicts_with = "accept_loss")]
        accept_restore: bool,
        /// Vouch that nothing has written to it since the memory that is restored next was saved
        #[arg(long)]
        resume: bool,
        /// Vouch for its size. The command asks for this if the volume does not confirm the size in etcd
        #[arg(long, value_parser = parse_disk_size)]
        size: Option<u64>,
    },
    /// Move a disk to another host while its VM runs
    Migrate {
        /// The disk
        name: String,
        #[command(flatten)]
        stage: Stage,
        /// With --to: the guest's printed address. This fails unless it is the present attachment's
        #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["finish", "abort"])]
        from: Option<String>,
    },
    /// Wait until all that was written before is in place on the array
    Drain {
        /// The disk
        name: String,
    },
    /// Fix a disk as it is at this instant, and print a read-only NBD export of that image
    Checkpoint {
        /// The disk
        name: String,
        /// Return only when the volume is exactly that image, as it then stays until --release
        // Off by default. It makes the volume itself the image, for the array to snapshot or
        // replicate. Its gain over copying the export was not measured. It is off because it waits
        // until all that was dirty has been destaged, which a backup from the export does not need.
        // Give it before a snapshot on the array. See journal/checkpoints.md.
        #[arg(long)]
        to_array: bool,
        /// Let the checkpoint go. This fails if it had broken
        #[arg(long, conflicts_with_all = ["to_array", "keep_for"])]
        release: bool,
        /// How long to keep it if nobody releases it [default: 6h]
        #[arg(long, value_name = "TIME", value_parser = parse_duration)]
        keep_for: Option<Duration>,
        /// Required: a name for this run of the backup job, as in nightly-2027-01-08. Only that name renews or releases the checkpoint
        // Clap does not require it, since a checkpoint that 0.3.0 made without a name is released without one.
        #[arg(long, value_name = "NAME", value_parser = |text: &str| JobName::try_from(text.to_owned()))]
        job: Option<JobName>,
    },
    /// End a disk's attachment, and wait until it has drained. The drain goes on if this command is interrupted
    Detach {
        /// The disk
        name: String,
        /// Do so although a client is connected, or its host is down. That client's reads and writes fail at once
        #[arg(long)]
        force: bool,
        /// Return as soon as the attachment has ended. The volume is no image until the disk's state is `detached`
        #[arg(long)]
        no_wait: bool,
    },
    /// List disks, all of them or those that pass the filters
    List(list::DiskFilters),
    /// Show who has a disk, how much of it is not on the array, and why it is slow
    Show {
        /// The disk
        name: String,
    },
    /// Grow a disk, in use or not. A LUN must have been grown first, to 64M more than the new size
    Resize {
        /// The disk
        name: String,
        /// Its new size, as in 8G
        #[arg(long, value_parser = parse_disk_size)]
        size: u64,
    },
    /// Change a disk's settings, in use or not
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
    Set {
        /// The disk
        name: String,
        /// The most writes a second, counting one for each started 32 KiB; 0 for no limit
        // Off by default. It lets the operator choose which disk is slowed, and so spare its
        // neighbours. Their gain was not measured. It is off because it holds a guest back even
        // when there is room, and a host that fills up slows its heaviest writers anyway
        // (journal/credit.md). Set it for a noisy disk, as on `TandemFlashFillingUp`. No journal
        // entry covers the limit's default; journal/slow-disks.md tells how a forgotten one is
        // shown.
        #[arg(long, group = "changes", value_name = "IOPS")]
        write_limit: Option<u32>,
        /// Its share of flash and of the array, against other disks on its host
        #[arg(long, group = "changes", value_parser = clap::value_parser!(u32).range(1..=10_000))]
        weight: Option<u32>,
        /// Let several QEMUs on its host use it at once; --shared=false undoes that
        // Off by default, because two guests with an ordinary file system destroy it. Turn it on
        // for a cluster file system (journal/bugs/two-guests-share-a-disk.md).
        #[arg(long, group = "changes", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
        shared: Option<bool>,
        /// The serial number that guests see over vhost-user, of at most 20 characters
        #[arg(long, group = "changes")]
        serial: Option<String>,
        /// On how many hosts each write must be: 2 or 3
        // For when to choose 3, see `Choices::copies`.
        #[arg(long, group = "changes")]
        copies: Option<usize>,
        /// Whether writes are acknowledged from flash or from the array
        // For when to choose write-through, see `Choices::policy`.
        #[arg(long, group = "changes", value_parser = policy_parser())]
        policy: Option<Policy>,
        /// A further path to the LUN, once for each, in place of all that it has. The URI's own stays
        // For what further portals gain, see `portal` in `Add`.
        #[arg(long, group = "changes", value_name = "HOST:PORT")]
        portal: Vec<String>,
    },
    /// Forget a detached disk, and leave its volume as a plain image
    Remove {
        /// The disk
        name: String,
        /// Leave the LUN's reservation in place, and so do without the SAN
        #[arg(long)]
        keep_fence: bool,
        /// For a disk whose volume is gone: remove it even if it is attached, and LOSE its dirty data. The fence is kept
        #[arg(long)]
        discard: bool,
    },
    /// Say that the iSCSI target has no session of a disk's former owner
    ///
    /// Hosts end such sessions by themselves, once every portal admits a login. Until then `status` names the host, and `disk remove` keeps the LUN's reservation. Use this if that cannot happen, after you have checked the target's list of sessions or restarted the target.
    Vouch {
        /// The disk
        name: String,
        /// The former owner
        #[arg(long)]
        host: HostId,
    },
}

#[derive(clap::Args)]
pub struct Choices {
    /// The disk's name
    name: String,
    /// On how many hosts each write must be: 2 or 3
    // A third copy is off by default. With it, dirty data survives the loss of two fault domains at
    // once, and not just one. It is off because each write then takes a third host's flash and
    // crosses the network twice, and repair needs four domains (docs/sizing.md). Neither its gain
    // in durability nor its cost in latency was measured. Choose it for a disk that must survive a
    // second loss before repair has ended. No journal entry covers this choice.
    #[arg(long, default_value_t = 2)]
    copies: usize,
    /// Whether writes are acknowledged from flash or from the array
    // Write-through is off by default. With it, every acknowledged write is in place on the array,
    // so no loss of flash can lose one. That gain was not measured. It is off because every write
    // then waits for the array, which is what Tandem is there to avoid, and the disk gets no
    // checkpoints. Choose it for a disk whose volume must always be complete. No journal entry
    // covers this choice.
    #[arg(long, default_value = "write-back", value_parser = policy_parser())]
    policy: Policy,
}

fn policy_parser() -> impl TypedValueParser<Value = Policy> {
    let words = PossibleValuesParser::new(["write-back", "write-through"]);
    words.try_map(|word| serde_json::from_value(word.into()))
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Stage {
    /// Prepare the move, and print the disk's sockets on this host
    #[arg(long, value_name = "HOST")]
    to: Option<HostId>,
    /// Move ownership now, if the first write at the destination has not done so
    #[arg(long)]
    finish: bool,
    /// Call the move off
    #[arg(long)]
    abort: bool,
}

impl From<Choices> for NewDisk {
    fn from(Choices { name, copies, policy }: Choices) -> Self {
        Self { name, copies, policy }
    }
}

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create { disk, size } => {
            let spec = act(global, CHANGE_LIMIT, async |it| it.create(&disk.into(), size).await)?;
            print_spec(global, &spec)
        }
        Command::Add {
            disk,
            volume,
            portal,
            size,
            allow_preempt_without_abort,
            force,
            recover,
            accept_loss,
        } => {
            let risks = AddRisks {
                preempt_without_abort: allow_preempt_without_abort,
                overwrite_data: force,
                forgotten_disk: (recover.then_some(ForgottenDisk::Recover))
                    .or(accept_loss.then_some(ForgottenDisk::AcceptLoss)),
            };
            let disk = disk.into();
            let (spec, warnings) = act(global, CHANGE_LIMIT, async |it| {
                it.add(&disk, &volume, &portal, size, risks).await
            })?;
            warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
            print_spec(global, &spec)
        }
        Command::Attach { name, host, force, accept_loss, accept_restore, resume, size } => {
            let how =
                Overrides { force, accept_loss, accept_restore, size, ..Overrides::default() };
            let sockets = act(global, CHANGE_LIMIT, async |it| match resume {
                true => it.attach_to_resume(&name, host, how).await,
                false => it.attach(&name, host, how).await,
            })?;
            global.print(&sockets, describe_sockets)
        }
        Command::Migrate { name, stage, from } => migrate(global, &name, &stage, from.as_deref()),
        Command::Drain { name } => {
            act(global, MOVE_LIMIT, async |it| it.drain(&name).await)?;
            global.confirm(&name, "is drained")
        }
        Command::Checkpoint { name, release: true, job, .. } => {
            act(global, CHANGE_LIMIT, async |it| it.release_checkpoint(&name, job).await)?;
            global.confirm(&name, "has no checkpoint now")
        }
        Command::Checkpoint { name, to_array, keep_for, job, .. } => {
            let job = job.ok_or(Error::Unusable(Refusal::JobNeeded))?;
            let limit = if to_array { MOVE_LIMIT } else { CHANGE_LIMIT };
            let keep_for = keep_for.unwrap_or(CHECKPOINT_LIFETIME);
            let nbd =
                act(global, limit, async |it| it.checkpoint(&name, keep_for, to_array, job).await)?;
            global.print(&json!({ "nbd": nbd }), |_| tables::align([["nbd".into(), nbd.clone()]]))
        }
        Command::Detach { name, force, no_wait: true } => {
            act(global, CHANGE_LIMIT, async |it| it.detach(&name, force, true).await)?;
            global.confirm(
                &name,
                "is no longer attached; its volume is an image once its state is `detached`",
            )
        }
        Command::Detach { name, force, .. } => {
            act(global, MOVE_LIMIT, async |it| it.detach(&name, force, false).await)?;
            global.confirm(&name, "is drained and detached")
        }
        Command::List(filters) => list::disks(global, &filters),
        Command::Show { name } => {
            global.print(&look(global, async |it| it.show(&name).await)?, tables::disk)
        }
        Command::Resize { name, size } => {
            print_spec(global, &act(global, MOVE_LIMIT, async |it| it.resize(&name, size).await)?)
        }
        Command::Set { name, write_limit, weight, shared, serial, copies, policy, portal } => {
            let write_limit = write_limit.map(|iops| Some(iops).filter(|iops| *iops > 0));
            let limits = Limits { write_limit, weight, is_shared: shared };
            let spec = act(global, CHANGE_LIMIT, async |it| {
                if let Some(serial) = &serial {
                    it.set_serial(&name, serial).await?;
                }
                if !portal.is_empty() {
                    it.set_portals(&name, &portal).await?;
                }
                if copies.is_some() || policy.is_some() {
                    it.set_protection(&name, copies, policy).await?;
                }
                it.set_limits(&name, limits).await
            })?;
            print_spec(global, &spec)
        }
        Command::Vouch { name, host } => {
            act(global, CHANGE_LIMIT, async |it| it.vouch(&name, host).await)?;
            global.confirm(&name, &format!("is taken to have no session of {host}"))
        }
        Command::Remove { name, discard: true, .. } => {
            act(global, CHANGE_LIMIT, async |it| it.discard(&name).await)?;
            global
                .confirm(&name, "is removed with its dirty data; its volume is not a usable image")
        }
        Command::Remove { name, keep_fence, .. } => {
            if !act(global, CHANGE_LIMIT, async |it| it.remove(&name, keep_fence).await)? {
                return global.confirm(&name, "is removed already");
            }
            let volume = if keep_fence { "keeps its fence" } else { "is a plain image" };
            global.confirm(&name, &format!("is removed; its volume {volume}"))
        }
    }
}

fn migrate(global: &Global, name: &str, stage: &Stage, from: Option<&str>) -> anyhow::Result<()> {
    if let Some(to) = stage.to {
        let sockets = act(global, CHANGE_LIMIT, async |it| match from {
            Some(from) => it.prepare_migration_from(name, to, from).await,
            None => it.prepare_migration(name, to).await,
        })?;
        global.print(&sockets, describe_sockets)
    } else if stage.finish {
        act(global, CHANGE_LIMIT, async |it| it.finish_migration(name).await)?;
        global.confirm(name, "has moved")
    } else {
        let host = act(global, CHANGE_LIMIT, async |it| it.abort_migration(name).await)?;
        let place = host.map_or("not attached".into(), |host| format!("attached to {host}"));
        let result = json!({ "name": name, "attached_to": host });
        global.print(&result, |_| format!("{name} is not migrating, and is {place}."))
    }
}

fn describe_sockets(sockets: &Sockets) -> String {
    let vhost_user = sockets.vhost_user.as_ref().map(|path| path.display());
    tables::align([
        ["nbd".into(), sockets.nbd.clone()],
        ["vhost-user".into(), tables::known(vhost_user)],
    ])
}

/// The disk's id is left out: it must never reach a guest.
fn print_spec(global: &Global, spec: &DiskSpec) -> anyhow::Result<()> {
    let DiskSpec { name, size_bytes, copies, policy, write_limit, weight, volume, .. } = spec;
    let result = json!({
        "name": name, "size": size_bytes, "copies": copies, "policy": policy,
        "write_limit": write_limit, "weight": weight, "journal_bytes": volume.journal_bytes,
        "shared": spec.is_shared, "serial": spec.serial_number(),
    });
    global.print(&result, |_| {
        let (size, policy) = (format_size(*size_bytes), tables::word(policy));
        let limit =
            write_limit.map_or("no write limit".into(), |it| format!("{it} writes a second"));
        format!("{name}: {size}, {policy}, {copies} copies, weight {weight}, {limit}.")
    })
}
