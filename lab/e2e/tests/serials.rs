//! The serial numbers that a guest tells its disks apart by.

use std::thread;

use anyhow::{Context, Result};
use serde_json::Value;
use tandem_cluster::harness::Cluster;

const NAMES: [&str; 4] = [
    "customer-4711-web-01-disk-0",
    "customer-4711-web-01-disk-1",
    "customer-4711-web-01-disk-2",
    "customer-4711-web-01",
];

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()
}

fn serial(cluster: &Cluster, name: &str) -> Result<String> {
    let disk: Value = cluster.json(&["disk", "show", name])?;
    Ok(disk["serial"].as_str().context("the disk has no serial number")?.into())
}

#[test]
fn disks_whose_names_begin_alike_get_different_serials_and_the_first_keeps_its_own() -> Result<()> {
    let cluster = &cluster()?;
    cluster.create_disk(NAMES[0], "16M")?;
    thread::scope(|scope| {
        let create = |name| scope.spawn(move || cluster.create_disk(name, "16M"));
        let commands = [NAMES[1], NAMES[2], NAMES[3]].map(create);
        commands.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })?;
    cluster.create_disk(NAMES[0], "16M")?;
    let serials = NAMES.iter().map(|name| serial(cluster, name)).collect::<Result<Vec<_>>>()?;
    assert_eq!(serials[0], "customer-4711-web-01");
    for (at, one) in serials.iter().enumerate() {
        assert!(one.len() == 20 && !serials[..at].contains(one), "{serials:?}");
    }
    Ok(())
}

#[test]
fn a_serial_that_a_guest_may_know_changes_only_on_request_and_status_names_twins() -> Result<()> {
    let cluster = &cluster()?;
    for name in [NAMES[0], "other"] {
        cluster.create_disk(name, "16M")?;
        cluster.attach(name, "h1")?;
    }
    let has_twins =
        || anyhow::Ok(cluster.status()?["problems"].to_string().contains("same-serial"));
    assert!(!has_twins()?);
    cluster.run(&["disk", "set", "other", "--serial", NAMES[3]])?;
    cluster.create_disk(NAMES[0], "16M")?;
    assert_eq!(serial(cluster, NAMES[0])?, NAMES[3]);
    assert!(has_twins()?);

    for bad in ["", "a b", "twenty-one-characters"] {
        let error = cluster.run(&["disk", "set", "other", "--serial", bad]).err();
        assert!(format!("{error:?}").contains("is not a serial number"), "{error:?}");
    }
    cluster.run(&["disk", "set", "other", "--serial", "data"])?;
    assert!(!has_twins()?);
    Ok(())
}

#[test]
fn a_new_disk_does_not_take_a_short_serial_that_was_chosen_for_another() -> Result<()> {
    let cluster = &cluster()?;
    cluster.create_disk("old", "16M")?;
    cluster.run(&["disk", "set", "old", "--serial", "data-1"])?;
    cluster.create_disk("data-1", "16M")?;
    assert_eq!(serial(cluster, "old")?, "data-1");
    assert!(serial(cluster, "data-1")?.starts_with("data-1-"));
    Ok(())
}
