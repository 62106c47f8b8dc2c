//! The benchmark runs, and checks what it reads. How fast anything is does not matter here.
#![allow(clippy::unwrap_used)]

use std::process::{Command, Stdio};

use serde_json::Value;
use tandem_cluster::harness::{KillOnDrop, run_tool, wait_until};

const SMALL: &str = "--disks 3 --rate 400 --duration 1s --flash-size 128M --cores 0";

fn bench(dir: &tempfile::TempDir, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e-tandem-lab"));
    command.current_dir(dir).args(["bench", "--json", "--dir", "."]).args(args.split(' '));
    command
}

/// Runs in memory, since a busy machine's own disk can be slower than the array that it is to outrun.
fn runs(args: &str) -> Vec<Value> {
    runs_in(in_memory(), &format!("{args} --flash-io mapped"))
}

fn in_memory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

/// Also checks that every run completed writes without errors, and left nothing behind.
fn runs_in(dir: tempfile::TempDir, args: &str) -> Vec<Value> {
    let outcome: Value = serde_json::from_str(&run_tool(&mut bench(&dir, args)).unwrap()).unwrap();
    assert_eq!(std::fs::read_dir(&dir).unwrap().count(), 0);
    let runs = outcome["runs"].as_array().unwrap().clone();
    for run in &runs {
        assert!(run["figures"]["errors"] == 0, "{run}");
        assert!(run["figures"]["worst_host_p99_us"].as_f64() > Some(0.0), "{run}");
    }
    runs
}

#[test]
fn a_cluster_starts_dirty_and_every_sector_is_checked() {
    let figures = &runs(&format!("{SMALL} --subjects tandem --array-iops 100"))[0]["figures"];
    assert!(figures["dirty_at_start_bytes"].as_u64() > Some(0), "{figures}");
    assert!(figures["sectors_checked_in_reads"].as_u64() > Some(0), "{figures}");
    assert!(figures["sectors_checked_at_end"].as_u64() > Some(3 * (128 << 20) / 512), "{figures}");
}

#[test]
fn traced_workloads_read_all_over_disks_that_were_written_beforehand() {
    for load in ["--workload mixed", "--workload database --front-end nbd"] {
        let args = format!("--disks 2 --rate 400 --duration 1s --flash-size 384M --cores 0 {load}");
        // Without the hold, the fill must write faster than destage drains whole runs of blocks.
        let run = &runs(&format!("{args} --subjects tandem --array-iops 50 --set hold=1h"))[0];
        let figures = &run["figures"];
        assert!(figures["least_dirty_share_at_start"].as_f64() > Some(0.05), "{run}");
        assert!(figures["read_hit_share"].as_f64() > Some(0.9), "{run}");
        assert!(figures["sectors_checked_in_reads"].as_u64() > Some(0), "{run}");
    }
}

#[test]
fn a_host_whose_last_requests_wait_over_ten_milliseconds_counts_as_behind() {
    let args = format!("{SMALL} --subjects tandem --flash-latency 20ms --dirty 0 --owners 1");
    assert_eq!(runs(&args)[0]["figures"]["hosts_that_fell_behind"], 1);
}

#[test]
fn bulk_writes_and_the_small_writes_beside_them_are_reported_apart() {
    let run = &runs(&format!("{SMALL} --subjects tandem --bulk 20 --dirty 0"))[0];
    let count = |kind: &str| run["latency_us"][kind]["count"].as_u64().unwrap();
    assert!(count("bulk_write") > 0 && count("small_write_beside_bulk") > 1000, "{run}");
    assert!(count("h1") < count("small_write_beside_bulk"), "{run}");
}

#[test]
fn on_loop_devices_tandem_and_the_floor_both_use_io_uring_and_direct_io() {
    if !rustix::process::geteuid().is_root() {
        return skip("root, for loop devices");
    }
    let runs = runs(&format!("{SMALL} --hosts 2 --loop-device --dirty 0"));
    let paths: Vec<_> = runs.iter().map(|run| &run["conditions"]["flash_reached_by"]).collect();
    assert_eq!(paths, ["io_uring, direct"; 2]);
}

#[test]
fn flash_in_memory_is_reached_as_a_drive_is_unless_it_is_to_be_mapped() {
    let args = format!("{SMALL} --hosts 2 --subjects tandem,mapped=--flash-io=mapped --dirty 0");
    let runs = runs_in(in_memory(), &args);
    let paths: Vec<_> = runs.iter().map(|run| &run["conditions"]["flash_reached_by"]).collect();
    assert_eq!(paths, ["polled, direct", "mapped memory"]);
}

#[test]
fn variants_that_take_turns_each_get_their_own_figures() {
    let subjects = "--turns --subjects tandem,nbd=--front-end=nbd";
    let runs = runs_in(in_memory(), &format!("{SMALL} --hosts 2 --dirty 0 {subjects}"));
    let front_ends: Vec<_> = runs.iter().map(|run| &run["conditions"]["front_end"]).collect();
    assert_eq!(front_ends, ["vhost", "nbd"]);
    assert!(runs.iter().all(|run| run["figures"]["sectors_checked_at_end"].as_u64() > Some(0)));
}

#[test]
fn a_flooded_host_serves_every_guest_and_gives_up_neither_its_flash_nor_a_link() {
    if !rustix::process::geteuid().is_root() {
        return skip("root, for loop devices and namespaces");
    }
    let args = "flood --duration 5s --flash-size 512M --hosts 3 --cores 0 --no-drain";
    let run = &runs_in(tempfile::tempdir().unwrap(), args)[0];
    let figures = &run["figures"];
    assert!(figures["flash_failures"] == 0 && figures["link_drops"] == 0, "{run}");
    assert!(figures["ram_beyond_index_most_bytes"].as_u64() < Some(512 << 20), "{run}");
    for guests in ["cold_read", "fragment_read", "failed_over", "large_write", "small_write"] {
        assert!(figures[format!("{guests}_megabytes_per_second")].as_f64() > Some(0.0), "{run}");
    }
}

#[test]
fn moved_disks_are_followed_over_both_front_ends() {
    for front_end in ["nbd", "vhost"] {
        let moved = &runs(&format!("migration {SMALL} --dirty 4M --front-end {front_end}"))[0];
        assert_eq!(moved["figures"]["disks_moved"], 3);
    }
}

#[test]
fn a_dead_hosts_guests_restart_on_the_survivors_and_the_repair_is_timed() {
    let small = "--disks 2 --lost-disks 3 --rate 200 --dirty 40M --array-iops 20 --cores 0";
    for variant in ["--small-records --front-end nbd", "--fault pause"] {
        let args = format!("host-failover {small} --flash-size 1G --duration 60s {variant}");
        let figures = &runs(&args)[0]["figures"];
        let figure = |name: &str| figures[name].as_f64().unwrap();
        assert!(figure("dirty_at_failover_bytes") > 0.0 && figure("repaired_bytes") > 0.0);
        let command = figure("failover_command_seconds");
        assert!(command > 0.0 && figure("first_write_seconds") > command, "{figures}");
        assert!(figure("protected_again_after_seconds") > command, "{figures}");
    }
}

#[test]
fn the_survivors_misses_are_timed_while_cold_disks_arrive() {
    let small = "--disks 2 --lost-disks 3 --rate 1000 --array-iops 50 --cores 0 --no-drain";
    let figures = &runs(&format!("cold-start {small} --dirty 40M --flash-size 1G --duration 4s"))
        [0]["figures"];
    assert!(figures["miss_over_bare_array_p99"].as_f64() > Some(0.0), "{figures}");
    assert!(figures["cold_disk_reads_per_second"].as_f64() > Some(0.0), "{figures}");
}

#[test]
fn a_cleanly_restarted_host_hits_as_before_unless_its_flash_is_older() {
    let small = "--disks 2 --rate 100 --duration 1s --dirty 64M --flash-size 512M --cores 0";
    let figures = &runs(&format!("clean-restart {small} --array-iops 200"))[0]["figures"];
    assert!(figures["hit_share_after_stop"].as_f64() > Some(0.85), "{figures}");
    assert!(figures["hit_share_on_older_flash"].as_f64() < Some(0.5), "{figures}");
}

#[test]
fn a_replayed_trace_has_its_misses_counted() {
    let dir = in_memory();
    let requests = "0 W 0 8\n0 R 0 8\n0 R 800 8\n0 R 4000 8\n1 R 800 8\n";
    std::fs::write(dir.path().join("trace"), requests).unwrap();
    let printed = run_tool(&mut bench(&dir, "replay --requests trace --flash-size 128M --cores 0"));
    let outcome: Value = serde_json::from_str(&printed.unwrap()).unwrap();
    assert_eq!(outcome["runs"][0]["figures"]["read_misses"], 3);
}

#[test]
fn every_operation_is_timed_and_the_array_ends_with_its_zeros() {
    let dir = in_memory();
    let printed = run_tool(&mut bench(&dir, "operations --dirty 64M --flash-size 512M --cores 0"));
    let outcome: Value = serde_json::from_str(&printed.unwrap()).unwrap();
    assert_eq!(outcome["runs"][0]["latency_us"].as_object().unwrap().len(), 8);
    assert!(outcome["runs"][0]["figures"]["sectors_checked_at_end"].as_u64() > Some(0));
}

#[test]
fn a_run_can_be_traced() {
    let dir = in_memory();
    // The load must outlast the start of the commands that trace it.
    let longer = SMALL.replace("--duration 1s", "--duration 10s");
    let args =
        format!("{longer} --subjects tandem --dirty 0 --hosts 2 --trace 1s --flash-io mapped");
    let printed = String::from_utf8(bench(&dir, &args).output().unwrap().stderr).unwrap();
    assert_eq!(printed.matches("The slowest 1% of small writes").count(), 2, "{printed}");
}

#[test]
fn the_floor_and_the_peers_are_measured_in_turn() {
    let over_nbd = runs(&format!("{SMALL} --hosts 2 --subjects floor,qemu,nbdkit --front-end nbd"));
    let subjects: Vec<_> = over_nbd.iter().map(|run| &run["subject"]).collect();
    assert_eq!(subjects, ["floor", "qemu", "nbdkit"]);
    assert!(over_nbd[1]["figures"]["sectors_checked_at_end"].as_u64() > Some(0));
    runs(&format!("{SMALL} --hosts 2 --subjects qemu --front-end vhost --workload mixed"));
}

#[test]
fn the_floor_returns_every_sector_under_mixed_requests() {
    let run = &runs(&format!("{SMALL} --subjects floor --workload mixed --dirty 4M"))[0];
    assert!(run["figures"]["sectors_checked_in_reads"].as_u64() > Some(0), "{run}");
    assert!(run["figures"]["sectors_checked_at_end"].as_u64() > Some(0), "{run}");
}

#[test]
fn the_floor_reads_and_writes_on_the_stand_in_for_a_drive() {
    let args = format!("{SMALL} --subjects floor --hosts 2 --dirty 0 --no-drain");
    let run = &runs_in(in_memory(), &args)[0];
    assert_eq!(run["conditions"]["flash_reached_by"], "polled, direct");
    assert!(run["figures"]["sectors_checked_in_reads"].as_u64() > Some(0), "{run}");
}

#[test]
fn a_server_that_forgets_writes_fails_the_benchmark() {
    let dir = in_memory();
    let mut forgetful = Command::new("nbdkit");
    forgetful.args(["--exit-with-parent", "-U", "socket", "-P", "pid", "null", "16M"]);
    let mut forgetful = forgetful.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap();
    wait_until("nbdkit", || dir.path().join("pid").exists()).unwrap();
    let outcome = run_tool(&mut bench(
        &dir,
        "--uri nbd+unix:///?socket=socket --duration 1s --cores 0 --no-drain",
    ));
    forgetful.kill().and_then(|()| forgetful.wait()).unwrap();
    assert!(outcome.unwrap_err().to_string().contains("WRONG DATA"));
}

#[test]
fn a_later_run_on_a_site_finds_an_acknowledged_write_that_was_lost_meanwhile() {
    let dir = in_memory();
    let image = std::fs::File::create(dir.path().join("image")).unwrap();
    image.set_len(16 << 20).unwrap();
    let mut server = Command::new("nbdkit");
    server.args(["--exit-with-parent", "-U", "socket", "-P", "pid", "file", "image"]);
    let _server = KillOnDrop(server.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap());
    wait_until("nbdkit", || dir.path().join("pid").exists()).unwrap();
    let site = |flags: &str| {
        let args = "site --uri nbd+unix:///?socket=socket --duration 1s --dirty 0 --workload plain";
        run_tool(&mut bench(&dir, &format!("{args} {flags}")))
    };
    site("--ledgers ledgers --rate 400").unwrap();
    site("--ledgers ledgers --rate 1").unwrap();
    image.set_len(0).and_then(|()| image.set_len(16 << 20)).unwrap();
    site("--rate 1").unwrap();
    assert!(site("--ledgers ledgers --rate 1").unwrap_err().to_string().contains("WRONG DATA"));
}

/// Says that a test cannot run here. A passing test's output is hidden, so `scripts/run-tests` also
/// collects these in a file, and prints that last.
fn skip(needs: &str) {
    use std::io::Write;
    let line =
        format!("SKIPPED: {} needs {needs}\n", std::thread::current().name().unwrap_or("a test"));
    eprint!("{line}");
    if let Some(path) = std::env::var_os("TANDEM_SKIPPED_TESTS") {
        std::fs::File::options()
            .append(true)
            .open(path)
            .and_then(|mut it| it.write_all(line.as_bytes()))
            .expect("the list can be written");
    }
}
