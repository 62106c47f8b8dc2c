//! `tandem guest adopt`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tandem_admin::operations::{AddRisks, Guests, NewDisk};
use tandem_admin::{Error, Operator};
use tandem_frontend::{Addresses, socket_acl};
use tandem_protocol::{Policy, VolumeId};

use super::definition::{Disk, Source};
use super::plan::{self, Plan};
use super::qemu::Credentials;
use super::record::Record;
use super::switch::{Guest, Stage};
use super::{Report, Subject, overlay, release, rewrite, virsh};
use crate::doctor::{HOOK, has_hook};
use crate::operate::{CHANGE_LIMIT, act, check_admin, look, look_within};

const UNFINISHED_RELEASE: &str =
    "a release was interrupted: finish that with `tandem guest release` first";

#[derive(clap::Args)]
pub struct Options {
    /// Where the guest's writes go meanwhile. It must outlive this host, and QEMU must be able to write there
    #[arg(long, value_name = "DIR", default_value = "/var/lib/libvirt/images")]
    overlay_dir: PathBuf,
    /// Vouch that this folder outlives the host, although it is not on a shared file system
    // Off by default. It admits a folder such as one on a LUN of its own, and gains no speed. It is
    // off because the loss of a local drive would lose the writes that were made during the
    // adoption. See journal/adopting-guests.md.
    #[arg(long)]
    trust_overlay_dir: bool,
    /// Accept a target on which a fenced owner's writes in flight can still land
    // Off by default, for the reasons given at the same option of `disk add`.
    #[arg(long)]
    allow_preempt_without_abort: bool,
    /// The Ceph configuration that every host has [default: the disk's own, or else Ceph's]
    #[arg(long, value_name = "FILE")]
    ceph_conf: Option<String>,
    /// The Ceph user that hosts log in as
    #[arg(long, value_name = "USER", default_value = "tandem")]
    ceph_id: String,
}

impl Options {
    fn risks(&self) -> AddRisks {
        let preempt_without_abort = self.allow_preempt_without_abort;
        AddRisks { preempt_without_abort, has_guest: true, ..AddRisks::default() }
    }
}

pub fn run(guest: &Guest, subject: &Subject, options: &Options, report: &mut Report) -> Result<()> {
    if guest.is_live && !report.dry_run {
        release::end_pause(guest)?;
    }
    report.require(virsh::check_nbd_reconnects());
    report.require(check_host(guest));
    let (present, mut records, mut volumes) = (guest.present()?, Vec::new(), Vec::new());
    let chosen = present.disks.iter().filter(|it| !it.is_read_only && subject.includes(&it.target));
    for disk in chosen {
        let planned = plan(guest, disk, options).context(disk.target.clone());
        let Some(Some((record, is_new))) = report.require(planned) else { continue };
        if is_new {
            let checks = [
                overlay::check_place(&guest.name, &record.overlay, options.trust_overlay_dir),
                check_overlay_is_free(guest, &record),
                check_volume(guest, &record, options, &mut volumes),
            ];
            for checked in checks {
                report.require(checked.context(disk.target.clone()));
            }
        }
        records.push(record);
    }
    if records.is_empty() && report.missing.is_empty() {
        report.warnings.push(format!("{} has no writable disk outside Tandem", guest.name));
    }
    for record in &records {
        let outcome = match report.may_proceed() {
            true => adopt(guest, record, options, report),
            false if report.missing.is_empty() => foretell(guest, record),
            false => continue,
        };
        report.tell(record, outcome.context(record.target.clone())?);
    }
    Ok(())
}

fn check_host(guest: &Guest) -> Result<()> {
    ensure!(
        has_hook(),
        "{HOOK} is missing, so the guest could not be started again: install Tandem's package, and restart libvirtd"
    );
    check_admin(&guest.global.load_config()?)?;
    look(guest.global, async |it| it.await_host(guest.here).await)?;
    if guest.is_live {
        Credentials::of(&guest.name)?.is_older_than_its_group(&guest.socket_dir)?;
    }
    Ok(())
}

/// Gives the running guest what it would have had, if Tandem had been installed before it started.
pub fn catch_up_with_install(guest: &Guest) -> Result<()> {
    let (qemu, folder) = (Credentials::of(&guest.name)?, &guest.socket_dir);
    if qemu.is_older_than_its_group(folder)? {
        socket_acl::let_in(folder, qemu.user.as_raw()).with_context(|| {
            format!("cannot open {} to the guest's QEMU, which lacks its group: migrate or restart the guest", folder.display())
        })?;
    }
    guest.ensure_ticket()
}

fn new_disk(record: &Record) -> NewDisk {
    NewDisk { name: record.name.clone(), copies: 2, policy: Policy::WriteBack }
}

/// Returns the disk's record, and whether its adoption has yet to begin. One that was always Tandem's has none.
fn plan(guest: &Guest, disk: &Disk, options: &Options) -> Result<Option<(Record, bool)>> {
    let earlier = guest.saved()?.records.into_iter().find(|it| it.target == disk.target);
    let volume = match (&disk.source, &earlier) {
        (Source::Volume(volume), _) => volume,
        (_, Some(record)) => {
            let stage = guest.agreed_stage(record)?;
            ensure!(stage != Stage::OverTandem, UNFINISHED_RELEASE);
            if stage == Stage::OverVolume {
                record.login()?;
                release::check_entry(guest, record)?;
            }
            return Ok(Some((record.clone(), false)));
        }
        (source, None) if guest.tandem_disk(source).is_some() => return Ok(None),
        (Source::Unsupported(why), None) => bail!("{why}: choose the other disks with --disk"),
        (Source::Overlay { file, .. }, None) => {
            bail!("it is on the overlay {}: run `virsh blockcommit` first", file.display())
        }
        (_, None) => bail!("another program serves it: choose the other disks with --disk"),
    };
    ensure!(guest.is_live, "the guest is not running: start it, or use `tandem disk add`");
    let record = new_record(guest, disk, volume, options)?;
    guest.agreed_stage(&record)?;
    Ok(Some((record, true)))
}

fn check_overlay_is_free(guest: &Guest, Record { overlay, .. }: &Record) -> Result<()> {
    overlay::check_unused(&guest.name, overlay)?;
    ensure!(
        !overlay::exists(&guest.name, overlay)?
            || guest.saved()?.records.iter().any(|it| it.overlay == *overlay),
        "{} exists, and may have another guest's writes: move it away",
        overlay.display()
    );
    Ok(())
}

/// Makes every check of `disk add` that the guest does not notice. `volumes` has those of its other disks.
fn check_volume(
    guest: &Guest,
    record: &Record,
    options: &Options,
    volumes: &mut Vec<Option<VolumeId>>,
) -> Result<()> {
    ensure!(
        guest.entry(record)?.is_none(),
        "Tandem has a disk {} on this volume already, which the guest does not use: remove it",
        record.name
    );
    let (new, login, size) = (new_disk(record), record.login()?, Some(record.size_bytes));
    let check = async |it: &Operator| it.check_add(&new, &login, &[], size, options.risks()).await;
    let (spec, _) =
        look_within(guest.global, CHANGE_LIMIT, check).map_err(|it| reword(it, record))?;
    let identity = spec.volume.identity;
    ensure!(!volumes.contains(&identity), "the guest has this volume twice: unplug one of the two");
    volumes.push(identity);
    Ok(())
}

/// The messages of `disk add` speak of its own options.
fn reword(error: anyhow::Error, Record { size_bytes, .. }: &Record) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::VolumeTooSmall { missing_bytes, .. }) => anyhow::anyhow!(
            "the LUN has no room for the journal past the {size_bytes} bytes that the guest sees: \
             grow it by {}M on the SAN, and do not tell the guest",
            missing_bytes.div_ceil(1 << 20) + 1
        ),
        Some(Error::JournalOverData(_) | Error::SizeCutsContents(_)) => anyhow::anyhow!(
            "the volume's contents reach past the {size_bytes} bytes that the guest sees: stop the \
             guest and use `tandem disk add`, which says what is there"
        ),
        _ => error,
    }
}

fn new_record(guest: &Guest, disk: &Disk, volume: &str, options: &Options) -> Result<Record> {
    let (name, saved) = (format!("{}-{}", guest.name, disk.target), guest.saved()?);
    let mut volume = volume.to_owned();
    if volume.starts_with("rbd:") {
        let conf = options.ceph_conf.as_ref().or(disk.ceph_conf.as_ref());
        let conf = conf.map(|path| format!("conf={path}&")).unwrap_or_default();
        volume = format!("{volume}?{conf}id={}", options.ceph_id);
    }
    Ok(Record {
        target: disk.target.clone(),
        volume,
        chap_user: disk.chap_user.clone(),
        size_bytes: guest.virsh.size_bytes(&disk.target)?,
        overlay: std::path::absolute(&options.overlay_dir)?.join(format!("{name}.tandem.qcow2")),
        original: saved.xml[saved.disk(&disk.target)?.place.clone()].to_owned(),
        has_begun_copy: false,
        name,
    })
}

fn foretell(guest: &Guest, record: &Record) -> Result<String> {
    let Record { name, size_bytes, overlay, target, .. } = record;
    let (overlay, socket) = (overlay.display(), guest.addresses(record).vhost_user);
    let later =
        describe_next_boot(rewrite::vhost_user_disk(&guest.saved()?, target, &socket).map(drop));
    Ok(match guest.stage(record)? {
        Stage::OnTandem => format!("is the Tandem disk {name} already. {later}"),
        _ => format!(
            "would become the Tandem disk {name}, of {size_bytes} bytes, by way of {overlay}. {later}"
        ),
    })
}

fn describe_next_boot(on_vhost_user: Result<()>) -> String {
    match on_vhost_user {
        Ok(()) => "Once the guest has been shut down, it boots on vhost-user".into(),
        Err(why) => format!("It stays on NBD, because {why:#}"),
    }
}

fn adopt(guest: &Guest, record: &Record, options: &Options, report: &mut Report) -> Result<String> {
    if guest.is_live && guest.stage(record)? != Stage::OnTandem {
        catch_up_with_install(guest)?;
    }
    if guest.stage(record)? == Stage::OnVolume {
        guest.note_copy(record, false)?;
        guest.switch(|| guest.add_overlay(record))?;
    }
    if guest.stage(record)? == Stage::OverVolume {
        if !guest.is_live {
            return release::make_startable(guest, record);
        }
        guest.cancel_job(record)?;
        report.warnings.extend(add(guest, record, options)?);
        move_to_tandem(guest, record).context(
            "the adoption is unfinished: run it again, or undo it with `tandem guest release`",
        )?;
    }
    guest.note_copy(record, false)?;
    let runs_on_nbd =
        guest.is_live && matches!(guest.present()?.disk(&record.target)?.source, Source::Nbd(_));
    if runs_on_nbd {
        mend_earlier_adoption(guest, record)?;
    }
    let later = describe_next_boot(use_vhost_user(guest, record, runs_on_nbd));
    // A guest that has started meanwhile may have had the earlier definition.
    guest.present()?;
    Ok(format!("is the Tandem disk {}. {later}", record.name))
}

/// Makes the Tandem disk. If the volume is refused, the guest is put back on it.
fn add(guest: &Guest, record: &Record, options: &Options) -> Result<Vec<String>> {
    let (new, login, risks) = (new_disk(record), record.login()?, options.risks());
    let add = async |it: &Operator| it.add(&new, &login, &[], Some(record.size_bytes), risks).await;
    match act(guest.global, CHANGE_LIMIT, add) {
        Ok((_, warnings)) => Ok(warnings),
        Err(refusal) if matches!(refusal.downcast_ref(), Some(Error::Volume(_))) => {
            release::undo_adoption(guest, record).with_context(|| {
                format!("{refusal:#}. Run `tandem guest release`, since the guest is still on its overlay")
            })?;
            guest.set_record(&record.target, None)?;
            Err(refusal.context("the guest is back on its volume"))
        }
        Err(error) => Err(error.context(
            "the guest is on its overlay: run this again, or undo it with `tandem guest release`",
        )),
    }
}

fn move_to_tandem(guest: &Guest, record: &Record) -> Result<()> {
    act(guest.global, CHANGE_LIMIT, async |it| {
        let attach = it.attach(&record.name, guest.here, Default::default());
        it.beside_guest(&record.name, attach).await?;
        it.admit_guest(&record.name, guest.here, &guest.name).await
    })?;
    guest.note_copy(record, true)?;
    let job = guest.copy_overlay(record, &guest.nbd_source(record))?;
    ensure!(job.reconnects, "this libvirt has dropped <reconnect> from the NBD disk");
    guest.switch(|| guest.pivot(record, Stage::OnTandem))
}

/// Release 0.6.0 put the saved definition on vhost-user at once, and left a guest that had no ticket without one.
fn mend_earlier_adoption(guest: &Guest, record: &Record) -> Result<()> {
    let (saved, name) = (guest.saved()?, &record.name);
    if matches!(saved.disk(&record.target)?.source, Source::VhostUser(_)) {
        guest.save(&rewrite::with_source(&saved, record, &guest.nbd_source(record), false)?)?;
    }
    let may_get_ticket = guest
        .entry(record)?
        .is_some_and(|it| !it.needs_ticket() && !it.spec.is_shared && it.migration.is_none());
    // A guest that has lost the disk must not be let in again.
    let ask = async |it: &Operator| it.guests_at(guest.here, name).await;
    if may_get_ticket
        && look_within(guest.global, CHANGE_LIMIT, ask)? == Guests::Named(vec![guest.name.clone()])
    {
        guest.ensure_ticket()?;
        act(guest.global, CHANGE_LIMIT, async |it| {
            it.admit_guest(name, guest.here, &guest.name).await
        })?;
    }
    Ok(())
}

/// Puts the saved definition on vhost-user, or [plans that](plan) for a guest that `runs_on_nbd`.
fn use_vhost_user(guest: &Guest, record: &Record, runs_on_nbd: bool) -> Result<()> {
    let (Addresses { nbd_socket, vhost_user, .. }, target) =
        (guest.addresses(record), &record.target);
    let (element, serial) = rewrite::vhost_user_disk(&guest.saved()?, target, &vhost_user)?;
    if let Some(serial) = &serial {
        // QEMU shows a guest no more of it either.
        let serial = String::from_iter(serial.chars().take(tandem_protocol::SERIAL_BYTES));
        act(guest.global, CHANGE_LIMIT, async |it| it.set_serial(&record.name, &serial).await)?;
    }
    guest.save(&rewrite::with_shared_memory(&guest.saved()?)?)?;
    if !runs_on_nbd {
        guest.save(&rewrite::with_disk(&guest.saved()?, target, &element)?)?;
    }
    let plan = Plan { target: target.clone(), nbd_socket, vhost_user, serial };
    plan::set(guest, target, runs_on_nbd.then_some(plan))
}
