//! A fence that only rises, made of persistent reservations, which have no order of their own.
//!
//! A token is a key, and the holder of the reservation may write. Three rules give the order:
//!
//! 1. Another's key is removed only by a PREEMPT that names it, from a higher key. So the holder's
//!    key never falls, and a taker that wakes from a pause can displace only those below it.
//! 2. A taker registers *before* the look that counts. Of any two takers, then, either the lower
//!    sees the higher and stops, or the higher sees the lower and removes it.
//! 3. No taker gives up its key, not even a loser. It may hold the reservation by then, and a LUN without
//!    one takes writes from anybody. Only one that has seen another hold it, since its own last
//!    step, may give its key up to register anew.

use tandem_log::Epoch;
use tandem_protocol::Token;

use super::{Change, Command, Fault, Nexus, Query, WRITE_EXCLUSIVE, field};

/// A reservation key. Ours have the epoch plus a constant in their upper half and the connection in
/// their lower, and so are ordered as their tokens are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub u64);

impl Key {
    /// Registering this gives up a session's key, and its reservation.
    pub(crate) const NONE: Self = Self(0);
    /// The upper half of the keys of epoch 0, whose first byte is a `T`.
    const FIRST: u64 = (b'T' as u64) << 24;
    /// Version 0.2.0 stopped at 2^24, where the first byte changes. Every other value of the upper
    /// half marks a key as another program's.
    pub(crate) const EPOCHS: u64 = 1 << 28;

    pub(crate) fn of(token: Token) -> Result<Self, Fault> {
        if token.epoch.0 >= Self::EPOCHS || token.connection >> 32 != 0 {
            return Err(Fault::Unusable(format!("{token:?} does not fit in a reservation key")));
        }
        Ok(Self((Self::FIRST + token.epoch.0) << 32 | token.connection))
    }

    /// Whether a disk has used it. The keys of epoch zero are those of `disk add`'s trial.
    pub(crate) fn is_an_owners(self) -> bool {
        self.token().is_ok_and(|token| token.epoch > Epoch(0))
    }

    /// Fails if the key is another program's.
    pub(crate) fn token(self) -> Result<Token, Fault> {
        let epoch = (self.0 >> 32).wrapping_sub(Self::FIRST);
        if epoch >= Self::EPOCHS {
            return Err(Fault::Unusable(format!(
                "another program has registered the key {:#x} on it: stop that program, then \
                 clear its reservations",
                self.0
            )));
        }
        Ok(Token { epoch: Epoch(epoch), connection: self.0 & 0xffff_ffff })
    }
}

/// What a taker can ask of a LUN. Each call is atomic, and anything may happen between two.
pub(crate) trait Reservations {
    /// Every registered key.
    async fn keys(&self) -> Result<Vec<Key>, Fault>;
    /// The key that holds the reservation.
    async fn holder(&self) -> Result<Option<Key>, Fault>;
    async fn register(&self, own: Key) -> Result<(), Fault>;
    /// Gives up `own`, and its reservation. A conflict unless it is still registered.
    async fn unregister(&self, own: Key) -> Result<(), Fault>;
    /// A conflict unless `own` is still registered and there is no holder.
    async fn reserve(&self, own: Key) -> Result<(), Fault>;
    /// Removes `other`, and takes its reservation if it has it. A conflict unless both are there.
    async fn preempt(&self, own: Key, other: Key) -> Result<(), Fault>;
}

/// Takes the reservation for `own`. On success no lower key has it, or can ever get it.
///
/// It gives up with a conflict if the LUN turns the same step down twice, and it is still needed.
pub(crate) async fn take(lun: &impl Reservations, own: Key) -> Result<(), Fault> {
    lun.register(own).await?;
    let (mut turned_down, mut turned_down_twice) = (None, None);
    loop {
        let keys = keys_up_to(lun, own).await?;
        if !keys.contains(&own) {
            return Err(Fault::Lost("its reservations were cleared".into()));
        }
        let holder = lun.holder().await?;
        // The holder goes first, as only it can do harm.
        let lower = holder.into_iter().chain(keys).find(|&key| key < own);
        let step = match lower {
            None if holder == Some(own) => return Ok(()),
            _ if turned_down_twice == Some(lower) => return Err(Fault::Conflict),
            Some(lower) => lun.preempt(own, lower).await,
            None => lun.reserve(own).await,
        };
        match step {
            Err(Fault::Conflict) if turned_down != Some(lower) => {
                turned_down = Some(lower);
                register_anew(lun, own).await?;
            }
            Err(Fault::Conflict) => turned_down_twice = Some(lower),
            step => step?,
        }
    }
}

/// Once LIO has removed a registration, it refuses the PREEMPTs of all others of that initiator name, until
/// one is added. Giving a registered session another key adds none.
async fn register_anew(lun: &impl Reservations, own: Key) -> Result<(), Fault> {
    // A step that was sent twice may have made this the holder, although it ended in a conflict.
    if lun.holder().await?.is_none_or(|holder| holder >= own) {
        return Ok(());
    }
    match lun.unregister(own).await {
        Ok(()) => lun.register(own).await,
        // The next look tells why the key has gone.
        Err(Fault::Conflict) => Ok(()),
        Err(fault) => Err(fault),
    }
}

/// The registered keys, unless one of them fences `own`.
pub(crate) async fn keys_up_to(lun: &impl Reservations, own: Key) -> Result<Vec<Key>, Fault> {
    let keys = lun.keys().await?;
    keys.iter().try_for_each(|key| key.token().map(drop))?;
    if keys.iter().any(|&key| key > own) { Err(Fault::Fenced) } else { Ok(keys) }
}

/// The reservations of a real LUN.
pub(crate) struct Registrar<'a, N> {
    pub channel: &'a N,
    /// Whether preempting also aborts the commands that the loser has in the target.
    pub abort: bool,
}

impl<N: Nexus> Registrar<'_, N> {
    /// Changes this session's key, and has the LUN keep its reservations through a power loss if it can.
    async fn replace_key(&self, change: Change, old: Key, new: Key) -> Result<(), Fault> {
        match self.change(change, old, new, true).await {
            Err(Fault::Unsupported(_) | Fault::Failed { .. } | Fault::Medium(_)) => {
                self.change(change, old, new, false).await
            }
            result => result,
        }
    }

    async fn change(
        &self,
        change: Change,
        own: Key,
        other: Key,
        persist: bool,
    ) -> Result<(), Fault> {
        self.channel.retry(&Command::change(change, own.0, other.0, persist)).await.map(drop)
    }
}

impl<N: Nexus> Reservations for Registrar<'_, N> {
    async fn keys(&self) -> Result<Vec<Key>, Fault> {
        let answer = self.channel.retry(&Command::query(Query::Keys)).await?;
        let count = field(&answer, 4, 4)? as usize / 8;
        (1..=count).map(|n| field(&answer, 8 * n, 8).map(Key)).collect()
    }

    async fn holder(&self) -> Result<Option<Key>, Fault> {
        decode_holder(&self.channel.retry(&Command::query(Query::Reservation)).await?)
    }

    async fn register(&self, own: Key) -> Result<(), Fault> {
        self.replace_key(Change::RegisterAndIgnoreExistingKey, Key::NONE, own).await
    }

    async fn unregister(&self, own: Key) -> Result<(), Fault> {
        self.replace_key(Change::Register, own, Key::NONE).await
    }

    async fn reserve(&self, own: Key) -> Result<(), Fault> {
        self.change(Change::Reserve, own, Key::NONE, false).await
    }

    async fn preempt(&self, own: Key, other: Key) -> Result<(), Fault> {
        let change = if self.abort { Change::PreemptAndAbort } else { Change::Preempt };
        self.change(change, own, other, false).await
    }
}

/// The key in an answer to READ RESERVATION.
pub(crate) fn decode_holder(answer: &[u8]) -> Result<Option<Key>, Fault> {
    if field(answer, 4, 4)? == 0 {
        return Ok(None);
    }
    if field(answer, 21, 1)? != u64::from(WRITE_EXCLUSIVE) {
        return Err(Fault::Unusable("another program has reserved it: stop that program".into()));
    }
    Ok(Some(Key(field(answer, 8, 8)?)))
}

#[cfg(test)]
mod tests;
