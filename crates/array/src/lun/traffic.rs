//! The commands of one session: whose they are, which goes next, and which the target has yet to answer.
//!
//! Nothing here does I/O. A command stays here until the target's command window has a place for it, so
//! one whose channel ends first is never sent.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::scsi::{Command, Fault, MEDIUM_ERROR};

/// REPORTED LUNS DATA HAS CHANGED, which a target may tell only one of a session's LUNs (SAM-4, 5.14).
const LUNS_CHANGED: Fault = Fault::Attention(0x3f0e);

pub(crate) type Answer = Result<Bytes, Fault>;
/// Resolves when a step ends. It is dropped unresolved if its channel ends first.
pub(crate) type Completion = oneshot::Receiver<Answer>;
pub(crate) type Completer = oneshot::Sender<Answer>;

/// Where a durable write is given the code of a deferred medium error, which it must then fail with.
pub(crate) type Blame = Cell<Option<u16>>;

/// Names a request to its transport. A channel's resets all have that channel's own tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Tag(pub usize);

impl Tag {
    /// Connecting, logging in and pinging, of which a session does one at a time.
    pub(crate) const SESSION: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ChannelId(Tag);

/// Each channel's queues take turns, so that a guest's read does not wait behind all of destage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    /// What a target answers without its drives, such as the commands of a fence.
    Control,
    Reads,
    Writes,
}

impl Queue {
    pub(crate) fn of(command: &Command) -> Self {
        match (command.needs_the_drive(), command.is_change()) {
            (false, _) => Self::Control,
            (true, false) => Self::Reads,
            (true, true) => Self::Writes,
        }
    }
}

/// What the target has yet to answer for one LUN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Owed {
    /// A write, or a change to the reservations.
    pub change: bool,
    /// A command that may be held up in the LUN's drive.
    pub drive: bool,
}

#[derive(Default)]
pub(crate) struct Traffic {
    last_tag: usize,
    /// For each channel, its state or why it has ended.
    channels: HashMap<ChannelId, Result<Open, Fault>>,
    /// The queues that have commands, in the order of their turns.
    turns: VecDeque<(ChannelId, Queue)>,
    /// These stay after their channel has ended, and after the session has.
    unanswered: HashMap<Tag, Sent>,
    /// How many of those belong to channels that are still open.
    awaited: usize,
    ended: Option<Fault>,
}

#[derive(Default)]
struct Open {
    lun: u16,
    /// The first two bytes of each command's LUN field.
    address: u16,
    /// How many commands it has been given.
    given: u64,
    queues: [VecDeque<(Tag, Command)>; 3],
    /// How many commands from each queue are at the target.
    running: [usize; 3],
    /// For each command that is queued or running.
    completers: BTreeMap<Tag, Completer>,
    /// Each waits for all commands up to its tag.
    hearings: Vec<(Tag, Completer)>,
    blames: Vec<Weak<Blame>>,
    reset: Option<Completer>,
    patience: Duration,
    /// Another channel has taken [`LUNS_CHANGED`]. This one is told in place of its next write.
    has_missed_a_change: bool,
}

struct Sent {
    channel: ChannelId,
    lun: u16,
    queue: Queue,
    owed: Owed,
}

impl Open {
    /// Whether `queue` may take one of the window's `free` places. A channel stops at a third of what is
    /// free, which is a quarter of what the others have left it. So stalled LUNs take ever smaller shares.
    /// The last eighth of the window is kept for fences.
    fn has_place(&self, queue: Queue, free: usize, awaited: usize) -> bool {
        let [control, reads, writes] = self.running;
        match queue {
            Queue::Control => 3 * control < free,
            _ => 3 * (reads + writes) < free && free > (free + awaited) / 8,
        }
    }

    fn complete(&mut self, tag: Tag, answer: Answer) {
        let _ = self.completers.remove(&tag).map(|completer| completer.send(answer));
        self.end_hearings();
    }

    fn end_hearings(&mut self) {
        let oldest = self.completers.keys().next();
        let is_over = |(last, _): &mut (Tag, _)| oldest.is_none_or(|oldest| *oldest > *last);
        for (_, completer) in self.hearings.extract_if(.., is_over) {
            let _ = completer.send(Ok(Bytes::new()));
        }
    }

    /// Returns whether a durable write has taken the error.
    fn blame_a_write(&mut self, code: u16) -> bool {
        let blame = std::iter::from_fn(|| self.blames.pop()).find_map(|it| it.upgrade());
        blame.map(|blame| blame.set(Some(code))).is_some()
    }
}

impl Traffic {
    /// This is the rule that the fence rests on: see journal/shared-iscsi-sessions.md.
    pub(crate) fn open(&mut self, lun: u16) -> Result<ChannelId, Fault> {
        self.ended.clone().map_or(Ok(()), Err)?;
        self.end_lun(lun, Fault::superseded());
        if self.owed(lun).change {
            return Err(Fault::Unsuitable);
        }
        let id = ChannelId(self.new_tag());
        self.channels.insert(id, Ok(Open { lun, ..Open::default() }));
        Ok(id)
    }

    fn new_tag(&mut self) -> Tag {
        self.last_tag += 1;
        Tag(self.last_tag)
    }

    fn get(&mut self, id: ChannelId) -> Result<&mut Open, Fault> {
        let channel = self.channels.get_mut(&id).ok_or_else(Fault::superseded)?;
        channel.as_mut().map_err(|reason| reason.clone())
    }

    fn channel_of(&self, lun: u16) -> Option<ChannelId> {
        let mut all = self.channels.iter();
        all.find(|(_, it)| it.as_ref().is_ok_and(|open| open.lun == lun)).map(|(id, _)| *id)
    }

    pub(crate) fn set_address(&mut self, id: ChannelId, address: u16) {
        let _ = self.get(id).map(|open| open.address = address);
    }

    pub(crate) fn set_patience(&mut self, id: ChannelId, patience: Duration) {
        let _ = self.get(id).map(|open| open.patience = patience);
    }

    /// The longest silence that any channel allows for.
    pub(crate) fn patience(&self) -> Duration {
        self.channels.values().flatten().map(|open| open.patience).max().unwrap_or_default()
    }

    /// Whether any LUN but this one has a channel.
    pub(crate) fn serves_others_than(&self, lun: u16) -> bool {
        self.channels.values().flatten().any(|open| open.lun != lun)
    }

    pub(crate) fn owed(&self, lun: u16) -> Owed {
        let all = || self.unanswered.values().filter(|sent| sent.lun == lun);
        Owed { change: all().any(|it| it.owed.change), drive: all().any(|it| it.owed.drive) }
    }

    /// Whether any LUN has a change unanswered.
    pub(crate) fn owes_a_change(&self) -> bool {
        self.unanswered.values().any(|it| it.owed.change)
    }

    pub(crate) fn enqueue(
        &mut self,
        id: ChannelId,
        command: Command,
        queue: Queue,
    ) -> Result<Completion, Fault> {
        let (tag, (completer, completion)) = (self.new_tag(), oneshot::channel());
        let open = self.get(id)?;
        if queue == Queue::Writes && std::mem::take(&mut open.has_missed_a_change) {
            return Err(LUNS_CHANGED);
        }
        open.given += 1;
        open.completers.insert(tag, completer);
        open.queues[queue as usize].push_back((tag, command));
        if open.queues[queue as usize].len() == 1 {
            self.turns.push_back((id, queue));
        }
        Ok(completion)
    }

    /// The next command to send, with its LUN's address, if the window has `free` places.
    pub(crate) fn next(&mut self, free: usize) -> Option<(Tag, u16, Command)> {
        // Only an answer brings news of the window.
        let (free, awaited) = (free.max(self.unanswered.is_empty().into()), self.awaited);
        // A queue that has to wait keeps its turn.
        let turn = self.turns.iter().position(|(channel, queue)| {
            matches!(&self.channels[channel], Ok(open) if open.has_place(*queue, free, awaited))
        })?;
        let (channel, queue) = self.turns.remove(turn)?;
        let open = self.channels.get_mut(&channel)?.as_mut().ok()?;
        let (tag, command) = open.queues[queue as usize].pop_front()?;
        if !open.queues[queue as usize].is_empty() {
            self.turns.push_back((channel, queue));
        }
        open.running[queue as usize] += 1;
        self.awaited += 1;
        let owed = Owed { change: command.is_change(), drive: command.needs_the_drive() };
        self.unanswered.insert(tag, Sent { channel, lun: open.lun, queue, owed });
        Some((tag, open.address, command))
    }

    /// Notes a reset that is about to be sent. The answer to an earlier one of this channel completes it too.
    pub(crate) fn reset(&mut self, id: ChannelId) -> Result<(Tag, u16, Completion), Fault> {
        let (open, (completer, completion)) = (self.get(id)?, oneshot::channel());
        open.reset = Some(completer);
        Ok((id.0, open.address, completion))
    }

    /// Passes on the answer to a command or a reset.
    pub(crate) fn answer(&mut self, tag: Tag, answer: Answer) {
        let Some(Sent { channel, lun, queue, .. }) = self.unanswered.remove(&tag) else {
            let reset = self.get(ChannelId(tag)).ok().and_then(|open| open.reset.take());
            return drop(reset.map(|completer| completer.send(answer)));
        };
        if answer == Err(LUNS_CHANGED) {
            let others = self.channels.values_mut().flatten().filter(|open| open.lun != lun);
            others.for_each(|open| open.has_missed_a_change = true);
        }
        let Some(Ok(open)) = self.channels.get_mut(&channel) else {
            // The LUN's present channel will never hear what this command was told in its place.
            if let Err(news @ (Fault::Deferred { .. } | Fault::Attention(_))) = answer {
                self.end_lun(lun, news);
            }
            return;
        };
        open.running[queue as usize] -= 1;
        self.awaited -= 1;
        match answer {
            // The command that it has met is sent again.
            Err(Fault::Deferred { key: MEDIUM_ERROR, code }) if open.blame_a_write(code) => {
                open.complete(tag, Err(Fault::Busy));
            }
            // It may meet any command, even one that nobody waits for. No later answer may be believed.
            Err(fault @ (Fault::Deferred { .. } | Fault::TargetFailure)) => {
                self.end(channel, fault);
            }
            answer => open.complete(tag, answer),
        }
    }

    /// How many commands a channel has been given, if all of them have been answered.
    pub(crate) fn sent_and_answered(&mut self, id: ChannelId) -> Result<Option<u64>, Fault> {
        let open = self.get(id)?;
        Ok((open.completers.is_empty() && open.reset.is_none()).then_some(open.given))
    }

    /// Completes once the target has answered every command that the channel has been given so far.
    pub(crate) fn hear_out(&mut self, id: ChannelId) -> Result<Completion, Fault> {
        let (last, (completer, completion)) = (Tag(self.last_tag), oneshot::channel());
        let open = self.get(id)?;
        open.hearings.push((last, completer));
        open.end_hearings();
        Ok(completion)
    }

    /// Until the result is dropped, it can take one deferred medium error, and the channel goes on.
    pub(crate) fn offer_blame(&mut self, id: ChannelId) -> Result<Rc<Blame>, Fault> {
        let (open, blame) = (self.get(id)?, Rc::default());
        open.blames.retain(|it| it.strong_count() > 0);
        open.blames.push(Rc::downgrade(&blame));
        Ok(blame)
    }

    /// Fails a channel's commands, and discards those that are unsent. Returns the first reason given.
    pub(crate) fn end(&mut self, id: ChannelId, fault: Fault) -> Fault {
        let reason = fault.of_whole_channel();
        match self.get(id).map(|open| open.running.iter().sum::<usize>()) {
            Ok(running) => self.awaited -= running,
            Err(earlier) => return earlier,
        }
        self.channels.insert(id, Err(reason.clone()));
        self.turns.retain(|(channel, _)| *channel != id);
        reason
    }

    pub(crate) fn end_lun(&mut self, lun: u16, fault: Fault) {
        if let Some(id) = self.channel_of(lun) {
            self.end(id, fault);
        }
    }

    /// Ends every channel, and lets no more open.
    pub(crate) fn end_all(&mut self, fault: &Fault) {
        self.ended = Some(fault.clone());
        for id in self.channels.keys().copied().collect::<Vec<_>>() {
            self.end(id, fault.clone());
        }
    }

    pub(crate) fn close(&mut self, id: ChannelId) {
        self.end(id, Fault::superseded());
        self.channels.remove(&id);
    }
}

#[cfg(test)]
mod tests;
