//! Running beside the last release, going back to it, and committing. `make upgrades`, which is a part of
//! `make test`, builds that release and runs the tests that need it.

mod busy_guests;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use busy_guests::{HOSTS, tandem, under_load};
use serde_json::Value;
use tandem_admin::config::FLASH_IN_MEMORY;
use tandem_cluster::harness::{Cluster, DiskView, San, TIMEOUT, wait_for, wait_until};
use tandem_guest::Client;
use tandem_protocol::FORMATS;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");

/// The `tandem` of 0.5.0.
fn last_release() -> Result<PathBuf> {
    Ok(std::env::var_os("PREVIOUS_TANDEM").context("run this with `make upgrades`")?.into())
}

fn format(cluster: &Cluster) -> Result<Value> {
    let view: Value = tandem(cluster, &["--json", "upgrade", "status"])?.parse()?;
    Ok(view["format"].clone())
}

fn lose_etcd(cluster: &Cluster) -> Result<()> {
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")
}

/// Waits until `status` has no problem but latency, which depends on the machine.
fn wait_until_sound(cluster: &Cluster) -> Result<()> {
    wait_for("a sound cluster", || cluster.run(&["status", "--check", "--ignore-slowness"]))
        .map(drop)
}

fn start(tandem: &Path) -> Result<Cluster> {
    Cluster::builder(tandem).flash_size("128M").array_iops(600).up()
}

#[test]
#[ignore = "this is `make upgrades`"]
fn a_dirty_cluster_upgrades_under_load_and_can_go_back_until_the_commit() -> Result<()> {
    let (old, new) = (&*last_release()?, Path::new(TANDEM));
    let cluster = start(old)?;
    under_load(&cluster, |progress| {
        let roll = |tandem: &Path, end: fn(&Cluster, &str) -> Result<()>| {
            HOSTS.into_iter().try_for_each(|host| {
                let is_dirty = |it: &DiskView| it.dirty_bytes > Some(0);
                cluster.wait_for_disk("one", "dirty data", is_dirty)?;
                end(&cluster, host)?;
                cluster.start_as(host, tandem)?;
                wait_until_sound(&cluster)?;
                progress()
            })
        };
        let refusal = tandem(&cluster, &["upgrade", "commit"]).err().context("it succeeded")?;
        ensure!(format!("{refusal:#}").contains("h1, h2, h3"), "{refusal:#}");
        ensure!(format(&cluster)? == FORMATS.oldest);
        for (tandem, end) in [
            (new, Cluster::stop as fn(&_, &_) -> _),
            (old, Cluster::kill),
            (new, Cluster::kill),
            (old, Cluster::stop),
            (new, Cluster::stop),
        ] {
            roll(tandem, end)?;
        }
        tandem(&cluster, &["upgrade", "commit"])?;
        ensure!(format(&cluster)? == FORMATS.newest);
        progress()?;

        cluster.stop("h1")?;
        let refusal = cluster.start_as("h1", old).err().context("the old release has started")?;
        ensure!(format!("{refusal:#}").contains("version"), "{refusal:#}");
        cluster.start_as("h1", new)?;
        roll(new, Cluster::kill)
    })
}

#[test]
#[ignore = "this is `make upgrades`"]
fn a_cluster_of_the_last_release_gains_second_drives_with_its_dirty_data_in_place() -> Result<()> {
    let (old, new) = (&*last_release()?, Path::new(TANDEM));
    let cluster = Cluster::builder(old).flash_size("128M").set("hold", "1h").up()?;
    cluster.create_disk("idle", "8M")?;
    let uri = cluster.attach("idle", "h1")?.nbd;
    cluster.wait_for_disk("idle", "a mirror", |it| it.holders.len() > 1)?;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;
    under_load(&cluster, |progress| {
        for host in HOSTS {
            cluster.kill(host)?;
            cluster.start_as(host, new)?;
            wait_until_sound(&cluster)?;
        }
        tandem(&cluster, &["upgrade", "commit"])?;
        for host in HOSTS {
            let second = cluster.flash_path(host)?.with_extension("second");
            tandem(&cluster, &["host", "drive", "add", host, &second.to_string_lossy()])?;
            progress()?;
        }
        cluster.kill_together(&HOSTS)?;
        HOSTS.into_iter().try_for_each(|host| cluster.start_as(host, new))?;
        progress()
    })?;
    ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn blank_flash_that_founds_a_cluster_in_an_empty_etcd_commits_no_upgrade() -> Result<()> {
    let (old, new) = (&*last_release()?, Path::new(TANDEM));
    let cluster = Cluster::builder(old).flash_size("32M").set("hold", "1h").up()?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.kill("h3")?;
    cluster.wipe_flash("h3")?;
    lose_etcd(&cluster)?;
    cluster.start_as("h3", new)?;
    wait_until("a new cluster", || format(&cluster).is_ok_and(|it| it == FORMATS.newest))?;

    // The old command puts the format back first, and is refused only until the founder has started afresh.
    if let Err(refusal) = cluster.run(&["recover", "--yes"]) {
        ensure!(format!("{refusal:#}").contains("h3 uses format 4"), "{refusal:#}");
        tandem(&cluster, &["recover", "--yes"])?;
    }
    ensure!(format(&cluster)? == FORMATS.oldest);
    wait_until_sound(&cluster)?;
    cluster.stop("h3")?;
    cluster.start_as("h3", old)?;
    cluster.wait_until_up("h3")?;
    ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
    Ok(())
}

#[test]
fn a_recovery_gives_an_empty_etcd_the_clusters_format_back() -> Result<()> {
    let cluster = start(Path::new(TANDEM))?;
    under_load(&cluster, |progress| {
        lose_etcd(&cluster)?;
        cluster.run(&["recover", "--yes"])?;
        ensure!(format(&cluster)? == FORMATS.newest);
        progress()
    })
}

#[test]
fn a_cluster_that_has_no_disk_yet_keeps_its_format_through_a_recovery() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).flash_size("32M").up()?;
    lose_etcd(&cluster)?;
    cluster.run(&["recover", "--yes"])?;
    ensure!(format(&cluster)? == FORMATS.newest);
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn an_unused_host_with_two_drives_joins_an_etcd_from_before_the_commit() -> Result<()> {
    let cluster = Cluster::builder(&*last_release()?).drives(2).flash_size("32M").up()?;
    for host in HOSTS {
        wait_until("both drives", || {
            let list = cluster.run(&["host", "drive", "list", host]);
            list.is_ok_and(|it| it.matches("working").count() == 2)
        })?;
        cluster.stop(host)?;
        cluster.start_as(host, Path::new(TANDEM))?;
    }
    let snapshot = cluster.snapshot_etcd()?;
    tandem(&cluster, &["upgrade", "commit"])?;
    // A start raises the drives to the cluster's format before it is ready.
    cluster.stop("h1")?;
    cluster.start_as("h1", Path::new(TANDEM))?;
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    cluster.replace_etcd_data(Some(&snapshot))?;
    cluster.start("etcd")?;
    cluster.start_as("h1", Path::new(TANDEM))?;
    cluster.wait_until_up("h1")?;
    cluster.stop("h1")?;
    cluster.start_as("h1", &last_release()?)
}

#[test]
#[ignore = "this is `make upgrades`"]
fn flash_of_another_cluster_commits_no_upgrade_in_a_recovery() -> Result<()> {
    let with_disk = |tandem: &Path| {
        let cluster = Cluster::builder(tandem).hosts(4).flash_size("32M").up()?;
        cluster.create_disk("vm", "8M").map(|()| cluster)
    };
    let (cluster, other) = (with_disk(&last_release()?)?, with_disk(Path::new(TANDEM))?);
    cluster.run(&["host", "evacuate", "h4"])?;
    for (cluster, host) in [(&cluster, "h1"), (&other, "h4")] {
        Client::connect(&cluster.attach("vm", host)?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
        cluster.stop("h4")?;
    }
    std::fs::write(cluster.flash_path("h4")?, std::fs::read(other.flash_path("h4")?)?)?;
    let mut daemon = std::process::Command::new(TANDEM);
    daemon
        .arg("--config")
        .arg(cluster.config_path())
        .args(["host", "run", "h4"])
        .env(FLASH_IN_MEMORY, "1");
    let _daemon = tandem_cluster::harness::KillOnDrop(daemon.spawn()?);
    let status = || tandem(&cluster, &["--json", "status"]).unwrap_or_default();
    wait_until("h4 to answer", || status().contains("this flash is foreign"))?;
    lose_etcd(&cluster)?;
    let said = tandem(&cluster, &["recover", "--yes"]).err().context("h4 was taken in")?;
    ensure!(format!("{said:#}").contains("This has been carried out"), "{said:#}");
    ensure!(format(&cluster)? == FORMATS.oldest);
    Ok(())
}

#[test]
fn no_way_back_is_offered_when_etcd_has_forgotten_a_commit() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).flash_size("32M").up()?;
    cluster.create_disk("vm", "8M")?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    let config = tandem_admin::Config::load(&cluster.config_path())?;
    let registry = config.registry(config.credentials(config.own_role())?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let forget =
        async || registry.raise_format(FORMATS.oldest, &registry.survey_format().await?).await;
    wait_until("the old format", || runtime.block_on(forget()).is_ok_and(|is_done| is_done))?;
    let status = || cluster.run(&["upgrade", "status"]).unwrap_or_default();
    wait_until("the hosts' word", || status().contains("cannot go back"))?;
    ensure!(cluster.run(&["upgrade", "commit"])?.contains("can run any release"));
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn no_offline_commit_is_made_under_hosts_that_have_only_lost_etcd() -> Result<()> {
    let cluster = Cluster::builder(&*last_release()?).flash_size("32M").netns().up()?;
    cluster.cut(&HOSTS, &["etcd"])?;
    let config = tandem_admin::Config::load(&cluster.config_path())?;
    let registry = config.registry(config.credentials(config.own_role())?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    wait_until("the leases to lapse", || {
        runtime.block_on(registry.fleet()).is_ok_and(|fleet| fleet.values().all(|it| !it.live))
    })?;
    let outcome = tandem(&cluster, &["upgrade", "commit", "--offline"]);
    ensure!(outcome.is_err_and(|why| format!("{why:#}").contains("h1, h2, h3")));
    ensure!(format(&cluster)? == FORMATS.oldest);
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn a_detach_is_finished_by_hosts_of_the_last_release() -> Result<()> {
    let cluster = Cluster::builder(&*last_release()?).flash_size("32M").set("hold", "1h").up()?;
    cluster.create_disk("vm", "8M")?;
    cluster.stop("h1")?;
    cluster.start_as("h1", Path::new(TANDEM))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    guest.write(0, &[2; 4096])?;
    cluster.pause("array")?;
    tandem(&cluster, &["disk", "detach", "vm", "--force", "--no-wait"])?;
    ensure!(guest.write(0, &[3; 4096]).is_err());
    cluster.kill("h1")?;
    cluster.resume("array")?;
    tandem(&cluster, &["disk", "detach", "vm"])?;
    ensure!(std::fs::read(cluster.array_path("vm"))?[..4096] == [2; 4096]);
    ensure!(cluster.show("vm")?.state == "detached");
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn an_old_owner_is_told_of_a_release_that_was_made_while_its_disk_was_detached() -> Result<()> {
    let cluster = Cluster::builder(&*last_release()?).flash_size("64M").up()?;
    let checkpoint = |flags: &[&str]| {
        tandem(&cluster, &[&["disk", "checkpoint", "vm", "--job"], flags].concat())
    };
    let attach = || {
        cluster.attach("vm", "h1")?;
        cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")
    };
    cluster.create_disk("vm", "8M")?;
    attach()?;
    checkpoint(&["monday"])?;
    cluster.force_detach("vm")?;
    let release = checkpoint(&["monday", "--release"]);
    ensure!(release.is_err_and(|why| format!("{why:#}").contains("it had broken")));
    attach()?;
    checkpoint(&["tuesday"]).map(drop)
}

#[test]
#[ignore = "this is `make upgrades`"]
fn a_volume_on_a_kernel_path_is_refused_until_the_commit() -> Result<()> {
    let cluster = start(&last_release()?)?;
    let add = |volume| tandem(&cluster, &["disk", "add", "vm", "--size", "1G", "--volume", volume]);
    let refusal = add("scsi://naa.6001405abcd00010").err().context("it was added")?.to_string();
    ensure!(refusal.contains("`tandem upgrade commit` first"), "{refusal}");
    let refusal = add("/dev/null").err().context("it was added")?.to_string();
    ensure!(refusal.contains("/dev/null is not a SCSI LUN"), "{refusal}");
    Ok(())
}

#[test]
#[ignore = "this is `make upgrades`"]
fn the_commit_erases_the_passwords_that_the_last_release_has_left_on_flash() -> Result<()> {
    let (old, new) = (&*last_release()?, Path::new(TANDEM));
    let mut san = San::tgt(96 << 20)?;
    let cluster = Cluster::builder(old).flash_size("64M").set("hold", "1h").up()?;
    let add = |san: &San| {
        let flag = "--allow-preempt-without-abort";
        cluster.run(&["disk", "add", "vm", "--size", "16M", "--volume", &san.uri(), flag])
    };
    add(&san)?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    let mirror = cluster
        .wait_for_disk("vm", "a mirror", |it| it.holders.len() > 1)
        .and_then(|_| cluster.entry("vm"))?
        .holders[1]
        .host;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;
    let passwords = [San::PASSWORD, "the-second-secret"];
    san.restart_with_password(passwords[1])?;
    add(&san)?;
    let has = |host, password: &str| {
        Ok::<_, anyhow::Error>(!cluster.find_in_flash(host, password.as_bytes())?.is_empty())
    };
    ensure!(has("h1", passwords[0])? && has("h1", passwords[1])?);

    // Until the commit, the last release can recover from the ledgers that this one has written.
    let restart = |tandem: &Path, loses_etcd: bool| {
        cluster.kill_together(&HOSTS)?;
        loses_etcd.then(|| lose_etcd(&cluster)).transpose()?;
        HOSTS.into_iter().try_for_each(|host| cluster.start_as(host, tandem))
    };
    let check_data = || {
        let uri = wait_for("the disk", || cluster.attach("vm", "h1"))?.nbd;
        ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
        wait_until_sound(&cluster)
    };
    restart(new, false).and_then(|()| check_data())?;
    restart(old, true)?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"]))?;
    check_data()?;
    restart(new, false).and_then(|()| check_data())?;

    // The mirror is down at the commit, and erases its copies when it starts.
    cluster.stop(mirror.as_str())?;
    tandem(&cluster, &["upgrade", "commit"])?;
    ensure!(format(&cluster)? == FORMATS.newest && has(mirror.as_str(), passwords[1])?);
    cluster.start_as(mirror.as_str(), new)?;
    for host in HOSTS {
        wait_until("the erasure", || passwords.iter().all(|it| has(host, it).is_ok_and(|it| !it)))?;
    }
    restart(new, true)?;
    wait_for("the recovery", || tandem(&cluster, &["recover", "--yes"]))?;
    let sockets: Value =
        tandem(&cluster, &["--json", "disk", "attach", "vm", "--host", "h1"])?.parse()?;
    let uri = sockets["nbd"].as_str().context("no address")?;
    ensure!(Client::connect(uri, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
    Ok(())
}
