//! Hosts' records.

use std::collections::BTreeMap;

use etcd_client::{Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::{DriveId, FlashId, HostId};
use tandem_protocol::recovery::FlashHistory;
use tandem_protocol::{DriveStage, Era, HostInfo, Release, Revision, UnknownFields, domain_key};

use crate::disks::unchanged;
use crate::keys::{decode, encode};
use crate::{Registry, Result};

/// What a host said of itself when it last started, and what the operator has said of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRecord {
    /// Its fault domain. The new name keeps version 0.2.0 from changing the record, and dropping
    /// what it does not know.
    #[serde(rename = "fault_domain", alias = "domain")]
    pub domain: String,
    /// The flash that it last started with.
    pub flash: FlashId,
    /// Every flash device that it has started with. Version 0.2.0 did not keep this.
    #[serde(default)]
    pub flashes: Vec<FlashId>,
    /// The size of its flash's sectors, which all hosts must share. Version 0.3.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flash_sector_size: Option<u64>,
    /// Where other hosts reach it.
    pub peer: String,
    /// Where operators reach it.
    pub admin: String,
    /// What it runs. Version 0.2.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<Release>,
    /// The operator is emptying it.
    pub evacuating: bool,
    /// Flash that the operator has declared gone for good.
    pub retired: Vec<FlashId>,
    /// The registry's position when that last happened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_at: Option<(Era, Revision)>,
    /// The disks that `tandem host failover` has set out to take from it since it last started.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_over: Vec<String>,
    /// The drives of the last flash in which it had several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<DriveRecord>,
    /// What a later release has added.
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

/// How far one of a host's drives has got in leaving it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct DriveRecord {
    pub flash: FlashId,
    pub id: DriveId,
    pub stage: DriveStage,
}

impl HostRecord {
    /// What it says of the drives of one flash.
    pub fn drive_stages(&self, flash: FlashId) -> Vec<(DriveId, DriveStage)> {
        self.drives.iter().filter(|it| it.flash == flash).map(|it| (it.id, it.stage)).collect()
    }

    /// The record with the stages of a roster, unless it has none or the host has other flash by now.
    /// No stage falls.
    pub fn with_drive_stages(self, flash: FlashId, stages: &[(DriveId, DriveStage)]) -> Self {
        if stages.is_empty() || flash != self.flash {
            return self;
        }
        let known = BTreeMap::from_iter(self.drive_stages(flash));
        let raised = |&(id, stage): &(DriveId, DriveStage)| DriveRecord {
            flash,
            id,
            stage: known.get(&id).map_or(stage, |it| stage.max(*it)),
        };
        let unlisted = self.drives.iter().filter(|it| stages.iter().all(|(id, _)| *id != it.id));
        // A roster forgets only drives that were removed long ago.
        let kept = unlisted.filter(|it| it.flash == flash && it.stage < DriveStage::Removed);
        Self { drives: stages.iter().map(raised).chain(kept.copied()).collect(), ..self }
    }

    /// Whether the flash that it last started with is retired.
    pub fn is_retired(&self) -> bool {
        self.retired.contains(&self.flash)
    }

    /// What it says of the host's flash devices.
    pub fn history(&self) -> FlashHistory {
        FlashHistory {
            flashes: self.flashes.iter().chain([&self.flash]).copied().collect(),
            retired: self.retired.iter().copied().collect(),
            retired_at: self.retired_at,
        }
    }

    /// The record with what a recovery has learned of the host's flash devices.
    pub fn with_history(self, learned: &FlashHistory) -> Self {
        let mut history = self.history();
        history.merge(learned);
        let FlashHistory { flashes, retired, retired_at } = history;
        Self {
            flashes: Vec::from_iter(flashes),
            retired: Vec::from_iter(retired),
            retired_at,
            ..self
        }
    }

    /// The record after a start that `fresh` describes.
    pub(crate) fn restarted_as(self, fresh: &Self) -> Self {
        // The replacement of a retired host starts in service.
        let evacuating = self.evacuating && !self.is_retired();
        let mut flashes = if self.flashes.is_empty() { vec![self.flash] } else { self.flashes };
        flashes.retain(|flash| !fresh.flashes.contains(flash));
        flashes.extend(&fresh.flashes);
        Self {
            evacuating,
            flashes,
            retired: self.retired,
            retired_at: self.retired_at,
            drives: self.drives,
            unknown: self.unknown,
            ..fresh.clone()
        }
    }
}

/// A host that has joined at some time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its record.
    pub record: HostRecord,
    /// Whether it has renewed its lease in the last few seconds.
    pub live: bool,
}

/// Every host that has ever joined.
pub type Fleet = BTreeMap<HostId, Member>;

impl Member {
    /// What the protocol needs to know of it.
    pub fn info(&self, host: HostId) -> HostInfo {
        let HostRecord { domain, flash, evacuating, retired, .. } = self.record.clone();
        HostInfo { host, domain: domain_key(&domain), flash, live: self.live, evacuating, retired }
    }
}

impl Registry {
    /// Replaces a host's record by what `change` makes of it, atomically. `change` may run several
    /// times, and returns `None` to leave things alone. Returns the record as it then is.
    pub async fn update_host(
        &self,
        host: HostId,
        change: impl Fn(Option<HostRecord>) -> Option<HostRecord>,
    ) -> Result<Option<HostRecord>> {
        loop {
            let (old, revision) = self.host_record(host).await?.unzip();
            let Some(new) = change(old.clone()).filter(|new| Some(new) != old.as_ref()) else {
                return Ok(old);
            };
            if self.swap_host_record(host, revision.unwrap_or(Revision(0)), &new).await? {
                return Ok(Some(new));
            }
        }
    }

    /// A host's record, and the revision at which it was last written.
    pub async fn host_record(&self, host: HostId) -> Result<Option<(HostRecord, Revision)>> {
        let found = self.read(&*self.keys().record(host), None).await?.take_kvs().pop();
        found.map(|it| Ok((decode(&it)?, Revision(it.mod_revision().cast_unsigned())))).transpose()
    }

    /// Writes a host's record, unless it has been written since `revision`. Returns whether it did.
    pub async fn swap_host_record(
        &self,
        host: HostId,
        revision: Revision,
        new: &HostRecord,
    ) -> Result<bool> {
        let key = self.keys().record(host);
        let put = TxnOp::put(&*key, encode(new), None);
        let swap = Txn::new().when([unchanged(&key, revision)]).and_then([put]);
        Ok(self.transact(swap).await?.succeeded())
    }
}
