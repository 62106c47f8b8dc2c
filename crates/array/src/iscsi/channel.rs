//! Finding a LUN among those of a session.

use super::address;
use super::session::Session;
use super::uri::Lun;
use crate::lun::Link;
use crate::scsi::{Command, Fault, Nexus, identity};

pub(super) type Channel = crate::lun::Channel<Session>;

impl Channel {
    /// Directs all further commands to the LUN, and checks that it is the one expected. Until then they
    /// go to LUN 0, which answers for the target.
    pub(super) async fn find(&self, lun: &Lun) -> Result<(), Fault> {
        let address = match address::universal(lun.number) {
            Some(address) => address,
            None => address::reported(lun.number, &self.retry(&Command::report_luns()).await?)?,
        };
        self.session.traffic().set_address(self.id, address);
        identity::check(self, lun.identity.as_ref()).await
    }
}
