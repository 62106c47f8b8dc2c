//! The command that changes a disk's size, copies or policy.

use std::rc::Rc;

use super::Disk;
use super::commands::owner;
use crate::task::OnDrop;
use crate::{Change, Refusal, takeover};

/// A disk that is not in use is opened for the change, as by a caretaker, and then closed again.
pub async fn make(disk: &Rc<Disk>, change: Change) -> Result<(), Refusal> {
    disk.changers.set(disk.changers.get() + 1);
    let _leave = OnDrop(|| disk.changers.set(disk.changers.get() - 1));
    let turn = disk.change_commands.take(1).await;
    // A change whose caller has gone may have sent its swap, and may yet undo what the entry has now.
    drop(disk.changes.take(1).await);
    while !change.is_complete_in(&*disk.usable_entry()?)? {
        if disk.claim().is_none() && disk.attached().is_none() && disk.is_unattended() {
            takeover::begin(disk).await;
        } else {
            owner(disk).await?.change(change.clone()).await?;
        }
    }
    drop(turn);
    if disk.attached().is_none() && disk.claim().is_none() {
        return Ok(());
    }
    let owner = owner(disk).await?;
    if disk.attached().is_none() && owner.entry().log_until(owner.committed()).is_empty() {
        owner.step_down().await;
    }
    Ok(())
}
