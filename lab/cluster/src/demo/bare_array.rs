//! The guest's writes with no cache in the way.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::Value;
use tandem_admin::Config;
use tandem_array::{ArrayClient, ClientOptions};
use tandem_protocol::{ArrayOp, OpId, Token, Volume};
use tandem_tls::Role;

use super::guest::BLOCK_BYTES;
use super::{DISK_BYTES, Latency};
use crate::harness::{Cluster, TIMEOUT};

/// Writes straight to the volume of a disk that is never attached.
pub(super) fn measure(cluster: &Cluster, duration: Duration) -> Result<Latency> {
    cluster.create_disk("bare", &DISK_BYTES.to_string())?;
    let view: Value = cluster.json(&["disk", "show", "bare"])?;
    let uri = view["volume"].as_str().context("the disk has no volume")?.to_owned();
    let volume = Arc::new(Volume { uri, identity: None, journal_bytes: 0 });

    let credentials =
        Config::load(&cluster.config_path())?.credentials(Role::Host("h1".parse()?))?;
    let (answers, answered) = mpsc::channel();
    let options = ClientOptions { credentials, ..ClientOptions::default() };
    let array = ArrayClient::start(options, move |_, answer| drop(answers.send(answer)))?;
    let call = |request| -> Result<Duration> {
        let sent = Instant::now();
        array.submit(OpId(0), volume.clone(), Default::default(), Token::default(), request);
        answered.recv_timeout(TIMEOUT)??;
        Ok(sent.elapsed())
    };

    call(ArrayOp::Fence)?;
    let (started, mut waits) = (Instant::now(), Vec::new());
    while started.elapsed() < duration / 2 {
        let offset = fastrand::u64(..DISK_BYTES / BLOCK_BYTES) * BLOCK_BYTES;
        let data = vec![1; BLOCK_BYTES as usize].into();
        waits.push(call(ArrayOp::Write { offset, data, durable: false })?);
    }
    Ok(Latency::of(waits))
}
