//! The actions that the driver has yet to take.

use std::collections::VecDeque;

use crate::Action;

/// Until the driver takes an action, more can be added to it. That is how writes are batched: a
/// batch is whatever came in before the driver next asked, and it never waits for more.
#[derive(Default)]
pub struct Outbox {
    queue: VecDeque<Action>,
    taken: u64,
    /// Whether the driver wants [`Action::Probe`]s.
    pub is_probing: bool,
}

/// Names an action, and is never given to another.
#[derive(Clone, Copy)]
pub struct ActionId(u64);

impl Outbox {
    pub fn push(&mut self, action: Action) -> ActionId {
        self.queue.push_back(action);
        ActionId(self.taken + self.queue.len() as u64 - 1)
    }

    pub fn pop(&mut self) -> Option<Action> {
        if self.queue.is_empty() {
            // That rewinds the ring, so the next turn's actions go where the processor's cache is warm.
            self.queue.clear();
            return None;
        }
        self.taken += 1;
        self.queue.pop_front()
    }

    /// The action, unless the driver has taken it.
    pub fn get_mut(&mut self, id: ActionId) -> Option<&mut Action> {
        self.queue.get_mut(id.0.checked_sub(self.taken)? as usize)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::DiskId;

    use super::*;

    #[test]
    fn an_action_is_out_of_reach_once_it_has_been_taken() {
        let mut outbox = Outbox::default();
        let [first, second] = [1, 2].map(|disk| outbox.push(Action::Watch(DiskId(disk))));
        outbox.pop();
        outbox.push(Action::Watch(DiskId(3)));
        assert!(outbox.get_mut(first).is_none());
        assert!(matches!(outbox.get_mut(second), Some(Action::Watch(DiskId(2)))));
    }
}
