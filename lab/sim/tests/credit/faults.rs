//! What one fault costs a light guest, on a host that its neighbours have put in debt.

use std::time::Duration;

use tandem_sim::{Fault, Verdict, ms};

use crate::host::{Habit, Host, OWNER, layout};

const HEAVY: Habit = Habit { disk_mib: 1024, write_kib: 32, writes_per_second: 300.0 };
const LIGHT: Habit = Habit { disk_mib: 1024, write_kib: 4, writes_per_second: 6.0 };
const LIGHT_GUESTS: usize = 6;

fn in_debt(flash_mib: u32) -> Verdict<Host> {
    let habits = [[LIGHT; LIGHT_GUESTS].as_slice(), &[HEAVY; 10]].concat();
    let mut host = Host::new(layout(2, flash_mib, 300), &habits, 1)?;
    host.fill_to(80.0)?;
    host.watch(3)?;
    Ok(host)
}

fn slowest_light_write(host: &mut Host, seconds: usize) -> Verdict<Duration> {
    let seen = host.watch(seconds)?;
    Ok((0..LIGHT_GUESTS).map(|guest| seen.slowest(guest)).max().expect("there are some"))
}

#[test]
fn an_outage_of_the_registry_holds_no_light_guest_for_a_second() -> Verdict {
    let mut host = in_debt(128)?;
    host.world.inject(Fault::RegistryDown);
    let during = slowest_light_write(&mut host, 60)?;
    host.world.lift(Fault::RegistryDown);
    let after = slowest_light_write(&mut host, 5)?;
    assert!(during.max(after) < ms(1000), "{during:?} during it, and {after:?} after it");
    Ok(())
}

#[test]
fn no_light_guests_write_stays_behind_once_the_array_is_back_from_a_stall() -> Verdict {
    let mut host = in_debt(32)?;
    host.world.inject(Fault::ArrayStalls(OWNER));
    host.fill_to(90.0)?;
    host.watch(9)?;
    host.world.lift(Fault::ArrayStalls(OWNER));
    host.watch(2)?;
    let slowest = slowest_light_write(&mut host, 35)?;
    assert!(slowest < ms(1000), "{slowest:?}");
    Ok(())
}
