//! Making the host's report once for all who wait for it.
//!
//! A report and its forecasts take time in proportion to the host's disks, and a forecast goes on after its caller
//! has given up. If each caller had its own, a host that is short of CPU would fall ever further behind.

use std::sync::Arc;
use std::time::Instant;

use tandem_protocol::HostReport;
use tokio::sync::Mutex;

use super::routes::Answer;

/// The last report, and when it was begun. Whoever makes the next holds the lock.
#[derive(Default)]
pub struct Reports(Arc<Mutex<Option<(Instant, HostReport)>>>);

impl Reports {
    /// A report that was begun after this call. `forecast` runs on another thread.
    pub(super) async fn fresh(
        &self,
        gather: impl Future<Output = Answer<Option<HostReport>>>,
        forecast: impl FnOnce(&mut HostReport) + Send + 'static,
    ) -> Answer<HostReport> {
        let asked = Instant::now();
        let mut last = self.0.clone().lock_owned().await;
        if let Some((_, report)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return Ok(report.clone());
        }
        let began = Instant::now();
        let Some(mut report) = gather.await? else { return Ok(HostReport::default()) };
        let finished = tokio::task::spawn_blocking(move || {
            forecast(&mut report);
            last.insert((began, report)).1.clone()
        });
        Ok(finished.await.expect("a forecast does not panic"))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn callers_share_the_report_after_one_whose_caller_has_given_up() {
        let (reports, count) = (Reports::default(), Cell::new(0));
        let gather = async || {
            count.update(|it| it + 1);
            Ok(Some(HostReport { held_bytes: count.get(), ..HostReport::default() }))
        };
        let (release, held) = std::sync::mpsc::channel();
        assert!(reports.fresh(gather(), move |_| held.recv().unwrap()).now_or_never().is_none());
        let mut later = join_all((0..10).map(|_| reports.fresh(gather(), |_| {})));
        assert!((&mut later).now_or_never().is_none());
        assert_eq!(count.get(), 1, "the first forecast still runs");
        release.send(()).unwrap();
        assert!(later.await.into_iter().all(|it| it.unwrap().held_bytes == 2));
    }
}
