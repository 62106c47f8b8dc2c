//! QEMU, libvirt, and the guests that libvirt knows. A host with neither can still be a mirror.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tandem_admin::problems::count;

use super::{Finding, Subject, failed, is_denied, ok, output_of, warning};
use crate::libvirt::domain::{Domain, Form};
use crate::libvirt::log_dir;

type Version = (u32, u32);

const OLDEST_QEMU: Version = (7, 2);
/// Older ones never recover from a vhost-user socket that closes while the device is being set up.
const STURDY_QEMU: Version = (9, 1);
/// The first with vhost-user disks.
const OLDEST_LIBVIRT: Version = (7, 1);
/// The first that passes an NBD disk's `<reconnect>` on to QEMU.
pub const LIBVIRT_WITH_NBD_RECONNECT: Version = (9, 2);
pub const HOOK: &str = "/etc/libvirt/hooks/qemu.d/tandem";

/// The first word that is like `7.2.15`.
pub fn version_in(text: &str) -> Option<Version> {
    text.split_whitespace().find_map(|word| {
        let mut parts = word.split('.').map(str::parse);
        Some((parts.next()?.ok()?, parts.next()?.ok()?))
    })
}

fn virsh(args: &[&str]) -> Option<Result<String, String>> {
    let uri = std::env::var("LIBVIRT_DEFAULT_URI").unwrap_or_else(|_| "qemu:///system".into());
    output_of("virsh", &[&["--readonly", "--connect", &uri], args].concat())
}

pub fn has_hook() -> bool {
    is_executable(Path::new(HOOK))
}

fn is_executable(path: &Path) -> bool {
    std::fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o100 != 0)
}

/// Two hooks from release 0.6.0 would both act, and no guest could start.
fn copies_of(hook: &str) -> Vec<Finding> {
    let files = Path::new(hook).parent().and_then(|it| it.read_dir().ok()).into_iter().flatten();
    let names = files.filter_map(|it| it.ok()?.path().into_os_string().into_string().ok());
    let copies =
        names.filter(|it| it != hook && it.starts_with(hook) && is_executable(it.as_ref()));
    let advice = "if it is a copy of the hook, move it out of that folder";
    copies.map(|it| warning(format!("libvirt also runs {it}"), advice)).collect()
}

fn libvirt_version() -> Option<Version> {
    version_in(&output_of("virsh", &["--version"])?.ok()?)
}

pub fn qemu(_: &Subject) -> Vec<Finding> {
    let programs = [&format!("qemu-system-{}", std::env::consts::ARCH), "/usr/libexec/qemu-kvm"];
    let version_of = |program| version_in(&output_of(program, &["--version"])?.ok()?);
    let Some((program, version)) = programs.into_iter().find_map(|it| Some((it, version_of(it)?)))
    else {
        return vec![warning(
            "it is not installed",
            "install it, unless this host is only a mirror",
        )];
    };
    let (found, devices) =
        (format!("version {}.{}", version.0, version.1), output_of(program, &["-device", "help"]));
    vec![if version < OLDEST_QEMU {
        failed(format!("{found} is older than any that is supported"), "install 7.2 or later")
    } else if !devices.and_then(Result::ok).is_some_and(|it| it.contains("vhost-user-blk")) {
        warning(format!("{found} lacks vhost-user-blk"), "use NBD, or a QEMU that has it")
    } else if version < STURDY_QEMU {
        ok(format!("{found}; 10.0 recovers from more faults, as front-ends.md says"))
    } else {
        ok(found)
    }]
}

pub fn libvirt(Subject { section, .. }: &Subject) -> Vec<Finding> {
    let Some(version) = libvirt_version() else {
        return vec![ok("it is not installed, so attach and migrate disks by hand")];
    };
    let found = format!("version {}.{}", version.0, version.1);
    let mut findings = vec![if version < OLDEST_LIBVIRT {
        warning(format!("{found} has no vhost-user disks"), "use NBD as domain-nbd.xml does")
    } else if version < LIBVIRT_WITH_NBD_RECONNECT {
        ok(format!("{found}; an NBD disk needs the form in domain-nbd.xml"))
    } else {
        ok(found)
    }];
    if !has_hook() {
        let found = format!("{HOOK} is missing or not executable, so disks do not follow guests");
        findings.push(warning(found, "reinstall the package, and restart libvirtd"));
    }
    findings.extend(copies_of(HOOK));
    findings.extend(unreadable_logs(&log_dir()));
    let dir = &section.socket_dir;
    match virsh(&["capabilities"]) {
        Some(Ok(xml)) => {
            let shut_out =
                qemu_user(&xml).filter(|user| dir.exists() && is_denied(user, "-x", dir));
            findings.extend(shut_out.map(|user| {
                let found = format!("QEMU runs as {user}, who cannot enter {}", dir.display());
                failed(found, format!("usermod --append --groups tandem {user}"))
            }));
        }
        Some(Err(why)) => {
            findings.push(warning(why, "start libvirtd, so that guests can be checked"))
        }
        None => {}
    }
    findings
}

/// Only a guest's log says why libvirt has ended it. The hook runs as root, so a refusal of this user shows nothing.
fn unreadable_logs(dir: &Path) -> Option<Finding> {
    let error =
        std::fs::read_dir(dir).err().filter(|it| it.kind() != ErrorKind::PermissionDenied)?;
    Some(warning(
        format!(
            "the hook cannot read libvirt's logs in {} ({error}), so a migrated guest may wait for `tandem disk migrate --finish`",
            dir.display()
        ),
        "start libvirtd, or set TANDEM_LIBVIRT_LOGS in /etc/default/tandem to the folder that has its guests' logs",
    ))
}

/// The account that libvirt runs QEMU under. Its capabilities give that as `+UID:+GID`.
fn qemu_user(capabilities: &str) -> Option<String> {
    let document = roxmltree::Document::parse(capabilities).ok()?;
    let labels = document.descendants().filter(|node| node.has_tag_name("baselabel"));
    let (uid, _) = labels.filter_map(|it| it.text()?.strip_prefix('+')).next()?.split_once(':')?;
    output_of("id", &["--user", "--name", uid])?.ok()
}

pub fn guests(Subject { section, .. }: &Subject) -> Vec<Finding> {
    let Some(Ok(names)) = virsh(&["list", "--all", "--name"]) else { return Vec::new() };
    let (mut findings, mut disks) = (Vec::new(), 0);
    for guest in names.lines() {
        let xml = virsh(&["dumpxml", "--domain", guest]).and_then(Result::ok);
        let Some(domain) = xml.and_then(|xml| Domain::parse(&xml).ok()) else { continue };
        for (name, disk) in domain.disks_in(&section.socket_dir) {
            disks += 1;
            let is_in_file = domain.shares_memory && !domain.is_in_ram;
            if disk.form == Form::VhostUser && is_in_file && !section.guest_memory_in_files {
                findings.push(warning(
                    format!("{guest} has its memory in a file, so its disk {name} refuses it unless that is on tmpfs"),
                    "give it the <memoryBacking> of domain.xml, or set guest_memory_in_files",
                ));
            }
            let (harm, remedy) = match disk.form {
                Form::VhostUser if !domain.shares_memory => {
                    ("cannot start", "give it the <memoryBacking> of domain.xml")
                }
                _ if disk.reconnects => continue,
                Form::VhostUser => (
                    "hangs for good if the relay dies",
                    "add <reconnect enabled='yes' timeout='1'/>",
                ),
                Form::Nbd if libvirt_version() >= Some(LIBVIRT_WITH_NBD_RECONNECT) => {
                    ("gets I/O errors when the daemon restarts", "add <reconnect delay='3600'/>")
                }
                Form::QemuArguments => (
                    "does not reconnect when its socket closes",
                    "add reconnect-delay=3600 to an NBD disk's arguments or reconnect=1 to a vhost-user disk's, and restart the guest",
                ),
                Form::Nbd => (
                    "gets I/O errors when the daemon restarts",
                    "use the form in /usr/share/tandem/examples/domain-nbd.xml, and restart the guest",
                ),
            };
            findings.push(failed(format!("{guest} {harm}, because of its disk {name}"), remedy));
        }
    }
    if findings.is_empty() {
        findings.push(ok(format!(
            "libvirt's guests have {} here, and none is at risk",
            count(disks, "disk")
        )));
    }
    findings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_logs_that_is_missing_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        assert!(unreadable_logs(dir.path()).is_none());
        assert!(unreadable_logs(&dir.path().join("qemu")).is_some());
    }

    #[test]
    fn only_an_executable_copy_of_the_hook_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        let hook = format!("{}/tandem", dir.path().display());
        for (name, mode, copies) in [
            ("tandem", 0o755, 0),
            ("other", 0o755, 0),
            ("tandem.old", 0o644, 0),
            ("tandem~", 0o755, 1),
        ] {
            let file = std::fs::File::create(dir.path().join(name)).unwrap();
            file.set_permissions(PermissionsExt::from_mode(mode)).unwrap();
            assert_eq!(copies_of(&hook).len(), copies, "{name}");
        }
    }

    #[test]
    fn versions_are_found_among_other_words_and_compared_as_numbers() {
        assert_eq!(version_in("QEMU emulator version 7.2.15 (Debian 1:7.2+dfsg)"), Some((7, 2)));
        assert!(version_in("10.0.0") > Some(LIBVIRT_WITH_NBD_RECONNECT));
    }
}
