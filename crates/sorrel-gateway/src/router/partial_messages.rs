//! Bounds the memory of the connections that hold an incomplete message, or shared bodies for a later one.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use sorrel_net::device::CloseReason;
use sorrel_wire::frame::MAX_MESSAGE_BYTES;

use super::{ConnectionId, Router};

/// The most that one socket holds: a frame, and the earlier fragments of its message. The bytes
/// received do not tell, because a header reserves the frame's length and buffers keep their capacity.
const SOCKET_BUFFER_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The connections with such a socket, and since when. They count until they are removed.
pub(super) type PartialMessages = HashMap<ConnectionId, Instant, foldhash::fast::FixedState>;

impl Router {
    /// Records whether the socket of connection `id` holds input that completes no message.
    pub fn set_partial_message(&mut self, id: ConnectionId, is_partial: bool, now: Instant) {
        self.connections.get_mut(id).has_partial_message = is_partial;
        self.update_partial_message(id, now);
    }

    pub(super) fn update_partial_message(&mut self, id: ConnectionId, now: Instant) {
        let connection = self.connections.get_mut(id);
        if !connection.has_partial_message && !connection.has_retained_input() {
            if !self.partial_messages.is_empty() {
                self.partial_messages.remove(&id);
            }
        } else if let Entry::Vacant(entry) = self.partial_messages.entry(id) {
            entry.insert(now);
            if self.partial_messages.len() > self.get_max_partial_count() {
                self.evict_partial_messages();
            }
        }
    }

    pub(super) fn get_input_bytes(&self) -> usize {
        self.partial_messages.len() * SOCKET_BUFFER_BYTES
    }

    /// Returns whether connection `id` must let the evicted ones close before it reads.
    pub(super) fn is_input_blocked(&self, id: ConnectionId) -> bool {
        self.partial_messages.len() > self.get_max_partial_count()
            && !self.partial_messages.contains_key(&id)
    }

    fn get_max_partial_count(&self) -> usize {
        (self.limits.worker_input_bytes.as_u64() as usize / SOCKET_BUFFER_BYTES).max(1)
    }

    /// Closes connections until an eighth of the limit is free: first those of the addresses with the most, oldest first.
    fn evict_partial_messages(&mut self) {
        let mut entries = Vec::from_iter(self.partial_messages.iter());
        entries.sort_unstable_by_key(|(_, started_at)| Reverse(**started_at));
        let mut address_counts = HashMap::new();
        let mut ranked_ids = Vec::new();
        for (id, _) in entries {
            let address_id = self.connections.get_mut(*id).budget.get_address_id();
            let count: &mut usize = address_counts.entry(address_id).or_default();
            *count += 1;
            ranked_ids.push((*count, *id));
        }
        ranked_ids.sort_by_key(|(rank, _)| *rank);
        let evicted_count = ranked_ids.len() - self.get_max_partial_count() * 7 / 8;
        for (_, id) in ranked_ids.into_iter().rev().take(evicted_count) {
            self.metrics.evicted_partial_messages.inc();
            self.connections.close(id, CloseReason::Idle);
        }
    }
}
