//! One path's block device, and its two ioctls.
//!
//! A multipath map is never used. It would send a write again on another path, after the host had regained the disk.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use bytes::Bytes;

use super::messages::Answer;
use super::{policy, sysfs};
use crate::scsi::{Command, Fault, Nexus, Sense, Transfer};

const SG_IO: libc::Ioctl = 0x2285;
const SG_SCSI_RESET: libc::Ioctl = 0x2284;
/// SG_SCSI_RESET_DEVICE and SG_SCSI_RESET_NO_ESCALATE: the LUN, and never the target or the adapter.
const RESET_ONLY_THE_LUN: libc::c_int = 0x101;
/// SG_FLAG_Q_AT_TAIL, without which each command would pass those before it.
const IN_ORDER: u32 = 0x10;
/// It is long because its expiry starts the kernel's resets, which disturb other LUNs. Hosts have their own deadline.
const TIMEOUT_MS: u32 = 120_000;
const PAGE_BYTES: u64 = 4096;
const CHECK_CONDITION: u8 = 0x02;
const RESERVATION_CONFLICT: u8 = 0x18;

/// `sg_io_hdr`, of `<scsi/sg.h>`.
#[repr(C)]
#[derive(Default)]
struct Header {
    interface_id: i32,
    dxfer_direction: i32,
    cmd_len: u8,
    mx_sb_len: u8,
    iovec_count: u16,
    dxfer_len: u32,
    dxferp: *mut u8,
    cmdp: *const u8,
    sbp: *mut u8,
    timeout: u32,
    flags: u32,
    pack_id: i32,
    usr_ptr: usize,
    status: u8,
    masked_status: u8,
    msg_status: u8,
    sb_len_wr: u8,
    host_status: u16,
    driver_status: u16,
    resid: i32,
    duration: u32,
    info: u32,
}

impl Header {
    /// Whether the status is the target's. Some kernels add an error of their own to a conflict, or to sense data.
    fn has_answer(&self) -> bool {
        match self.status {
            0 => (self.host_status, self.driver_status) == (0, 0),
            RESERVATION_CONFLICT => true,
            CHECK_CONDITION => self.sb_len_wr > 0,
            _ => self.host_status == 0,
        }
    }
}

/// It is `/dev/sdX`, since a process that is killed in a command to `/dev/sgN` loses its locks at once.
pub(super) struct Device {
    name: String,
    file: File,
}

impl Device {
    pub(super) fn open(wwid: &str, address: &str) -> Result<Self, Fault> {
        let gone = || Fault::Lost("it has gone".into());
        let path = sysfs::paths(wwid)?.into_iter().find(|it| it.address == address);
        let name = path.ok_or_else(gone)?.device;
        // SG_IO needs no more, and closing a writable device would wake udev.
        let mut options = File::options();
        let file =
            options.read(true).custom_flags(libc::O_NONBLOCK).open(format!("/dev/{name}"))?;
        // Only an open device keeps its name.
        sysfs::address_of(&name).filter(|it| it == address).ok_or_else(gone)?;
        policy::check_fibre_channel(&name)?;
        let device = Self { name, file };
        device.check_running().map(|()| device)
    }

    pub(super) fn check_running(&self) -> Result<(), Fault> {
        match &*sysfs::attribute(&self.name, "device/state") {
            "running" => Ok(()),
            "" => Err(Fault::Lost(format!("{} has gone", self.name))),
            state => Err(Fault::Lost(format!("{} is {state}", self.name))),
        }
    }

    /// The most that the adapter moves in one command, however its pages lie.
    pub(super) fn transfer_bytes(&self) -> Result<u64, Fault> {
        let limit =
            |name| sysfs::attribute(&self.name, name).parse::<u64>().map_err(io::Error::other);
        let pages = limit("queue/max_segments")?.saturating_sub(1).max(1);
        Ok((limit("queue/max_hw_sectors_kb")? << 10).min(pages * PAGE_BYTES))
    }

    /// Blocks until the kernel returns the command. It fails if that was without the target's answer.
    pub(super) fn run(&self, command: &Command) -> Result<Answer, Fault> {
        let (direction, mut data) = match &command.transfer {
            Transfer::None => (-1, Vec::new()),
            Transfer::Out(data) => (if data.is_empty() { -1 } else { -2 }, data.to_vec()),
            Transfer::In(len) => (-3, vec![0; *len]),
        };
        let mut sense = [0; 32];
        let mut header = Header {
            interface_id: b'S'.into(),
            dxfer_direction: direction,
            cmd_len: command.cdb.len() as u8,
            mx_sb_len: sense.len() as u8,
            dxfer_len: data.len() as u32,
            dxferp: data.as_mut_ptr(),
            cmdp: command.cdb.as_ptr(),
            sbp: sense.as_mut_ptr(),
            timeout: TIMEOUT_MS,
            flags: IN_ORDER,
            ..Header::default()
        };
        // SAFETY: each buffer has the length that the header gives, and outlives the call.
        if unsafe { libc::ioctl(self.file.as_raw_fd(), SG_IO, &raw mut header) } != 0 {
            return Err(io::Error::last_os_error().into());
        }
        if !header.has_answer() {
            let (name, code) = (&self.name, header.host_status);
            return Err(Fault::Lost(format!(
                "{name} left a command unanswered (host status {code:02X}h)"
            )));
        }
        let missing = usize::try_from(header.resid).unwrap_or(0);
        let is_read = matches!(command.transfer, Transfer::In(_));
        data.truncate(if is_read { data.len().saturating_sub(missing) } else { 0 });
        let is_short = command.is_plain_write() && missing > 0;
        Ok(Answer {
            status: header.status,
            sense: Sense::decode(&sense),
            data: data.into(),
            is_short,
        })
    }

    /// LOGICAL UNIT RESET. The kernel gives the same error for a refusal and for silence.
    pub(super) fn reset(&self) -> io::Result<()> {
        // SAFETY: the kernel reads one integer.
        match unsafe { libc::ioctl(self.file.as_raw_fd(), SG_SCSI_RESET, &RESET_ONLY_THE_LUN) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Only for INQUIRY, which meets no unit attention.
impl Nexus for Device {
    async fn retry(&self, command: &Command) -> Result<Bytes, Fault> {
        self.run(command)?.into_result()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transport_error_is_no_answer_unless_the_target_has_given_one_too() {
        const DISRUPTED: u16 = 0x0e;
        let has_answer = |status, host_status, sb_len_wr| {
            Header { status, host_status, sb_len_wr, ..Header::default() }.has_answer()
        };
        assert!(has_answer(0, 0, 0) && has_answer(0x28, 0, 0));
        assert!(has_answer(RESERVATION_CONFLICT, 0x11, 0) && has_answer(CHECK_CONDITION, 0x10, 18));
        assert!(!has_answer(0, DISRUPTED, 0) && !has_answer(0x08, DISRUPTED, 0));
        assert!(!has_answer(CHECK_CONDITION, 0, 0));
    }
}
