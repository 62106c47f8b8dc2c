//! The name under which disks' entries list this machine's sessions.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const FOLDER: &str = "/etc/iscsi";
/// open-iscsi lets only root read it, so tandem-host.service passes a copy to the daemon as a credential.
const FILE: &str = "initiatorname.iscsi";

/// It is read once, since disks' entries record it. The error says why it is unknown.
static CONFIGURED: LazyLock<Result<Option<String>, String>> = LazyLock::new(|| {
    let credentials = std::env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from);
    read_name(credentials.as_deref().into_iter().chain([Path::new(FOLDER)]))
});

/// The name in the first of these folders' files that has one.
fn read_name<'a>(folders: impl IntoIterator<Item = &'a Path>) -> Result<Option<String>, String> {
    for path in folders.into_iter().map(|it| it.join(FILE)) {
        let file = match std::fs::read(&path) {
            Err(error) if error.kind() == NotFound => continue,
            read => read.map_err(|error| {
                format!(
                    "this machine's initiator name is unknown, because {} cannot be read ({error}): \
                     let this user read it, and then restart the daemon or repeat the command",
                    path.display()
                )
            })?,
        };
        let file = String::from_utf8_lossy(&file);
        if let Some(name) = file.lines().find_map(|it| it.trim().strip_prefix("InitiatorName=")) {
            return Ok(Some(name.to_owned()));
        }
    }
    Ok(None)
}

/// Fails if this machine may have another name than [`initiator_name`]. No iSCSI login is made then.
pub(crate) fn check_initiator_name() -> Result<(), String> {
    CONFIGURED.clone().map(drop)
}

/// The name that the SAN's access lists know this machine by, or one made from its host name.
pub fn initiator_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| {
        CONFIGURED.clone().ok().flatten().unwrap_or_else(|| {
            let machine = rustix::system::uname().nodename().to_string_lossy().to_lowercase();
            format!("iqn.2026-01.invalid.tandem:{machine}")
        })
    });
    &NAME
}

#[test]
fn only_a_file_that_is_missing_or_has_no_name_gives_no_name() {
    let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let [missing, nameless, named, unreadable] = folders.each_ref().map(|it| it.path());
    std::fs::write(nameless.join(FILE), "none").unwrap();
    std::fs::write(named.join(FILE), "## A comment\nInitiatorName=iqn.a\n").unwrap();
    std::fs::create_dir(unreadable.join(FILE)).unwrap();
    assert_eq!(read_name([missing, nameless]), Ok(None));
    assert_eq!(read_name([missing, named, unreadable]), Ok(Some("iqn.a".into())));
    assert!(read_name([nameless, unreadable]).unwrap_err().contains(FILE));
}
