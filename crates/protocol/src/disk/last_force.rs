//! Telling a forced attach that is being repeated from one that means to shut out the present guest.

use std::cell::Cell;

use crate::limits::FORCE_IS_REPEAT_FOR;
use crate::{Attachment, Time};

/// The attachment that a force last gave to this run of the host, and when. It is never stored.
#[derive(Default)]
pub struct LastForce(Cell<Option<(Attachment, Time)>>);

impl LastForce {
    pub fn note(&self, attachment: Attachment, now: Time) {
        self.0.set(Some((attachment, now)));
    }

    /// Whether a force gave this attachment so recently that another only repeats it.
    pub fn has_just_given(&self, attachment: Attachment, now: Time) -> bool {
        self.0
            .get()
            .is_some_and(|(given, at)| given == attachment && now < at + FORCE_IS_REPEAT_FOR)
    }
}
