//! TLS 1.3's record layer (RFC 8446, section 5), on the caller's buffers.
//!
//! rustls makes the handshake and derives every key. Its own record layer allocates and copies for
//! each record, so the data path does here what kernel TLS would do with the same keys.

mod cipher;

use aws_lc_rs::aead;
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

use self::cipher::{Cipher, NONCE_BYTES, TAG_BYTES};

pub(crate) const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// No record is longer, header included.
pub const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 256;
/// AES-GCM may protect 2^24.5 full records with one key (RFC 8446, section 5.5).
const RECORDS_PER_KEY: u64 = 1 << 23;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const LEGACY_VERSION: [u8; 2] = [3, 3];
/// The only handshake messages that may follow the handshake, since no tickets are issued.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_REQUESTED: &[u8] = &[24, 0, 0, 1, 1];

/// Why a session cannot go on. It must not be used again.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecordError {
    #[error("the peer sent something that is not a TLS record; does only one side use TLS?")]
    Malformed,
    #[error("a TLS record failed authentication")]
    Forged,
    #[error("the peer ended the session with the alert {0:?}")]
    Alert(rustls::AlertDescription),
    #[error("the peer sent an unexpected TLS message of type {0}")]
    Unexpected(u8),
    #[error("cannot derive a TLS key: {0}")]
    Key(#[from] rustls::Error),
}

impl From<RecordError> for std::io::Error {
    fn from(error: RecordError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// The length of the record that begins with `header`, header included.
pub(crate) fn record_bytes(header: &[u8; HEADER_BYTES]) -> Result<usize, RecordError> {
    let len = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    let is_known = (CHANGE_CIPHER_SPEC..=APPLICATION_DATA).contains(&header[0]);
    if is_known && len <= MAX_RECORD_BYTES { Ok(len) } else { Err(RecordError::Malformed) }
}

/// What derives a session's next keys.
pub(crate) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn next_sending(&mut self) -> Result<TrafficKey, rustls::Error> {
        TrafficKey::new(match self {
            Self::Client(schedule) => schedule.update_tx_secret(),
            Self::Server(schedule) => schedule.update_tx_secret(),
        }?)
    }

    fn next_receiving(&mut self) -> Result<TrafficKey, rustls::Error> {
        TrafficKey::new(match self {
            Self::Client(schedule) => schedule.update_rx_secret(),
            Self::Server(schedule) => schedule.update_rx_secret(),
        }?)
    }
}

/// The key of one direction, and how many records it has protected.
struct TrafficKey {
    cipher: Cipher,
    iv: [u8; NONCE_BYTES],
    records: u64,
}

impl TrafficKey {
    fn new((records, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, rustls::Error> {
        let unusable = || rustls::Error::General("the cipher is not supported".into());
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(unusable()),
        };
        let cipher = Cipher::new(algorithm, key.as_ref()).ok_or_else(unusable)?;
        let iv = iv.as_ref().try_into().map_err(|_| unusable())?;
        Ok(Self { cipher, iv, records })
    }

    /// Counts a record, so that no nonce is given out twice.
    fn next_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let mut nonce = self.iv;
        let count = self.records.to_le_bytes();
        nonce.iter_mut().rev().zip(count).for_each(|(byte, count)| *byte ^= count);
        self.records += 1;
        nonce
    }

    fn seal(&mut self, content_type: u8, content: &[u8], out: &mut Vec<u8>) {
        let len = content.len() + size_of_val(&content_type) + TAG_BYTES;
        let [high, low] = u16::try_from(len).expect("the content was cut to size").to_be_bytes();
        let header = [APPLICATION_DATA, LEGACY_VERSION[0], LEGACY_VERSION[1], high, low];
        out.extend_from_slice(&header);
        let nonce = self.next_nonce();
        self.cipher.seal(nonce, &header, content, content_type, out);
    }

    /// Returns the content's type, and the content.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), RecordError> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.next_nonce();
        let padded = self.cipher.open(nonce, header, body).ok_or(RecordError::Forged)?;
        let len = padded.iter().rposition(|byte| *byte != 0).ok_or(RecordError::Malformed)?;
        Ok((padded[len], &padded[..len]))
    }
}

/// A record that has been decrypted where it lay.
pub struct Opened<'a> {
    /// How much of the input it took up.
    pub record_bytes: usize,
    /// What it carried for the application, which may be nothing.
    pub plaintext: &'a [u8],
}

/// A TLS session whose handshake is complete. It does no I/O, and allocates only to change keys.
pub struct Session {
    schedule: KeySchedule,
    sending: TrafficKey,
    receiving: TrafficKey,
    records_per_key: u64,
    update_requested: bool,
}

impl Session {
    pub(crate) fn new(
        secrets: ExtractedSecrets,
        schedule: KeySchedule,
    ) -> Result<Self, RecordError> {
        Ok(Self {
            schedule,
            sending: TrafficKey::new(secrets.tx)?,
            receiving: TrafficKey::new(secrets.rx)?,
            records_per_key: RECORDS_PER_KEY,
            update_requested: false,
        })
    }

    /// Appends `plaintext` to `out` as records, all of which must be sent, in order.
    pub fn seal(&mut self, plaintext: &[u8], out: &mut Vec<u8>) -> Result<(), RecordError> {
        for content in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            if self.update_requested || self.sending.records >= self.records_per_key {
                self.sending.seal(HANDSHAKE, KEY_UPDATE, out);
                self.sending = self.schedule.next_sending()?;
                self.update_requested = false;
            }
            self.sending.seal(APPLICATION_DATA, content, out);
        }
        Ok(())
    }

    /// Decrypts the record at the start of `input`, or returns `None` if it is not all there yet.
    pub fn open<'a>(&mut self, input: &'a mut [u8]) -> Result<Option<Opened<'a>>, RecordError> {
        let Some(header) = input.first_chunk() else { return Ok(None) };
        let record_bytes = record_bytes(header)?;
        let Some(record) = input.get_mut(..record_bytes) else { return Ok(None) };
        let plaintext = match self.receiving.open(record)? {
            (APPLICATION_DATA, content) => content,
            (HANDSHAKE, update @ (KEY_UPDATE | KEY_UPDATE_REQUESTED)) => {
                self.update_requested |= update == KEY_UPDATE_REQUESTED;
                self.receiving = self.schedule.next_receiving()?;
                &[]
            }
            (ALERT, &[_level, description]) => return Err(RecordError::Alert(description.into())),
            (content_type, _) => return Err(RecordError::Unexpected(content_type)),
        };
        Ok(Some(Opened { record_bytes, plaintext }))
    }
}

#[cfg(test)]
mod tests;
