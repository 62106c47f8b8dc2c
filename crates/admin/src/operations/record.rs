//! Putting an operator's command on record.
//!
//! Many commands write to etcd themselves, and no host is asked for anything. So every command that
//! may change something is also told to a few hosts, which log it with the key and the address that
//! it came from. That works while etcd is down or empty, and no host's key can erase it.

use std::pin::pin;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use super::Operator;

/// How many hosts are told of each command. A command that has finished waits only for the first.
const WITNESSES: usize = 3;
/// How long a host has to answer before the next is asked.
const PATIENCE: Duration = Duration::from_secs(1);

impl Operator {
    /// Runs `operation`, and meanwhile has the config's first hosts that answer log `command`.
    /// Also returns whether any did. A command is never refused for want of a record.
    pub async fn on_record<T>(
        &self,
        command: &str,
        operation: impl Future<Output = T>,
    ) -> (T, bool) {
        let tell = async |host| {
            let client = self.client(host).await.ok()?;
            timeout(PATIENCE, client.log_command(command)).await.ok()?.ok()
        };
        let told = stream::iter(self.config.hosts.keys().copied()).map(tell);
        let told = told.buffer_unordered(WITNESSES).filter_map(std::future::ready);
        let mut told = pin!(told.take(WITNESSES).fuse());
        let (mut operation, mut is_logged) = (pin!(operation), false);
        let outcome = loop {
            tokio::select! {
                Some(()) = told.next() => is_logged = true,
                outcome = &mut operation => break outcome,
            }
        };
        is_logged = is_logged || matches!(timeout(PATIENCE, told.next()).await, Ok(Some(())));
        (outcome, is_logged)
    }
}
