//! When the keys of each link are exchanged, leased and erased, and which key opens a cell.

use std::time::Duration;

use bytes::Bytes;
use sorrel_wire::Cell;

use super::Device;
use crate::envelope::CellKey;
use crate::identity::DeviceId;
use crate::link::KeyId;
use crate::message::Status;
use crate::peer::Standing;
use crate::storage::Storage;

pub(super) struct KeyringEntry {
    /// `None` for the introduction key, which every member has.
    sender: Option<DeviceId>,
    link_key_id: Option<KeyId>,
    key: CellKey,
}

impl<S: Storage> Device<S> {
    /// Starts a key exchange if one is due. It runs when the peer was heard from, so a group in
    /// which nothing happens stays silent.
    pub(super) fn offer_link_key(&mut self, peer_id: DeviceId) {
        let now = self.timers.now;
        if self.identity.device_id < peer_id
            && self.state.peers[&peer_id]
                .link
                .is_offer_due(now, self.get_timing())
        {
            self.state
                .get_peer_mut(peer_id)
                .link
                .start_offer(now, &mut self.rng);
            self.schedule_status(peer_id, Duration::ZERO);
        }
    }

    pub(super) fn apply_link_summary(&mut self, sender: DeviceId, status: &Status) {
        let received_at = self.state.deferred.received_at;
        let link = &mut self.state.get_peer_mut(sender).link;
        let update = link.apply_summary(&status.link, received_at, self.timers.now, &mut self.rng);
        if update.has_new_key {
            self.keyring.clear();
            self.schedule_status(sender, Duration::ZERO);
        } else if update.has_switched {
            let delay = self.draw_ack_delay();
            self.schedule_status(sender, delay);
        }
        if update.has_lost_key {
            self.record_restore();
            self.schedule_status(sender, Duration::ZERO);
        }
        self.offer_link_key(sender);
    }

    /// Stops using link keys that peers may have erased. After a silence on a link, this device
    /// cannot tell whether another copy of it has gone on to a new key.
    pub(super) fn expire_key_leases(&mut self) {
        let is_age_unknown = self.clock.has_jumped_back_since(self.committed_clock);
        for peer in self.state.peers.values_mut() {
            if is_age_unknown || peer.link.has_expired_lease(self.timers.now) {
                peer.link.end_lease();
            }
        }
    }

    /// Erases superseded keys and those of removed peers, once their time is up. The mailbox must be
    /// drained, because it may have cells under them.
    pub(super) fn erase_expired_keys(&mut self) {
        let timing = self.get_timing();
        for peer in self.state.peers.values_mut() {
            if let Standing::Removed { since } = peer.standing
                && self.timers.is_due(since + timing.release_after)
            {
                peer.standing = Standing::Retired;
                peer.link.erase_all_keys();
                self.keyring.clear();
            }
            if peer.link.is_retention_due(&self.timers, timing) {
                peer.link.advance_retention(&self.timers, timing);
                self.keyring.clear();
            }
        }
    }

    /// Returns the sender, which is unknown for an introduction, and the plaintext.
    pub(super) fn decrypt_cell(&mut self, cell: &Cell) -> Option<(Option<DeviceId>, Bytes)> {
        if self.keyring.is_empty() {
            self.keyring = self.build_keyring();
        }
        let mut entries = self.keyring.iter().enumerate();
        let (index, plaintext) =
            entries.find_map(|(index, entry)| Some((index, entry.key.open(cell)?)))?;
        self.keyring[..=index].rotate_right(1);
        let entry = &self.keyring[0];
        if let Some(sender) = entry.sender {
            let link = &mut self.state.get_peer_mut(sender).link;
            link.restart_retention(entry.link_key_id, self.timers.now);
        }
        Some((entry.sender, plaintext))
    }

    fn build_keyring(&self) -> Vec<KeyringEntry> {
        let peers = self
            .state
            .peers
            .iter()
            .filter(|(_, peer)| peer.standing != Standing::Retired);
        let link_secrets = peers.flat_map(|(&peer_id, peer)| {
            peer.link
                .iterate_secrets()
                .map(move |(key_id, secret)| (Some(peer_id), key_id, secret))
        });
        link_secrets
            .chain([(None, None, &self.identity.card.introduction_secret)])
            .map(|(sender, link_key_id, secret)| KeyringEntry {
                sender,
                link_key_id,
                key: CellKey::new(secret, self.identity.device_id),
            })
            .collect()
    }
}
