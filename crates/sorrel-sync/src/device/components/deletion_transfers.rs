//! The deletions that travel outside their streams, and the waits for them.
//!
//! A member that lacks a deletion may send a new device the deleted blob. So the adder pushes all its deletions, and
//! the new device's app gets no entry until those have arrived. An entry of an erased blob has no bytes. If the adder
//! falls silent, any member may supply them: the reservation of the link code has their digests.
//!
//! A status overtakes the cells that it follows. So one that says that attachments are confirmed, in an answer or in a
//! push, counts only after a further drain.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sorrel_wire::mailbox::WriteOperation;

use super::Components;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timer;
use crate::base::timing::REPLY_TIMEOUT;
use crate::history::BranchId;
use crate::message::{DeletionDigest, HeadsState, Inventory, ReservationNote, Status};
use crate::roster::group::Group;
use crate::roster::membership::get_slot_value;
use crate::roster::{ChangeId, Slot, open_reservation_note};
use crate::transport::context::Context;
use crate::transport::request::Requests;

/// Most data cells in a round trip that show no download to be under way.
const MAX_IDLE_CELL_COUNT: u64 = 16;

/// A new device's wait for the deletions of its adder.
#[derive(Serialize, Deserialize)]
pub(crate) struct AdderWait {
    adder_id: DeviceId,
    change_id: ChangeId,
    state: PushState,
    /// The adder's, from its status or its reservation. A device with little free space ends no drain until its app
    /// has pruned.
    digests: Option<Vec<DeletionDigest>>,
    /// The adder has been silent for [`REPLY_TIMEOUT`], and the reservation is read if that was needed.
    has_timed_out: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum PushState {
    /// No full status of the adder has arrived.
    Unknown,
    Running,
    Confirmed,
}

/// What was confirmed before a drain that this process has requested.
#[derive(Default)]
pub(super) struct AttachmentDrain {
    answer_nonces: BTreeSet<u64>,
    has_push: bool,
    /// The number of received data cells at the ping that precedes the request.
    ping_cell_count: Option<u64>,
}

impl Components {
    /// Returns the number of entries that the app can have had.
    pub fn count_readable_entries(&self) -> u64 {
        match self.is_inbox_hidden() {
            true => 0,
            false => self.history.get_inbox().count_appended(),
        }
    }

    /// Returns the adder while this device waits for its deletions, also if that is no member.
    pub(super) fn get_adder_id(&self) -> Option<DeviceId> {
        Some(self.adder_wait.as_ref()?.adder_id)
    }

    /// Returns the member whose deletions this new device awaits.
    pub(super) fn find_awaited_adder(&self) -> Option<DeviceId> {
        let adder_id = self.get_adder_id()?;
        (self.roster.is_member(adder_id) && !self.repair.is_abandoned(adder_id)).then_some(adder_id)
    }

    /// Returns the awaited adder, unless its push is complete and waits only for the proof of the epoch.
    pub(super) fn find_silent_adder(&self) -> Option<DeviceId> {
        let is_blocked = self.has_push_state(PushState::Confirmed) && self.has_blocked_push();
        self.find_awaited_adder().filter(|_| !is_blocked)
    }

    /// Returns whether `sender` is the adder, and the status is missing that has the public identities for its deletions.
    pub(super) fn awaits_adder_status(&self, sender: DeviceId) -> bool {
        self.find_awaited_adder() == Some(sender) && self.has_push_state(PushState::Unknown)
    }

    /// Returns whether the device may ask for missing records. While its adder pushes, the answers would repeat that.
    pub(super) fn may_repair(&self) -> bool {
        (self.adder_wait.as_ref()).is_none_or(|wait| wait.has_timed_out && wait.digests.is_some())
    }

    /// Postpones the timeout if `sender` is the awaited adder.
    pub(super) fn record_adder_activity(&self, sender: DeviceId, context: &mut Context) {
        if self.find_awaited_adder() == Some(sender) && context.timers.is_set(Timer::AdderSilence) {
            context.timers.restart(Timer::AdderSilence, REPLY_TIMEOUT);
        }
    }

    /// Once the adder is silent, finds out which deletions it had, so that other members can end the wait.
    pub(super) fn drive_adder_wait(&mut self, context: &mut Context) -> StorageResult {
        let is_pending =
            |wait: &&AdderWait| !wait.has_timed_out && wait.state != PushState::Confirmed;
        let Some(wait) = self.adder_wait.as_ref().filter(is_pending) else {
            self.reservation_read = None;
            context.timers.stop(Timer::AdderSilence);
            return Ok(());
        };
        if self.reader.is_checked() {
            context.timers.start(Timer::AdderSilence, REPLY_TIMEOUT);
        }
        if !context.timers.is_expired(Timer::AdderSilence) && self.reservation_read.is_none() {
            return Ok(());
        }
        let mut digests = wait.digests.clone();
        if digests.is_none() {
            let public_identity = &self.identities.get_first().public_identity;
            let read = self.reservation_read.get_or_insert_with(|| {
                let address = Slot::for_reservation(public_identity).get_address();
                let mut requests = Requests::new(&address, WriteOperation::ReadSlot);
                let revocation = Slot::for_reservation_note(public_identity, wait.change_id);
                requests.push(&revocation.get_address(), WriteOperation::ReadSlot);
                requests
            });
            let Some(mut responses) = read.poll(context) else {
                return Ok(());
            };
            let is_revoked = responses.pop().and_then(get_slot_value).is_some();
            digests = (responses.pop().and_then(get_slot_value))
                .filter(|_| !is_revoked)
                .and_then(|value| open_reservation_note(&value, public_identity, wait.change_id))
                .and_then(ReservationNote::into_digests);
        }
        if let Some(wait) = &mut *self.adder_wait {
            (wait.digests, wait.has_timed_out) = (digests, true);
        }
        self.reservation_read = None;
        context.timers.stop(Timer::AdderSilence);
        self.repeat_drain_steps();
        self.compare_adder_deletions(context)
    }

    /// Starts the wait of a device that has just read its welcome.
    pub(super) fn start_adder_wait(&mut self, context: &mut Context) -> StorageResult {
        let first_epoch = self.roster.get_first_epoch();
        let transition = (self.roster).load_transition(first_epoch, &mut context.database)?;
        *self.adder_wait = transition.map(|transition| AdderWait {
            adder_id: transition.get_author(),
            change_id: transition.get_change_id(),
            state: PushState::Unknown,
            digests: None,
            has_timed_out: false,
        });
        self.repair.set_marker_wait(self.adder_wait.is_some());
        Ok(())
    }

    /// Applies what a full `status` of `sender` says about its deletions.
    pub(super) fn apply_push_state(
        &mut self,
        sender: DeviceId,
        (status, inventory): (&Status, &Inventory),
        context: &mut Context,
    ) -> StorageResult {
        if (self.adder_wait.as_ref()).is_none_or(|wait| wait.adder_id != sender) {
            return Ok(());
        }
        if inventory.is_pushing.is_none() || status.deletion_digests.is_some() {
            // An adder with the heads and no gap has every `sent` deletion.
            let has_heads = matches!(inventory.heads, HeadsState::Complete { .. });
            (self.repair).set_marker_wait(!has_heads || !inventory.unapplied.is_empty());
        }
        let (Some(is_pushing), Some(wait)) = (inventory.is_pushing, &mut *self.adder_wait) else {
            self.end_adder_wait();
            return Ok(());
        };
        wait.state = wait.state.max(match is_pushing {
            true => PushState::Running,
            false => PushState::Confirmed,
        });
        wait.digests = status.deletion_digests.clone().or(wait.digests.take());
        self.compare_adder_deletions(context)
    }

    /// Ends the wait if this device has exactly the deletions that its adder has named.
    pub(super) fn compare_adder_deletions(&mut self, context: &mut Context) -> StorageResult {
        if let Some(digests) = self
            .adder_wait
            .as_ref()
            .and_then(|wait| wait.digests.as_ref())
            && (self
                .history
                .find_shared_deletions(digests, &mut context.database)?)
            .len()
                == digests.len()
        {
            self.end_adder_wait();
        }
        Ok(())
    }

    /// Pushes every deletion to `peer_id`, which this device has added.
    pub(super) fn push_all_deletions(
        &mut self,
        peer_id: DeviceId,
        context: &mut Context,
    ) -> StorageResult {
        let digests = self.history.list_deletion_digests(&mut context.database)?;
        let seqs = (digests.iter()).map(|digest| (digest.author, 0, digest.last_seq));
        self.transfers.push_deletions(peer_id, seqs);
        Ok(())
    }

    /// Pushes the deletion of each record whose copy the outbox has skipped, so that its recipient need not ask.
    pub(super) fn push_skipped_deletions(&mut self, context: &mut Context) -> StorageResult {
        for (peer_id, id) in self.outbox.take_new_skips() {
            let stream = self.history.get_stream_of(BranchId::first(id.sender));
            let record = stream.read_record(0, id.seq, &mut context.database)?;
            let seqs = (record.get_deletion_id().into_iter())
                .map(|id| (id.author, id.position.seq - 1, id.position.seq));
            self.transfers.push_deletions(peer_id, seqs);
        }
        Ok(())
    }

    /// Returns whether deletions are on their way to a member, whose mailbox has not refused them.
    pub(super) fn has_running_push(&self, group: &Group) -> bool {
        let is_running =
            |id| self.transfers.is_pushing(id) && self.transfers.get_refusal(id).is_none();
        group.iterate_peer_ids().any(is_running)
    }

    /// Lets the answers and the push count that precede the last drain. All mailboxes are drained.
    /// Returns whether the wait for the adder has ended.
    pub(super) fn finish_attachment_drain(&mut self, context: &mut Context) -> bool {
        let answer_nonces = std::mem::take(&mut self.attachment_drain.answer_nonces);
        // That drain may have brought the first deletion that stays in quarantine.
        let has_push =
            std::mem::take(&mut self.attachment_drain.has_push) && !self.has_blocked_push();
        self.repair.confirm_answers(&answer_nonces, context);
        let has_ended =
            self.adder_wait.is_some() && (has_push || self.find_awaited_adder().is_none());
        if has_ended {
            *self.adder_wait = None;
            // The deletions do not match the adder's digests.
            self.repair.set_marker_wait(true);
        }
        has_ended
    }

    /// Requests a drain if a status has announced attachments. All mailboxes are drained.
    ///
    /// That drain downloads the cells in flight again. So unless one has just ended, it follows a round trip with few.
    pub(super) fn start_attachment_drain(
        &mut self,
        is_new_drain: bool,
        context: &mut Context,
    ) -> StorageResult {
        let answer_nonces = self.repair.list_unconfirmed_nonces();
        // Without the heads, its deletions would stay in quarantine.
        let has_push = self.has_push_state(PushState::Confirmed) && !self.has_blocked_push();
        if !has_push && answer_nonces.is_empty() {
            self.attachment_drain.ping_cell_count = None;
            return Ok(());
        }
        let cell_count = context.counters.data_cells_received;
        let ping_cell_count = self.attachment_drain.ping_cell_count;
        if !is_new_drain {
            if ping_cell_count.is_some() && context.session.is_ping_open() {
                return Ok(());
            }
            if ping_cell_count.is_none_or(|count| cell_count > count + MAX_IDLE_CELL_COUNT) {
                self.attachment_drain.ping_cell_count = Some(cell_count);
                context.timers.expire_if_set(Timer::RelayAck);
                context.session.send_ping();
                return Ok(());
            }
        }
        self.attachment_drain = AttachmentDrain {
            answer_nonces,
            has_push,
            ping_cell_count: None,
        };
        self.restart_drain(context)
    }

    /// Lets the app read the inbox, and the repair begin.
    pub(super) fn end_adder_wait(&mut self) {
        *self.adder_wait = None;
        self.repeat_drain_steps();
    }

    fn has_push_state(&self, state: PushState) -> bool {
        (self.adder_wait.as_ref()).is_some_and(|wait| wait.state == state)
    }
}
