//! Random lives of a disk's guests, in which exactly the guest whose memory matches the disk may resume.

use tandem_protocol::{Command, ConnectedQemu, QemuId, Resumption, Ticket};
use tandem_sim::{Fault, Layout, Node, Verdict, World, ms, secs, seeded};

use crate::tickets::{DISK, begin_run};

struct Life {
    world: World,
    dice: fastrand::Rng,
    home: Node,
    /// The QEMU that has the disk. Its number is also its run's ticket.
    qemu: Option<ConnectedQemu>,
    /// The run whose memory matches the disk.
    rightful: Option<u64>,
    runs: u64,
}

impl Life {
    fn report(&mut self, node: Node, qemu: Option<ConnectedQemu>) -> Verdict {
        self.world.report_qemu(self.world.connect(node, DISK).expect("it is exported"), qemu);
        self.world.run_for(ms(1))
    }

    fn elsewhere(&mut self) -> Node {
        Node((self.home.0 + self.dice.usize(1..3)) % 3)
    }

    /// Starts a QEMU for the rightful guest or for any earlier one, and returns it if it is admitted.
    fn start(&mut self, node: Node, is_incoming: bool) -> Verdict<Option<ConnectedQemu>> {
        let any = self.dice.u64(0..=self.runs);
        let last = self.rightful.filter(|_| self.dice.bool()).unwrap_or(any);
        self.runs += 1;
        let qemu = ConnectedQemu { id: QemuId(self.runs), is_incoming };
        self.report(node, Some(qemu))?;
        let is_admitted = begin_run(&mut self.world, node, self.runs, last)?;
        assert_eq!(is_admitted, !is_incoming || self.rightful == Some(last), "from run {last}");
        if !is_admitted {
            self.report(node, None)?;
        }
        Ok(is_admitted.then_some(qemu))
    }

    fn run(&mut self, qemu: Option<ConnectedQemu>) {
        self.qemu = qemu;
        self.rightful = qemu.map(|it| it.id.0).or(self.rightful);
    }

    fn boot_or_restore(&mut self, is_incoming: bool) -> Verdict {
        let qemu = self.start(self.home, is_incoming)?;
        // The hook may fail to confirm, and then the first write does.
        if qemu.is_some() && self.dice.bool() {
            let confirm = Resumption::Confirm(Ticket(self.runs));
            self.world.require(self.home, Command::Resumption(DISK, confirm))?;
        } else if qemu.is_some() {
            self.world.write(self.home, DISK, 0..8)?;
        }
        self.run(qemu);
        Ok(())
    }

    /// Moves the disk, and the guest if one runs. The move may be called off.
    fn migrate(&mut self) -> Verdict {
        let to = self.elsewhere();
        self.world.require(to, Command::PrepareMigration(DISK))?;
        let arrived = if self.qemu.is_some() { self.start(to, true)? } else { None };
        if arrived.is_some() != self.qemu.is_some() || self.dice.u8(..4) == 0 {
            self.world.require(to, Command::AbortMigration(DISK))?;
            return self.world.run_for(secs(1));
        }
        self.world.require(to, Command::FinishMigration(DISK))?;
        self.home = to;
        self.run(arrived);
        self.world.run_for(secs(1))
    }

    fn step(&mut self) -> Verdict {
        match self.dice.u8(..12) {
            0..=2 if self.qemu.is_none() => {
                let is_incoming = self.dice.u8(..4) > 0;
                return self.boot_or_restore(is_incoming);
            }
            0..=2 => self.qemu = None,
            3..=4 => {
                self.rightful = self.qemu.and(self.rightful);
                self.world.write(self.home, DISK, 0..8)?;
            }
            5..=7 => self.migrate()?,
            8 => {
                (self.home, self.qemu, self.rightful) = (self.elsewhere(), None, None);
                self.world.attach(self.home, DISK)?;
            }
            9 => {
                self.world.inject(Fault::Down(self.home));
                self.world.heal();
                self.world.run_for(secs(10))?;
            }
            10 => self.world.snapshot_registry(),
            _ => {
                self.world.inject(Fault::RegistryRestored);
                self.world.heal();
                assert_eq!(self.world.recover(false)?, []);
                self.world.run_for(secs(10))?;
            }
        }
        self.report(self.home, self.qemu)
    }
}

#[test]
fn only_and_always_the_rightful_guest_resumes_through_moves_crashes_and_recoveries() -> Verdict {
    for seed in 0..100 {
        eprintln!("seed {seed}");
        let mut world = World::new(Layout::plain(3), seed);
        world.attach(Node(0), DISK)?;
        world.snapshot_registry();
        let dice = seeded(seed);
        let mut life = Life { world, dice, home: Node(0), qemu: None, rightful: None, runs: 0 };
        life.boot_or_restore(false)?;
        (0..40).try_for_each(|_| life.step())?;
    }
    Ok(())
}
