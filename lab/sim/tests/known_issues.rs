//! Bugs that are still open, and that the README lists. Each test asserts that its bug is **there**,
//! so it fails once that is fixed. Then turn it round, move it, and delete its row.

mod slow_links {
    use tandem_log::{DiskId, SECTOR_BYTES};
    use tandem_sim::{Ask, DiskLayout, Layout, Node, Verdict, World, ms, secs};

    const MIB: u64 = (1 << 20) / SECTOR_BYTES;
    const OWNER: Node = Node(0);

    /// The link would carry all of its writes in 26 s, and its neighbours' take under 10 s each.
    #[test]
    fn still_open_a_deep_queue_of_writes_on_a_flooded_link_outlasts_three_minutes() -> Verdict {
        let mut layout = Layout::plain(2);
        layout.speeds.link_bytes_per_second = 1_000_000;
        layout.disks = (1..=8).map(|number| DiskLayout::new(number, 25 << 20)).collect();
        layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 4096);
        let mut world = World::new(layout, 1);
        (1..=8).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
        let guests = (1..=8).map(|disk| world.connect(OWNER, DiskId(disk)).unwrap());
        let mut guests: Vec<_> = guests.map(|guest| (guest, None)).collect();
        let (deep, _) = guests.remove(0);
        let writes = (0..25).map(|at| world.ask(deep, Ask::Write(at * MIB..(at + 1) * MIB)));
        let last = writes.collect::<Vec<_>>()[24];
        for _ in 0..1800 {
            for (guest, write) in &mut guests {
                if write.is_none_or(|it| world.answer(it).is_some()) {
                    *write = Some(world.ask(*guest, Ask::Write(0..MIB)));
                }
            }
            world.run_for(ms(100))?;
        }
        assert!(world.answer(last).is_none());
        world.run_for(secs(30))?;
        assert!(world.answer(last).is_some_and(|(it, _)| it.is_ok()));
        Ok(())
    }

    /// The simulated array is not behind the link, so the story gives it the link's delay by hand.
    #[test]
    fn still_open_cold_reads_go_one_at_a_time_after_a_delay_that_is_no_queue_of_theirs() -> Verdict
    {
        let (mut layout, disk) = (Layout::plain(2), DiskId(1));
        (layout.speeds.array, layout.speeds.array_ops_per_second) = (ms(8), 100_000);
        layout.disks[0].spec.size_bytes = 64 << 20;
        let mut world = World::new(layout, 1);
        world.attach(OWNER, disk)?;
        (0..16).try_for_each(|at| world.read(OWNER, disk, at * MIB..(at + 1) * MIB))?;
        world.speeds_mut().array = ms(16);
        let guest = world.connect(OWNER, disk).expect("the disk is attached");
        let reads = (32..64).map(|at| world.ask(guest, Ask::Read(at * MIB..(at + 1) * MIB)));
        let reads: Vec<_> = reads.collect();
        // Four at a time, their 256 slices would take a second.
        world.run_for(secs(3))?;
        assert!(reads.iter().any(|read| world.answer(*read).is_none()));
        Ok(())
    }
}
