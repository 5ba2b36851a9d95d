//! One shard's changes since a checkpoint. A cell that is removed here never reaches a run.
//!
//! The cost of an update is its cache misses, so the layout is flat: one hash table of cells and one
//! of mailboxes. Nothing is sorted until a flush or a scan needs it.

use hashbrown::{HashMap, HashTable};
use sorrel_wire::{CELL_BYTES, CellId, MailboxId};

use super::marker::Marker;
use crate::{DigestKey, Summary};

/// Memory of one entry and of one mailbox, with the tables half full.
const ENTRY_FOOTPRINT_BYTES: usize = 2 * (size_of::<MemoryEntry>() + size_of::<u32>());
const MAILBOX_FOOTPRINT_BYTES: usize = 2 * size_of::<(MailboxId, MailboxChanges)>();

pub(super) type Body = Box<[u8; CELL_BYTES]>;

#[derive(Default)]
pub(super) struct Memtable {
    pub mailboxes: HashMap<MailboxId, MailboxChanges>,
    pub entries: Vec<MemoryEntry>,
    /// Indexes into `entries`, by [`HashedKey::hash`].
    entry_indexes: HashTable<u32>,
    body_count: usize,
    /// The shard was deleted before these changes, so older memtables and runs are void.
    pub is_after_deletion: bool,
}

#[derive(Clone, Copy)]
pub(super) struct MailboxChanges {
    /// Summary of the whole mailbox, in all tiers, after these changes.
    pub summary: Summary,
    /// The mailbox's live cells in this memtable.
    pub cell_count: u32,
    /// The newest of the mailbox's entries, which form a linked list.
    newest_index: u32,
}

/// A cell's key and its keyed hash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct HashedKey {
    pub hash: u64,
    pub mailbox_id: MailboxId,
    pub cell_id: CellId,
}

pub(super) struct MemoryEntry {
    pub key: HashedKey,
    /// If set, the cell is live, and `marker` has expired.
    pub body: Option<Body>,
    pub marker: Marker,
    previous_index: u32,
}

/// Changes one mailbox.
pub(super) struct MailboxEditor<'a> {
    pub changes: &'a mut MailboxChanges,
    entries: &'a mut Vec<MemoryEntry>,
    entry_indexes: &'a mut HashTable<u32>,
    body_count: &'a mut usize,
}

pub(super) fn to_sort_key(cell_id: &CellId) -> u128 {
    u128::from_be_bytes(cell_id.0)
}

pub(super) fn to_cell_id(sort_key: u128) -> CellId {
    CellId(sort_key.to_be_bytes())
}

impl HashedKey {
    pub fn new(digest_key: &DigestKey, mailbox_id: MailboxId, cell_id: CellId) -> Self {
        Self {
            hash: digest_key.hash_cell(&mailbox_id, &cell_id),
            mailbox_id,
            cell_id,
        }
    }
}

impl Memtable {
    pub fn get_footprint_bytes(&self) -> usize {
        self.body_count * CELL_BYTES
            + self.entries.len() * ENTRY_FOOTPRINT_BYTES
            + self.mailboxes.len() * MAILBOX_FOOTPRINT_BYTES
    }

    #[inline]
    pub fn find_entry(&self, key: &HashedKey) -> Option<&MemoryEntry> {
        let index = self
            .entry_indexes
            .find(key.hash, |index| self.entries[*index as usize].key == *key)?;
        Some(&self.entries[*index as usize])
    }

    /// Returns the sort keys of a mailbox's live cells, in no order.
    pub fn iterate_cell_keys(&self, changes: &MailboxChanges) -> impl Iterator<Item = u128> {
        let get_entry = |index: u32| self.entries.get(index as usize);
        std::iter::successors(get_entry(changes.newest_index), move |entry| {
            get_entry(entry.previous_index)
        })
        .filter(|entry| entry.body.is_some())
        .take(changes.cell_count as usize)
        .map(|entry| to_sort_key(&entry.key.cell_id))
    }

    /// `get_summary` supplies the summary of a mailbox that has no changes yet.
    pub fn edit_mailbox(
        &mut self,
        mailbox_id: MailboxId,
        get_summary: impl FnOnce() -> Summary,
    ) -> MailboxEditor<'_> {
        let create_changes = || MailboxChanges {
            summary: get_summary(),
            cell_count: 0,
            newest_index: u32::MAX,
        };
        MailboxEditor {
            changes: self
                .mailboxes
                .entry(mailbox_id)
                .or_insert_with(create_changes),
            entries: &mut self.entries,
            entry_indexes: &mut self.entry_indexes,
            body_count: &mut self.body_count,
        }
    }

    /// Empties the memtable for reuse and moves its bodies to `spare_bodies`. It keeps the capacity
    /// that it needed, because fresh pages cost more than everything else that an append does.
    pub fn clear_for_reuse(&mut self, spare_bodies: &mut Vec<Body>) {
        let (entry_count, mailbox_count) = (self.entries.len(), self.mailboxes.len());
        spare_bodies.extend(self.entries.drain(..).filter_map(|entry| entry.body));
        self.entries.shrink_to(2 * entry_count);
        self.entry_indexes.clear();
        self.entry_indexes
            .shrink_to(2 * entry_count, |_| unreachable!("the table is empty"));
        self.mailboxes.clear();
        self.mailboxes.shrink_to(2 * mailbox_count);
        self.body_count = 0;
        self.is_after_deletion = false;
    }
}

impl MailboxEditor<'_> {
    /// Stores a cell that is absent.
    pub fn insert_cell(&mut self, key: HashedKey, body: Body) {
        self.find_or_insert_entry(key).body = Some(body);
        self.changes.summary += Summary::from_hash(key.hash);
        self.changes.cell_count += 1;
        *self.body_count += 1;
    }

    /// Returns the cell's body, if this memtable held it.
    pub fn insert_marker(
        &mut self,
        key: HashedKey,
        generation: u32,
        was_live: bool,
    ) -> Option<Body> {
        let entry = self.find_or_insert_entry(key);
        let body = entry.body.take();
        entry.marker.generation = generation;
        entry.marker.is_shadowing |= was_live && body.is_none();
        if was_live {
            self.changes.summary -= Summary::from_hash(key.hash);
        }
        self.changes.cell_count -= u32::from(body.is_some());
        *self.body_count -= usize::from(body.is_some());
        body
    }

    fn find_or_insert_entry(&mut self, key: HashedKey) -> &mut MemoryEntry {
        let entries = &*self.entries;
        let new_index = entries.len() as u32;
        let slot = self.entry_indexes.entry(
            key.hash,
            |index| entries[*index as usize].key == key,
            |index| entries[*index as usize].key.hash,
        );
        let index = *slot.or_insert(new_index).get();
        if index == new_index {
            let previous_index = std::mem::replace(&mut self.changes.newest_index, index);
            self.entries.push(MemoryEntry {
                key,
                body: None,
                marker: Marker::default(),
                previous_index,
            });
        }
        &mut self.entries[index as usize]
    }
}
