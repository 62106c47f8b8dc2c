//! What is kept where. Values are JSON, so that `etcdctl get --prefix` explains a cluster.
//!
//! ```text
//! cluster/ids/ID        empty; a host uses no etcd that lacks the id on its flash
//! cluster/admission     the era whose entries may change, or why none may
//! last-recovery         the era of the last recovery that began
//! fencing/ID/NAME       the initiator name of a command that may have a write of this disk's fence on its way
//! last-batch            empty; written with each batch of entries
//! format                the format that hosts may write; the first if there is no key
//! raft-index            an index that etcd's log has reached, which a restored member lacks
//! revoked-keys          the revocation list, in PEM
//! disks/ID              the entry, or a removed disk's tombstone
//! removed/ID            a tombstone that has been moved from there
//! removals/ID           empty; there while a tombstone waits for that
//! names/NAME            ID; made and removed with the entry
//! volumes/PLACE         NAME; likewise, so that no volume serves two disks
//! volume-ids/IDENTITY   NAME; likewise, however the volume's address is spelled
//! roles/HOST/ID         empty; there whenever the entry concerns HOST, and for a while after
//! groups/GROUP/ID       empty; there whenever the disk is in GROUP, and for a while after
//! guests/GROUP/ID       empty; there whenever the disk names GROUP's guest, and for a while after
//! index/KIND/LABEL/ID   empty; there for each name, volume and serial number that the disk has had
//! index/complete        empty; there once the index has every entry
//! fleet/records/HOST    the host's record
//! fleet/live/HOST       the host's present run; under its lease
//! runs/HOST             the run that joined last, which alone may change entries for HOST
//! replaced/HOST         the run that it took the name from
//! ```

use etcd_client::{KeyValue, ResponseHeader, TxnOpResponse, TxnResponse};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tandem_log::{ClusterId, DiskId, HostId};
use tandem_protocol::{Volume, VolumeId};

use crate::{Error, Result};

pub(crate) struct Keys {
    pub prefix: String,
}

impl Keys {
    pub fn cluster(&self) -> String {
        format!("{}/cluster/", self.prefix)
    }

    pub fn cluster_id(&self, cluster: ClusterId) -> String {
        format!("{}ids/{cluster}", self.cluster())
    }

    pub fn admission(&self) -> String {
        format!("{}admission", self.cluster())
    }

    pub fn last_recovery(&self) -> String {
        format!("{}/last-recovery", self.prefix)
    }

    pub fn last_batch(&self) -> String {
        format!("{}/last-batch", self.prefix)
    }

    pub fn raft_index(&self) -> String {
        format!("{}/raft-index", self.prefix)
    }

    pub fn format(&self) -> String {
        format!("{}/format", self.prefix)
    }

    pub fn revocations(&self) -> String {
        format!("{}/revoked-keys", self.prefix)
    }

    pub fn disks(&self) -> String {
        format!("{}/disks/", self.prefix)
    }

    pub fn disk(&self, disk: DiskId) -> String {
        format!("{}{disk}", self.disks())
    }

    pub fn moved_tombstones(&self) -> String {
        format!("{}/removed/", self.prefix)
    }

    pub fn moved_tombstone(&self, disk: DiskId) -> String {
        format!("{}{disk}", self.moved_tombstones())
    }

    pub fn unmoved_tombstones(&self) -> String {
        format!("{}/removals/", self.prefix)
    }

    pub fn unmoved_tombstone(&self, disk: DiskId) -> String {
        format!("{}{disk}", self.unmoved_tombstones())
    }

    pub fn name(&self, name: &str) -> String {
        format!("{}/names/{name}", self.prefix)
    }

    pub fn volume(&self, volume: &Volume) -> String {
        format!("{}/volumes/{}", self.prefix, volume.place())
    }

    pub fn volume_id(&self, identity: &VolumeId) -> String {
        format!("{}/volume-ids/{identity}", self.prefix)
    }

    pub fn roles(&self, host: HostId) -> String {
        format!("{}/roles/{host}/", self.prefix)
    }

    pub fn role(&self, host: HostId, disk: DiskId) -> String {
        format!("{}{disk}", self.roles(host))
    }

    pub fn group(&self, group: &str) -> String {
        format!("{}/groups/{group}/", self.prefix)
    }

    pub fn membership(&self, group: &str, disk: DiskId) -> String {
        format!("{}{disk}", self.group(group))
    }

    pub fn guest(&self, group: &str) -> String {
        format!("{}/guests/{group}/", self.prefix)
    }

    pub fn disk_of_guest(&self, group: &str, disk: DiskId) -> String {
        format!("{}{disk}", self.guest(group))
    }

    pub fn index(&self, path: &str) -> String {
        format!("{}/index/{path}", self.prefix)
    }

    pub fn fleet(&self) -> String {
        format!("{}/fleet/", self.prefix)
    }

    pub fn records(&self) -> String {
        format!("{}records/", self.fleet())
    }

    pub fn record(&self, host: HostId) -> String {
        format!("{}{host}", self.records())
    }

    pub fn run(&self, host: HostId) -> String {
        format!("{}/runs/{host}", self.prefix)
    }

    pub fn replaced_run(&self, host: HostId) -> String {
        format!("{}/replaced/{host}", self.prefix)
    }

    pub fn leases(&self) -> String {
        format!("{}live/", self.fleet())
    }

    pub fn live(&self, host: HostId) -> String {
        format!("{}{host}", self.leases())
    }
}

fn last_part(pair: &KeyValue) -> Option<&str> {
    pair.key_str().ok()?.rsplit('/').next()
}

/// The disk that a key ends in.
pub(crate) fn disk_of(pair: &KeyValue) -> Option<DiskId> {
    u64::from_str_radix(last_part(pair)?, 16).ok().map(DiskId)
}

/// The id in a key under `cluster/ids/`.
pub(crate) fn cluster_of(pair: &KeyValue) -> Option<ClusterId> {
    u64::from_str_radix(last_part(pair)?, 16).ok().map(ClusterId)
}

/// The host that a key under `fleet/` is about.
pub(crate) fn host_of(pair: &KeyValue) -> Option<HostId> {
    last_part(pair)?.parse().ok()
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every key in an entry or a record is a string")
}

pub(crate) fn decode<T: DeserializeOwned>(pair: &KeyValue) -> Result<T> {
    serde_json::from_slice(pair.value()).map_err(|cause| Error::Unreadable {
        key: String::from_utf8_lossy(pair.key()).into_owned(),
        cause: cause.to_string(),
    })
}

/// The store's revision when it gave an answer.
pub(crate) fn revision_of(header: Option<&ResponseHeader>) -> i64 {
    header.map_or(0, ResponseHeader::revision)
}

/// What each read of a single key in a transaction found, in order.
pub(crate) fn reads_of(response: &TxnResponse) -> impl Iterator<Item = Option<KeyValue>> + use<> {
    response.op_responses().into_iter().filter_map(|op| match op {
        TxnOpResponse::Get(mut found) => Some(found.take_kvs().pop()),
        _ => None,
    })
}

/// The same for reads that were made in twos, of which at most one finds something.
pub(crate) fn paired_reads_of(
    response: &TxnResponse,
) -> impl Iterator<Item = Option<KeyValue>> + use<> {
    let mut reads = reads_of(response);
    std::iter::from_fn(move || Some(reads.next()?.or(reads.next()?)))
}
