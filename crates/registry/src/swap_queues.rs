//! Which of a host's swaps go to etcd together, and when.
//!
//! A transaction costs etcd far more than the keys in it. So a host has one in flight, and the next takes
//! what has queued meanwhile. A few go without delay, as a command needs. A host that goes on wanting
//! more, as at a start or a fail-over, pauses between them, and they grow instead. It never pauses
//! while a guest is stopped for one.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Era, Haste, RegistryConnection};
use tokio::sync::oneshot;
use tokio::time::Instant;

const SWAPS_IN_A_WRITE: usize = 32;
/// A host's shards send their disks' progress at the same moment, or nearly.
const GATHERING: Duration = Duration::from_millis(20);
/// A host earns one write in this time.
const PACE: Duration = Duration::from_millis(100);
/// It can save up this many.
const BURST: u32 = 6;

/// Swaps of different connections or eras never share a write, or wait for one another.
type Line = (RegistryConnection, Era);

struct Queued<T> {
    disk: DiskId,
    haste: Haste,
    swap: T,
}

struct Queue<T> {
    swaps: Vec<Queued<T>>,
    /// Dropping it ends the pause before the next write.
    pause: Option<oneshot::Sender<()>>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { swaps: Vec::new(), pause: None }
    }
}

pub(crate) struct SwapQueues<T> {
    /// A line is here for as long as some task sends its swaps.
    lines: BTreeMap<Line, Queue<T>>,
    /// When the writes so far will have been earned.
    earned_at: Instant,
}

impl<T> SwapQueues<T> {
    pub fn new(now: Instant) -> Self {
        Self { lines: BTreeMap::new(), earned_at: now }
    }

    /// Returns whether the line needs a task to send it.
    pub fn push(&mut self, line: Line, disk: DiskId, haste: Haste, swap: T) -> bool {
        let is_new = !self.lines.contains_key(&line);
        let queue = self.lines.entry(line).or_default();
        queue.swaps.push(Queued { disk, haste, swap });
        queue.pause.take_if(|_| haste == Haste::HoldsGuest);
        is_new
    }

    /// How long the line's next write must wait, unless the receiver ends first.
    /// With `None` the line is empty, and its task must end.
    pub fn pause_before_next(
        &mut self,
        line: Line,
        now: Instant,
    ) -> Option<(Duration, oneshot::Receiver<()>)> {
        let queue = self.lines.get_mut(&line)?;
        let Some(haste) = queue.swaps.iter().map(|it| it.haste).min() else {
            self.lines.remove(&line);
            return None;
        };
        let unearned = self.earned_at.duration_since(now).saturating_sub(PACE * (BURST - 1));
        let pause = match haste {
            _ if queue.swaps.len() >= SWAPS_IN_A_WRITE => Duration::ZERO,
            Haste::HoldsGuest => Duration::ZERO,
            Haste::Prompt => unearned,
            Haste::Routine => unearned.max(GATHERING),
        };
        let (sender, cut_short) = oneshot::channel();
        queue.pause = Some(sender);
        Some((pause, cut_short))
    }

    /// The swaps of the next write. It has one for a disk, since etcd refuses to write a key twice.
    pub fn take_next(&mut self, line: Line, now: Instant) -> BTreeMap<DiskId, T> {
        self.earned_at = (self.earned_at.max(now) + PACE).min(now + PACE * BURST);
        let (queue, mut batch) = (&mut self.lines.entry(line).or_default().swaps, BTreeMap::new());
        queue.sort_by_key(|it| it.haste);
        for queued in std::mem::take(queue) {
            if batch.len() < SWAPS_IN_A_WRITE && !batch.contains_key(&queued.disk) {
                batch.insert(queued.disk, queued.swap);
            } else {
                queue.push(queued);
            }
        }
        batch
    }

    pub fn take_all(&mut self, line: Line) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(&mut self.lines.entry(line).or_default().swaps).into_iter().map(|it| it.swap)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    const LINE: Line = (RegistryConnection(1), Era(0));

    #[test]
    fn a_few_writes_go_at_once_and_the_rest_keep_a_pace() {
        let mut now = Instant::now();
        let mut queues = SwapQueues::new(now);
        let pauses = [(); 8].map(|()| {
            queues.push(LINE, DiskId(1), Haste::Prompt, ());
            let (pause, _) = queues.pause_before_next(LINE, now).unwrap();
            now += pause;
            queues.take_next(LINE, now);
            pause.as_millis()
        });
        assert_eq!(pauses, [0, 0, 0, 0, 0, 0, 100, 100]);
        assert!(queues.pause_before_next(LINE, now).is_none());
        assert!(queues.push(LINE, DiskId(1), Haste::Prompt, ()), "the last task has ended");
    }

    #[test]
    fn a_swap_that_holds_a_guest_ends_a_pause_and_begins_none() {
        let now = Instant::now();
        let mut queues = SwapQueues::new(now);
        (0..BURST).for_each(|_| drop(queues.take_next(LINE, now)));
        queues.push(LINE, DiskId(1), Haste::Prompt, ());
        let (pause, mut cut_short) = queues.pause_before_next(LINE, now).unwrap();
        queues.push(LINE, DiskId(2), Haste::Prompt, ());
        assert_eq!((pause, cut_short.try_recv()), (PACE, Err(TryRecvError::Empty)));

        queues.push(LINE, DiskId(3), Haste::HoldsGuest, ());
        assert_eq!(cut_short.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(queues.take_next(LINE, now).len(), 3);
        queues.push(LINE, DiskId(4), Haste::HoldsGuest, ());
        assert_eq!(queues.pause_before_next(LINE, now).unwrap().0, Duration::ZERO);
    }

    #[test]
    fn a_write_has_urgent_swaps_first_and_one_for_a_disk_and_none_of_another_line() {
        let now = Instant::now();
        let mut queues = SwapQueues::new(now);
        for disk in 0..40 {
            assert_eq!(queues.push(LINE, DiskId(disk), Haste::Routine, "routine"), disk == 0);
        }
        queues.push(LINE, DiskId(50), Haste::Prompt, "first");
        queues.push(LINE, DiskId(50), Haste::Prompt, "second");
        assert!(queues.push((RegistryConnection(2), Era(0)), DiskId(60), Haste::Prompt, "other"));
        let [one, two] = [(); 2].map(|()| queues.take_next(LINE, now));
        assert_eq!((one.len(), one[&DiskId(50)]), (32, "first"));
        assert_eq!((two.len(), two[&DiskId(50)]), (10, "second"));
    }
}
