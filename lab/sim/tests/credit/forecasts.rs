//! The forecasts of time to full and to drain, against what then happens.

use tandem_protocol::Command;
use tandem_sim::{Verdict, ms};

use crate::host::{Habit, Host, OWNER, layout};

/// A busy disk and a quieter one, which write at random for so long that sweeps have become short.
fn loaded_host(disk_mib: u64, array_ops_per_second: u64) -> Verdict<Host> {
    let habit = |writes_per_second| Habit { disk_mib, write_kib: 4, writes_per_second };
    Host::new(layout(2, 128, array_ops_per_second), &[habit(600.0), habit(100.0)], 1)
}

fn assert_is_near(forecast: Option<f64>, seconds: f64) {
    let ratio = forecast.expect("there is a forecast") / seconds;
    assert!(
        (1.0 / 1.5..1.5).contains(&ratio),
        "{forecast:?} s were forecast, and it took {seconds}"
    );
}

#[test]
fn the_time_to_drain_holds_although_short_sweeps_merge_far_less_than_a_drain() -> Verdict {
    let mut host = loaded_host(96, 100)?;
    host.fill_to(50.0)?;
    host.watch(20)?;
    let (forecast, began) = (host.report()?.seconds_to_drain, host.world.now());
    let drain = |disk| host.world.command(OWNER, Command::Drain(disk)).expect("the host runs");
    let drains: Vec<_> = [1, 2].map(tandem_log::DiskId).map(drain).into();
    while drains.iter().any(|id| host.world.result(*id).is_none()) {
        host.world.run_for(ms(100))?;
    }
    assert_is_near(forecast, (host.world.now() - began).as_secs_f64());
    Ok(())
}

#[test]
fn the_time_to_full_holds_although_space_comes_back_in_lumps() -> Verdict {
    let (mut host, mut forecasts) = (loaded_host(512, 200)?, Vec::new());
    host.watch(5)?;
    while host.full_percent()? < 80.0 {
        forecasts.push((host.world.now(), host.report()?.seconds_to_full));
        host.watch(1)?;
    }
    forecasts.truncate(forecasts.len() - 10);
    assert!(forecasts.len() > 20);
    for (at, forecast) in forecasts {
        assert_is_near(forecast, (host.world.now() - at).as_secs_f64());
    }
    Ok(())
}
