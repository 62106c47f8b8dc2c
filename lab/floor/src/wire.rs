//! A TCP connection that carries AES-128-GCM records of TLS 1.3's shape.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

const MAX_CONTENT: usize = 16 << 10;
const HEADER: usize = 5;
const TAG: usize = 16;
const APPLICATION_DATA: u8 = 23;
/// The most that one system call receives.
const RECEIVE_BYTES: usize = 72 << 10;
const INBOX_BYTES: usize = 4 * RECEIVE_BYTES;

pub struct Wire {
    pub stream: TcpStream,
    /// It is fixed, and nonces repeat: only the cipher's cost matters here.
    key: LessSafeKey,
    records_sealed: u64,
    records_opened: u64,
    outbox: Vec<u8>,
    unsent: Range<usize>,
    inbox: Vec<u8>,
    unopened: Range<usize>,
}

impl Wire {
    pub fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream,
            key: LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[0; 16])?),
            records_sealed: 0,
            records_opened: 0,
            outbox: vec![1; INBOX_BYTES],
            unsent: 0..0,
            inbox: vec![1; INBOX_BYTES],
            unopened: 0..0,
        })
    }

    pub fn seal(&mut self, bytes: &[u8]) -> Result<()> {
        for content in bytes.chunks(MAX_CONTENT) {
            let (start, body) = (self.unsent.end, content.len() + 1 + TAG);
            self.unsent.end += HEADER + body;
            self.outbox.resize(self.outbox.len().max(self.unsent.end), 0);
            let header = [APPLICATION_DATA, 3, 3, (body >> 8) as u8, body as u8];
            let (head, rest) = self.outbox[start..self.unsent.end].split_at_mut(HEADER);
            head.copy_from_slice(&header);
            let (text, rest) = rest.split_at_mut(content.len());
            let (nonce, header) = (next_nonce(&mut self.records_sealed), Aad::from(header));
            let kind = [APPLICATION_DATA];
            self.key.seal_out_of_place_scatter(nonce, header, content, text, &kind, rest)?;
        }
        Ok(())
    }

    /// One system call for everything that has been sealed.
    pub fn send(&mut self) -> Result<()> {
        if !self.unsent.is_empty() {
            let sent = unless_blocked(self.stream.write(&self.outbox[self.unsent.clone()]))?;
            self.unsent.start += sent.unwrap_or(0);
        }
        if self.unsent.is_empty() {
            self.unsent = 0..0;
        }
        Ok(())
    }

    pub fn receive(&mut self) -> Result<()> {
        if self.unopened.is_empty() || self.unopened.end + RECEIVE_BYTES > INBOX_BYTES {
            self.inbox.copy_within(self.unopened.clone(), 0);
            self.unopened = 0..self.unopened.len();
        }
        if let Some(space) = self.inbox[self.unopened.end..].get_mut(..RECEIVE_BYTES) {
            let received = unless_blocked(self.stream.read(space))?;
            ensure!(received != Some(0), "the other host has gone");
            self.unopened.end += received.unwrap_or(0);
        }
        Ok(())
    }

    /// Whether a whole record has come.
    pub fn has_record(&self) -> bool {
        self.record_len().is_some()
    }

    fn record_len(&self) -> Option<usize> {
        let [_, _, _, high, low, ..] = self.inbox[self.unopened.clone()] else { return None };
        Some(HEADER + usize::from(u16::from_be_bytes([high, low])))
            .filter(|len| *len <= self.unopened.len())
    }

    /// Decrypts the next record straight into `to`, which needs one byte more than the content.
    /// Returns the content's length, which is 0 if no whole record has come.
    pub fn open(&mut self, to: &mut [u8]) -> Result<usize> {
        let Some(len) = self.record_len() else { return Ok(0) };
        let (header, body) = self.inbox[self.unopened.start..][..len].split_at(HEADER);
        let (text, tag) = body.split_at(body.len() - TAG);
        let (nonce, to) = (next_nonce(&mut self.records_opened), &mut to[..text.len()]);
        self.key.open_separate_gather(nonce, Aad::from(header), text, tag, to)?;
        self.unopened.start += len;
        Ok(text.len() - 1)
    }
}

fn next_nonce(records: &mut u64) -> Nonce {
    *records += 1;
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&records.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn unless_blocked(moved: io::Result<usize>) -> io::Result<Option<usize>> {
    match moved {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        moved => moved.map(Some),
    }
}
