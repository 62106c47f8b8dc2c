//! The forecasts of time to full and to drain, against what then happens.

use std::ops::Range;
use std::thread::Builder;

use tandem_protocol::units::format_forecast;
use tandem_protocol::{Cause, Command, HostReport, Slowdown, Tuning, better_operation_bytes};
use tandem_sim::{Verdict, ms, seeded};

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

fn one_disk(disk_mib: u64, array_ops_per_second: u64) -> Verdict<Host> {
    let habit = Habit { disk_mib, write_kib: 4, writes_per_second: 600.0 };
    Host::new(layout(2, 128, array_ops_per_second), &[habit], 1)
}

fn larger_host(disk_mib: u64, rates: &[f64], array_ops_per_second: u64) -> Verdict<Host> {
    let habit = |&writes_per_second| Habit { disk_mib, write_kib: 4, writes_per_second };
    let habits: Vec<_> = rates.iter().map(habit).collect();
    Host::new(layout(2, 384, array_ops_per_second), &habits, 1)
}

/// A load that nobody chose. The array takes from a twentieth to two thirds of the writes.
fn drawn_host(seed: u64) -> Verdict<Host> {
    let mut random = seeded(seed);
    let mut between = |low: f64, high: f64| low * (high / low).powf(random.f64());
    let flash_mib = between(128.0, 256.0);
    let habits: Vec<_> = (0..between(1.0, 5.0) as i32)
        .map(|rank| {
            let write_kib = 4 * between(1.0, 2.5) as u64;
            Habit {
                disk_mib: (flash_mib * between(0.5, 32.0)) as u64,
                write_kib,
                writes_per_second: between(1600.0, 3200.0) / write_kib as f64 / 3f64.powi(rank),
            }
        })
        .collect();
    let writes: f64 = habits.iter().map(|it| it.writes_per_second).sum();
    let layout = layout(2, flash_mib as u32, (writes * between(0.05, 0.67)) as u64);
    let mut host = Host::new(layout, &habits, seed)?;
    host.skew = between(0.5, 4.0).max(1.0);
    Ok(host)
}

/// A forecast of time to full, and the times between which the flash then did fill. Never is infinite.
#[derive(Debug)]
struct Reading {
    soonest: f64,
    latest: f64,
    truth: Range<f64>,
}

impl Reading {
    /// The time that `FULL IN` gives, if it gives only one.
    fn figure(&self) -> Option<f64> {
        let shown =
            self.latest.is_finite().then(|| format_forecast(self.soonest, Some(self.latest)));
        (!shown?.contains('-')).then(|| (self.soonest * self.latest).sqrt())
    }

    fn is_right(&self) -> bool {
        let [from, to] =
            self.figure().map_or([self.soonest, self.latest], |it| [it / 1.5, it * 1.5]);
        from.max(self.soonest) <= self.truth.end && to >= self.truth.start
    }
}

/// Reads the forecast every few seconds, until flash is full or `seconds` have passed. Each must be right, but
/// for those of the last ten seconds, where one lump of freed space decides.
fn check_readings(host: &mut Host, seconds: usize) -> Verdict<Vec<Reading>> {
    let (mut forecasts, mut full) = (Vec::new(), seconds as f64..f64::INFINITY);
    for second in 0..seconds {
        if second >= 5 && second % 3 == 2 {
            forecasts.push((second as f64, host.report()?));
        }
        if host.watch(1)?.most_full_percent >= 80.0 {
            full = second as f64..second as f64 + 1.0;
            break;
        }
    }
    let reading = |(at, report): &(f64, HostReport)| Reading {
        soonest: report.seconds_to_full.unwrap_or(f64::INFINITY),
        latest: report.seconds_to_full_at_most.unwrap_or(f64::INFINITY),
        truth: full.start - at..full.end - at,
    };
    let readings: Vec<_> = forecasts.iter().map(reading).filter(|it| it.truth.end > 10.0).collect();
    let wrong: Vec<_> = readings.iter().filter(|it| !it.is_right()).collect();
    let figures = readings.iter().filter_map(Reading::figure).count();
    println!("full after {full:?} s; {figures} of {} readings were one figure", readings.len());
    assert!(!readings.is_empty() && wrong.is_empty(), "{wrong:.1?}");
    Ok(readings)
}

/// Destage frees much of this load, but that the flash will fill is never in doubt.
fn check_time_to_full(mut host: Host) -> Verdict {
    let readings = check_readings(&mut host, 200)?;
    assert!(readings.iter().any(|it| it.figure().is_some()), "{readings:.1?}");
    assert!(readings.iter().all(|it| it.latest.is_finite() && it.truth.end.is_finite()));
    Ok(())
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

#[test]
fn the_time_to_full_holds_although_the_array_takes_most_of_the_load() -> Verdict {
    let readings = check_readings(&mut one_disk(8192, 380)?, 200)?;
    assert!(readings.iter().any(|it| it.figure().is_some()), "{readings:.1?}");
    Ok(())
}

#[test]
fn a_load_far_beyond_the_array_always_gets_one_figure() -> Verdict {
    let readings = check_readings(&mut loaded_host(2048, 54, 1)?, 200)?;
    assert!(readings.iter().all(|it| it.figure().is_some()), "{readings:.1?}");
    Ok(())
}

#[test]
fn the_range_holds_for_a_lone_disk_on_the_edge_of_compacting() -> Verdict {
    check_readings(&mut larger_host(768, &[1800.0], 165)?, 200)?;
    check_readings(&mut one_disk(256, 70)?, 300).map(drop)
}

#[test]
fn the_range_holds_for_loads_near_balance() -> Verdict {
    let hosts = [one_disk(256, 100), one_disk(256, 85)];
    hosts.into_iter().try_for_each(|host| check_readings(&mut host?, 120).map(drop))
}

/// A load that fills the flash within a minute is far from balance, and must mostly get one figure.
fn check_drawn_loads(seeds: Range<u64>) -> Verdict {
    let check = |seed| check_readings(&mut drawn_host(seed)?, 120);
    let spawn = |seed| Builder::new().name(format!("seed {seed}")).spawn(move || check(seed));
    let runs: Vec<_> = seeds.map(|seed| spawn(seed).expect("a thread starts")).collect();
    let results: Vec<_> = runs.into_iter().map(|run| run.join()).collect();
    for result in results {
        let readings = result.expect("every seed passes")?;
        let figures = readings.iter().filter_map(Reading::figure).count();
        assert!(readings[0].truth.end > 60.0 || figures * 2 > readings.len(), "{readings:.1?}");
    }
    Ok(())
}

#[test]
fn the_range_holds_for_loads_that_are_drawn_at_random() -> Verdict {
    check_drawn_loads(0..8)
}

#[test]
fn the_range_holds_for_more_loads_that_are_drawn_at_random() -> Verdict {
    check_drawn_loads(8..16)
}

#[test]
fn a_load_that_will_level_off_is_never_said_to_fill_the_flash_for_certain() -> Verdict {
    let runs = [1, 2, 3].map(|seed| std::thread::spawn(move || check_levelling_off(seed)));
    runs.into_iter().try_for_each(|run| run.join().expect("every seed passes"))
}

fn check_levelling_off(seed: u64) -> Verdict {
    let mut host = loaded_host(512, 200, seed)?;
    let readings = check_readings(&mut host, 120)?;
    assert!(host.watch(20)?.most_full_percent > 60.0 && readings[0].truth.end.is_infinite());
    assert!(readings.iter().all(|it| it.latest.is_infinite()), "{readings:.1?}");
    Ok(())
}

#[test]
fn a_load_that_levels_off_well_below_the_limit_is_seldom_forecast_to_fill_the_flash() -> Verdict {
    let readings = check_readings(&mut loaded_host(512, 300, 1)?, 120)?;
    let alarms = readings.iter().filter(|it| it.soonest.is_finite()).count();
    assert!(readings[0].truth.end.is_infinite() && alarms * 4 < readings.len(), "{readings:.1?}");
    Ok(())
}

#[test]
fn flash_lasts_twice_as_long_with_the_size_of_operation_that_is_advised() -> Verdict {
    let (mut before, mut after) = (one_disk(2048, 100)?, one_disk(2048, 100)?);
    assert_eq!(better_operation_bytes(&before.report()?, 64 << 10), None);
    before.watch(5)?;
    let array_operation_bytes =
        better_operation_bytes(&before.report()?, 64 << 10).expect("larger operations would help");
    after.world.speeds_mut().array_operation_bytes = array_operation_bytes;
    after.world.retune(OWNER, Tuning { array_operation_bytes, ..Tuning::default() });
    after.watch(10)?;
    while before.watch(1)?.most_full_percent < 80.0 {
        assert!(after.watch(2)?.most_full_percent < 80.0, "with {array_operation_bytes} bytes");
    }
    Ok(())
}

#[test]
fn flash_that_would_level_off_is_said_to_fill_while_etcd_or_one_volume_is_away() -> Verdict {
    let fills = |mut report: HostReport, has_registry| {
        report.forecast(has_registry);
        report.seconds_to_full.is_some()
    };
    let (mut host, mut cases) = (loaded_host(512, 300, 1)?, 0);
    for _ in 0..20 {
        host.watch(1)?;
        let mut trend = host.world.report(OWNER)?.expect("the host runs");
        if trend.seconds_to_full.is_some() && !fills(trend.clone(), true) {
            assert!(fills(trend.clone(), false));
            let (cause, detail) = (Cause::ArrayUnreachable, String::new());
            trend.disks[0].slow.push(Slowdown { cause, peer: None, detail });
            assert!(fills(trend, true));
            cases += 1;
        }
    }
    assert!(cases > 0);
    Ok(())
}
