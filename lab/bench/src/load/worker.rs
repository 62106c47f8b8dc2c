//! One generator thread, and the orders that it takes while it runs.

use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tandem_cluster::cores;
use tandem_cluster::harness::TIMEOUT;
use tandem_guest::{Client, wait_for_any};

use super::clock::Clock;
use super::disk_load::DiskLoad;
use super::sample::Track;
use crate::interrupt;

/// The longest that a sleeping thread leaves an order unread.
const MAX_SLEEP_SECONDS: f64 = 0.002;
/// How long making and checking data may go on before every disk is looked at again.
const BACKGROUND_SECONDS: f64 = 1.5e-6;

/// Lanes are named by their place in the thread.
pub(super) enum Order {
    /// Stop sending, and hand the connection over once nothing is in flight on it.
    Pause(usize, SyncSender<Client>),
    Abandon(usize, f64),
    Resume(usize, Client),
    Restart {
        disk_load: usize,
        client: Client,
        died: f64,
    },
}

pub(super) struct Worker<'a> {
    pub disk_loads: Vec<DiskLoad<'a>>,
    pub orders: Receiver<Order>,
    pub polling: bool,
    /// Where it may run.
    pub cores: Vec<usize>,
}

impl Worker<'_> {
    /// Also returns the share of its time that it had work.
    pub fn run(mut self, clock: &Clock) -> Result<(Vec<Track>, f64)> {
        // By default the kernel may wake a sleeper 50 µs late.
        rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;
        cores::confine_this_thread(&self.cores)?;
        let (mut pausing, mut busy_seconds) = (Vec::new(), 0.0);
        while !self.disk_loads.iter().all(DiskLoad::is_done) {
            let (now, end) = (clock.now(), clock.end());
            let mut busy = false;
            for disk_load in &mut self.disk_loads {
                busy |= disk_load
                    .step(clock, now, end)
                    .with_context(|| disk_load.guest.seat.name.clone())?;
            }
            busy |= self.work_in_background(clock)?;
            self.take_orders(&mut pausing, now);
            if now > end {
                interrupt::check()?;
                let waited = now - end;
                ensure!(waited < TIMEOUT.as_secs_f64(), "a request went {waited:.0} s unanswered");
            }
            if busy {
                busy_seconds += clock.now() - now;
            } else if !self.polling {
                self.sleep(clock);
            }
        }
        Ok((
            self.disk_loads.into_iter().map(DiskLoad::into_track).collect(),
            busy_seconds / clock.now(),
        ))
    }

    /// Makes and checks data for a moment, the most urgent first. Returns whether there was any to do.
    fn work_in_background(&mut self, clock: &Clock) -> Result<bool> {
        let started = clock.now();
        let (mut now, mut worked) = (started, false);
        while now < started + BACKGROUND_SECONDS {
            let tasks = self
                .disk_loads
                .iter_mut()
                .filter_map(|disk_load| Some((disk_load.next_task(now)?, disk_load)));
            let Some((task, disk_load)) =
                tasks.min_by(|a, b| a.0.deadline.total_cmp(&b.0.deadline))
            else {
                break;
            };
            disk_load.work(task, now).with_context(|| disk_load.guest.seat.name.clone())?;
            (now, worked) = (clock.now(), true);
        }
        Ok(worked)
    }

    fn take_orders(&mut self, pausing: &mut Vec<(usize, SyncSender<Client>)>, now: f64) {
        match self.orders.try_recv() {
            Ok(Order::Pause(disk_load, reply)) => {
                self.disk_loads[disk_load].paused = true;
                pausing.push((disk_load, reply));
            }
            Ok(Order::Abandon(disk_load, at)) => self.disk_loads[disk_load].gives_up_at = at,
            Ok(Order::Resume(disk_load, client)) => self.disk_loads[disk_load].resume(client),
            Ok(Order::Restart { disk_load, client, died }) => {
                self.disk_loads[disk_load].restart(client, died, now)
            }
            Err(_) => {}
        }
        pausing.retain(|(disk_load, reply)| {
            let disk_load = &mut self.disk_loads[*disk_load];
            let quiet = disk_load.is_quiet();
            disk_load.guest.client.take_if(|_| quiet).map(|client| reply.send(client)).is_none()
        });
    }

    fn sleep(&self, clock: &Clock) {
        let due =
            self.disk_loads.iter().filter_map(DiskLoad::next_due).fold(f64::INFINITY, f64::min);
        let seconds = (due - clock.now()).clamp(0.0, MAX_SLEEP_SECONDS);
        wait_for_any(
            self.disk_loads.iter().filter_map(DiskLoad::awaited),
            Duration::from_secs_f64(seconds),
        );
    }
}
