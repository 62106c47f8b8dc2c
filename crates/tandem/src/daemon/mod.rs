//! `tandem host run`: the data path on the main thread and others for further shards and for links, and
//! all else beside it.

mod afresh;
mod control;
pub mod cores;
mod drive_stages;
mod memory;
mod peers;
mod port;
mod process;
pub mod relay;
mod watchdog;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::Context;
pub use process::{prepare_process, raise_file_limit};
use rustix::thread::sched_getaffinity;
use tandem_admin::config::listen_address;
use tandem_admin::settings::RunningConfig;
use tandem_log::HostId;
use tandem_registry::{Run, Watches};
use tandem_runtime::{Runtime, Settings};
use tandem_tls::{Credentials, Role};

use self::afresh::Afresh;
use self::control::Control;
use crate::global::Global;
use crate::operate::block_on;

/// The control thread's futures are large. A release build has used 1 MiB, and a debug build has
/// overflowed the default of 2 MiB. Only the pages that are touched take memory.
const CONTROL_STACK_BYTES: usize = 8 << 20;

pub fn run(global: &Global, host: HostId) -> anyhow::Result<()> {
    let cores = sched_getaffinity(None).context("cannot tell which cores this process has")?;
    let Err(error) = serve(global, host) else { return Ok(()) };
    if matches!(error.downcast_ref(), Some(tandem_registry::Error::MustRejoin))
        || error.is::<Afresh>()
    {
        eprintln!("tandem: {error}");
        let Err(failure) = afresh::start(&cores, error.downcast_ref());
        return Err(failure.context("cannot start afresh; start the daemon again"));
    }
    Err(error)
}

/// The unit's `StateDirectory`, as systemd names it.
pub fn state_dir() -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os("STATE_DIRECTORY")?).next()
}

fn serve(global: &Global, host: HostId) -> anyhow::Result<()> {
    let config = global.load_config()?;
    let section = config.host(host)?;
    let credentials = config.credentials(Role::Host(host))?;
    if credentials.as_ref().is_some_and(Credentials::is_revoked) {
        return Err(tandem_registry::Error::Revoked(host).into());
    }
    // A thread inherits its cores from the one that starts it.
    let confine_to =
        |cores| cores::confine_to(cores).with_context(|| format!("correct hosts.{host}.cores"));
    let machine = cores::Machine::this(section.total_flash_size());
    let placement = cores::Placement::new(&section.cores, config.tuning.shards, machine);
    confine_to(&placement.others)?;
    let _logs = prepare_process(global)?;
    credentials.iter().try_for_each(Credentials::follow_files)?;
    memory::prepare(section.total_flash_size()).context("cannot set memory aside")?;
    // Formatting the flash can use every core.
    confine_to(&section.cores)?;

    let listen = listen_address(&section.peer, section.peer_listen);
    let settings = Settings {
        name: host,
        listen,
        flash: section.flash_settings(&config),
        is_flash_retired: Afresh::RetiredFlash.began_this_run(),
        socket_dir: section.socket_dir.clone(),
        state_dir: state_dir(),
        credentials: credentials.clone(),
        tuning: config.tuning,
        polling: section.polling,
        has_bulk_thread: placement.has_bulk_thread,
        link_cores: placement.links.clone(),
        shard_cores: placement.shards.clone(),
    };
    let mut runtime = Runtime::open(settings)?;
    confine_to(&placement.others)?;
    let mut relay = relay::spawn(global)?;
    relay.allows_files = section.guest_memory_in_files;
    runtime.set_relay(relay);
    let address = listen_address(&section.admin, section.admin_listen);
    let listener = TcpListener::bind(address).with_context(|| {
        format!("cannot listen on {address}; free it, or change hosts.{host}.admin")
    })?;
    let mut record = section.record(host, runtime.identity().flash);
    record.flashes.retain(|_| runtime.has_flash());
    let control = Control {
        host,
        record,
        run: Run { incarnation: runtime.identity().incarnation, port: port::describe(listen) },
        socket_dir: section.socket_dir.clone(),
        ledger: runtime.ledger(),
        handle: runtime.handle(),
        flash: runtime.flash_keeper(),
        registry: config.registry(credentials.clone()),
        watches: Watches::default(),
        credentials,
        config: Arc::new(RunningConfig::new(host, global.config.clone(), config.clone())),
    };

    let (joined, gateway) = mpsc::channel();
    let late_flash = runtime.late_flash()?;
    let beside = std::thread::Builder::new().name("control".into()).stack_size(CONTROL_STACK_BYTES);
    let control = beside.spawn(move || {
        // A handover waits for etcd's answer, and this thread shares its core with the bulk thread.
        tandem_runtime::ask_for_short_slices();
        block_on(control.run(listener, joined, late_flash))?
    })?;
    // Until the registry has this flash's identity, no peer may hear from it.
    if let Ok(gateway) = gateway.recv() {
        runtime.run(move |call| gateway.pass_on(call))?;
    }
    control.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// No bundle has named this machine's host, and the config has none of the machine's own name.
#[derive(Debug)]
pub struct NotAHost;

impl std::fmt::Display for NotAHost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "this machine is no host (if it runs only etcd, `systemctl disable tandem-host`)",
        )
    }
}

/// The status to exit with after `error`. The systemd unit does not restart a twin, a host with the
/// wrong sector size, or the daemon of a machine that is no host.
pub fn exit_code(error: &anyhow::Error) -> u8 {
    /// `EX_CONFIG` in sysexits.h.
    const MISCONFIGURED: u8 = 78;
    match error.downcast_ref() {
        Some(
            tandem_registry::Error::NameInUse { .. }
            | tandem_registry::Error::OtherSectorSize { .. },
        ) => MISCONFIGURED,
        _ if error.is::<NotAHost>() => MISCONFIGURED,
        _ => 1,
    }
}
