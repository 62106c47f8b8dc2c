//! The cluster as text. A dash is a figure that can't be known now.

use std::fmt::Display;

use tandem_admin::api::DriveStatus;
use tandem_admin::operations::Changed;
use tandem_admin::units::{format_forecast, format_seconds, format_size};
pub use tandem_admin::view::word;
use tandem_admin::view::{DiskView, HostView};
use tandem_log::HostId;
use tandem_protocol::{Timing, Timings};

pub const HOST_HEADINGS: [&str; 11] = [
    "HOST",
    "STATE",
    "DOMAIN",
    "DISKS",
    "FLASH",
    "HELD",
    "CACHED",
    "DIRTY",
    "FULL IN",
    "DRAINS IN",
    "VERSION",
];

pub const DISK_HEADINGS: [&str; 10] = [
    "DISK",
    "STATE",
    "SLOW",
    "SIZE",
    "OWNER",
    "HOLDERS",
    "DIRTY",
    "UNDERPROTECTED",
    "FULL IN",
    "DRAINS IN",
];

pub fn hosts(hosts: &[HostView]) -> String {
    align([HOST_HEADINGS.map(Into::into)].into_iter().chain(hosts.iter().map(host_row)))
}

pub fn disks(disks: &[DiskView]) -> String {
    align([DISK_HEADINGS.map(Into::into)].into_iter().chain(disks.iter().map(disk_row)))
}

/// `tandem host list`.
pub fn hosts_with_notes(all: &[HostView]) -> String {
    let troubled = all.iter().filter(|host| host.trouble.is_some());
    let notes: Vec<_> = troubled.filter_map(|host| host.detail.clone()).collect();
    [hosts(all), notes.join("\n")].join("\n")
}

/// `tandem host drive list`.
pub fn drives(all: &[DriveStatus]) -> String {
    let headings = ["PATH", "ID", "STATE", "SIZE", "HELD"].map(Into::into);
    let row = |it: &DriveStatus| {
        let (path, id) = (known(it.path.as_ref()), known(it.id.as_ref()));
        [path, id, word(&it.state), size(it.bytes), size(it.held_bytes)]
    };
    let notes = all.iter().filter_map(|it| Some(format!("{}: {}", it.name(), it.detail.as_ref()?)));
    [align([headings].into_iter().chain(all.iter().map(row))), Vec::from_iter(notes).join("\n")]
        .join("\n")
}

/// `tandem disk list`.
pub fn disks_with_notes(all: &[DiskView]) -> String {
    let note = |disk: &DiskView| {
        let (name, detail) = (&disk.name, disk.detail.as_deref());
        match disk.waiting_for.is_empty() {
            true => Some(format!("{name}: {}", detail?)),
            false => {
                Some(format!("{name} waits for {}: {}", list(&disk.waiting_for), known(detail)))
            }
        }
    };
    [disks(all), all.iter().filter_map(note).collect::<Vec<_>>().join("\n")].join("\n")
}

pub fn host_row(host: &HostView) -> [String; 11] {
    [
        host.name.to_string(),
        word(&host.state),
        known(host.domain.as_ref()),
        known(host.disks),
        size(host.flash_bytes),
        size(host.held_bytes),
        size(host.cached_bytes),
        size(host.dirty_bytes),
        forecast(host.seconds_to_full, host.seconds_to_full_at_most),
        time(host.seconds_to_drain),
        known(host.version.as_ref()),
    ]
}

pub fn disk_row(disk: &DiskView) -> [String; 10] {
    let stands_in = disk.attached_to.filter(|host| disk.owner.is_some_and(|it| it != *host));
    let stands_in = stands_in.map(|host| format!(" for {host}")).unwrap_or_default();
    let moving = disk.migrating_to.map(|to| format!(" -> {to}")).unwrap_or_default();
    [
        disk.name.clone(),
        disk.state.to_string(),
        causes(disk),
        format_size(disk.size),
        known(disk.owner) + &stands_in + &moving,
        list(&disk.holders),
        size(disk.dirty_bytes),
        size(disk.underprotected_bytes),
        forecast(disk.seconds_to_full, disk.seconds_to_full_at_most),
        time(disk.seconds_to_drain),
    ]
}

/// The weightiest cause of a disk's slowness, and how many more there are.
fn causes(disk: &DiskView) -> String {
    match &disk.slow[..] {
        [] => String::new(),
        [only] => only.to_string(),
        [first, rest @ ..] => format!("{first} +{}", rest.len()),
    }
}

/// `tandem disk show`.
pub fn disk(disk: &DiskView) -> String {
    let always = [
        ("name", disk.name.clone()),
        ("state", disk.state.to_string()),
        ("size", format_size(disk.size)),
        ("volume", known(disk.volume.as_ref())),
        ("policy", known(disk.policy.as_ref().map(word))),
        ("copies", known(disk.copies)),
        ("weight", known(disk.weight)),
        ("attached to", known(disk.attached_to)),
        ("owner", known(disk.owner)),
        ("epoch", disk.epoch.to_string()),
        ("holders", list(&disk.holders)),
        ("dirty", size(disk.dirty_bytes)),
        ("dirty for", time(disk.dirty_age_seconds)),
        ("underprotected", size(disk.underprotected_bytes)),
        (
            "guest reads",
            known(disk.read_hits.zip(disk.read_misses).map(|(hits, misses)| {
                format!("{}, of which {misses} needed the array", hits + misses)
            })),
        ),
        ("guest writes", known(disk.guest_writes)),
        ("array writes", known(disk.array_writes)),
        ("full in", forecast(disk.seconds_to_full, disk.seconds_to_full_at_most)),
        ("drains in", time(disk.seconds_to_drain)),
    ];
    let has_limit =
        disk.write_limit.or(disk.read_limit).is_some() || disk.bandwidth_limit.is_some();
    let sometimes = [
        ("to be zeroed", disk.dirty_zero_bytes.filter(|it| *it > 0).map(format_size)),
        ("portals", disk.portals.as_ref().filter(|it| !it.is_empty()).map(|it| it.join(", "))),
        ("write limit", disk.write_limit.map(|iops| format!("{iops} a second"))),
        ("read limit", disk.read_limit.map(|iops| format!("{iops} a second"))),
        ("bandwidth limit", disk.bandwidth_limit.map(|it| format_size(it) + " a second")),
        ("burst", disk.burst_seconds.filter(|_| has_limit).map(format_seconds)),
        ("group", disk.group.clone()),
        ("read-only", disk.read_only.filter(|it| *it).map(|_| "yes".into())),
        ("serial", disk.serial.clone().filter(|it| *it != disk.name)),
        ("shared", disk.shared.filter(|it| *it).map(|_| "by any number of writers".into())),
        ("checkpoint", disk.checkpoint.as_ref().map(ToString::to_string)),
        ("migrating to", disk.migrating_to.map(|host| host.to_string())),
        ("waiting for", disk.waiting_for.first().map(|_| list(&disk.waiting_for))),
        ("note", disk.detail.clone()),
    ];
    let present = sometimes.into_iter().filter_map(|(label, value)| Some((label, value?)));
    let rows = always.into_iter().chain(present).map(|(label, value)| [label.into(), value]);
    let slow = disk.slow.iter().map(|it| ["slow".into(), format!("{it}: {}", it.detail)]);
    align(rows.chain(disk.timings.iter().flat_map(timings)).chain(slow))
}

/// What a checkpoint's export marks.
pub fn changed(Changed { context, bytes, everything_because, .. }: &Changed) -> String {
    let why = everything_because.iter().map(|why| format!(", which is all of it, because {why}"));
    format!("{context} marks {}{}", format_size(*bytes), why.collect::<String>())
}

fn timings(timings: &Timings) -> Vec<[String; 2]> {
    let row = |label: String, it: Timing| {
        let [mean, floor] = [it.mean_seconds, it.floor_seconds].map(format_seconds);
        [label, format!("{mean} on average, {floor} at best")]
    };
    let mut rows = Vec::from_iter(timings.own_flash.map(|it| row("own flash".into(), it)));
    for peer in &timings.peers {
        rows.push(row(format!("flash at {}", peer.host), peer.flash));
        rows.push(row(format!("link to {}", peer.host), peer.link));
    }
    rows.extend(timings.array.map(|it| row("array".into(), it)));
    if let Some((missed, part)) = timings.missed_reads.zip(timings.missed_part) {
        let [label, times] = row("reads that miss".into(), missed);
        rows.push([label, format!("{:.0}% of the latest; {times}", part * 100.0)]);
    }
    let held = [
        ("writes limited for", timings.limited_seconds),
        ("reads limited for", timings.read_limited_seconds),
        ("bytes limited for", timings.bandwidth_limited_seconds),
        ("throttled for", timings.throttled_seconds),
    ];
    let held = held.into_iter().filter(|(_, seconds)| *seconds > 0.0);
    rows.extend(held.map(|(label, seconds)| [label.into(), format_seconds(seconds) + " in all"]));
    rows
}

/// Pads each column to its widest cell.
pub fn align<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths = column_widths(&rows);
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

fn column_widths<const N: usize>(rows: &[[String; N]]) -> [usize; N] {
    std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0))
}

pub fn known(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn size(bytes: Option<u64>) -> String {
    known(bytes.map(format_size))
}

pub fn time(seconds: Option<f64>) -> String {
    known(seconds.map(format_seconds))
}

fn forecast(soonest: Option<f64>, latest: Option<f64>) -> String {
    known(soonest.map(|it| format_forecast(it, latest)))
}

fn list(hosts: &[HostId]) -> String {
    known(hosts.first().map(|_| hosts.iter().map(HostId::as_str).collect::<Vec<_>>().join(",")))
}
