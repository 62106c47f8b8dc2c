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

/// Checks each second's forecast, but for the last ten, where one lump of freed space decides.
fn check_time_to_full(mut host: Host) -> Verdict {
    let mut forecasts = Vec::new();
    host.watch(5)?;
    loop {
        forecasts.push((host.world.now(), host.report()?.seconds_to_full));
        if host.watch(1)?.most_full_percent >= 80.0 {
            break;
        }
    }
    forecasts.truncate(forecasts.len() - 10);
    assert!(forecasts.len() > 20);
    for (at, forecast) in forecasts {
        assert_is_near(forecast, (host.world.now() - at).as_secs_f64());
    }
    Ok(())
}

fn one_disk(disk_mib: u64, array_ops_per_second: u64) -> Verdict<Host> {
    let habit = Habit { disk_mib, write_kib: 4, writes_per_second: 600.0 };
    Host::new(layout(2, 128, array_ops_per_second), &[habit], 1)
}

#[test]
fn the_time_to_full_holds_although_space_comes_back_in_lumps() -> Verdict {
    check_time_to_full(loaded_host(512, 200)?)
}

#[test]
fn the_time_to_full_holds_although_destage_merges_ever_more() -> Verdict {
    check_time_to_full(one_disk(256, 100)?)
}

#[test]
fn the_time_to_full_holds_although_the_array_takes_most_of_the_load() -> Verdict {
    check_time_to_full(one_disk(8192, 380)?)
}

#[test]
fn a_load_that_will_level_off_is_seldom_forecast_to_fill_the_flash() -> Verdict {
    let (mut host, mut alarms) = (loaded_host(512, 300)?, 0);
    for _ in 0..120 {
        assert!(host.watch(1)?.most_full_percent < 80.0);
        alarms += u32::from(host.report()?.seconds_to_full.is_some());
    }
    assert!(host.full_percent()? > 60.0 && alarms < 30, "{alarms} of 120");
    Ok(())
}
