//! One shard's changes since a checkpoint. A cell that is removed here never reaches a run.
//!
//! The cost of an update is its cache misses, so the layout is flat: one hash table of cells and one
//! of mailboxes. Nothing is sorted until a flush or a scan needs it.

use std::sync::{Arc, Mutex};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use prefetch_index::prefetch_index;
use sorrel_wire::{CELL_BYTES, CellId, MailboxId};

use super::flat_table::FlatTable;
use super::key_hasher::KeyHasher;
use super::marker::Marker;
use super::records::count_record_bytes;
use super::run::format::{BODY_BYTES, ENTRY_BYTES};
use crate::executor::lock_mutex;
use crate::{CellChange, CellKey, Record, Summary};

pub(super) type Body = Box<[u8; CELL_BYTES]>;

type EntryTable = FlatTable<CellKey, MemoryEntry>;
type MailboxTable = FlatTable<MailboxId, MailboxChanges>;
type RecordTable = FlatTable<MailboxId, Record>;

#[derive(Default)]
pub(super) struct Memtable {
    pub entries: EntryTable,
    pub mailboxes: MailboxTable,
    pub records: RecordTable,
    /// The records with a seal. Every append looks here, and the set is nearly always empty.
    pub sealed_ids: HashSet<MailboxId>,
    record_bytes: usize,
    /// Every append, including those of cells that have since been removed, and every removal of a
    /// cell from an older tier.
    links: Vec<ChangeLink>,
    /// The long lists of appends that a scan has read, so that its next page need not read them again.
    /// They are smaller than `links`. Only the store's owner locks it.
    sorted_lists: Mutex<HashMap<MailboxId, SortedList>>,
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
    /// The mailbox's newest append. The list may omit cells that were removed.
    newest_index: u32,
    /// Its newest removal of a cell from an older tier.
    newest_removal_index: u32,
}

/// An element of a mailbox's linked list of appends, or of removals.
struct ChangeLink {
    cell_id: CellId,
    previous_index: u32,
}

/// The sort keys of the list of [`ChangeLink`]s from `newest_index` on.
struct SortedList {
    newest_index: u32,
    keys: Arc<Vec<u128>>,
}

/// The sort keys of a mailbox's live cells and of some removed ones. A key may repeat.
pub(super) struct CellKeys {
    pub sorted: Option<Arc<Vec<u128>>>,
    /// The others: at most [`MAX_UNSORTED_KEYS`].
    pub unsorted: Vec<u128>,
    /// False if every key is of a live cell, and the memtable removes no cell of an older tier.
    pub has_removals: bool,
}

#[derive(Default)]
pub(super) struct MemoryEntry {
    /// If set, the cell is live, and `marker` has expired.
    pub body: Option<Body>,
    pub marker: Marker,
}

/// Changes one mailbox.
pub(super) struct MailboxEditor<'a> {
    pub changes: &'a mut MailboxChanges,
    mailbox_id: MailboxId,
    hasher: &'a KeyHasher,
    entries: &'a mut EntryTable,
    links: &'a mut Vec<ChangeLink>,
    body_count: &'a mut usize,
}

/// Ends a list of [`ChangeLink`]s.
const NO_INDEX: u32 = u32::MAX;

/// Each page of a scan reads up to this many [`ChangeLink`]s again.
const MAX_UNSORTED_KEYS: usize = 256;

/// Starts loading `body` into the cache.
pub(super) fn prefetch_body(body: &Body) {
    (0..CELL_BYTES)
        .step_by(64)
        .for_each(|offset| prefetch_index(body.as_slice(), offset));
}

/// Returns a cell ID as an integer with the same order, which compares faster.
pub(super) fn to_sort_key(cell_id: &CellId) -> u128 {
    u128::from_be_bytes(cell_id.0)
}

pub(super) fn to_cell_id(sort_key: u128) -> CellId {
    CellId(sort_key.to_be_bytes())
}

#[inline]
fn push_link(links: &mut Vec<ChangeLink>, newest_index: &mut u32, cell_id: CellId) {
    let previous_index = std::mem::replace(newest_index, links.len() as u32);
    links.push(ChangeLink {
        cell_id,
        previous_index,
    });
}

impl Memtable {
    /// Returns about the size of its run, without the directory.
    pub fn estimate_run_bytes(&self) -> u64 {
        let index_bytes = self.entries.get_entry_count() * ENTRY_BYTES;
        (self.body_count * BODY_BYTES + index_bytes + self.record_bytes) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.entries.get_entry_count() == 0 && self.records.get_entry_count() == 0
    }

    #[inline]
    pub fn get_footprint_bytes(&self) -> usize {
        self.body_count * CELL_BYTES
            + self.record_bytes
            + self.records.get_entry_count() * RecordTable::ENTRY_FOOTPRINT_BYTES
            + self.links.len() * size_of::<ChangeLink>()
            + self.entries.get_entry_count() * EntryTable::ENTRY_FOOTPRINT_BYTES
            + self.mailboxes.get_entry_count() * MailboxTable::ENTRY_FOOTPRINT_BYTES
    }

    #[inline]
    pub fn prefetch_mailbox(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) {
        self.mailboxes
            .prefetch_slot(hasher.hash_mailbox(mailbox_id));
    }

    #[inline]
    pub fn find_mailbox(
        &self,
        hasher: &KeyHasher,
        mailbox_id: &MailboxId,
    ) -> Option<&MailboxChanges> {
        self.mailboxes
            .find_value(hasher.hash_mailbox(mailbox_id), mailbox_id)
    }

    /// `changes` are those of `mailbox_id`.
    pub fn list_cell_keys(&self, mailbox_id: &MailboxId, changes: &MailboxChanges) -> CellKeys {
        let mut sorted_lists = lock_mutex(&self.sorted_lists);
        let sorted_index = sorted_lists.get(mailbox_id).map(|list| list.newest_index);
        let capacity = sorted_index.map_or(changes.cell_count as usize, |_| 0);
        let (mut unsorted, mut sorted) = (Vec::with_capacity(capacity), None);
        for (index, cell_id) in self.iterate_links(changes.newest_index) {
            // The links never reach `sorted_index` if the mailbox's list has since been emptied.
            if Some(index) == sorted_index {
                sorted = Some(sorted_lists[mailbox_id].keys.clone());
                break;
            }
            unsorted.push(to_sort_key(&cell_id));
        }
        if unsorted.len() > MAX_UNSORTED_KEYS {
            unsorted.sort_unstable();
            let mut keys = std::mem::take(&mut unsorted);
            if let Some(older_keys) = sorted {
                keys = older_keys.iter().copied().merge(keys).collect();
            }
            keys.shrink_to_fit();
            let list = SortedList {
                newest_index: changes.newest_index,
                keys: Arc::new(keys),
            };
            sorted = Some(list.keys.clone());
            sorted_lists.insert(*mailbox_id, list);
        }
        let key_count = sorted.as_ref().map_or(0, |keys| keys.len()) + unsorted.len();
        CellKeys {
            sorted,
            unsorted,
            has_removals: key_count > changes.cell_count as usize
                || changes.newest_removal_index != NO_INDEX,
        }
    }

    /// Returns a mailbox's appends and its removals of older cells, newest first.
    pub fn iterate_cell_changes(
        &self,
        changes: &MailboxChanges,
    ) -> impl Iterator<Item = CellChange> {
        let iterate_list = |newest_index, was_live| {
            (self.iterate_links(newest_index))
                .map(move |(index, cell_id)| (index, CellChange { cell_id, was_live }))
        };
        let removals = iterate_list(changes.newest_removal_index, true);
        iterate_list(changes.newest_index, false)
            .merge_by(removals, |append, removal| append.0 > removal.0)
            .map(|(_, change)| change)
    }

    fn iterate_links(&self, newest_index: u32) -> impl Iterator<Item = (u32, CellId)> {
        let get_link = |index: u32| Some((index, self.links.get(index as usize)?));
        std::iter::successors(get_link(newest_index), move |(_, link)| {
            get_link(link.previous_index)
        })
        .map(|(index, link)| (index, link.cell_id))
    }

    /// `get_summary` supplies the summary of a mailbox that has no changes yet.
    pub fn edit_mailbox<'a>(
        &'a mut self,
        hasher: &'a KeyHasher,
        mailbox_id: MailboxId,
        get_summary: impl FnOnce() -> Summary,
    ) -> MailboxEditor<'a> {
        let create_changes = || MailboxChanges {
            summary: get_summary(),
            cell_count: 0,
            newest_index: NO_INDEX,
            newest_removal_index: NO_INDEX,
        };
        let hash_mailbox = |mailbox_id: &MailboxId| hasher.hash_mailbox(mailbox_id);
        MailboxEditor {
            changes: self.mailboxes.find_or_insert(
                hash_mailbox(&mailbox_id),
                mailbox_id,
                create_changes,
                hash_mailbox,
            ),
            mailbox_id,
            hasher,
            entries: &mut self.entries,
            links: &mut self.links,
            body_count: &mut self.body_count,
        }
    }

    pub fn find_record(&self, hasher: &KeyHasher, mailbox_id: &MailboxId) -> Option<&Record> {
        (self.records).find_value(hasher.hash_mailbox(mailbox_id), mailbox_id)
    }

    pub fn insert_record(&mut self, hasher: &KeyHasher, mailbox_id: MailboxId, record: Record) {
        if record.is_sealed {
            self.sealed_ids.insert(mailbox_id);
        }
        let create_record = || {
            self.record_bytes += count_record_bytes(&Record::default()) as usize;
            Record::default()
        };
        let hash_key = |mailbox_id: &MailboxId| hasher.hash_mailbox(mailbox_id);
        let stored_record = (self.records).find_or_insert(
            hash_key(&mailbox_id),
            mailbox_id,
            create_record,
            hash_key,
        );
        self.record_bytes += record.value.len();
        self.record_bytes -= std::mem::replace(stored_record, record).value.len();
    }

    /// Applies the changes of `newer`, which follow this memtable's and no deletion. `get_summary` supplies the
    /// summary of a mailbox before both.
    pub fn absorb_changes(
        &mut self,
        hasher: &KeyHasher,
        newer: &Self,
        get_summary: impl Fn(&MailboxId) -> Summary,
    ) {
        for (key, MemoryEntry { body, marker }) in newer.entries.iterate_entries() {
            let mailbox_id = key.mailbox_id;
            let mut editor = self.edit_mailbox(hasher, mailbox_id, || get_summary(&mailbox_id));
            if marker.is_shadowing || body.is_none() {
                editor.insert_marker(key.cell_id, marker.generation, marker.is_shadowing);
            }
            if let Some(body) = body {
                editor.insert_cell(key.cell_id, body.clone());
            }
        }
        for (mailbox_id, changes) in newer.mailboxes.iterate_entries() {
            let merged = self.find_mailbox(hasher, mailbox_id);
            assert_eq!(merged.map(|merged| merged.summary), Some(changes.summary));
        }
        for (mailbox_id, record) in newer.records.iterate_entries() {
            self.insert_record(hasher, *mailbox_id, record.clone());
        }
    }

    /// Empties the memtable for reuse and moves its bodies to `spare_bodies`. It keeps the capacity
    /// that it needed, because fresh pages cost more than everything else that an append does.
    pub fn clear_for_reuse(&mut self, spare_bodies: &mut Vec<Body>) {
        self.entries
            .drain_values(|entry| spare_bodies.extend(entry.body));
        self.mailboxes.drain_values(drop);
        self.links.shrink_to(2 * self.links.len());
        self.links.clear();
        self.sorted_lists = Mutex::default();
        self.records.drain_values(drop);
        self.sealed_ids = HashSet::default();
        self.record_bytes = 0;
        self.body_count = 0;
        self.is_after_deletion = false;
    }
}

impl MailboxEditor<'_> {
    /// Stores a cell that is absent.
    pub fn insert_cell(&mut self, cell_id: CellId, body: Body) {
        let (entry, summary) = self.find_or_insert_entry(cell_id);
        entry.body = Some(body);
        self.changes.summary += summary;
        self.changes.cell_count += 1;
        *self.body_count += 1;
        push_link(self.links, &mut self.changes.newest_index, cell_id);
    }

    /// Returns the cell's body, if this memtable held it.
    pub fn insert_marker(
        &mut self,
        cell_id: CellId,
        generation: u32,
        was_live: bool,
    ) -> Option<Body> {
        let (entry, summary) = self.find_or_insert_entry(cell_id);
        let body = entry.body.take();
        entry.marker.generation = generation;
        entry.marker.is_shadowing |= was_live && body.is_none();
        if was_live {
            self.changes.summary -= summary;
        }
        if body.is_some() {
            *self.body_count -= 1;
            self.changes.cell_count -= 1;
            if self.changes.cell_count == 0 {
                self.changes.newest_index = NO_INDEX;
            }
        } else if was_live {
            push_link(self.links, &mut self.changes.newest_removal_index, cell_id);
        }
        body
    }

    /// Returns the cell's summary too.
    #[inline]
    fn find_or_insert_entry(&mut self, cell_id: CellId) -> (&mut MemoryEntry, Summary) {
        let key = CellKey {
            mailbox_id: self.mailbox_id,
            cell_id,
        };
        let hash_key = |key: &CellKey| self.hasher.hash_cell(&key.mailbox_id, &key.cell_id);
        let hash = hash_key(&key);
        (
            self.entries
                .find_or_insert(hash, key, MemoryEntry::default, hash_key),
            self.hasher.summarize_cell(&self.mailbox_id, &cell_id),
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;
    use crate::DigestKey;

    #[test]
    fn later_pages_read_only_the_newest_links_of_a_long_list() {
        let hasher = KeyHasher::generate(DigestKey([1; 16]), &mut ChaCha20Rng::seed_from_u64(1));
        let (mut memtable, mailbox_id) = (Memtable::default(), MailboxId([1; 16]));
        let mut keys = (0..u128::MAX).rev();
        let mut append_and_list = |cell_count| {
            let mut editor = memtable.edit_mailbox(&hasher, mailbox_id, Summary::default);
            for key in keys.by_ref().take(cell_count) {
                editor.insert_cell(to_cell_id(key), Box::new([0; CELL_BYTES]));
            }
            let changes = *editor.changes;
            let CellKeys {
                sorted, unsorted, ..
            } = memtable.list_cell_keys(&mailbox_id, &changes);
            let sorted = sorted.unwrap_or_default();
            assert!(sorted.is_sorted());
            (sorted.len(), unsorted.len())
        };
        assert_eq!(append_and_list(200), (0, 200));
        assert_eq!(append_and_list(800), (1000, 0));
        assert_eq!(append_and_list(200), (1000, 200));
        assert_eq!(append_and_list(200), (1400, 0));
    }
}
