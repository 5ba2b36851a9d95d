//! What damage has taken from this node: single cells, ranges of mailboxes, and for the time of their
//! repair, whole shards.
//!
//! The node may have voted for what it lacks. Until it has that again, or has pulled from every node
//! that may have it, it does not count toward a majority read that covers the mailbox.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_store::{
    CellKey, EntryState, LostCell, LostData, LostRange, MailboxRange, ReadMode, ShardId, Store,
    StoreError, Update,
};
use sorrel_wire::{CellId, MailboxId};

use super::Context;
use crate::node::metadata::{load_value, save_value};

const MISSING_KEY: &str = "relay/discarded";

/// Further cells are recorded as one lost range per shard.
const MAX_MISSING_COUNT: usize = 1024;

pub struct CorruptCells {
    pub(in crate::node) missing: BTreeSet<CellKey>,
    /// A copy of the store's [`LostData::ranges`].
    lost_ranges: Vec<LostRange>,
    /// The shards that the store is repairing.
    pub isolated_shards: BTreeSet<ShardId>,
    /// Per shard, the last discard or repair. Only later pulls prove anything.
    changed_at: BTreeMap<ShardId, Duration>,
    /// Mailboxes whose subscriptions have not been told of a discard yet.
    unreported: BTreeSet<MailboxId>,
}

impl CorruptCells {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(Self {
            missing: load_value(store, MISSING_KEY)?.unwrap_or_default(),
            lost_ranges: LostData::load(store)?.ranges,
            isolated_shards: BTreeSet::new(),
            changed_at: BTreeMap::new(),
            unreported: BTreeSet::new(),
        })
    }

    /// Returns whether anything in `range` may be missing.
    pub fn is_incomplete(&self, range: MailboxRange) -> bool {
        let first = CellKey {
            mailbox_id: range.first,
            cell_id: CellId([0; 16]),
        };
        let next = self.missing.range(first..).next();
        next.is_some_and(|key| range.contains(&key.mailbox_id)) || self.overlaps_lost_range(range)
    }

    /// Returns whether a mailbox in `range` may lack its seal, its tokens or its slot's promise.
    #[inline]
    pub fn overlaps_lost_range(&self, range: MailboxRange) -> bool {
        let mut ranges = self.lost_ranges.iter().map(|lost| lost.range);
        ranges.any(|lost| lost.first <= range.last && range.first <= lost.last)
    }

    /// Returns the missing cells' keys, and the candidate keys of the lost ranges.
    pub fn list_missing_keys(&self) -> BTreeSet<CellKey> {
        let cells = (self.lost_ranges.iter()).flat_map(|lost| lost.cells.iter().flatten());
        let keys = cells.flat_map(|cell| &cell.candidate_keys);
        keys.chain(&self.missing).copied().collect()
    }

    /// Returns the mailbox of each missing cell, and the lost ranges.
    pub fn list_incomplete_ranges(&self) -> impl Iterator<Item = MailboxRange> {
        let mailboxes = (self.missing.iter()).map(|key| MailboxRange::from_mailbox(key.mailbox_id));
        mailboxes.chain(self.lost_ranges.iter().map(|lost| lost.range))
    }

    pub fn get_change_time(&self, shard: ShardId) -> Duration {
        self.changed_at.get(&shard).copied().unwrap_or_default()
    }

    pub fn pop_unreported_mailbox(&mut self) -> Option<MailboxId> {
        self.unreported.pop_first()
    }

    /// Forgets the cells that an applied `update` has restored or removed.
    pub fn record_update(
        &mut self,
        store: &mut dyn Store,
        update: Update<'_>,
    ) -> Result<(), StoreError> {
        if self.missing.is_empty()
            || !self.is_incomplete(MailboxRange::from_mailbox(update.mailbox_id))
        {
            return Ok(());
        }
        self.forget_cells(store, |key| {
            key.mailbox_id == update.mailbox_id
                && (update.remove.contains(&key.cell_id)
                    || update.append.iter().any(|cell| cell.id == key.cell_id))
        })
    }

    fn forget_cells(
        &mut self,
        store: &mut dyn Store,
        is_forgotten: impl Fn(&CellKey) -> bool,
    ) -> Result<(), StoreError> {
        if self.missing.extract_if(.., is_forgotten).count() > 0 {
            save_value(store, MISSING_KEY, &self.missing)?;
        }
        Ok(())
    }
}

impl Context {
    /// Drops cells that failed their checksum. The digests then differ, so a pull refetches them.
    pub fn discard_cells(
        &mut self,
        mailbox_id: MailboxId,
        cell_ids: &[CellId],
    ) -> Result<(), StoreError> {
        let keys = cell_ids.iter().map(|&cell_id| CellKey {
            mailbox_id,
            cell_id,
        });
        self.discard_keys(keys.collect())
    }

    /// The same for any mailboxes. It logs the set of missing cells once per call.
    pub fn discard_keys(&mut self, mut keys: Vec<CellKey>) -> Result<(), StoreError> {
        // After an import or a repair, the next read or scrub finds them again.
        keys.retain(|key| !self.is_suspended(self.get_shard(&key.mailbox_id)));
        if keys.is_empty() {
            return Ok(());
        }
        self.counters.corrupt_cells += keys.len() as u64;
        for key in &keys {
            self.corrupt_cells.unreported.insert(key.mailbox_id);
            let shard = self.get_shard(&key.mailbox_id);
            self.corrupt_cells.changed_at.insert(shard, self.now);
        }
        if self.corrupt_cells.missing.len() + keys.len() > MAX_MISSING_COUNT {
            self.add_lost_ranges(&keys)?;
        } else {
            self.corrupt_cells.missing.extend(&keys);
            save_value(&mut self.store, MISSING_KEY, &self.corrupt_cells.missing)?;
        }
        // The record precedes the discards in the log, so no crash keeps one without it.
        for key in keys {
            self.store.discard_cell(&key)?;
        }
        Ok(())
    }

    /// Records one range per shard that covers `keys`, which are still live.
    fn add_lost_ranges(&mut self, keys: &[CellKey]) -> Result<(), StoreError> {
        let mut shard_ranges = BTreeMap::new();
        for &CellKey { mailbox_id, .. } in keys {
            let entry = shard_ranges.entry(self.get_shard(&mailbox_id));
            let range = entry.or_insert(MailboxRange::from_mailbox(mailbox_id));
            (range.first, range.last) = (range.first.min(mailbox_id), range.last.max(mailbox_id));
        }
        let lost_ranges = shard_ranges.into_values().map(|range| LostRange {
            range,
            expected_summary: Some(self.store.summarize_range(range)),
            cells: None,
        });
        let lost_ranges: Vec<_> = lost_ranges.collect();
        self.update_lost_ranges(|ranges| ranges.extend(lost_ranges))
    }

    /// Lets the node use `shard` again, apart from the ranges that its repair has lost.
    pub fn end_isolation(&mut self, shard: ShardId) -> Result<(), StoreError> {
        self.corrupt_cells.isolated_shards.remove(&shard);
        self.corrupt_cells.changed_at.insert(shard, self.now);
        self.update_lost_ranges(|_| {})
    }

    /// Returns the shards with a missing cell or a lost range.
    pub fn list_incomplete_shards(&self) -> BTreeSet<ShardId> {
        let ranges = self.corrupt_cells.list_incomplete_ranges();
        ranges.map(|range| self.get_shard(&range.first)).collect()
    }

    /// Forgets what `shard` lacks, because it has been fetched or exists nowhere.
    pub fn forget_losses(&mut self, shard: ShardId) -> Result<(), StoreError> {
        let range = self.map.get_layout().get_range(shard);
        (self.corrupt_cells)
            .forget_cells(&mut self.store, |key| range.contains(&key.mailbox_id))?;
        self.update_lost_ranges(|ranges| ranges.retain(|lost| !range.contains(&lost.range.first)))
    }

    /// Forgets the lost ranges that have their previous cells again.
    pub fn forget_restored_ranges(&mut self) -> Result<(), StoreError> {
        let restored = self.corrupt_cells.lost_ranges.iter().filter(|lost| {
            !self.is_suspended(self.get_shard(&lost.range.first))
                && lost.expected_summary == Some(self.store.summarize_range(lost.range))
        });
        self.forget_ranges(restored.cloned().collect())
    }

    /// Forgets the lost ranges of `shard` that have each lost cell or its tombstone, whatever else has
    /// changed in them. It may block on the disk.
    pub fn forget_refetched_ranges(&mut self, shard: ShardId) -> Result<(), StoreError> {
        let (shard_range, mut restored) = (self.map.get_layout().get_range(shard), Vec::new());
        for lost in &self.corrupt_cells.lost_ranges {
            if let Some(cells) = &lost.cells
                && shard_range.contains(&lost.range.first)
            {
                self.store.set_read_mode(ReadMode::Blocking);
                let result = has_all_entries(&mut self.store, cells);
                self.store.set_read_mode(ReadMode::CachedOnly);
                restored.extend(result?.then(|| lost.clone()));
            }
        }
        self.forget_ranges(restored)
    }

    fn forget_ranges(&mut self, restored: Vec<LostRange>) -> Result<(), StoreError> {
        if !restored.is_empty() {
            self.update_lost_ranges(|ranges| ranges.retain(|lost| !restored.contains(lost)))?;
        }
        Ok(())
    }

    fn update_lost_ranges(
        &mut self,
        update: impl FnOnce(&mut Vec<LostRange>),
    ) -> Result<(), StoreError> {
        let previous = LostData::load(&self.store)?;
        let mut lost_data = previous.clone();
        update(&mut lost_data.ranges);
        if lost_data != previous {
            lost_data.save(&mut self.store)?;
        }
        self.corrupt_cells.lost_ranges = lost_data.ranges;
        Ok(())
    }
}

fn has_all_entries(store: &mut dyn Store, cells: &[LostCell]) -> Result<bool, StoreError> {
    for cell in cells {
        let mut has_entry = false;
        for key in &cell.candidate_keys {
            has_entry |= store.get_state(&key.mailbox_id, &key.cell_id)? != EntryState::Absent;
        }
        if !has_entry {
            return Ok(false);
        }
    }
    Ok(true)
}
