//! The handshake that leads to a [`Session`].
//!
//! It reads exactly one record at a time, so whatever follows the handshake is still in the socket.

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::records::{HEADER_BYTES, KeySchedule, record_bytes};
use crate::{Certificate, Credentials, Role, Session, Stream};

/// The most that a peer may send in a handshake, which usually takes under 2 KiB.
const MAX_HANDSHAKE_BYTES: usize = 64 << 10;

impl Session {
    /// Makes a handshake that only `peer` can complete, and returns its certificate.
    pub async fn connect(
        stream: &mut impl Stream,
        credentials: &Credentials,
        peer: Role,
    ) -> io::Result<(Self, Certificate)> {
        let mut config = Arc::unwrap_or_clone(credentials.client_config());
        config.enable_secret_extraction = true;
        let name = peer.server_name().map_err(io::Error::other)?;
        let mut tls = UnbufferedClientConnection::new(config.into(), name).map_err(refusal)?;
        drive(stream, |input, output| step(tls.process_tls_records(input), output)).await?;
        let certificate = credentials.admit(&tls)?;
        let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(refusal)?;
        Ok((Self::new(secrets, KeySchedule::Client(schedule))?, certificate))
    }

    /// Makes a handshake with a caller, and returns its certificate.
    pub async fn accept(
        stream: &mut impl Stream,
        credentials: &Credentials,
    ) -> io::Result<(Self, Certificate)> {
        let mut config = Arc::unwrap_or_clone(credentials.server_config());
        config.enable_secret_extraction = true;
        let mut tls = UnbufferedServerConnection::new(config.into()).map_err(refusal)?;
        drive(stream, |input, output| step(tls.process_tls_records(input), output)).await?;
        let certificate = credentials.admit(&tls)?;
        // This refuses a handshake that is not complete.
        let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(refusal)?;
        Ok((Self::new(secrets, KeySchedule::Server(schedule))?, certificate))
    }

    /// Reads one record and no more, and returns its plaintext.
    pub async fn read_record(&mut self, stream: &mut impl Stream) -> io::Result<Vec<u8>> {
        let mut record = Vec::new();
        append_record(stream, &mut record).await?;
        Ok(self.open(&mut record)?.expect("a whole record was read").plaintext.to_vec())
    }
}

/// What rustls needs next.
enum Need {
    AnotherStep,
    Record,
    Nothing,
}

/// How many bytes of input a step has used up, and what follows.
type Progress = (usize, io::Result<Need>);

async fn drive(
    stream: &mut impl Stream,
    mut step: impl FnMut(&mut [u8], &mut Vec<u8>) -> Progress,
) -> io::Result<()> {
    let (mut input, mut output, mut received) = (Vec::new(), Vec::new(), 0);
    loop {
        let (used, need) = step(&mut input, &mut output);
        input.drain(..used);
        match need {
            Ok(Need::AnotherStep) => {}
            Ok(Need::Record) if received > MAX_HANDSHAKE_BYTES => {
                return Err(refusal("the TLS handshake is too long"));
            }
            Ok(Need::Record) => {
                stream.write_all(&std::mem::take(&mut output)).await?;
                received += append_record(stream, &mut input).await?;
            }
            Ok(Need::Nothing) => return stream.write_all(&output).await,
            Err(error) => {
                // One more step yields the alert that tells the peer why, if it is still listening.
                let _ = step(&mut input, &mut output);
                let _ = stream.write_all(&output).await;
                return Err(error);
            }
        }
    }
}

fn step<Side>(status: UnbufferedStatus<'_, '_, Side>, output: &mut Vec<u8>) -> Progress {
    let need = match status.state {
        Ok(ConnectionState::EncodeTlsData(mut data)) => {
            let start = output.len();
            loop {
                match data.encode(&mut output[start..]) {
                    Err(EncodeError::InsufficientSize(needed)) => {
                        output.resize(start + needed.required_size, 0);
                    }
                    result => break result.map(|_| Need::AnotherStep).map_err(refusal),
                }
            }
        }
        Ok(ConnectionState::TransmitTlsData(data)) => {
            data.done();
            Ok(Need::AnotherStep)
        }
        Ok(ConnectionState::BlockedHandshake) => Ok(Need::Record),
        Ok(ConnectionState::WriteTraffic(_)) => Ok(Need::Nothing),
        Ok(_) => Err(refusal("the peer broke off the TLS handshake")),
        Err(error) => Err(refusal(error)),
    };
    (status.discard, need)
}

/// Returns the record's length.
async fn append_record(stream: &mut impl Stream, input: &mut Vec<u8>) -> io::Result<usize> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let (start, len) = (input.len(), record_bytes(&header)?);
    input.extend_from_slice(&header);
    input.resize(start + len, 0);
    stream.read_exact(&mut input[start + HEADER_BYTES..]).await?;
    Ok(len)
}

fn refusal(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
