//! The iSCSI sessions of a disk's former owners, which must end before its LUN loses its reservation.

use tandem_log::HostId;
use tandem_protocol::{Entry, Login};
use tandem_registry::Disk;

use super::Operator;
use crate::Error;
use crate::error::Result;

impl Operator {
    /// Takes the operator's word that the target has no session of `host` to this disk's LUN. For the
    /// disk's owner, that counts only for portals that have been taken away.
    pub async fn vouch(&self, name: &str, host: HostId) -> Result<()> {
        self.client(host).await?;
        loop {
            let Disk { mut entry, revision } = self.disk(name).await?;
            let listed: Vec<_> =
                entry.logins.iter().filter(|it| it.host == host).cloned().collect();
            if listed.is_empty() {
                return Ok(());
            }
            if let Some(reason) = entry.why_stopped() {
                return Err(Error::Stopped { name: name.into(), reason });
            }
            if !listed.iter().any(|it| entry.is_former(it)) {
                return Err(Error::StillOwner { name: name.into(), host });
            }
            listed.iter().for_each(|login| entry.unlist_login(login));
            let swap = self.with_retries(|| self.registry.compare_and_swap(revision, &entry));
            if swap.await?.is_ok() {
                return Ok(());
            }
        }
    }

    /// Ends the sessions of every host that the entry of a disk at rest still lists.
    pub(super) async fn end_listed_sessions(&self, entry: &Entry) -> Result<()> {
        let name = &entry.spec.name;
        for login @ Login { host, initiator, lost_portal, .. } in entry.logins.iter() {
            self.note(format!("the sessions of {host} have yet to end"));
            let why = match initiator {
                Some(initiator) => {
                    let (volume, portal) = (&entry.spec.volume, lost_portal.as_deref());
                    match self.array().end_sessions(volume, *host, initiator, portal).await {
                        Ok(()) => continue,
                        Err(error) => error.to_string(),
                    }
                }
                None => "it ran 0.3.0, whose sessions no other machine can end".into(),
            };
            // The host may have ended them itself meanwhile.
            if self.disk(name).await?.entry.logins.iter().any(|it| it == login) {
                return Err(Error::SessionsRemain { name: name.clone(), host: *host, why });
            }
        }
        Ok(())
    }
}
