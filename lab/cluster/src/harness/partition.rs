//! Partitions and slow links, by nftables rules and `tc` in the namespaces of a cluster built with `netns`.
//!
//! Packets are dropped as they arrive, so the sender learns nothing, as with a dead switch. The
//! command line still reaches every process.

use std::process::Command;

use anyhow::{Context, Result};

use super::{Cluster, run_tool};
use crate::roster::{Member, Roster};

const TABLE: &str = "ip tandem_partition";

impl Cluster {
    /// Drops all traffic between `side` and `other_side`. Cuts add up until [`Self::heal`].
    pub fn cut(&self, side: &[&str], other_side: &[&str]) -> Result<()> {
        self.cut_one_way(side, other_side)?;
        self.cut_one_way(other_side, side)
    }

    /// Drops what `senders` send to `receivers`, and nothing in the other direction.
    pub fn cut_one_way(&self, senders: &[&str], receivers: &[&str]) -> Result<()> {
        let mut rules = format!(
            "add table {TABLE}; add chain {TABLE} input {{ type filter hook input priority 0; }};"
        );
        for sender in senders {
            let address = self.process(sender)?.address;
            rules.push_str(&format!("add rule {TABLE} input ip saddr {address} drop;"));
        }
        receivers.iter().try_for_each(|receiver| nft(&self.process(receiver)?, &rules))
    }

    /// Cuts one process off from all the others, etcd and the array included.
    pub fn isolate(&self, name: &str) -> Result<()> {
        let roster = Roster::read(&self.dir)?;
        let others = roster.processes.keys().map(String::as_str).filter(|other| *other != name);
        self.cut(&[name], &others.collect::<Vec<_>>())
    }

    /// Drops the packets of more than `bytes` that `host` sends to other hosts.
    pub fn drop_large_packets(&self, host: &str, bytes: usize) -> Result<()> {
        let mut rules = format!(
            "add table {TABLE}; add chain {TABLE} input {{ type filter hook input priority 0; }};"
        );
        let address = self.process(host)?.address;
        rules += &format!("add rule {TABLE} input ip saddr {address} meta length > {bytes} drop;");
        let hosts = self.hosts();
        hosts.iter().filter(|it| *it != host).try_for_each(|it| nft(&self.process(it)?, &rules))
    }

    /// Limits each host's link to `bits_per_second`, in each direction.
    pub fn limit_links(&self, bits_per_second: u64) -> Result<()> {
        self.hosts().iter().try_for_each(|host| self.limit_link(host, bits_per_second))
    }

    /// The same for one host.
    pub fn limit_link(&self, host: &str, bits_per_second: u64) -> Result<()> {
        // The bucket holds a quarter of a millisecond, or two of the kernel's largest packets.
        let burst_bytes = (bits_per_second / 8 / 4000).max(128 << 10);
        let bucket = format!("root tbf rate {bits_per_second}bit burst {burst_bytes} latency 5ms");
        let own = self.process(host)?.netns.context("links need a cluster built with `netns`")?;
        let switch = format!("{}switch", own.trim_end_matches(host));
        for (netns, link) in [(&own, "eth0"), (&switch, host)] {
            let mut tc = Command::new("tc");
            tc.args(["-netns", netns, "qdisc", "replace", "dev", link]);
            run_tool(tc.args(bucket.split(' ')))?;
        }
        Ok(())
    }

    /// Ends every cut.
    pub fn heal(&self) -> Result<()> {
        // Adding the table first makes deleting it succeed where there was none.
        let rules = format!("add table {TABLE}; delete table {TABLE}");
        Roster::read(&self.dir)?.processes.values().try_for_each(|member| nft(member, &rules))
    }
}

fn nft(member: &Member, rules: &str) -> Result<()> {
    let netns = member.netns.as_ref().context("partitions need a cluster built with `netns`")?;
    run_tool(Command::new("ip").args(["netns", "exec", netns, "nft", rules])).map(drop)
}
