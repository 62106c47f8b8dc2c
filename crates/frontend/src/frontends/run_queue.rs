//! Endpoints that take turns.

use std::collections::VecDeque;

/// A queue of endpoints' keys, each at most once.
#[derive(Debug, Default)]
pub struct RunQueue {
    keys: VecDeque<usize>,
    is_queued: Vec<bool>,
}

impl RunQueue {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Adds a key at the back. One that is queued already keeps its place.
    pub fn push(&mut self, key: usize) {
        if key >= self.is_queued.len() {
            self.is_queued.resize(key + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[key], true) {
            self.keys.push_back(key);
        }
    }

    pub fn pop(&mut self) -> Option<usize> {
        self.keys.pop_front().inspect(|&key| self.is_queued[key] = false)
    }

    pub fn send_to_back(&mut self, key: usize) {
        if let Some(place) = self.keys.iter().position(|&other| other == key) {
            self.keys.remove(place);
            self.keys.push_back(key);
        }
    }

    pub fn remove(&mut self, key: usize) {
        if self.is_queued.get_mut(key).is_some_and(std::mem::take) {
            self.keys.retain(|&other| other != key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_queued_once_and_can_come_back() {
        let mut queue = RunQueue::default();
        [5, 1, 5, 3].into_iter().for_each(|key| queue.push(key));
        assert_eq!(queue.pop(), Some(5));
        [1, 9].into_iter().for_each(|key| queue.remove(key));
        [5, 1].into_iter().for_each(|key| queue.push(key));
        assert_eq!(queue.keys, [3, 5, 1]);
    }
}
