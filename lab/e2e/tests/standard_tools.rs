//! QEMU, libnbd and fio agree with a disk four times the size of the flash, and so does the array.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::{Cluster, run_tool};

const FLASH_SIZE: &str = "32M";
const DISK_BYTES: usize = 128 << 20;

/// A cluster with the disk `vm` attached, and the disk's address.
fn attached_disk() -> Result<(Cluster, String)> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size(FLASH_SIZE).up()?;
    cluster.create_disk("vm", &DISK_BYTES.to_string())?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    Ok((cluster, uri))
}

/// Random data, with runs of zeros that the tools send as write-zeroes.
fn make_image(cluster: &Cluster, seed: u64) -> Result<PathBuf> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut data = vec![0; DISK_BYTES];
    for run in data.chunks_mut(3 << 19) {
        if random.u8(..8) != 0 {
            random.fill(run);
        }
    }
    let path = cluster.dir().join("image.raw");
    std::fs::write(&path, data)?;
    Ok(path)
}

fn assert_same(left: &Path, right: &Path) -> Result<()> {
    let mut cmp = Command::new("cmp");
    run_tool(cmp.arg(format!("--bytes={DISK_BYTES}")).arg(left).arg(right)).map(drop)
}

fn copy_out(cluster: &Cluster, uri: &str) -> Result<PathBuf> {
    let copy = cluster.dir().join("copy.raw");
    run_tool(Command::new("nbdcopy").arg(uri).arg(&copy))?;
    Ok(copy)
}

#[test]
fn qemu_img_converts_one_image_over_another_and_the_array_ends_identical() -> Result<()> {
    let (cluster, uri) = attached_disk()?;
    for seed in [1, 2] {
        let image = make_image(&cluster, seed)?;
        for verb in ["convert -n -W -f raw -O raw", "compare -f raw -F raw"] {
            run_tool(Command::new("qemu-img").args(verb.split(' ')).arg(&image).arg(&uri))?;
        }
        cluster.drain("vm")?;
        assert_same(&image, &cluster.array_path("vm"))?;
    }
    Ok(())
}

#[test]
fn nbdcopy_gets_back_what_it_wrote_even_on_another_host() -> Result<()> {
    let (cluster, uri) = attached_disk()?;
    let image = make_image(&cluster, 3)?;
    run_tool(Command::new("nbdcopy").arg("--flush").arg(&image).arg(&uri))?;
    assert_same(&image, &copy_out(&cluster, &uri)?)?;

    cluster.detach("vm")?;
    assert_same(&image, &cluster.array_path("vm"))?;
    assert_same(&image, &copy_out(&cluster, &cluster.attach("vm", "h2")?.nbd)?)
}

#[test]
fn fio_verifies_random_writes_of_every_size_and_the_array_ends_identical() -> Result<()> {
    let (cluster, uri) = attached_disk()?;
    let job = "--name=verify --ioengine=nbd --rw=randwrite --iodepth=32 --blockalign=512
        --bssplit=512/20:1536/10:4k/40:16k/15:128k/10:1m/5 --serialize_overlap=1
        --verify=crc32c --verify_fatal=1 --verify_state_save=0 --loops=2";
    let mut fio = Command::new("fio");
    fio.args(job.split_whitespace()).args([format!("--uri={uri}"), format!("--size={DISK_BYTES}")]);
    run_tool(fio.current_dir(cluster.dir()))?;

    let before_drain = copy_out(&cluster, &uri)?;
    cluster.drain("vm")?;
    assert_same(&before_drain, &cluster.array_path("vm"))
}

#[test]
fn the_largest_request_fits_although_it_is_the_size_of_the_flash() -> Result<()> {
    let (_cluster, uri) = attached_disk()?;
    let mut qemu_io = Command::new("qemu-io");
    qemu_io.args(["-f", "raw", &uri]);
    for command in [
        "read -P 0 0 32M",
        "write -f -P 7 512 32M",
        "write -z 1M 1536",
        "flush",
        "read -P 0 0 512",
        "read -P 7 512 1048064",
        "read -P 0 1M 1536",
        "read -P 7 2M 30M",
        "discard 64M 32M",
    ] {
        qemu_io.args(["-c", command]);
    }
    run_tool(&mut qemu_io).map(drop)
}
