//! Blocklisting a client for as long as it could come back, and no longer.
//!
//! An entry that expired while its client was only paused would let old writes in, so entries last for
//! years. They are in every OSD map, so they must not pile up. Only a client's own machine can know that
//! it has gone. So a taker notes each entry in an object named after that machine, and the machine
//! later removes the entries of its clients that have ended.
//!
//! Other programs ban for an hour, and an entry can be prolonged only by removing it and adding it again.
//! That is harmless until a new owner has used the image. But a taker may be paused just before the removal,
//! for any time. So it marks the fence's object first, and no taker goes on while there is a mark.
//! It notes the mark for its machine too, which removes it in the same way if the taker ends first.
//!
//! The takers of the banned client's other images rely on the same entry, so the mark also goes on an object that
//! they all see. Release 0.3.0 knows only the mark on the fence, so no client is shared until it has gone.

use std::ffi::{CStr, CString};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant, UNIX_EPOCH};

use super::client::{Client, c_string};
use super::fault::Fault;
use super::fence::ClientId;
use super::lock;

const YEAR_SECONDS: u32 = 365 * 24 * 3600;
const BAN_SECONDS: u32 = 10 * YEAR_SECONDS;
/// How long a taker waits for another that prolongs the same entry, before it says why it cannot go on.
const MARK_PATIENCE: Duration = Duration::from_secs(2);
const MARK_INTERVAL: Duration = Duration::from_millis(100);
/// About how long the monitors take to add an entry to the blocklist.
const RIVAL_PAUSE: Duration = Duration::from_millis(1500);
/// What a client sent before it ended may be in the network, or queued at an OSD, for minutes.
const LINGER_SECONDS: u64 = 3600;

/// librbd's list of a namespace's images. It always exists, so even a full pool takes an attribute on it.
const COMMON_OBJECT: &CStr = c"rbd_directory";
const MARK_PREFIX: &str = "tandem.prolonging,";
/// An OSD refuses an attribute with a longer name (`osd_max_attr_name_len`).
const MAX_NAME_BYTES: usize = 100;
/// What is left of a name after the prefix and the longest address. It has room for a client's nonce.
const SIGNATURE_BYTES: usize = 26;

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
        Ok(Self { id: ClientId { address, machine: machine() }, _socket: socket })
    }
}

fn machine() -> String {
    let name =
        rustix::system::uname().nodename().to_string_lossy().replace(char::is_whitespace, "_");
    if name.is_empty() { "_".into() } else { name }
}

fn bind(address: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("tandem-rbd {address}"))?)
}

fn list_of(machine: &str) -> CString {
    c_string(&format!("tandem_bans.{machine}"))
}

/// How each of a client's marks ends.
fn signature(address: &str) -> String {
    let whole = format!(",{address}");
    whole[whole.ceil_char_boundary(whole.len().saturating_sub(SIGNATURE_BYTES))..].to_owned()
}

/// The name of `own`'s mark. It has as much of its machine's name as fits, for the operator.
fn mark_of(own: &ClientId, banned: &str) -> String {
    let (mut mark, end) =
        (format!("{MARK_PREFIX}{banned},{}", own.machine), signature(&own.address));
    mark.truncate(mark.floor_char_boundary(MAX_NAME_BYTES - end.len()));
    mark + &end
}

/// Returns when a client has an entry that lasts for years, and that no other taker will remove. `fence` is
/// the object that names it.
pub(super) fn ban(client: &Client, fence: &CStr, banned: &ClientId) -> Result<(), Fault> {
    let (address, marks) = (&banned.address, format!("{MARK_PREFIX}{},", banned.address));
    let own = ClientId { address: client.address()?, machine: machine() };
    // Each addition makes a new OSD map, even if the taker of another image has added the entry.
    if client.blocklisted_until(address)?.is_none() {
        client.blocklist(address, BAN_SECONDS)?;
    }
    // Without the note the entry only stays longer, and a full pool must not stop a fence.
    if let Err(fault) = client.set_flag(&list_of(&banned.machine), &banned.address, true) {
        tracing::warn!(banned.address, %fault, "an entry in Ceph's blocklist will not be collected");
    }
    let began = Instant::now();
    loop {
        let prolonging = lock(&client.prolonging);
        if !lasts_for_years(client, address)? {
            let note = format!("{}+{}", own.address, fence.to_string_lossy());
            // Without it, only the operator can remove a mark that stays.
            client.set_flag(&list_of(&own.machine), &note, true).ok();
            prolong(client, fence, address, &mark_of(&own, address))?;
        }
        drop(prolonging);
        // In this order, a taker whose mark is not there yet will find the long entry, and leave it.
        let mut found = Vec::new();
        for object in [fence, COMMON_OBJECT] {
            let names = client.attribute_names(object)?.into_iter();
            found.extend(names.filter(|name| name.starts_with(&marks)).map(|name| (object, name)));
        }
        let Some((_, mark)) = found.first() else { return Ok(()) };
        if began.elapsed() > MARK_PATIENCE {
            // The mark may be this machine's, and the next try then finds it gone.
            collect(client, &own).ok();
            let removal = |(object, _): &(&CStr, _)| {
                format!("rados -p POOL rmxattr {} {mark}", object.to_string_lossy())
            };
            let removals: Vec<_> = found.iter().filter(|it| it.1 == *mark).map(removal).collect();
            let (other, removals) = (&mark[marks.len()..], removals.join("; "));
            return Err(Fault::Unusable(format!(
                "the client {other} has not finished prolonging the last owner's ban. If its process has \
                 ended, and is not merely paused, run `{removals}`"
            )));
        }
        std::thread::sleep(MARK_INTERVAL);
    }
}

/// Whether a client has an entry in the blocklist such as [`ban`] leaves.
pub(super) fn lasts_for_years(client: &Client, address: &str) -> Result<bool, Fault> {
    let year = 1970 + UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / u64::from(YEAR_SECONDS);
    Ok(client.blocklisted_until(address)?.is_some_and(|until| until > year + 1))
}

/// Replaces a short entry. After a failure the mark stays, since the removal may have landed, or may yet.
fn prolong(client: &Client, fence: &CStr, address: &str, mark: &str) -> Result<(), Fault> {
    const TRIES: usize = 20;
    let set_mark =
        |is_set| [fence, COMMON_OBJECT].iter().try_for_each(|it| client.set_flag(it, mark, is_set));
    set_mark(true)?;
    for attempt in 0..TRIES {
        // Another taker has removed this one's entry. Without a pause, each would go on removing the other's.
        if attempt > 0 && !lasts_for_years(client, address)? {
            std::thread::sleep(RIVAL_PAUSE.mul_f64(1.0 + fastrand::f64()));
        }
        if lasts_for_years(client, address)? {
            return set_mark(false);
        }
        match client.remove_from_blocklist(address) {
            Err(fault) if fault.is_denial() => {
                set_mark(false)?;
                return Err(Fault::Unusable(format!(
                    "another program has banned its last owner for a short time, and this user may not \
                     replace that entry: wait until it expires, or run `ceph osd blocklist rm {address}`"
                )));
            }
            removed => removed?,
        }
        client.blocklist(address, BAN_SECONDS)?;
    }
    Err(Fault::Unusable(format!("Ceph does not keep a long ban of {address}")))
}

/// Notes which of this machine's banned clients have ended, and removes the entries of those that had
/// long ago. A note is an address, followed by the time at which it was first found ended. `own` is `client`'s.
/// An address with `+` and a fence's object stands for that client's marks there, and not for an entry.
pub(super) fn collect(client: &Client, own: &ClientId) -> Result<(), Fault> {
    let (list, now) = (list_of(&own.machine), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    // A client with another IP address may be in another network namespace, with its own sockets.
    let is_here = |note: &&String| note.split('/').next() == own.address.split('/').next();
    for note in client.attribute_names(&list)?.iter().filter(is_here) {
        let (subject, ended) = note.split_once(' ').unwrap_or((note, ""));
        let (address, fence) = subject.split_once('+').unwrap_or((subject, ""));
        // Holding the name also keeps this machine's other clients from doing the same.
        let Ok(_name) = bind(address) else { continue };
        match ended.parse::<u64>() {
            Ok(ended) if now.saturating_sub(ended) < LINGER_SECONDS => continue,
            Ok(_) if fence.is_empty() => client.remove_from_blocklist(address)?,
            Ok(_) => {
                remove_marks(client, &c_string(fence), address)?;
                remove_marks(client, COMMON_OBJECT, address)?;
            }
            Err(_) => client.set_flag(&list, &format!("{subject} {now}"), true)?,
        }
        client.set_flag(&list, note, false)?;
    }
    Ok(())
}

fn remove_marks(client: &Client, object: &CStr, maker: &str) -> Result<(), Fault> {
    let (names, end) = (client.attribute_names(object)?, signature(maker));
    let mut marks = names.iter().filter(|it| it.starts_with(MARK_PREFIX) && it.ends_with(&end));
    marks.try_for_each(|mark| client.set_flag(object, mark, false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marks_name_fits_whatever_the_machines_name_and_addresses() {
        let longest = "[2001:1db8:1111:2222:3333:4444:5555:6666]:0/4294967295";
        for address in ["10.0.0.1:0/9", "192.168.100.200:0/4294967295", longest] {
            let own = ClientId { address: address.into(), machine: "h".repeat(64) };
            let mark = mark_of(&own, address);
            assert!(mark.len() <= 100, "{mark}");
            assert!(mark.starts_with(&format!("{MARK_PREFIX}{address},")), "{mark}");
            assert!(mark.ends_with(&address[address.find('/').unwrap()..]), "{mark}");
        }
    }
}
