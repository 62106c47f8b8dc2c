//! What an owner does for its volume's logins and stamps.

use tandem_log::HostId;

use super::Owner;
use super::array::{Failure, VolumeUser};
use crate::destage::sweeps::Progress;
use crate::volume::stamp::Haste;

impl VolumeUser for Owner {
    fn end_claim(&self, reason: &str) {
        self.end(reason);
    }

    fn resume_writes(&self) {
        self.log.resume_writes();
    }

    fn doubt_unstamped(&self) {
        self.destager.doubt_unstamped(self);
    }

    fn handed_over_by(&self) -> Option<HostId> {
        self.reader.warm_source()
    }

    fn haste(&self) -> Haste {
        self.destager.haste(self)
    }

    fn sweep_progress(&self) -> Progress {
        self.destager.sweeps().progress()
    }

    async fn store_running_map(&self) -> Result<(), Failure> {
        self.written.store_running_map(&self.claim, &self.volume).await
    }
}
