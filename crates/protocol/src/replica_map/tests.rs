use rangemap::RangeSet;
use tandem_log::FlashId;

use super::runs::VISITS;
use super::*;
use crate::Incarnation;
use crate::limits::MAX_INVENTORY_RUNS;

fn run(host: &str, incarnation: u64) -> Identity {
    Identity {
        host: host.parse().unwrap(),
        incarnation: Incarnation(incarnation),
        flash: FlashId(1),
    }
}

fn host(name: &str) -> HostId {
    run(name, 1).host
}

fn damaged(damage: u64) -> Health {
    Health { damage, ..Health::default() }
}

fn seqs(range: Range<u64>) -> Range<Seq> {
    Seq(range.start)..Seq(range.end)
}

fn set(range: Range<u64>) -> RangeSet<Seq> {
    [seqs(range)].into_iter().collect()
}

fn map_with_ten_sectors() -> ReplicaMap {
    let map = ReplicaMap::default();
    map.list(host("a"));
    map.add(run("a", 1), damaged(1), seqs(0..10));
    map.complete(run("a", 1), damaged(1), &[], &Caveats::default(), None);
    map
}

/// The first range that "a" can produce.
fn first_at_a(map: &ReplicaMap, standing: Option<(Identity, Health)>) -> Option<Range<Seq>> {
    let survey = map.survey(|_| standing);
    map.part(set(0..100), |it| survey.is_source(it, host("a"))).first()
}

/// A host's rack is the first letter of its name.
fn short<'a>(map: &'a ReplicaMap, end: u64, copies: usize, without: &str) -> Part<'a> {
    let same_rack = |one: HostId, other: HostId| one.as_str()[..1] == other.as_str()[..1];
    let survey = map.survey(|host| Some((run(host.as_str(), 1), damaged(0))));
    let counted = survey.copies(|host| host.as_str() != without, same_rack);
    map.part(set(0..end), |keepers| counted.domains(keepers) < copies)
}

#[test]
fn what_a_holder_said_stops_counting_when_it_restarts_or_finds_damage() {
    let map = map_with_ten_sectors();
    assert_eq!(first_at_a(&map, Some((run("a", 1), damaged(1)))), Some(seqs(0..10)));
    assert_eq!(first_at_a(&map, Some((run("a", 2), damaged(1)))), None);
    assert_eq!(first_at_a(&map, Some((run("a", 1), damaged(2)))), None);
    assert_eq!(first_at_a(&map, None), None);
}

#[test]
fn a_restarted_holder_has_only_what_it_has_said_since() {
    let map = map_with_ten_sectors();
    map.add(run("a", 1), damaged(1), seqs(10..20));
    map.add(run("a", 2), damaged(0), seqs(20..30));
    assert_eq!(first_at_a(&map, Some((run("a", 2), damaged(0)))), Some(seqs(20..30)));
}

#[test]
fn an_answer_from_before_the_last_damage_adds_nothing_but_keeps_the_holder_listed() {
    let map = map_with_ten_sectors();
    map.add(run("a", 1), damaged(0), seqs(10..20));
    assert!(!map.keepers_at(Seq(15)).has(host("a")));
    assert!(map.may_have_above(host("a"), Seq(15)));
}

#[test]
fn a_holder_whose_flash_is_out_of_reach_is_still_known_to_have_had_its_records() {
    let map = map_with_ten_sectors();
    map.add_listed(run("a", 1), damaged(2), &[], &Caveats::default());
    assert!(map.keepers_at(Seq(5)).has(host("a")));
}

#[test]
fn a_late_answer_from_an_earlier_run_takes_no_page_out_of_an_inventory() {
    let (map, health) = (map_with_ten_sectors(), damaged(0));
    let pages = [seqs(0..10), seqs(10..20)];
    map.add(run("a", 2), health, pages[0].clone());
    let lapses = map.lapses(host("a"));
    map.add(run("a", 1), damaged(1), seqs(10..20));
    map.add(run("a", 2), health, pages[1].clone());
    map.complete(run("a", 2), health, &pages, &Caveats::default(), lapses);
    let standing = Some((run("a", 2), health));
    assert_eq!(map.survey(|_| standing).state_of(host("a")), ReplicaState::Complete);
    assert_eq!(first_at_a(&map, standing), Some(seqs(0..20)));
}

#[test]
fn two_copies_in_one_fault_domain_count_as_one() {
    let map = ReplicaMap::default();
    for (name, end) in [("a1", 10), ("a2", 10), ("b1", 5)] {
        map.list(host(name));
        map.add(run(name, 1), damaged(0), seqs(0..end));
    }
    assert_eq!(short(&map, 10, 2, "").first(), Some(seqs(5..10)));
    assert_eq!(short(&map, 10, 3, "").first(), Some(seqs(0..10)));
}

#[test]
fn what_is_left_out_costs_nothing_where_it_has_its_copies() {
    let map = map_with_ten_sectors();
    map.add(run("a", 1), damaged(1), seqs(20..100_000));
    let frames = (0..10_000).map(|frame| seqs(10 * frame + 2..10 * frame + 5));
    let among = Positions { log: set(0..100_000), except: Rc::new(frames.collect()) };
    let lacking = map.part(among, |it| !it.has(host("a")));
    assert!(lacking.ranges_in(seqs(0..100_000)).eq([seqs(10..12), seqs(15..20)]));
    assert_eq!(lacking.bytes(), 7 * SECTOR_BYTES);
    VISITS.set(0);
    assert!(
        lacking.start_in(seqs(20..100_000)).is_none() && lacking.bytes_in(seqs(20..100_000)) == 0
    );
    assert!(VISITS.get() < 10);
}

#[test]
fn no_step_looks_at_more_than_a_hundredth_of_the_runs_of_a_million_hedges() {
    const HEDGES: u64 = 1_000_000;
    const END: u64 = 10 * HEDGES;
    fn step<T>(work: impl FnOnce() -> T) -> T {
        VISITS.set(0);
        let result = work();
        assert!(VISITS.get() < 2 * HEDGES / 100, "{} runs and blocks", VISITS.get());
        result
    }
    // Mirrors "b" and "c" take turns, and both have the last sector of each turn.
    let turn = |hedge: u64| seqs((10 * hedge).saturating_sub(1)..10 * hedge + 10);
    let (map, health, caveats) = (ReplicaMap::default(), damaged(0), Caveats::default());
    ["a", "b", "c"].into_iter().for_each(|name| map.list(host(name)));
    for hedge in 0..HEDGES {
        step(|| map.add(run("a", 1), health, seqs(10 * hedge..10 * hedge + 10)));
        step(|| map.add(run(["b", "c"][hedge as usize % 2], 1), health, turn(hedge)));
    }
    assert!(step(|| short(&map, END, 2, "").is_empty()));
    assert_eq!(step(|| short(&map, END, 2, "b").bytes()), 9 * HEDGES / 2 * SECTOR_BYTES);
    assert_eq!(step(|| short(&map, END, 2, "c").first()), Some(seqs(10..19)));
    assert_eq!(step(|| short(&map, END, 3, "b").first()), Some(seqs(0..END)));
    assert_eq!(step(|| map.bytes_at(host("a"))), END * SECTOR_BYTES);

    let have = Vec::from_iter((0..HEDGES).step_by(2).map(turn));
    for (name, have) in [("b", have), ("a", vec![seqs(0..END)])] {
        step(|| map.add(run(name, 2), health, seqs(0..0)));
        assert!(!step(|| short(&map, END, 2, "").is_empty()));
        step(|| map.add(run(name, 1), health, seqs(0..0)));
        let lapses = map.lapses(host(name));
        for page in have.chunks(MAX_INVENTORY_RUNS) {
            step(|| map.add_listed(run(name, 1), health, page, &caveats));
        }
        step(|| map.complete(run(name, 1), health, &have, &caveats, lapses));
        assert!(step(|| short(&map, END, 2, "").is_empty()));
    }
    step(|| map.trim(Seq(END - 10)));
    assert_eq!(map.bytes_at(host("a")), 10 * SECTOR_BYTES);
}
