//! Each alert is fired by its real fault.
//!
//! The rules wait for up to 15 minutes before they fire. `make alerts` sits that out. Otherwise each
//! wait is cut to three seconds, and nothing else in the rules is changed.

use std::process::Command;

use anyhow::{Result, ensure};
use tandem_array::VolumeFault;
use tandem_cluster::harness::{
    Builder, Cluster, FileMode, FlashKind, TIMEOUT, Writer, run_tool, wait_for,
};
use tandem_guest::Client;

use crate::prometheus::{Prometheus, alerts, repository};

fn hosts(count: usize) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(count).flash_size("64M")
}

/// Starts a cluster with the disk `vm` on h1, and a Prometheus that has scraped every host.
fn watched(builder: Builder, disk_size: &str) -> Result<(Cluster, Prometheus, String)> {
    let cluster = builder.up()?;
    let prometheus = Prometheus::scraping(&cluster)?;
    cluster.create_disk("vm", disk_size)?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    prometheus.wait_for(&format!("sum(tandem_host_ready) == {}", cluster.hosts().len()))?;
    Ok((cluster, prometheus, uri))
}

#[test]
fn the_rules_pass_their_unit_tests_and_each_links_to_the_runbook_and_is_fired_here() -> Result<()> {
    let tests = repository("packaging/prometheus/alerts.test.yml");
    run_tool(Command::new("promtool").args(["test", "rules"]).arg(tests))?;
    let runbook = std::fs::read_to_string(repository("docs/runbook.md"))?;
    for rule in alerts()?.split("- alert: ").skip(1) {
        let alert = rule.lines().next().unwrap_or_default();
        assert!(runbook.contains(&format!("## {alert}\n")), "the runbook lacks {alert}");
        let link = format!("runbook.md#{}\n", alert.to_lowercase());
        assert!(rule.contains(&link), "{alert} lacks its link");
        assert!(include_str!("alerts.rs").contains(&format!("fires(\"{alert}\"")), "{alert}");
    }
    Ok(())
}

#[test]
fn a_dead_mirror_with_no_replacement() -> Result<()> {
    // The array takes half an hour over this data, which stays at risk until then.
    let (cluster, prometheus, uri) = watched(hosts(2).array_iops(5), "4G")?;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    (0..9000).try_for_each(|block| guest.write(block * (256 << 10), &[1; 512]))?;
    prometheus.wait_for(r#"tandem_disk_guest_writes_total{host="h1",disk="vm"} == 9000"#)?;
    prometheus.wait_for(r#"tandem_request_duration_seconds_count{op="write"} == 9000"#)?;
    assert!(prometheus.query(r#"ALERTS{alertname="TandemDataUnderprotected"}"#)?.is_empty());

    cluster.kill("h2")?;
    prometheus.fires("TandemDataUnderprotected", r#"host="h1""#)?;
    prometheus.fires("TandemHostDown", r#"peer="h2""#)?;
    prometheus.fires("TandemWritingThrough", r#"disk="vm""#)?;
    prometheus.fires("TandemRepairStalled", r#"host="h1""#)
}

#[test]
fn both_holders_die_and_are_then_retired() -> Result<()> {
    let (cluster, prometheus, uri) =
        watched(hosts(3).set("standbys", "0").set("hold", "1h"), "8M")?;
    let view = cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;
    let holders: Vec<_> = view.holders.iter().map(String::as_str).collect();
    cluster.kill_together(&holders)?;
    prometheus.fires("TandemDiskWaiting", r#"disk="vm""#)?;
    for host in holders {
        cluster.run(&["host", "retire", host, "--keep-key"])?;
    }
    prometheus.fires("TandemDataLost", r#"disk="vm""#)
}

#[test]
fn a_volume_goes_back_in_time() -> Result<()> {
    let (cluster, prometheus, uri) = watched(hosts(2), "8M")?;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    let [old, _] = [1, 2].map(|byte| -> Result<_> {
        guest.write(0, &[byte; 4096])?;
        cluster.drain("vm")?;
        Ok(std::fs::read(cluster.array_path("vm"))?)
    });
    cluster.kill("array")?;
    std::fs::write(cluster.array_path("vm"), old?)?;
    cluster.start("array")?;
    let _guest = Writer::steady(&uri)?;
    prometheus.fires("TandemDiskStopped", r#"disk="vm""#)
}

#[test]
fn the_counters_sector_cannot_be_written_and_is_then_mended() -> Result<()> {
    let (cluster, prometheus, uri) = watched(hosts(2), "8M")?;
    cluster.run(&["disk", "set", "vm", "--policy", "write-through"])?;
    let counter = std::fs::metadata(cluster.array_path("vm"))?.len() / 512 - 2;
    cluster.spoil_volume("vm", VolumeFault::Unwritable(counter))?;
    let _guest = Writer::steady(&uri)?;
    prometheus.fires("TandemStampsRefused", r#"disk="vm""#)?;
    cluster.spoil_volume("vm", VolumeFault::Heal)?;
    prometheus.wait_for(r#"absent(ALERTS{alertname="TandemStampsRefused"})"#)
}

#[test]
fn a_checkpoint_is_refused() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "monday"])?;
    prometheus.wait_for("count(tandem_host_refused_checkpoints_total == 0) == 2")?;
    cluster.refusal(&["disk", "checkpoint", "vm", "--job", "tuesday"])?;
    prometheus.fires("TandemCheckpointRefused", r#"host="h1""#)
}

#[test]
fn a_checkpoint_expires_and_is_then_released() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    let checkpoint = ["disk", "checkpoint", "vm", "--job", "nightly"];
    // On a slow machine it expires before the command returns.
    let _ = cluster.run(&[&checkpoint[..], &["--keep-for", "1s"]].concat());
    prometheus.fires("TandemCheckpointBroken", r#"disk="vm""#)?;
    let status = cluster.run(&["status"])?;
    ensure!(
        status.contains("vm [checkpoint-broken]") && status.contains("of job nightly"),
        "{status}"
    );

    cluster.refusal(&[&checkpoint[..], &["--release"]].concat())?;
    ensure!(!cluster.run(&["status"])?.contains("checkpoint-broken"));
    prometheus.wait_for(r#"absent(ALERTS{alertname="TandemCheckpointBroken"})"#)
}

#[test]
fn etcd_is_restored() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    let old = cluster.snapshot_etcd()?;
    cluster.force_detach("vm")?;
    cluster.attach("vm", "h2")?;
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(Some(&old))?;
    cluster.start("etcd")?;
    prometheus.fires("TandemEtcdHalted", "")?;
    cluster.run(&["recover", "--yes"])?;
    prometheus.wait_for("max(tandem_host_etcd_halted) == 0")
}

#[test]
fn etcd_dies_and_then_every_host() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    cluster.kill("etcd")?;
    prometheus.fires("TandemEtcdUnreachable", r#"host="h1""#)?;
    cluster.kill("h1")?;
    cluster.start("h1")?;
    prometheus.fires("TandemHostWaitsForEtcd", r#"host="h1""#)?;
    cluster.kill_together(&["h1", "h2"])?;
    prometheus.fires("TandemNoHostAnswers", "")
}

#[test]
fn an_evacuated_host_dies() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(3), "8M")?;
    cluster.run(&["host", "evacuate", "h3"])?;
    cluster.kill("h3")?;
    let address = cluster.process("h3")?.address;
    prometheus.fires("TandemHostNotScraped", &format!(r#"instance=~"{address}:.*""#))
}

#[test]
fn a_guest_writes_faster_than_the_array() -> Result<()> {
    let (_cluster, prometheus, uri) = watched(hosts(2).flash_size("384M").array_iops(5), "16G")?;
    let _guest = Writer::steady(&uri)?;
    prometheus.fires("TandemFlashFillingUp", r#"host="h1""#)
}

#[test]
fn the_cache_is_full() -> Result<()> {
    let (_cluster, prometheus, uri) = watched(hosts(2).array_iops(200), "16G")?;
    let _guest = Writer::flat_out(&uri)?;
    prometheus.fires("TandemDiskThrottled", r#"disk="vm""#)
}

#[test]
fn one_of_two_drives_is_deleted() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2).drives(2), "8M")?;
    std::fs::remove_file(cluster.flash_path("h1")?)?;
    prometheus.fires("TandemDriveOut", r#"host="h1""#)
}

#[test]
fn flash_rots_and_then_fails() -> Result<()> {
    const MARK: &[u8; 16] = b"find me on flash";
    let (cluster, prometheus, uri) = watched(hosts(2).set("hold", "1h"), "8M")?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    guest.write(0, &MARK.repeat(256))?;
    let place = cluster.find_in_flash("h1", MARK)?[100];
    cluster.rot_flash("h1", place..place + 1)?;
    assert!(guest.read(0, 4096)? == MARK.repeat(256));
    prometheus.fires("TandemFlashDamaged", r#"host="h1""#)?;

    cluster.kill("h2")?;
    let flash = cluster.start_on_faulty_flash("h2", FlashKind::File, FileMode::Working)?;
    cluster.wait_until_up("h2")?;
    let _guest = Writer::steady(&uri)?;
    flash.set(FileMode::Failing);
    prometheus.fires("TandemFlashFailing", r#"host="h2""#)
}

#[test]
fn the_array_is_slow_then_full_and_then_gone() -> Result<()> {
    let (cluster, prometheus, uri) = watched(hosts(2).array_latency("50ms"), "8M")?;
    let _guest = Writer::steady(&uri)?;
    prometheus.fires("TandemArraySlow", r#"host="h1""#)?;
    cluster.spoil_volume("vm", VolumeFault::Full)?;
    prometheus.fires("TandemArrayErrors", r#"host="h1""#)?;
    cluster.kill("array")?;
    prometheus.fires("TandemArrayUnreachable", r#"host="h1""#)
}

#[test]
fn a_mirrors_flash_is_slow() -> Result<()> {
    let (cluster, prometheus, uri) = watched(hosts(2), "8M")?;
    cluster.restart_with("h2", "flash_latency", "8ms")?;
    let _guest = Writer::steady(&uri)?;
    prometheus.fires("TandemDiskSlow", r#"cause="mirror-flash",at="h2""#)?;
    prometheus.fires("TandemWritesSlow", r#"host="h1""#)?;
    let p99 = prometheus.value(&crate::panel_query("Write p99, worst host")?)?;
    assert!(p99 >= Some(0.005), "the dashboard's p99 is {p99:?}");
    Ok(())
}

#[test]
fn a_certificate_is_about_to_end_and_is_renewed() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    let certs = cluster.dir().join("certs");
    for step in [
        "-in host-h2.crt -x509toreq -key host-h2.key -out short.csr",
        "-in short.csr -req -CA ca.crt -CAkey ca.key -days 10 -out short.crt",
    ] {
        let mut openssl = Command::new("openssl");
        openssl.args(["x509", "-copy_extensions", "copyall"]).args(step.split(' '));
        run_tool(openssl.current_dir(&certs))?;
    }
    std::fs::rename(certs.join("short.crt"), certs.join("host-h2.crt"))?;
    prometheus.fires("TandemCertificateEnding", r#"host="h2""#)?;
    assert!(cluster.run(&["status"])?.contains("h2 [certificate-ending]"));

    cluster.run(&["certs"])?;
    wait_for("the alert to end", || {
        ensure!(prometheus.query(r#"ALERTS{alertname="TandemCertificateEnding"}"#)?.is_empty());
        Ok(())
    })
}

#[test]
fn etcds_certificate_is_about_to_end_and_is_renewed() -> Result<()> {
    let (cluster, prometheus, _) = watched(hosts(2), "8M")?;
    let certs = cluster.dir().join("certs");
    for step in [
        "-in etcd.crt -x509toreq -key etcd.key -out short.csr",
        "-in short.csr -req -CA ca.crt -CAkey ca.key -days 10 -out short.crt",
    ] {
        let mut openssl = Command::new("openssl");
        openssl.args(["x509", "-copy_extensions", "copyall"]).args(step.split(' '));
        run_tool(openssl.current_dir(&certs))?;
    }
    std::fs::rename(certs.join("short.crt"), certs.join("etcd.crt"))?;
    prometheus.fires("TandemEtcdCertificateEnding", "")?;
    assert!(cluster.run(&["status"])?.contains("[etcd-certificate-ending]"));
    let check = cluster.command(&["certs", "check"]).output()?;
    assert!(!check.status.success() && String::from_utf8(check.stdout)?.contains("under 30 days"));

    cluster.run(&["certs"])?;
    prometheus.wait_for(r#"absent(ALERTS{alertname="TandemEtcdCertificateEnding"})"#)
}
