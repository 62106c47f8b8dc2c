//! The command that changes a disk's size, copies or policy.

use std::rc::Rc;

use super::Disk;
use super::commands::owner;
use crate::rules::{Rule, holds};
use crate::task::OnDrop;
use crate::{Change, Refusal, Revision, takeover};

/// A disk that is not in use is opened for the change, as by a caretaker, and then closed again.
pub async fn make(disk: &Rc<Disk>, change: Change, name: Option<Revision>) -> Result<(), Refusal> {
    disk.changers.set(disk.changers.get() + 1);
    let leave = OnDrop(|| {
        disk.changers.set(disk.changers.get() - 1);
        disk.changed.notify();
    });
    let turn = disk.change_commands.take(1).await;
    // A change whose caller has gone may have sent its swap, and may yet undo what the entry has now.
    drop(disk.changes.take(1).await);
    let is_complete = || {
        let entry = disk.usable_entry()?;
        let is_overtaken = name.is_some_and(|name| !change.is_last_in(&entry, name))
            && change.applied_to(&entry.spec)? != entry.spec;
        match is_overtaken && holds(Rule::LastCommandDecides) {
            true => Err(Refusal::ChangedMeanwhile),
            false => change.is_complete_in(&entry),
        }
    };
    let owner = loop {
        let is_elsewhere = disk.claim().is_none() && !disk.must_own();
        if is_complete()? && is_elsewhere {
            return Ok(());
        } else if is_elsewhere && disk.is_unattended() {
            takeover::begin(disk).await;
            continue;
        }
        // A later command waits only for an epoch that it finds open. And until this one opened, its
        // predecessor could still make a change. So what counts is the entry from then on.
        let owner = owner(disk).await?;
        if is_complete()? {
            break owner;
        }
        owner.change(change.clone()).await?;
    };
    drop(turn);
    if disk.attached().is_none() && owner.entry().log_until(owner.log.committed()).is_empty() {
        if owner.entry().attachment.is_some() {
            owner.step_down().await;
        } else {
            // The claim closes a detached disk by itself, and lets its holders go.
            drop(leave);
            owner.ended().await;
        }
    }
    Ok(())
}
