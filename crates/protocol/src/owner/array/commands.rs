//! Sending a command over the fenced connection, and what follows from its failure.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use tandem_log::Sector;

use super::vouching::Company;
use super::{Backoff, Failure, FencedVolume, MediumError, Streak};
use crate::owner::{Claim, Phase};
use crate::share::Permit;
use crate::task::unless;
use crate::timings::ArrayTimings;
use crate::{ArrayError, ArrayOp, Time, Token};

impl ArrayOp {
    /// What it does and where, for the operator.
    fn describe(&self) -> String {
        match self {
            Self::Fence => "a fence".into(),
            Self::Probe => "a check of the fence".into(),
            Self::Flush => "a flush".into(),
            Self::Read { offset, len } => format!("a read of {len} bytes at {offset}"),
            Self::Write { offset, data, .. } => {
                format!("a write of {} bytes at {offset}", data.len())
            }
            Self::Zero { offset, len, .. } => format!("a write of {len} zeros at {offset}"),
            Self::Holes { offset, len } => format!("a search for holes in {len} bytes at {offset}"),
            Self::Grow { size_bytes, .. } => format!("a resize to {size_bytes} bytes"),
        }
    }
}

/// Counts a command as in flight until its sender stops waiting, which a cancelled task does too.
struct InFlight<'a>(&'a RefCell<ArrayTimings>);

impl<'a> InFlight<'a> {
    fn new(timings: &'a RefCell<ArrayTimings>, now: Time) -> Self {
        timings.borrow_mut().sent(now);
        Self(timings)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.borrow_mut().ended();
    }
}

impl FencedVolume {
    /// Runs `work` on a permit, which is given back early if the work is overdue or the connection
    /// breaks. Otherwise one volume that is slow or offline would soon have all of this host's permits.
    pub async fn on_permit<T>(
        &self,
        claim: &Claim,
        mut permit: Permit,
        work: impl Future<Output = T>,
    ) -> T {
        let (began, mut work) = (claim.node().now(), std::pin::pin!(work));
        let broken = self.connection.changed.until(|| !self.connection.fenced.get());
        let timely = claim.node().clock.within(permit.overdue_after(), unless(broken, &mut work));
        let result = match timely.await.flatten() {
            Some(result) => result,
            None => {
                permit.give_up(claim.node().now() - began);
                work.await
            }
        };
        permit.finish(claim.node().now() - began);
        result
    }

    /// Sends a command. One that is overdue counts as a broken connection.
    pub(super) async fn send_with_deadline(
        &self,
        claim: &Claim,
        token: Token,
        request: ArrayOp,
    ) -> Result<Bytes, ArrayError> {
        let (node, array) = (claim.node(), &self.connection);
        let (sent, volume) = (node.now(), array.volume.borrow().clone());
        let limit = array.deadline.borrow().limit_for(&request, &volume);
        let _in_flight = InFlight::new(&array.timings, sent);
        let (size_bytes, may_make_room) = (array.disk_bytes, node.has_fourth_format());
        let disk = crate::DiskOnVolume { id: claim.disk().id, size_bytes, may_make_room };
        let answer = node.clock.within(limit, node.array(volume, disk, token, request));
        let Some(result) = answer.await else {
            node.counters.borrow_mut().array_timeouts += 1;
            array.deadline.borrow_mut().missed(limit);
            array.timings.borrow_mut().gave_up();
            return Err(ArrayError::Broken(format!("no answer within {limit:?}")));
        };
        // A login is prompt because the commands that were overdue wait for it. They need the longer deadline.
        if array.fenced.get() && token == self.token(claim) {
            array.deadline.borrow_mut().met(node.now(), node.now() - sent);
        }
        // A refusal is an answer too.
        if !matches!(result, Err(ArrayError::Broken(_))) {
            array.timings.borrow_mut().answered(node.now(), sent);
        }
        result
    }

    /// Tries once. A flush vouches for the earlier writes that returned the same streak as it does.
    pub async fn attempt(
        &self,
        claim: &Claim,
        request: ArrayOp,
    ) -> Result<(Bytes, Streak), Failure> {
        let array = &self.connection;
        // A read goes beside the login's own, so that a takeover does not wait in a queue twice.
        let may_go_early = matches!(request, ArrayOp::Read { .. });
        let is_connected = || array.fenced.get() || (may_go_early && array.checking.get());
        array.changed.until(is_connected).await;
        while self.must_wait_for_predecessors(claim, &request) {
            self.wait_for_predecessors().await;
            array.changed.until(is_connected).await;
        }
        let (token, is_early) = (self.token(claim), !array.fenced.get());
        let is_data = self.is_data_write(claim, &request);
        array.predecessors.unanswered.update(|count| count + u64::from(is_data));
        let result = self.exchange(claim, token, &request).await;
        if is_data && result.as_ref().err().is_none_or(ArrayError::is_refusal) {
            array.predecessors.note_answer(token);
        }
        if is_early {
            array.changed.until(|| !array.checking.get() || token != self.token(claim)).await;
            if !array.fenced.get() || token != self.token(claim) {
                return Err(Failure::Disconnected);
            }
        }
        result.map_err(|it| self.handle_failure(claim, token, &request, &it))
    }

    /// Tries once to read more than anybody needs. A bad sector there is not worth a report.
    pub async fn attempt_optional_read(
        &self,
        claim: &Claim,
        range: &Range<Sector>,
    ) -> Result<Bytes, ArrayError> {
        self.fenced().await;
        let (token, request) = (self.token(claim), ArrayOp::read(range));
        let result = self.exchange(claim, token, &request).await.map(|(bytes, _)| bytes);
        if let Some(error) = result.as_ref().err().filter(|error| **error != ArrayError::Medium) {
            self.handle_failure(claim, token, &request, error);
        }
        result
    }

    /// Tries once, over a connection that need not have been checked yet.
    pub(super) async fn attempt_under(
        &self,
        claim: &Claim,
        token: Token,
        request: ArrayOp,
    ) -> Result<Bytes, Failure> {
        let result = self.exchange(claim, token, &request).await.map(|(bytes, _)| bytes);
        result.map_err(|error| self.handle_failure(claim, token, &request, &error))
    }

    /// Every command but a login's goes through here, so no success is believed that may have left
    /// its error to another command.
    async fn exchange(
        &self,
        claim: &Claim,
        token: Token,
        request: &ArrayOp,
    ) -> Result<(Bytes, Streak), ArrayError> {
        let vouching = &self.connection.vouching;
        let send = |company| {
            vouching.send(company, async move {
                self.send_counted(claim, token, request).await.map(drop)
            })
        };
        let streak = match request {
            ArrayOp::Fence | ArrayOp::Probe | ArrayOp::Read { .. } | ArrayOp::Holes { .. } => {
                let result = self.send_counted(claim, token, request).await;
                if result.as_ref().is_err_and(|it| !it.is_refusal()) && token == self.token(claim) {
                    vouching.doubt_connection();
                }
                return result.map(|bytes| (bytes, Streak::default()));
            }
            ArrayOp::Flush => vouching.vouched_by(&send(Company::Any).await?).await?,
            ArrayOp::Write { durable: false, .. } | ArrayOp::Zero { durable: false, .. } => {
                send(Company::Any).await?.streak
            }
            // A success that is in doubt is repeated alone. So is a first failure, which may be
            // another write's. That would only add to the load of a volume that is full.
            ArrayOp::Write { durable: true, .. }
            | ArrayOp::Zero { durable: true, .. }
            | ArrayOp::Grow { .. } => {
                let (mut company, mut has_failed) = (Company::Any, false);
                loop {
                    match send(company).await {
                        Ok(it) if vouching.vouched_by(&it).await? == it.streak => break it.streak,
                        Ok(_) => {}
                        Err(ArrayError::Medium | ArrayError::Rejected(_)) if !has_failed => {
                            has_failed = true;
                        }
                        Err(error) => return Err(error),
                    }
                    company = Company::Alone;
                }
            }
        };
        Ok((Bytes::new(), streak))
    }

    async fn send_counted(
        &self,
        claim: &Claim,
        token: Token,
        request: &ArrayOp,
    ) -> Result<Bytes, ArrayError> {
        let (charged, expected_bytes) = match request {
            ArrayOp::Write { offset, .. } if self.is_in_superblock(claim, *offset) => (0, 0),
            ArrayOp::Write { data, .. } => {
                ((data.len() as u64).div_ceil(claim.node().tuning.get().array_operation_bytes), 0)
            }
            ArrayOp::Zero { .. } | ArrayOp::Grow { .. } => (1, 0),
            _ => (0, request.answer_bytes()),
        };
        let reads = expected_bytes.div_ceil(claim.node().tuning.get().array_operation_bytes);
        claim.share().spare_reads().count(reads, matches!(request, ArrayOp::Write { .. }).into());
        self.writes.update(|count| count + charged.min(1));
        self.write_operations.update(|count| count + charged);

        let sent = claim.node().now();
        let result = self.send_with_deadline(claim, token, request.clone()).await;
        if let ArrayOp::Zero { len, .. } | ArrayOp::Grow { len, .. } = request {
            self.connection
                .zero_size
                .note(if result.is_ok() { *len } else { 0 }, claim.node().now() - sent);
        }
        let bytes = result?;
        match bytes.len() as u64 == expected_bytes || matches!(request, ArrayOp::Probe) {
            true => Ok(bytes),
            false => Err(ArrayError::Broken(format!("its answer has {} bytes", bytes.len()))),
        }
    }

    /// Counts and reports a failed command, and has its connection replaced if need be.
    fn handle_failure(
        &self,
        claim: &Claim,
        token: Token,
        request: &ArrayOp,
        error: &ArrayError,
    ) -> Failure {
        let failure = match error {
            ArrayError::Medium => {
                claim.node().counters.borrow_mut().array_medium_errors += 1;
                Failure::Medium
            }
            ArrayError::NoSpace | ArrayError::Rejected(_) => {
                claim.node().counters.borrow_mut().array_rejections += 1;
                Failure::Rejected
            }
            ArrayError::Fenced
            | ArrayError::TokenUsed
            | ArrayError::FirstFence
            | ArrayError::FirstCopy
            | ArrayError::LostFence
            | ArrayError::HiddenSession(_)
            | ArrayError::WrongVolume { .. }
            | ArrayError::Broken(_) => Failure::Disconnected,
        };
        let is_current = token == self.token(claim) && self.connection.fenced.get();
        // Nothing else would say why a takeover's logins fail after their fence.
        let is_news = is_current || (token == self.token(claim) && claim.phase() == Phase::Opening);
        if *error != ArrayError::Fenced && (is_news || failure != Failure::Disconnected) {
            let what = format!("the array failed {}: {error}", request.describe());
            if let Some(unlogged) =
                self.connection.errors.borrow_mut().record(claim.node().now(), what.clone())
            {
                tracing::warn!(disk = claim.entry().spec.name, unlogged, "{what}");
            }
        }
        // After a failed flush the array may have dropped any write in its cache, so no later
        // flush on this connection can vouch for them.
        if failure != Failure::Disconnected && !matches!(request, ArrayOp::Flush) {
            return failure;
        }
        // If a newer owner is the cause, the next fence will say so.
        if is_current {
            self.log_in_again();
        }
        Failure::Disconnected
    }

    /// Tries until it succeeds or meets a bad sector. If the claim ends, it never returns.
    pub async fn retry_unless_medium_error(
        &self,
        claim: &Claim,
        request: ArrayOp,
    ) -> Result<Bytes, MediumError> {
        let mut backoff = Backoff::default();
        loop {
            match self.attempt(claim, request.clone()).await {
                Ok((bytes, _)) => return Ok(bytes),
                Err(Failure::Medium) => return Err(MediumError),
                Err(Failure::Rejected) => claim.back_off(&mut backoff).await,
                // The next try waits for the next fence, which backs off by itself.
                Err(Failure::Disconnected) => {}
            }
        }
    }

    /// Tries until it succeeds. If the claim ends, it never returns.
    pub async fn retry(&self, claim: &Claim, request: ArrayOp) -> Bytes {
        let mut backoff = Backoff::default();
        loop {
            match self.retry_unless_medium_error(claim, request.clone()).await {
                Ok(bytes) => return bytes,
                Err(MediumError) => claim.back_off(&mut backoff).await,
            }
        }
    }
}
