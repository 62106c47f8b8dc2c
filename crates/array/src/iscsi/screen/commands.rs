//! Passes libiscsi's PDUs on to the target, and puts the answers to the target's pings between them.

use std::sync::atomic::Ordering::Relaxed;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;

use super::{DIGEST_BYTES, HEADER_BYTES, TRANSFER_TAG, Terms, digest};
use crate::scsi::{Fault, field};

const IMMEDIATE: u8 = 0x40;
const FINAL: u8 = 0x80;
const LOGIN_REQUEST: u8 = 0x03;
const DATA_OUT: u8 = 0x05;

/// The header of a NOP-In that wants an answer.
#[derive(Clone, Copy)]
pub(super) struct Ping(pub [u8; HEADER_BYTES]);

/// Follows our own PDUs through a stream of bytes.
#[derive(Default)]
struct Commands {
    /// What has come of the present PDU's header.
    header: Vec<u8>,
    /// What is still to come of the PDU before it.
    skip_bytes: usize,
    /// The CmdSN of the next command.
    next_number: u32,
}

impl Commands {
    fn is_between_pdus(&self) -> bool {
        self.header.is_empty() && self.skip_bytes == 0
    }

    /// Takes bytes up to the end of a PDU, or of its header, and returns how many.
    fn follow(&mut self, bytes: &[u8], has_digests: bool) -> Result<usize, Fault> {
        if self.skip_bytes > 0 {
            let skipped = self.skip_bytes.min(bytes.len());
            self.skip_bytes -= skipped;
            return Ok(skipped);
        }
        let taken = (HEADER_BYTES - self.header.len()).min(bytes.len());
        self.header.extend_from_slice(&bytes[..taken]);
        if self.header.len() == HEADER_BYTES {
            let (opcode, is_immediate) = (self.header[0] & 0x3f, self.header[0] & IMMEDIATE != 0);
            let digest_bytes = if has_digests { DIGEST_BYTES } else { 0 };
            self.skip_bytes =
                digest_bytes + (field(&self.header, 5, 3)? as usize).next_multiple_of(4);
            if opcode == LOGIN_REQUEST || !(is_immediate || opcode == DATA_OUT) {
                let number = field(&self.header, 24, 4)? as u32;
                self.next_number = number.wrapping_add(u32::from(!is_immediate));
            }
            self.header.clear();
        }
        Ok(taken)
    }

    /// The NOP-Out for a ping (RFC 7143, 11.18). It has the ping's LUN and tags, and expects the ping's StatSN.
    fn answer(&self, Ping(ping): Ping, has_digests: bool) -> Vec<u8> {
        let (start, number) =
            ([IMMEDIATE, FINAL, 0, 0, 0, 0, 0, 0], self.next_number.to_be_bytes());
        let mut pdu =
            [&start, &ping[8..TRANSFER_TAG.end], &number, &ping[24..28], &[0; 16]].concat();
        if has_digests {
            pdu.extend(digest(&pdu).to_le_bytes());
        }
        pdu
    }
}

/// Returns when libiscsi closes its end. A target wants an answer only to its latest ping.
pub(super) async fn pass_commands(
    library: &mut (impl AsyncBufRead + Unpin),
    target: &mut (impl AsyncWrite + Unpin),
    pings: &mut watch::Receiver<Option<Ping>>,
    terms: &Terms,
) -> Result<(), Fault> {
    let mut commands = Commands::default();
    loop {
        let bytes = tokio::select! {
            biased;
            Ok(()) = pings.changed(), if commands.is_between_pdus() => {
                let ping = *pings.borrow_and_update();
                let answer = ping.map(|it| commands.answer(it, terms.has_digests.load(Relaxed)));
                target.write_all(&answer.unwrap_or_default()).await?;
                continue;
            }
            bytes = library.fill_buf() => bytes?,
        };
        if bytes.is_empty() {
            return Ok(());
        }
        let (mut len, is_pinged) = (0, pings.has_changed().unwrap_or(false));
        while len < bytes.len() && !(is_pinged && len > 0 && commands.is_between_pdus()) {
            len += commands.follow(&bytes[len..], terms.has_digests.load(Relaxed))?;
        }
        target.write_all(&bytes[..len]).await?;
        library.consume(len);
    }
}

#[test]
fn a_ping_is_answered_between_pdus_with_the_next_commands_number_however_the_stream_is_cut() {
    let pdu = |opcode: u8, number: u8, data_bytes: u8| {
        let mut pdu =
            vec![0; HEADER_BYTES + DIGEST_BYTES + usize::from(data_bytes).next_multiple_of(4)];
        (pdu[0], pdu[7], pdu[27]) = (opcode, data_bytes, number);
        pdu
    };
    let pdus = [pdu(1, 7, 101), pdu(DATA_OUT, 0, 200), pdu(IMMEDIATE | 2, 3, 0), pdu(1, 8, 0)];
    let (stream, ping) = (pdus.concat(), Ping(std::array::from_fn(|at| at as u8)));
    for step in 1..=stream.len() {
        let (mut commands, mut at, mut ends) = (Commands::default(), 0, Vec::new());
        while at < stream.len() {
            at += commands.follow(&stream[at..stream.len().min(at + step)], true).unwrap();
            ends.extend(commands.is_between_pdus().then(|| (at, commands.answer(ping, true)[27])));
        }
        assert_eq!(ends, [(156, 8), (408, 8), (460, 8), (512, 9)]);
    }
}
