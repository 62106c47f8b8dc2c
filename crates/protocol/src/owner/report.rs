//! What an owner tells the operator.

use tandem_log::{SECTOR_BYTES, Span};

use super::{JournalDamage, Owner, Phase};
use crate::fullness::Fullness;
use crate::takeover::BlockedReason;
use crate::write::throttle::Usage;
use crate::*;

impl Owner {
    /// What is lost, if a takeover has found that waiting will not help.
    pub fn loss(&self) -> Option<String> {
        let reason = self.blocked.borrow();
        reason.as_ref().filter(|it| it.waiting_for.is_empty()).map(|it| it.what.clone())
    }

    pub fn report(&self) -> DiskReport {
        let entry = self.entry();
        let members = self.writes.borrow().replicas.hosts();
        let mut holders = vec![self.node.me.host];
        for host in members.into_iter().chain(entry.holders.iter().map(|it| it.host)) {
            if !holders.contains(&host) {
                holders.push(host);
            }
        }
        let reason = self.blocked.borrow().clone();
        let reason = reason.or_else(|| self.stalled_load()).or_else(|| self.unreachable_data());
        let (state, detail) = self.state(reason.as_ref());
        let waiting_for = reason.map(|it| it.waiting_for);
        let waiting_for = waiting_for
            .or_else(|| self.volume.why_opening_waits(&self.claim).map(|(_, hosts)| hosts));
        DiskReport {
            disk: self.disk.id,
            name: entry.spec.name.clone(),
            size_bytes: entry.spec.size_bytes,
            policy: entry.spec.policy,
            epoch: self.epoch,
            state,
            detached: entry.attachment.is_none(),
            checkpoint_broken: entry.has_broken_checkpoint(),
            detail,
            waiting_for: waiting_for.unwrap_or_default(),
            holders,
            figures: (self.phase() > Phase::Opening).then(|| self.figures()),
            slow: self.slowdowns(),
        }
    }

    fn slowdowns(&self) -> Vec<Slowdown> {
        let (writes, now, tuning) =
            (self.writes.borrow(), self.node.now(), &self.node.tuning.get());
        let mut all = self.disk.limit_gate.limiter().slowdowns(now);
        all.extend(writes.timings.slowdowns(now, tuning, &writes.replicas.mirrors()));
        if let Some(delay) = self.node.holder.responsiveness.lasting_delay()
            && !all.iter().any(|it| it.cause == Cause::OwnFlash)
        {
            let detail = format!("a read of its owner's flash takes {delay:.1?} or more");
            all.push(Slowdown { cause: Cause::OwnFlash, peer: None, detail });
        }
        all.extend(self.volume.slowdown(now, tuning));
        all.extend(self.reader.slowdown(now));
        all
    }

    /// Why reads wait, if a summary cannot be read. If some of the log is out of reach, that decides
    /// whether waiting can help.
    fn stalled_load(&self) -> Option<BlockedReason> {
        let position = self.index.borrow().stalled_at()?;
        let what = "reads wait, because the summary of the records";
        let reason = BlockedReason::unreadable(self, what, position);
        Some(match self.unreachable_data() {
            Some(BlockedReason { what, waiting_for }) => {
                BlockedReason { what: format!("{what}, and {}", reason.what), waiting_for }
            }
            None => reason,
        })
    }

    /// An owner serves what it can reach, but the operator must know of the rest.
    fn unreachable_data(&self) -> Option<BlockedReason> {
        let (missing, waiting_for) = self.out_of_reach();
        let bytes: u64 = missing.iter().map(Span::bytes).sum();
        let what = format!("{bytes} bytes of the log are on no holder that answers");
        (bytes > 0 && self.phase() > Phase::Opening).then_some(BlockedReason { what, waiting_for })
    }

    fn state(&self, reason: Option<&BlockedReason>) -> (DiskState, Option<String>) {
        let detail = self.volume.detail(self.node.now());
        // A takeover gets no further than its login, unless the operator has accepted the restore.
        let is_accepted = self.phase() == Phase::Opening && reason.is_some();
        if let Some(refusal) = self.volume.rollback().filter(|_| !is_accepted) {
            return (DiskState::Stopped, Some(refusal.to_string()));
        }
        if let Some(reason) = reason {
            let lost = reason.waiting_for.is_empty();
            return (
                if lost { DiskState::Lost } else { DiskState::Waiting },
                Some(reason.advice()),
            );
        }
        if let JournalDamage::NotZeroed(offset) = self.volume.journal_damage() {
            let why = format!(
                "waiting for the array: it cannot zero byte {offset} of the volume, which was the \
                 journal's before the disk grew; `disk attach --force --accept-loss` opens the disk \
                 with that sector as it is"
            );
            return (DiskState::Waiting, Some(why));
        }
        if let JournalDamage::Blocks(offset) = self.volume.journal_damage() {
            let why = format!(
                "waiting for the array: it cannot read byte {offset} of the volume, where the \
                 journal may hold acknowledged writes; `disk attach --force --accept-loss` opens \
                 the disk without them"
            );
            return (DiskState::Waiting, Some(why));
        }
        if self.volume.is_superblock_unreadable() {
            let why = "waiting for the array: it cannot read the journal's superblock, which would \
                       show whether etcd or the volume has been restored; if neither has, `disk \
                       attach --force --accept-loss` at this host opens the disk and loses nothing";
            return (DiskState::Waiting, Some(why.into()));
        }
        if let Some((why, _)) = self.volume.why_opening_waits(&self.claim) {
            let cause = detail.map(|it| format!(" ({it})")).unwrap_or_default();
            return (DiskState::Waiting, Some(format!("{why}{cause}")));
        }
        if self.phase() < Phase::Serving {
            return (DiskState::Recovering, detail);
        }
        let (flash, write_back) = (self.node.flash_state(), self.write_path().check_write_back());
        let has_newcomers = self.writes.borrow().newcomers.awaited().is_some();
        let detail = match has_newcomers && write_back.is_err() {
            true => {
                let why = "a new mirror counts once the array has taken the journal's superblock";
                Some(detail.map_or(why.into(), |cause| format!("{cause}; {why}")))
            }
            false => detail,
        };
        let detail = detail.or_else(|| {
            let mirrored = !flash.is_working() && write_back.is_ok();
            let why: &dyn std::fmt::Display =
                if self.node.is_flash_failing() { &flash } else { &"is still being read" };
            mirrored.then(|| format!("writes go to other hosts alone: this host's flash {why}"))
        });
        let detail = detail.or_else(|| {
            (!self.is_index_loaded()).then(|| "reads and destage wait for the index to load".into())
        });
        let detail = detail.or_else(|| {
            let why = "its guest has arrived at another host, but libvirt has not said that it has left this one, nor has \
                       the guest shown it; stop the end that must not go on, and then run `disk migrate` with \
                       `--finish` or `--abort`";
            let switch_over = &self.disk.switch_over;
            (switch_over.is_in_doubt(&self.disk) || switch_over.holds_writes(&self.disk)).then(|| why.into())
        });
        if self.disk.attached().is_none() {
            (DiskState::Caretaker, detail)
        } else if self.entry().spec.policy == Policy::WriteThrough {
            (DiskState::WriteThrough, detail.or_else(|| self.volume.unfinished().detail()))
        } else if let Err(why) = write_back {
            (DiskState::WriteThrough, detail.or(Some(why.to_string())))
        } else if self.write_path().is_slowed() {
            (DiskState::Throttled, detail)
        } else {
            (DiskState::WriteBack, detail.or_else(|| self.volume.unfinished().detail()))
        }
    }

    fn timings(&self) -> Timings {
        let now = self.node.now();
        let (missed_reads, missed_part) = self.reader.miss_timing(now).unzip();
        let of_writes = self.writes.borrow().timings.timings(now, &self.volume.timings());
        Timings {
            missed_reads,
            missed_part,
            ..self.disk.limit_gate.limiter().add_held_times(of_writes)
        }
    }

    fn figures(&self) -> DiskFigures {
        let (entry, fleet) = (self.entry(), self.node.fleet.borrow());
        let Usage { log_bytes, pressure, .. } = self.write_path().usage();
        let dirty = self
            .index
            .borrow()
            .whole()
            .ok()
            .map(|it| (it.dirty_sectors(), it.dirty_zero_sectors()));
        // Until the watermark has passed it, a takeover would make the log dirty again.
        let dirty_bytes = dirty
            .map(|(all, zeros)| ((all - zeros) * SECTOR_BYTES).max(log_bytes.min(SECTOR_BYTES)));
        let sound = |member: &Identity| {
            let same = fleet.up(member.host).is_some_and(|(identity, _)| identity == *member);
            same && fleet.is_prompt(member.host) && self.node.counts_as_copy(member.host)
        };
        // Its copies count until it is found to be down.
        let overdue = |host| fleet.up(host).is_some() && !fleet.is_prompt(host);
        let headroom = (Fullness::SLOW.fraction() - pressure.fraction()).max(0.0);
        let headroom_bytes = (headroom * self.node.flash_bytes() as f64) as u64;
        let (writes_to_drain, seconds_to_drain) = self.forecast_drain();
        let age = self.destager.sweeps().ages.oldest(self.node.now(), entry.watermark);
        let (read_hits, read_misses) = self.reader.hits_and_misses();
        DiskFigures {
            dirty_age_seconds: Some(if log_bytes == 0 { 0.0 } else { age.as_secs_f64() }),
            dirty_bytes,
            dirty_zero_bytes: dirty.map(|(_, zeros)| zeros * SECTOR_BYTES),
            log_bytes,
            stamps_refused: self.volume.are_stamps_refused(),
            guest_writes: self.writes.borrow().admission.completed(),
            // A takeover needs the log from the registry's watermark on, even what has been destaged.
            underprotected_bytes: self.underprotected().iter().map(Span::bytes).sum(),
            write_set_sound: entry.write_set.iter().skip(1).all(sound)
                && !entry.holders.iter().any(|holder| overdue(holder.host))
                && self.volume.needed_witnesses(&self.claim, &entry.write_set).is_empty(),
            seconds_to_full: self.node.fill_rate.borrow().seconds_for(headroom_bytes),
            seconds_to_full_at_most: None,
            seconds_to_drain: if dirty_bytes == Some(0) { Some(0.0) } else { seconds_to_drain },
            writes_to_drain,
            outlook: self.outlook(pressure),
            timings: self.timings(),
            array_writes: self.volume.writes(),
            array_write_ops: self.volume.write_operations(),
            read_hits,
            read_misses,
        }
    }
}
