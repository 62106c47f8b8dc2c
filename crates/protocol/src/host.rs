//! The face that a host shows to its driver.

use tandem_log::Geometry;

use crate::{Action, Event, Identity, Time, Tuning};

/// What a host is started with.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// Who it is. Its incarnation also seeds its random choices.
    pub identity: Identity,
    /// The layout of its flash.
    pub geometry: Geometry,
    /// Its settings.
    pub tuning: Tuning,
}

/// One host. It starts by reading its flash and the registry, and lives on one thread.
pub struct Host {
    _config: HostConfig,
}

impl Host {
    /// Starts a host on whatever its flash holds. New flash reads as zeros.
    pub fn new(config: HostConfig, _now: Time) -> Self {
        Self { _config: config }
    }

    /// Tells the host of an event. The whole write path runs in here, without [`Host::work`].
    ///
    /// `now` must be read after the event arrived, or a paused host could trust a dead lease.
    pub fn handle(&mut self, _now: Time, _event: Event) {}

    /// Fires due timers and does a few microseconds of other work, guests' reads first.
    /// Returns whether more is ready. Call it after events, and when the deadline passes.
    pub fn work(&mut self, _now: Time) -> bool {
        false
    }

    /// The next thing for the driver to do.
    pub fn next_action(&mut self) -> Option<Action> {
        None
    }

    /// When [`Host::work`] is next needed if nothing happens.
    pub fn deadline(&self) -> Option<Time> {
        None
    }
}
