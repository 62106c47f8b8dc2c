//! Does the same to many disks, several at a time.

use std::sync::{Mutex, PoisonError};

use anyhow::{Result, anyhow};

use crate::interrupt;

/// Most of the work is waiting for a command, so this need not match the cores.
const THREADS: usize = 16;

/// The results in order, or one of the errors.
pub fn map<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let queue = Mutex::new(items.into_iter().enumerate().collect::<Vec<_>>().into_iter());
    let take = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
    let work_through = || -> Result<Vec<(usize, R)>> {
        let one = |(place, item)| Ok((place, interrupt::check().and_then(|()| work(item))?));
        std::iter::from_fn(take).map(one).collect()
    };
    let mut results = Vec::new();
    std::thread::scope(|scope| -> Result<()> {
        for thread in [(); THREADS].map(|()| scope.spawn(work_through)) {
            results.extend(thread.join().map_err(|_| anyhow!("a thread crashed"))??);
        }
        Ok(())
    })?;
    results.sort_by_key(|(place, _)| *place);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
