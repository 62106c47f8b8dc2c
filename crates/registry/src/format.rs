//! The cluster's format, which rises only when every host can read the next.
//!
//! Raising it is conditional on every host's record, and a host's joining is conditional on the
//! format. So whichever of an operator and an older daemon comes second is refused.

use etcd_client::{KeyValue, Txn, TxnOp};
use tandem_protocol::{FIRST_FORMAT, Revision};

use crate::disks::unchanged;
use crate::keys::{decode, encode};
use crate::{Fleet, Registry, Result};

/// The cluster's format and its hosts, as they were together.
#[derive(Clone, Debug)]
pub struct FormatState {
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

    /// Reports the cluster's format on each new connection and after each change, for as long as
    /// this is polled.
    pub async fn follow_format(&self, report: impl Fn(u16)) {
        self.follow_key(self.keys().format(), async || self.format().await.map(&report)).await;
    }

    /// Reads the cluster's format, and what each host can read.
    pub async fn format_state(&self) -> Result<FormatState> {
        let found = self.read(self.keys().format(), None).await?.take_kvs().pop();
        let format_revision =
            Revision(found.as_ref().map_or(0, |it| it.mod_revision().cast_unsigned()));
        let (fleet, fleet_read_at) = self.fleet_and_revision().await?;
        Ok(FormatState {
            format: format_in(found.as_ref())?,
            fleet,
            format_revision,
            fleet_read_at,
        })
    }

    /// Sets the format, unless it or any host's record has changed since `seen`. Returns whether it did.
    pub async fn raise_format(&self, to: u16, seen: &FormatState) -> Result<bool> {
        let (key, era) = (self.keys().format(), self.cluster().await?.era()?);
        let no_record_is_newer = self.has_no_record_newer_than(seen.fleet_read_at);
        let raise = Txn::new()
            .when([unchanged(&key, seen.format_revision), no_record_is_newer, self.is_open_in(era)])
            .and_then([TxnOp::put(key, encode(&to), None)]);
        Ok(self.transact(raise).await?.succeeded())
    }
}
