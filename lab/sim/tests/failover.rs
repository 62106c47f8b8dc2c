//! The hosts' part of `tandem host failover`.

use tandem_protocol::{Command, Outcome, Refusal};
use tandem_sim::{Fault, Layout, Node, Verdict, World};

const DEAD: Node = Node(0);
const FIRST: Node = Node(1);
const SECOND: Node = Node(2);

#[test]
fn of_two_hosts_that_are_told_to_take_a_dead_hosts_disk_the_first_keeps_it() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    let take = Command::TakeFrom { disk, from: DEAD.id() };
    assert_eq!(world.order(FIRST, take.clone())?, Err(Refusal::NotAttached));
    world.attach(DEAD, disk)?;
    world.write(DEAD, disk, 0..8)?;
    world.inject(Fault::Down(DEAD));

    let taken = world.order(FIRST, take.clone())?;
    assert!(matches!(taken, Ok(Outcome::Exported(_))));
    assert_eq!(world.order(SECOND, take.clone())?, Err(Refusal::AttachedElsewhere(FIRST.id())));
    assert_eq!(world.order(FIRST, take)?, taken);
    world.read_back(FIRST, disk)
}

#[test]
fn a_witness_does_not_vouch_for_a_peer_that_fell_silent_a_moment_ago() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(DEAD, disk)?;
    world.write(DEAD, disk, 0..8)?;
    let hears = |world: &mut World| {
        let answer = world.order(FIRST, Command::Witness(DEAD.id()))?;
        Verdict::Ok(matches!(answer, Ok(Outcome::Witness(witness)) if witness.hears_host))
    };
    assert!(hears(&mut world)?);
    world.inject(Fault::Paused(DEAD));
    assert!(!hears(&mut world)?);
    Ok(())
}

#[test]
fn a_host_that_is_nobodys_partner_is_still_heard() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.set_evacuating(DEAD, true);
    world.run_for(std::time::Duration::from_secs(5))?;
    let answer = world.order(FIRST, Command::Witness(DEAD.id()))?;
    assert!(matches!(answer, Ok(Outcome::Witness(witness)) if witness.hears_host));
    Ok(())
}

#[test]
fn a_disk_that_moves_with_its_group_keeps_its_data_and_counts_only_a_force_as_one() -> Verdict {
    for is_force in [false, true] {
        let mut world = World::new(Layout::plain(3), 1);
        let disk = world.disks()[0];
        world.attach(DEAD, disk)?;
        world.write(DEAD, disk, 0..8)?;
        let serve = world.move_with_group(disk, FIRST, is_force).expect("it is attached elsewhere");
        let served = world.order(FIRST, serve)?;
        assert!(matches!(served, Ok(Outcome::Exported(_))));
        assert_eq!(world.entry(disk).times_forced, u32::from(is_force));
        world.read_back(FIRST, disk)?;

        let again =
            world.order(FIRST, Command::Attach { disk, force: true, accept_loss: false })?;
        assert_eq!(again == served, is_force, "only a force can be repeated");
    }
    Ok(())
}
