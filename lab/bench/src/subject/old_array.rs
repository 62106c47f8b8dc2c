//! The counters of earlier builds' test arrays, which those builds' hosts need. Their versions of the
//! protocol will never change, so the bytes are spelled out.

use anyhow::{Context, Result, ensure};
use tandem_array::{ArrayStats, wire};
use tandem_tls::{Credentials, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Each version's greeting, and its number for the call that gets the counters.
const VERSIONS: [([u8; 8], u8); 2] = [(*b"TNDMARR1", 3), (*b"TNDMARR2", 4)];
/// A frame of two bytes: request 0, and then the call.
const REQUEST: [u8; 5] = [0, 0, 0, 2, 0];
/// Request 0 succeeded, and the counters follow.
const ANSWER: [u8; 3] = [0, 0, 2];

pub async fn stats(address: &str, credentials: Option<Credentials>) -> Result<ArrayStats> {
    let [first, second] = VERSIONS.map(|version| ask(address, credentials.as_ref(), version));
    match second.await {
        Err(_) => first.await,
        stats => stats,
    }
}

async fn ask(
    address: &str,
    credentials: Option<&Credentials>,
    (hello, call): ([u8; 8], u8),
) -> Result<ArrayStats> {
    let mut stream = tandem_tls::dial(address, credentials, Role::Array, "array").await?;
    stream.write_all(&[&hello[..], &REQUEST, &[call]].concat()).await?;
    stream.flush().await?;
    ensure!(stream.read_u64().await?.to_be_bytes() == hello, "the array speaks another version");
    let mut frame = vec![0; u8::try_from(stream.read_u32().await?)?.into()];
    stream.read_exact(&mut frame).await?;
    Ok(wire::decode(frame.strip_prefix(&ANSWER).context("the array gave another answer")?)?)
}
