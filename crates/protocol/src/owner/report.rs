//! [`Report`]: what an owner tells the operator. It reads the other parts, and no other part reads it.

mod forecast;

use std::cell::{Ref, RefCell};

use tandem_log::SECTOR_BYTES;

use super::{JournalDamage, Owner, Phase};
use crate::fullness::Fullness;
use crate::takeover::BlockedReason;
use crate::write::throttle::Usage;
use crate::*;

/// What one claim keeps only for `status`.
#[derive(Default)]
pub struct Report {
    /// Why the takeover waits.
    blocked: RefCell<Option<BlockedReason>>,
    forecast: RefCell<forecast::Forecast>,
}

impl Report {
    /// Why the takeover waits, if it does.
    pub fn blocked(&self) -> Ref<'_, Option<BlockedReason>> {
        self.blocked.borrow()
    }

    /// Returns whether the reason is a new one.
    pub fn note_blocked(&self, reason: &BlockedReason) -> bool {
        self.blocked.replace(Some(reason.clone())).as_ref() != Some(reason)
    }

    /// Forgets a reason that names no host to wait for.
    pub fn forget_loss(&self) {
        self.blocked.borrow_mut().take_if(|reason| reason.waiting_for.is_empty());
    }

    /// The epoch is open, so no takeover waits.
    pub fn note_open(&self) {
        self.blocked.take();
    }

    /// What is lost, if a takeover has found that waiting will not help.
    pub fn loss(&self) -> Option<String> {
        let reason = self.blocked.borrow();
        reason.as_ref().filter(|it| it.waiting_for.is_empty()).map(|it| it.what.clone())
    }

    pub fn describe(&self, owner: &Owner) -> DiskReport {
        let entry = owner.entry();
        let members = owner.log.writes().replicas.hosts();
        let mut holders = vec![owner.node().me.host];
        for host in members.into_iter().chain(entry.holders.iter().map(|it| it.host)) {
            if !holders.contains(&host) {
                holders.push(host);
            }
        }
        let reason = self.blocked.borrow().clone();
        let reason =
            reason.or_else(|| self.stalled_load(owner)).or_else(|| self.unreachable_data(owner));
        let (state, detail) = self.state(owner, reason.as_ref());
        let waiting_for = reason.map(|it| it.waiting_for);
        let waiting_for = waiting_for
            .or_else(|| owner.volume.why_opening_waits(&owner.claim).map(|(_, hosts)| hosts));
        DiskReport {
            disk: owner.disk().id,
            name: entry.spec.name.clone(),
            size_bytes: entry.spec.size_bytes,
            policy: entry.spec.policy,
            epoch: owner.epoch(),
            state,
            detached: entry.attachment.is_none(),
            checkpoint_broken: entry.has_broken_checkpoint(),
            detail,
            waiting_for: waiting_for.unwrap_or_default(),
            holders,
            figures: (owner.phase() > Phase::Opening).then(|| self.figures(owner)),
            slow: self.slowdowns(owner),
        }
    }

    fn slowdowns(&self, owner: &Owner) -> Vec<Slowdown> {
        let (writes, now, tuning) =
            (owner.log.writes(), owner.node().now(), &owner.node().tuning.get());
        let mut all = owner.disk().limit_gate.limiter().slowdowns(now);
        all.extend(writes.timings.slowdowns(now, tuning, &writes.replicas.mirrors()));
        if let Some(delay) = owner.node().holder.responsiveness.lasting_delay()
            && !all.iter().any(|it| it.cause == Cause::OwnFlash)
        {
            let detail = format!("a read of its owner's flash takes {delay:.1?} or more");
            all.push(Slowdown { cause: Cause::OwnFlash, peer: None, detail });
        }
        all.extend(owner.volume.slowdown(now, tuning));
        all.extend(owner.reader.slowdown(now));
        all
    }

    /// Why reads wait, if a summary cannot be read. If some of the log is out of reach, that decides
    /// whether waiting can help.
    fn stalled_load(&self, owner: &Owner) -> Option<BlockedReason> {
        let position = owner.log.index().stalled_at()?;
        let what = "reads wait, because the summary of the records";
        let reason = BlockedReason::unreadable(owner, what, position);
        Some(match self.unreachable_data(owner) {
            Some(BlockedReason { what, waiting_for }) => {
                BlockedReason { what: format!("{what}, and {}", reason.what), waiting_for }
            }
            None => reason,
        })
    }

    /// An owner serves what it can reach, but the operator must know of the rest.
    fn unreachable_data(&self, owner: &Owner) -> Option<BlockedReason> {
        let (missing, waiting_for) = owner.out_of_reach();
        let bytes = missing.bytes();
        let what = format!("{bytes} bytes of the log are on no holder that answers");
        (bytes > 0 && owner.phase() > Phase::Opening).then_some(BlockedReason { what, waiting_for })
    }

    fn state(&self, owner: &Owner, reason: Option<&BlockedReason>) -> (DiskState, Option<String>) {
        let detail = owner.volume.detail(owner.node().now());
        // A takeover gets no further than its login, unless the operator has accepted the restore.
        let is_accepted = owner.phase() == Phase::Opening && reason.is_some();
        if let Some(refusal) = owner.volume.rollback().filter(|_| !is_accepted) {
            return (DiskState::Stopped, Some(refusal.to_string()));
        }
        if let Some(reason) = reason {
            let lost = reason.waiting_for.is_empty();
            return (
                if lost { DiskState::Lost } else { DiskState::Waiting },
                Some(reason.advice()),
            );
        }
        if let JournalDamage::NotZeroed(offset) = owner.volume.journal_damage() {
            let why = format!(
                "waiting for the array: it cannot zero byte {offset} of the volume, which was the \
                 journal's before the disk grew; `disk attach --force --accept-loss` opens the disk \
                 with that sector as it is"
            );
            return (DiskState::Waiting, Some(why));
        }
        if let JournalDamage::Blocks(offset) = owner.volume.journal_damage() {
            let why = format!(
                "waiting for the array: it cannot read byte {offset} of the volume, where the \
                 journal may hold acknowledged writes; `disk attach --force --accept-loss` opens \
                 the disk without them"
            );
            return (DiskState::Waiting, Some(why));
        }
        if owner.volume.is_superblock_unreadable() {
            let why = "waiting for the array: it cannot read the journal's superblock, which would \
                       show whether etcd or the volume has been restored; if neither has, `disk \
                       attach --force --accept-loss` at this host opens the disk and loses nothing";
            return (DiskState::Waiting, Some(why.into()));
        }
        if let Some((why, _)) = owner.volume.why_opening_waits(&owner.claim) {
            let cause = detail.map(|it| format!(" ({it})")).unwrap_or_default();
            return (DiskState::Waiting, Some(format!("{why}{cause}")));
        }
        if owner.phase() < Phase::Serving {
            return (DiskState::Recovering, detail);
        }
        let (flash, write_back) =
            (owner.node().flash_state(), owner.write_path().check_write_back());
        let has_newcomers = owner.log.writes().newcomers.awaited().is_some();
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
                if owner.node().is_flash_failing() { &flash } else { &"is still being read" };
            mirrored.then(|| format!("writes go to other hosts alone: this host's flash {why}"))
        });
        let detail = detail.or_else(|| {
            (!owner.log.is_index_loaded())
                .then(|| "reads and destage wait for the index to load".into())
        });
        let detail = detail.or_else(|| {
            let why = "its guest has arrived at another host, but libvirt has not said that it has left this one, nor has \
                       the guest shown it; stop the end that must not go on, and then run `disk migrate` with \
                       `--finish` or `--abort`";
            let switch_over = &owner.disk().switch_over;
            (switch_over.is_in_doubt(owner.disk()) || switch_over.holds_writes(owner.disk())).then(|| why.into())
        });
        if owner.disk().attached().is_none() {
            (DiskState::Caretaker, detail)
        } else if owner.entry().spec.policy == Policy::WriteThrough {
            (DiskState::WriteThrough, detail.or_else(|| owner.volume.unfinished().detail()))
        } else if let Err(why) = write_back {
            (DiskState::WriteThrough, detail.or(Some(why.to_string())))
        } else if owner.write_path().is_slowed() {
            (DiskState::Throttled, detail)
        } else {
            (DiskState::WriteBack, detail.or_else(|| owner.volume.unfinished().detail()))
        }
    }

    fn timings(&self, owner: &Owner) -> Timings {
        let now = owner.node().now();
        let (missed_reads, missed_part) = owner.reader.miss_timing(now).unzip();
        let of_writes = owner.log.writes().timings.timings(now, &owner.volume.timings());
        Timings {
            missed_reads,
            missed_part,
            ..owner.disk().limit_gate.limiter().add_held_times(of_writes)
        }
    }

    fn figures(&self, owner: &Owner) -> DiskFigures {
        let (entry, fleet) = (owner.entry(), owner.node().fleet.borrow());
        let Usage { log_bytes, pressure, .. } = owner.write_path().usage();
        let dirty =
            owner.log.index().whole().ok().map(|it| (it.dirty_sectors(), it.dirty_zero_sectors()));
        // Until the watermark has passed it, a takeover would make the log dirty again.
        let dirty_bytes = dirty
            .map(|(all, zeros)| ((all - zeros) * SECTOR_BYTES).max(log_bytes.min(SECTOR_BYTES)));
        let sound = |member: &Identity| {
            let same = fleet.up(member.host).is_some_and(|(identity, _)| identity == *member);
            same && fleet.is_prompt(member.host) && owner.node().counts_as_copy(member.host)
        };
        // Its copies count until it is found to be down.
        let overdue = |host| fleet.up(host).is_some() && !fleet.is_prompt(host);
        let headroom = (Fullness::SLOW.fraction() - pressure.fraction()).max(0.0);
        let headroom_bytes = (headroom * owner.node().flash_bytes() as f64) as u64;
        let (writes_to_drain, seconds_to_drain) = self.forecast_drain(owner);
        let age = owner.destager.sweeps().ages.oldest(owner.node().now(), entry.watermark);
        let (read_hits, read_misses) = owner.reader.hits_and_misses();
        DiskFigures {
            dirty_age_seconds: Some(if log_bytes == 0 { 0.0 } else { age.as_secs_f64() }),
            dirty_bytes,
            dirty_zero_bytes: dirty.map(|(_, zeros)| zeros * SECTOR_BYTES),
            log_bytes,
            stamps_refused: owner.volume.are_stamps_refused(),
            guest_writes: owner.log.writes().admission.completed(),
            // A takeover needs the log from the registry's watermark on, even what has been destaged.
            underprotected_bytes: owner.underprotected().bytes(),
            write_set_sound: entry.write_set.iter().skip(1).all(sound)
                && !entry.holders.iter().any(|holder| overdue(holder.host))
                && owner.volume.needed_witnesses(&owner.claim, &entry.write_set).is_empty(),
            seconds_to_full: owner.node().fill_rate.borrow().seconds_for(headroom_bytes),
            seconds_to_full_at_most: None,
            seconds_to_drain: if dirty_bytes == Some(0) { Some(0.0) } else { seconds_to_drain },
            writes_to_drain,
            outlook: self.outlook(owner, pressure),
            timings: self.timings(owner),
            array_writes: owner.volume.writes(),
            array_write_ops: owner.volume.write_operations(),
            read_hits,
            read_misses,
        }
    }
}
