//! The test array without Tandem in front of it: its latency, its budget and its counters.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tandem_admin::Config;
use tandem_array::{ArrayAdmin, ArrayClient, ArrayStats, BudgetStats, ClientOptions, VolumeUri};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_log::Epoch;
use tandem_protocol::{ArrayOp, OpId, Token, Volume};
use tandem_tls::{Credentials, Role};

use super::cluster::{block_on, credentials};
use crate::report::Summary;

pub const LATENCY: Duration = Duration::from_millis(4);

const BLOCK_BYTES: u64 = 4096;
const VOLUME_BLOCKS: u64 = 256;
const SAMPLES: u64 = 100;
const BUDGET_SECONDS: f64 = 0.5;

pub struct Bare {
    pub reads: Summary,
    pub writes: Summary,
    /// With the queue kept full. `None` if the budget is more than one queue can use.
    pub writes_per_second: Option<f64>,
}

/// Measures the array on a volume of its own. The cluster should be idle.
pub fn measure(cluster: &Cluster) -> Result<Bare> {
    let config = Config::load(&cluster.config_path())?;
    let (array, host) = (config.array()?, *config.hosts.keys().next().context("no hosts")?);
    let uri = VolumeUri::test(&array.address, "bare")?;
    block_on(admin(&config)?.create(&uri, VOLUME_BLOCKS * BLOCK_BYTES))??;

    let as_host = config.tls.then(|| Credentials::load(&config.certs, Role::Host(host)));
    let options = ClientOptions { credentials: as_host.transpose()?, ..ClientOptions::default() };
    let (sender, results) = mpsc::sync_channel(VOLUME_BLOCKS as usize);
    let client = ArrayClient::start(options, move |_, result| drop(sender.try_send(result)))?;
    let volume = Arc::new(Volume { uri: uri.to_stored(), identity: None, journal_bytes: 0 });
    let token = Token { epoch: Epoch(1), connection: 1 };
    let submit = |id, op| client.submit(OpId(id), volume.clone(), Default::default(), token, op);
    let finish = || -> Result<()> { Ok(results.recv_timeout(TIMEOUT)?.map(drop)?) };

    let offset = |id: u64| id % VOLUME_BLOCKS * BLOCK_BYTES;
    let data = bytes::Bytes::from(vec![1; BLOCK_BYTES as usize]);
    let write = |id| ArrayOp::Write { offset: offset(id), data: data.clone(), durable: false };
    let one_by_one = |op: &dyn Fn(u64) -> ArrayOp| -> Result<Summary> {
        let time = |id| {
            let started = Instant::now();
            submit(id, op(id));
            finish().map(|()| started.elapsed().as_secs_f32() * 1e6)
        };
        Ok(Summary::of((0..SAMPLES).map(time).collect::<Result<Vec<_>>>()?))
    };
    submit(0, ArrayOp::Fence);
    finish()?;
    let writes = one_by_one(&write)?;
    let reads = one_by_one(&|id| ArrayOp::Read { offset: offset(id), len: BLOCK_BYTES })?;

    // Twice the depth that the latency calls for. The first answers are not timed, since the
    // array may have saved up some of its budget.
    let depth = (2.0 * array.iops as f64 * LATENCY.as_secs_f64()).ceil() as u64;
    let mut writes_per_second = None;
    if depth <= VOLUME_BLOCKS {
        let count = (array.iops as f64 * BUDGET_SECONDS).ceil() as u64;
        let replace = |id| finish().map(|()| submit(id, write(id)));
        (0..depth).for_each(|id| submit(id, write(id)));
        (depth..depth + count / 2).try_for_each(replace)?;
        let started = Instant::now();
        (depth + count / 2..).take(count as usize).try_for_each(replace)?;
        writes_per_second = Some(count as f64 / started.elapsed().as_secs_f64());
        (0..depth).try_for_each(|_| finish())?;
    }
    Ok(Bare { reads, writes, writes_per_second })
}

/// Counters since the array last started.
pub fn stats(cluster: &Cluster) -> Result<ArrayStats> {
    let config = Config::load(&cluster.config_path())?;
    Ok(block_on(admin(&config)?.stats(&config.array()?.address))??)
}

/// Waits a while for destage to use the array. A disk that has just been swept rests before its
/// next sweep, and a run that began then would be measured without destage.
pub fn await_busy(cluster: &Cluster) -> Result<()> {
    let mut before = stats(cluster)?;
    for _ in 0..100 {
        std::thread::sleep(Duration::from_millis(100));
        let after = stats(cluster)?;
        if busy_share(&before, &after, |it| it.writes) > 0.8 {
            break;
        }
        before = after;
    }
    Ok(())
}

/// How much of one of its budgets the array used between two readings.
pub fn busy_share(
    before: &ArrayStats,
    after: &ArrayStats,
    budget: fn(&ArrayStats) -> BudgetStats,
) -> f64 {
    let busy = budget(after).busy.saturating_sub(budget(before).busy);
    busy.div_duration_f64(after.uptime.saturating_sub(before.uptime))
}

/// Restarts the array with a vast budget and no wait, so that the final drain takes only seconds.
pub fn unthrottle(cluster: &Cluster) -> Result<()> {
    let mut config: toml::Table = std::fs::read_to_string(cluster.config_path())?.parse()?;
    let array = config.get_mut("array").and_then(toml::Value::as_table_mut).context("no array")?;
    array.insert("iops".into(), 10_000_000.into());
    array.insert("latency".into(), "0s".into());
    array.insert("write_early".into(), false.into());
    std::fs::write(cluster.config_path(), config.to_string())?;
    cluster.stop("array")?;
    cluster.start("array")?;
    wait_for("the array to restart", || stats(cluster)).map(drop)
}

fn admin(config: &Config) -> Result<ArrayAdmin> {
    Ok(ArrayAdmin::new(ClientOptions {
        credentials: credentials(config)?,
        ..ClientOptions::default()
    }))
}
