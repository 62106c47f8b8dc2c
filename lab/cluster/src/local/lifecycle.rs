//! `up`, `start` and `down`. Each can be repeated, and each takes the directory's lock.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::dir::{ClusterDir, State};
use super::launch::launch;
use super::network::Network;
use super::{Deadline, Service, Shape, config, namespaces, readiness};
use crate::roster::Member;

/// How long a process that was asked to stop may take to be seen leaving.
const EXIT_GRACE: Duration = Duration::from_secs(2);
/// Cleaning up after a timeout needs some time of its own.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn up(dir: &ClusterDir, flags: Shape, deadline: Deadline) -> Result<String> {
    let dir = &dir.create()?;
    let _lock = dir.lock(deadline)?;
    let was_running = dir.roster()?.processes.values().any(|it| survives(it, deadline));
    let state = prepare(dir, flags, was_running)?;
    let started = start_all(dir, &state, deadline);
    if started.is_err() && !was_running {
        // The first error is the one worth telling.
        let _ = stop_all(dir, &state, Deadline::after(CLEANUP_TIMEOUT));
    }
    started?;
    let hosts = match state.shape.hosts() {
        1 => "host h1".to_owned(),
        count => format!("hosts h1 to h{count}"),
    };
    let config = dir.config();
    Ok(format!("etcd, the array and {hosts} are up.\nexport TANDEM_CONFIG={}", config.display()))
}

/// Settles the cluster's shape and addresses, and writes them down.
fn prepare(dir: &ClusterDir, flags: Shape, is_running: bool) -> Result<State> {
    let earlier = dir.state()?;
    let shape = flags.or(earlier.as_ref().map(|it| it.shape.clone()).unwrap_or_default());
    let is_unchanged = earlier.as_ref().is_some_and(|earlier| earlier.shape == shape);
    match &earlier {
        Some(earlier) if is_running => {
            ensure!(
                is_unchanged,
                "{dir} is up with other flags: run `tandem-lab local down` first"
            );
            return Ok(earlier.clone());
        }
        Some(earlier) => {
            let hosts = earlier.shape.hosts();
            let all_kept = shape.hosts() >= hosts || !dir.data(Service::Host(hosts)).exists();
            ensure!(all_kept, "{dir} has {hosts} hosts: keep them all, or use another directory");
        }
        None => ensure!(
            !dir.config().exists(),
            "{dir} has a tandem.toml that `tandem-lab local` did not write: use another directory"
        ),
    }

    let network = Network::claim(dir.path(), earlier.map(|it| it.block), shape.netns)?;
    let state = State { shape, block: network.block };
    let written = match is_unchanged && dir.config().exists() {
        true => config::readdress(dir, &state.shape, network),
        false => config::write(dir, &state.shape, network),
    };
    let saved = written.and_then(|()| dir.save_state(&state));
    saved.inspect_err(|_| drop(network.block.release(dir.path())))?;
    Ok(state)
}

fn start_all(dir: &ClusterDir, state: &State, deadline: Deadline) -> Result<()> {
    let (shape, network) = (&state.shape, state.network());
    if !shape.no_tls {
        config::issue_certificates(dir)?;
    }
    if shape.netns && !namespaces::exist(network) {
        namespaces::create(network, shape.services())?;
    }
    let mut roster = dir.roster()?;
    let mut launched = Vec::new();
    let (hosts, services): (Vec<_>, _) =
        shape.services().partition(|it| matches!(it, Service::Host(_)));
    for group in [services, hosts] {
        let first = launched.len();
        for service in group {
            if !roster.processes.get(&service.to_string()).is_some_and(|it| survives(it, deadline))
            {
                launched.push(launch(dir, state, &mut roster, service)?);
            }
        }
        launched[first..].iter().try_for_each(|it| it.wait_until_listening(deadline))?;
    }
    readiness::wait_for_cluster(dir, &launched, deadline)?;
    readiness::check_flash(dir)
}

/// Whether the process is alive, and not merely slow to die after SIGKILL.
fn survives(member: &Member, deadline: Deadline) -> bool {
    deadline.wait(|| !member.is_alive() || !member.identity().is_doomed());
    member.is_alive()
}

pub(super) fn start(dir: &ClusterDir, service: Service, deadline: Deadline) -> Result<String> {
    let not_up = || format!("no cluster is up in {dir}: run `tandem-lab local up --dir {dir}`");
    let state = dir.state()?.with_context(not_up)?;
    let hosts = state.shape.hosts();
    let is_known = state.shape.services().any(|known| known == service);
    ensure!(is_known, "there is no {service}: name etcd, array, or one of h1 to h{hosts}");
    if let Some(member) = dir.roster()?.processes.get(&service.to_string()) {
        deadline.within(EXIT_GRACE).wait(|| !member.is_alive() || member.identity().is_paused());
    }

    let lock = dir.lock(deadline)?;
    let mut roster = dir.roster()?;
    if let Some(member) = roster.processes.get(&service.to_string())
        && survives(member, deadline)
    {
        return Ok(format!("{service} is running already, as process {}.", member.pid));
    }
    ensure!(!state.shape.netns || namespaces::exist(state.network()), not_up());
    ensure!(state.block.claim(dir.path())?, not_up());
    let launched = launch(dir, &state, &mut roster, service)?;
    drop(lock);

    launched.wait_until_listening(deadline)?;
    readiness::wait_for_rejoin(dir, &launched, deadline)?;
    Ok(format!("{service} is running, as process {}.", launched.member.pid))
}

pub(super) fn down(dir: &ClusterDir, deadline: Deadline) -> Result<String> {
    let _lock = dir.path().exists().then(|| dir.lock(deadline)).transpose()?;
    let Some(state) = dir.state()? else {
        return Ok(format!("There is no cluster in {dir}."));
    };
    stop_all(dir, &state, deadline)?;
    Ok(format!("The cluster is down. Its files are still in {dir}."))
}

/// SIGKILL ends a paused process too, and costs nothing: what was acknowledged is on flash.
fn stop_all(dir: &ClusterDir, state: &State, deadline: Deadline) -> Result<()> {
    let processes = dir.roster()?.processes;
    for (name, member) in &processes {
        let killed = member.identity().signal(Signal::KILL);
        killed
            .with_context(|| format!("cannot stop {name}: run this as the user who started it"))?;
    }
    for (name, member) in &processes {
        let has_gone = deadline.wait(|| !member.is_alive());
        ensure!(has_gone, "{name}, process {}, has not exited yet: try again", member.pid);
    }
    // Whoever checks the ids next would take zombies for survivors.
    deadline.within(EXIT_GRACE).wait(|| processes.values().all(|it| it.identity().is_reaped()));

    for service in state.shape.services() {
        // Only a host in a long directory has one.
        let _ = std::fs::remove_file(tandem_frontend::shortcut(&dir.sockets(service)));
    }
    // After an earlier `down`, the block and its names may have gone to another cluster.
    if state.shape.netns && state.block.claim(dir.path())? {
        namespaces::remove(state.network())?;
        // With the bridge gone, a command for these addresses would leave the machine. A config
        // that was removed or broken sends nothing.
        let _ = config::readdress(dir, &state.shape, Network { netns: false, ..state.network() });
    }
    state.block.release(dir.path())
}
