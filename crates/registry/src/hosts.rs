//! Hosts' records.

use std::collections::BTreeMap;

use etcd_client::{Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::{DriveId, FlashId, HostId};
use tandem_protocol::recovery::FlashHistory;
use tandem_protocol::{DriveStage, Era, HostInfo, Release, Revision, UnknownFields, domain_key};

use crate::disks::unchanged;
use crate::keys::{decode, encode, reads_of, revision_of};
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

/// When a host's record was last written, and when the host last joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostVersion {
    record: Revision,
    run: Revision,
}

impl std::fmt::Display for HostVersion {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.record.0, self.run.0)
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
            let (old, version) = self.host_record(host).await?;
            let Some(new) = change(old.clone()).filter(|new| Some(new) != old.as_ref()) else {
                return Ok(old);
            };
            if self.swap_host_record(host, version, &new).await?.is_some() {
                return Ok(Some(new));
            }
        }
    }

    /// A host's record, if it has one, and its version.
    pub async fn host_record(&self, host: HostId) -> Result<(Option<HostRecord>, HostVersion)> {
        let reads =
            [self.keys().record(host), self.keys().run(host)].map(|it| TxnOp::get(it, None));
        let mut found = reads_of(&self.transact(Txn::new().and_then(reads)).await?);
        let found = [(); 2].map(|()| found.next().flatten());
        let [record, run] = found
            .each_ref()
            .map(|it| Revision(it.as_ref().map_or(0, |it| it.mod_revision().cast_unsigned())));
        Ok((found[0].as_ref().map(decode).transpose()?, HostVersion { record, run }))
    }

    /// Writes a host's record if the host is still at `version`, and then returns its new version.
    pub async fn swap_host_record(
        &self,
        host: HostId,
        version: HostVersion,
        new: &HostRecord,
    ) -> Result<Option<HostVersion>> {
        let (key, run) = (self.keys().record(host), self.keys().run(host));
        let swap = Txn::new()
            .when([unchanged(&key, version.record), unchanged(&run, version.run)])
            .and_then([TxnOp::put(key, encode(new), None)]);
        let response = self.transact(swap).await?;
        let record = Revision(revision_of(response.header()).cast_unsigned());
        Ok(response.succeeded().then_some(HostVersion { record, ..version }))
    }
}
