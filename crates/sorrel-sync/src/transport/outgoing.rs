//! One message for one recipient, as the cells that carry it.

use std::ops::Range;

use bytes::Bytes;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::{Cell, CellId, ReleaseKey};

use crate::base::identity::Secret;
use crate::message::envelope::{
    CellSealer, FRAGMENT_BYTES, FragmentHeader, MessageKind, SharedRun,
};
use crate::message::read_first_salt;
use crate::transport::session::Address;

/// Most cells of a message that the relay pushes before those of larger ones: a blob of 24 KB.
pub(crate) const MAX_PRIORITY_CELLS: usize = 26;

/// A message that is ready to be sealed.
pub(crate) struct OutgoingMessage {
    kind: MessageKind,
    pub keys: MessageKeys,
    /// An encoded report for the padding of the last cell, or nothing.
    pub report: Bytes,
    /// The message, in segments, so that all recipients share one buffer of a large blob.
    segments: Vec<Bytes>,
}

/// What it takes to probe or release a message's cells.
///
/// The secret also determines the message ID, so one secret is never used for two messages to the
/// same recipient, and an upload that is repeated or resumed produces the same cell IDs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MessageKeys {
    secret: Secret,
    pub cell_count: usize,
}

impl OutgoingMessage {
    pub fn new(kind: MessageKind, secret: Secret, segments: Vec<Bytes>) -> Self {
        Self {
            kind,
            keys: MessageKeys::new(secret, segments.iter().map(Bytes::len).sum()),
            report: Bytes::new(),
            segments,
        }
    }

    /// Returns the room for a report in the last cell.
    pub fn count_padding_bytes(&self) -> usize {
        self.keys.cell_count * FRAGMENT_BYTES - self.segments.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn seal_cell(
        &self,
        index: usize,
        address: &Address,
        sealer: &CellSealer,
        rng: &mut impl CryptoRng,
    ) -> Cell {
        let header = self.build_header(index);
        let is_last = index + 1 == self.keys.cell_count;
        let report = if is_last { &self.report[..] } else { &[] };
        let id = self.keys.derive_cell_id(index, address);
        sealer.seal(id, header, &self.slice_fragment(index), report, rng)
    }

    /// Returns the fragments that are full, and equal for all recipients. The record batch has custody
    /// shares, and the last fragment has the report. Only an original has several recipients.
    pub fn get_shareable_indexes(&self) -> Range<usize> {
        if self.kind != MessageKind::Original {
            return 0..0;
        }
        self.segments[0].len().div_ceil(FRAGMENT_BYTES)..self.keys.cell_count.saturating_sub(1)
    }

    pub fn encrypt_run(&self, indexes: Range<usize>, rng: &mut impl CryptoRng) -> SharedRun {
        let header = self.build_header(indexes.start);
        let slices = Vec::from_iter(indexes.flat_map(|index| self.slice_fragment(index)));
        let salt = read_first_salt(&self.segments[0]).unwrap_or_default();
        SharedRun::encrypt_fragments(header, &salt, &slices.concat(), rng)
    }

    fn build_header(&self, index: usize) -> FragmentHeader {
        FragmentHeader {
            kind: self.kind,
            message_id: u64::from_be_bytes(derive_bytes("message id 2", &[&self.keys.secret.0])),
            index: index as u16,
            count: self.keys.cell_count as u16,
        }
    }

    fn slice_fragment(&self, index: usize) -> Vec<&[u8]> {
        let (mut skip_bytes, mut room_bytes) = (index * FRAGMENT_BYTES, FRAGMENT_BYTES);
        let mut slices = Vec::new();
        for segment in &self.segments {
            let start = skip_bytes.min(segment.len());
            let length = room_bytes.min(segment.len() - start);
            if length > 0 {
                slices.push(&segment[start..][..length]);
            }
            skip_bytes -= start;
            room_bytes -= length;
        }
        slices
    }
}

impl MessageKeys {
    pub fn new(secret: Secret, message_bytes: usize) -> Self {
        Self {
            secret,
            cell_count: message_bytes.div_ceil(FRAGMENT_BYTES),
        }
    }

    pub fn has_priority(&self) -> bool {
        self.cell_count <= MAX_PRIORITY_CELLS
    }

    pub fn derive_cell_id(&self, index: usize, address: &Address) -> CellId {
        self.derive_keys(index, address).1
    }

    pub fn iterate_release_keys(&self, address: &Address) -> impl Iterator<Item = ReleaseKey> {
        (0..self.cell_count).map(|index| self.derive_keys(index, address).0)
    }

    /// Takes the first candidate whose cell ID has the message's priority: the second, on average.
    fn derive_keys(&self, index: usize, address: &Address) -> (ReleaseKey, CellId) {
        let mut input = [0; 56];
        input[..32].copy_from_slice(&self.secret.0);
        input[32..48].copy_from_slice(&address.mailbox_id.0);
        input[48..52].copy_from_slice(&(index as u32).to_be_bytes());
        let mut candidates = (0..u32::MAX).map(|attempt| {
            input[52..].copy_from_slice(&attempt.to_be_bytes());
            let key = ReleaseKey(derive_bytes("release key 2", &[&input]));
            (key, key.derive_cell_id(&address.mailbox_id))
        });
        candidates
            .find(|(_, cell_id)| address.write_key.has_priority(cell_id) == self.has_priority())
            .expect("half of all candidates match")
    }
}
