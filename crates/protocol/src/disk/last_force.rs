//! Telling a forced attach that is being repeated from one that means to shut out the present guest.

use std::cell::Cell;

use tandem_log::HostId;

use crate::limits::FORCE_IS_REPEAT_FOR;
use crate::node::Node;
use crate::{Attachment, Time};

/// The attachment that a force last gave to this run of the host. It is never stored.
#[derive(Default)]
pub struct LastForce(Cell<Option<Given>>);

#[derive(Clone, Copy)]
struct Given {
    attachment: Attachment,
    at: Time,
    /// The migration's source, if nobody forced the disk here and this host took it without a handover.
    silent_source: Option<HostId>,
}

impl LastForce {
    pub fn note(&self, attachment: Attachment, at: Time) {
        self.0.set(Some(Given { attachment, at, silent_source: None }));
    }

    /// An operator who finds `source` dead may force the disk here, where its guest already runs. So this
    /// counts as a force, but only until `source` turns out to have been merely slow.
    pub fn note_seizure(&self, attachment: Attachment, source: HostId, at: Time) {
        self.0.set(Some(Given { attachment, at, silent_source: Some(source) }));
    }

    /// Whether a force gave this attachment so recently that another only repeats it.
    pub async fn has_just_given(&self, attachment: Attachment, node: &Node) -> bool {
        let is_recent =
            |it: &Given| it.attachment == attachment && node.now() < it.at + FORCE_IS_REPEAT_FOR;
        match self.0.get().filter(is_recent) {
            Some(Given { silent_source: Some(source), at, .. }) => {
                !node.has_heard_since(source, at) && !node.hears(source).await
            }
            given => given.is_some(),
        }
    }
}
