//! Blocklisting a client for as long as it could come back, and no longer.
//!
//! An entry that expired while its client was only paused would let old writes in, so entries last for
//! years. They are in every OSD map, so they must not pile up. Only a client's own machine can know that
//! it has gone. So a taker notes each entry in an object named after that machine, and the machine
//! later removes the entries of its clients that have ended.

use std::ffi::CString;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::UNIX_EPOCH;

use super::client::{Client, c_string};
use super::fault::Fault;
use super::fence::ClientId;

const BAN_SECONDS: u32 = 10 * 365 * 24 * 3600;
/// What a client sent before it ended may be in the network, or queued at an OSD, for minutes.
const LINGER_SECONDS: u64 = 3600;

/// The sign that a client has not ended: a socket's name, which the kernel frees if its process dies.
pub(super) struct Presence {
    pub id: ClientId,
    _socket: UnixDatagram,
}

impl Presence {
    /// It must be kept until the client has been shut down.
    pub(super) fn of(client: &Client) -> Result<Self, Fault> {
        let address = client.address()?;
        let socket =
            bind(&address).map_err(|it| Fault::Unusable(format!("cannot make a socket: {it}")))?;
        let machine =
            rustix::system::uname().nodename().to_string_lossy().replace(char::is_whitespace, "_");
        let machine = if machine.is_empty() { "_".into() } else { machine };
        Ok(Self { id: ClientId { address, machine }, _socket: socket })
    }
}

fn bind(address: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("tandem-rbd {address}"))?)
}

fn list_of(machine: &str) -> CString {
    c_string(&format!("tandem_bans.{machine}"))
}

pub(super) fn ban(client: &Client, banned: &ClientId) -> Result<(), Fault> {
    client.blocklist(&banned.address, BAN_SECONDS)?;
    // Without the note the entry only stays longer, and a full pool must not stop a fence.
    if let Err(fault) = client.set_flag(&list_of(&banned.machine), &banned.address, true) {
        tracing::warn!(banned.address, %fault, "an entry in Ceph's blocklist will not be collected");
    }
    Ok(())
}

/// Notes which of this machine's banned clients have ended, and removes the entries of those that had
/// long ago. A note is an address, followed by the time at which it was first found ended. `own` is `client`'s.
pub(super) fn collect(client: &Client, own: &ClientId) -> Result<(), Fault> {
    let (list, now) = (list_of(&own.machine), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    // A client with another IP address may be in another network namespace, with its own sockets.
    let is_here = |note: &&String| note.split('/').next() == own.address.split('/').next();
    for note in client.attribute_names(&list)?.iter().filter(is_here) {
        let (address, ended) = note.split_once(' ').unwrap_or((note, ""));
        // Holding the name also keeps this machine's other clients from doing the same.
        let Ok(_name) = bind(address) else { continue };
        match ended.parse::<u64>() {
            Ok(ended) if now.saturating_sub(ended) < LINGER_SECONDS => continue,
            Ok(_) => client.remove_from_blocklist(address)?,
            Err(_) => client.set_flag(&list, &format!("{address} {now}"), true)?,
        }
        client.set_flag(&list, note, false)?;
    }
    Ok(())
}
