//! One disk's part in a meeting of its group. See `crate::meetings`.

use std::time::Duration;

use super::Owner;
use crate::Seat;
use crate::meetings::Stage;
use crate::task::OnDrop;

/// How long a disk waits for the others' commands. Its guest goes on meanwhile.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long its writes wait for another shard.
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

impl Owner {
    /// Returns once every disk of the group has held back its writes. This one goes on doing so for as long as
    /// the result lives, and must fix its position meanwhile.
    pub(super) async fn meet(&self, seat: Seat) -> Option<impl Sized> {
        let node = &self.node;
        let meetings = || node.shard.common().meetings.lock();
        let tell_others = || {
            node.changed.notify();
            node.shard.wake_others();
        };
        let all_reach = async |stage, time_limit| {
            tell_others();
            let outcome = || meetings().have_all_reached(seat, stage);
            node.clock.within(time_limit, node.changed.until(|| outcome().is_some())).await;
            outcome()?.then_some(())
        };
        meetings().reach(seat, Stage::Ready).then_some(())?;
        let seated = OnDrop(move || {
            meetings().leave(seat);
            tell_others();
        });
        all_reach(Stage::Ready, ARRIVAL_TIMEOUT).await?;
        let held = self.hold_writes();
        meetings().reach(seat, Stage::HoldingWrites);
        all_reach(Stage::HoldingWrites, LONGEST_PAUSE).await?;
        Some((held, seated))
    }
}
