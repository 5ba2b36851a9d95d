//! What the components do about a restore that no token can reveal.
//!
//! A new ID needs an entry, which forks the log if the original has begun a later epoch. So the device
//! keeps its ID, and it and its recovering peers wait, until a member shows that the epoch is the last.

use rand::RngExt;

use super::Components;
use crate::context::Context;
use crate::group::Group;
use crate::identity::DeviceId;
use crate::message::Report;
use crate::storage::StorageResult;

impl Components {
    /// Notices a storage that has been copied since its last commit.
    pub(super) fn check_instance_id(&mut self, context: &mut Context) {
        let instance_id = context.database.storage.get_instance_id();
        if let Some(instance_id) = instance_id
            && self.recovery.restores.get_instance_id() != Some(instance_id)
        {
            self.recovery.restores.record_instance_id(instance_id);
            if self.reader.has_unconfirmed_heads() && self.roster.iterate_listings().count() == 1 {
                // A founder that has never synced finds no token on an intact relay either.
                self.rule_out_restore();
            } else if !self.reader.has_any_token() || self.repair.is_mailbox_lost() {
                // No token of the original is sure to be on the relay.
                self.assume_restore(context);
            }
        }
    }

    /// Notices a restore from `report`, which is in a status of the peer `sender` in the current epoch.
    pub(super) fn check_own_history(
        &mut self,
        sender: DeviceId,
        report: &Report,
        context: &mut Context,
    ) {
        let restores = &self.recovery.restores;
        if restores.is_proven()
            || !self.recovery.has_noticed_loss() && restores.get_own_id().is_none()
        {
            return;
        }
        let own_id = self.identities.get_current_id();
        let own_index = (self.roster.iterate_members()).position(|(id, _)| id == own_id);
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
        if has_foreign_acknowledgment || !self.exchange.has_sent(sender, report.seen_counter) {
            self.recovery.restores.record_proof();
            self.assume_restore(context);
        }
    }

    /// The mailboxes are drained, so their tokens would have revealed a restore.
    pub(super) fn rule_out_restore(&mut self) {
        if self.recovery.restores.is_unchecked() {
            self.recovery.restores.finish_check(None);
        }
    }

    /// Tells the members of an unchecked restore, for which the relay may have lost the evidence.
    pub(super) fn assume_restore(&mut self, context: &mut Context) {
        if self.recovery.restores.is_unchecked() {
            self.recovery.record_own_restore(context.rng.random());
            self.history.record_copy(self.identities.get_current_id());
            self.announce_restore_state(context);
        }
    }

    /// Stops waiting for the original once the epoch is known to be the last.
    pub(super) fn finish_restore(&mut self, context: &mut Context) -> StorageResult {
        if self.recovery.restores.awaits_original()
            && self.reader.is_checked()
            && (self.recovery.is_last_epoch()
                || self.history.has_heads() && !self.repair.is_mailbox_lost())
        {
            // Under this ID, the peers would count on the original's acknowledgments.
            if self.recovery.restores.is_proven() {
                return self.continue_as_copy(context);
            }
            self.recovery.restores.end_wait();
            self.announce_restore_state(context);
        }
        Ok(())
    }

    /// Iterates over the members, this device included, whose original may have ended the epoch.
    pub(super) fn iterate_awaited_originals(
        &self,
        group: &Group,
    ) -> impl Iterator<Item = DeviceId> {
        let is_awaited = |&id: &DeviceId| {
            self.repair.is_mailbox_lost()
                && !self.repair.is_abandoned(id)
                && (self.holdings.get_peer(id)).is_some_and(|peer| peer.awaits_original)
        };
        let own_id = (self.recovery.restores.awaits_original()).then_some(group.own_id);
        let ids = group.iterate_peer_ids().filter(is_awaited).chain(own_id);
        ids.filter(|_| !self.recovery.is_last_epoch())
    }

    /// Returns whether this device waits for its own original.
    pub fn awaits_own_original(&self) -> bool {
        self.get_group().is_some_and(|group| {
            self.iterate_awaited_originals(group)
                .any(|id| id == group.own_id)
        })
    }

    fn announce_restore_state(&mut self, context: &mut Context) {
        for peer_id in self.liveness.iterate_peer_ids() {
            self.exchange.announce(peer_id, &mut context.timers);
        }
    }

    fn find_highest_seq(&self, author: DeviceId) -> u64 {
        let stream = self.history.get_stream(author);
        stream.map_or(0, |stream| stream.get_highest_seq())
    }
}
