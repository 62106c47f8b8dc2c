//! The iSCSI sessions of a disk's former owners, which must end before its LUN loses its reservation.

use std::time::{Duration, Instant};

use tandem_array::{AdminError, VolumeUri};
use tandem_log::HostId;
use tandem_protocol::{Entry, Login};
use tandem_registry::Disk;
use tokio::time::sleep;

use super::Operator;
use crate::Error;
use crate::error::Result;

/// How long a host that has just given a disk up is given to see that its kernel paths are clear.
const WAIT_FOR_HOST: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);
const UNKNOWN: &str =
    "nothing records which they are, so count every session that is not a running host's as one";

impl Operator {
    /// Takes the operator's word that the target has no session of `host` to this disk's LUN. For the disk's
    /// owner, that is said of its old sessions: those at portals that have been taken away, and those that its
    /// writes wait for.
    pub async fn vouch(&self, name: &str, host: HostId) -> Result<()> {
        let spec = self.disk(name).await?.entry.spec;
        let commands = [spec.adding_command(), spec.volume.removing_command()];
        if !commands.contains(&host) {
            self.client(host).await?;
        }
        loop {
            let Disk { mut entry, revision } = self.disk(name).await?;
            if entry.logins.iter().all(|it| it.host != host) {
                return Ok(());
            }
            if let Some(reason) = entry.why_stopped() {
                return Err(Error::Stopped { name: name.into(), reason });
            }
            if !entry.vouch_for_sessions_of(host) {
                return Err(Error::StillOwner { name: name.into(), host });
            }
            let swap = self.with_retries(|| self.registry.compare_and_swap(revision, &entry));
            if swap.await?.is_ok() {
                return Ok(());
            }
        }
    }

    /// Ends the sessions of every host that the entry of a disk at rest still lists.
    pub(super) async fn end_listed_sessions(&self, entry: &Entry) -> Result<()> {
        let name = &entry.spec.name;
        let is_in_kernel =
            entry.spec.volume.uri.parse().is_ok_and(|it: VolumeUri| it.is_in_kernel());
        for login @ Login { host, .. } in entry.logins.iter() {
            let Err(why) = self.end_login(entry, login).await else { continue };
            // The host may have ended them itself meanwhile. On a kernel path nobody else can.
            let failed_at = Instant::now();
            while self.disk(name).await?.entry.logins.iter().any(|it| it == login) {
                if !is_in_kernel || failed_at.elapsed() > WAIT_FOR_HOST {
                    return Err(Error::SessionsRemain { name: name.clone(), host: *host, why });
                }
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// The same for an entry that only its LUN's superblock has, for which nobody can vouch yet. Sessions
    /// that nobody can end stay listed, as do those in a portal group that the operator has left out.
    pub(super) async fn end_forgotten_sessions(&self, entry: &mut Entry) -> Result<()> {
        let array = self.array();
        if let Some(session) = &entry.data_session
            && self.ask_array(|| array.lacks_group_of(&entry.spec.volume, session)).await?
        {
            entry.data_session = None;
        }
        for login @ Login { host, .. } in entry.logins.iter().filter(|it| it.initiator.is_some()) {
            self.end_login(entry, login).await.map_err(|why| {
                Error::Volume(AdminError::Refused(format!(
                    "the LUN keeps its reservation, because an old write of {host} may still be on its way, and its \
                     sessions could not be ended: {why}. Repeat this when that is mended. Or, if the target lists no \
                     session of the disk's former owners, first clear the LUN's reservations"
                )))
            })?;
        }
        Ok(())
    }

    /// For the `disk add` that has made the entry `first`, and may have a write unanswered. If its sessions
    /// cannot be ended, it stays listed for the disk's first owner, or for `disk remove`.
    pub(super) async fn end_adding_sessions(&self, first: &Entry) -> Result<()> {
        for login in first.logins.iter().filter(|it| it.initiator.is_some()) {
            if self.end_login(first, login).await.is_err() {
                return Ok(());
            }
        }
        self.unlist_adding_command(first).await
    }

    /// For the same command, once no write of its own can be on its way.
    pub(super) async fn unlist_adding_command(&self, first: &Entry) -> Result<()> {
        let is_ours = |it: &Disk| it.entry.spec.id == first.spec.id;
        while let Some(disk) = self.find(&first.spec.name).await?.filter(is_ours) {
            let mut entry = disk.entry.clone();
            entry.unlist_adding_command();
            if entry == disk.entry {
                break;
            }
            match self
                .with_retries(|| self.registry.compare_and_swap(disk.revision, &entry))
                .await?
            {
                Err(now) if now.revision != disk.revision => {}
                _ => break,
            }
        }
        Ok(())
    }

    async fn end_login(&self, entry: &Entry, login: &Login) -> std::result::Result<(), String> {
        let Login { host, initiator, lost_portal, .. } = login;
        self.note(format!("the sessions of {host} have yet to end"));
        let initiator = initiator.as_ref().ok_or(UNKNOWN)?;
        let (array, volume) = (self.array(), &entry.spec.volume);
        let end = async {
            array.end_sessions(volume, *host, initiator, lost_portal.as_deref()).await?;
            let Some(session) = entry.data_session_of(*host) else { return Ok(()) };
            array.check_not_hidden(volume, session).await
        };
        end.await.map_err(|error| error.to_string())
    }
}
