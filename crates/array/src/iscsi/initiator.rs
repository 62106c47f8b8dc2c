//! The names under which this machine logs in.
//!
//! Linux's LIO lets no session preempt another that has the same initiator name, though a host
//! must do just that to fence its own old connection. So a machine has a second name, which it
//! uses only after its first has been turned down.

use super::path;
use super::reservation::{self, Key, Registrar, Reservations};
use super::scsi::Fault;
use super::session::{LOOK_EVERY, Session};
use super::uri::Lun;

/// More than two, since the holder's name can change while takers race.
const MAX_LOGINS: usize = 8;

/// Logs in under this machine's usual name.
pub(super) async fn login(lun: &Lun) -> Result<Session, Fault> {
    path::open(&usual_name(), lun, 0).await
}

/// Checks every portal, under that name.
pub(super) async fn check_paths(lun: &Lun) -> Result<(), Fault> {
    path::check_all(&usual_name(), lun).await
}

/// Takes the reservation for `key`, and returns the session that holds it.
pub(super) async fn login_and_take(lun: &Lun, key: Key) -> Result<Session, Fault> {
    let mut turned_down = Vec::new();
    for suffix in ["", ".second"].into_iter().cycle().take(MAX_LOGINS) {
        let session = path::open(&(usual_name() + suffix), lun, key.token()?.number()).await?;
        let registrar = Registrar { session: &session, abort: lun.abort };
        // This look also keeps a host that is already fenced from leaving keys behind.
        if turned_down.is_empty() && reservation::keys_up_to(&registrar, key).await?.contains(&key)
        {
            return Err(Fault::TokenUsed);
        }
        let taken = tokio::select! {
            taken = reservation::take(&registrar, key) => taken,
            Err(fault) = until_fenced(&registrar, key) => Err(fault),
        };
        match taken {
            Err(Fault::Conflict) => turned_down.push(session),
            Err(fault) => return Err(fault),
            Ok(()) => {
                // These hold nothing, and the key stays registered through the holder.
                for session in &turned_down {
                    let _ = Registrar { session, abort: false }.register(Key::NONE).await;
                }
                return Ok(session);
            }
        }
    }
    Err(Fault::Conflict)
}

async fn until_fenced(registrar: &Registrar<'_>, key: Key) -> Result<(), Fault> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        reservation::keys_up_to(registrar, key).await?;
    }
}

/// The name that the SAN's access lists know this machine by.
fn usual_name() -> String {
    let file = std::fs::read_to_string("/etc/iscsi/initiatorname.iscsi").unwrap_or_default();
    match file.lines().find_map(|line| line.trim().strip_prefix("InitiatorName=")) {
        Some(name) => name.to_owned(),
        None => {
            let machine = rustix::system::uname().nodename().to_string_lossy().to_lowercase();
            format!("iqn.2026-01.invalid.tandem:{machine}")
        }
    }
}
