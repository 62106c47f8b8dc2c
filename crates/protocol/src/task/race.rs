//! Waiting for the first of two futures.
//!
//! An `async fn` would hold each of them twice, so every level of nesting would double a task's size.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::Either;
use pin_project_lite::pin_project;

pin_project! {
    struct Race<A, B> {
        #[pin]
        second: B,
        #[pin]
        first: A,
    }
}

impl<A: Future, B: Future> Future for Race<A, B> {
    type Output = Either<A::Output, B::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        match this.first.poll(context) {
            Poll::Ready(result) => Poll::Ready(Either::Left(result)),
            Poll::Pending => this.second.poll(context).map(Either::Right),
        }
    }
}

/// Runs `work`, unless `stop` comes first. If both are ready, `work` is not polled.
pub fn unless<T>(
    stop: impl Future,
    work: impl Future<Output = T>,
) -> impl Future<Output = Option<T>> {
    Race { first: stop, second: work }.map(|outcome| match outcome {
        Either::Left(_) => None,
        Either::Right(result) => Some(result),
    })
}

/// Runs `work` until `stop` comes. If both are ready, its result counts.
pub(super) fn until<T>(
    stop: impl Future,
    work: impl Future<Output = T>,
) -> impl Future<Output = Option<T>> {
    Race { first: work, second: stop }.map(|outcome| match outcome {
        Either::Left(result) => Some(result),
        Either::Right(_) => None,
    })
}

/// Waits for whichever comes first.
pub fn either(one: impl Future, other: impl Future) -> impl Future<Output = ()> {
    Race { first: one, second: other }.map(drop)
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[test]
    fn a_tie_goes_to_the_stop_or_to_the_work_as_asked() {
        assert_eq!(unless(ready(()), ready(1)).now_or_never(), Some(None));
        assert_eq!(until(ready(()), ready(1)).now_or_never(), Some(Some(1)));
        assert_eq!(until(ready(()), pending::<u8>()).now_or_never(), Some(None));
    }

    #[test]
    fn nesting_does_not_multiply_the_size_of_a_future() {
        let nested = either(ready(()), unless(ready(()), until(ready(()), ready([0u8; 1000]))));
        assert!(size_of_val(&nested) < 1100);
    }
}
