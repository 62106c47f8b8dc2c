//! Takers that race, pause and die between any two commands, on a model of a LUN.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use super::*;

#[derive(Default)]
struct Model {
    keys: RefCell<Vec<Key>>,
    holder: RefCell<Option<Key>>,
    /// These cannot preempt the holder until they have registered anew, as on LIO.
    overlooked: RefCell<Vec<Key>>,
    /// These send each PREEMPT twice, and hear the second answer.
    repeating: Vec<Key>,
}

/// Lets the others run.
async fn pause() {
    let mut paused = false;
    poll_fn(|_| if std::mem::replace(&mut paused, true) { Poll::Ready(()) } else { Poll::Pending })
        .await;
}

impl Model {
    fn require(&self, key: Key) -> Result<(), Fault> {
        self.keys.borrow().contains(&key).then_some(()).ok_or(Fault::Conflict)
    }

    fn may_write(&self, key: Key) -> bool {
        self.holder.borrow().is_none_or(|holder| holder == key)
    }
}

impl Reservations for Model {
    async fn keys(&self) -> Result<Vec<Key>, Fault> {
        pause().await;
        Ok(self.keys.borrow().clone())
    }

    async fn holder(&self) -> Result<Option<Key>, Fault> {
        pause().await;
        Ok(*self.holder.borrow())
    }

    async fn register(&self, own: Key) -> Result<(), Fault> {
        pause().await;
        self.keys.borrow_mut().push(own);
        Ok(())
    }

    async fn unregister(&self, own: Key) -> Result<(), Fault> {
        pause().await;
        self.require(own)?;
        self.keys.borrow_mut().retain(|&key| key != own);
        self.overlooked.borrow_mut().retain(|&key| key != own);
        self.holder.borrow_mut().take_if(|holder| *holder == own);
        Ok(())
    }

    async fn reserve(&self, own: Key) -> Result<(), Fault> {
        pause().await;
        self.require(own)?;
        (*self.holder.borrow_mut().get_or_insert(own) == own).then_some(()).ok_or(Fault::Conflict)
    }

    async fn preempt(&self, own: Key, other: Key) -> Result<(), Fault> {
        pause().await;
        self.require(own).and(self.require(other))?;
        if *self.holder.borrow() == Some(other) && self.overlooked.borrow().contains(&own) {
            return Err(Fault::Conflict);
        }
        self.keys.borrow_mut().retain(|&key| key != other);
        if *self.holder.borrow() == Some(other) {
            self.holder.replace(Some(own));
        }
        if self.repeating.contains(&own) { Err(Fault::Conflict) } else { Ok(()) }
    }
}

/// Runs four takers in a random order, and says which promise was broken.
fn race(
    seed: u64,
    take: impl AsyncFn(&Model, Key) -> Result<(), Fault>,
) -> Result<(), &'static str> {
    let mut random = fastrand::Rng::with_seed(seed);
    let keys = [1, 2, 3, 4].map(|n| Key::of(Token { epoch: Epoch(n), connection: 9 - n }).unwrap());
    let mut some = || keys.into_iter().filter(|_| random.u8(..4) == 0).collect::<Vec<_>>();
    let lun = Model { overlooked: some().into(), repeating: some(), ..Model::default() };
    let mut takers: Vec<_> = keys.iter().map(|&key| (key, Box::pin(take(&lun, key)))).collect();
    let (mut winners, mut next) = (Vec::new(), 0);
    while !takers.is_empty() {
        // Runs of steps, so that long pauses are common.
        if next >= takers.len() || random.u8(..3) == 0 {
            next = random.usize(..takers.len());
        }
        let (key, taker) = &mut takers[next];
        let ended = match taker.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Pending => random.u8(..30) == 0,
            Poll::Ready(Err(_)) if *key == keys[3] => return Err("the highest taker lost"),
            Poll::Ready(Err(_)) => true,
            Poll::Ready(Ok(())) if winners.last() > Some(key) => return Err("a lower taker won"),
            Poll::Ready(Ok(())) => {
                winners.push(*key);
                true
            }
        };
        if ended {
            drop(takers.swap_remove(next));
        }
        let fence = winners.last().copied().unwrap_or(Key(0));
        if keys.iter().any(|&key| key < fence && lun.may_write(key)) {
            return Err("a fenced key can write");
        }
    }
    Ok(())
}

fn failures(take: impl AsyncFn(&Model, Key) -> Result<(), Fault>) -> usize {
    (0..100_000).filter(|&seed| race(seed, &take).is_err()).count()
}

#[test]
fn the_fence_never_moves_back() {
    assert_eq!(failures(take), 0);
}

#[test]
fn looking_only_before_registering_is_caught() {
    let look_then_preempt = async |lun: &Model, own| {
        keys_up_to(lun, own).await?;
        lun.register(own).await?;
        loop {
            let _ = match lun.holder().await? {
                Some(holder) if holder == own => return Ok(()),
                Some(holder) => lun.preempt(own, holder).await,
                None => lun.reserve(own).await,
            };
            lun.require(own)?;
        }
    };
    assert_ne!(failures(look_then_preempt), 0);
}

#[test]
fn a_loser_that_unregisters_is_caught() {
    let tidy_up = async |lun: &Model, own| {
        let result = take(lun, own).await;
        if result.is_err() {
            let _ = lun.unregister(own).await;
        }
        result
    };
    assert_ne!(failures(tidy_up), 0);
}

#[test]
fn keys_go_on_in_order_past_the_24_bits_of_epochs_that_older_versions_had() {
    let token = |epoch| Token { epoch: Epoch(epoch), connection: 7 };
    let [last_old, first_new] = [(1 << 24) - 1, 1 << 24].map(|it| Key::of(token(it)).unwrap());
    assert_eq!(last_old, Key(0x54ff_ffff_0000_0007));
    assert!(last_old < first_new);
    assert_eq!(first_new.token().unwrap(), token(1 << 24));
    assert!(Key::of(token(Key::EPOCHS)).is_err());
    assert!([Key(1), Key(0x53ff_ffff << 32), Key(0x64 << 56)].iter().all(|it| it.token().is_err()));
}
