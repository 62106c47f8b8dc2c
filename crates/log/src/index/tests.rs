use futures_util::FutureExt;
use proptest::prelude::*;

use super::*;

fn meta(seq: u64, kind: Kind, range: Range<u64>) -> RecordMeta {
    RecordMeta::new(Seq(seq), kind, Sector(range.start)..Sector(range.end), 512)
}

/// What a search finds, and in how many steps.
fn search_to_the_end(index: &Index, mut from: Sector, before: Seq) -> (Option<Sector>, usize) {
    for steps in 1.. {
        match index.search_dirty(from, before) {
            Search::Found(sector) => return (Some(sector), steps),
            Search::ResumeAt(sector) => assert!(std::mem::replace(&mut from, sector) < sector),
            Search::Exhausted => return (None, steps),
        }
    }
    unreachable!()
}

#[test]
fn a_step_of_a_search_passes_a_dense_chunk_or_some_sparse_ones_or_some_extents() {
    // 16,384 records that are not due, of this length and this far apart, and then one that is.
    for (len, stride, steps) in [(8, 8, 4..6), (8, WINDOW_SECTORS, 400..600), (1, 2, 120..140)] {
        let mut index = Index::default();
        for start in (0..16_384).map(|i| i * stride) {
            index.apply(&meta(100 + start, Kind::Data, start..start + len));
        }
        let last = 16_384 * stride;
        index.apply(&meta(0, Kind::Data, last..last + len));
        let (found, taken) = search_to_the_end(&index, Sector(0), Seq(100));
        assert_eq!(found, Some(Sector(last)));
        assert!(steps.contains(&taken), "{taken} steps");
    }
}

#[test]
fn a_step_of_a_trim_replaces_few_extents_or_some_blocks_or_a_record_of_nothing() {
    let step = |len: u64, stride: u64| {
        let mut index = Index::default();
        for start in (0..5000).map(|i| i * stride) {
            index.apply(&meta(start, Kind::Data, start..start + len));
        }
        index.first_step(Sector(0)..Sector(1 << 30)).end.0
    };
    assert_eq!([step(1, 2), step(8, 8), step(8, 1 << 12)], [512, 4096 * 8, MAX_RANGE_SECTORS]);
    assert_eq!(Index::default().first_step(Sector(3)..Sector(13)), Sector(3)..Sector(13));
}

#[test]
fn every_block_is_found_however_full_its_chunk_is() {
    let mut blocks: Vec<_> = (0..CHUNK_BLOCKS).collect();
    fastrand::Rng::with_seed(1).shuffle(&mut blocks);
    let (mut index, sectors) = (Index::default(), |block: u64| block * 8..block * 8 + 8);
    for (count, block) in blocks.iter().enumerate() {
        index.apply(&meta(*block, Kind::Data, sectors(*block)));
        for (at, block) in blocks.iter().enumerate().skip(count % 61).step_by(61) {
            let found = index.pieces(sectors_of(*block..block + 1)).next();
            assert_eq!(found.map(|it| it.version.seq()), (at <= count).then_some(Seq(*block)));
        }
    }
}

#[test]
fn a_block_that_is_cut_keeps_its_place_until_its_sectors_are_forgotten() {
    let mut index = Index::default();
    (0..100).for_each(|block| index.apply(&meta(block, Kind::Data, block * 8..block * 8 + 8)));
    let cut = |block: u64| meta(100 + block, Kind::Data, block * 8 + 3..block * 8 + 5);
    (0..100).for_each(|block| index.apply(&cut(block)));
    assert!(index.blocks.iter(0..100).eq((0..100).map(|block| (block, None))));
    assert_eq!((index.sectors(), index.pieces(Sector(0)..SECTOR_LIMIT).count()), (800, 300));
    (0..800).for_each(|at| index.set(Sector(at)..Sector(at + 1), None));
    assert_eq!((index.sectors(), index.memory_bytes()), (0, 0));
}

#[test]
fn no_sound_piece_can_be_taken_for_a_vacancy() {
    for version in [VACANT, VACANT.settled()] {
        assert!(!Piece { range: Sector(0)..Sector(8), version }.is_sound());
    }
}

proptest! {
    #[test]
    fn it_agrees_with_a_table_of_every_sector(
        writes in prop::collection::vec((0..3u64, 0..200u64, 1..=64u64, any::<bool>()), 1..80),
    ) {
        // The addresses straddle the boundary between two chunks, and two regions of a replay.
        let base = 256 * WINDOW_SECTORS - 120;
        let mut index = Index::default();
        let mut replay = Replay::default();
        let mut table = vec![None; 320];
        for (seq, (kind, start, len, aligned)) in (0..).step_by(100).zip(writes) {
            let (start, len) = if aligned { (start & !7, len.next_multiple_of(8)) } else { (start, len) };
            let kind = Kind::from_code(kind).unwrap();
            let meta = meta(seq, kind, base + start..base + start + len);
            index.apply(&meta);
            replay.push(&meta);
            let said = (kind != Kind::Invalidate).then_some((Seq(seq), kind == Kind::Zero));
            table[start as usize..][..len as usize].fill(said);
        }

        let mut found = vec![None; 320];
        let mut from = Sector(0);
        while let Some(window) = index.window(from) {
            from = window.end;
            for Piece { range, version } in index.pieces(window) {
                found[(range.start.0 - base) as usize..][..range.sectors() as usize]
                    .fill(Some((version.seq(), version.is_zero())));
            }
        }
        prop_assert_eq!(&found, &table);
        for from in 0..320 {
            let due = |at: &u64| table[*at as usize].is_some_and(|(seq, _)| seq < Seq(2000));
            let first = search_to_the_end(&index, Sector(base + from), Seq(2000)).0;
            prop_assert_eq!(first, (from..320).find(due).map(|at| Sector(base + at)));
        }
        prop_assert_eq!(index.dirty_sectors(), table.iter().flatten().count() as u64);
        let zeros = table.iter().flatten().filter(|(_, is_zero)| *is_zero).count() as u64;
        prop_assert_eq!(index.dirty_zero_sectors(), zeros);

        let replayed = replay.finish(async || {}).now_or_never().unwrap();
        let all = |it: &Index| (it.pieces(Sector(0)..SECTOR_LIMIT).collect::<Vec<_>>(), it.dirty_sectors());
        prop_assert_eq!(all(&replayed), all(&index));
        prop_assert_eq!(replayed.dirty_zero_sectors(), zeros);

        for mut index in [index, replayed] {
            index.set(Sector(0)..SECTOR_LIMIT, None);
            prop_assert_eq!((index.sectors(), index.memory_bytes()), (0, 0));
        }
    }
}

proptest! {
    #[test]
    fn a_replay_of_a_long_log_agrees_with_a_table_of_every_sector(
        records in prop::collection::vec((0..8usize, 0..4000u64, 1..=64u64, 0..4u8), 1..1500),
    ) {
        use Kind::*;
        let base = REGION_SECTORS - 2000;
        let (mut replay, mut table) = (Replay::default(), vec![None; 8000]);
        for (seq, (kind, start, len, shape)) in (0..).step_by(100).zip(records) {
            let kind = [Data, Data, Data, Data, Data, Zero, AllocatedZero, Invalidate][kind];
            let (start, len) = match shape {
                0 => (start, 1),
                1 => (start & !7, len.next_multiple_of(8)),
                2 if kind != Data => (start, len * len / 2 + 1),
                _ => (start, len),
            };
            replay.push(&meta(seq, kind, base + start..base + start + len));
            table[start as usize..][..len as usize].fill((kind != Invalidate).then_some((Seq(seq), kind)));
        }
        let (index, mut found) = (replay.finish(async || {}).now_or_never().unwrap(), vec![None; 8000]);
        for Piece { range, version } in index.pieces(Sector(0)..SECTOR_LIMIT) {
            found[(range.start.0 - base) as usize..][..range.sectors() as usize]
                .fill(Some((version.seq(), version.kind())));
        }
        prop_assert_eq!(&found, &table);
        let sectors = table.iter().flatten().count() as u64;
        prop_assert_eq!((index.sectors(), index.dirty_sectors()), (sectors, sectors));
    }
}

#[test]
fn randomly_placed_blocks_cost_under_twelve_bytes_each() {
    let mut index = Index::default();
    let mut rng = fastrand::Rng::with_seed(1);
    for seq in 0..500_000 {
        let start = rng.u64(0..25_000_000) * BLOCK_SECTORS;
        index.apply(&meta(seq * 9, Kind::Data, start..start + BLOCK_SECTORS));
    }
    assert!(index.memory_bytes() <= 12 * index.sectors() / BLOCK_SECTORS);
}

#[test]
fn a_piece_is_sound_only_if_a_record_could_have_given_it() {
    let mut index = Index::default();
    index.apply(&meta(Seq::FIRST_FILL.0 - 100, Kind::Data, 3..3 + MAX_DATA_SECTORS));
    index.apply(&meta(0, Kind::Zero, 1000..1_000_000));
    let pieces: Vec<_> = index.pieces(Sector(0)..SECTOR_LIMIT).collect();
    assert!(pieces.len() == 2 && pieces.iter().all(Piece::is_sound));

    let Piece { range, version } = pieces[0].clone();
    assert!(!Piece { range: range.start..range.end + 1, version }.is_sound());
    assert!(!Piece { range, version: Version(version.0 | 1 << 53) }.is_sound());
}

#[test]
fn a_version_knows_where_a_part_is_in_a_record_that_is_aligned_as_the_part_is_or_to_blocks() {
    for start in 0..200 {
        let record = RecordMeta::new(Seq(5), Kind::Data, Sector(start)..Sector(start + 64), 512);
        let version = Version::of(&record).unwrap().settled();
        for skip in (0..64).filter(|skip| start % 8 == 0 || skip % 8 == 0) {
            for len in 1..=64 - skip {
                let likely =
                    version.likely_blocks(&(Sector(start + skip)..Sector(start + skip + len)));
                let needed = 512 + skip / 8 * 4096..512 + (skip + len).div_ceil(8) * 4096;
                let excess = if start % 8 == 0 { 0 } else { 4096 };
                assert_eq!(likely.start, needed.start);
                assert!((needed.end..=needed.end + excess).contains(&likely.end));
            }
        }
    }
}
