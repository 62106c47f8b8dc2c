//! The Debian package's scripts, called as dpkg calls them. `make packages` tries real machines.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::run_tool;

const POSTINST: &str = include_str!("../../../packaging/debian/tandem.postinst");
const PRERM: &str = include_str!("../../../packaging/debian/tandem.prerm");
const POSTRM: &str = include_str!("../../../packaging/debian/postrm");
const HOOK: &str = include_str!("../../../packaging/libvirt/hook");
/// The part of release 0.6.0's hook that matters here.
const OLD_HOOK: &str = "#!/bin/sh\nexec tandem libvirt-hook -- \"$@\"\n";
const LINK: &str = "etc/systemd/system/multi-user.target.wants/tandem-host.service";
/// They keep the scripts from changing this machine.
const STAND_INS: &str = r#"
    systemd-sysusers() { :; }
    usermod() { :; }
    install() { :; }
    systemctl() { case " $* " in *" enable "*) touch "$LINK" ;; *" disable "*) rm -f "$LINK" ;; esac; }
"#;

fn call_in(root: &Path, package: &str, script: &str, args: &[&str]) -> Result<String> {
    let script = script.replace(" /etc/", " etc/").replace(" /run/", " run/");
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("{STAND_INS}{script}"), "script"]).args(args);
    shell.current_dir(root).env("LINK", LINK).env("DPKG_MAINTSCRIPT_PACKAGE", package);
    run_tool(&mut shell)
}

#[test]
fn a_removal_keeps_whether_the_daemon_starts_at_boot_and_a_purge_forgets_it() -> Result<()> {
    let root = tempfile::tempdir()?;
    let link = root.path().join(LINK);
    fs::create_dir_all(link.parent().expect("it is in a folder"))?;
    fs::create_dir_all(root.path().join("run/systemd/system"))?;
    let call = |package, script, args: &[&str]| call_in(root.path(), package, script, args);
    let reinstall = || {
        call("tandem", PRERM, &["remove"])?;
        call("tandem", POSTRM, &["remove"])?;
        call("tandem", POSTINST, &["configure", "0.3.0"])
    };

    call("tandem", POSTINST, &["configure", ""])?;
    reinstall()?;
    assert!(link.exists(), "the daemon no longer starts at boot");
    call("tandem-lab", POSTRM, &["purge"])?;
    assert!(link.exists());
    call("tandem", POSTRM, &["purge"])?;
    assert!(!link.exists());
    reinstall()?;
    assert!(!link.exists(), "a daemon that was disabled starts at boot");
    Ok(())
}

/// Such a sandbox is fixed at the daemon's start, so it shuts out a flash file that was added and a folder that is new.
#[test]
fn the_daemons_unit_makes_no_folder_read_only() {
    let unit = include_str!("../../../packaging/systemd/tandem-host.service");
    for setting in ["ProtectSystem=", "ReadOnlyPaths=", "DynamicUser="] {
        assert!(!unit.lines().any(|it| it.starts_with(setting)), "{setting}");
    }
}

/// Installs these hooks, and returns the names of those that call the program when libvirt runs them all.
/// If there is an operator's command, the package is configured first, and the command then runs in `qemu.d`.
fn acting_hooks(hooks: &[(&str, &str)], command: Option<&str>) -> Result<String> {
    let root = tempfile::tempdir()?;
    let install = |path: &str, text: &str| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        fs::write(&path, text)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o755))
    };
    install("bin/tandem", "#!/bin/sh\nprintf '%s ' \"$NAME\"\n")?;
    for (name, text) in hooks {
        install(&format!("etc/libvirt/hooks/qemu.d/{name}"), text)?;
    }
    if let Some(command) = command {
        call_in(root.path(), "tandem", POSTINST, &["configure", "0.6.0"])?;
        let folder = root.path().join("etc/libvirt/hooks/qemu.d");
        run_tool(Command::new("sh").args(["-ec", command]).current_dir(folder))?;
    }
    let libvirt = r#"for it in "$PWD"/etc/libvirt/hooks/qemu.d/*; do
        [ ! -x "$it" ] || NAME=${it##*/} PATH=$PWD/bin:$PATH "$it" guest started begin -; done"#;
    let names = run_tool(Command::new("sh").args(["-ec", libvirt]).current_dir(&root))?;
    Ok(names.trim().into())
}

#[test]
fn exactly_one_hook_acts_whatever_copy_lies_beside_it() -> Result<()> {
    for suffix in [".dpkg-new", ".dpkg-dist", ".dpkg-old", ".rpmnew", ".rpmsave", "~", ".bak"] {
        let copy = &format!("tandem{suffix}");
        for (hook, other, acting) in
            [(HOOK, HOOK, "tandem"), (OLD_HOOK, HOOK, "tandem"), (HOOK, OLD_HOOK, copy)]
        {
            assert_eq!(acting_hooks(&[("tandem", hook), (copy, other)], None)?, acting);
        }
    }
    assert_eq!(
        acting_hooks(&[("tandem", HOOK), ("tandem.dpkg-old", OLD_HOOK)], Some(""))?,
        "tandem"
    );
    assert_eq!(acting_hooks(&[("tandem", HOOK), ("tandem-own", "#!/bin/sh\n")], None)?, "tandem");
    let renamed = [("50-tandem", HOOK), ("tandem.dpkg-dist", HOOK)];
    assert_eq!(acting_hooks(&renamed, None)?, "50-tandem");
    Ok(())
}

#[test]
fn a_copy_that_dpkg_has_left_acts_once_it_is_moved_into_place() -> Result<()> {
    let kept = [("tandem", OLD_HOOK), ("tandem.dpkg-dist", HOOK)];
    assert_eq!(acting_hooks(&kept, Some("mv tandem.dpkg-dist tandem"))?, "tandem");
    let replaced = [("tandem", HOOK), ("tandem.dpkg-old", OLD_HOOK)];
    assert_eq!(acting_hooks(&replaced, Some("mv ../tandem.dpkg-old tandem"))?, "tandem");
    Ok(())
}
