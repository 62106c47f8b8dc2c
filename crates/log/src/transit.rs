//! A record on its way to a mirror, where the thread that receives it need not be the one that stores it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::record::{BadRecord, Record};

/// What should be a record. It is encoded as its bytes alone, so no peer can claim that it is verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct InTransit {
    bytes: Bytes,
    #[serde(skip)]
    is_verified: bool,
}

impl From<Bytes> for InTransit {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, is_verified: false }
    }
}

impl InTransit {
    /// Its bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Its bytes, for a message that carries those apart from the rest.
    pub fn bytes_mut(&mut self) -> &mut Bytes {
        self.is_verified = false;
        &mut self.bytes
    }

    /// Verifies it now, while its bytes are in this core's cache, so that [`Self::into_record`] need not.
    pub fn verify(&mut self) {
        self.is_verified = Record::parse(&self.bytes).is_ok();
    }

    /// The same as [`Record::parse`].
    pub fn into_record(self) -> Result<Record, BadRecord> {
        match self.is_verified {
            true => Ok(Record::parse_again(self.bytes)),
            false => Record::parse(&self.bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Header, Kind, RecordMeta};
    use crate::{DiskId, Epoch, Sector, Seq};

    #[test]
    fn verifying_early_changes_no_outcome_even_if_the_bytes_are_replaced() {
        let meta = RecordMeta::new(Seq(7), Kind::Data, Sector(0)..Sector(1), 512);
        let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(7), meta };
        let sound = Record::new(header, &[1; 512]).bytes();
        let damaged = Bytes::from([&sound[..1023], &[2]].concat());
        let verified = |bytes: &Bytes| {
            let mut record = InTransit::from(bytes.clone());
            record.verify();
            record
        };
        let padded = Bytes::from([&sound[..], &[3; 512]].concat());
        assert_eq!(verified(&padded).into_record().unwrap().bytes(), sound);
        assert_eq!(verified(&damaged).into_record().err(), Some(BadRecord::Checksum));
        let mut replaced = verified(&sound);
        *replaced.bytes_mut() = damaged;
        assert_eq!(replaced.into_record().err(), Some(BadRecord::Checksum));
    }
}
