//! What an operator's limits and weights do.

use tandem_log::DiskId;
use tandem_sim::Verdict;

use crate::host::{Habit, Host, layout};

const EAGER: Habit = Habit { disk_mib: 256, write_kib: 4, writes_per_second: 4000.0 };

#[test]
fn a_write_limit_holds_its_disk_and_no_other() -> Verdict {
    let mut layout = layout(2, 256, 150_000);
    layout.disks = Host::disks(&[EAGER; 2]);
    layout.disks[0].spec.write_limit = Some(500);
    let mut host = Host::with_disks(layout, &[EAGER; 2], 1)?;
    host.watch(1)?;
    let seen = host.watch(3)?;
    let (limited, free) = (seen.writes_each_second(0), seen.writes_each_second(1));
    assert!(limited.iter().all(|rate| (475..=525).contains(rate)), "{limited:?}");
    assert!(free.iter().all(|rate| *rate > 3900), "{free:?}");
    Ok(())
}

#[test]
fn of_two_disks_that_are_slowed_the_one_with_more_weight_writes_more() -> Verdict {
    let mut host = Host::new(layout(2, 64, 400), &[EAGER; 2], 1)?;
    host.world.set_weight(DiskId(1), 4);
    host.fill_to(80.0)?;
    host.watch(10)?;
    let seen = host.watch(30)?;
    let [heavy, light] = [0, 1].map(|guest| seen.writes_each_second(guest).iter().sum::<usize>());
    assert!(heavy > 2 * light && light > 0, "{heavy} against {light}");
    Ok(())
}
