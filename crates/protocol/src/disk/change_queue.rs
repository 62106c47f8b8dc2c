//! Lets changes of a disk's size, copies or policy go on one at a time.

use std::cell::Cell;

use crate::task::{OnDrop, Room, Signal, Window};

/// Commands and changes take turns separately. A command can outlast the claim that makes its change,
/// and a change can outlast the command that asked for it.
pub struct ChangeQueue {
    changes: Window,
    commands: Window,
    unanswered: Cell<u32>,
}

impl ChangeQueue {
    pub(super) fn new() -> Self {
        Self { changes: Window::new(1), commands: Window::new(1), unanswered: Cell::default() }
    }

    /// Whether a command waits for a change. A caretaker does not step down under one.
    pub fn has_commands(&self) -> bool {
        self.unanswered.get() > 0
    }

    /// Counts a command for as long as the result lives, and then notifies `left`.
    pub(super) fn enter(&self, left: &Signal) -> impl Sized {
        self.unanswered.update(|count| count + 1);
        OnDrop(|| {
            self.unanswered.update(|count| count - 1);
            left.notify();
        })
    }

    /// Waits for earlier commands, and for any change whose caller has gone. Such a change may have
    /// sent its swap, and may yet undo what the entry has now.
    pub(super) async fn command_turn(&self) -> Room {
        let turn = self.commands.take(1).await;
        drop(self.change_turn().await);
        turn
    }

    pub async fn change_turn(&self) -> Room {
        self.changes.take(1).await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_command_waits_for_a_change_whose_caller_has_gone() {
        let queue = ChangeQueue::new();
        let first = queue.command_turn().now_or_never().unwrap();
        let change = queue.change_turn().now_or_never().unwrap();
        drop(first);
        let mut second = Box::pin(queue.command_turn());
        assert!(second.as_mut().now_or_never().is_none());
        drop(change);
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn commands_count_until_the_last_has_left() {
        let (queue, left) = (ChangeQueue::new(), Signal::default());
        let (first, second) = (queue.enter(&left), queue.enter(&left));
        drop(first);
        assert!(queue.has_commands());
        drop(second);
        assert!(!queue.has_commands());
    }
}
