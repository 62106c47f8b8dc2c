//! The counters of the test array of releases up to 0.2.0, which their hosts need and which speaks
//! the first version of the protocol. That version will never change, so its bytes are spelled out.

use anyhow::{Context, Result, ensure};
use tandem_array::{ArrayStats, wire};
use tandem_tls::{Credentials, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const HELLO: [u8; 8] = *b"TNDMARR1";
/// A frame of two bytes: request 0, and the call for the counters.
const REQUEST: [u8; 6] = [0, 0, 0, 2, 0, 3];
/// Request 0 succeeded, and the counters follow.
const ANSWER: [u8; 3] = [0, 0, 2];

pub async fn stats(address: &str, credentials: Option<Credentials>) -> Result<ArrayStats> {
    let mut stream = tandem_tls::dial(address, credentials.as_ref(), Role::Array, "array").await?;
    stream.write_all(&[&HELLO[..], &REQUEST].concat()).await?;
    stream.flush().await?;
    let mut hello = [0; HELLO.len()];
    stream.read_exact(&mut hello).await?;
    ensure!(hello == HELLO, "the array speaks another version");
    let mut frame = vec![0; u8::try_from(stream.read_u32().await?)?.into()];
    stream.read_exact(&mut frame).await?;
    Ok(wire::decode(frame.strip_prefix(&ANSWER).context("the array gave another answer")?)?)
}
