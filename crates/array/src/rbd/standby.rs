//! Images that are opened before their fence, so that a migration's first miss need not wait for that.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use tandem_protocol::PREPARED_VOLUME_LIFETIME;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::open_image::{OpenImage, Opener};
use super::uri::RbdImage;

/// A host's images that wait for a token, each with the time at which it is given up.
#[derive(Clone, Default)]
pub(crate) struct Standbys(Rc<RefCell<HashMap<RbdImage, (Standby, Instant)>>>);

/// Locked while it connects.
pub(super) type Standby = Rc<Mutex<Option<OpenImage>>>;

impl Standbys {
    /// Has an image ready for a while. A failure is left for the fence to meet and report.
    pub(super) fn prepare(&self, opener: Opener) -> impl Future<Output = ()> + use<> {
        let (all, until) = (self.0.clone(), Instant::now() + PREPARED_VOLUME_LIFETIME);
        let standby =
            all.borrow_mut().remove(&opener.uri).map(|(standby, _)| standby).unwrap_or_default();
        all.borrow_mut().insert(opener.uri.clone(), (standby.clone(), until));
        tokio::task::spawn_local(async move {
            sleep_until(until).await;
            all.borrow_mut().retain(|_, (_, later)| *later > until);
        });
        async move {
            if let Ok(mut open) = standby.try_lock()
                && open.is_none()
            {
                *open = opener.open().await.ok();
            }
        }
    }

    pub(super) fn take(&self, uri: &RbdImage) -> Option<Standby> {
        self.0.borrow_mut().remove(uri).map(|(standby, _)| standby)
    }
}
