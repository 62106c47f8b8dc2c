//! The state that the caller of an operation saw.
//!
//! A request that a stalled host finds late has the same bytes as a new one, unless it names that state. Whatever
//! its caller has had done since then has changed the version, so the late copy fails.

use std::collections::BTreeMap;

use tandem_log::HostId;
use tandem_protocol::{Entry, Revision};

use super::Operator;
use crate::Error;
use crate::api::digest_of_uri;
use crate::error::Result;

/// The version of a disk that does not exist, or of a host that has never joined.
const ABSENT: &str = "none";
/// Stands between the versions of several disks.
const SEPARATOR: &str = ".";

/// What a command is about.
#[derive(Clone, Debug)]
pub enum Subject {
    /// The disks of these names.
    Disks(Vec<String>),
    /// A host, with its drives.
    Host(HostId),
}

/// What the caller of the present operation saw.
#[derive(Default)]
pub(super) struct Seen {
    pub is_stated: bool,
    /// The versions of the disks that the operation has yet to read.
    disks: BTreeMap<String, String>,
    host: Option<String>,
}

/// It leaves out whatever destage and takeovers change, so it moves only with a command or a migration.
fn version_of_disk(entry: Option<&Entry>) -> String {
    entry.map_or(ABSENT.into(), |it| {
        let counts =
            (it.decisions, it.generation, it.settings_version, it.last_resize, it.last_set);
        digest_of_uri(&serde_json::json!([it.spec.id.to_string(), counts]).to_string())[..32].into()
    })
}

/// The version of a host whose record was last written at `revision`.
pub(crate) fn version_of_host(revision: Option<Revision>) -> String {
    revision.map_or(ABSENT.into(), |it| it.0.to_string())
}

impl Operator {
    /// The present version of `subject`, which a request of the admin API names.
    pub async fn version_of(&self, subject: &Subject) -> Result<String> {
        match subject {
            Subject::Disks(names) => {
                let mut versions = Vec::new();
                for name in names {
                    let disk = self.with_retries(|| self.registry.find(name)).await?;
                    versions.push(version_of_disk(disk.as_ref().map(|it| &it.entry)));
                }
                Ok(versions.join(SEPARATOR))
            }
            Subject::Host(host) => {
                let found = self.with_retries(|| self.registry.host_record(*host)).await?;
                Ok(version_of_host(found.map(|(_, revision)| revision)))
            }
        }
    }

    /// Holds the present operation to the `version` of `subject` that its caller saw.
    pub(crate) async fn hold_to(&self, subject: &Subject, version: Option<&str>) -> Result<()> {
        let Some(version) = version else {
            return if self.has_fourth_format().await? {
                Err(Error::VersionNeeded)
            } else {
                Ok(())
            };
        };
        let mut seen = Seen { is_stated: true, ..Seen::default() };
        match subject {
            Subject::Disks(names) => {
                // A disk for which the caller gives no version gets one that matches nothing.
                let versions = version.split(SEPARATOR).chain(std::iter::repeat(""));
                seen.disks = names.iter().cloned().zip(versions.map(String::from)).collect();
            }
            Subject::Host(_) => seen.host = Some(version.into()),
        }
        self.seen.replace(seen);
        match subject {
            Subject::Disks(_) => Ok(()),
            Subject::Host(host) => self.require_host_as_seen(*host).await,
        }
    }

    /// Fails if this is the operation's first read of a disk, and its caller saw something else.
    pub(super) fn require_disk_as_seen(&self, name: &str, now: Option<&Entry>) -> Result<()> {
        let mut seen = self.seen.borrow_mut();
        if seen.disks.get(name).is_some_and(|it| *it != version_of_disk(now)) {
            return Err(Error::Changed(name.into()));
        }
        seen.disks.remove(name);
        Ok(())
    }

    /// The version of the host that the caller saw, if it has named one.
    pub(super) fn seen_host_version(&self) -> Option<String> {
        self.seen.borrow().host.clone()
    }

    /// Fails if the host's record has been written since the caller looked.
    pub(super) async fn require_host_as_seen(&self, host: HostId) -> Result<()> {
        match self.seen_host_version() {
            Some(seen) if seen != self.version_of(&Subject::Host(host)).await? => {
                self.yield_to_rival(host)
            }
            _ => Ok(()),
        }
    }
}
