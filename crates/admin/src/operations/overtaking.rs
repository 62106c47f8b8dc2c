//! Which of two commands for the same thing comes last.
//!
//! While both callers wait, either may. But an operation of the API can stall after its caller has gone, and that
//! caller may have sent the other command since. Such an operation stops where it would undo the other.

use std::future::ready;

use tandem_protocol::Entry;
use tandem_registry::Disk;
use tokio::time::sleep;

use super::{Operator, POLL};
use crate::Error;
use crate::error::Result;

impl Operator {
    /// Fails unless the present operation may still take effect after a command that began later.
    pub(super) fn require_waiting_caller(&self) -> Result<()> {
        match self.ties.get() {
            Some((lease, callers)) if !callers.are_waiting() => Err(Error::Unavailable(lease.host)),
            _ => Ok(()),
        }
    }

    /// For an operation that finds `subject` changed by another. It fails if its request named a version, since an
    /// open connection does not show that the caller has not gone on to other commands.
    pub(super) fn yield_to_rival(&self, subject: impl ToString) -> Result<()> {
        self.require_waiting_caller()?;
        if self.seen.borrow().is_stated { Err(Error::Changed(subject.to_string())) } else { Ok(()) }
    }

    /// For an operation that has read what it is about, but no entry. It fails if its host has lost its lease or
    /// no caller waits. Otherwise it can go on without its callers from here.
    pub(super) async fn outlive_waiting_caller(&self) -> Result<()> {
        self.with_retries(|| ready(Ok(()))).await?;
        self.require_waiting_caller()?;
        self.ties.get().map(|(_, callers)| callers.accept());
        Ok(())
    }

    /// Like [`Self::yield_to_rival`], if another command has changed this `part` of the entry since the operation first read it.
    pub(super) fn keep_to<T: PartialEq>(&self, now: &Entry, part: fn(&Entry) -> T) -> Result<()> {
        let is_unchanged = self.meant.borrow().get(&now.spec.name).map(part) == Some(part(now));
        if is_unchanged { Ok(()) } else { self.yield_to_rival(&now.spec.name) }
    }

    /// Keeps [`Self::keep_to`] from taking the operation's own `change` for another's.
    pub(super) fn note_own_change(&self, name: &str, change: impl FnOnce(&mut Entry)) {
        self.meant.borrow_mut().get_mut(name).map(change);
    }

    /// Comes first in a command that may find nothing to do. An interrupted command can still wait at a
    /// host, or its swap be on the way to etcd. Once the count has moved, that has landed or never will.
    pub(super) async fn overtake_late_swaps(&self, name: &str) -> Result<()> {
        let Disk { mut entry, mut revision } = self.disk(name).await?;
        let read = entry.decisions;
        while entry.decisions == read && entry.why_stopped().is_none() && entry.spec.has_journal() {
            entry.decisions.count();
            let swap = self.with_retries(|| self.registry.compare_and_swap(revision, &entry));
            if swap.await?.is_err() {
                sleep(POLL).await;
                Disk { entry, revision } = self.disk(name).await?;
            } else {
                self.note_own_change(name, |it| it.decisions.count());
            }
        }
        Ok(())
    }
}
