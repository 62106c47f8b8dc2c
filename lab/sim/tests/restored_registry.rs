//! A registry that is restored in the middle of something else.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

/// The old owner's last compare-and-swap is still on its way when the registry goes back to before
/// the forced attach. It lands, so the entry with the newest log has the old attachment.
#[test]
fn a_guest_that_was_forced_out_stays_out_after_a_recovery() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let guest = world.connect(OWNER, DISK).expect("the disk is attached");
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(ms(2))?;
    world.inject(Fault::RegistryStalls(OWNER));
    world.run_for(ms(500))?;
    world.snapshot_registry();
    let watermark = world.entry(DISK).watermark;

    world.inject(Fault::ArrayStalls(HEIR));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    let refused = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(refused, secs(1))? && world.answer(refused).is_some());

    world.inject(Fault::RegistryRestored);
    world.lift(Fault::RegistryStalls(OWNER));
    world.run_for(ms(100))?;
    assert!(world.entry(DISK).watermark > watermark, "the late swap has landed");
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(5))?;

    let again = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(again, secs(5))?);
    world.read_back(HEIR, DISK)
}

#[test]
fn a_forced_out_guest_whose_host_restarted_on_an_empty_registry_gets_errors_after_the_recovery()
-> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    let guest = world.connect(OWNER, DISK).expect("the disk is attached");
    world.attach(HEIR, DISK)?;
    world.inject(Fault::Down(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.run_for(secs(2))?;
    assert_eq!(world.reconnect(guest), None, "nothing shows yet that its attachment has ended");

    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(5))?;
    let guest = world.reconnect(guest).expect("the host answers at the old address");
    let write = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some());
    Ok(())
}
