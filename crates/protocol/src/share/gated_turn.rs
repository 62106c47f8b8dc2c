//! A place in the queue for the array that many tasks share, one at a time.

use super::Turn;
use crate::task::{Room, Window};

/// Only one of its users is in the queue, so what the disk is charged acts on the very next request.
pub struct GatedTurn {
    turn: Turn,
    gate: Window,
}

/// The right to use the turn. Dropping it lets the next user in.
pub struct Entered<'a> {
    turn: &'a Turn,
    _gate: Room,
}

impl Default for GatedTurn {
    fn default() -> Self {
        Self { turn: Turn::default(), gate: Window::new(1) }
    }
}

impl GatedTurn {
    pub async fn enter(&self) -> Entered<'_> {
        Entered { turn: &self.turn, _gate: self.gate.take(1).await }
    }
}

impl Entered<'_> {
    pub fn turn(&self) -> &Turn {
        self.turn
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_second_user_waits_for_the_first() {
        let turn = GatedTurn::default();
        let first = turn.enter().now_or_never().unwrap();
        let mut second = Box::pin(turn.enter());
        assert!(second.as_mut().now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
    }
}
