//! Under libvirt, only the guest that has a disk's ticket may migrate or be restored.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Attachment, Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

use crate::image::Image;
use crate::libvirt::*;

on_each_stack! {
    a_guest_that_a_migration_left_behind_is_restored_only_if_the_operator_vouches,
    saved_memory_follows_its_disk_but_outlasts_neither_its_restore_nor_a_tools_write,
    a_snapshot_of_memory_does_not_pass_for_a_later_save_nor_hinder_a_managed_one,
    a_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run,
    an_unlisted_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run,
    a_managed_save_admits_no_snapshot_of_its_run_on_any_host_and_can_itself_be_moved,
    a_guest_that_was_saved_without_a_ticket_is_restored_only_if_the_operator_vouches,
    saved_memory_is_not_restored_on_another_disk_of_the_same_name,
    an_old_managed_save_does_not_admit_a_snapshot_of_memory,
}

/// Two hosts, and a guest that is defined on the first.
struct Scene {
    h1: Libvirtd,
    h2: Libvirtd,
    cluster: Cluster,
}

impl Scene {
    fn new(example: &str) -> Result<Self> {
        Self::on(Stack::System, example)
    }

    fn on(stack: Stack, example: &str) -> Result<Self> {
        let cluster = cluster_with_disk()?;
        let domain = write_domain(&stack.image(&cluster)?, example)?;
        let (h1, h2) = (stack.start(&cluster, "h1")?, stack.start(&cluster, "h2")?);
        h1.virsh(&format!("define {domain}"))?;
        Ok(Self { h1, h2, cluster })
    }

    /// Hands the disk over as the end of a migration does, but leaves the guest where it is.
    fn move_disk(&self, to: &str) -> Result<Attachment> {
        let address = self.cluster.migrate(DISK, to)?;
        self.cluster.run(&["disk", "migrate", DISK, "--finish", "--force"]).map(|_| address)
    }
}

fn write_at(address: &Attachment) -> Result<()> {
    Ok(Client::connect(&address.nbd, TIMEOUT)?.write(100 << 20, &[b'R'; 4096])?)
}

pub fn expect_refusal(outcome: Result<String>) -> Result<()> {
    let refusal = outcome.err().context("the old guest was let in")?.to_string();
    ensure!(refusal.contains("not known to be the disk's present guest"), "{refusal}");
    Ok(())
}

/// The old guest's daemon is dead throughout, so nothing at its host can help or hinder.
#[test]
fn a_guest_that_was_forced_out_has_no_ticket_and_its_heir_has() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    let (h3, dir) = (Libvirtd::start(cluster, "h3")?, cluster.dir().display());
    let domain = cluster.dir().join("copy.xml");
    fs::write(&domain, h1.virsh("dumpxml example")?)?;
    h1.virsh("start example --paused")?;
    cluster.kill("h1")?;
    cluster.force_attach(DISK, "h2")?;
    expect_refusal(h1.migrate_to(&h3))?;

    h2.virsh(&format!("create {}", domain.display()))?;
    h2.expect_work()?;
    expect_refusal(h1.migrate_to(&h3))?;
    expect_settled_at(cluster, "h2")?;
    h2.migrate_to(&h3)?;
    h3.expect_work()?;
    expect_refusal(h1.migrate_to(h2))?;

    h1.virsh(&format!("save example {dir}/old"))?;
    h3.virsh(&format!("save example {dir}/new"))?;
    expect_refusal(h3.virsh(&format!("restore {dir}/old")))?;
    h3.virsh(&format!("restore {dir}/new --paused"))?;
    h3.migrate_to(h2)?;
    expect_settled_at(cluster, "h2")
}

fn a_guest_that_a_migration_left_behind_is_restored_only_if_the_operator_vouches(
    stack: Stack,
) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example --paused")?;
    write_at(&scene.move_disk("h2")?)?;
    scene.h1.virsh("managedsave example")?;
    scene.move_disk("h1")?;
    expect_refusal(scene.h1.virsh("start example"))?;

    scene.cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    scene.h1.virsh("start example")?;
    scene.h1.migrate_to(&scene.h2).map(drop)
}

#[test]
fn a_guest_that_a_migration_left_behind_does_not_migrate_wherever_its_disk_is() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example --paused")?;
    scene.move_disk("h3")?;
    expect_refusal(scene.h1.migrate_to(&scene.h2))?;
    write_at(&scene.move_disk("h2")?)?;
    for host in ["h2", "h1"] {
        scene.move_disk(host)?;
        expect_refusal(scene.h1.migrate_to(&scene.h2))?;
        expect_settled_at(&scene.cluster, host)?;
    }
    Ok(())
}

/// Only `started` can tell this arrival from a boot.
#[test]
fn an_arrival_whose_metadata_another_hook_has_dropped_does_not_pass_for_a_boot() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let hook = scene.h2.path_of("/etc/libvirt/hooks/qemu.d/zz");
    fs::write(&hook, "#!/bin/sh\n[ $2 != migrate ] || sed -z 's|<metadata>.*</metadata>||'\n")?;
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o755))?;
    scene.h1.virsh("start example --paused")?;
    write_at(&scene.move_disk("h2")?)?;
    expect_refusal(scene.h1.migrate_to(&scene.h2))
}

fn saved_memory_follows_its_disk_but_outlasts_neither_its_restore_nor_a_tools_write(
    stack: Stack,
) -> Result<()> {
    for example in [VHOST_USER_EXAMPLE, NBD_EXAMPLE] {
        let scene = Scene::on(stack, example)?;
        let Scene { h1, h2, cluster } = &scene;
        let dir = cluster.dir().display();
        let address = cluster.attach(DISK, "h1")?;
        h1.virsh("start example")?;
        h1.expect_work()?;
        // A restart leaves the guest its ticket, and so does a tool that tries to write beside it.
        h1.virsh("suspend example")?;
        cluster.kill("h1")?;
        cluster.start("h1")?;
        cluster.attach(DISK, "h1")?;
        ensure!(write_at(&address).is_err(), "a tool wrote beside the guest");
        h1.virsh("resume example")?;
        h1.expect_work()?;

        h1.virsh(&format!("save example {dir}/first"))?;
        let address = scene.move_disk("h2")?;
        run_tool(std::process::Command::new("qemu-img").args(["info", &address.nbd]))?;
        h2.virsh(&format!("restore {dir}/first"))?;
        h2.expect_work()?;
        h2.virsh(&format!("save example {dir}/second"))?;
        expect_refusal(h2.virsh(&format!("restore {dir}/first")))?;
        write_at(&address)?;
        expect_refusal(h2.virsh(&format!("restore {dir}/second")))?;
    }
    Ok(())
}

#[test]
fn a_guest_that_has_lost_its_ticket_migrates_from_its_present_address() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    h1.virsh("start example --paused")?;
    let address = cluster.attach(DISK, "h1")?;
    let remove = "metadata example urn:tandem:libvirt:ticket:1 --live --remove";
    h1.virsh(remove)?;
    expect_refusal(h1.migrate_to(h2))?;

    cluster.run(&["disk", "migrate", DISK, "--to", "h2", "--from", &address.nbd])?;
    h1.migrate_to(h2)?;
    expect_settled_at(cluster, "h2")?;
    h2.migrate_to(h1).map(drop)
}

#[test]
fn a_guest_whose_socket_is_spelled_through_a_link_is_followed_and_checked() -> Result<()> {
    let scene = Scene::new(&VHOST_USER_EXAMPLE.replace("/run/tandem/", "/var/run/tandem/"))?;
    scene.h1.virsh("start example --paused")?;
    scene.cluster.force_attach(DISK, "h2")?;
    expect_refusal(scene.h1.migrate_to(&scene.h2))
}

#[test]
fn a_guest_whose_emulator_has_another_name_gets_a_ticket_like_any_other() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(VHOST_USER_EXAMPLE)?;
    let saved = cluster.dir().join("saved").display().to_string();
    h1.virsh("undefine example")?;
    h1.virsh(&format!("create {} --paused", write_domain_with_renamed_emulator(cluster)?))?;
    h1.migrate_to(h2)?;
    h2.virsh(&format!("save example {saved}"))?;
    write_at(&cluster.attach(DISK, "h2")?)?;
    expect_refusal(h2.virsh(&format!("restore {saved}")))
}

/// Takes a snapshot of the running guest's memory, and returns the command that goes back to it.
fn snapshot_memory(scene: &Scene, name: &str, flags: &str) -> Result<String> {
    let file = scene.cluster.dir().join(name).display().to_string();
    let parts = format!("--memspec file={file},snapshot=external --diskspec vda,snapshot=no");
    scene.h1.virsh(&format!("snapshot-create-as example {name} {parts} {flags}"))?;
    Ok(format!("restore {file}"))
}

#[test]
fn a_guest_that_was_stopped_does_not_go_back_to_a_snapshot_of_its_memory() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    scene.h1.expect_work()?;
    scene.h1.virsh("destroy example")?;
    expect_refusal(scene.h1.virsh(&go_back))
}

fn a_snapshot_of_memory_does_not_pass_for_a_later_save_nor_hinder_a_managed_one(
    stack: Stack,
) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    snapshot_memory(&scene, "first", "")?;
    scene.h1.virsh("managedsave example")?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;

    let go_back = snapshot_memory(&scene, "second", "")?;
    scene.h1.expect_work()?;
    scene.h1.virsh("save example /run/saved")?;
    expect_refusal(scene.h1.virsh(&go_back))?;
    // A host that does not list it refuses it too, and so does this one once it has forgotten it.
    expect_refusal(scene.h2.virsh(&go_back))?;
    scene.h1.virsh("snapshot-delete example second --metadata")?;
    expect_refusal(scene.h1.virsh(&go_back))?;
    // The runbook's way out for the save.
    scene.cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    scene.h1.virsh("restore /run/saved")?;
    scene.h1.expect_work()
}

fn a_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run(stack: Stack) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "listed", "")?;
    scene.h1.expect_work()?;
    scene.h1.virsh("managedsave example")?;
    expect_refusal(scene.h1.virsh(&go_back))?;
    // With this option it is a helper of libvirt's that reads the file.
    scene.h1.virsh("start example --bypass-cache")?;
    scene.h1.expect_work()
}

fn an_unlisted_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run(
    stack: Stack,
) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    scene.h1.expect_work()?;
    scene.h1.virsh("managedsave example")?;
    expect_refusal(scene.h1.virsh(&go_back))?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()
}

fn a_managed_save_admits_no_snapshot_of_its_run_on_any_host_and_can_itself_be_moved(
    stack: Stack,
) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    let (stored, save) =
        (cluster.dir().join("stored.xml"), "/var/lib/libvirt/qemu/save/example.save");
    fs::write(&stored, h1.virsh("dumpxml example")?)?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    h1.expect_work()?;
    h1.virsh("managedsave example")?;
    expect_refusal(h2.virsh(&go_back))?;

    h2.virsh(&format!("define {}", stored.display()))?;
    fs::copy(h1.path_of(save), h2.path_of(save))?;
    h1.virsh("managedsave-remove example")?;
    expect_refusal(h1.virsh(&go_back))?;
    h2.virsh(&format!("restore {save}"))?;
    h2.expect_work()
}

/// The disk gets no ticket while it is shared.
fn a_guest_that_was_saved_without_a_ticket_is_restored_only_if_the_operator_vouches(
    stack: Stack,
) -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::on(stack, VHOST_USER_EXAMPLE)?;
    cluster.run(&["disk", "set", DISK, "--shared"])?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    cluster.run(&["disk", "set", DISK, "--shared=false"])?;
    h1.virsh("managedsave example")?;
    let address = cluster.attach(DISK, "h1")?;
    write_at(&address)?;
    expect_refusal(h1.virsh("start example"))?;
    // The daemon checks too.
    h1.shell("mv /var/lib/libvirt/qemu/save/example.save /run/saved")?;
    expect_refusal(h1.virsh_unheard("restore", "restore /run/saved"))?;
    h1.shell("mv /run/saved /var/lib/libvirt/qemu/save/example.save")?;
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh("start example")?;
    expect_restores_until_a_write(h1, &address)
}

fn saved_memory_is_not_restored_on_another_disk_of_the_same_name(stack: Stack) -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::on(stack, VHOST_USER_EXAMPLE)?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("managedsave example --paused")?;
    cluster.force_detach(DISK)?;
    cluster.run(&["disk", "remove", DISK])?;
    fs::remove_file(cluster.array_path(DISK))?;
    cluster.create_disk(DISK, "128M")?;
    write_at(&cluster.attach(DISK, "h1")?)?;
    for setting in ["--shared", "--shared=false"] {
        cluster.run(&["disk", "set", DISK, setting])?;
        expect_refusal(h1.virsh("start example"))?;
    }
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh("start example").map(drop)
}

/// This is too long to be all in a printed socket's name.
const LONG_NAME: &str = "a-disk-whose-name-has-more-than-32-bytes";

/// Attaches a new disk to h1, and returns its printed socket.
fn printed_socket_of_new_disk(cluster: &Cluster) -> Result<(Attachment, String)> {
    cluster.create_disk(LONG_NAME, "128M")?;
    let address = cluster.attach(LONG_NAME, "h1")?;
    let file = address.vhost_user.as_ref().and_then(|it| it.file_name()).context("no socket")?;
    let socket = format!("/run/tandem/{}", file.display());
    Ok((address, socket))
}

/// The running guest can be saved and restored, until a tool writes at `address` in between.
fn expect_restores_until_a_write(h1: &Libvirtd, address: &Attachment) -> Result<()> {
    h1.expect_work()?;
    h1.virsh("save example /run/saved")?;
    h1.virsh("restore /run/saved")?;
    h1.expect_work()?;
    h1.virsh("save example /run/saved")?;
    write_at(address)?;
    expect_refusal(h1.virsh("restore /run/saved"))
}

#[test]
fn a_disk_at_its_printed_address_is_checked_when_its_guest_is_restored() -> Result<()> {
    checks_a_printed_address(VHOST_USER_EXAMPLE)
}

#[test]
fn a_volume_is_checked_when_a_guest_of_novas_is_restored() -> Result<()> {
    checks_a_printed_address(&crate::nova::with_metadata(VHOST_USER_EXAMPLE))
}

fn checks_a_printed_address(example: &str) -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(example)?;
    let (address, socket) = printed_socket_of_new_disk(cluster)?;
    let (domain, fixed) = (cluster.dir().join("printed.xml"), format!("/run/tandem/{DISK}.vhost"));
    fs::write(&domain, h1.virsh("dumpxml example")?.replace(&fixed, &socket))?;
    h1.virsh(&format!("create {}", domain.display()))?;
    expect_restores_until_a_write(h1, &address)
}

#[test]
fn a_new_disk_that_is_hot_plugged_at_its_printed_address_is_checked_too() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    let (address, socket) = printed_socket_of_new_disk(cluster)?;
    let device = cluster.dir().join("device.xml");
    let disk = format!(
        "<disk type='vhostuser' device='disk'><driver name='qemu' type='raw' queues='2'/>
           <source type='unix' path='{socket}'/><target dev='vdb' bus='virtio'/></disk>"
    );
    fs::write(&device, disk)?;
    h1.virsh(&format!("attach-device example {}", device.display()))?;
    expect_restores_until_a_write(h1, &address)
}

/// This is a limit: libvirt tells nobody of such a snapshot, and does not name the save's file.
#[test]
fn a_snapshot_that_libvirt_never_listed_passes_for_a_later_save_to_a_file() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    scene.h1.expect_work()?;
    scene.h1.virsh("save example /run/saved")?;
    scene.h1.virsh(&format!("{go_back} --paused")).map(drop)
}

/// This is how the manual hot-plugs a disk, and migrates its guest. The guest has arrived before, so
/// its QEMU is an incoming one, and the disk was taken by force from a host that stays dead.
#[test]
fn a_disk_that_another_guest_has_had_follows_the_guest_that_hot_plugs_it() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    let h3 = Libvirtd::start(cluster, "h3")?;
    let write = |name: &str, xml: String| {
        let path = cluster.dir().join(name);
        fs::write(&path, xml).map(|()| path.display().to_string())
    };
    cluster.create_disk("data", "64M")?;
    let former = h1.virsh("dumpxml example")?.replace(DISK, "data");
    h3.virsh(&format!("create {} --paused", write("former.xml", former)?))?;
    cluster.kill("h3")?;
    h1.virsh("start example --paused")?;
    h1.migrate_to(h2)?;

    let printed = cluster.force_attach("data", "h2")?.vhost_user.context("no vhost-user")?;
    let printed = printed.display().to_string();
    let disk = format!(
        "<disk type='vhostuser' device='disk'><driver name='qemu' type='raw' queues='2'/>
           <source type='unix' path='{printed}'/><target dev='vdb' bus='virtio'/></disk>"
    );
    h2.virsh(&format!("attach-device example {}", write("disk.xml", disk)?))?;
    let running = h2.virsh("dumpxml example --migratable")?;
    let moved = write("moved.xml", running.replace(&printed, "/run/tandem/data.vhost"))?;
    h2.migrate_with(&format!("--live --xml {moved}"), h1)?;
    cluster.finish_migration("data")?;
    h1.virsh("managedsave example")?;
    h1.virsh("start example").map(drop)
}

#[test]
fn a_guest_that_is_saved_before_its_disk_has_followed_it_can_be_restored() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    // As if the source's hook had given up.
    fs::write(h1.path_of("/etc/libvirt/hooks/qemu.d/tandem"), "#!/bin/sh\n")?;
    h1.migrate_to(h2)?;
    assert_eq!(cluster.show(DISK)?.owner.as_deref(), Some("h1"));
    h2.virsh("save example /run/saved")?;
    // A save is not the source's word.
    assert_eq!(cluster.show(DISK)?.owner.as_deref(), Some("h1"));
    cluster.finish_migration(DISK)?;
    h2.virsh("restore /run/saved")?;
    expect_settled_at(cluster, "h2")
}

#[test]
fn a_failed_start_leaves_the_ticket_of_a_guest_that_is_named_like_its_id() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(&VHOST_USER_EXAMPLE.replace(">example<", ">2<"))?;
    h1.virsh("start 2 --paused")?;
    let mut image = Image::build(cluster.dir())?;
    image.kernel = "/missing".into();
    let broken = write_domain(&image, &NBD_EXAMPLE.replace("/run/tandem/", "/run/other/"))?;
    assert!(h1.virsh(&format!("create {broken}")).is_err());
    // The hook's process tries every 2 s to hand that run its ticket.
    std::thread::sleep(std::time::Duration::from_secs(5));
    h1.migrate_guest("2", "--live", h2).map(drop)
}

#[test]
fn a_guest_that_is_saved_or_stopped_at_its_source_finishes_no_migration() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    cluster.run(&["disk", "migrate", DISK, "--to", "h2"])?;
    h1.virsh("save example /run/saved")?;
    assert_eq!(cluster.show(DISK)?.owner.as_deref(), Some("h1"));
    h1.virsh("restore /run/saved")?;
    cluster.run(&["disk", "migrate", DISK, "--to", "h2"])?;
    h1.virsh("destroy example")?;
    assert_eq!(cluster.show(DISK)?.owner.as_deref(), Some("h1"));
    Ok(())
}

/// Writes the definition of the disk `data` at its fixed address, and returns its path.
fn data_device(cluster: &Cluster) -> Result<String> {
    let path = cluster.dir().join("data.xml");
    let disk = "<disk type='vhostuser' device='disk'><driver name='qemu' type='raw' queues='2'/>
        <source type='unix' path='/run/tandem/data.vhost'/><target dev='vdb' bus='virtio'/></disk>";
    Ok(fs::write(&path, disk).map(|()| path.display().to_string())?)
}

/// Boots the guest with the disk `data` as well.
fn boot_with_data(Scene { h1, cluster, .. }: &Scene) -> Result<()> {
    h1.virsh(&format!("attach-device example {} --config", data_device(cluster)?))?;
    h1.virsh("start example")?;
    h1.expect_work()
}

fn unplug_data(host: &Libvirtd) -> Result<()> {
    host.virsh("detach-disk example vdb --live")?;
    wait_for("the guest to let go", || {
        ensure!(!host.virsh("dumpxml example")?.contains("data.vhost"));
        Ok(())
    })
}

#[test]
fn a_guest_migrates_with_a_shared_disks_namesake_only_once_it_has_plugged_that_in() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    let create = || {
        cluster.create_disk("data", "16M")?;
        cluster.run(&["disk", "set", "data", "--shared"])
    };
    create()?;
    boot_with_data(&scene)?;
    cluster.force_detach("data")?;
    cluster.run(&["disk", "remove", "data"])?;
    fs::remove_file(cluster.array_path("data"))?;
    create()?;
    cluster.attach("data", "h1")?;
    expect_refusal(h1.migrate_to(h2))?;

    unplug_data(h1)?;
    let printed = cluster.attach("data", "h1")?.vhost_user.context("no vhost-user")?;
    let (printed, fixed) = (printed.display().to_string(), "/run/tandem/data.vhost");
    let file = data_device(cluster)?;
    fs::write(&file, fs::read_to_string(&file)?.replace(fixed, &printed))?;
    h1.virsh(&format!("attach-device example {file}"))?;
    fs::write(&file, h1.virsh("dumpxml example --migratable")?.replace(&printed, fixed))?;
    h1.virsh("suspend example")?;
    h1.migrate_with(&format!("--live --xml {file}"), h2).map(drop)
}

#[test]
fn a_restored_guest_hot_plugs_a_disk_that_was_forced_from_a_dead_host() -> Result<()> {
    // The daemon sees the QEMUs of every test.
    let guest = &format!("plugger-{}", std::process::id());
    let example = VHOST_USER_EXAMPLE.replace(">example<", &format!(">{guest}<"));
    let Scene { h1, cluster, .. } = &Scene::new(&example)?;
    cluster.create_disk("data", "16M")?;
    cluster.attach("data", "h3")?;
    cluster.kill("h3")?;
    cluster.force_attach("data", "h1")?;
    for line in ["start --paused", "managedsave", "start"] {
        h1.virsh(&format!("{line} {guest}"))?;
    }
    cluster.run(&["disk", "attach", "data", "--host", "h1", "--guest", guest])?;
    h1.virsh(&format!("attach-device {guest} {}", data_device(cluster)?)).map(drop)
}

#[test]
fn a_guest_that_is_older_than_the_hook_is_restored_with_a_disk_that_it_has_hot_plugged()
-> Result<()> {
    // The daemon sees the QEMUs of every test.
    let guest = &format!("elder-{}", std::process::id());
    let (before, _) = VHOST_USER_EXAMPLE.split_once("<disk ").context("no disk")?;
    let (_, after) = VHOST_USER_EXAMPLE.split_once("</disk>").context("no disk")?;
    let example = [before, after].concat().replace(">example<", &format!(">{guest}<"));
    let Scene { h1, cluster, .. } = &Scene::new(&example)?;
    cluster.create_disk("data", "16M")?;
    h1.virsh_without_hook(&format!("start {guest} --paused"))?;
    run_tool(&mut h1.tandem(&["disk", "attach", "data", "--host", "h1", "--guest", guest]))?;
    h1.virsh(&format!("attach-device {guest} {}", data_device(cluster)?))?;
    h1.virsh(&format!("managedsave {guest}"))?;
    h1.virsh(&format!("start {guest}")).map(drop)
}

#[test]
fn a_disk_that_its_guest_has_unplugged_is_free_for_a_guest_on_another_host() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    let domain = cluster.dir().join("next.xml");
    fs::write(&domain, h1.virsh("dumpxml example")?.replace(DISK, "data"))?;
    cluster.create_disk("data", "128M")?;
    boot_with_data(&scene)?;
    unplug_data(h1)?;
    write_at(&cluster.attach("data", "h1")?)?;
    h2.virsh(&format!("create {} --paused", domain.display())).map(drop)
}

#[test]
fn a_guest_that_is_saved_after_its_destination_has_crashed_can_be_restored() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    // The guest is admitted at h2, and no hook there hears of its end.
    let hook = h2.path_of("/etc/libvirt/hooks/qemu.d/zz");
    let script = "#!/bin/sh\n[ $2 != started ] || ! rm /etc/libvirt/hooks/qemu.d/tandem\n";
    fs::write(&hook, script)?;
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o755))?;
    assert!(h1.migrate_to(h2).is_err());
    assert_eq!(cluster.json::<serde_json::Value>(&["disk", "show", DISK])?["migrating_to"], "h2");
    h1.virsh("managedsave example")?;
    h1.virsh("start example")?;
    expect_settled_at(cluster, "h1")
}

/// Makes the running definition look as if 0.4.0 had started the guest.
fn drop_identities(host: &Libvirtd) -> Result<()> {
    for element in ["ticket", "disks"] {
        let line = format!("metadata example urn:tandem:libvirt:{element}:1 --live");
        wait_for("the hook's metadata", || host.virsh(&line))?;
    }
    host.virsh("metadata example urn:tandem:libvirt:disks:1 --live --remove").map(drop)
}

#[test]
fn a_guest_whose_disk_was_detached_is_restored_only_if_vouched_for() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("managedsave example")?;
    cluster.run(&["disk", "detach", DISK])?;
    expect_refusal(h1.virsh("start example"))?;
    cluster.attach(DISK, "h1")?;
    expect_refusal(h1.virsh("start example"))?;
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh("start example")?;
    ensure!(h1.virsh("domstate --reason example")?.contains("restored"));
    h1.expect_work()
}

#[test]
fn a_guest_of_an_earlier_hook_is_not_restored_on_a_new_disk_of_the_same_name() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    drop_identities(h1)?;
    h1.virsh("managedsave example")?;
    cluster.force_detach(DISK)?;
    cluster.run(&["disk", "remove", DISK])?;
    fs::remove_file(cluster.array_path(DISK))?;
    cluster.create_disk(DISK, "128M")?;
    expect_refusal(h1.virsh("start example"))?;
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh("start example").map(drop)
}

#[test]
fn a_guest_whose_printed_address_an_earlier_hook_passed_by_is_restored_only_if_vouched_for()
-> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    let (address, socket) = printed_socket_of_new_disk(cluster)?;
    let (domain, fixed) = (cluster.dir().join("printed.xml"), format!("/run/tandem/{DISK}.vhost"));
    fs::write(&domain, h1.virsh("dumpxml example")?.replace(&fixed, &socket))?;
    h1.virsh(&format!("create {}", domain.display()))?;
    h1.expect_work()?;
    drop_identities(h1)?;
    // Nor did 0.4.0 name the host of a guest that had only printed addresses.
    let host = "metadata example urn:tandem:libvirt:host:1 --live";
    wait_for("its host's name", || h1.virsh(host))?;
    h1.virsh(&format!("{host} --remove"))?;
    h1.virsh("save example /run/saved")?;
    // That hook would have left an earlier guest's void ticket.
    write_at(&address)?;
    expect_refusal(h1.virsh("restore /run/saved"))?;
    cluster.run(&["disk", "attach", LONG_NAME, "--host", "h1", "--resume"])?;
    h1.virsh("restore /run/saved")?;
    expect_restores_until_a_write(h1, &address)
}

#[test]
fn a_guest_does_not_go_back_to_a_snapshot_on_a_disk_that_it_has_unplugged() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example")?;
    scene.h1.expect_work()?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    scene.h1.virsh("detach-disk example vda --live")?;
    wait_for("the guest to let go", || scene.cluster.run(&["disk", "detach", DISK]))?;
    scene.h1.virsh("destroy example")?;
    expect_refusal(scene.h1.virsh(&go_back))
}

#[test]
fn the_end_of_a_forced_out_guest_leaves_its_successors_migration_alone() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(VHOST_USER_EXAMPLE)?;
    let old = VHOST_USER_EXAMPLE.replace(">example<", ">old<");
    let old = write_domain(&Image::build(cluster.dir())?, &old)?;
    fs::write(&old, fs::read_to_string(&old)?.replace("/run/console", "/run/old-console"))?;
    h2.virsh(&format!("create {old} --paused"))?;
    cluster.force_attach(DISK, "h1")?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("migrate-setspeed example 1")?;
    std::thread::scope(|scope| {
        let crawling = scope.spawn(|| h1.migrate_to(h2));
        let destroyed = wait_for("memory to be on its way", || {
            ensure!(h1.virsh("domjobinfo example")?.contains("Data processed"));
            h2.virsh("destroy old")
        });
        h1.virsh("migrate-setspeed example 4096")?;
        crawling.join().expect("it does not panic").and(destroyed)
    })?;
    h2.expect_work()
}

/// To libvirt this guest is `running (unpaused)` while it is sent, as it would be after a broken switch-over.
#[test]
fn a_guest_that_was_once_paused_keeps_its_migration_for_as_long_as_libvirt_does() -> Result<()> {
    let Scene { h1, h2, cluster } = &Scene::new(NBD_EXAMPLE)?;
    h1.virsh("start example --paused; resume example; migrate-setspeed example 1")?;
    h1.expect_work()?;
    std::thread::scope(|scope| {
        let crawling = scope.spawn(|| h1.migrate_to(h2));
        let watched = wait_for("several seconds' worth of memory to be sent", || {
            let job = h1.virsh("domjobinfo example --rawstats")?;
            let sent = job.lines().find_map(|it| it.strip_prefix("data_processed: "));
            ensure!(sent.context("no job")?.parse::<u64>()? > 5 << 20);
            Ok(())
        });
        h1.virsh("migrate-setspeed example 4096")?;
        crawling.join().expect("it does not panic").and(watched)
    })?;
    h2.expect_work()?;
    expect_settled_at(cluster, "h2")
}

#[test]
fn a_guest_that_was_once_paused_keeps_its_migration_before_any_memory_is_sent() -> Result<()> {
    for flags in ["--live", "--live --p2p"] {
        let Scene { h1, h2, cluster } = &Scene::new(NBD_EXAMPLE)?;
        h1.virsh("start example --paused; resume example")?;
        h1.expect_work()?;
        h2.add_hook("zz", "[ $2 != started ] || sleep 6")?;
        h1.migrate_with(flags, h2)?;
        h2.expect_work()?;
        expect_settled_at(cluster, "h2")?;
    }
    Ok(())
}

#[test]
fn a_guest_starts_on_a_file_whose_backing_image_is_a_disk() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let clone = cluster.dir().join("clone.qcow2").display().to_string();
    let create =
        ["create", "-f", "qcow2", "-F", "raw", "-b", &cluster.attach(DISK, "h1")?.nbd, &clone];
    run_tool(std::process::Command::new("qemu-img").args(create))?;
    let (before, _) = VHOST_USER_EXAMPLE.split_once("<disk ").context("no disk")?;
    let (_, after) = VHOST_USER_EXAMPLE.split_once("</disk>").context("no disk")?;
    let example = format!(
        "{before}<disk type='file'><driver name='qemu' type='qcow2'/><source file='{clone}'/>
           <target dev='vda' bus='virtio'/></disk>{after}"
    );
    let domain = write_domain(&Image::build(cluster.dir())?, &example)?;
    Libvirtd::start(&cluster, "h1")?.virsh(&format!("create {domain} --paused")).map(drop)
}

#[test]
fn a_snapshot_of_memory_is_not_restored_after_a_run_whose_end_no_hook_saw() -> Result<()> {
    let scene = Scene::new(VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example --paused")?;
    wait_for("its ticket", || {
        scene.h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live")
    })?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    fs::write(scene.h1.path_of("/etc/libvirt/hooks/qemu.d/tandem"), "#!/bin/sh\n")?;
    scene.h1.virsh("destroy example")?;
    expect_refusal(scene.h2.virsh(&go_back))
}

fn an_old_managed_save_does_not_admit_a_snapshot_of_memory(stack: Stack) -> Result<()> {
    let scene = Scene::on(stack, VHOST_USER_EXAMPLE)?;
    scene.h1.virsh("start example --paused")?;
    wait_for("its ticket", || {
        scene.h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live")
    })?;
    let go_back = snapshot_memory(&scene, "unlisted", "--no-metadata")?;
    fs::write(scene.h1.path_of("/etc/libvirt/hooks/qemu.d/tandem"), "#!/bin/sh\n")?;
    scene.h1.virsh("destroy example")?;
    fs::write(scene.h2.path_of("/var/lib/libvirt/qemu/save/example.save"), "old")?;
    expect_refusal(scene.h2.virsh(&go_back))
}

#[test]
fn the_operator_can_say_that_a_forced_out_guest_has_unplugged_the_disk() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    let present = cluster.force_attach(DISK, "h2")?;
    let migrate = ["disk", "migrate", DISK, "--to", "h3", "--from", &present.nbd];
    for host in ["h3", "h1"] {
        let refusal = cluster.refusal(&migrate)?;
        ensure!(refusal.contains("--unplugged-on h1"), "{refusal}");
        cluster.run(&["disk", "attach", DISK, "--host", "h2", "--unplugged-on", host])?;
    }
    cluster.run(&migrate).map(drop)
}

/// Leaves an idle guest at h2 and its disk at h1, whose hook hears that the guest there ended for `reason`.
fn migrate_and_report(Scene { h1, h2, cluster }: &Scene, reason: &str) -> Result<()> {
    // QEMU aborts if it saves a guest that has stayed paused since it arrived.
    let idle = cluster.dir().join("idle.xml");
    fs::write(&idle, h1.virsh("dumpxml example")?.replace("job=churn", "job=true"))?;
    h1.virsh(&format!("create {}", idle.display()))?;
    wait_for("its ticket", || h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live"))?;
    let hook = h1.path_of("/etc/libvirt/hooks/qemu.d/aa");
    let edit =
        format!("sed -i s/reason=migrated/reason={reason}/ /var/log/libvirt/qemu/example.log");
    fs::write(&hook, format!("#!/bin/sh\ncat >/dev/null\n{edit}\n"))?;
    fs::set_permissions(&hook, fs::Permissions::from_mode(0o755))?;
    h1.migrate_to(h2)?;
    Ok(fs::remove_file(hook)?)
}

#[test]
fn a_copy_whose_source_was_stopped_gets_the_disk_neither_by_a_way_back_nor_by_a_save() -> Result<()>
{
    let scene = Scene::new(NBD_EXAMPLE)?;
    let Scene { h1, h2, cluster } = &scene;
    migrate_and_report(&scene, "destroyed")?;
    assert!(h2.migrate_to(h1).is_err());
    assert_eq!(cluster.show(DISK)?.owner.as_deref(), Some("h1"));
    h2.virsh("save example /run/saved")?;
    expect_refusal(h2.virsh("restore /run/saved"))?;
    expect_settled_at(cluster, "h1")
}

/// libvirt 11 goes back to an internal snapshot with the calls and the command line of this boot.
#[test]
fn the_definition_of_an_internal_snapshot_starts_only_if_the_operator_vouches() -> Result<()> {
    let Scene { h1, cluster, .. } = &Scene::new(NBD_EXAMPLE)?;
    h1.virsh("start example --paused")?;
    wait_for("its ticket", || h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live"))?;
    let (running, file) =
        (h1.virsh("dumpxml example --migratable")?, cluster.dir().join("old.xml"));
    fs::write(&file, &running)?;
    let list = h1.path_of("/var/lib/libvirt/qemu/snapshot/example");
    fs::create_dir_all(&list)?;
    fs::write(list.join("old.xml"), format!("<s><memory snapshot='internal'/>{running}</s>"))?;
    h1.virsh("destroy example")?;
    let go_back = format!("create {} --paused", file.display());
    expect_refusal(h1.virsh(&go_back))?;
    h1.virsh("start example --paused")?;
    h1.virsh("destroy example")?;
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh(&go_back).map(drop)
}

#[test]
fn a_forced_out_guest_that_unplugs_the_disk_unseen_does_not_hold_its_successor_back() -> Result<()>
{
    let Scene { h1, cluster, .. } = &Scene::new(VHOST_USER_EXAMPLE)?;
    cluster.create_disk("data", "16M")?;
    // Over NBD, QEMU does not reconnect while the disk is idle.
    let file = cluster.dir().join("data.xml");
    let disk = "<disk type='network' device='disk'><driver name='qemu' type='raw'/>
        <source protocol='nbd' name='data'><host transport='unix' socket='/run/tandem/data.nbd'/></source>
        <target dev='vdb' bus='virtio'/></disk>";
    fs::write(&file, disk)?;
    h1.virsh(&format!("attach-device example {} --config", file.display()))?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    cluster.kill("h1")?;
    let present = cluster.force_attach("data", "h2")?;
    cluster.start("h1")?;
    cluster.wait_until_up("h1")?;
    unplug_data(h1)?;
    let migrate = ["disk", "migrate", "data", "--to", "h3", "--from", &present.nbd];
    wait_for("libvirt's answer", || cluster.run(&migrate)).map(drop)
}
