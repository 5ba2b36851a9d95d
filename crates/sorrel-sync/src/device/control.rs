//! The control requests for one peer's mailbox: statuses, releases and probes, one at a time.

use std::collections::VecDeque;

use sorrel_wire::frame::{Failure, Tag};
use sorrel_wire::mailbox::{
    MAX_BATCH_CELLS, MAX_BATCH_IDS, RefusalReason, WriteOperation, WriteRequest, WriteResponse,
};
use sorrel_wire::{Cell, ReleaseKey, WriteKey};

use super::Device;
use super::lanes::Lane;
use super::release::{ReleaseChunk, ReleasePlan};
use crate::identity::DeviceId;
use crate::message::MailboxAddress;
use crate::parcel::Parcel;
use crate::peer::{RosterNotice, Standing};
use crate::roster::Entry;
use crate::storage::{Storage, StorageError};
use crate::time::Backoff;
use crate::timing::{FAILURE_BACKOFF, STATUS_UPLOAD_TIMEOUT};

/// Most parcels remembered per mailbox for replacement. More than two exist only while uploads keep
/// failing; one that is forgotten stays in the mailbox until the peer reads it.
const MAX_STORED_PARCELS: usize = 16;

#[derive(Default)]
pub(super) struct ControlQueue {
    /// Only the first is in flight. The next requests are planned when none is left.
    requests: VecDeque<ControlRequest>,
    open_tag: Option<Tag>,
    release_plan: Option<ReleasePlan>,
    pub backoff: Backoff,
    pub refusal: Option<RefusalReason>,
}

pub(super) struct ControlRequest {
    pub write: WriteRequest,
    pub effects: Vec<Effect>,
}

/// What the success of a request means.
pub(super) enum Effect {
    /// The status with this counter is stored, and earlier ones are gone.
    StatusStored(u64),
    Released(ReleaseChunk),
    /// The first cells of the probe are statuses, and the others records.
    Probed {
        status_cell_count: usize,
    },
    HomeCopyStored,
    NoticeStored,
}

impl ControlQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.release_plan.is_none() && self.refusal.is_none()
    }

    pub fn is_busy(&self) -> bool {
        !self.is_empty() && self.refusal.is_none()
    }

    pub fn retry_refused(&mut self) {
        if self.refusal.is_some() {
            self.backoff = Backoff::default();
        }
    }

    /// Takes `plan` unless a release is under way, whose end leads to another review.
    pub fn offer_release_plan(&mut self, plan: ReleasePlan) {
        let mut effects = self.requests.iter().flat_map(|request| &request.effects);
        if self.release_plan.is_none()
            && !effects.any(|effect| matches!(effect, Effect::Released(_)))
        {
            self.release_plan = Some(plan);
        }
    }

    pub fn push_request(&mut self, request: ControlRequest) {
        self.requests.push_back(request);
    }

    /// Queues an update of any size. The first keys are released in the request with the last cells,
    /// so a full mailbox is charged only the difference, and nothing is released before all the cells
    /// are stored.
    fn push_update(
        &mut self,
        write_key: &WriteKey,
        cells: &[Cell],
        keys: &[ReleaseKey],
        effects: Vec<Effect>,
    ) {
        let mut updates: Vec<_> = cells
            .chunks(MAX_BATCH_CELLS)
            .map(|cells| (cells.to_vec(), Vec::new()))
            .collect();
        for keys in keys.chunks(MAX_BATCH_IDS) {
            match updates.last_mut() {
                Some((_, release)) if release.is_empty() => release.extend(keys),
                _ => updates.push((Vec::new(), keys.to_vec())),
            }
        }
        let (last_append, last_release) = updates.pop().unwrap_or_default();
        let updates = updates
            .into_iter()
            .map(|(append, release)| (append, release, Vec::new()));
        for (append, release, effects) in updates.chain([(last_append, last_release, effects)]) {
            let operation = WriteOperation::Update { append, release };
            self.push_request(ControlRequest {
                write: WriteRequest {
                    write_key: write_key.clone(),
                    operation,
                },
                effects,
            });
        }
    }
}

impl<S: Storage> Device<S> {
    pub(super) fn has_control_work(&self, peer_id: DeviceId) -> bool {
        let peer = &self.state.peers[&peer_id];
        peer.exchange.owes_notice
            || match peer.standing {
                _ if !self.is_member() => false,
                Standing::Member => self.is_status_due(peer_id) || self.is_probe_due(peer_id),
                Standing::New | Standing::Leaving => false,
                Standing::Removed { .. } | Standing::Retired => {
                    !peer.exchange.stored_parcels.is_empty()
                }
            }
    }

    pub(super) fn drive_control(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
    ) -> Result<(), StorageError> {
        let queue = &mut lane.control;
        if queue.open_tag.is_some() || !queue.backoff.is_ready(&self.timers) {
            return Ok(());
        }
        if queue.requests.is_empty() {
            self.plan_control_requests(peer_id, queue)?;
            queue.refusal.take_if(|_| queue.requests.is_empty());
        }
        if let Some(request) = queue.requests.front()
            && self.session.can_send_control(&self.timers)
        {
            self.counters.count_write(&request.write.operation, false);
            let tag =
                (self.session).send_write(peer_id, &request.write, self.timers.now, &mut self.rng);
            queue.open_tag = Some(tag);
        }
        Ok(())
    }

    /// Returns whether `tag` was a request of the lane for the peer's current mailbox.
    pub(super) fn apply_control_response(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
        tag: Tag,
        result: &Result<WriteResponse, Failure>,
    ) -> Result<bool, StorageError> {
        let queue = &mut lane.control;
        if queue
            .open_tag
            .take_if(|open_tag| *open_tag == tag)
            .is_none()
        {
            return Ok(false);
        }
        let Ok(response) = result else {
            queue
                .backoff
                .record_failure(self.timers.now, FAILURE_BACKOFF, &mut self.rng);
            return Ok(false);
        };
        let request = queue
            .requests
            .pop_front()
            .expect("the first request was in flight");
        let is_current_mailbox =
            request.write.write_key == self.state.peers[&peer_id].mailbox.write_key;
        if let WriteResponse::Refused(reason) = *response {
            self.apply_control_refusal(peer_id, queue, request, reason);
            return Ok(is_current_mailbox);
        }
        (queue.backoff, queue.refusal) = (Backoff::default(), None);
        for effect in request.effects {
            self.apply_effect(peer_id, lane, effect, response)?;
        }
        Ok(is_current_mailbox)
    }

    fn plan_control_requests(
        &mut self,
        peer_id: DeviceId,
        queue: &mut ControlQueue,
    ) -> Result<(), StorageError> {
        let (write_key, mailbox_id) = self.get_mailbox_of(peer_id);
        let is_recipient = self.state.peers[&peer_id].is_recipient() && self.is_member();
        if let Some(mut plan) = queue.release_plan.take() {
            let needs_status = is_recipient && !std::mem::replace(&mut plan.has_status, true);
            let (keys, chunk) = self.take_release_chunk(peer_id, &mut plan, &mailbox_id)?;
            queue.release_plan = (!chunk.is_last).then_some(plan);
            match needs_status {
                true => self.plan_status(peer_id, queue, keys, Some(chunk))?,
                false => queue.push_update(&write_key, &[], &keys, vec![Effect::Released(chunk)]),
            }
            return Ok(());
        }
        if !self.has_control_work(peer_id) {
            return Ok(());
        }
        if self.state.peers[&peer_id].exchange.owes_notice {
            let notice = self.build_notice(peer_id);
            self.plan_home_upload(peer_id, queue, &[notice], Effect::NoticeStored);
        } else if !is_recipient {
            let keys = self.list_status_release_keys(peer_id);
            queue.push_update(&write_key, &[], &keys, vec![Effect::StatusStored(u64::MAX)]);
        } else {
            if !self.is_status_due(peer_id) {
                self.plan_probe(peer_id, queue)?;
            }
            if queue.requests.is_empty() && self.is_status_due(peer_id) {
                self.plan_status(peer_id, queue, Vec::new(), None)?;
            }
        }
        Ok(())
    }

    /// Queues a status that replaces this device's earlier ones, together with a release.
    fn plan_status(
        &mut self,
        peer_id: DeviceId,
        queue: &mut ControlQueue,
        released_keys: Vec<ReleaseKey>,
        chunk: Option<ReleaseChunk>,
    ) -> Result<(), StorageError> {
        let status = self.build_status(peer_id, chunk.is_some())?;
        let parcels = self.build_status_parcels(peer_id, &status);
        let mailbox = self.state.peers[&peer_id].mailbox.clone();
        let cells = self.seal_control_parcels(peer_id, &mailbox, &parcels);
        let mut keys = self.list_status_release_keys(peer_id);
        keys.extend(released_keys);
        let effects = [Effect::StatusStored(status.counter)]
            .into_iter()
            .chain(chunk.map(Effect::Released));
        queue.push_update(&mailbox.write_key, &cells, &keys, effects.collect());

        let exchange = &mut self.state.get_peer_mut(peer_id).exchange;
        (exchange.status_due, exchange.ack_due) = (None, None);
        if exchange.roster_notice == RosterNotice::Unsent {
            exchange.roster_notice = RosterNotice::Uploading(status.counter);
        }
        exchange.upload_deadline = Some(self.timers.now + STATUS_UPLOAD_TIMEOUT);
        exchange.stored_parcels.extend(
            parcels
                .iter()
                .map(|parcel| (status.counter, parcel.keys.clone())),
        );
        while exchange.stored_parcels.len() > MAX_STORED_PARCELS {
            // The oldest were confirmed, and the newest are in flight.
            exchange.stored_parcels.remove(MAX_STORED_PARCELS / 2);
        }
        exchange.is_home_copy_due &= mailbox.generation > 0;
        if exchange.is_home_copy_due {
            self.plan_home_upload(peer_id, queue, &parcels, Effect::HomeCopyStored);
        }
        Ok(())
    }

    fn plan_home_upload(
        &mut self,
        peer_id: DeviceId,
        queue: &mut ControlQueue,
        parcels: &[Parcel],
        effect: Effect,
    ) {
        let write_key = self.state.get_peer_card(peer_id).home_write_key.clone();
        let home = MailboxAddress {
            generation: 0,
            write_key,
        };
        let cells = self.seal_control_parcels(peer_id, &home, parcels);
        queue.push_update(&home.write_key, &cells, &[], vec![effect]);
    }

    /// Builds the roster for a notice. A removed device gets no entry after its removal.
    fn build_notice(&mut self, peer_id: DeviceId) -> Parcel {
        let entries = self.state.roster.get_entries();
        let is_own_removal = |entry: &Entry| {
            entry.author == self.identity.device_id && entry.get_removed_id() == Some(peer_id)
        };
        let entry_count = entries
            .iter()
            .position(is_own_removal)
            .map_or(entries.len(), |index| index + 1);
        self.build_introduction(entry_count)
    }

    fn list_status_release_keys(&self, peer_id: DeviceId) -> Vec<ReleaseKey> {
        let (_, mailbox_id) = self.get_mailbox_of(peer_id);
        let parcels = self.state.peers[&peer_id].exchange.stored_parcels.iter();
        parcels
            .flat_map(|(_, keys)| keys.iterate_release_keys(&mailbox_id))
            .collect()
    }

    fn apply_effect(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
        effect: Effect,
        response: &WriteResponse,
    ) -> Result<(), StorageError> {
        let exchange = &mut self.state.get_peer_mut(peer_id).exchange;
        match effect {
            Effect::StatusStored(counter) => {
                if matches!(exchange.roster_notice, RosterNotice::Uploading(first) if first <= counter)
                {
                    exchange.roster_notice = RosterNotice::Stored;
                }
                exchange
                    .stored_parcels
                    .retain(|&(stored_counter, _)| stored_counter >= counter);
                // Another process may have built a newer status meanwhile.
                if exchange
                    .stored_parcels
                    .iter()
                    .all(|&(stored_counter, _)| stored_counter == counter)
                {
                    exchange.upload_deadline = None;
                }
                (self.state.get_peer_mut(peer_id).link).renew_lease(self.timers.now);
            }
            Effect::HomeCopyStored => exchange.is_home_copy_due = false,
            Effect::NoticeStored => exchange.owes_notice = false,
            Effect::Released(chunk) => {
                self.record_release(peer_id, chunk)?;
                lane.retry_refused();
            }
            Effect::Probed { status_cell_count } => {
                if let WriteResponse::Probed(states) = response
                    && let Some((status_states, record_states)) =
                        states.split_at_checked(status_cell_count)
                {
                    self.apply_probe_result(peer_id, status_states, record_states);
                }
            }
        }
        Ok(())
    }

    /// Drops the refused request and those after it, so that the retry is planned afresh and can be
    /// combined with a release.
    fn apply_control_refusal(
        &mut self,
        peer_id: DeviceId,
        queue: &mut ControlQueue,
        request: ControlRequest,
        reason: RefusalReason,
    ) {
        let timing = self.get_timing();
        let exchange = &mut self.state.get_peer_mut(peer_id).exchange;
        let dropped_requests = [request].into_iter().chain(queue.requests.drain(..));
        let effects = dropped_requests
            .map(|request| request.effects)
            .find(|effects| !effects.is_empty());
        match effects.as_ref().and_then(|effects| effects.first()) {
            // A removed device may have filled the home mailbox for good, so these are not retried.
            Some(Effect::HomeCopyStored) => return exchange.is_home_copy_due = false,
            Some(Effect::NoticeStored) => return exchange.owes_notice = false,
            Some(Effect::StatusStored(_)) => exchange.upload_deadline = Some(self.timers.now),
            _ => {}
        }
        (queue.release_plan, queue.refusal) = (None, Some(reason));
        queue
            .backoff
            .record_failure(self.timers.now, timing.get_refusal_backoff(), &mut self.rng);
    }
}
