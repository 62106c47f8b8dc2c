//! The forecasts of time to full and to drain, against what then happens.

use tandem_protocol::{Command, Tuning};
use tandem_sim::{Verdict, ms};

use crate::host::{Habit, Host, OWNER, layout};

/// A busy disk and a quieter one, which write at random for so long that sweeps have become short.
fn loaded_host(disk_mib: u64, array_ops_per_second: u64, seed: u64) -> Verdict<Host> {
    let habit = |writes_per_second| Habit { disk_mib, write_kib: 4, writes_per_second };
    Host::new(layout(2, 128, array_ops_per_second), &[habit(600.0), habit(100.0)], seed)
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
    let mut host = loaded_host(96, 100, 1)?;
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

/// Each second's forecast over the truth, but for the last ten, where one lump of freed space decides.
fn ratios(mut host: Host) -> Verdict<Vec<f64>> {
    let mut forecasts = Vec::new();
    host.watch(5)?;
    loop {
        forecasts.push((host.world.now(), host.report()?.seconds_to_full.unwrap_or(f64::INFINITY)));
        if host.watch(1)?.most_full_percent >= 80.0 {
            break;
        }
    }
    forecasts.truncate(forecasts.len() - 10);
    assert!(forecasts.len() > 20);
    Ok(forecasts.iter().map(|(at, it)| it / (host.world.now() - *at).as_secs_f64()).collect())
}

fn are_within(factor: f64, ratios: &[f64]) -> bool {
    ratios.iter().all(|it| (1.0 / factor..factor).contains(it))
}

fn check_time_to_full(host: Host) -> Verdict {
    let ratios = ratios(host)?;
    assert!(are_within(1.5, &ratios), "{ratios:.2?}");
    Ok(())
}

fn one_disk(disk_mib: u64, array_ops_per_second: u64) -> Verdict<Host> {
    let habit = Habit { disk_mib, write_kib: 4, writes_per_second: 600.0 };
    Host::new(layout(2, 128, array_ops_per_second), &[habit], 1)
}

/// Logging again flattens the last part of the way to full, so one lump must be a smaller part of the flash.
fn larger_host(disk_mib: u64, rates: &[f64], array_ops_per_second: u64) -> Verdict<Host> {
    let habit = |&writes_per_second| Habit { disk_mib, write_kib: 4, writes_per_second };
    let habits: Vec<_> = rates.iter().map(habit).collect();
    Host::new(layout(2, 384, array_ops_per_second), &habits, 1)
}

#[test]
fn the_time_to_full_holds_although_space_comes_back_in_lumps() -> Verdict {
    check_time_to_full(larger_host(1536, &[1800.0, 300.0], 330)?)
}

#[test]
fn the_time_to_full_holds_although_destage_merges_ever_more() -> Verdict {
    let mut host = one_disk(256, 70)?;
    host.world.retune(OWNER, Tuning { relog_bytes_per_second: 0, ..Tuning::default() });
    check_time_to_full(host)
}

/// Half of this log is live, so compacting starts and stops by chance.
#[test]
fn still_open_the_time_to_full_scatters_for_a_lone_disk_on_the_edge_of_compacting() -> Verdict {
    let ratios = ratios(larger_host(768, &[1800.0], 165)?)?;
    assert!(!are_within(1.5, &ratios) && are_within(5.0, &ratios), "{ratios:.2?}");
    Ok(())
}

#[test]
fn the_time_to_full_holds_although_the_array_takes_most_of_the_load() -> Verdict {
    check_time_to_full(one_disk(8192, 380)?)
}

#[test]
fn a_load_that_will_level_off_is_seldom_forecast_to_fill_the_flash() -> Verdict {
    let runs = [1, 2, 3].map(|seed| std::thread::spawn(move || check_levelling_off(seed)));
    runs.into_iter().try_for_each(|run| run.join().expect("every seed passes"))
}

fn check_levelling_off(seed: u64) -> Verdict {
    let (mut host, mut alarms) = (loaded_host(512, 200, seed)?, 0);
    for _ in 0..120 {
        assert!(host.watch(1)?.most_full_percent < 80.0);
        alarms += u32::from(host.report()?.seconds_to_full.is_some());
    }
    assert!(host.full_percent()? > 60.0 && alarms < 30, "{alarms} of 120");
    Ok(())
}
