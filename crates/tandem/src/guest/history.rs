//! Every version of a guest's saved definition, even one that libvirt has replaced before anybody could read it.
//!
//! libvirt writes each version to a new file while it holds the guest's lock. fanotify keeps such a file readable.

use std::fs::File;
use std::io;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};

use super::definition::Definition;
use crate::libvirt::note::DEFINITIONS;

pub struct History {
    events: Fanotify,
    /// The version that was there once the watch had begun.
    pub first: Definition,
}

impl History {
    pub fn begin(guest: &str) -> Result<Self> {
        let flags = InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        let events = Fanotify::init(flags, EventFFlags::O_RDONLY | EventFFlags::O_CLOEXEC)?;
        let mask = MaskFlags::FAN_CLOSE_WRITE | MaskFlags::FAN_EVENT_ON_CHILD;
        events.mark(MarkFlags::FAN_MARK_ADD, mask, File::open(DEFINITIONS)?, None::<&str>)?;
        let first = Definition::saved_as(guest)?.context("the guest has no saved definition")?;
        Ok(Self { events, first })
    }

    /// The versions that have been written since, oldest first.
    pub fn later(&self) -> Result<Vec<Definition>> {
        let mut versions = Vec::new();
        loop {
            let events = match self.events.read_events() {
                Err(Errno::EAGAIN) => return Ok(versions),
                events => events?,
            };
            for event in events {
                let file = event.fd().context("too many definitions have changed")?;
                let text = io::read_to_string(File::from(file.try_clone_to_owned()?))?;
                if text.contains(&format!("<uuid>{}</uuid>", self.first.uuid)) {
                    versions.push(Definition::parse(text)?);
                }
            }
        }
    }
}
