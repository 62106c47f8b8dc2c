//! Who may have an image open when it becomes a disk.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use super::connection::Connection;
use super::fault::Fault;
use super::image_lock;
use super::uri::RbdImage;

/// Ceph lists a client that has died for 30 s. A command that was killed can leave one.
const DEAD_CLIENTS_GONE: Duration = Duration::from_secs(40);

pub(super) fn check_none(connection: &Connection) -> Result<(), Fault> {
    let watchers = connection.image.watchers()?.join(", ");
    if !watchers.is_empty() {
        return Err(Fault::Unusable(format!(
            "it is open at {watchers}: stop whatever uses it there. A client that has died is listed for 30 s"
        )));
    }
    Ok(())
}

/// The image's one client must be on this machine. That also tells it from a namesake in another cluster.
pub(super) fn check_only_guest(Connection { image, .. }: &Connection) -> Result<(), Fault> {
    let is_here = |watcher: &str| {
        let address = watcher.split('/').next().and_then(|it| it.parse::<SocketAddr>().ok());
        address.is_some_and(|it| UdpSocket::bind((it.ip(), 0)).is_ok())
    };
    let start = Instant::now();
    while image.watchers()?.len() > 1 && start.elapsed() < DEAD_CLIENTS_GONE {
        std::thread::sleep(Duration::from_secs(1));
    }
    let objection = match &image.watchers()?[..] {
        _ if image.is_journaled()? => {
            "with `journaling`, the guest could not read the image while Tandem \
            holds its lock: disable that feature, or stop the guest and use `disk add`"
                .into()
        }
        [only] if is_here(only) => return Ok(()),
        [] => "nothing has it open, so it is not the guest's image: check --ceph-conf".into(),
        all => format!(
            "it is open at {}, and only the guest on this machine may have it: stop whatever else \
             uses it. A client that has died is listed for 30 s",
            all.join(", ")
        ),
    };
    Err(Fault::Unusable(objection))
}

/// QEMU keeps the image's lock after its last write, and an owner takes it from no live client. So this asks
/// for it, and closes the image.
pub(super) fn relieve_guest(uri: &RbdImage) -> Result<(), Fault> {
    image_lock::ask_live_holder(&Connection::open(uri, true)?)
}
