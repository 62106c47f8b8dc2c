//! A driver that offers its first request before it sets DRIVER_OK, as virtio allows. The test is that
//! driver, through QEMU's qtest protocol.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cluster, KillOnDrop, TIMEOUT, wait_for};

use crate::image::Image;

/// The device's registers are at 0xfe000000, its ring at 0x100000, and a read of sector 0 at 0x103000.
const DRIVER: &str = "outl 0xcf8 0x80002820; outl 0xcfc 0xfe000000; outl 0xcf8 0x80002824; outl 0xcfc 0
    outl 0xcf8 0x80002804; outl 0xcfc 6
    writeb 0xfe000014 3; writel 0xfe000008 1; writel 0xfe00000c 1; writeb 0xfe000014 11
    writel 0xfe000020 0x100000; writel 0xfe000028 0x101000; writel 0xfe000030 0x102000; writew 0xfe00001c 1
    writeq 0x100000 0x103000; writeq 0x100008 0x0001000100000010
    writeq 0x100010 0x103200; writeq 0x100018 0x0002000300000200
    writeq 0x100020 0x103010; writeq 0x100028 0x0000000200000001
    writeb 0x103010 255; writew 0x101002 1
    writeb 0xfe000014 15; writew 0xfe003000 0";

#[test]
fn a_request_that_is_offered_before_the_device_starts_is_served() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    let sockets: Value = cluster.json(&["disk", "attach", "vm", "--host", "h1"])?;
    // Firmware that only halts.
    fs::write(cluster.dir().join("bios"), b"\xfa\xf4\xeb\xfd".repeat(16 << 10))?;
    let options = format!(
        "-nodefaults -display none -accel tcg -m 64 -machine pc,memory-backend=ram -bios bios
         -object memory-backend-memfd,id=ram,size=64M,share=on -chardev socket,id=disk,path={}
         -device vhost-user-blk-pci,chardev=disk,addr=5 -qtest unix:qtest,server=on,wait=off -qtest-log none",
        sockets["vhost_user"].as_str().unwrap_or_default()
    );
    let mut qemu = Command::new(Image::build(cluster.dir())?.qemu);
    let _qemu =
        KillOnDrop(qemu.args(options.split_whitespace()).current_dir(cluster.dir()).spawn()?);
    let qtest = wait_for("QEMU", || Ok(UnixStream::connect(cluster.dir().join("qtest"))?))?;
    qtest.set_read_timeout(Some(TIMEOUT))?;
    let ask = |line: &str| {
        let mut answer = String::new();
        writeln!(&qtest, "{}", line.trim())?;
        BufReader::new(&qtest).read_line(&mut answer)?;
        ensure!(answer.starts_with("OK"), "{line}: {answer}");
        Ok(answer)
    };
    DRIVER.split([';', '\n']).try_for_each(|line| ask(line).map(drop))?;
    wait_for("the request's status", || {
        ensure!(ask("read 0x103010 1")? == "OK 0x00\n");
        Ok(())
    })
}
