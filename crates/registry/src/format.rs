//! The cluster's format, which rises only when every host can read the next.
//!
//! Raising it is conditional on every host's record, and a host's joining is conditional on the
//! format. So whichever of an operator and an older daemon comes second is refused.

use etcd_client::{Compare, CompareOp, KeyValue, Txn, TxnOp};
use tandem_protocol::{FIRST_FORMAT, FORMATS, Revision};

use crate::disks::unchanged;
use crate::keys::{decode, encode};
use crate::{Error, Fleet, Registry, Result};

/// The cluster's format and its hosts, as they were together.
#[derive(Clone, Debug)]
pub struct FormatSurvey {
    /// What hosts may write.
    pub format: u16,
    /// Every host that has ever joined.
    pub fleet: Fleet,
    format_revision: Revision,
    fleet_read_at: i64,
}

pub(crate) fn format_in(pair: Option<&KeyValue>) -> Result<u16> {
    Ok(pair.map(decode).transpose()?.unwrap_or(FIRST_FORMAT))
}

impl Registry {
    /// Reads the cluster's format.
    pub async fn format(&self) -> Result<u16> {
        format_in(self.read(self.keys().format(), None).await?.kvs().first())
    }

    /// Fails if the cluster's format is too old for this release to change anything.
    pub async fn check_format(&self) -> Result<()> {
        let format = self.format().await?;
        if format < FORMATS.oldest { Err(Error::OldFormat(format)) } else { Ok(()) }
    }

    /// Reports the cluster's format on each new connection and after each change, for as long as
    /// this is polled.
    pub async fn follow_format(&self, report: impl Fn(u16)) {
        self.follow_key(self.keys().format(), async || self.format().await.map(&report)).await;
    }

    /// Reads the cluster's format, and what each host can read.
    pub async fn survey_format(&self) -> Result<FormatSurvey> {
        let found = self.read(self.keys().format(), None).await?.take_kvs().pop();
        let format_revision =
            Revision(found.as_ref().map_or(0, |it| it.mod_revision().cast_unsigned()));
        let (fleet, fleet_read_at) = self.fleet_and_revision().await?;
        Ok(FormatSurvey {
            format: format_in(found.as_ref())?,
            fleet,
            format_revision,
            fleet_read_at,
        })
    }

    /// Sets the format, unless it has changed since `seen`, or any host has joined or changed its record. Returns whether it did.
    pub async fn raise_format(&self, to: u16, seen: &FormatSurvey) -> Result<bool> {
        let (key, era) = (self.keys().format(), self.cluster().await?.era()?);
        let is_fleet_as_seen =
            Compare::mod_revision(self.keys().fleet(), CompareOp::Less, seen.fleet_read_at + 1)
                .with_prefix();
        let raise = Txn::new()
            .when([unchanged(&key, seen.format_revision), is_fleet_as_seen, self.is_open_in(era)])
            .and_then([TxnOp::put(key, encode(&to), None)]);
        Ok(self.transact(raise).await?.succeeded())
    }
}
