//! A network namespace for each process, joined by a bridge.
//!
//! The bridge has a namespace of its own, where the machine's firewall does not apply. One more
//! link joins it to the machine, for the command line. No namespace has a route out.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::Service;
use super::network::{Network, PREFIX_BITS};

const NETNS_DIR: &str = "/run/netns";

/// The `ip netns` name of a process.
pub(super) fn name(network: Network, service: Service) -> Option<String> {
    network.netns.then(|| format!("{}{service}", prefix(network)))
}

fn prefix(network: Network) -> String {
    format!("tandem{}-", network.block.0)
}

fn outside_link(network: Network) -> String {
    format!("tandem{}", network.block.0)
}

/// Whether [`create`] ran to its end, which is when the machine gets its address.
pub(super) fn exist(network: Network) -> bool {
    std::net::UdpSocket::bind((network.outside_address(), 0)).is_ok()
}

pub(super) fn create(network: Network, services: impl Iterator<Item = Service>) -> Result<()> {
    ensure!(rustix::process::geteuid().is_root(), "--netns needs root: run it with sudo");
    remove(network)?;
    let (prefix, outside) = (prefix(network), outside_link(network));
    let switch = format!("{prefix}switch");
    let services: Vec<_> = services.collect();

    let add: String =
        services.iter().map(|service| format!("netns add {prefix}{service}\n")).collect();
    let uplink = format!("link add {outside} type veth peer name outside netns {switch}");
    ip(None, &format!("netns add {switch}\n{add}{uplink}\n"))?;

    // Without IPv6 link addresses, the links are silent until a process speaks.
    let mut links = "link add switch type bridge mcast_snooping 0\n".to_owned();
    for service in &services {
        links +=
            &format!("link add name {service} type veth peer name eth0 netns {prefix}{service}\n");
    }
    for port in services.iter().map(Service::to_string).chain(["outside".to_owned()]) {
        links += &format!("link set dev {port} addrgenmode none master switch\n");
        links += &format!("link set dev {port} up\n");
    }
    ip(Some(&switch), &format!("{links}link set switch addrgenmode none\nlink set switch up\n"))?;

    let bring_up = |link: &str, address| {
        format!(
            "link set {link} addrgenmode none\nlink set {link} up\n\
             address add {address}/{PREFIX_BITS} dev {link}\n"
        )
    };
    for service in services {
        let commands = format!("link set lo up\n{}", bring_up("eth0", network.address(service)));
        ip(name(network, service).as_deref(), &commands)?;
    }
    ip(None, &bring_up(&outside, network.outside_address()))
}

/// Removes whatever part of the network exists.
pub(super) fn remove(network: Network) -> Result<()> {
    let outside = outside_link(network);
    let mut commands = String::new();
    // The kernel would remove the link with its peer's namespace, but only some time later.
    if ip(None, &format!("link show {outside}\n")).is_ok() {
        commands += &format!("link delete {outside}\n");
    }
    for namespace in std::fs::read_dir(NETNS_DIR).into_iter().flatten().flatten() {
        let namespace = namespace.file_name().to_string_lossy().into_owned();
        if namespace.starts_with(&prefix(network)) {
            commands += &format!("netns delete {namespace}\n");
        }
    }
    if commands.is_empty() { Ok(()) } else { ip(None, &commands) }
}

fn ip(namespace: Option<&str>, commands: &str) -> Result<()> {
    let mut ip = Command::new("ip");
    ip.args(namespace.into_iter().flat_map(|name| ["-netns", name])).args(["-batch", "-"]);
    let ip = ip.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    let mut ip = ip.context("cannot run `ip`: install iproute2")?;
    if let Some(mut input) = ip.stdin.take() {
        // If `ip` stops reading, its own message says why.
        let _ = input.write_all(commands.as_bytes());
    }
    let output = ip.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot change the network namespaces: {}", complaint.trim());
    Ok(())
}
