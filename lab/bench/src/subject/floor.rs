//! Starts the floor, which is `lab/floor`: a process for each host, each mirrored by the next.

use std::process::Command;

use anyhow::{Result, ensure};
use tandem_cluster::harness::LoopDevice;
use tandem_cluster::local::FlashIo;
use tandem_floor::Access;

use super::peers::{Peers, write_zeros};
use crate::args::spelling;
use crate::layout::Layout;
use crate::load::Seat;
use crate::plan::{Plan, host_name, is_in_memory};

/// For the writes that warm a subject up, which the plan's flash does not allow for.
const WARM_UP_BYTES_PER_DISK: u64 = 16 << 20;

/// How the floor reaches its flash, which is as Tandem would, and the report's words for that.
pub fn access(plan: &Plan) -> (Access, &'static str) {
    let is_mappable = !plan.args.build.loop_device && is_in_memory(plan.args.flash_dir());
    match plan.args.flash_io() {
        FlashIo::Polled => (Access::Polled, "polled, direct"),
        FlashIo::Mapped if is_mappable => (Access::Mapped, "mapped memory"),
        FlashIo::Mapped => (Access::Direct, "io_uring, direct"),
    }
}

pub fn start(peers: &mut Peers, plan: &Plan, layout: &Layout, seats: &[Seat]) -> Result<()> {
    ensure!(plan.hosts > 1, "the floor mirrors, so it needs --hosts 2 or more");
    let log_bytes = plan.flash_bytes() + plan.disks as u64 * WARM_UP_BYTES_PER_DISK;
    let flash_bytes = tandem_floor::flash_bytes(log_bytes, plan.disks);
    let prepare = |host| -> Result<_> {
        let dir = peers.dir_of(&host_name(host))?;
        if !plan.args.build.loop_device {
            write_zeros(&dir.join("flash"), flash_bytes)?;
            return Ok((dir.join("flash"), None));
        }
        let device = LoopDevice::new(&dir, flash_bytes)?;
        device.populate()?;
        Ok((device.path().to_owned(), Some(device)))
    };
    for (host, (flash, device)) in
        crate::parallel::map(0..plan.hosts, prepare)?.into_iter().enumerate()
    {
        peers.devices.extend(device);
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench-floor", "--access", &spelling(&access(plan).0)]);
        command.arg("--flash").arg(flash);
        command.arg(format!("--flash-latency={}ns", plan.args.flash_latency.as_nanos()));
        command.arg("--mirror").arg(peers.dir_of(&host_name((host + 1) % plan.hosts))?);
        command.args(layout.stand_ins.get(host).map(|core| format!("--drive-core={core}")));
        let cores = layout.hosts.get(host).into_iter().flatten();
        command.args(cores.map(|core| format!("--cores={core}")));
        let own = seats.iter().filter(|seat| seat.host == host);
        command.args(own.map(|seat| format!("{}={}", seat.name, seat.size_bytes)));
        peers.spawn(&host_name(host), &mut command)?;
    }
    Ok(())
}
