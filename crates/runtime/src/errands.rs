//! Short work that a shard leaves to a carrier which is awake anyway.
//!
//! Waking a thread takes a system call and an interrupt, which in a virtual machine hold the shard for as
//! long as several small writes do. Giving that to a polling thread takes neither. See journal/long-steps.md.

use std::sync::Arc;

use crate::bulk::Work;
use crate::doorbell::Sender;
use crate::handle::ControlMessage;

/// One shard's errands, which are done in order.
pub struct Errands {
    /// The one that small writes need least is first.
    helpers: Vec<Sender<ControlMessage>>,
    /// The helper that has the unfinished errands, each of which holds a clone of `unfinished`.
    helper: Option<usize>,
    unfinished: Arc<()>,
}

impl Errands {
    pub fn new(helpers: Vec<Sender<ControlMessage>>) -> Self {
        Self { helpers, helper: None, unfinished: Arc::default() }
    }

    /// Does `errand` here if no helper is awake.
    pub fn run(&mut self, errand: impl FnOnce() + Send + 'static) {
        if Arc::get_mut(&mut self.unfinished).is_some() {
            self.helper = self.helpers.iter().position(|it| !it.is_asleep());
        }
        let Some(helper) = self.helper else { return errand() };
        let unfinished = self.unfinished.clone();
        let errand: Work = Box::new(move || {
            errand();
            drop(unfinished);
        });
        self.helpers[helper].send(ControlMessage::Errand(errand));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::handle::Inbox;

    /// Returns how many it had.
    fn do_errands(helper: &Inbox) -> usize {
        let run = |message| match message {
            ControlMessage::Errand(errand) => errand(),
            _ => unreachable!(),
        };
        helper.messages.try_iter().map(run).count()
    }

    #[test]
    fn errands_keep_their_order_while_helpers_wake_and_fall_asleep() {
        let [(first, preferred), (second, other)] = [(); 2].map(|()| Inbox::new().unwrap());
        let (mut errands, (report, done)) = (Errands::new(vec![first, second]), mpsc::channel());
        let mut run = |number| {
            let report = report.clone();
            errands.run(move || report.send(number).unwrap());
        };
        assert!(preferred.bell.prepare_to_sleep());
        run(1);
        preferred.bell.reset();
        run(2);
        assert_eq!([&preferred, &other].map(do_errands), [0, 2]);
        run(3);
        assert_eq!([&preferred, &other].map(do_errands), [1, 0]);
        for helper in [&preferred, &other] {
            helper.bell.reset();
            assert!(helper.bell.prepare_to_sleep());
        }
        run(4);
        assert!(done.try_iter().eq(1..=4));
        assert!(preferred.bell.is_asleep() && other.bell.is_asleep());
    }
}
