//! Where the disks of a group wait for one another, so that their checkpoints are of one instant.
//!
//! They may be on different shards. Each first says that it is ready, and holds back its new writes only once
//! all are. It fixes its position once all hold theirs back. At that instant, every answered write of any
//! disk is before that disk's position, and no write that begins later can be.

use std::collections::BTreeMap;

use crate::Seat;

/// How far one disk has got.
#[derive(Clone, Copy)]
pub enum Stage {
    Ready,
    HoldingWrites,
}

/// The meetings on one host, by their numbers.
#[derive(Default)]
pub struct Meetings(BTreeMap<u64, Meeting>);

/// Each set has one bit for each seat.
#[derive(Default)]
struct Meeting {
    reached: [u64; 2],
    left: u64,
}

impl Meetings {
    /// Returns `false` if this seat has reached the stage before. The others may have gone on since.
    pub fn reach(&mut self, seat: Seat, stage: Stage) -> bool {
        let reached = &mut self.0.entry(seat.meeting()).or_default().reached[stage as usize];
        std::mem::replace(reached, *reached | seat.bit()) & seat.bit() == 0
    }

    /// Whether every seat has reached a stage, or `None` while that may yet happen.
    pub fn have_all_reached(&self, seat: Seat, stage: Stage) -> Option<bool> {
        let Meeting { reached, left } = &self.0[&seat.meeting()];
        let have_all = reached[stage as usize] == seat.all_bits();
        (have_all || *left != 0).then_some(have_all)
    }

    /// For a seat that has been ready.
    pub fn leave(&mut self, seat: Seat) {
        self.0.entry(seat.meeting()).and_modify(|it| it.left |= seat.bit());
        self.0.retain(|_, it| it.left != it.reached[Stage::Ready as usize]);
    }
}

#[test]
fn a_stage_needs_every_seat_and_no_seat_is_taken_twice() {
    let (mut meetings, seats) =
        (Meetings::default(), [0, 1].map(|at| Seat::new(7, at, 2).unwrap()));
    assert!(meetings.reach(seats[0], Stage::Ready) && !meetings.reach(seats[0], Stage::Ready));
    assert_eq!(meetings.have_all_reached(seats[0], Stage::Ready), None);
    assert!(
        meetings.reach(seats[1], Stage::Ready) && meetings.reach(seats[1], Stage::HoldingWrites)
    );
    assert_eq!(meetings.have_all_reached(seats[0], Stage::Ready), Some(true));
    meetings.leave(seats[0]);
    assert!(!meetings.reach(seats[0], Stage::Ready));
    assert_eq!(meetings.have_all_reached(seats[1], Stage::HoldingWrites), Some(false));
    meetings.leave(seats[1]);
    assert!(meetings.0.is_empty());
}
