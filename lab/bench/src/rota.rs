//! Subjects that are all up at once, and take short turns on the same cores with the same arrivals.
//!
//! Whatever disturbs the machine for longer than a turn then disturbs them all alike.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// The part of a turn that is measured.
pub const TURN_SECONDS: f64 = 0.1;
/// The part before that, in which hosts catch up with what fell due while they were stopped.
pub const LEAD_IN_SECONDS: f64 = 0.015;
/// With more, a host would be stopped for so long that the others would take it for dead.
pub const MAX_SUBJECTS: usize = 4;

#[derive(Debug)]
struct Rota {
    queue: Mutex<Queue>,
    changed: Condvar,
    seed: u64,
}

#[derive(Debug, Default)]
struct Queue {
    /// A turn begins only when every subject waits.
    waiting: VecDeque<usize>,
    /// The subjects that have not left, each with the number of meetings that it has come to.
    meetings: BTreeMap<usize, u32>,
}

/// One subject's place. The others go on without it once it is dropped.
#[derive(Debug)]
pub struct Place {
    rota: Arc<Rota>,
    number: usize,
}

pub fn places(subjects: usize) -> Vec<Place> {
    let queue = Queue { meetings: (0..subjects).map(|it| (it, 0)).collect(), ..Queue::default() };
    let rota = Rota { queue: queue.into(), changed: Condvar::new(), seed: fastrand::u64(..) };
    let rota = Arc::new(rota);
    (0..subjects).map(|number| Place { rota: rota.clone(), number }).collect()
}

impl Place {
    /// Stops these processes until every other subject has had a turn. Then seeds this thread's
    /// random numbers, as every subject does for its turn of that number.
    pub fn await_turn(&self, turn: u64, processes: &[u32]) -> Result<()> {
        signal(processes, Signal::STOP)?;
        self.change(|queue| queue.waiting.push_back(self.number));
        let is_next =
            |it: &Queue| it.waiting.len() >= it.meetings.len() && it.waiting[0] == self.number;
        self.until(is_next).waiting.pop_front();
        fastrand::seed(self.rota.seed.wrapping_add(turn));
        signal(processes, Signal::CONT)
    }

    /// Returns when every subject has called this as often.
    pub fn meet(&self) {
        self.change(|queue| *queue.meetings.entry(self.number).or_default() += 1);
        drop(self.until(|it| it.meetings.values().all(|n| *n >= it.meetings[&self.number])));
    }

    /// Lets the others go on without this subject.
    pub fn leave(&self) {
        self.change(|queue| queue.meetings.retain(|number, _| *number != self.number));
    }

    fn change(&self, change: impl FnOnce(&mut Queue)) {
        change(&mut self.until(|_| true));
        self.rota.changed.notify_all();
    }

    fn until(&self, is_met: impl Fn(&Queue) -> bool) -> MutexGuard<'_, Queue> {
        let queue = self.rota.queue.lock().unwrap_or_else(PoisonError::into_inner);
        self.rota
            .changed
            .wait_while(queue, |it| !is_met(it))
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Takes a subject's turns while it is filled or checked, until this is dropped. Two clusters that
/// polled on the same cores at once would both crawl.
pub struct UnmeasuredTurns(Option<(mpsc::SyncSender<()>, JoinHandle<()>)>);

impl UnmeasuredTurns {
    pub fn start(place: Arc<Place>, processes: Vec<u32>) -> Self {
        let (stop, stopped) = mpsc::sync_channel(0);
        let goes_on = move || {
            stopped.recv_timeout(Duration::from_secs_f64(TURN_SECONDS))
                == Err(RecvTimeoutError::Timeout)
        };
        let thread = std::thread::spawn(move || {
            // If a host has died, the subject's own requests fail and say so.
            while place.await_turn(0, &processes).is_ok() && goes_on() {}
        });
        Self(Some((stop, thread)))
    }
}

impl Drop for UnmeasuredTurns {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

fn signal(processes: &[u32], signal: Signal) -> Result<()> {
    processes.iter().try_for_each(|&pid| {
        Ok(kill_process(Pid::from_raw(pid.try_into()?).context("a process has no id")?, signal)?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subjects_alternate_with_the_same_random_numbers_and_outlast_one_that_leaves() {
        let taken = &Mutex::new(Vec::new());
        std::thread::scope(|scope| {
            for (place, turns) in places(3).into_iter().zip([0, 50, 50]) {
                scope.spawn(move || {
                    for turn in 0..turns {
                        place.await_turn(turn, &[]).unwrap();
                        taken.lock().unwrap().push((place.number, fastrand::u64(..)));
                    }
                });
            }
        });
        let taken = taken.lock().unwrap();
        assert_eq!(taken.len(), 100);
        assert!(taken.windows(2).all(|pair| pair[0].0 != pair[1].0));
        assert!(taken.chunks(2).all(|pair| pair[0].1 == pair[1].1));
    }
}
