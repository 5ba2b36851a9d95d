//! Discards a former member's deletion that follows its removal, also if another device forwards or acknowledges it.
//!
//! A member of release 0.4.0 applies and forwards every deletion. So a remover that has the heads stores its target's
//! last number in the [marker snapshot](crate::delivery::deletion_markers). A deletion with a higher one is *void*: it
//! erases nothing, and each member counts as lacking it, so that its gap is reported as lost.

use std::collections::{BTreeMap, BTreeSet};

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::delivery::deletion_markers::EvidenceRead;
use crate::delivery::quarantine::Quarantine;
use crate::transport::context::Context;

/// What this process knows of the former authors of quarantined deletions, until the quarantine is empty.
#[derive(Default)]
pub(super) struct ForwardingCheck {
    /// The number of arrivals and the epoch at the last scan of the quarantine.
    scan_state: Option<(u64, Option<u64>)>,
    /// The sender and the ID of each entry that has yet to be compared with a snapshot.
    unchecked_entries: Vec<(DeviceId, RecordId)>,
    reads: BTreeMap<DeviceId, EvidenceRead>,
    /// The authors whose slots are read.
    read_ids: BTreeSet<DeviceId>,
}

impl ForwardingCheck {
    pub fn is_reading(&self) -> bool {
        !self.reads.is_empty()
    }
}

impl Components {
    /// Removes the void deletions from the quarantine. Returns false while it reads snapshots.
    pub(super) fn discard_void_deletions(&mut self, context: &mut Context) -> StorageResult<bool> {
        let (check, roster) = (&mut self.forwarding_check, &self.roster);
        if self.quarantine.get_senders().is_empty() {
            *check = ForwardingCheck::default();
            return Ok(true);
        }
        let is_former = |id| roster.get_listing(id).is_some() && !roster.is_member(id);
        let scan_state = Some((self.quarantine.count_arrivals(), roster.get_epoch()));
        if std::mem::replace(&mut check.scan_state, scan_state) != scan_state
            && roster.iterate_listings().any(|(id, _)| is_former(id))
        {
            check.unchecked_entries.clear();
            for &sender in self.quarantine.get_senders().keys() {
                let mut scan = Quarantine::scan_deletions(sender);
                while let Some((_, deletion)) = scan.read_next(&mut context.database)? {
                    let id = deletion.record.id;
                    if is_former(id.author) {
                        check.unchecked_entries.push((sender, id));
                    }
                }
            }
        }
        let authors = check.unchecked_entries.iter().map(|(_, id)| id.author);
        let is_unknown = |&id: &DeviceId| {
            !check.read_ids.contains(&id) && self.quarantine.get_last_seq(id).is_none()
        };
        let authors = BTreeSet::from_iter(authors.filter(is_unknown));
        let inputs = (&self.identities, roster);
        let Some(reads) = Self::read_evidence(&mut check.reads, &authors, inputs, context)? else {
            return Ok(false);
        };
        for (id, read) in reads {
            check.read_ids.insert(id);
            self.quarantine.record_last_seq(id, read.last_seq);
        }
        for (sender, id) in std::mem::take(&mut check.unchecked_entries) {
            if (self.quarantine.get_last_seq(id.author))
                .is_some_and(|last_seq| last_seq < id.position.seq)
            {
                (self.quarantine).take_deletion(sender, id, &mut context.database)?;
                self.repair.record_void_deletion(id);
            }
        }
        Ok(true)
    }
}
