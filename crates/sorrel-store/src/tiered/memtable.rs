//! One shard's changes since a checkpoint. A cell that is removed here never reaches a run.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use sorrel_wire::{CELL_BYTES, CellBody, CellId, MailboxId};

use super::marker::Marker;
use crate::Summary;

/// Heap use of one cell, marker and mailbox, with B-tree nodes half full.
const CELL_FOOTPRINT_BYTES: usize = CELL_BYTES + 128;
const MARKER_FOOTPRINT_BYTES: usize = 56;
const MAILBOX_FOOTPRINT_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Memtable {
    pub mailboxes: HashMap<MailboxId, MailboxChanges>,
    /// The shard was deleted before these changes, so older memtables and runs are void.
    pub is_after_deletion: bool,
    pub footprint_bytes: usize,
}

/// Keys are cell IDs as big-endian integers, which compare faster than arrays.
#[derive(Default)]
pub(super) struct MailboxChanges {
    /// Summary of the whole mailbox, in all tiers, after these changes.
    pub summary: Summary,
    /// A cell overrides a marker with the same key, which had expired when the cell was appended.
    pub cells: BTreeMap<u128, CellBody>,
    pub markers: BTreeMap<u128, Marker>,
}

/// Changes one mailbox and keeps the memtable's footprint current.
pub(super) struct MailboxEditor<'a> {
    pub changes: &'a mut MailboxChanges,
    footprint_bytes: &'a mut usize,
}

pub(super) fn to_sort_key(cell_id: &CellId) -> u128 {
    u128::from_be_bytes(cell_id.0)
}

pub(super) fn to_cell_id(sort_key: u128) -> CellId {
    CellId(sort_key.to_be_bytes())
}

impl Memtable {
    /// `get_summary` supplies the summary of a mailbox that has no changes yet.
    pub fn edit_mailbox(
        &mut self,
        mailbox_id: MailboxId,
        get_summary: impl FnOnce() -> Summary,
    ) -> MailboxEditor<'_> {
        let changes = self.mailboxes.entry(mailbox_id).or_insert_with(|| {
            self.footprint_bytes += MAILBOX_FOOTPRINT_BYTES;
            MailboxChanges {
                summary: get_summary(),
                ..MailboxChanges::default()
            }
        });
        MailboxEditor {
            changes,
            footprint_bytes: &mut self.footprint_bytes,
        }
    }
}

impl MailboxEditor<'_> {
    /// Copies `body`, because a slice of a network buffer would keep the whole buffer allocated.
    pub fn insert_cell(&mut self, cell_id: &CellId, body: &[u8]) {
        let body = Bytes::copy_from_slice(body)
            .try_into()
            .expect("body has CELL_BYTES");
        self.changes.cells.insert(to_sort_key(cell_id), body);
        *self.footprint_bytes += CELL_FOOTPRINT_BYTES;
    }

    pub fn insert_marker(&mut self, cell_id: &CellId, generation: u32, was_live: bool) {
        let key = to_sort_key(cell_id);
        let was_here = self.changes.cells.remove(&key).is_some();
        if was_here {
            *self.footprint_bytes -= CELL_FOOTPRINT_BYTES;
        }
        let marker = self.changes.markers.entry(key).or_insert_with(|| {
            *self.footprint_bytes += MARKER_FOOTPRINT_BYTES;
            Marker {
                generation,
                is_shadowing: false,
            }
        });
        marker.generation = generation;
        marker.is_shadowing |= was_live && !was_here;
    }
}
