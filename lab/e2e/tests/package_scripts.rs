//! The Debian package's scripts, called as dpkg calls them. `make packages` tries real machines.

use std::fs;
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::run_tool;

const POSTINST: &str = include_str!("../../../packaging/debian/tandem.postinst");
const PRERM: &str = include_str!("../../../packaging/debian/tandem.prerm");
const POSTRM: &str = include_str!("../../../packaging/debian/postrm");
const LINK: &str = "etc/systemd/system/multi-user.target.wants/tandem-host.service";
/// They keep the scripts from changing this machine.
const STAND_INS: &str = r#"
    systemd-sysusers() { :; }
    usermod() { :; }
    install() { :; }
    systemctl() { case " $* " in *" enable "*) touch "$LINK" ;; *" disable "*) rm -f "$LINK" ;; esac; }
"#;

#[test]
fn a_removal_keeps_whether_the_daemon_starts_at_boot_and_a_purge_forgets_it() -> Result<()> {
    let root = tempfile::tempdir()?;
    let link = root.path().join(LINK);
    fs::create_dir_all(link.parent().expect("it is in a folder"))?;
    fs::create_dir_all(root.path().join("run/systemd/system"))?;
    let call = |package: &str, script: &str, args: &[&str]| {
        let script = script.replace(" /etc/", " etc/").replace(" /run/", " run/");
        let mut shell = Command::new("bash");
        shell.args(["-c", &format!("{STAND_INS}{script}"), "script"]).args(args);
        shell.current_dir(&root).env("LINK", LINK).env("DPKG_MAINTSCRIPT_PACKAGE", package);
        run_tool(&mut shell)
    };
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
