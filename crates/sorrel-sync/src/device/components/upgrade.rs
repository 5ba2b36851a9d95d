//! What the components do for a device of format version 1, once its import has ended.
//!
//! That version left no tokens, so the device may be a backup whose original has taken blobs. Its
//! heads are *unconfirmed* until a member with confirmed heads has sent a full status. Two members also confirm
//! each other if neither can have its heads from the other alone. Nor did that version have one
//! roster, so a peer may have been removed without this device's knowledge.

use std::collections::BTreeSet;

use bytes::Bytes;
use sorrel_wire::codec;

use super::Components;
use crate::base::database::{Database, Direction, Key, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::UnprovenImport;
use crate::history::StoredRecord;
use crate::legacy::v1::{NoticeKind, NoticeReads};
use crate::roster::Change;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Returns whether this device is removed, and has nothing left to tell the members.
    pub fn is_removed(&self) -> bool {
        self.roster.has_removed(&self.identities)
            && self.roster.is_finished()
            && !self.import.is_running()
            && !self.owes_own_snapshot()
    }

    /// Makes the heads unconfirmed if 0.2.0 has imported them, and no peer has sent a full status.
    pub fn migrate_imported_heads(&mut self) {
        let has_inventory = |id| self.peers.get_inventory_epoch(id).is_some();
        if self.import.has_first_epoch(&self.roster)
            && !self.peers.iterate_peer_ids().any(has_inventory)
        {
            let peer_ids = self.peers.iterate_peer_ids();
            for peer_id in peer_ids.filter(|&id| self.roster.was_member(id, 0)) {
                self.completeness.await_confirmation(peer_id);
            }
        }
    }

    /// Makes a report due if an earlier release has imported the heads, or if they are from `version` 2. Neither
    /// stores whether they are a backup's. Like the other conversions, it writes nothing.
    pub(super) fn convert_unproven_import(
        &mut self,
        version: u32,
        database: &mut Database,
    ) -> StorageResult {
        let is_imported = self.import.has_first_epoch(&self.roster);
        let may_be_torn =
            version == 2 && self.completeness.has_heads() && !self.import.is_running();
        if !is_imported && !may_be_torn {
            return Ok(());
        }
        let silent_ids = BTreeSet::from_iter(self.peers.iterate_peer_ids().filter(|&id| {
            is_imported
                && self.roster.was_member(id, 0)
                && self.peers.get_inventory_epoch(id).is_none()
        }));
        let value = codec::encode(&Some(UnprovenImport::new(silent_ids)));
        let key = Key::from(Singleton::UnprovenImport).to_vec();
        database.converted_entries.insert(key, value.into());
        self.completeness.transfer_state(database, Direction::Load)
    }

    /// Ends the reads that a full status of `sender` makes needless.
    pub(super) fn record_imported_answer(&mut self, sender: DeviceId) {
        self.completeness.record_member_answer(sender);
        let holder_id = self.roster.get_holder_id(sender);
        self.import.later_entries.record_answer(holder_id);
        if (self.completeness.awaits_confirmation(sender) || self.roster.was_member(holder_id, 0))
            && !self.completeness.may_lack_members()
        {
            self.import.join_requests.stop_reading();
        }
    }

    pub(super) fn schedule_first_epoch_replay(&mut self) {
        if self.replay.is_recovering() && self.import.has_first_epoch(&self.roster) {
            (self.import.first_epoch_replay).schedule_welcomes();
        }
    }

    /// Asks the relay, after each drain and with each probe, why peers have never answered. All
    /// mailboxes are drained.
    pub(super) fn drive_upgrade(
        &mut self,
        group: &Group,
        is_new_drain: bool,
        context: &mut Context,
    ) -> StorageResult {
        let log = (&self.identities, &mut self.roster);
        self.import
            .check_later_entries(log, is_new_drain, context)?;
        if !self.import.has_first_epoch(&self.roster) {
            return Ok(());
        }
        self.accept_join_requests(group, is_new_drain, context);
        let silent_ids = group.iterate_peer_ids().filter(|&id| {
            self.peers.get_inventory_epoch(id).is_none()
                && (is_new_drain || self.probes.is_probe_due(id, &context.timers))
        });
        let (silent_ids, import) = (Vec::from_iter(silent_ids), &mut self.import);
        if !silent_ids.is_empty() && import.notice_reads.is_none() {
            let (kind, group_id) = (NoticeKind::Removal, self.roster.get_group_id());
            import.notice_reads = Some(NoticeReads::new(kind, group_id, silent_ids, &self.roster));
            (import.first_epoch_replay).check_signal(&mut context.database)?;
        }
        if !self.replay.is_recovering() {
            (import.first_epoch_replay).drive(&mut self.roster, &self.identities, context)?;
        }
        let reads = import.notice_reads.as_mut();
        if let Some(removed_ids) = reads.and_then(|reads| reads.poll(&self.roster, context)) {
            import.notice_reads = None;
            for id in removed_ids {
                if self.roster.is_member(id) && !self.changes.has_queued_removal(id) {
                    (self.changes).push(Change::Remove(id), true, group.own_id, context);
                }
            }
        }
        Ok(())
    }

    /// Replaces the records that an excluded device has sent after its removal by claims. So they come
    /// from a member that has accepted them, or are reported as lost.
    pub(super) fn discard_excluded_records(
        &mut self,
        sender: DeviceId,
        records: &mut Vec<(StoredRecord, Bytes)>,
        context: &mut Context,
    ) -> StorageResult {
        if self.import.is_excluded(sender) {
            let import = &self.import;
            for (record, _) in
                records.extract_if(.., |(record, _)| import.is_excluded(record.id.author))
            {
                (self.history).record_claim(record.id, sender, false, &mut context.database)?;
            }
        }
        Ok(())
    }

    /// Adds the devices of version 1 that ask for it. They may have blobs, so the heads become unconfirmed.
    fn accept_join_requests(&mut self, group: &Group, is_new_drain: bool, context: &mut Context) {
        let requests = &mut self.import.join_requests;
        for public_identity in requests.poll(&self.roster, is_new_drain, context) {
            let device_id = public_identity.derive_device_id();
            if (self.changes.iterate_queued_additions()).any(|id| id == device_id) {
                continue;
            }
            self.completeness.await_confirmation(device_id);
            let change = Change::Add {
                public_identity,
                may_change_roster: true,
            };
            self.changes.push(change, true, group.own_id, context);
        }
    }
}
