//! Where disks with three copies are placed in a large fleet.

use std::collections::BTreeSet;

use tandem_log::{DiskId, HostId};
use tandem_sim::{DiskLayout, Fault, Layout, Node, Verdict, World, secs};

const HOSTS: u16 = 28;
const DISKS: u64 = 112;

fn owner_of(disk: DiskId) -> Node {
    Node(disk.0 as usize % usize::from(HOSTS))
}

fn write_sets(world: &World) -> Vec<BTreeSet<HostId>> {
    let hosts = |disk| world.entry(disk).write_set.iter().map(|it| it.host).collect();
    world.disks().into_iter().map(hosts).collect()
}

#[test]
fn disks_share_a_few_sets_of_hosts_and_return_to_them_after_a_reboot() -> Verdict {
    let mut layout = Layout::plain(HOSTS);
    for host in &mut layout.hosts {
        (host.domain, host.tuning.partners, host.tuning.rotate_bytes) = (host.domain % 7, 8, 8192);
    }
    layout.disks = (1..=DISKS).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    layout.disks.iter_mut().for_each(|disk| disk.spec.copies = 3);
    let mut world = World::new(layout, 1);
    let write_for_a_while = |world: &mut World| -> Verdict {
        for _ in 0..3 {
            let mut disks = world.disks().into_iter().filter(|it| owner_of(*it) != Node(0));
            disks.try_for_each(|disk| world.write(owner_of(disk), disk, 0..32))?;
            world.run_for(secs(1))?;
        }
        Ok(())
    };
    world.run_for(secs(1))?;
    world.disks().into_iter().try_for_each(|disk| world.attach(owner_of(disk), disk))?;
    write_for_a_while(&mut world)?;
    let before = write_sets(&world);
    assert!(before.iter().all(|set| set.len() == 4));
    assert!(BTreeSet::from_iter(&before).len() <= usize::from(HOSTS));

    world.inject(Fault::Down(Node(0)));
    write_for_a_while(&mut world)?;
    let mut others = world.disks().into_iter().zip(write_sets(&world));
    let is_whole = |set: BTreeSet<_>| set.len() == 4 && !set.contains(&Node(0).id());
    assert!(others.all(|(disk, set)| owner_of(disk) == Node(0) || is_whole(set)));
    world.heal();
    world.run_for(secs(5))?;
    write_for_a_while(&mut world)?;
    assert_eq!(write_sets(&world), before);
    Ok(())
}

#[test]
fn a_host_of_the_set_stays_out_of_the_write_set_while_it_is_evacuated() -> Verdict {
    let (mut layout, disk) = (Layout::plain(9), DiskId(1));
    layout.hosts.iter_mut().for_each(|host| host.tuning.partners = 5);
    layout.disks[0].spec.copies = 3;
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    world.attach(owner_of(disk), disk)?;
    world.run_for(secs(3))?;
    let (before, mirror) = (write_sets(&world), world.entry(disk).write_set[1].host);

    world.set_evacuating(Node::of(mirror), true);
    for _ in 0..5 {
        world.run_for(secs(1))?;
        let set = &write_sets(&world)[0];
        assert!(set.len() == 4 && !set.contains(&mirror), "{set:?}");
    }
    world.set_evacuating(Node::of(mirror), false);
    world.run_for(secs(5))?;
    assert_eq!(write_sets(&world), before);
    Ok(())
}

#[test]
fn every_host_finds_a_small_third_domain() -> Verdict {
    let mut layout = Layout::plain(14);
    for (at, host) in layout.hosts.iter_mut().enumerate() {
        (host.domain, host.tuning.partners) = (if at == 0 { 2 } else { host.domain % 2 }, 4);
    }
    layout.disks = (1..14).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    layout.disks.iter_mut().for_each(|disk| disk.spec.copies = 3);
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    world.disks().into_iter().try_for_each(|disk| world.attach(owner_of(disk), disk))?;
    world.run_for(secs(3))?;
    for set in write_sets(&world) {
        assert!(set.iter().any(|host| Node::of(*host) == Node(0)), "{set:?}");
    }
    Ok(())
}
