//! Telling a QEMU that runs a guest from other clients, by its command line.

use std::{fmt, fs, io};

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};
use tandem_protocol::{ConnectedQemu, QemuId};

use crate::process::Process;

/// libvirt names every guest like this, whatever its emulator is called.
const BY_LIBVIRT: &[u8] = b"\0-name\0guest=";

/// libvirt gives every QEMU a secret of this name.
const LIBVIRTS_KEY: &[u8] = b"masterKey0";

/// Other VMMs that have a vhost-user block device. Each counts as a QEMU.
const OTHER_VMMS: [&[u8]; 3] = [b"cloud-hypervisor", b"crosvm", b"firecracker"];

/// These can set a connection up as QEMU does, and serve no guest. `qemu-nbd` and `qemu-storage-daemon` may serve one.
const TOOLS: [&[u8]; 6] = [b"qemu-img", b"qemu-io", b"nbdcopy", b"nbddump", b"nbdinfo", b"fio"];

/// What a process's command line shows it to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Program {
    Qemu(Qemu),
    Tool,
    /// An earlier daemon's relay, which sets a device up before it says whose that is.
    Relay,
    /// It may be a tool too, or may connect for a QEMU.
    Unknown,
}

impl Program {
    /// It waits as [`Qemu::recognise`] does. A process that has exited is [`Self::Unknown`].
    pub fn of(process: Process) -> io::Result<Self> {
        let command_line = match fs::read(format!("/proc/{}/cmdline", process.pid)) {
            Err(_) if process.is_dying() => Vec::new(),
            read => read?,
        };
        Ok(match Qemu::from_command_line(process, &command_line) {
            Some(qemu) => Self::Qemu(qemu),
            None if is_tool(&command_line) => Self::Tool,
            None if command_line.split(|&byte| byte == 0).any(|it| it == b"vhost-relay") => {
                Self::Relay
            }
            None => Self::Unknown,
        })
    }

    pub fn qemu(self) -> Option<Qemu> {
        if let Self::Qemu(qemu) = self { Some(qemu) } else { None }
    }
}

/// A process that runs a guest. Tools such as `qemu-img` and `qemu-storage-daemon` do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Qemu {
    /// The process.
    pub process: Process,
    /// It was started with `-incoming` or `-loadvm`, so its guest comes from a migration or a saved image. That
    /// stays true after the guest has arrived.
    pub is_incoming: bool,
    /// libvirt has started it, so the hook or OpenStack decides whether its guest may resume.
    #[serde(default)]
    pub is_libvirts: bool,
    /// Its guest is known to have booted in it. Another VMM's command line does not show that.
    #[serde(default)]
    pub has_booted: bool,
}

impl Qemu {
    /// `None` for any other program, and for a process that the daemon cannot see. It waits for as
    /// long as the process holds its memory-map lock, so a data thread must not call it.
    pub fn recognise(process: Process) -> Option<Self> {
        Program::of(process).ok()?.qemu()
    }

    /// Stands for a guest of which nothing is known but the process that has connected.
    pub(crate) fn stand_in(process: Process) -> Self {
        Self { process, is_incoming: false, is_libvirts: false, has_booted: false }
    }

    /// Every QEMU whose `-name` is `guest`. It can wait as [`Self::recognise`] does.
    pub fn all_named(guest: &str) -> Vec<Self> {
        let find = |file: fs::DirEntry| {
            let process = Process::with_pid(file.file_name().to_str()?.parse().ok()?)?;
            let command_line = fs::read(file.path().join("cmdline")).ok()?;
            let is_it = guest_name(&command_line)? == guest && !process.is_dying();
            let qemu = Self::from_command_line(process, &command_line).filter(|_| is_it)?;
            Some((qemu, process.parent(), command_line))
        };
        without_helpers(&Vec::from_iter(
            fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(find),
        ))
    }

    /// Its `-name`. It can wait as [`Self::recognise`] does.
    pub fn name(self) -> Option<String> {
        guest_name(&fs::read(format!("/proc/{}/cmdline", self.process.pid)).ok()?)
    }

    /// Its `-uuid`, if that has only a UUID's characters. It can wait as [`Self::recognise`] does.
    pub(crate) fn uuid(self) -> Option<String> {
        let command_line = fs::read(format!("/proc/{}/cmdline", self.process.pid)).ok()?;
        let value =
            command_line.split(|&byte| byte == 0).skip_while(|it| *it != b"-uuid").nth(1)?;
        let is_plain =
            value.len() == 36 && value.iter().all(|it| it.is_ascii_hexdigit() || *it == b'-');
        is_plain.then(|| String::from_utf8_lossy(value).into_owned())
    }

    /// Describes it to the host. `boot_id` tells it from a process of an earlier boot.
    pub fn describe(self, boot_id: &str) -> ConnectedQemu {
        let Process { pid, started, inode } = self.process;
        let name = format!("{boot_id} {pid} {}", if pid == 0 { inode } else { started.0 });
        let id = QemuId(checksum(CrcAlgorithm::Crc64Nvme, name.as_bytes()));
        ConnectedQemu { id, is_incoming: self.is_incoming }
    }

    fn from_command_line(process: Process, command_line: &[u8]) -> Option<Self> {
        let mut arguments = command_line.split(|&byte| byte == 0).skip(1);
        let program = program_name(command_line);
        // Red Hat installs it as `qemu-kvm`, and Debian and Proxmox also as `kvm`.
        let is_other_vmm = OTHER_VMMS.iter().any(|it| program.starts_with(it));
        let has_its_name = program.starts_with(b"qemu-system-")
            || matches!(program, b"qemu-kvm" | b"kvm" | b"qemu")
            || is_other_vmm;
        // QEMU's tools spell these with two hyphens.
        let is_its_option =
            |it: &[u8]| matches!(it, b"-machine" | b"-drive" | b"-blockdev" | b"-chardev");
        let is_qemu = has_its_name
            || arguments.clone().any(is_its_option)
            || command_line.windows(BY_LIBVIRT.len()).any(|it| it == BY_LIBVIRT);
        let is_incoming = arguments
            .any(|it| matches!(it, b"-incoming" | b"--incoming" | b"-loadvm" | b"--loadvm"));
        let is_libvirts = command_line.windows(LIBVIRTS_KEY.len()).any(|it| it == LIBVIRTS_KEY);
        let has_booted = !is_incoming && !is_other_vmm;
        is_qemu.then_some(Self { process, is_incoming, is_libvirts, has_booted })
    }
}

/// Takes processes that look like QEMUs, each with its parent and its command line. A child with its parent's command
/// line is a helper, such as that of `async-teardown`. A parent with another is a wrapper that has not called `exec`.
fn without_helpers(found: &[(Qemu, Option<i32>, Vec<u8>)]) -> Vec<Qemu> {
    let real = found.iter().filter(|(qemu, parent, line)| {
        !found.iter().any(|(other, others_parent, others_line)| match line == others_line {
            true => *parent == Some(other.process.pid),
            false => *others_parent == Some(qemu.process.pid),
        })
    });
    real.map(|(qemu, ..)| *qemu).collect()
}

/// Nothing can write through a `qemu-nbd` that is read-only, whomever it serves.
fn is_tool(command_line: &[u8]) -> bool {
    let mut arguments = command_line.split(|&byte| byte == 0);
    match program_name(command_line) {
        b"qemu-nbd" => arguments.any(|it| matches!(it, b"-r" | b"--read-only")),
        program => TOOLS.contains(&program),
    }
}

fn program_name(command_line: &[u8]) -> &[u8] {
    let path = command_line.split(|&byte| byte == 0).next().unwrap_or_default();
    path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

/// Reads `-name NAME` or `-name guest=NAME`. Options follow a comma, and a comma in the name is doubled.
fn guest_name(command_line: &[u8]) -> Option<String> {
    let arguments = command_line.split(|&byte| byte == 0);
    let value = arguments.skip_while(|it| !matches!(*it, b"-name" | b"--name")).nth(1)?;
    let value = str::from_utf8(value).ok()?.replace(",,", "\0");
    let name = value.split(',').next()?;
    Some(name.strip_prefix("guest=").unwrap_or(name).replace('\0', ","))
}

impl fmt::Display for Qemu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.process.is_seen() {
            true => write!(f, "QEMU process {}", self.process.pid),
            false => f.write_str("a vhost-user client that the daemon cannot see in /proc"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::Tick;

    fn is_incoming(command: &str) -> Option<bool> {
        let process = Process { pid: 7, started: Tick(1), inode: 0 };
        let command_line = format!("{command} ").replace(' ', "\0");
        Qemu::from_command_line(process, command_line.as_bytes()).map(|it| it.is_incoming)
    }

    #[test]
    fn a_qemu_is_known_by_each_of_its_names() {
        for program in ["qemu-system-x86_64", "/usr/libexec/qemu-kvm", "/usr/bin/kvm", "./qemu"] {
            assert_eq!(is_incoming(&format!("{program} -m 1G")), Some(false), "{program}");
        }
    }

    #[test]
    fn another_vmm_counts_as_a_qemu() {
        for program in ["/opt/cloud-hypervisor-static", "crosvm", "firecracker-v1.7.0-x86_64"] {
            assert_eq!(is_incoming(program), Some(false), "{program}");
        }
    }

    #[test]
    fn only_qemus_own_command_line_shows_that_a_guest_has_booted() {
        let process = Process { pid: 7, started: Tick(1), inode: 0 };
        let has_booted =
            |it: &str| Qemu::from_command_line(process, it.as_bytes()).unwrap().has_booted;
        let commands = ["kvm\0-S", "kvm\0-incoming", "kvm\0-loadvm", "cloud-hypervisor"];
        assert_eq!(commands.map(has_booted), [true, false, false, false]);
    }

    /// An emulator's wrapper script often takes its place, and runs it under another name.
    #[test]
    fn a_qemu_under_another_name_is_known_by_its_options() {
        for option in ["-machine q35", "-drive file=a", "-blockdev {}", "-chardev socket"] {
            assert_eq!(is_incoming(&format!("qemu-kvm.orig {option}")), Some(false), "{option}");
        }
    }

    #[test]
    fn an_emulator_of_any_name_is_known_if_libvirt_started_it() {
        assert_eq!(is_incoming("/opt/vmm -name guest=web,debug-threads=on -S"), Some(false));
        assert_eq!(is_incoming("/opt/vmm -name guest=web -loadvm before"), Some(true));
    }

    #[test]
    fn a_guests_name_is_read_in_each_spelling() {
        let name = |value| guest_name(format!("kvm\0-name\0{value}\0-S\0").as_bytes());
        assert_eq!(name("web").as_deref(), Some("web"));
        assert_eq!(name("guest=a,,b c,debug-threads=on").as_deref(), Some("a,b c"));
        assert_eq!(guest_name(b"kvm\0-S\0"), None);
    }

    #[test]
    fn neither_a_qemus_wrapper_nor_its_helper_is_a_second_qemu() {
        let found = [(2, 1, "sh\0-machine"), (3, 2, "kvm"), (4, 3, "kvm"), (5, 1, "kvm")];
        let found = found.map(|(pid, parent, line)| {
            let process = Process { pid, started: Tick(1), inode: 0 };
            (Qemu::from_command_line(process, line.as_bytes()).unwrap(), Some(parent), line.into())
        });
        assert_eq!(Vec::from_iter(without_helpers(&found).iter().map(|it| it.process.pid)), [3, 5]);
    }

    #[test]
    fn tools_are_not_guests() {
        let tools = [
            "qemu-img info",
            "qemu-storage-daemon --blockdev {} --chardev socket",
            "/opt/qemu-system-x86/qemu-io",
            "",
        ];
        for command in tools.into_iter().chain(["fio --name qemu-system-x86_64 -incoming"]) {
            assert_eq!(is_incoming(command), None, "{command}");
        }
    }

    #[test]
    fn only_the_option_itself_means_that_a_guest_is_incoming() {
        assert_eq!(is_incoming("kvm -incoming defer"), Some(true));
        assert_eq!(is_incoming("kvm -S --incoming tcp::4444"), Some(true));
        assert_eq!(is_incoming("kvm -name web-incoming"), Some(false));
    }
}
