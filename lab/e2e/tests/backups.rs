//! Incremental backups on real processes.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool};
use tandem_guest::Client;

const CHUNK: u64 = 64 << 10;

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).up()
}

/// The chunks that have this type in a context.
fn chunks(uri: &str, context: &str, kind: u64) -> Result<BTreeSet<u64>> {
    let map = run_tool(Command::new("nbdinfo").args(["--json", &format!("--map={context}"), uri]))?;
    let map: Vec<Value> = serde_json::from_str(&map)?;
    let place = |it: &Value| it["offset"].as_u64().zip(it["length"].as_u64());
    let extents = map.iter().filter(|it| it["type"] == kind).filter_map(place);
    Ok(extents.flat_map(|(offset, len)| offset / CHUNK..(offset + len).div_ceil(CHUNK)).collect())
}

/// Makes a checkpoint, and returns its URI and what the command says has changed.
fn checkpoint(cluster: &Cluster, flags: &[&str]) -> Result<(String, Value)> {
    let mut made: Value = cluster.json(&[&["disk", "checkpoint", "vm"], flags].concat())?;
    Ok((made["nbd"].as_str().context("no URI")?.to_owned(), made["changed"].take()))
}

#[test]
fn scattered_writes_to_a_terabyte_are_mapped_exactly_after_their_owners_death() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(2));
    cluster.create_disk("vm", "1T")?;
    let mut disk = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    checkpoint(&cluster, &["--job", "a"])?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    let written = BTreeSet::from_iter((0..1000).map(|_| rng.u64(..(1 << 40) / CHUNK)));
    for (count, chunk) in written.iter().enumerate() {
        disk.write(chunk * CHUNK + rng.u64(..16) * 4096, &[1; 4096])?;
        if count == 500 {
            cluster.drain("vm")?;
        }
    }
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;

    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    let (context, bytes) = ("qemu:dirty-bitmap:a", written.len() as u64 * CHUNK);
    assert_eq!(changed, json!({"context": context, "bytes": bytes, "everything_because": null}));
    assert_eq!(chunks(&uri, context, 1)?, written);
    assert_eq!(chunks(&uri, "base:allocation", 0)?, written);

    // Neither the maps nor the frames of the shorter ring are taken for somebody's data.
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    let volume = cluster.array_path("vm").display().to_string();
    cluster.run(&["disk", "add", "vm", "--volume", &volume, "--size", "1T"]).map(drop)
}

#[test]
fn an_unknown_job_marks_everything_and_the_command_says_so() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    assert!(changed["everything_because"].is_string() && changed["bytes"] == 8 << 20, "{changed}");
    let command =
        |since| ["disk", "checkpoint", "vm", "--job", "b", "--existing", "--since", since];
    assert!(cluster.run(&command("a"))?.contains("which is all of it"));
    assert!(cluster.refusal(&command("c"))?.contains("made with --since a"));

    let info: Value =
        serde_json::from_str(&run_tool(Command::new("nbdinfo").args(["--json", &uri]))?)?;
    assert_eq!(info["exports"][0]["contexts"], json!(["base:allocation", "qemu:dirty-bitmap:a"]));
    assert_eq!(chunks(&uri, "qemu:dirty-bitmap:a", 1)?.len(), 128);
    assert!(chunks(&uri, "qemu:dirty-bitmap:c", 1).is_err());
    Ok(())
}
