//! How other threads get the event loop's attention, without a system call while it is awake.

#[cfg(test)]
mod interleavings;
mod state;

use std::io;
use std::sync::atomic::{AtomicU8, fence};
use std::sync::{Arc, mpsc};

use mio::{Registry, Token, Waker};

use self::state::State;

/// Shared by every channel into one loop.
pub struct Doorbell {
    state: State,
    waker: Waker,
}

impl Doorbell {
    /// Makes a bell that shows up in `registry` as `token`. The event needs no handling.
    pub fn new(registry: &Registry, token: Token) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { state: State::awake(), waker: Waker::new(registry, token)? }))
    }

    /// A channel that rings this bell. It has no bound of its own, so that a sender never
    /// blocks: each user bounds what it has outstanding.
    pub fn channel<T>(self: &Arc<Self>) -> (Sender<T>, mpsc::Receiver<T>) {
        let (items, receiver) = mpsc::channel();
        (Sender { items, bell: self.clone() }, receiver)
    }

    /// Whether the loop may sleep. If so, the next ring will wake it. If not, it must look at every channel before it asks again.
    pub fn prepare_to_sleep(&self) -> bool {
        self.state.prepare_to_sleep()
    }

    /// Whether a ring would have to wake the loop. The answer may be out of date at once.
    pub fn is_asleep(&self) -> bool {
        self.state.is_asleep()
    }

    /// Ends a sleep. The loop must look at every channel before it next sleeps.
    pub fn reset(&self) {
        self.state.reset();
    }

    /// Makes the loop take another turn.
    pub fn ring(&self) {
        if self.state.ring() {
            self.waker.wake().expect("an eventfd that we own can be written");
        }
    }
}

/// The sending end of a channel into the loop.
pub struct Sender<T> {
    items: mpsc::Sender<T>,
    bell: Arc<Doorbell>,
}

impl<T> Sender<T> {
    /// Hands `item` to the loop, or drops it if the loop has ended.
    pub fn send(&self, item: T) {
        if self.items.send(item).is_ok() {
            self.bell.ring();
        }
    }

    /// As [`Doorbell::is_asleep`].
    pub fn is_asleep(&self) -> bool {
        self.bell.is_asleep()
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { items: self.items.clone(), bell: self.bell.clone() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_loop_never_sleeps_through_a_message() {
        const ROUNDS: u32 = 2000;
        let mut poll = mio::Poll::new().unwrap();
        let mut events = mio::Events::with_capacity(1);
        let bell = Doorbell::new(poll.registry(), Token(0)).unwrap();
        let (sender, receiver) = bell.channel();
        let (confirm, confirmed) = mpsc::channel();
        std::thread::spawn(move || {
            for round in 0..ROUNDS {
                sender.send(round);
                confirmed.recv().ok();
            }
        });
        let mut received = 0;
        while received < ROUNDS {
            if bell.prepare_to_sleep() {
                poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
                assert!(!events.is_empty(), "slept through message {received}");
                bell.reset();
            }
            for _ in receiver.try_iter() {
                received += 1;
                confirm.send(()).unwrap();
            }
        }
    }
}
