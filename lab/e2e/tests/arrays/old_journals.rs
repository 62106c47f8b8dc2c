//! What `disk add` makes of the journals that earlier disks have left on a volume.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use tandem_cluster::harness::{Cluster, San, TIMEOUT, wait_until};
use tandem_guest::Client;
use tandem_log::frame;

const DISK_BYTES: u64 = 16 << 20;

fn add<'a>(uri: &'a str, size: &'a str) -> [&'a str; 8] {
    ["disk", "add", "vm", "--size", size, "--allow-preempt-without-abort", "--volume", uri]
}

/// Returns where the whole frames end that follow one another from the ring's start.
fn journal_a_write(cluster: &Cluster, volume: &Path, bytes: usize) -> Result<u64> {
    let ring = || -> Result<_> {
        let mut ring = vec![0; 1 << 20];
        File::open(volume)?.read_exact_at(&mut ring, DISK_BYTES)?;
        Ok(ring)
    };
    let before = ring()?;
    while ring()? == before {
        let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
        let shown = || cluster.json::<serde_json::Value>(&["disk", "show", "vm"]);
        wait_until("a mirror", || shown().is_ok_and(|it| it["state"] == "write-back"))?;
        guest.write(0, &[1; 512])?;
        // A write goes to the journal if its only mirror is late.
        cluster.pause("h2")?;
        guest.write(0, &vec![2; bytes])?;
        cluster.resume("h2")?;
        cluster.force_detach("vm")?;
    }
    let (ring, mut end) = (ring()?, 0);
    while let Some(bytes) = frame::whole_bytes(&ring[end as usize..].to_vec().into()) {
        end += bytes;
    }
    Ok(DISK_BYTES + end)
}

fn add_over_two_journals(cluster: &Cluster, uri: &str, volume: &Path) -> Result<()> {
    journal_a_write(cluster, volume, 32 << 10)?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&add(uri, "16M"))?;
    let gap = journal_a_write(cluster, volume, 4 << 10)?;
    cluster.run(&["disk", "remove", "vm"])?;
    let file = File::options().write(true).open(volume)?;
    file.write_all_at(b"data", gap)?;
    let refusal = cluster.refusal(&add(uri, "16M"))?;
    let loss = format!(" 512 bytes of data past --size, the first at byte {gap}");
    assert!(refusal.contains(&loss), "{refusal}");
    file.write_all_at(&[0; 4], gap)?;
    cluster.run(&add(uri, "16M")).map(drop)
}

#[test]
fn two_journals_over_one_another_on_a_lun_are_no_data_but_a_sector_between_them_is() -> Result<()> {
    let (san, cluster) = (San::tgt(81 << 20)?, crate::cluster().hosts(2).flash_size("64M").up()?);
    cluster.run(&add(&san.uri(), "16M"))?;
    add_over_two_journals(&cluster, &san.uri(), &san.lun_path())
}

#[test]
fn two_journals_over_one_another_on_the_test_array_are_no_data() -> Result<()> {
    let cluster = crate::cluster().hosts(2).flash_size("64M").up()?;
    cluster.run(&["disk", "create", "vm", "--size", "16M"])?;
    add_over_two_journals(&cluster, "vm.raw", &cluster.array_path("vm"))
}

#[test]
fn accept_loss_passes_a_piece_of_a_frame_in_a_write_through_disks_untidied_journal() -> Result<()> {
    let cluster = crate::cluster().hosts(2).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    let volume = cluster.array_path("vm");
    let gap = journal_a_write(&cluster, &volume, 4 << 10)?;
    cluster.run(&["disk", "set", "vm", "--policy", "write-through"])?;
    cluster.attach("vm", "h1")?;
    cluster.detach("vm")?;
    cluster.run(&["disk", "remove", "vm", "--keep-fence"])?;
    File::options().write(true).open(volume)?.write_all_at(b"piece", gap)?;
    let add = add("vm.raw", "16M");
    let refusal = cluster.refusal(&add)?;
    assert!(refusal.contains("512 bytes of data past --size"), "{refusal}");
    cluster.run(&[&add[..], &["--accept-loss"]].concat()).map(drop)
}
