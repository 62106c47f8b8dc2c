//! Fencing the volume, and replacing the connection whenever a command's outcome is unknown.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Backoff, FencedVolume, VolumeUser, backoff, data_session};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::unless;
use crate::{Action, ArrayError, ArrayOp, Token, Window};

/// A connection that has carried nothing for this long is tried.
const IDLE_TIME: Duration = Duration::from_secs(30);

impl FencedVolume {
    /// Fences every earlier owner and, after each failure, this owner's own old connection: a
    /// request that failed may still land. Nothing is written over a connection, and no answer is
    /// believed, until the superblock has been checked over it.
    pub async fn keep_fenced(&self, claim: &Claim, user: &impl VolumeUser) {
        let array = &self.connection;
        let mut backoff = Backoff::default();
        loop {
            assert!(
                !array.fenced.get() && !array.checking.get(),
                "a login replaces a dead connection"
            );
            claim.node().counters.borrow_mut().array_logins += 1;
            match self.fence(claim, user).await {
                Ok(answer) => {
                    array.fence_error.take();
                    array.predecessors.note_window(Window::from_answer(&answer));
                    self.prepare_connection(claim, user).await;
                    self.follow_portals(claim);
                    let since = claim.node().now();
                    let broken = array.changed.until(|| !array.fenced.get());
                    unless(broken, self.probe_while_idle(claim)).await;
                    // A login that works proves little: the next command may break it again.
                    if claim.node().now() - since >= backoff::LONGEST {
                        backoff = Backoff::default();
                    }
                }
                Err(ArrayError::Fenced | ArrayError::TokenUsed)
                    if !holds(Rule::NeverClimbFence) =>
                {
                    return user.end_claim("fenced by the array");
                }
                Err(ArrayError::Fenced | ArrayError::TokenUsed) => {
                    return self.end_as_outdated(claim, user, format!(
                        "its volume is fenced by another owner, at or above epoch {}, which is the newest in etcd",
                        claim.epoch()
                    ));
                }
                // The array answers, and the check of the superblock has given its own reason.
                Err(ArrayError::FirstCopy) => drop(array.fence_error.take()),
                Err(error) => {
                    let why = error.to_string();
                    if array.fence_error.replace(Some(why.clone())).is_none() {
                        tracing::warn!(
                            disk = claim.entry().spec.name,
                            why,
                            "cannot reach the array"
                        );
                    }
                }
            }
            if holds(Rule::FenceOwnConnection) {
                self.release_volume(claim);
                array.number.set(array.number.get() + 1);
            }
            array.vouching.renew();
            // The next login may reach a copy of the volume that lags.
            user.doubt_unstamped();
            claim.back_off(&mut backoff).await;
            array.volume.replace(Arc::new(claim.entry().spec.volume.clone()));
        }
    }

    /// Otherwise nobody would learn that an idle disk's volume has gone until its guest needed it.
    async fn probe_while_idle(&self, claim: &Claim) {
        loop {
            claim.node().clock.sleep(IDLE_TIME).await;
            if self.connection.timings.borrow().has_been_idle_for(claim.node().now(), IDLE_TIME) {
                self.attempt(claim, ArrayOp::Probe).await.ok();
            }
        }
    }

    async fn fence(&self, claim: &Claim, user: &impl VolumeUser) -> Result<Bytes, ArrayError> {
        let mut fenced = self.send_with_deadline(claim, self.token(claim), ArrayOp::Fence).await;
        while let Some(step) = fenced.as_ref().err().filter(|it| it.is_step_of_a_fence()) {
            if holds(Rule::ConfirmFirstFence) {
                let mut reading = std::pin::pin!(async {
                    let entry = claim.disk().refresh().await;
                    if *step == ArrayError::LostFence && holds(Rule::DoubtLostFence) {
                        data_session::note_lost_fence(claim).await?;
                    }
                    entry
                });
                let entry = match claim.node().clock.within(backoff::LONGEST, &mut reading).await {
                    Some(entry) => entry,
                    None => {
                        let why =
                            "the volume has no fence, and etcd has yet to say who may fence it";
                        self.connection.fence_error.replace(Some(why.into()));
                        reading.await
                    }
                };
                if !entry.is_ok_and(|it| it.epoch == claim.epoch()) {
                    return Err(ArrayError::Fenced);
                }
            }
            if *step == ArrayError::FirstCopy && !self.may_place_fence_copy(claim, user).await {
                break;
            }
            fenced = self.send_with_deadline(claim, self.token(claim), ArrayOp::Probe).await;
        }
        fenced
    }

    /// Opens a connection that has just been fenced to other commands, if the volume can be used.
    async fn prepare_connection(&self, claim: &Claim, user: &impl VolumeUser) {
        let (array, token) = (&self.connection, self.token(claim));
        // A takeover relies on what it reads, so that must not be something that the array can forget.
        if claim.entry().log.opened != claim.epoch()
            && self.attempt_under(claim, token, ArrayOp::Flush).await.is_err()
        {
            return;
        }
        self.inherit_counter(claim, user).await;
        array.checking.set(true);
        array.changed.notify();
        let sent = claim.node().now();
        let is_usable = self.check_volume(claim, user, token).await;
        array.fenced.set(is_usable);
        if is_usable {
            self.stamping.note_check(sent);
            user.resume_writes();
        }
        array.checking.set(false);
        array.changed.notify();
    }

    pub fn release_volume(&self, claim: &Claim) {
        claim.node().act(Action::ReleaseVolume {
            volume: self.connection.volume.borrow().clone(),
            token: self.token(claim),
        });
    }

    pub async fn fenced(&self) {
        self.connection.changed.until(|| self.connection.fenced.get()).await;
    }

    /// A flush vouches for a write that failed or was abandoned only once that has been fenced. A
    /// takeover's login does both.
    pub async fn flush_all_that_landed(&self) {
        self.fenced().await;
        self.log_in_again();
        self.fenced().await;
    }

    /// Leaves a connection that was made by other portals than the entry's. A login that hangs
    /// fails within seconds of its release.
    pub fn follow_portals(&self, claim: &Claim) {
        if **self.connection.volume.borrow() == claim.entry().spec.volume {
            return;
        }
        if self.connection.fenced.get() { self.log_in_again() } else { self.release_volume(claim) }
    }

    /// Has the connection replaced, if it is `token`'s and is in use.
    pub fn replace_login(&self, claim: &Claim, token: Token) {
        if token == self.token(claim) && self.connection.fenced.get() {
            self.log_in_again();
        }
    }

    /// Has the connection replaced, under a new fence.
    pub fn log_in_again(&self) {
        self.connection.fenced.set(false);
        self.connection.changed.notify();
    }
}
