//! When a status is due, and what goes into it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use sorrel_wire::{Cell, codec};

use super::Device;
use crate::envelope::{CellKey, CellSealer, MessageKind};
use crate::identity::{DeviceId, Secret};
use crate::message::{MailboxAddress, Status};
use crate::parcel::{Parcel, ParcelKeys};
use crate::peer::Obligation;
use crate::storage::{Storage, StorageError};

impl<S: Storage> Device<S> {
    pub(super) fn schedule_status(&mut self, peer_id: DeviceId, delay: Duration) {
        self.timers.start(
            &mut self.state.get_peer_mut(peer_id).exchange.status_due,
            delay,
        );
    }

    /// Schedules a status that covers every stream.
    pub(super) fn schedule_full_status(&mut self, peer_id: DeviceId, delay: Duration) {
        self.state.get_peer_mut(peer_id).exchange.full = Obligation::Unsent;
        self.schedule_status(peer_id, delay);
    }

    /// Asks the peer for a status. The poll is repeated until the peer answers it.
    pub(super) fn poll_peer(&mut self, peer_id: DeviceId) {
        self.state.get_peer_mut(peer_id).exchange.poll = Obligation::Unsent;
        self.schedule_status(peer_id, Duration::ZERO);
    }

    /// Polls the peer with a status that covers every stream, which also gets one in return.
    pub(super) fn poll_peer_fully(&mut self, peer_id: DeviceId) {
        self.schedule_full_status(peer_id, Duration::ZERO);
        self.poll_peer(peer_id);
    }

    pub(super) fn is_polled(&self, peer_id: DeviceId) -> bool {
        self.state.peers[&peer_id].exchange.poll != Obligation::None
    }

    pub(super) fn schedule_ack(&mut self, peer_id: DeviceId) {
        let peer = self.state.peers.get(&peer_id);
        if peer.is_some_and(|peer| peer.is_recipient() && peer.exchange.ack_due.is_none()) {
            let deadline = self.timers.now + self.draw_ack_delay();
            self.state.get_peer_mut(peer_id).exchange.ack_due = Some(deadline);
        }
    }

    /// Makes every scheduled status due, if the app has asked for that.
    pub(super) fn apply_flush_request(&mut self) {
        if !std::mem::take(&mut self.should_flush_acknowledgments) {
            return;
        }
        for peer in self.state.peers.values_mut() {
            if peer.is_recipient() && peer.exchange.ack_due.or(peer.exchange.status_due).is_some() {
                peer.exchange.status_due = Some(self.timers.now);
            }
        }
    }

    pub(super) fn draw_ack_delay(&mut self) -> Duration {
        self.get_timing().draw_ack_delay(&mut self.rng)
    }

    pub(super) fn is_status_due(&self, peer_id: DeviceId) -> bool {
        let exchange = &self.state.peers[&peer_id].exchange;
        let timers = [
            exchange.status_due,
            exchange.ack_due,
            exchange.upload_deadline,
        ];
        timers
            .into_iter()
            .any(|timer| self.timers.has_expired(timer))
    }

    /// Encodes `status`, and the introduction that `peer_id` may need to decrypt it.
    pub(super) fn build_status_parcels(
        &mut self,
        peer_id: DeviceId,
        status: &Status,
    ) -> Vec<Parcel> {
        let mut parcels =
            vec![self.create_control_parcel(MessageKind::Status, codec::encode(status))];
        if self.state.peers[&peer_id].needs_introduction() {
            parcels.push(self.build_introduction(self.state.get_roster_length()));
        }
        parcels
    }

    /// Builds the next status for `peer_id`. If `is_releasing`, cells are about to be released from
    /// its mailbox, and the status tells it what they were.
    pub(super) fn build_status(
        &mut self,
        peer_id: DeviceId,
        is_releasing: bool,
    ) -> Result<Status, StorageError> {
        let has_released = is_releasing
            || self.state.iterate_branches().any(|(_, branch)| {
                let marks = branch.get_marks(peer_id);
                marks.released > marks.acknowledged
            });
        let (now, roster_length) = (self.timers.now, self.state.get_roster_length());
        let peer = self.state.get_peer_mut(peer_id);
        // Following the clock makes the statuses of a restored device count as the newest.
        let counter = now.0.max(peer.exchange.sent_counter.saturating_add(1));
        peer.exchange.sent_counter = counter;
        if is_releasing && peer.exchange.poll == Obligation::None {
            peer.exchange.poll = Obligation::Unsent;
        }
        peer.exchange.poll.attach(counter);
        let is_full = peer.exchange.full.attach(counter) || has_released;
        let requested_shares = peer.custody.requested_shares.take();

        let report = self.build_report(peer_id, is_full)?;
        let shares = requested_shares
            .map(|range| self.collect_shares(range))
            .transpose()?
            .flatten();
        let history_heads = self.list_history_heads(peer_id)?;
        let mut missing_heads = BTreeMap::new();
        for stream in self.state.streams.values().filter(|_| is_full) {
            let positions = stream.list_unapplied_positions(&mut self.database)?;
            if !positions.is_empty() {
                missing_heads.insert(stream.author, positions);
            }
        }
        let peer = &self.state.peers[&peer_id];
        let known_length = if peer.needs_introduction() {
            roster_length
        } else {
            peer.exchange.known_roster_length
        };
        let generation = peer.exchange.announced_generation;
        Ok(Status {
            counter,
            is_poll: peer.needs_reply(roster_length),
            is_full,
            has_released,
            holdings_digest: self.compute_holdings_digest(),
            report,
            missing_heads,
            history_heads,
            roster_entries: self.state.roster.get_entries()[known_length..].to_vec(),
            mailbox: MailboxAddress {
                generation,
                write_key: self.identity.derive_read_key(generation).derive_write_key(),
            },
            known_generation: peer.mailbox.generation,
            link: peer.link.summarize(self.get_timing()),
            repair_request: peer
                .repair
                .request
                .as_ref()
                .map(|open| open.request.clone()),
            answered_nonce: peer.repair.answered_nonce,
            share_request: peer.custody.share_request.map(|(range, _)| range),
            shares,
        })
    }

    /// Builds a message with the first `entry_count` roster entries.
    pub(super) fn build_introduction(&mut self, entry_count: usize) -> Parcel {
        let content = codec::encode(&self.state.roster.get_entries()[..entry_count]);
        self.create_control_parcel(MessageKind::Introduction, content)
    }

    /// Seals statuses and introductions for `mailbox`, which belongs to `peer_id`.
    pub(super) fn seal_control_parcels(
        &mut self,
        peer_id: DeviceId,
        mailbox: &MailboxAddress,
        parcels: &[Parcel],
    ) -> Vec<Cell> {
        let mailbox_id = mailbox.write_key.derive_mailbox_id();
        let mut cells = Vec::new();
        for parcel in parcels {
            let secret = match parcel.kind {
                MessageKind::Introduction => &self.state.get_peer_card(peer_id).introduction_secret,
                _ => &self.state.peers[&peer_id].link.identity_secret,
            };
            let sealer = CellSealer::new(CellKey::new(secret, peer_id));
            let ParcelKeys { cell_count, .. } = parcel.keys;
            cells.extend(
                (0..cell_count)
                    .map(|index| parcel.seal_cell(index, &mailbox_id, &sealer, &mut self.rng)),
            );
            #[cfg(feature = "simulation")]
            self.simulation
                .trace_parcel(&parcel.keys, &mailbox_id, None);
        }
        cells
    }

    fn create_control_parcel(&mut self, kind: MessageKind, content: Vec<u8>) -> Parcel {
        Parcel::new(kind, Secret(self.rng.random()), vec![content.into()])
    }
}
