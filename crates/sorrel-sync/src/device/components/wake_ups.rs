//! Tells [`WakeUps`](crate::peers::wake_ups::WakeUps) what waits for each peer, and publishes the own ticket.

use std::time::Duration;

use sorrel_wire::mailbox::RefusalReason;

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timers::{Timer, Timers};
use crate::peers::wake_ups::Cause;
use crate::roster::Epoch;
use crate::roster::group::Group;
use crate::transport::context::Context;

impl Components {
    /// Returns what the statuses of this process say about its connection.
    pub(super) fn is_listening(&self, context: &Context) -> bool {
        context.is_listening && self.registration.get_ticket().is_some()
    }

    /// Tells a peer that has written, and has probably asked for a wake-up, that none is needed. Peers
    /// that write nothing are not told, so a short connection costs no status.
    pub(super) fn announce_listening(&self, peer_id: DeviceId, context: &mut Context) {
        if self.is_listening(context) && !self.wake_ups.expects_listening(peer_id) {
            context.timers.start(Timer::Status(peer_id), Duration::ZERO);
        }
    }

    /// Makes the statuses due that a new ticket, or the end of listening, needs.
    pub(super) fn announce_push_state(&mut self, group: &Group, context: &mut Context) {
        if self.registration.poll_call(context) {
            for peer_id in group.iterate_peer_ids() {
                self.exchange
                    .schedule_full_status(peer_id, &mut context.timers);
            }
        }
        if !self.is_listening(context) {
            self.wake_ups.announce_departure(&mut context.timers);
        }
    }

    /// The epoch is usable. A device that is still draining wakes its peers for blobs only.
    pub(super) fn drive_wake_ups(
        &mut self,
        group: &Group,
        is_drained: bool,
        context: &mut Context,
    ) -> StorageResult {
        context.timers.stop(Timer::WakeUp);
        (self.wake_ups).drive_ticket_lookups(group, &self.roster, context)?;
        for peer_id in self.wake_ups.list_peer_ids() {
            self.record_causes(peer_id, group, is_drained, &context.timers);
        }
        let is_copy = group.own_id != group.own_holder_id;
        let lookup_epochs = is_copy.then(|| self.roster.get_first_epoch()..=group.epoch);
        let get_heard_at = |peer_id| self.peers.get_heard_at(peer_id);
        self.wake_ups.drive(get_heard_at, lookup_epochs, context)?;
        // The device that has left could read a ticket in this epoch's slots.
        let may_publish = !self.roster.is_secret_exposed();
        if may_publish {
            self.registration.publish_ticket(group, context)?;
        }
        let is_announcing = (self.registration.get_ticket().is_some()
            || self.registration.has_obsolete_ticket()
            || context.session.has_will())
            && (group.iterate_peer_ids()).any(|id| self.exchange.is_busy(id, &context.timers));
        if is_drained && may_publish {
            self.registration.send_request(!is_announcing, context);
        }
        self.wake_ups
            .update_will(self.registration.get_ticket(), is_announcing, context);
        Ok(())
    }

    /// A removed device revokes its ticket, since nothing can wait for it any more. One that has left
    /// wakes the members, which no other device knows to do.
    pub(super) fn end_wake_ups(&mut self, context: &mut Context) -> StorageResult {
        context.timers.stop(Timer::WakeUp);
        if let Some(epoch) = self.find_departure_epoch(context)? {
            for peer_id in self.wake_ups.list_peer_ids() {
                (self.wake_ups).record_cause(peer_id, Cause::RosterChange, Some(epoch));
            }
            let is_copy = self.identities.get_all().len() > 1;
            let lookup_epochs = is_copy.then(|| self.roster.get_first_epoch()..=epoch - 1);
            self.wake_ups
                .drive(|_| Instant::default(), lookup_epochs, context)?;
        }
        if self.registration.has_endpoint() {
            self.registration.set_endpoint(None);
        }
        self.registration.poll_call(context);
        self.registration.send_request(true, context);
        self.wake_ups.update_will(None, false, context);
        Ok(())
    }

    /// Returns the first epoch without this device, if its own entry has begun that.
    pub(super) fn find_departure_epoch(&self, context: &mut Context) -> StorageResult<Option<u64>> {
        let own_id = self.identities.get_current_id();
        // A device that was removed in format version 1 has no epoch.
        let listing = self.roster.get_epoch().and(self.roster.get_listing(own_id));
        let Some(number) = listing.and_then(|listing| listing.end_epoch) else {
            return Ok(None);
        };
        let entry = Epoch::load(number, &mut context.database)?.entry;
        Ok(entry.and_then(|(_, entry)| (entry.body.author == own_id).then_some(number)))
    }

    fn record_causes(
        &mut self,
        peer_id: DeviceId,
        group: &Group,
        is_drained: bool,
        timers: &Timers,
    ) {
        let (mut uploaded_count, mut has_unacknowledged) = (0, false);
        for stream in self.outbox.get_streams() {
            let watermarks = self.history.get_watermarks(stream.get_branch_id(), peer_id);
            let uploaded_seq = (stream.get_uploaded_seq(peer_id, &self.history))
                .min(self.wake_ups.get_wake_seq(stream.sender));
            uploaded_count += uploaded_seq;
            has_unacknowledged |= watermarks.acknowledged < uploaded_seq;
        }
        let is_full = [
            self.outbox.get_stored_refusal(peer_id),
            self.transfers.get_refusal(peer_id),
        ]
        .into_iter()
        .flatten()
        // Above its watermark, a relay lowers the quota of every mailbox.
        .any(|reason| {
            matches!(
                reason,
                RefusalReason::MailboxQuota | RefusalReason::RelayFull
            )
        });
        let mut record = |cause, value| self.wake_ups.record_cause(peer_id, cause, value);
        record(Cause::Blobs, has_unacknowledged.then_some(uploaded_count));
        record(Cause::FullMailbox, is_full.then_some(0));
        // The others are in a status, which the woken peer must find.
        if !is_drained || self.exchange.is_busy(peer_id, timers) {
            return;
        }
        let request = self.repair.get_request(peer_id);
        let request = request.filter(|_| self.repair.awaits_answer(peer_id));
        record(Cause::RepairRequest, request.map(|request| request.nonce));
        // An empty answer leaves its records to the outbox. The woken peer would only repeat its request.
        let answer = (self.transfers.get_answer(peer_id))
            .filter(|answer| answer.last_sent.is_some() || !answer.lacked.is_empty());
        record(Cause::RepairAnswer, answer.map(|answer| answer.nonce));
        let is_behind = self.peers.is_behind(peer_id, group);
        record(Cause::RosterChange, is_behind.then_some(group.epoch));
    }
}
