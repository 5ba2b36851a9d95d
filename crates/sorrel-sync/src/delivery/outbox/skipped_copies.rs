//! The queued records that get no copy, because another device has deleted them.
//!
//! That device's deletion may never arrive. So such a record is `sent` only once each recipient's mailbox has a status
//! that names it, as before a release. The recipient is then not `synced` without its entry.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Outbox, OwnStream};
use crate::base::identity::DeviceId;
use crate::base::record::BlobId;
use crate::base::timers::Timers;
use crate::history::History;
use crate::peers::exchange::Exchange;

/// By own stream and recipient.
pub(crate) type SkippedCopies = BTreeMap<(DeviceId, DeviceId), SkippedSeqs>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SkippedSeqs {
    first_seq: u64,
    last_seq: u64,
    /// The first status that names `last_seq`.
    status_counter: Option<u64>,
}

impl Outbox {
    /// Notes that `peer_id` gets no copy of the erased record `id`.
    pub(super) fn record_skipped_copy(&mut self, peer_id: DeviceId, id: BlobId) {
        let mut streams = self.stored.streams.iter();
        if streams.any(|stream| stream.sender == id.sender && id.seq <= stream.sent_seq) {
            return;
        }
        let known = self.skipped_copies.get(&(id.sender, peer_id));
        let seqs = SkippedSeqs {
            first_seq: known.map_or(id.seq, |known| known.first_seq.min(id.seq)),
            last_seq: known.map_or(id.seq, |known| known.last_seq.max(id.seq)),
            status_counter: None,
        };
        self.skipped_copies.insert((id.sender, peer_id), seqs);
        self.new_skips.push((peer_id, id));
    }

    /// Returns the recipient and the record of each skipped copy since the last call.
    pub fn take_new_skips(&mut self) -> Vec<(DeviceId, BlobId)> {
        std::mem::take(&mut self.new_skips)
    }

    /// Makes the statuses due that name the skipped copies. Returns whether the relay has confirmed one.
    pub fn announce_skipped_copies(
        &mut self,
        history: &History,
        exchange: &mut Exchange,
        timers: &mut Timers,
    ) -> bool {
        let skipped_count = self.skipped_copies.len();
        for (key @ (sender, peer_id), mut seqs) in self.skipped_copies.clone() {
            let mut streams = self.stored.streams.iter();
            let is_passed = streams.any(|stream| {
                stream.sender == sender
                    && seqs.last_seq <= stream.get_uploaded_seq(peer_id, history)
            });
            seqs.status_counter = match seqs.status_counter {
                _ if !is_passed => None,
                None => Some(exchange.schedule_full_status(peer_id, timers)),
                counter => counter,
            };
            match seqs.status_counter {
                Some(counter) if exchange.is_confirmed(peer_id, counter) => {
                    self.skipped_copies.remove(&key)
                }
                _ => self.skipped_copies.insert(key, seqs),
            };
        }
        self.skipped_copies.len() < skipped_count
    }

    /// Forgets the former members, and the statuses: under a new ID their counters begin again.
    pub(super) fn restart_skipped_copies(&mut self, is_peer: impl Fn(DeviceId) -> bool) {
        self.skipped_copies.retain(|&(_, peer_id), seqs| {
            seqs.status_counter = None;
            is_peer(peer_id)
        });
    }

    /// Returns the record of `stream` through which `peer_id` has a copy of each, or can learn that it exists.
    pub(super) fn find_announced_seq(
        &self,
        stream: &OwnStream,
        peer_id: DeviceId,
        history: &History,
    ) -> u64 {
        let skipped = self.skipped_copies.get(&(stream.sender, peer_id));
        let max_seq = skipped.map_or(u64::MAX, |seqs| {
            let watermarks = history.get_watermarks(stream.get_branch_id(), peer_id);
            watermarks.acknowledged.max(seqs.first_seq - 1)
        });
        stream.get_uploaded_seq(peer_id, history).min(max_seq)
    }
}
