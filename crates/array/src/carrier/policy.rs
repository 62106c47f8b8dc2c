//! What a carrier will do with its privileges, and which LUNs a disk must not be put on.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::process::{self, Stdio};

use super::sysfs;
use crate::scsi::{Command, Fault};

/// The operator's list, with one WWID on each line.
const ALLOWED: &str = "/etc/tandem/luns";

pub(super) fn check_allowed(wwid: &str) -> Result<(), Fault> {
    let list = match fs::read_to_string(ALLOWED) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        list => list?,
    };
    match is_listed(&list, wwid) {
        true => Ok(()),
        false => Err(Fault::Unusable(format!(
            "{ALLOWED} does not list it: add the line `{wwid}` there, on every host"
        ))),
    }
}

fn is_listed(list: &str, wwid: &str) -> bool {
    let entries = list.lines().filter_map(|line| line.split('#').next()).map(str::trim);
    entries.filter(|it| !it.is_empty()).any(|it| it.eq_ignore_ascii_case(wwid))
}

/// Linux's iSCSI target lets a fence pass the writes of a connection that has closed. Only ending their session waits for
/// those, and that cannot be done through the kernel.
pub(super) fn check_fibre_channel(device: &str) -> Result<(), Fault> {
    match sysfs::is_fibre_channel(device)? {
        true => Ok(()),
        false => Err(Fault::Unusable(format!(
            "its path /dev/{device} is not Fibre Channel, so a fence might not wait for an old owner's writes: name \
             an iSCSI LUN as iscsi://, or remove that path"
        ))),
    }
}

pub(super) fn check_command(command: &Command) -> Result<(), Fault> {
    let refusal = || Fault::Unusable("its carrier got a command that Tandem never sends".into());
    command.is_one_of_ours().then_some(()).ok_or_else(refusal)
}

/// The reservation does not stop other programs on the holder's own machine. A path may have only a multipath map
/// above it, and that only its partitions.
pub(super) fn check_unused(device: &str) -> Result<(), Fault> {
    if sysfs::is_multipath_map(device) {
        check_no_reservation_key(&sysfs::attribute(device, "dm/name"))?;
    }
    let mut above = sysfs::related(device, "holders");
    above.retain(|it| sysfs::is_multipath_map(it) || sysfs::is_partition(it));
    if !above.is_empty() {
        return above.iter().try_for_each(|it| check_unused(it));
    }
    let flags = libc::O_EXCL | libc::O_NONBLOCK;
    match File::options().read(true).custom_flags(flags).open(format!("/dev/{device}")) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => Err(Fault::Unusable(format!(
            "this machine has mounted /dev/{device}, or has given it to LVM or RAID: end that, and filter the LUN \
             out in lvm.conf"
        ))),
        opened => Ok(opened.map(drop)?),
    }
}

fn check_no_reservation_key(map: &str) -> Result<(), Fault> {
    let mut ask = process::Command::new("multipathd");
    let answer = ask.args(["getprkey", "map", map]).stdin(Stdio::null()).output()?.stdout;
    match String::from_utf8_lossy(&answer).trim() {
        "none" => Ok(()),
        key if key.starts_with("0x") => Err(Fault::Unusable(format!(
            "multipathd has a reservation_key for its map {map}, and would change its registrations: take that out \
             of multipath.conf"
        ))),
        _ => Err(Fault::Unusable(format!(
            "multipathd does not say whether its map {map} has a reservation_key: start multipathd"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::scsi::{Change, Query, Transfer};

    #[test]
    fn only_a_whole_line_allows_a_lun() {
        let list = "# naa.01\n\nNAA.6A02  # the mail server\n";
        let listed = ["naa.6a02", "naa.01", "naa.6a0", ""].map(|it| is_listed(list, it));
        assert_eq!(listed, [true, false, false, false]);
    }

    #[test]
    fn a_command_passes_only_if_tandem_sends_it_and_a_change_only_as_one() {
        let write = Command::write(0, Bytes::from_static(&[0; 512]));
        let preempt = Command::change(Change::PreemptAndAbort, 2, 1, false);
        for command in [&write, &preempt, &Command::read(0, 512), &Command::query(Query::Keys)] {
            assert_eq!(check_command(command), Ok(()));
        }
        let with = |command: &Command, at: usize, byte| {
            let mut command = command.clone();
            command.cdb[at] = byte;
            command
        };
        let (format_unit, clear) = (with(&write, 0, 0x04), with(&preempt, 1, 3));
        let disguised = Command { transfer: Transfer::None, ..Command::write_zeros(0, 512, true) };
        let huge = Command { transfer: Transfer::In(1 << 40), ..Command::read(0, 512) };
        let empty = Command { cdb: Vec::new(), transfer: Transfer::None };
        for command in [format_unit, clear, disguised, huge, empty] {
            assert!(check_command(&command).is_err(), "{:x?}", command.cdb);
        }
    }
}
