//! Choosing the one path that a token or a command uses.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use super::session::Session;
use super::{Channel, Lun};
use crate::carrier::messages::Path;
use crate::lun::look::held_by_session;
use crate::scsi::reservation::Registrar;
use crate::scsi::{Fault, identity};

/// How long a path has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long a taker that has the holder's path waits for another.
const WAIT_FOR_ANOTHER: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It takes no lock.
    Reading,
    Changing,
    /// The holder's own path will do only if no other works, since the LUN must then be reset.
    Taking,
}

/// Opens the first path that works. Each `turn` begins with another of those that ALUA prefers, and so does each LUN.
pub(super) async fn choose(lun: &Lun, purpose: Purpose, turn: u64) -> Result<Channel, Fault> {
    let mut paths = lun.paths().await?;
    let first = turn.wrapping_add(tandem_log::checksum(lun.name.as_bytes()).into());
    let first = first.checked_rem(paths.len() as u64).unwrap_or(0);
    paths.rotate_left(first as usize);
    paths.sort_by_key(|it| !it.is_optimized);

    let try_path = async |path| {
        let channel = open(lun, path, purpose).await?;
        channel.check_active().await?;
        let registrar = Registrar { channel: &channel, abort: false };
        let is_holder = purpose == Purpose::Taking && held_by_session(&registrar).await?.is_some();
        Ok::<_, Fault>((channel, is_holder))
    };
    let (mut untried, mut trying) = (paths.iter(), FuturesUnordered::new());
    let (mut holders, mut failures) = (None::<(Channel, Instant)>, Vec::new());
    while holders.as_ref().is_none_or(|(_, since)| since.elapsed() < WAIT_FOR_ANOTHER) {
        trying.extend(untried.next().map(&try_path));
        tokio::select! {
            ended = trying.next() => match ended {
                Some(Ok((channel, false))) => return Ok(channel),
                Some(Ok((channel, true))) => holders = Some((channel, Instant::now())),
                Some(Err(fault)) => failures.push(fault),
                None => break,
            },
            () = sleep(HEAD_START) => {}
        }
    }
    holders.map(|(channel, _)| channel).ok_or_else(|| summarize(failures))
}

/// Opens each of `paths`, and fails if any does.
pub(super) async fn open_all(
    lun: &Lun,
    paths: &[Path],
    purpose: Purpose,
) -> Result<Vec<Channel>, Fault> {
    try_join_all(paths.iter().map(|path| open(lun, path, purpose))).await
}

async fn open(lun: &Lun, path: &Path, purpose: Purpose) -> Result<Channel, Fault> {
    let open = async {
        let session = Session::open(lun, path, purpose != Purpose::Reading).await?;
        // A session has one LUN, so its number does not matter.
        let channel = Channel::open(&session, 0)?;
        identity::check(&channel, lun.identity.as_ref()).await.map(|()| channel)
    };
    open.await.map_err(|fault| match fault {
        Fault::Lost(why) => Fault::Lost(format!("through {}, {why}", path.address)),
        fault => fault,
    })
}

/// A path that answered has the most to say.
fn summarize(mut failures: Vec<Fault>) -> Fault {
    if let Some(at) = failures.iter().position(|it| !matches!(it, Fault::Lost(_) | Fault::Standby))
    {
        return failures.swap_remove(at);
    }
    let each: Vec<_> = failures.iter().map(Fault::to_string).collect();
    Fault::Lost(match &each[..] {
        [] => "this machine has no path to it".into(),
        _ => format!("no path works ({})", each.join("; ")),
    })
}
