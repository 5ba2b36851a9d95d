//! A deterministic in-memory store: the reference model, and the simulator's fast disk.

mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Bound;
use std::time::Duration;

use sorrel_store::{
    Applied, CellChange, CellIdPage, CellKey, CellPage, Digest, EntryState, ExportId, ImportState,
    LogPosition, MailboxRange, Prefetch, PrefetchClass, PrefetchId, ReadMode, Record, ScrubReport,
    ShardId, ShardPage, Store, StoreConfig, StoreError, Summary, Update, UpdatePlan, Usage,
};
use sorrel_wire::{CELL_BYTES, Cell, CellBody, CellId, MailboxId};

const MAX_CHANGE_COUNT: usize = 1024;

/// A [`Store`] without I/O, threads or randomness.
///
/// A requested sync completes in the next [`Store::poll_durable_position`], or, after
/// [`Self::set_manual_sync`], in [`Self::complete_sync`]. A clone is a disk snapshot.
#[derive(Debug, Clone)]
pub struct MemoryStore {
    config: StoreConfig,
    current: State,
    durable: State,
    unsynced: VecDeque<Mutation>,
    requested_position: LogPosition,
    is_sync_manual: bool,
    has_sync_failed: bool,
    is_busy: bool,
    capacity_bytes: u64,
    scrub_cursor: Option<CellKey>,
    /// The first key of the next page of each open import. A page is applied like an update.
    imports: BTreeMap<ShardId, CellKey>,
    /// The first key and the size of the pages that are not read yet.
    exports: VecDeque<(ExportId, CellKey, usize)>,
    last_export_id: ExportId,
}

#[derive(Debug, Clone, Default)]
struct State {
    position: LogPosition,
    mailboxes: BTreeMap<MailboxId, Mailbox>,
    /// Per shard, the current and the previous generation.
    tombstones: BTreeMap<ShardId, [BTreeSet<CellKey>; 2]>,
    records: BTreeMap<MailboxId, Record>,
    metadata: BTreeMap<Vec<u8>, Vec<u8>>,
    cell_count: u64,
}

#[derive(Debug, Clone, Default)]
struct Mailbox {
    summary: Summary,
    /// The last [`MAX_CHANGE_COUNT`] changes, newest first. A crash forgets them, as merges do.
    changes: VecDeque<CellChange>,
    /// `None` is a body that fails its checksum.
    cells: BTreeMap<CellId, Option<CellBody>>,
}

#[derive(Debug, Clone)]
enum Mutation {
    Update {
        mailbox_id: MailboxId,
        cells: Vec<Cell>,
        tombstones: Vec<CellId>,
        record: Option<Record>,
    },
    Discard(CellKey),
    RotateTombstones(ShardId),
    DeleteShard(ShardId),
    SetMetadata(Vec<u8>, Option<Vec<u8>>),
}

impl MemoryStore {
    /// Creates an empty store of unlimited capacity.
    pub fn new(config: StoreConfig) -> Self {
        Self {
            config,
            current: State::default(),
            durable: State::default(),
            unsynced: VecDeque::new(),
            requested_position: LogPosition(0),
            is_sync_manual: false,
            has_sync_failed: false,
            is_busy: false,
            capacity_bytes: u64::MAX,
            scrub_cursor: None,
            imports: BTreeMap::new(),
            exports: VecDeque::new(),
            last_export_id: ExportId::default(),
        }
    }

    /// Selects whether syncs wait for [`Self::complete_sync`].
    pub fn set_manual_sync(&mut self, is_sync_manual: bool) {
        self.is_sync_manual = is_sync_manual;
    }

    /// Returns whether a requested sync has not completed.
    pub fn is_sync_pending(&self) -> bool {
        self.durable.position < self.requested_position
    }

    /// Makes durable every mutation before the last [`Store::request_sync`].
    pub fn complete_sync(&mut self) {
        if !self.has_sync_failed {
            self.persist_mutations((self.requested_position.0 - self.durable.position.0) as usize);
        }
    }

    /// Makes [`Store::poll_durable_position`] fail until the next [`Self::crash`].
    pub fn fail_sync(&mut self) {
        self.has_sync_failed = true;
    }

    /// Simulates a power loss and restart that keeps only the first `surviving_count` unsynced
    /// mutations.
    pub fn crash(&mut self, surviving_count: usize) {
        self.persist_mutations(surviving_count);
        self.unsynced.clear();
        (self.durable.mailboxes.values_mut()).for_each(|mailbox| mailbox.changes.clear());
        self.current = self.durable.clone();
        self.requested_position = self.durable.position;
        self.has_sync_failed = false;
        self.scrub_cursor = None;
        self.imports.clear();
        self.exports.clear();
    }

    /// Makes the body of a live cell fail its checksum. Returns whether the cell is live.
    pub fn corrupt_cell(&mut self, key: &CellKey) -> bool {
        let corrupt_body = |state: &mut State| {
            let mailbox = state.mailboxes.get_mut(&key.mailbox_id)?;
            mailbox.cells.get_mut(&key.cell_id).map(|body| *body = None)
        };
        corrupt_body(&mut self.durable);
        corrupt_body(&mut self.current).is_some()
    }

    /// Makes appends fail with [`StoreError::Busy`], as if the disk were behind.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.is_busy = is_busy;
    }

    /// Sets the disk size. Growth beyond it fails with [`StoreError::DiskFull`].
    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    fn persist_mutations(&mut self, mutation_count: usize) {
        for mutation in self
            .unsynced
            .drain(..mutation_count.min(self.unsynced.len()))
        {
            self.durable.apply_mutation(&self.config, &mutation);
        }
    }

    fn append_mutation(&mut self, mutation: Mutation) -> LogPosition {
        self.current.apply_mutation(&self.config, &mutation);
        self.unsynced.push_back(mutation);
        self.current.position
    }

    fn iterate_records(&self, range: MailboxRange) -> impl Iterator<Item = (MailboxId, Summary)> {
        let records = self.current.records.range(range.first..);
        records
            .take_while(move |(mailbox_id, _)| **mailbox_id <= range.last)
            .map(|(id, record)| (*id, self.config.digest_key.summarize_record(id, record)))
    }

    fn find_body(&self, mailbox_id: &MailboxId, cell_id: &CellId) -> Option<&Option<CellBody>> {
        self.current.mailboxes.get(mailbox_id)?.cells.get(cell_id)
    }
}

impl Mailbox {
    fn record_change(&mut self, cell_id: CellId, was_live: bool) {
        self.changes.truncate(MAX_CHANGE_COUNT - 1);
        self.changes.push_front(CellChange { cell_id, was_live });
    }
}

impl State {
    fn apply_mutation(&mut self, config: &StoreConfig, mutation: &Mutation) {
        self.position.0 += 1;
        match mutation {
            Mutation::Update {
                mailbox_id,
                cells,
                tombstones,
                record,
            } => {
                self.records
                    .extend(record.clone().map(|record| (*mailbox_id, record)));
                self.update_mailbox(config, *mailbox_id, cells, tombstones);
            }
            Mutation::Discard(key) => self.remove_cell(config, key),
            Mutation::RotateTombstones(shard) => {
                let [current, previous] = self.tombstones.entry(*shard).or_default();
                *previous = std::mem::take(current);
            }
            Mutation::DeleteShard(shard) => {
                let range = config.layout.get_range(*shard);
                for (_, mailbox) in self
                    .mailboxes
                    .extract_if(range.first..=range.last, |_, _| true)
                {
                    self.cell_count -= mailbox.summary.cell_count;
                }
                self.tombstones.remove(shard);
                self.records
                    .retain(|mailbox_id, _| !range.contains(mailbox_id));
            }
            Mutation::SetMetadata(key, Some(value)) => {
                self.metadata.insert(key.clone(), value.clone());
            }
            Mutation::SetMetadata(key, None) => {
                self.metadata.remove(key);
            }
        }
    }

    fn update_mailbox(
        &mut self,
        config: &StoreConfig,
        mailbox_id: MailboxId,
        cells: &[Cell],
        tombstones: &[CellId],
    ) {
        for cell in cells {
            let mailbox = self.mailboxes.entry(mailbox_id).or_default();
            mailbox.cells.insert(cell.id, Some(cell.body.clone()));
            mailbox.record_change(cell.id, false);
            mailbox.summary += config.digest_key.summarize_cell(&mailbox_id, &cell.id);
            self.cell_count += 1;
        }
        for &cell_id in tombstones {
            let key = CellKey {
                mailbox_id,
                cell_id,
            };
            self.remove_cell(config, &key);
            let shard = config.layout.get_shard(&mailbox_id);
            self.tombstones.entry(shard).or_default()[0].insert(key);
        }
    }

    fn remove_cell(&mut self, config: &StoreConfig, key: &CellKey) {
        let Some(mailbox) = self.mailboxes.get_mut(&key.mailbox_id) else {
            return;
        };
        if mailbox.cells.remove(&key.cell_id).is_some() {
            mailbox.record_change(key.cell_id, true);
            mailbox.summary -= config
                .digest_key
                .summarize_cell(&key.mailbox_id, &key.cell_id);
            self.cell_count -= 1;
        }
        if mailbox.cells.is_empty() {
            self.mailboxes.remove(&key.mailbox_id);
        }
    }

    fn iterate_mailboxes(
        &self,
        range: MailboxRange,
        after: Option<MailboxId>,
    ) -> impl Iterator<Item = (MailboxId, Summary)> {
        let range = range.skip_through(after);
        self.mailboxes
            .range(range.first..)
            .take_while(move |(mailbox_id, _)| **mailbox_id <= range.last)
            .map(|(mailbox_id, mailbox)| (*mailbox_id, mailbox.summary))
    }
}

impl MemoryStore {
    fn sum_digests(&self, mailbox_id: &MailboxId) -> u64 {
        let summarize_record = |record| self.config.digest_key.summarize_record(mailbox_id, record);
        let mut summary = self.summarize_mailbox(mailbox_id);
        summary +=
            (self.current.records.get(mailbox_id)).map_or_else(Summary::default, summarize_record);
        summary.digest.0
    }
}

impl Store for MemoryStore {
    fn set_read_mode(&mut self, _mode: ReadMode) {}

    fn start_prefetch(&mut self, _prefetch: Prefetch, _class: PrefetchClass) -> PrefetchId {
        unreachable!("a MemoryStore never returns StoreError::NotCached")
    }

    fn poll_finished_prefetch(&mut self) -> Option<PrefetchId> {
        None
    }

    fn apply_update(&mut self, update: Update<'_>) -> Result<Applied, StoreError> {
        let mailbox_id = update.mailbox_id;
        let cell_count = self.summarize_mailbox(&mailbox_id).cell_count;
        let record = match update.record {
            Some(record) => record.plan_replacement(self.current.records.get(&mailbox_id))?,
            None => None,
        };
        let previous_digest = self.sum_digests(&mailbox_id);
        let mut plan = UpdatePlan::default();
        plan.compute(&update, cell_count, |cell_id| {
            self.get_state(&mailbox_id, cell_id)
        })?;
        let is_change = !plan.is_empty() || record.is_some();
        if (self.is_busy && plan.inserted_mask != 0)
            || (is_change && self.is_importing(&mailbox_id))
        {
            return Err(StoreError::Busy);
        }
        let growth = plan.cell_count.saturating_sub(cell_count);
        if growth > 0
            && (self.current.cell_count + growth) * CELL_BYTES as u64 > self.capacity_bytes
        {
            return Err(StoreError::DiskFull);
        }
        if is_change {
            self.append_mutation(Mutation::Update {
                mailbox_id,
                cells: plan.select_inserted(update.append).cloned().collect(),
                tombstones: plan.tombstones.iter().map(|entry| entry.0).collect(),
                record,
            });
        }
        let digest_change = self.sum_digests(&mailbox_id).wrapping_sub(previous_digest);
        Ok(plan.to_applied(self.current.position, Digest(digest_change)))
    }

    fn has_bulk_capacity(&self, _shard: ShardId) -> bool {
        !self.is_busy
    }

    fn start_export(&mut self, first_key: CellKey, max_bytes: usize) -> ExportId {
        self.last_export_id.0 += 1;
        self.exports
            .push_back((self.last_export_id, first_key, max_bytes));
        self.last_export_id
    }

    fn poll_finished_export(&mut self) -> Option<(ExportId, Result<ShardPage, StoreError>)> {
        let (id, first_key, max_bytes) = self.exports.pop_front()?;
        Some((id, Ok(self.read_page(first_key, max_bytes))))
    }

    fn start_import(&mut self, shard: ShardId) -> Result<(), StoreError> {
        self.config.layout.check_shard(shard)?;
        self.open_import(shard);
        Ok(())
    }

    fn get_import_state(&self, shard: ShardId) -> ImportState {
        (self.imports.get(&shard)).map_or(ImportState::Inactive, |key| ImportState::Open(*key))
    }

    fn import_page(&mut self, shard: ShardId, page: ShardPage) -> Result<(), StoreError> {
        self.apply_page(shard, page)
    }

    fn finish_import(&mut self, shard: ShardId) {
        self.imports.remove(&shard);
    }

    fn discard_cell(&mut self, key: &CellKey) -> Result<LogPosition, StoreError> {
        if self.find_body(&key.mailbox_id, &key.cell_id).is_some() {
            if self.is_importing(&key.mailbox_id) {
                return Err(StoreError::Busy);
            }
            self.append_mutation(Mutation::Discard(*key));
        }
        Ok(self.current.position)
    }

    fn rotate_tombstones(&mut self, shard: ShardId) -> Result<LogPosition, StoreError> {
        self.config.layout.check_shard(shard)?;
        Ok(self.append_mutation(Mutation::RotateTombstones(shard)))
    }

    fn delete_shard(&mut self, shard: ShardId) -> Result<LogPosition, StoreError> {
        self.config.layout.check_shard(shard)?;
        self.imports.remove(&shard);
        Ok(self.append_mutation(Mutation::DeleteShard(shard)))
    }

    fn set_metadata(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<LogPosition, StoreError> {
        Ok(self.append_mutation(Mutation::SetMetadata(
            key.to_vec(),
            value.map(<[u8]>::to_vec),
        )))
    }

    fn get_metadata(&self, key: &[u8]) -> Option<&[u8]> {
        self.current.metadata.get(key).map(Vec::as_slice)
    }

    fn get_applied_position(&self) -> LogPosition {
        self.current.position
    }

    fn request_sync(&mut self) {
        self.requested_position = self.current.position;
    }

    fn poll_durable_position(&mut self) -> Result<LogPosition, StoreError> {
        if self.has_sync_failed {
            return Err(io::Error::other("injected fsync failure").into());
        }
        if !self.is_sync_manual {
            self.complete_sync();
        }
        Ok(self.durable.position)
    }

    fn run_maintenance(&mut self, _now: Duration) -> Result<(), StoreError> {
        self.request_sync();
        Ok(())
    }

    fn get_state(
        &mut self,
        mailbox_id: &MailboxId,
        cell_id: &CellId,
    ) -> Result<EntryState, StoreError> {
        if self.find_body(mailbox_id, cell_id).is_some() {
            return Ok(EntryState::Live);
        }
        let key = CellKey {
            mailbox_id: *mailbox_id,
            cell_id: *cell_id,
        };
        let generations = self
            .current
            .tombstones
            .get(&self.config.layout.get_shard(mailbox_id));
        let has_tombstone = generations
            .into_iter()
            .flatten()
            .any(|keys| keys.contains(&key));
        Ok(if has_tombstone {
            EntryState::Tombstone
        } else {
            EntryState::Absent
        })
    }

    fn is_sealed(&mut self, mailbox_id: &MailboxId) -> Result<bool, StoreError> {
        Ok(self
            .get_record(mailbox_id)?
            .is_some_and(|record| record.is_sealed))
    }

    fn get_record(&mut self, mailbox_id: &MailboxId) -> Result<Option<Record>, StoreError> {
        Ok(self.current.records.get(mailbox_id).cloned())
    }

    fn summarize_records(&mut self, range: MailboxRange) -> Result<Summary, StoreError> {
        Ok(self.iterate_records(range).map(|row| row.1).sum())
    }

    fn summarize_shard_records(&self, shard: ShardId) -> Summary {
        let range = self.config.layout.get_range(shard);
        self.iterate_records(range).map(|row| row.1).sum()
    }

    fn list_records(
        &mut self,
        range: MailboxRange,
        after: Option<MailboxId>,
        limit: usize,
    ) -> Result<Vec<(MailboxId, Digest)>, StoreError> {
        let rows = self.iterate_records(range.skip_through(after));
        Ok(rows.take(limit).map(|row| (row.0, row.1.digest)).collect())
    }

    fn summarize_mailbox(&self, mailbox_id: &MailboxId) -> Summary {
        let mailbox = self.current.mailboxes.get(mailbox_id);
        mailbox.map(|mailbox| mailbox.summary).unwrap_or_default()
    }

    fn summarize_range(&self, range: MailboxRange) -> Summary {
        self.current
            .iterate_mailboxes(range, None)
            .map(|(_, summary)| summary)
            .sum()
    }

    fn list_mailboxes(
        &self,
        range: MailboxRange,
        after: Option<MailboxId>,
        limit: usize,
    ) -> Vec<(MailboxId, Summary)> {
        self.current
            .iterate_mailboxes(range, after)
            .take(limit)
            .collect()
    }

    fn scan_cell_ids(
        &mut self,
        mailbox_id: &MailboxId,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<CellIdPage, StoreError> {
        let bounds = (
            after.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        );
        let mailbox = self.current.mailboxes.get(mailbox_id);
        let cells = mailbox
            .into_iter()
            .flat_map(|mailbox| mailbox.cells.range(bounds));
        let mut remaining_ids = cells.map(|(cell_id, _)| *cell_id);
        let cell_ids: Vec<_> = remaining_ids.by_ref().take(limit).collect();
        Ok(CellIdPage {
            resume_after: remaining_ids.next().and(cell_ids.last().copied()),
            visited_count: cell_ids.len(),
            cell_ids,
        })
    }

    fn list_cell_changes(
        &mut self,
        mailbox_id: &MailboxId,
        limit: usize,
    ) -> Result<Vec<CellChange>, StoreError> {
        let mailbox = self.current.mailboxes.get(mailbox_id).into_iter();
        let changes = mailbox.flat_map(|mailbox| &mailbox.changes);
        Ok(changes.take(limit).copied().collect())
    }

    fn read_cells(
        &mut self,
        mailbox_id: &MailboxId,
        cell_ids: &[CellId],
    ) -> Result<CellPage, StoreError> {
        let mut page = CellPage::default();
        for &id in cell_ids {
            match self.find_body(mailbox_id, &id) {
                Some(Some(body)) => page.cells.push(Cell {
                    id,
                    body: body.clone(),
                }),
                Some(None) => page.corrupt_cell_ids.push(id),
                None => {}
            }
        }
        Ok(page)
    }

    fn scrub_cells(&mut self, cell_budget: usize) -> Result<ScrubReport, StoreError> {
        let keys = self.list_cell_keys(MailboxRange::ALL, self.scrub_cursor, cell_budget)?;
        let is_pass_complete = keys.len() < cell_budget;
        self.scrub_cursor = keys
            .last()
            .copied()
            .or(self.scrub_cursor)
            .filter(|_| !is_pass_complete);
        let is_corrupt =
            |key: &CellKey| self.find_body(&key.mailbox_id, &key.cell_id) == Some(&None);
        Ok(ScrubReport {
            checked_count: keys.len() as u64,
            corrupt_cells: keys.into_iter().filter(is_corrupt).collect(),
            is_pass_complete,
        })
    }

    fn get_usage(&self) -> Usage {
        let disk_bytes = self.current.cell_count * CELL_BYTES as u64;
        let generations = self.current.tombstones.values().flatten();
        Usage {
            cell_count: self.current.cell_count,
            mailbox_count: self.current.mailboxes.len() as u64,
            tombstone_count: generations.map(|keys| keys.len() as u64).sum(),
            record_count: self.current.records.len() as u64,
            disk_bytes,
            available_bytes: self.capacity_bytes.saturating_sub(disk_bytes),
            ..Usage::default()
        }
    }

    fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        self.request_sync();
        self.complete_sync();
        self.poll_durable_position().map(drop)
    }
}
