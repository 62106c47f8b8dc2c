//! The demo checks every block itself, so it only has to run to its end.

use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::run_tool;

#[test]
fn the_demo_loses_nothing_through_a_kill_and_a_move() -> Result<()> {
    let mut demo = Command::new(env!("CARGO_BIN_EXE_e2e-tandem-lab"));
    let report: serde_json::Value =
        serde_json::from_str(&run_tool(demo.args(["demo", "--step", "1s", "--json"]))?)?;
    for phase in ["tandem", "bare_array", "through_failover", "through_migration"] {
        assert!(report[phase]["writes"].as_u64() > Some(0), "{report}");
    }
    Ok(())
}
