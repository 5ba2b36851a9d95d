//! What the components do about a restore that no token can reveal.
//!
//! A new ID needs an entry, which forks the log if the original has begun a later epoch. So the device
//! keeps its ID, and it and its recovering peers wait, until a member shows that the epoch is the last.

use super::Components;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::completeness::TokenHistory;
use crate::mailbox::reader::Source;
use crate::message::Report;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Notices a storage that has been copied since its last commit.
    pub fn check_instance_id(&mut self, context: &mut Context) {
        let tokens = if self.reader.checkpoint.has_any_token() {
            TokenHistory::Confirmed
        } else if self.reader.checkpoint.awaits_first_token()
            && self.roster.iterate_listings().count() == 1
        {
            TokenHistory::NewFounder
        } else {
            TokenHistory::None
        };
        let (storage, is_connected) = (&context.database.storage, context.session.is_connected());
        let Some(id) = storage.get_instance_id() else {
            return;
        };
        if storage.is_instance_id_volatile() {
            if (self.completeness).handle_volatile_instance_id(id, tokens, is_connected) {
                self.schedule_full_statuses(context);
            }
        } else if self.completeness.handle_instance_id(id, tokens) {
            self.announce_restore(context);
        }
    }

    /// Notices a restore from `report`, which is in a status of `sender`.
    ///
    /// Tokens reveal a restore, unless the relay has lost them. A storage in its initial sync may have had
    /// no token to miss, and would skip what members have pruned after its original's acknowledgment.
    pub(super) fn check_own_history(
        &mut self,
        sender: DeviceId,
        report: &Report,
        source: Source,
        context: &mut Context,
    ) {
        let own_id = self.identities.get_current_id();
        // The peers of an imported ID wait for its answer, which a new ID would never give.
        let is_imported = self.import.has_first_epoch(&self.roster) && !self.roster.is_copy(own_id);
        let may_lack_tokens = self.completeness.has_noticed_loss()
            || self.holdings.is_initial_sync(own_id) && !is_imported;
        let is_addressed = source.owner_id == own_id && source.epoch == report.epoch;
        if self.completeness.is_restore_proven() || !may_lack_tokens || !is_addressed {
            return;
        }
        let own_index =
            (self.roster.iterate_members_of(report.epoch)).position(|(id, _)| id == own_id);
        let has_foreign_acknowledgment = report.summaries.iter().any(|summary| {
            let Some(lags) = &summary.lags else {
                return summary.head.author == own_id
                    && summary.head.position.seq > self.find_highest_seq(own_id);
            };
            let lag = lags.iter().find(|lag| Some(lag.member_index) == own_index);
            let unacknowledged_count = lag.map_or(0, |lag| lag.unacknowledged_count);
            (summary.head.position.seq).saturating_sub(unacknowledged_count)
                > self.find_highest_seq(summary.head.author)
        });
        let has_foreign_status = self.is_peer(sender, source)
            && self.roster.get_epoch() == Some(report.epoch)
            && !self.exchange.has_sent(sender, report.seen_counter);
        if (has_foreign_acknowledgment || has_foreign_status)
            && self.completeness.handle_restore_proof()
        {
            self.announce_restore(context);
        }
    }

    /// Tells the members of a restore that this device assumes.
    pub(super) fn announce_restore(&mut self, context: &mut Context) {
        self.history.record_copy(self.identities.get_current_id());
        self.schedule_full_statuses(context);
    }

    /// A member has said that `device_id` has had a copy. Without an entry for that, a backup may answer under that ID.
    pub(super) fn record_copy(&mut self, device_id: DeviceId) {
        if !self.roster.has_copy(device_id) && self.history.record_copy(device_id) {
            self.repair.forget_answers();
        }
    }

    /// Stops waiting for the original once the epoch is known to be the last.
    pub(super) fn finish_restore(&mut self, context: &mut Context) -> StorageResult {
        if self.completeness.can_finish_restore() && self.reader.is_checked() {
            // Under this ID, the peers would count on the original's acknowledgments.
            if self.completeness.is_restore_proven() {
                return self.continue_as_copy(context);
            }
            self.completeness.continue_as_original();
            match self.completeness.has_noticed_loss() {
                true => self.announce_restore(context),
                false => self.schedule_full_statuses(context),
            }
        }
        Ok(())
    }

    /// Iterates over the members, this device included, whose original may have ended the epoch.
    pub(super) fn iterate_awaited_originals(
        &self,
        group: &Group,
    ) -> impl Iterator<Item = DeviceId> {
        let is_awaited = |&id: &DeviceId| {
            self.completeness.is_recovering()
                && !self.repair.is_abandoned(id)
                && (self.peers.get_holdings(id)).is_some_and(|peer| peer.awaits_original)
        };
        let own_id = (self.completeness.awaits_original()).then_some(group.own_id);
        let ids = group.iterate_peer_ids().filter(is_awaited).chain(own_id);
        ids.filter(|_| !self.completeness.is_last_epoch())
    }

    /// Returns whether this device waits for its own original.
    pub fn awaits_own_original(&self) -> bool {
        self.get_group().is_some_and(|group| {
            self.iterate_awaited_originals(group)
                .any(|id| id == group.own_id)
        })
    }

    /// Ends the wait of a copy's keyed blobs once it has those of its original. All mailboxes are drained.
    pub(super) fn compare_original_blobs(
        &mut self,
        group: &Group,
        database: &mut Database,
    ) -> StorageResult {
        if !self.history.awaits_original_blobs() || !self.completeness.has_heads() {
            return Ok(());
        }
        // It may withhold the missing blobs in the same way, so both would wait for good.
        let has_other_copy = group.iterate_peer_ids().any(|id| {
            self.roster.get_holder_id(id) == group.own_holder_id && !self.identities.contains_id(id)
        });
        if self.history.lacks_original_blobs() && !has_other_copy {
            return Ok(());
        }
        for stream in self.outbox.get_streams() {
            for seq in stream.sent_seq + 1..=stream.get_head_seq(&self.history) {
                let id = BlobId {
                    sender: stream.sender,
                    seq,
                };
                (self.history).sign_late_alias(id, &self.identities, &self.roster, database)?;
            }
        }
        self.history.end_wait_for_original_blobs();
        Ok(())
    }

    fn find_highest_seq(&self, author: DeviceId) -> u64 {
        let stream = self.history.get_stream(author);
        stream.map_or(0, |stream| stream.get_highest_seq())
    }
}
