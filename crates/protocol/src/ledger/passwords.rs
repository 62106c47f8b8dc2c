//! Keeping volumes' passwords off flash: encrypting them in records, and erasing the frames that have
//! one in the clear. It does no I/O itself. See journal/passwords-on-flash.md.

use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::DiskId;

use super::LedgerRecord;
use crate::entry::password::clear_password;

/// The most that is erased before one frame, which waits for that.
const ERASE_BYTES: u64 = 64 << 10;
/// How a record spells the start of a URI that may have a password.
const URI_FIELD: &str = r#""uri":"iscsi://"#;

/// Encrypts under a key that is not on the host's flash.
pub trait PasswordCipher: Send + Sync {
    /// The result is URL-safe Base64, of 23 characters or more.
    fn encrypt(&self, disk: DiskId, password: &str) -> String;

    /// `None` unless this key has made `ciphertext`, for this disk.
    fn decrypt(&self, disk: DiskId, ciphertext: &str) -> Option<String>;
}

impl LedgerRecord {
    /// The record as it is stored, if that differs.
    pub(super) fn encrypted(&self, cipher: &dyn PasswordCipher) -> Option<Self> {
        let spec = &self.entry.spec;
        let ciphertext = cipher.encrypt(spec.id, clear_password(&spec.volume.uri)?);
        let mut stored = self.clone();
        stored.entry.spec.volume = spec.volume.with_encrypted_password(&ciphertext);
        Some(stored)
    }

    /// Returns false if the password stays encrypted, since another key has made it.
    pub(super) fn decrypt(&mut self, cipher: &dyn PasswordCipher) -> bool {
        let spec = &mut self.entry.spec;
        let Some(ciphertext) = spec.volume.encrypted_password() else { return true };
        let password = cipher.decrypt(spec.id, ciphertext);
        password.map(|it| spec.volume = spec.volume.with_password(&it)).is_some()
    }

    /// Whether it should take the place of `known` in the ledger. That includes the same version, if only
    /// this has its password.
    pub(super) fn improves_on(&self, known: &Self) -> bool {
        let lacks_password = |it: &Self| it.entry.spec.volume.encrypted_password().is_some();
        (self.position(), !lacks_password(self)) > (known.position(), !lacks_password(known))
    }
}

/// Whether some bytes of a ledger may have a password in the clear. They need not be whole frames, so a URI
/// that is cut short counts as having one.
fn may_have_clear_password(bytes: &[u8]) -> bool {
    memchr::memmem::find_iter(bytes, URI_FIELD).any(|at| {
        let value = serde_json::Deserializer::from_slice(&bytes[at + r#""uri":"#.len()..]);
        let uri = value.into_iter::<String>().next().and_then(Result::ok);
        uri.is_none_or(|it| clear_password(&it).is_some())
    })
}

/// The parts of one drive's ledger that may have a password in the clear.
#[derive(Clone, Default)]
pub(super) struct Exposed {
    ranges: RangeSet<u64>,
    /// Some have been erased, and with them the earlier snapshot that a start could fall back on.
    owes_snapshot: bool,
}

/// What the next frame does for an erasure.
pub(super) enum ErasureStep {
    /// These bytes are overwritten with zeros first.
    Erase(Range<u64>),
    /// It is a snapshot, so that the frames before it are no longer needed.
    Snapshot,
}

impl Exposed {
    /// Remains of frames cannot be decoded, so one password makes all that was ever written suspect.
    pub fn in_region(region: &[u8]) -> Self {
        let mut exposed = Self::default();
        if may_have_clear_password(region) {
            let zeros = vec![0; ERASE_BYTES as usize];
            let blocks = (0..).step_by(zeros.len()).zip(region.chunks(zeros.len()));
            let written = blocks.filter(|(_, block)| **block != zeros[..block.len()]);
            exposed.ranges.extend(written.map(|(at, block)| at..at + block.len() as u64));
        }
        exposed
    }

    /// Notes a frame that is written to `place` without encryption.
    pub fn note(&mut self, place: Range<u64>, frame: &[u8]) {
        if may_have_clear_password(frame) {
            self.ranges.insert(place);
        }
    }

    pub fn is_erased(&self) -> bool {
        self.ranges.is_empty() && !self.owes_snapshot
    }

    /// The next step, which counts as taken. It erases nothing in `needed`.
    pub fn next_step(&mut self, needed: Range<u64>) -> Option<ErasureStep> {
        (!self.is_erased()).then_some(())?;
        let mut spare = self.ranges.clone();
        spare.remove(needed);
        // From the end, so that a start in between still finds the beginning of a URI.
        let piece = spare.last().map(|it| it.start.max(it.end.saturating_sub(ERASE_BYTES))..it.end);
        self.owes_snapshot = piece.is_some();
        piece.iter().for_each(|it| self.ranges.remove(it.clone()));
        Some(piece.map_or(ErasureStep::Snapshot, ErasureStep::Erase))
    }
}

#[cfg(test)]
mod tests;
