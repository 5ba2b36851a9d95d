//! The interface of a node's cell set.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sorrel_wire::{Cell, CellId, MailboxId};

use crate::{
    Applied, Digest, DigestKey, ExportId, ImportState, MailboxRange, Prefetch, PrefetchClass,
    PrefetchId, ReadMode, Record, ShardId, ShardLayout, ShardPage, StoreError, Summary, Update,
};

/// [`Store::scan_cell_ids`] may visit this many entries, whatever its limit.
pub const MIN_SCAN_ENTRIES: usize = 2048;

/// One node's cells, tombstones, records and metadata.
///
/// A mutation is visible to reads at once and returns a [`LogPosition`]. It survives a crash once
/// [`Self::poll_durable_position`] reaches that position. A crash loses a suffix of the mutations,
/// never one in the middle. No method waits for a disk write, and in [`ReadMode::CachedOnly`] none
/// waits for a disk read either, except to confirm or discard a damaged cell that was just read.
///
/// One thread owns the store and calls, in a loop: mutations and reads; [`Self::request_sync`] if
/// someone waits for a position; [`Self::poll_durable_position`] whenever the [`Notifier`] has
/// fired; and [`Self::run_maintenance`] about every 100 ms.
pub trait Store: Send {
    /// Applies `update` atomically.
    fn apply_update(&mut self, update: Update<'_>) -> Result<Applied, StoreError>;

    /// Returns whether a bulk copy may add cells to `shard` now without delaying commits, or taking
    /// the buffers that other updates need. During an import, whether it has room for a page.
    fn has_bulk_capacity(&self, shard: ShardId) -> bool;

    /// Starts reading a page of about `max_bytes` of one shard, from `first_key` on. The caller
    /// bounds the number in progress.
    fn start_export(&mut self, first_key: CellKey, max_bytes: usize) -> ExportId;

    /// Returns an export that had finished at the last [`Self::poll_durable_position`].
    fn poll_finished_export(&mut self) -> Option<(ExportId, Result<ShardPage, StoreError>)>;

    /// Opens an import of the mailboxes above those that `shard` has. It may do nothing unless the
    /// shard is empty. It may also open on a shard whose contents no import has written.
    fn start_import(&mut self, shard: ShardId) -> Result<(), StoreError>;

    /// Returns the state of the import of `shard`.
    fn get_import_state(&self, shard: ShardId) -> ImportState;

    /// Returns whether `shard` has an import, and was not empty when that opened.
    fn has_contents_before_import(&self, _shard: ShardId) -> bool {
        false
    }

    /// Accepts the page that [`ImportState::Open`] asks for, and closes the import after the last
    /// one. A page is visible and durable only once the import is [`ImportState::Inactive`] and the
    /// applied position of that time is durable. A crash or a full disk may lose a suffix before.
    fn import_page(&mut self, shard: ShardId, page: ShardPage) -> Result<(), StoreError>;

    /// Closes the import of `shard` before its last page, if one is open.
    fn finish_import(&mut self, shard: ShardId);

    /// Starts loading into the CPU cache what [`Self::apply_update`] will need for `update`. Called a
    /// few updates ahead, it overlaps their cache misses.
    fn prefetch_update(&self, _update: &Update<'_>) {}

    /// The same for a change of the mailbox's record.
    fn prefetch_record(&self, _mailbox_id: &MailboxId) {}

    /// Sets the mode of [`Self::apply_update`] and of every read that can fail.
    /// A store starts in [`ReadMode::Blocking`].
    fn set_read_mode(&mut self, mode: ReadMode);

    /// Starts loading what an operation lacked. The caller bounds the number in progress.
    fn start_prefetch(&mut self, prefetch: Prefetch, class: PrefetchClass) -> PrefetchId;

    /// Returns a prefetch that had finished at the last [`Self::poll_durable_position`].
    fn poll_finished_prefetch(&mut self) -> Option<PrefetchId>;

    /// Makes a live cell absent, without a tombstone, so that an append or anti-entropy can store
    /// it again. For a cell whose body failed its checksum. Does nothing in any other state.
    fn discard_cell(&mut self, key: &CellKey) -> Result<LogPosition, StoreError>;

    /// Starts a new tombstone generation in `shard` and expires the one before the current one, so
    /// a tombstone lasts until the second call after it was written.
    fn rotate_tombstones(&mut self, shard: ShardId) -> Result<LogPosition, StoreError>;

    /// Deletes every cell, tombstone and record of `shard`. Works on a corrupt shard too.
    fn delete_shard(&mut self, shard: ShardId) -> Result<LogPosition, StoreError>;

    /// Returns the shards with a damaged or unreadable run, including those under repair.
    fn list_faulty_shards(&self) -> Vec<ShardId> {
        Vec::new()
    }

    /// Starts the repair of `shard`, unless one is in progress. Until the shard leaves
    /// [`Self::list_faulty_shards`], every change but its deletion fails with [`StoreError::Busy`],
    /// and its reads must not be used.
    ///
    /// Unreadable blocks are read again until that succeeds. A shard with damage is rewritten with
    /// everything that is intact, and [`crate::LostData`] then names the mailboxes that lack something.
    fn start_repair(&mut self, _shard: ShardId) {}

    /// Returns the live cells in bad sectors for which the repair of `shard` awaits a copy.
    fn list_unreadable_cells(&self, _shard: ShardId) -> Vec<CellKey> {
        Vec::new()
    }

    /// Gives a repair another replica's `copy` of an unreadable cell, or `None` if that has removed it.
    fn replace_unreadable_cell(&mut self, _key: CellKey, _copy: Option<Cell>) {}

    /// Lets the repair of `shard` treat the blocks that are still unreadable as damaged, unless they
    /// are too many for bad sectors. The caller must know that another replica can read the shard.
    fn abandon_unreadable_blocks(&mut self, _shard: ShardId) {}

    /// Sets a metadata value, or deletes it with `None`. All metadata stays in memory and is
    /// rewritten at each checkpoint, so keep the total below a few MiB.
    fn set_metadata(&mut self, key: &[u8], value: Option<&[u8]>)
    -> Result<LogPosition, StoreError>;

    /// Returns a metadata value.
    fn get_metadata(&self, key: &[u8]) -> Option<&[u8]>;

    /// Returns the position of the latest mutation. An answer based on a read is durable once this
    /// position is.
    fn get_applied_position(&self) -> LogPosition;

    /// Starts making every mutation so far durable. Requests that arrive during an fsync share the
    /// next one. Without a request, [`Self::run_maintenance`] syncs eventually.
    fn request_sync(&mut self);

    /// Returns the highest durable position. It never decreases, also across restarts, unless the
    /// disk was rolled back. An error is fatal.
    fn poll_durable_position(&mut self) -> Result<LogPosition, StoreError>;

    /// Advances background work. `now` is monotonic time from any origin. An error is fatal.
    fn run_maintenance(&mut self, now: Duration) -> Result<(), StoreError>;

    /// Returns the state of one cell.
    fn get_state(
        &mut self,
        mailbox_id: &MailboxId,
        cell_id: &CellId,
    ) -> Result<EntryState, StoreError>;

    /// Returns whether the mailbox's record has a seal. If not, it rarely needs a read.
    fn is_sealed(&mut self, mailbox_id: &MailboxId) -> Result<bool, StoreError>;

    /// Returns the mailbox's record. A small one that was used recently is in memory.
    fn get_record(&mut self, mailbox_id: &MailboxId) -> Result<Option<Record>, StoreError>;

    /// Returns the summary of the records in `range`. It is from memory, and cannot fail, if `range`
    /// consists of whole 256ths of shards.
    fn summarize_records(&mut self, range: MailboxRange) -> Result<Summary, StoreError>;

    /// Returns the summary of the records of `shard`, which must be in the layout, from memory.
    fn summarize_shard_records(&self, shard: ShardId) -> Summary;

    /// Returns the first `limit` records in `range` with an ID above `after`, in ID order.
    fn list_records(
        &mut self,
        range: MailboxRange,
        after: Option<MailboxId>,
        limit: usize,
    ) -> Result<Vec<(MailboxId, Digest)>, StoreError>;

    /// Returns the summary of one mailbox's cells, from memory.
    fn summarize_mailbox(&self, mailbox_id: &MailboxId) -> Summary;

    /// Returns the summary of all cells in `range`, from memory.
    fn summarize_range(&self, range: MailboxRange) -> Summary;

    /// Returns the first `limit` mailboxes in `range` that have live cells and an ID above `after`,
    /// in ID order, from memory.
    fn list_mailboxes(
        &self,
        range: MailboxRange,
        after: Option<MailboxId>,
        limit: usize,
    ) -> Vec<(MailboxId, Summary)>;

    /// Returns up to `limit` live cell IDs above `after`, in ID order. It visits at most about
    /// `limit` or [`MIN_SCAN_ENTRIES`] entries of the runs, including those of removed cells.
    fn scan_cell_ids(
        &mut self,
        mailbox_id: &MailboxId,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<CellIdPage, StoreError>;

    /// Returns the first `limit` live cell IDs above `after`, in ID order. Fewer than `limit` means
    /// that the scan is complete. Its time grows with the mailbox's tombstones.
    fn list_cell_ids(
        &mut self,
        mailbox_id: &MailboxId,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<Vec<CellId>, StoreError> {
        let mut page = self.scan_cell_ids(mailbox_id, after, limit)?;
        while page.cell_ids.len() < limit && page.resume_after.is_some() {
            let remaining_count = limit - page.cell_ids.len();
            let next_page = self.scan_cell_ids(mailbox_id, page.resume_after, remaining_count)?;
            page.cell_ids.extend(next_page.cell_ids);
            page.resume_after = next_page.resume_after;
        }
        Ok(page.cell_ids)
    }

    /// Returns at most `limit` of the newest changes of a mailbox's cells, about newest first. They are
    /// hints, and any may be missing: merges forget the order. It visits at most `limit` entries.
    fn list_cell_changes(
        &mut self,
        mailbox_id: &MailboxId,
        limit: usize,
    ) -> Result<Vec<CellChange>, StoreError>;

    /// Reads the live cells among `cell_ids`, in request order, and verifies their checksums.
    fn read_cells(
        &mut self,
        mailbox_id: &MailboxId,
        cell_ids: &[CellId],
    ) -> Result<CellPage, StoreError>;

    /// Verifies about `cell_budget` more stored cells. The work may happen in the background, in
    /// which case a later call reports it.
    fn scrub_cells(&mut self, cell_budget: usize) -> Result<ScrubReport, StoreError>;

    /// Returns aggregate sizes.
    fn get_usage(&self) -> Usage;

    /// Makes every mutation durable and empties the write-ahead log. Blocks on the disk, so it is
    /// for shutdown.
    fn write_checkpoint(&mut self) -> Result<(), StoreError>;

    /// Returns the first `limit` live cells in `range` above `after`, in key order. Fewer than
    /// `limit` means that the scan is complete.
    fn list_cell_keys(
        &mut self,
        range: MailboxRange,
        after: Option<CellKey>,
        limit: usize,
    ) -> Result<Vec<CellKey>, StoreError> {
        let resumed = after.filter(|key| range.contains(&key.mailbox_id));
        let later_mailboxes = self.list_mailboxes(range, after.map(|key| key.mailbox_id), limit);
        let scans = resumed
            .map(|key| (key.mailbox_id, Some(key.cell_id)))
            .into_iter()
            .chain(
                later_mailboxes
                    .into_iter()
                    .map(|(mailbox_id, _)| (mailbox_id, None)),
            );
        let mut keys = Vec::new();
        for (mailbox_id, after_cell) in scans {
            if keys.len() == limit {
                break;
            }
            let cell_ids = self.list_cell_ids(&mailbox_id, after_cell, limit - keys.len())?;
            keys.extend(cell_ids.into_iter().map(|cell_id| CellKey {
                mailbox_id,
                cell_id,
            }));
        }
        Ok(keys)
    }
}

/// Parameters that are fixed when a store is created.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreConfig {
    /// The cluster's shards.
    pub layout: ShardLayout,
    /// The cluster's digest key.
    pub digest_key: DigestKey,
}

/// Called from a background thread when [`Store::poll_durable_position`] has a new result, or a
/// prefetch or a step of a transfer has finished.
pub type Notifier = Arc<dyn Fn() + Send + Sync>;

/// The number of mutations that a store has applied since it was created.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition(pub u64);

/// The key of a cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellKey {
    /// The mailbox.
    pub mailbox_id: MailboxId,
    /// The cell within it.
    pub cell_id: CellId,
}

/// What one replica knows about a cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryState {
    /// Stored.
    Live,
    /// Removed, and the tombstone has not expired.
    Tombstone,
    /// Neither.
    Absent,
}

/// The result of [`Store::scan_cell_ids`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CellIdPage {
    /// Live cells. There may be none even if the scan is incomplete.
    pub cell_ids: Vec<CellId>,
    /// Where the next page starts. `None` means that the scan is complete, or that `limit` was 0.
    pub resume_after: Option<CellId>,
    /// The work that the page took, in entries.
    pub visited_count: usize,
}

/// An element of [`Store::list_cell_changes`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CellChange {
    /// The cell.
    pub cell_id: CellId,
    /// Its state before the change: false for an append, and true for a removal.
    pub was_live: bool,
}

/// The result of [`Store::read_cells`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CellPage {
    /// The intact cells.
    pub cells: Vec<Cell>,
    /// Live cells whose body failed its checksum. They stay live until
    /// [`Store::discard_cell`].
    pub corrupt_cell_ids: Vec<CellId>,
}

/// The result of [`Store::scrub_cells`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ScrubReport {
    /// Number of cells and records verified since the previous report.
    pub checked_count: u64,
    /// Live cells whose body failed its checksum.
    pub corrupt_cells: Vec<CellKey>,
    /// A pass over the store has finished; the next call starts another.
    pub is_pass_complete: bool,
}

/// Aggregate sizes of a store.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage {
    /// Live cells, and those that imports are writing.
    pub cell_count: u64,
    /// Mailboxes with live cells.
    pub mailbox_count: u64,
    /// Tombstones that have not expired.
    pub tombstone_count: u64,
    /// Records.
    pub record_count: u64,
    /// Bytes in the store's files.
    pub disk_bytes: u64,
    /// Bytes that the file system can still allocate, less the reserve for the log and merges.
    pub available_bytes: u64,
    /// Failed reads, and failed checksums other than those of bodies, since the store began to open.
    pub fault_count: u64,
    /// Whether merges keep up.
    pub merges: MergeStatus,
}

/// The work that merges have done and have left.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct MergeStatus {
    /// Most layers in one shard. A shard refuses appends at [`crate::MAX_LAYER_COUNT`].
    pub max_layer_count: u64,
    /// Runs, each of which keeps a file open.
    pub run_count: u64,
    /// Bytes that incomplete merges have yet to read.
    pub debt_bytes: u64,
    /// Bytes that merges have written since the store was opened.
    pub written_bytes: u64,
}
