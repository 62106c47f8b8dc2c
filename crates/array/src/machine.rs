//! The name under which disks' entries list this machine's sessions.

use std::sync::LazyLock;

/// The name that the SAN's access lists know this machine by. It is read once, since disks' entries
/// record it.
pub fn initiator_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| {
        let file = std::fs::read_to_string("/etc/iscsi/initiatorname.iscsi").unwrap_or_default();
        match file.lines().find_map(|line| line.trim().strip_prefix("InitiatorName=")) {
            Some(name) => name.to_owned(),
            None => {
                let machine = rustix::system::uname().nodename().to_string_lossy().to_lowercase();
                format!("iqn.2026-01.invalid.tandem:{machine}")
            }
        }
    });
    &NAME
}
