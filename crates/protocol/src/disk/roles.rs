//! Finding the disks in which this host has a role.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::HostId;

use super::Disk;
use crate::node::Node;
use crate::{RegistryOp, RegistryReply, Stored};

const RETRY: Duration = Duration::from_millis(100);
const HALTED_RETRY: Duration = Duration::from_secs(1);

/// The registry is waiting for `tandem recover`.
pub struct Halted;

/// This shard's entries that concern any of `hosts`, however long the registry takes to answer.
pub async fn scan(node: &Node, hosts: Vec<HostId>) -> Result<Vec<Stored>, Halted> {
    loop {
        match node.registry(RegistryOp::Scan(hosts.clone())).await {
            RegistryReply::Found(mut found) => {
                found.retain(|stored| node.shard.has(stored.disk));
                return Ok(found);
            }
            RegistryReply::Halted => return Err(Halted),
            _ => node.clock.sleep(RETRY).await,
        }
    }
}

/// Follows every disk whose entry concerns this host.
pub async fn find_roles(node: &Rc<Node>) -> Result<(), Halted> {
    let mine = scan(node, vec![node.me.host]).await?;
    let mine: Vec<_> = mine.into_iter().map(|it| (Disk::follow(node, it.disk), it)).collect();
    mine.iter().for_each(|(disk, stored)| disk.observe(stored.clone()));
    for (disk, _) in mine {
        disk.settled().await;
    }
    Ok(())
}

/// A recovery can give a host roles that neither its ledger nor the damaged registry showed.
pub async fn find_roles_after_recovery(node: Rc<Node>) {
    while find_roles(&node).await.is_err() {
        node.clock.sleep(HALTED_RETRY).await;
    }
}
