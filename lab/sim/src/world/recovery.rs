//! `tandem recover`, with the same decision as the real command.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::{Doubt, JournalSuperblock, Survey, VolumeFacts};
use tandem_protocol::{Command, Entry, Era, Outcome};
use tracing::info;

use super::{Fault, World};
use crate::TIMEOUT;
use crate::promises::{Promise, Verdict};

impl World {
    /// Copies the registry, for [`Fault::RegistryRestored`].
    pub fn snapshot_registry(&mut self) {
        info!("the registry is copied");
        self.registry.take_snapshot();
    }

    /// Whether the registry has lost data that has not been recovered.
    pub fn needs_recovery(&self) -> bool {
        self.registry.is_damaged
    }

    /// Rebuilds every entry, once each host that is not destroyed has answered. Returns the disks
    /// that could not be proved, which are opened only if the operator `accepts_doubts`.
    pub fn recover(&mut self, accepts_doubts: bool) -> Verdict<Vec<(DiskId, Doubt)>> {
        info!("operator: recovers the registry");
        (self.registry.era, self.registry.is_damaged) = (None, true);
        let in_registry = self.registry.entries().map(|entry| entry.era).max();
        let era = Era(self.survey(Era(0))?.era().max(in_registry.unwrap_or_default()).0 + 1);
        let survey = self.survey(era)?;

        let (mut entries, mut doubts) = (Vec::new(), Vec::new());
        for disk in self.disks() {
            // The operator adds a disk again if no host has ever had it.
            let Entry { spec, epoch, generation, .. } = self.entry(disk).clone();
            let added = survey.newest(disk, None).is_none().then(|| Entry {
                epoch,
                generation,
                ..Entry::new(spec)
            });
            let registry = self.registry.stored(disk).entry.or(added);
            let facts = self.volume_facts(disk);
            let finding = survey.examine(disk, registry.as_ref(), Ok(&facts));
            let finding = finding.expect("the registry or a ledger has the disk");
            let entry = match finding.doubt.as_ref().filter(|_| !accepts_doubts) {
                Some(doubt) => finding.stopped(era, doubt.to_string()),
                None => finding.rebuilt(era),
            };
            self.promises.entry_changed(&entry, &entry);
            if let Some(bound) = self.array.epochs_repeat_below.get_mut(&disk)
                && entry.stopped.is_none()
            {
                *bound = entry.epoch;
            }
            entries.push(entry);
            doubts.extend(finding.doubt.map(|doubt| (disk, doubt)));
        }
        info!("operator: recovered, with doubts {doubts:?}");
        self.registry.rebuild(era, entries, &mut self.agenda);
        Ok(doubts)
    }

    fn survey(&mut self, freeze: Era) -> Verdict<Survey> {
        let mut survey = Survey::default();
        for node in self.layout.nodes() {
            let (mut asked, mut ledger) = (None, None);
            self.run_until(TIMEOUT, |world| {
                if let Some(Ok(Outcome::Ledger(answer))) = asked.and_then(|id| world.result(id)) {
                    ledger = Some(answer.clone());
                } else if !world.unfinished_commands().any(|(id, ..)| Some(id) == asked) {
                    asked = world.command(node, Command::ReadLedger { freeze });
                }
                Ok(ledger.is_some() || world.suffers(Fault::Destroyed(node)))
            })?;
            match ledger {
                Some(ledger) => survey.ledgers.push(ledger),
                None if self.suffers(Fault::Destroyed(node)) => survey.gone.push(node.id()),
                None => {
                    return Err(self.stuck(Promise::Drain, &format!("{node:?} gives no ledger")));
                }
            }
        }
        Ok(survey)
    }

    fn volume_facts(&self, disk: DiskId) -> VolumeFacts {
        let volume = &self.array.volumes[&disk];
        let first = JournalSuperblock::extent(&self.entry(disk).spec).start / SECTOR_BYTES;
        let bytes = volume.visible.read(first, JournalSuperblock::BYTES / SECTOR_BYTES);
        VolumeFacts { fence: volume.fence.epoch, superblock: JournalSuperblock::decode(&bytes) }
    }
}
