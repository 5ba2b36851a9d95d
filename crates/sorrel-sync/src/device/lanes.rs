//! Lanes: the uploads in progress for each peer, and how they share the connection.
//!
//! A lane is not stored. It is rebuilt from the stored state at any time, so a crash, a rollback or
//! another process's commit costs at most a repeated upload.

use std::time::Duration;

use rand::RngExt;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{RefusalReason, WriteRequest, WriteResponse};
use sorrel_wire::{MailboxId, WriteKey};

use super::Device;
use super::control::ControlQueue;
use super::outbox::{OutboxCache, OutboxToken};
use super::transfer::TransferStep;
use crate::envelope::{CellKey, CellSealer};
use crate::identity::DeviceId;
use crate::peer::{RosterNotice, Standing};
use crate::session::Response;
use crate::storage::{Storage, StorageError};
use crate::time::Backoff;
use crate::upload::Upload;

/// The three queues are independent, so a large blob delays neither a status nor a repair.
#[derive(Default)]
pub(super) struct Lane {
    /// Original copies of own records.
    pub outbox: Upload<OutboxToken>,
    /// The last own record whose copy `outbox` has discarded. The relay may have that version.
    pub discarded_seq: u64,
    /// A repair answer or a redeposit.
    pub transfer: Upload<TransferStep>,
    pub control: ControlQueue,
    /// The generation of the mailbox that the open requests are for.
    generation: u32,
}

impl Lane {
    /// Ends the delays that follow a refusal.
    pub fn retry_refused(&mut self) {
        self.outbox.retry_refused();
        self.transfer.retry_refused();
        self.control.retry_refused();
    }

    pub fn is_relay_full(&self) -> bool {
        let refusals = [
            self.outbox.refusal,
            self.transfer.refusal,
            self.control.refusal,
        ];
        refusals.contains(&Some(RefusalReason::RelayFull))
    }

    pub fn skip_backoff_delays(&mut self) {
        self.outbox.backoff.skip_delay();
        self.transfer.backoff.skip_delay();
        self.control.backoff.skip_delay();
    }

    fn is_empty(&self) -> bool {
        self.outbox.is_empty() && self.transfer.is_empty() && self.control.is_empty()
    }

    /// Returns whether the lane has work that no refusal holds up.
    fn is_busy(&self) -> bool {
        self.outbox.is_busy() || self.transfer.is_busy() || self.control.is_busy()
    }

    fn rewind_uploads(&mut self) {
        self.outbox.rewind();
        self.transfer.rewind();
        (self.outbox.backoff, self.transfer.backoff) = (Backoff::default(), Backoff::default());
    }
}

impl<S: Storage> Device<S> {
    pub(super) fn apply_responses(&mut self, responses: Vec<Response>) -> Result<(), StorageError> {
        let (now, timing) = (self.timers.now, self.get_timing());
        for Response {
            tag,
            peer_id,
            result,
        } in responses
        {
            self.with_lane(peer_id, |device, lane| {
                let is_current_mailbox = if lane.outbox.has_request(tag) {
                    lane.outbox
                        .handle_response(tag, &result, now, timing, &mut device.rng);
                    device.record_outbox_progress(peer_id, lane);
                    true
                } else if lane.transfer.has_request(tag) {
                    lane.transfer
                        .handle_response(tag, &result, now, timing, &mut device.rng);
                    device.record_transfer_progress(peer_id, lane)?;
                    true
                } else {
                    device.apply_control_response(peer_id, lane, tag, &result)?
                };
                if let (true, Ok(response)) = (is_current_mailbox, &result) {
                    device.record_pressure(peer_id, response);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Sends every request that is due and fits the connection's window.
    pub(super) fn drive_lanes(&mut self) -> Result<(), StorageError> {
        if !self.session.is_established() {
            return Ok(());
        }
        if std::mem::take(&mut self.has_lost_requests) {
            self.lanes
                .values_mut()
                .for_each(|lane| lane.rewind_uploads());
            self.cancel_control_requests();
        }
        self.retry_full_relay();
        // Data goes first, because its padding can carry an acknowledgment that is due.
        self.drive_data_uploads()?;
        let is_drained = self.is_drained();
        if is_drained {
            self.erase_expired_keys();
            self.apply_flush_request();
            for peer_id in self.state.peers.keys().copied().collect::<Vec<_>>() {
                if self.lanes.contains_key(&peer_id) || self.has_control_work(peer_id) {
                    self.with_lane(peer_id, |device, lane| device.drive_control(peer_id, lane))?;
                }
            }
            self.update_probe_timers();
        }
        self.is_idle = is_drained
            && self.are_old_mailboxes_drained()
            && !self.session.has_open_requests()
            && !self.lanes.values().any(|lane| lane.is_busy())
            && !self.gaps.is_request_pending
            && !self.has_unwritten_removal();
        Ok(())
    }

    /// Drops the planned control requests, which may rest on outdated facts. They are planned again.
    pub(super) fn cancel_control_requests(&mut self) {
        for lane in self.lanes.values_mut() {
            lane.control = ControlQueue::default();
        }
        for peer in self
            .state
            .peers
            .values_mut()
            .filter(|peer| peer.exchange.upload_deadline.is_some())
        {
            peer.exchange.upload_deadline = Some(self.timers.now);
        }
        self.schedule_urgent_review();
    }

    pub(super) fn get_mailbox_of(&self, peer_id: DeviceId) -> (WriteKey, MailboxId) {
        let write_key = &self.state.peers[&peer_id].mailbox.write_key;
        (write_key.clone(), write_key.derive_mailbox_id())
    }

    /// Runs `operation` on the lane of `peer_id`, which exists only while it has work.
    pub(super) fn with_lane<T>(
        &mut self,
        peer_id: DeviceId,
        operation: impl FnOnce(&mut Self, &mut Lane) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let mut lane = self.lanes.remove(&peer_id).unwrap_or_default();
        let result = operation(self, &mut lane);
        if !lane.is_empty() {
            self.lanes.insert(peer_id, lane);
        }
        result
    }

    /// Gives each peer one request in turn, until none has more or the window is full.
    fn drive_data_uploads(&mut self) -> Result<(), StorageError> {
        let head_seq = self.get_own_head_seq();
        let peers = self.state.peers.iter().filter(|&(&peer_id, peer)| {
            let has_data =
                || peer.repair.transfer.is_some() || self.get_outbox_seq(peer_id) < head_seq;
            self.lanes.contains_key(&peer_id) || peer.is_recipient() && has_data()
        });
        let mut peer_ids: Vec<_> = peers.map(|(&peer_id, _)| peer_id).collect();
        if !peer_ids.is_empty() {
            let first_index = self.rng.random_range(0..peer_ids.len());
            peer_ids.rotate_left(first_index);
        }
        let mut cache = OutboxCache::default();
        while !peer_ids.is_empty() {
            let mut sending_ids = Vec::new();
            for peer_id in peer_ids {
                if self.with_lane(peer_id, |device, lane| {
                    device.drive_lane(peer_id, lane, &mut cache)
                })? {
                    sending_ids.push(peer_id);
                }
            }
            peer_ids = sending_ids;
        }
        Ok(())
    }

    /// Returns whether it sent a request.
    fn drive_lane(
        &mut self,
        peer_id: DeviceId,
        lane: &mut Lane,
        cache: &mut OutboxCache,
    ) -> Result<bool, StorageError> {
        let peer = &self.state.peers[&peer_id];
        if !peer.is_recipient() || !self.is_member() {
            (lane.outbox, lane.transfer) = Default::default();
            return Ok(false);
        }
        if std::mem::replace(&mut lane.generation, peer.mailbox.generation)
            != peer.mailbox.generation
        {
            // Refusals, delays and open requests concern the old mailbox.
            (lane.outbox, lane.transfer) = Default::default();
        }
        self.fill_outbox(peer_id, lane, cache)?;
        self.fill_transfer(peer_id, lane)?;
        if self.wait_for_roster_notice(peer_id, lane) {
            return Ok(false);
        }
        Ok(self.send_data(peer_id, &mut lane.outbox) | self.send_data(peer_id, &mut lane.transfer))
    }

    /// Returns whether the lane's records wait for a [`RosterNotice`], and makes that due.
    fn wait_for_roster_notice(&mut self, peer_id: DeviceId, lane: &mut Lane) -> bool {
        if lane.outbox.is_empty() && lane.transfer.is_empty() {
            return false;
        }
        match self.state.peers[&peer_id].exchange.roster_notice {
            RosterNotice::Stored => return self.has_unwritten_removal(),
            RosterNotice::Unsent => self.schedule_status(peer_id, Duration::ZERO),
            RosterNotice::Uploading(_) => {}
        }
        // A refusal of the notice holds up the blobs, so the app must see it.
        if lane.control.refusal.is_some()
            && !lane.outbox.is_empty()
            && lane.outbox.refusal != lane.control.refusal
        {
            lane.outbox.refusal = lane.control.refusal;
            self.record_outbox_progress(peer_id, lane);
        }
        true
    }

    fn has_unwritten_removal(&self) -> bool {
        let mut peers = self.state.peers.values();
        peers.any(|peer| peer.standing == Standing::Leaving)
    }

    fn send_data<Token>(&mut self, peer_id: DeviceId, upload: &mut Upload<Token>) -> bool {
        if !self.session.can_send_data(&self.timers) || !upload.prepare_request(&self.timers) {
            return false;
        }
        let (write_key, mailbox_id) = self.get_mailbox_of(peer_id);
        let secret = self.state.peers[&peer_id].link.get_sending_secret();
        let sealer = CellSealer::new(CellKey::new(secret, peer_id));
        upload.send_request(
            &mailbox_id,
            &sealer,
            &mut self.rng,
            |operation, rng| -> Tag {
                self.counters.count_write(&operation, true);
                let request = WriteRequest {
                    write_key,
                    operation,
                };
                (self.session).send_write(peer_id, &request, self.timers.now, rng)
            },
        );
        true
    }

    fn record_pressure(&mut self, peer_id: DeviceId, response: &WriteResponse) {
        let is_under_pressure = match response {
            WriteResponse::Confirmed { is_under_pressure } => *is_under_pressure,
            WriteResponse::Refused(_) => true,
            _ => return,
        };
        if is_under_pressure != self.state.peers[&peer_id].outbox.is_under_pressure {
            self.state.get_peer_mut(peer_id).outbox.is_under_pressure = is_under_pressure;
        }
        if is_under_pressure {
            self.schedule_urgent_review();
        }
    }
}
