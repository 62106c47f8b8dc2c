//! Pacemaker's stock `VirtualDomain` agent, which knows nothing of Tandem.

use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result};
use tandem_cluster::harness::{KillOnDrop, run_tool, wait_for};

use crate::anywhere::{expect_both_at, expect_to_go_on, write_domain_with_two_disks};
use crate::libvirt::{Libvirtd, cluster_with_disk};

const PACKAGES: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/pacemaker");

fn find_guest(hosts: &[(&str, Libvirtd)]) -> Result<usize> {
    let runs = |it: &Libvirtd| it.virsh("domstate example").is_ok_and(|it| it.contains("running"));
    wait_for("Pacemaker to start the guest", || {
        hosts.iter().position(|it| runs(&it.1)).context("no host runs it")
    })
}

#[test]
#[ignore = "it downloads Pacemaker: run `make pacemaker`"]
fn pacemaker_restarts_a_dead_hosts_guest_with_nobody_awake() -> Result<()> {
    let package = env!("CARGO_MANIFEST_DIR");
    run_tool(Command::new(format!("{package}/../../scripts/fetch-pacemaker")).arg(PACKAGES))?;
    let cluster = cluster_with_disk()?;
    let domain = write_domain_with_two_disks(&cluster)?;
    let start = |host| Ok((host, Libvirtd::start(&cluster, host)?));
    let mut hosts = ["h1", "h2", "h3"].map(start).into_iter().collect::<Result<Vec<_>>>()?;
    let mut nodes = Command::new("unshare");
    nodes.args([
        "--net",
        "--mount",
        &format!("{package}/tests/guests/run-pacemaker"),
        PACKAGES,
        &domain,
    ]);
    let _nodes = KillOnDrop(nodes.args(hosts.iter().map(|it| it.1.pid().to_string())).spawn()?);

    let (name, mut dead) = hosts.remove(find_guest(&hosts)?);
    dead.expect_work()?;
    let died = Instant::now();
    cluster.kill(name)?;
    dead.kill()?;

    let (name, heir) = &hosts[find_guest(&hosts)?];
    println!("the guest runs on {name} after {:.1?}", died.elapsed());
    expect_to_go_on(&dead, heir)?;
    expect_both_at(&cluster, name)
}
