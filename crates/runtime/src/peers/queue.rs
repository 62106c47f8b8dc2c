//! Messages that wait for a connection or for room in one, and the order in which they leave.
//!
//! Small messages go first, even in the middle of a large one. But one disk's records keep their
//! order, because every gap would split the mirror's copy of the log.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use tandem_log::DiskId;
use tandem_protocol::SMALL_REQUEST_BYTES;

use super::frame::{CHUNK_HEADER_BYTES, CLASSES, Class, Output, Payload, Writer};

/// A message with the record of a small write is no longer, whatever the flash's sector size.
pub const SMALL_MESSAGE_BYTES: usize = SMALL_REQUEST_BYTES as usize + (5 << 10);
/// After this many bytes have overtaken them, large messages wait only for older small ones.
const MAX_OVERTAKING_BYTES: usize = 256 << 10;
/// About what a queued message costs beyond its contents.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// Which messages a send may take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sizes {
    Small,
    All,
}

/// A message stays in its queue until its last byte has been written.
struct Waiting<M> {
    /// `None` once the class's writer has it.
    message: Option<M>,
    arrival: u64,
    bytes: usize,
    disk: Option<DiskId>,
}

pub struct Queue<M> {
    waiting: [VecDeque<Waiting<M>>; CLASSES],
    writers: [Writer; CLASSES],
    /// How many messages of [`Class::Records`] each disk has waiting.
    records: HashMap<DiskId, usize>,
    arrivals: u64,
    bytes: usize,
    /// By how many bytes small messages have got ahead of the large ones that are waiting.
    overtaking: usize,
    /// The two classes of large messages take turns.
    last_large: Class,
}

impl<M> Default for Queue<M> {
    fn default() -> Self {
        Self {
            waiting: Default::default(),
            writers: Default::default(),
            records: HashMap::default(),
            arrivals: 0,
            bytes: 0,
            overtaking: 0,
            last_large: Class::Long,
        }
    }
}

impl<M> Queue<M> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has(&self, sizes: Sizes) -> bool {
        match sizes {
            Sizes::Small => self.oldest(Class::Small).is_some(),
            Sizes::All => self.bytes > 0,
        }
    }

    /// Whether some message has been partly written, and must be finished on the same connection.
    pub fn is_midway(&self) -> bool {
        self.writers.iter().any(Writer::is_midway)
    }

    /// Has partly written messages start again, for another connection.
    pub fn rewind(&mut self) {
        self.writers.iter_mut().for_each(Writer::rewind);
    }

    fn oldest(&self, class: Class) -> Option<u64> {
        self.waiting[class as usize].front().map(|waiting| waiting.arrival)
    }

    /// The class of large messages whose turn it is, and when its oldest arrived.
    fn next_large(&self) -> Option<(Class, u64)> {
        let other = if self.last_large == Class::Long { Class::Records } else { Class::Long };
        [other, self.last_large].into_iter().find_map(|class| Some((class, self.oldest(class)?)))
    }

    /// A large message never goes before an older small one, which may be of the same log.
    fn next_class(&self, sizes: Sizes) -> Option<Class> {
        let large = self.next_large().filter(|_| sizes == Sizes::All);
        let is_overdue = self.overtaking >= MAX_OVERTAKING_BYTES;
        match (self.oldest(Class::Small), large) {
            (Some(small), Some((class, large))) if is_overdue && large < small => Some(class),
            (Some(_), _) => Some(Class::Small),
            (None, large) => large.map(|(class, _)| class),
        }
    }

    fn remove_oldest(&mut self, class: Class) {
        let sent = self.waiting[class as usize].pop_front().expect("it was being written");
        self.bytes -= sent.bytes;
        if let Some(disk) = sent.disk.filter(|_| class == Class::Records) {
            match self.records.entry(disk) {
                Entry::Occupied(count) if *count.get() == 1 => drop(count.remove()),
                Entry::Occupied(mut count) => *count.get_mut() -= 1,
                Entry::Vacant(_) => unreachable!("it was counted when it was queued"),
            }
        }
    }
}

impl<M: Payload> Queue<M> {
    pub fn push(&mut self, message: M) {
        let (size, disk) = (message.size_hint(), message.appends_to());
        let class = match disk {
            Some(disk) if size > SMALL_MESSAGE_BYTES || self.records.contains_key(&disk) => {
                *self.records.entry(disk).or_default() += 1;
                Class::Records
            }
            _ if size > SMALL_MESSAGE_BYTES => Class::Long,
            _ => Class::Small,
        };
        let (arrival, bytes) = (self.arrivals, size + MESSAGE_OVERHEAD_BYTES);
        let waiting = Waiting { message: Some(message), arrival, bytes, disk };
        self.waiting[class as usize].push_back(waiting);
        self.arrivals += 1;
        self.bytes += bytes;
    }

    /// Writes what should go next to `out`, up to `limit` bytes, in wire version `version`.
    pub fn write(&mut self, sizes: Sizes, limit: usize, version: u16, out: &mut impl Output) {
        let mut written = 0;
        while let room @ 1.. = limit.saturating_sub(written + CHUNK_HEADER_BYTES)
            && let Some(class) = self.next_class(sizes)
        {
            let writer = &mut self.writers[class as usize];
            let unstarted = self.waiting[class as usize][0].message.take();
            if let Some(message) = unstarted.or_else(|| writer.take_back_unless(version)) {
                writer.start(message, version);
            }
            let len = writer.write_chunk(class, room, out);
            written += CHUNK_HEADER_BYTES + len;
            if writer.is_finished() {
                self.remove_oldest(class);
            }
            self.overtaking = match (class, self.next_large()) {
                (_, None) => 0,
                (Class::Small, _) => self.overtaking + len,
                _ => self.overtaking.saturating_sub(len),
            };
            if class != Class::Small {
                self.last_large = class;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use bytes::Bytes;

    use super::super::frame::Reader;
    use super::*;

    const STEP: usize = 40 << 10;
    const SMALL: usize = 4608;
    const LARGE: usize = 33_280;

    #[derive(Debug, PartialEq)]
    struct Numbered {
        number: usize,
        disk: Option<DiskId>,
        data: Bytes,
    }

    impl Payload for Numbered {
        fn split(self, version: u16, head: &mut Vec<u8>) -> Bytes {
            postcard::to_io(&(version, self.number, self.disk), head).unwrap();
            self.data
        }

        fn join(version: u16, head: &[u8], data: Bytes) -> io::Result<Self> {
            let (sent_in, number, disk): (u16, _, _) = postcard::from_bytes(head).unwrap();
            assert_eq!(sent_in, version);
            assert!(data.iter().all(|byte| *byte == number as u8));
            Ok(Self { number, disk, data })
        }

        fn size_hint(&self) -> usize {
            self.data.len()
        }

        fn appends_to(&self) -> Option<DiskId> {
            self.disk
        }
    }

    /// A queue, and the far end of its connection.
    #[derive(Default)]
    struct Wire {
        queue: Queue<Numbered>,
        reader: Reader,
        version: u16,
        pushed: usize,
    }

    impl Wire {
        fn push(&mut self, disk: Option<u64>, len: usize) {
            let (number, data) = (self.pushed, vec![self.pushed as u8; len].into());
            self.queue.push(Numbered { number, disk: disk.map(DiskId), data });
            self.pushed += 1;
        }

        fn send(&mut self, sizes: Sizes, limit: usize) -> Vec<Numbered> {
            let (mut bytes, mut arrived) = (Vec::new(), Vec::new());
            self.queue.write(sizes, limit, self.version, &mut bytes);
            assert!(bytes.len() <= limit);
            self.reader.feed(&bytes, &mut |message| arrived.push(message)).unwrap();
            arrived
        }

        fn step(&mut self, sizes: Sizes) -> Vec<usize> {
            self.send(sizes, STEP).iter().map(|message| message.number).collect()
        }
    }

    #[test]
    fn a_small_message_overtakes_large_ones_even_if_they_have_begun() {
        let mut wire = Wire::default();
        wire.push(None, 1 << 20);
        assert!(wire.step(Sizes::All).is_empty());
        wire.push(Some(1), LARGE);
        wire.push(Some(2), SMALL);
        wire.push(None, 0);
        assert_eq!(wire.step(Sizes::Small), [2, 3]);
        assert_eq!(wire.step(Sizes::All), [1], "nor does a record wait for a megabyte");
    }

    #[test]
    fn a_small_record_follows_its_own_disks_large_one_and_no_longer() {
        let mut wire = Wire::default();
        wire.push(Some(1), LARGE);
        wire.push(Some(1), SMALL);
        assert!(wire.step(Sizes::Small).is_empty());
        assert_eq!(wire.step(Sizes::All), [0, 1]);
        wire.push(Some(1), SMALL);
        assert_eq!(wire.step(Sizes::Small), [2]);
    }

    #[test]
    fn an_endless_backlog_of_small_messages_starves_no_large_one() {
        let mut wire = Wire::default();
        wire.push(Some(1), LARGE);
        wire.push(None, LARGE);
        let mut arrived = Vec::new();
        for _ in 0..MAX_OVERTAKING_BYTES / STEP + 5 {
            (0..20).for_each(|_| wire.push(Some(2), SMALL));
            arrived.extend(wire.step(Sizes::All));
        }
        assert!(arrived.contains(&0) && arrived.contains(&1));
    }

    #[test]
    fn everything_arrives_once_and_each_log_in_order_across_changes_of_connection_and_version() {
        for seed in 0..20 {
            let (mut rng, mut wire) = (fastrand::Rng::with_seed(seed), Wire::default());
            let mut arrived = Vec::new();
            while wire.pushed < 1000 || wire.queue.has(Sizes::All) {
                for _ in 0..if wire.pushed < 1000 { rng.usize(..8) } else { 0 } {
                    let len = rng.choice([0, 1, SMALL, 20_000, 20_000, 20_000, LARGE]).unwrap();
                    wire.push(Some(rng.u64(..100)).filter(|disk| *disk < 80), len);
                }
                let sizes = if rng.bool() { Sizes::Small } else { Sizes::All };
                arrived.extend(wire.send(sizes, rng.usize(..STEP)));
                if rng.u8(..20) == 0 {
                    wire.queue.rewind();
                    wire.version = rng.u16(..2);
                    wire.reader = Reader::new(wire.version);
                }
            }
            assert!(wire.queue.records.is_empty() && !wire.queue.is_midway());
            for disk in (0..80).map(DiskId) {
                let log = arrived.iter().filter(|message| message.disk == Some(disk));
                assert!(log.is_sorted_by_key(|message| message.number), "seed {seed}");
            }
            arrived.sort_by_key(|message| message.number);
            assert!(arrived.iter().map(|message| message.number).eq(0..wire.pushed));
        }
    }
}
