//! Keeps the faults that destroy data within what the promises cover: no disk has more than
//! `copies - 1` harmed hosts at a time.

use std::collections::BTreeSet;

use tandem_log::{DiskId, FlashId, Seq};
use tandem_protocol::Time;

use crate::dice::secs;
use crate::{Fault, Node, Verdict, World};

#[derive(Default)]
pub struct Harms {
    harms: Vec<Harm>,
    /// The disks that may have records with only two copies, whatever their entries say now.
    once_had_two_copies: BTreeSet<DiskId>,
}

/// What one fault may have done to one disk.
struct Harm {
    disk: DiskId,
    node: Node,
    fault: Fault,
    /// The flash that it struck.
    flash: FlashId,
    /// When the fault was first seen to be over.
    ended: Option<Time>,
    /// The newest record at that time, or as soon after it as the registry was sound.
    newest: Option<Option<Seq>>,
}

impl Harms {
    /// Whether a destructive fault on `node` may be injected now. If so, it is counted.
    pub fn admit(&mut self, world: &mut World, node: Node, fault: Fault) -> Verdict<bool> {
        self.forget_healed(world)?;
        let covered = world.disks().into_iter().all(|disk| {
            let harmed = self.harms.iter().filter(|harm| harm.disk == disk).map(|harm| harm.node);
            let had_two = self.once_had_two_copies.contains(&disk);
            let copies = if had_two { 2 } else { world.entry(disk).spec.copies };
            world.layout.domains(harmed.chain([node])) < copies
        });
        if covered {
            self.harms.extend(world.disks().into_iter().map(|disk| Harm {
                disk,
                node,
                fault,
                flash: world.flash_id(node),
                ended: None,
                newest: None,
            }));
        }
        Ok(covered)
    }

    /// Whether a disk's copies may be changed now, to or from two. If so, that is counted.
    pub fn admit_change_of_copies(&mut self, world: &mut World, disk: DiskId) -> Verdict<bool> {
        self.forget_healed(world)?;
        let harmed = self.harms.iter().filter(|harm| harm.disk == disk).map(|harm| harm.node);
        let covered = world.layout.domains(harmed) < 2;
        self.once_had_two_copies.extend(covered.then_some(disk));
        Ok(covered)
    }

    /// Whether some host may lack records without anybody being able to tell. If the other copies
    /// go too, no takeover can see that something is missing.
    pub fn any_hidden(&mut self, world: &mut World) -> Verdict<bool> {
        self.forget_healed(world)?;
        Ok(self.harms.iter().any(|harm| {
            matches!(
                harm.fault,
                Fault::RolledBack(_)
                    | Fault::Rot(_)
                    | Fault::BadFlashSectors(_)
                    | Fault::FlashErased(_)
                    | Fault::Twin(_)
            )
        }))
    }

    fn forget_healed(&mut self, world: &mut World) -> Verdict {
        for mut harm in std::mem::take(&mut self.harms) {
            if !harm.has_healed(world)? {
                self.harms.push(harm);
            } else if world.has_lost_flash(harm.node) || world.flash_id(harm.node) != harm.flash {
                world.promises.written_off.insert((harm.disk, harm.flash));
            }
        }
        Ok(())
    }
}

impl Harm {
    fn has_healed(&mut self, world: &mut World) -> Verdict<bool> {
        if matches!(self.fault, Fault::FlashFails(_) | Fault::FlashAbsent(_) | Fault::Twin(_))
            && world.suffers(self.fault)
        {
            (self.ended, self.newest) = (None, None);
            return Ok(false);
        }
        let since = *self.ended.get_or_insert(world.now());
        // An entry that has gone back in time does not say which records are needed.
        if world.needs_recovery() {
            return Ok(false);
        }
        let census = world.census(self.disk);
        let newest = *self.newest.get_or_insert(census.keys().last().copied());
        let entry = world.entry(self.disk);
        let running = world.daemon(self.node).map(|daemon| daemon.identity);
        let listed_as_it_was = entry
            .write_set
            .iter()
            .any(|member| member.host == self.node.id() && Some(*member) != running);
        let dead_but_counted = world.has_lost_flash(self.node)
            && entry.counted_members().iter().any(|member| member.host == self.node.id());
        let made_good = match self.fault {
            // A member that has failed to produce a record counts as lost while that is needed.
            Fault::Rot(_)
            | Fault::BadFlashSectors(_)
            | Fault::FlashErased(_)
            | Fault::FlashFails(_) => newest.is_none_or(|newest| entry.watermark > newest),
            _ => census.iter().all(|(seq, holders)| {
                Some(*seq) > newest
                    || world.layout.domains(holders.iter().copied()) >= entry.spec.copies
            }),
        };
        if world.now() - since < secs(1) || listed_as_it_was || dead_but_counted || !made_good {
            return Ok(false);
        }
        // Bytes can linger in a segment that has been freed, so the owner must agree.
        let figures = world.disk_report(self.disk)?.and_then(|report| report.figures);
        Ok(figures
            .is_some_and(|figures| figures.underprotected_bytes == 0 && figures.write_set_sound))
    }
}
