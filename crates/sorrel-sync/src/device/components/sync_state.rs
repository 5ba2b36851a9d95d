//! Derives the [`SyncState`] from the components, and from the verdict of
//! [`Completeness`](crate::completeness::Completeness).

use super::Components;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::{InboxFacts, SyncState, Verdict, WaitCause};
use crate::transport::context::Context;

impl Components {
    pub fn compute_sync_state(&mut self, context: &mut Context) -> StorageResult<SyncState> {
        self.derive_sync_state(self.repair.is_reported(), context)
    }

    /// Returns the state of this device for a caller that, with `has_gaps`, waits for missing records.
    pub fn derive_sync_state(
        &mut self,
        has_gaps: bool,
        context: &mut Context,
    ) -> StorageResult<SyncState> {
        if self.is_removed() {
            return Ok(SyncState::Removed);
        }
        if self.roster.is_forked() {
            return Ok(SyncState::Forked);
        }
        if self.membership.is_unwelcomed() && context.session.is_established() {
            return Ok(SyncState::NotInGroup);
        }
        if let Some(original_id) = self.find_blocking_original()
            && self.membership.is_roster_current()
            && context.session.is_established()
        {
            return Ok(SyncState::Waiting {
                missing: 0,
                silent_members: vec![original_id],
            });
        }
        if context.session.is_established()
            && !self.can_use_epoch(context)
            && let Some(silent_members) = self.list_awaited_sealers()
        {
            return Ok(SyncState::Waiting {
                missing: 0,
                silent_members,
            });
        }
        if let missing @ 1.. = self.import.count_oversized_blobs() {
            let silent_members = Vec::new();
            return Ok(SyncState::Waiting {
                missing,
                silent_members,
            });
        }
        let Some(group) = self
            .group
            .clone()
            .filter(|_| self.has_read_mailboxes(context) && !self.replay.is_recovering())
        else {
            return Ok(SyncState::Draining);
        };
        let unassembled_count = self.reassembly.count_unassembled();
        if unassembled_count > 0 {
            let missing = unassembled_count.max(self.history.count_missing_records());
            return Ok(SyncState::Waiting {
                missing,
                silent_members: Vec::new(),
            });
        }
        let verdict = self.completeness.judge_inbox(InboxFacts {
            has_discarded_fragments: self.reassembly.head_requests.has_any_gap(),
            has_missing_blobs: has_gaps
                || self.is_inbox_hidden()
                || self.history.count_owed_deferred() > 0,
            has_confirmed_token: self.reader.checkpoint.has_confirmed_token(group.epoch),
            has_unread_import_slots: self.import.has_unread_slots(),
        });
        Ok(match verdict {
            Verdict::AwaitsPeers => SyncState::Waiting {
                missing: self.history.count_awaited_blobs(),
                silent_members: self.list_silent_members(&mut context.database)?,
            },
            Verdict::AwaitsRelay => SyncState::Draining,
            Verdict::Synced => SyncState::Synced {
                members: group.peers.len() + 1,
                deferred_count: self.history.count_deferred(),
            },
        })
    }

    /// Lists the members whose answer, or whose removal, would let this device continue.
    pub fn list_silent_members(&mut self, database: &mut Database) -> StorageResult<Vec<DeviceId>> {
        if let Some(silent_ids) = self.list_awaited_sealers() {
            return Ok(silent_ids);
        }
        let Some(group) = &self.group else {
            return Ok(Vec::from_iter(self.find_blocking_original()));
        };
        let completeness = &self.completeness;
        let mut silent_ids = match self.has_blocked_deletions() || self.adder_wait.is_some() {
            true => Vec::new(),
            false => (self.repair).list_silent_members(group, &mut self.history, database)?,
        };
        silent_ids.extend(group.iterate_peer_ids().filter(|&id| {
            !completeness.has_heads() && !self.peers.is_without_heads(id)
                || completeness.awaits_answer(id, group, &self.peers)
                || completeness.awaits_confirmation(id)
                || self.reassembly.head_requests.has_gap(id)
        }));
        silent_ids.extend(self.find_silent_adder());
        let is_awaited = |&id: &DeviceId| !self.repair.is_abandoned(id);
        silent_ids.retain(is_awaited);
        if silent_ids.is_empty() {
            let peer_ids = group.iterate_peer_ids().filter(is_awaited);
            silent_ids
                .extend(peer_ids.filter(|&id| completeness.awaits_recovery_of(id, &self.peers)));
            silent_ids.extend(self.iterate_awaited_originals(group));
        }
        silent_ids.sort();
        silent_ids.dedup();
        Ok(silent_ids)
    }

    /// Lists the members that this device awaits because the relay may have lost the next entry, if it does.
    fn list_awaited_sealers(&self) -> Option<Vec<DeviceId>> {
        if self.membership.is_log_lost() {
            return Some(self.roster.iterate_members().map(|(id, _)| id).collect());
        }
        let ids = (self.membership.is_seal_unexplained()).then(|| self.list_possible_sealers());
        ids.filter(|ids| !ids.is_empty())
    }

    /// Returns why this member, or copy of one, does not know which blobs exist.
    pub fn find_wait_cause(&self) -> Option<WaitCause> {
        match self.group {
            Some(_) => (self.completeness)
                .find_wait_cause(self.reassembly.head_requests.has_any_gap())
                .or(self.adder_wait.as_ref().map(|_| WaitCause::History)),
            None if self.membership.is_log_lost() => Some(WaitCause::RelayDataLoss),
            None => self.find_blocking_original().map(|_| WaitCause::FullGroup),
        }
    }

    /// Returns whether this member knows of every blob that it is owed, once it is drained.
    pub(super) fn knows_heads(&self) -> bool {
        self.find_wait_cause().is_none()
    }
}
