//! Under libvirt, a guest with several disks starts on any host, and a hot-plugged disk follows its guest.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

use crate::image::Image;
use crate::libvirt::*;

const DATA: &str = "data";

/// The second disk is over NBD, so that QEMU's monitor can write to it in the guest's name.
const DATA_DEVICE: &str = "<disk type='network' device='disk'><driver name='qemu' type='raw'/>
    <source protocol='nbd' name='data'><host transport='unix' socket='/run/tandem/data.nbd'/></source>
    <target dev='vdb' bus='virtio'/><alias name='ua-data'/></disk>";

/// Makes the second disk, and returns the path of a definition that has both.
pub fn write_domain_with_two_disks(cluster: &Cluster) -> Result<String> {
    cluster.create_disk(DATA, "16M")?;
    let example = VHOST_USER_EXAMPLE.replace("</devices>", &format!("{DATA_DEVICE}</devices>"));
    let path = write_domain(&Image::build(cluster.dir())?, &example)?;
    fs::write(&path, fs::read_to_string(&path)?.replace("job=churn", "job=count"))?;
    Ok(path)
}

/// Checks that the guest which has booted on `new` works, and has found every count that `old` reported.
pub fn expect_to_go_on(old: &Libvirtd, new: &Libvirtd) -> Result<()> {
    new.expect_work()?;
    let last = |host: &Libvirtd, word| -> Result<u64> {
        let console = host.console()?;
        let numbers = console.lines().filter_map(|it| it.strip_prefix(word)?.trim().parse().ok());
        numbers.max().context(console.clone())
    };
    let (written, found) = (last(old, "progress")?, last(new, "found")?);
    ensure!(found >= written, "the guest wrote {written}, and found {found}");
    Ok(())
}

pub fn expect_both_at(cluster: &Cluster, host: &str) -> Result<()> {
    [DISK, DATA].into_iter().try_for_each(|disk| expect_at(cluster, disk, host))
}

fn expect_at(cluster: &Cluster, disk: &str, host: &str) -> Result<()> {
    wait_for("the disk to settle", || {
        let view: Value = cluster.json(&["disk", "show", disk])?;
        ensure!(
            json!([view["attached_to"], view["migrating_to"]]) == json!([host, null]),
            "{view}"
        );
        Ok(())
    })
}

/// Has the guest's QEMU try to fill the second disk's first sector with `byte`.
fn write_as(libvirtd: &Libvirtd, guest: &str, byte: u8) -> Result<()> {
    let write = format!("qemu-io -d ua-data/virtio-backend \"write -P {byte} 0 512\"");
    libvirtd.virsh(&format!("qemu-monitor-command {guest} --hmp '{write}'")).map(drop)
}

fn first_byte(cluster: &Cluster, host: &str) -> Result<u8> {
    Ok(Client::connect(&cluster.attach(DATA, host)?.nbd, TIMEOUT)?.read(0, 512)?[0])
}

fn expect_refusal(outcome: Result<String>, why: &str) -> Result<()> {
    let refusal = outcome.err().context("it was not refused")?.to_string();
    ensure!(refusal.contains(why), "{refusal}");
    Ok(())
}

#[test]
fn a_guest_with_two_disks_is_stopped_or_saved_on_one_host_and_goes_on_at_another() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let create = format!("create {}", write_domain_with_two_disks(&cluster)?);
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&create)?;
    h1.expect_work()?;
    write_as(&h1, "example", 1)?;
    h1.virsh("suspend example")?;
    expect_refusal(h2.virsh(&create), "guest example is running")?;
    cluster.kill("h1")?;
    cluster.start("h1")?;
    cluster.wait_until_up("h1")?;
    expect_refusal(h2.virsh(&create), "guest example is running")?;

    h1.virsh("destroy example")?;
    h2.virsh(&create)?;
    expect_to_go_on(&h1, &h2)?;
    expect_both_at(&cluster, "h2")?;
    assert_eq!(first_byte(&cluster, "h2")?, 1);

    let saved = cluster.dir().join("saved").display().to_string();
    h2.virsh(&format!("save example {saved}"))?;
    h1.virsh(&format!("restore {saved}"))?;
    h1.expect_work()?;
    expect_both_at(&cluster, "h1")?;

    // libvirt dies with its guest, and so runs no hook.
    drop(h1);
    wait_for("the guest to start elsewhere", || h2.virsh(&create))?;
    expect_both_at(&cluster, "h2")
}

#[test]
fn a_silent_hosts_guest_starts_elsewhere_and_the_old_one_neither_writes_nor_migrates() -> Result<()>
{
    let cluster = cluster_with_disk()?;
    let create = format!("create {}", write_domain_with_two_disks(&cluster)?);
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let h3 = Libvirtd::start(&cluster, "h3")?;
    h1.virsh(&create)?;
    h1.expect_work()?;
    write_as(&h1, "example", 1)?;
    cluster.pause("h1")?;
    h2.virsh(&create)?;
    expect_to_go_on(&h1, &h2)?;
    cluster.resume("h1")?;

    write_as(&h1, "example", 2)?;
    assert_eq!(first_byte(&cluster, "h2")?, 1);
    ensure!(
        h1.expect_work().is_err_and(|it| format!("{it:#}").contains("I/O error")),
        "it had no error"
    );
    expect_refusal(h1.migrate_to(&h3), "not known to be the disk's present guest")?;
    h2.migrate_to(&h3)?;
    h3.expect_work()?;
    expect_both_at(&cluster, "h3")
}

/// The disk has had another guest and a force before, so only a ticket lets its new guest migrate.
fn hot_plug_and_migrate(has_root_disk: bool) -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain_with_two_disks(&cluster)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain} --paused"))?;
    h1.virsh("destroy example")?;
    cluster.force_detach(DATA)?;

    // These hosts see every test's processes.
    let guest = format!("plugger-{}-{has_root_disk}", std::process::id());
    let ports = "<controller type='pci' model='pcie-root'/>".to_owned()
        + &"<controller type='pci' model='pcie-root-port'/>".repeat(6);
    let mut xml = fs::read_to_string(&domain)?.replace(DATA_DEVICE, &ports);
    if !has_root_disk {
        let (start, end) =
            (xml.find("<disk ").context("no disk")?, xml.find("</disk>").context("no end")?);
        xml.replace_range(start..end + "</disk>".len(), "");
        // Its job would take the hot-plugged disk for its own, and write over the bytes that are checked here.
        xml = xml.replace("job=count", "job=idle");
    }
    fs::write(&domain, xml.replace(">example<", &format!(">{guest}<")))?;
    h1.virsh(&format!("create {domain}"))?;

    let device = cluster.dir().join("device.xml");
    fs::write(&device, DATA_DEVICE)?;
    let attach =
        |host, guest| cluster.run(&["disk", "attach", DATA, "--host", host, "--guest", guest]);
    expect_refusal(attach("h1", "nobody"), "0 QEMUs of that name")?;
    attach("h1", &guest)?;
    cluster.kill("h1")?;
    cluster.start("h1")?;
    let fixed = cluster.attach(DATA, "h1")?.fixed(DATA)?;
    let older = Client::connect(&fixed.nbd, TIMEOUT).and_then(|mut it| it.write(0, &[9; 512]));
    assert!(older.is_err(), "another process that is older than the attachment was served");
    h1.virsh(&format!("attach-device {guest} {} --live", device.display()))?;
    write_as(&h1, &guest, 1)?;
    assert_eq!(first_byte(&cluster, "h1")?, 1);
    assert_eq!(cluster.json::<Value>(&["disk", "show", DATA])?["group"], *guest);

    h1.migrate_guest(&guest, "--live", &h2)?;
    expect_at(&cluster, DATA, "h2")?;
    write_as(&h2, &guest, 2)?;
    assert_eq!(first_byte(&cluster, "h2")?, 2);

    cluster.force_detach(DATA)?;
    expect_refusal(attach("h2", &guest), "memory is out of date")?;
    write_as(&h2, &guest, 3)?;
    assert_eq!(first_byte(&cluster, "h2")?, 2);
    Ok(())
}

#[test]
fn a_disk_that_is_hot_plugged_at_its_fixed_address_migrates_with_its_guest() -> Result<()> {
    hot_plug_and_migrate(true)
}

#[test]
fn a_guest_that_booted_with_none_of_our_disks_migrates_with_a_hot_plugged_one() -> Result<()> {
    hot_plug_and_migrate(false)
}
