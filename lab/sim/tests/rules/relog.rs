//! A guest keeps flash so full that sweeps aim their writes, and log data again.

use std::ops::Range;

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_protocol::{Command, Tuning};
use tandem_sim::{
    Ask, DiskLayout, Fault, JOB, Layout, Node, Verdict, Weather, World, ms, secs, seeded,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const BLOCKS: u64 = 1024;
const HOT_BLOCKS: u64 = 16;
const LONE_SECTOR: u64 = (2 * BLOCKS - 1) * 8;

struct Scene {
    world: World,
    rng: Rng,
}

impl Scene {
    /// 6 MiB of flash, and an array that is slow enough for it to fill.
    fn new(seed: u64) -> Verdict<Self> {
        let mut layout = Layout::plain(2);
        layout.speeds.array_ops_per_second = 8;
        layout.disks = vec![DiskLayout::new(1, 2 * BLOCKS * 4096)];
        layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 48);
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        world.run_for(secs(1))?;
        Ok(Self { world, rng: seeded(seed) })
    }

    /// From here on only short sweeps run, and one dirty block has no neighbours.
    fn with_lone_block(seed: u64) -> Verdict<Self> {
        let mut scene = Self::new(seed)?;
        scene.write_until_relogging()?;
        scene.world.write(OWNER, DISK, LONE_SECTOR..LONE_SECTOR + 8)?;
        scene.world.retune(OWNER, Tuning { hold: secs(3600), ..Tuning::default() });
        Ok(scene)
    }

    /// Makes 200 writes a second, of which three in four go to a few blocks.
    fn write(&mut self, count: u32) -> Verdict {
        let connection = self.world.connect(OWNER, DISK).expect("it is attached");
        (0..count).try_for_each(|_| {
            let blocks = if self.rng.u8(..4) == 0 { BLOCKS } else { HOT_BLOCKS };
            let first = self.rng.u64(..blocks) * (BLOCKS / blocks) * 8;
            self.world.ask(connection, Ask::Write(first..first + 8));
            self.world.run_for(ms(5))
        })
    }

    fn relogged_bytes(&mut self) -> Verdict<u64> {
        Ok(self.world.report(OWNER)?.map_or(0, |it| it.counters.relogged_bytes))
    }

    /// With a few seeds, one sweep lasts until flash is too full for copies.
    fn write_until_relogging(&mut self) -> Verdict {
        let end = self.world.now() + secs(15);
        while self.relogged_bytes()? == 0 && self.world.now() < end {
            self.write(1)?;
        }
        Ok(())
    }

    /// Reads every block. The disk may say that data is lost, but must not serve older data.
    fn try_to_read(&mut self) -> Verdict {
        self.world.heal();
        self.world.run_for(secs(5))?;
        let connection = self.world.connect(OWNER, DISK).expect("it is attached");
        for first in (0..BLOCKS * 8).step_by(128) {
            self.world.ask(connection, Ask::Read(first..first + 128));
        }
        self.world.run_for(secs(30))
    }
}

/// Two due blocks are too far apart for one write. A busy block lies between them, within reach of both.
pub fn aimed_writes_are_late(seed: u64) -> Verdict {
    let mut scene = Scene::new(seed)?;
    scene.world.speeds_mut().array_ops_per_second = 100_000;
    // This opens the window at the array.
    scene.write(200)?;
    let (world, blocks) = (&mut scene.world, |it: Range<u64>| it.start * 8..it.end * 8);
    world.require(OWNER, Command::Drain(DISK))?;
    world
        .retune(OWNER, Tuning { hold: secs(3600), relog_bytes_per_second: 0, ..Tuning::default() });
    world.speeds_mut().array_ops_per_second = 200;
    let connection = world.connect(OWNER, DISK).expect("it is attached");
    let starts = (0..8).map(|group| group * 64);
    for first in starts.clone() {
        world.write(OWNER, DISK, blocks(first..first + 1))?;
        world.write(OWNER, DISK, blocks(first + 20..first + 21))?;
        world.ask(connection, Ask::Zero(blocks(first + 1..first + 20)));
    }
    world.set_weather(Weather { late_array: 6, ..Weather::default() });
    for first in starts.cycle().take(960) {
        world.write(OWNER, DISK, blocks(first + 10..first + 11))?;
        world.run_for(ms(1))?;
    }
    world.set_weather(Weather::default());
    world.require(OWNER, Command::Drain(DISK))
}

/// The mirror is far away, so a guest's write is often uncommitted when its block falls due.
pub fn a_block_is_overwritten_as_it_is_logged_again(seed: u64) -> Verdict {
    let mut scene = Scene::new(seed)?;
    scene.world.speeds_mut().network = ms(10);
    scene.write_until_relogging()?;
    for _ in 0..4 {
        scene.write(500)?;
        scene.world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

/// The owner loses its flash while neither its mirror nor its journal takes the copies.
pub fn an_owner_dies_with_copies_on_their_way(seed: u64) -> Verdict {
    let mut scene = Scene::with_lone_block(seed)?;
    let (faults, calm) = ([Fault::Isolated(MIRROR), Fault::VolumeFull(DISK)], scene.rng.u32(..250));
    for round in 0..400 {
        let before = scene.relogged_bytes()?;
        // Its commit may start a sweep.
        scene.world.write(OWNER, DISK, 0..64)?;
        if round >= calm {
            faults.into_iter().for_each(|it| scene.world.inject(it));
            scene.world.run_for(ms(20))?;
            if scene.relogged_bytes()? > before {
                scene.world.run_for(secs(3))?;
                break;
            }
            faults.into_iter().for_each(|it| scene.world.lift(it));
        }
        scene.world.run_for(ms(300))?;
    }
    scene.world.inject(Fault::Wiped(OWNER));
    scene.try_to_read()
}

/// The owner loses its flash just as the watermark rises, and the log's last record rots at the mirror.
pub fn the_last_copy_rots(seed: u64) -> Verdict {
    let mut scene = Scene::new(seed)?;
    scene.write_until_relogging()?;
    let (world, watermark) = (&mut scene.world, |it: &World| it.entry(DISK).watermark);
    let before = watermark(world);
    world.run_until(secs(20), |it| Ok(watermark(it) > before))?;
    // Without copies the last record is a guest's, and losing it twice within moments can go unnoticed.
    if scene.relogged_bytes()? == 0 {
        return Ok(());
    }
    let world = &mut scene.world;
    world.inject(Fault::Down(MIRROR));
    world.inject(Fault::Wiped(OWNER));
    world.rot_last_record(MIRROR, DISK);
    scene.try_to_read()
}

/// One block is far from all others, and the guest never stops.
pub fn a_lone_block_waits_under_endless_load(seed: u64) -> Verdict {
    let mut scene = Scene::with_lone_block(seed)?;
    // This is five times what the flash holds.
    for _ in 0..900 {
        scene.world.write(OWNER, DISK, 0..64)?;
        scene.world.run_for(ms(300))?;
    }
    scene.world.check_on_array(DISK, LONE_SECTOR)
}

pub fn a_checkpoint_and_a_drain_begin_among_copies(seed: u64) -> Verdict {
    let mut scene = Scene::new(seed)?;
    scene.write_until_relogging()?;
    if seed % 2 == 1 {
        let make = Command::Checkpoint {
            disk: DISK,
            keep_for_seconds: 3600,
            to_array: true,
            job: JOB,
            since: None,
            begun_by: None,
        };
        // Flash may be too full to keep one.
        if scene.world.order(OWNER, make)?.is_ok() {
            scene.world.check_checkpoint_on_array(DISK)?;
        }
    }
    scene.world.require(OWNER, Command::Drain(DISK))
}

#[test]
fn every_story_of_copies_keeps_the_promises() -> Verdict {
    let stories = [
        aimed_writes_are_late,
        a_block_is_overwritten_as_it_is_logged_again,
        an_owner_dies_with_copies_on_their_way,
        the_last_copy_rots,
        a_checkpoint_and_a_drain_begin_among_copies,
    ];
    stories.into_iter().try_for_each(|story| (0..2).try_for_each(story))
}
