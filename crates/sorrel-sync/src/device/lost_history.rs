//! Delivery of the blobs that were sent to a new device, when the history before them is lost.
//!
//! Only the inbox skips the history. The later records stay orphans, so the device neither
//! acknowledges them nor counts as a holder of records that it lacks, and repair continues.

use std::collections::BTreeMap;

use super::Device;
use crate::identity::DeviceId;
use crate::message::Status;
use crate::storage::{Storage, StorageError};

impl<S: Storage> Device<S> {
    /// Builds [`Status::inherited_history_seqs`] for `peer_id`.
    pub(super) fn list_inherited_history_seqs(&self, peer_id: DeviceId) -> BTreeMap<DeviceId, u64> {
        let is_adder = self.state.roster.get_adder(peer_id) == Some(self.identity.device_id);
        (self.state.streams.values())
            .filter(|stream| is_adder && stream.orphan_count > 0)
            .map(|stream| (stream.author, self.get_history_seq(stream.author)))
            .collect()
    }

    /// Stores where history ends. `sender` may be removed: that does not void its earlier blobs.
    pub(super) fn apply_history_seqs(&mut self, sender: DeviceId, status: &Status) {
        let exchange = &mut self.state.get_peer_mut(sender).exchange;
        if status.counter <= exchange.seen_counter {
            return;
        }
        exchange.history_seq = status.history_seq;
        // A restored author reuses skipped sequence numbers for blobs that are sent to this device.
        if let Some(stream) = self.state.streams.get_mut(&sender)
            && stream.skipped_seq > status.history_seq
        {
            stream.skipped_seq = status.history_seq;
        }
        let roster = &self.state.roster;
        if roster.is_member(sender) && roster.get_adder(self.identity.device_id) == Some(sender) {
            for (author, &history_seq) in &status.inherited_history_seqs {
                if let Some(peer) = self.state.peers.get_mut(author)
                    && peer.exchange.seen_counter == 0
                {
                    peer.exchange.history_seq = peer.exchange.history_seq.max(history_seq);
                }
            }
        }
    }

    /// Puts orphans into the inbox: those that follow one which is there, and those that follow
    /// missing history of `exhausted_authors`, whose gaps no member can fill.
    pub(super) fn deliver_orphans(
        &mut self,
        exhausted_authors: &[DeviceId],
    ) -> Result<(), StorageError> {
        let authors: Vec<_> = (self.state.streams.values())
            .filter(|stream| stream.highest_orphan_seq > stream.delivered_orphan_seq)
            .map(|stream| stream.author)
            .collect();
        for author in authors {
            if exhausted_authors.contains(&author) {
                self.deliver_stream_orphans(author, self.get_history_seq(author))?;
            } else if self.state.streams[&author].delivered_orphan_seq > 0 {
                self.deliver_stream_orphans(author, 0)?;
            }
        }
        Ok(())
    }

    /// Skips missing records only through `skippable_seq`.
    fn deliver_stream_orphans(
        &mut self,
        author: DeviceId,
        skippable_seq: u64,
    ) -> Result<(), StorageError> {
        let stream = &self.state.streams[&author];
        let mut orphans = stream.scan_orphans(stream.delivered_orphan_seq);
        while let Some((key, mut orphan)) = orphans.read_next(&mut self.database)? {
            let (stream, parent) = (self.state.get_stream_mut(author), orphan.header.parent);
            if parent.seq > skippable_seq.max(stream.delivered_orphan_seq) {
                break;
            }
            if !stream.is_valid_orphan(&orphan) {
                continue;
            }
            match stream.get_orphan(&mut self.database, parent)? {
                Some(parent) if parent.is_delivered_early => {}
                _ if parent.seq <= skippable_seq => stream.skipped_seq = parent.seq,
                _ => continue,
            }
            stream.delivered_orphan_seq = orphan.id.position.seq;
            orphan.is_delivered_early = true;
            self.database.put(key, &orphan)?;
            if orphan.has_payload() {
                (self.state.core.inbox).append(&mut self.database, orphan.id)?;
            }
        }
        Ok(())
    }

    fn get_history_seq(&self, author: DeviceId) -> u64 {
        let peer = self.state.peers.get(&author);
        peer.map_or(0, |peer| peer.exchange.history_seq)
    }
}
