//! `tandem libvirt-hook`: makes a guest's disks follow it as libvirt starts and migrates it.
//!
//! libvirt runs no hook at the switch-over, and none is needed: the destination takes ownership by
//! itself when the guest first uses the disk there. The hook prepares that, and tidies up after.

pub mod domain;

use anyhow::Context;
use tandem_admin::api::Overrides;
use tandem_admin::{Error, Operator};
use tandem_log::HostId;

use self::domain::Domain;
use crate::global::Global;
use crate::host::machine_name;
use crate::operate::act_as_host;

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

#[derive(Clone, Copy)]
enum Moment {
    /// On the destination, before any memory is copied.
    Arriving,
    /// Before QEMU starts, whether to boot the guest or to receive it.
    Starting,
    /// After QEMU has gone, for whatever reason.
    Gone,
}

/// Prints nothing: libvirt would take any output for a new definition of the guest.
pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let domain_xml = std::io::read_to_string(std::io::stdin());
    let moment = match args.operation.as_str() {
        "migrate" => Moment::Arriving,
        "prepare" => Moment::Starting,
        "release" => Moment::Gone,
        // Above all `reconnect`, where a failure makes libvirt kill the guest.
        _ => return Ok(()),
    };
    let domain = Domain::parse(&domain_xml?).context("cannot read the guest's XML")?;
    // A guest that has nothing to do with Tandem starts even where Tandem is not set up.
    if domain.disks.is_empty() || !global.config.exists() {
        return Ok(());
    }
    let host = args.host.map_or_else(machine_name, Ok)?;
    let config = global.load_config()?;
    let socket_dir = &config.host(host)?.socket_dir;

    let disks = domain.disks_in(socket_dir).map(|(name, _)| name);
    let follow_one = |disk| {
        act_as_host(global, host, async |operator| follow(operator, disk, host, moment).await)
            .with_context(|| format!("disk {disk} of guest {}", args.guest))
    };
    // One disk's failure must not leave the others half moved.
    disks.map(follow_one).collect::<Vec<_>>().into_iter().collect()
}

async fn follow(operator: &Operator, disk: &str, here: HostId, now: Moment) -> Result<(), Error> {
    let view = operator.show(disk).await?;
    let is_arriving = view.migrating_to == Some(here);
    let is_leaving = view.migrating_to.is_some() && view.attached_to == Some(here);
    match now {
        Moment::Arriving => operator.prepare_migration(disk, here).await.map(drop),
        Moment::Starting if is_arriving => Ok(()),
        // Never by force: the attachment is what keeps one guest from running on two hosts.
        Moment::Starting => operator.attach(disk, here, Overrides::default()).await.map(drop),
        Moment::Gone if is_arriving => operator.abort_migration(disk).await.map(drop),
        // A guest that has only read since it moved has not yet taken the disk along.
        Moment::Gone if is_leaving => operator.finish_migration(disk).await,
        // The disk stays attached, because detaching would wait for a drain.
        Moment::Gone => Ok(()),
    }
}
