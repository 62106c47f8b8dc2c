//! Measures how closely the test array keeps to its latency and its budget.
//!
//! `cargo run --release -p tandem-test-array --example calibrate [DIR]`

use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_array::{ArrayAdmin, ArrayClient, ClientOptions, VolumeUri};
use tandem_protocol::{ArrayOp, OpId, Token, Volume};
use tandem_test_array::{Server, ServerConfig};

const VOLUMES: usize = 8;
/// Few, so that the time does not go into finding fresh memory for the files.
const BLOCKS: u64 = 512;
const RUN: Duration = Duration::from_secs(3);

fn main() -> Result<(), Box<dyn Error>> {
    println!("{:>8} {:>6} {:>8} {:>10} {:>10}", "budget", "depth", "durable", "ops/s", "mean ms");
    let cases = [(625, 1, false), (625, 1, true), (20, 16, false), (1875, 64, false)];
    for (iops, depth, durable) in cases.into_iter().chain([(150_000, 4096, false)]) {
        let rate = measure(iops, depth, durable)?;
        let mean_ms = 1000.0 * depth as f64 / rate;
        println!("{iops:>8} {depth:>6} {durable:>8} {rate:>10.1} {mean_ms:>10.2}");
    }
    Ok(())
}

/// Random 4 KiB writes a second, with `depth` in flight.
fn measure(iops: u64, depth: usize, durable: bool) -> Result<f64, Box<dyn Error>> {
    let dir = tempfile::tempdir_in(std::env::args().nth(1).unwrap_or("/dev/shm".into()))?;
    let server = Server::start(ServerConfig {
        operation_bytes: 64 << 10,
        listen: "127.0.0.1:0".parse()?,
        dir: dir.path().into(),
        iops,
        write_early: false,
        latency: Duration::from_millis(4),
        credentials: None,
    })?;
    let (sender, done) = mpsc::channel();
    let client = ArrayClient::start(ClientOptions::default(), move |_, it| drop(sender.send(it)))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let mut volumes = Vec::new();
    for n in 0..VOLUMES {
        let uri = VolumeUri::test(&server.address().to_string(), &format!("v{n}"))?;
        runtime.block_on(ArrayAdmin::new(ClientOptions::default()).create(&uri, BLOCKS * 4096))?;
        volumes.push(Arc::new(Volume { uri: uri.to_stored(), identity: None, journal_bytes: 0 }));
        client.submit(
            OpId(0),
            volumes[n].clone(),
            Default::default(),
            Token::default(),
            ArrayOp::Fence,
        );
        done.recv()??;
    }

    let data = Bytes::from(vec![1; 4096]);
    let submit = || {
        let (offset, data) = (fastrand::u64(..BLOCKS) * 4096, data.clone());
        let volume = volumes[fastrand::usize(..VOLUMES)].clone();
        client.submit(
            OpId(0),
            volume,
            Default::default(),
            Token::default(),
            ArrayOp::Write { offset, data, durable },
        );
    };
    (0..depth).for_each(|_| submit());
    let (start, mut count) = (Instant::now(), 0);
    while start.elapsed() < RUN {
        done.recv()??;
        count += 1;
        submit();
    }
    Ok(f64::from(count) / start.elapsed().as_secs_f64())
}
