//! Reads of one mailbox across the tiers. The newest tier that has an entry for a cell decides.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use sorrel_wire::aead::TAG_BYTES;
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId};

use super::key_hasher::KeyHasher;
use super::layer::Layer;
use super::marker::Marker;
use super::memtable::{CellKeys, Memtable, to_cell_id, to_sort_key};
use super::run::filter::FilterProbe;
use super::run::format::{Entry, decode_entry};
use super::run::page_cache::{PageCache, add_searches};
use super::run::{MailboxEntries, Run};
use super::shard::Shard;
use super::state::State;
use crate::{
    CellChange, CellIdPage, CellKey, CellPage, EntryState, MIN_SCAN_ENTRIES, Prefetch, StoreError,
};

/// Most unrequested bodies that one read may span, which is cheaper than a second read.
const MAX_GAP_BODIES: u32 = 3;

pub(super) struct MailboxView<'a> {
    mailbox_id: MailboxId,
    shard: &'a Shard,
    hasher: &'a KeyHasher,
    page_cache: &'a mut PageCache,
    /// Newest first.
    memtables: [Option<&'a Memtable>; 2],
    layers: &'a [Layer],
}

enum Location<'a> {
    Memory(&'a [u8; CELL_BYTES]),
    Run { layer_index: usize, body_index: u32 },
    Removed(Marker),
    Absent,
}

/// A body to read from a run, and the index of its cell in the request.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct BodyRead {
    layer_index: usize,
    body_index: u32,
    request_index: usize,
}

#[derive(Clone, Copy)]
struct Candidate {
    key: u128,
    /// False for a marker.
    is_cell: bool,
    /// [`usize::MAX`] for a memtable.
    layer_index: usize,
}

/// A mailbox's tiers, newest first.
#[derive(Default)]
struct Scan<'a> {
    /// The next key of each tier that has cells, and the rest.
    tiers: Vec<(Option<Candidate>, Candidates<'a>)>,
    /// The layers that have only markers of the mailbox.
    marker_indexes: Vec<usize>,
    /// A memtable may have removed a cell that `tiers` list.
    has_memory_removals: bool,
}

/// The keys of one tier's entries in ascending order. In a memtable a key may repeat.
enum Candidates<'a> {
    Memory(BinaryHeap<Reverse<u128>>),
    SortedMemory {
        keys: Arc<Vec<u128>>,
        indexes: Range<usize>,
    },
    Run {
        run: &'a Run,
        layer_index: usize,
        indexes: Range<u32>,
    },
}

impl<'a> MailboxView<'a> {
    pub fn new(state: &'a State, mailbox_id: MailboxId, page_cache: &'a mut PageCache) -> Self {
        let (shard, hasher) = (state.get_shard(&mailbox_id), &state.hasher);
        let memtables = [Some(&shard.active), shard.get_visible_frozen()];
        Self {
            mailbox_id,
            shard,
            hasher,
            page_cache,
            memtables,
            layers: shard.get_visible_layers(),
        }
    }

    pub fn get_cell_count(&self) -> u64 {
        self.shard
            .get_summary(self.hasher, &self.mailbox_id)
            .cell_count
    }

    pub fn get_state(&mut self, cell_id: &CellId) -> Result<EntryState, StoreError> {
        Ok(match self.locate_cell(cell_id)? {
            Location::Memory(_) | Location::Run { .. } => EntryState::Live,
            Location::Removed(marker) if !self.shard.generations.has_expired(marker.generation) => {
                EntryState::Tombstone
            }
            Location::Removed(_) | Location::Absent => EntryState::Absent,
        })
    }

    /// Removes the cells for which a memtable has an entry.
    pub fn retain_unchanged_cells(&self, cells: &mut Vec<Cell>) {
        let mailbox_id = self.mailbox_id;
        for memtable in self.memtables.iter().flatten() {
            if memtable.find_mailbox(self.hasher, &mailbox_id).is_some() {
                cells.retain(|&Cell { id: cell_id, .. }| {
                    let hash = self.hasher.hash_cell(&mailbox_id, &cell_id);
                    let key = CellKey {
                        mailbox_id,
                        cell_id,
                    };
                    memtable.entries.find_value(hash, &key).is_none()
                });
            }
        }
    }

    pub fn scan_cell_ids(
        &mut self,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<CellIdPage, StoreError> {
        self.merge_cell_ids(after, limit)
            .map_err(|error| self.describe_index_miss(error))
    }

    fn merge_cell_ids(
        &mut self,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<CellIdPage, StoreError> {
        let (mut page, cell_count) = (CellIdPage::default(), self.get_cell_count() as usize);
        let first_key = after.map_or(Some(0), |cell_id| to_sort_key(&cell_id).checked_add(1));
        let Some(first_key) = first_key.filter(|_| limit.min(cell_count) > 0) else {
            return Ok(page);
        };
        let Scan {
            mut tiers,
            marker_indexes,
            has_memory_removals,
        } = self.open_scan(first_key)?;
        // A search of a memtable would cost each listed cell a cache miss.
        let memtables = (self.memtables).map(|memtable| memtable.filter(|_| has_memory_removals));
        page.cell_ids.reserve(limit.min(cell_count));
        let mut last_id = None;
        while page.cell_ids.len() < cell_count
            && let Some(key) = tiers
                .iter()
                .filter_map(|(head, _)| Some((*head)?.key))
                .min()
        {
            if page.cell_ids.len() == limit || page.visited_count >= limit.max(MIN_SCAN_ENTRIES) {
                page.resume_after = last_id;
                break;
            }
            let mut newest = None;
            for (head, candidates) in &mut tiers {
                while let Some(candidate) = head.filter(|candidate| candidate.key == key) {
                    newest.get_or_insert(candidate);
                    page.visited_count += 1;
                    *head = candidates.read_candidate(self.page_cache)?;
                }
            }
            let cell_id = *last_id.insert(to_cell_id(key));
            if let Some(candidate) = newest.filter(|candidate| candidate.is_cell)
                && self.is_live(candidate, memtables, &marker_indexes)?
            {
                page.cell_ids.push(cell_id);
            }
        }
        Ok(page)
    }

    /// Returns whether the newest of a scan's entries for a cell is live. Only the tiers whose markers
    /// the scan omits can hide it: `memtables`, and the layers at `marker_indexes`.
    fn is_live(
        &mut self,
        candidate: Candidate,
        memtables: [Option<&'a Memtable>; 2],
        marker_indexes: &[usize],
    ) -> Result<bool, StoreError> {
        let newer_indexes =
            (marker_indexes.iter().copied()).take_while(|index| *index > candidate.layer_index);
        Ok(
            match self.locate_among(&to_cell_id(candidate.key), memtables, newer_indexes)? {
                Location::Removed(_) => false,
                Location::Memory(_) | Location::Run { .. } | Location::Absent => true,
            },
        )
    }

    /// Lists the tiers newest first. A run has no order of arrival, so it is listed whole or not at all.
    pub fn list_cell_changes(&mut self, limit: usize) -> Result<Vec<CellChange>, StoreError> {
        let (mailbox_id, mut changes) = (&self.mailbox_id, Vec::new());
        for memtable in self.memtables.iter().flatten() {
            if let Some(mailbox) = memtable.find_mailbox(self.hasher, mailbox_id) {
                let room = limit - changes.len();
                changes.extend(memtable.iterate_cell_changes(mailbox).take(room));
            }
        }
        let mut room = limit - changes.len();
        for layer in self.layers.iter().rev() {
            let Some(run) = layer.find_run(mailbox_id) else {
                continue;
            };
            let mut indexes = (run.find_mailbox(mailbox_id)).map_or(0..0, |found| found.indexes);
            if room == 0 || indexes.len() > room {
                break;
            }
            room -= indexes.len();
            while !indexes.is_empty() {
                let entries = match self.page_cache.read_entries(run, indexes.clone()) {
                    Ok(entries) => entries,
                    Err(error) => return Err(self.describe_index_miss(error)),
                };
                indexes.start += entries.len() as u32;
                for (key, entry) in entries.iter().map(decode_entry) {
                    let was_live = match entry {
                        Entry::Cell { .. } => false,
                        Entry::Marker(marker) if marker.is_shadowing => true,
                        Entry::Marker(_) => continue,
                    };
                    let cell_id = to_cell_id(key);
                    changes.push(CellChange { cell_id, was_live });
                }
            }
        }
        Ok(changes)
    }

    pub fn read_cells(&mut self, cell_ids: &[CellId]) -> Result<CellPage, StoreError> {
        let mut page = CellPage::default();
        let mut bodies = vec![None; cell_ids.len()];
        let mut reads = Vec::new();
        for (request_index, cell_id) in cell_ids.iter().enumerate() {
            match self.locate_cell(cell_id)? {
                Location::Memory(body) => {
                    bodies[request_index] = Bytes::copy_from_slice(body).try_into().ok()
                }
                Location::Run {
                    layer_index,
                    body_index,
                } => reads.push(BodyRead {
                    layer_index,
                    body_index,
                    request_index,
                }),
                Location::Removed(_) | Location::Absent => {}
            }
        }
        reads.sort_unstable();
        let is_adjacent = |left: &BodyRead, right: &BodyRead| {
            left.layer_index == right.layer_index
                && (1..=MAX_GAP_BODIES + 1).contains(&(right.body_index - left.body_index))
        };
        for span in reads.chunk_by(is_adjacent) {
            let (run, indexes) = self.locate_span(span);
            let mut next_index = indexes.start;
            let body_bytes = run.descriptor.get_body_bytes();
            let mut buffer = BytesMut::zeroed(indexes.len() * body_bytes);
            let offset = run.descriptor.get_body_offset(next_index);
            let mut result = run.read_bytes(&mut buffer, offset, self.page_cache.read_mode);
            if let Err(StoreError::NotCached(prefetch)) = &mut result {
                for (run, indexes) in reads
                    .chunk_by(is_adjacent)
                    .map(|span| self.locate_span(span))
                {
                    run.add_body_range(indexes, prefetch);
                }
            }
            result?;
            for read in span {
                let gap_bytes = (read.body_index - next_index) as usize * body_bytes;
                let mut envelope = buffer.split_to(gap_bytes + body_bytes).split_off(gap_bytes);
                next_index = read.body_index + 1;
                let cell_id = &cell_ids[read.request_index];
                let is_intact =
                    (run.open_body(&self.mailbox_id, cell_id, read.body_index, &mut envelope))
                        .is_some();
                let body_end = body_bytes - TAG_BYTES;
                let body = envelope.freeze().slice(body_end - CELL_BYTES..body_end);
                bodies[read.request_index] = body.try_into().ok().filter(|_| is_intact);
                if bodies[read.request_index].is_none() {
                    page.corrupt_cell_ids.push(*cell_id);
                }
            }
        }
        page.cells = cell_ids
            .iter()
            .zip(bodies)
            .filter_map(|(&id, body)| Some(Cell { id, body: body? }))
            .collect();
        Ok(page)
    }

    /// Returns the run and the body indexes of adjacent reads.
    fn locate_span(&self, span: &[BodyRead]) -> (&'a Run, Range<u32>) {
        let (first, last) = (&span[0], &span[span.len() - 1]);
        (
            self.layers[first.layer_index]
                .find_run(&self.mailbox_id)
                .expect("the run holds the cell"),
            first.body_index..last.body_index + 1,
        )
    }

    /// Answers a miss with only the pages that the lookups of `cell_ids` need.
    #[cold]
    pub fn describe_lookup_miss(
        &self,
        error: StoreError,
        cell_ids: impl Iterator<Item = CellId> + Clone,
    ) -> StoreError {
        let StoreError::NotCached(_) = error else {
            return error;
        };
        let mut prefetch = Prefetch::default();
        for layer in self.layers {
            let is_candidate = |cell_id: &CellId| {
                let hash = self.hasher.hash_cell(&self.mailbox_id, cell_id);
                (layer.probe_cell(&self.mailbox_id, FilterProbe::from_hash(hash))).is_some()
            };
            let candidates = cell_ids.clone().filter(is_candidate);
            let keys: Vec<_> = candidates.map(|cell_id| to_sort_key(&cell_id)).collect();
            if let Some(run) = layer
                .find_run(&self.mailbox_id)
                .filter(|_| !keys.is_empty())
            {
                add_searches(run, &self.mailbox_id, keys, &mut prefetch);
            }
        }
        StoreError::NotCached(prefetch)
    }

    /// Answers a miss with the mailbox's whole index, about a page per layer for most mailboxes, so that
    /// an operation on many cells is repeated once and not once per page.
    #[cold]
    fn describe_index_miss(&self, error: StoreError) -> StoreError {
        let StoreError::NotCached(_) = error else {
            return error;
        };
        let mut prefetch = Prefetch::default();
        for run in self
            .layers
            .iter()
            .filter_map(|layer| layer.find_run(&self.mailbox_id))
        {
            run.add_index_range(&self.mailbox_id, &mut prefetch);
        }
        StoreError::NotCached(prefetch)
    }

    fn locate_cell(&mut self, cell_id: &CellId) -> Result<Location<'a>, StoreError> {
        self.locate_among(cell_id, self.memtables, (0..self.layers.len()).rev())
    }

    /// Searches `memtables`, and then the layers at `layer_indexes`.
    #[inline]
    fn locate_among(
        &mut self,
        cell_id: &CellId,
        memtables: [Option<&'a Memtable>; 2],
        layer_indexes: impl Iterator<Item = usize>,
    ) -> Result<Location<'a>, StoreError> {
        let key = CellKey {
            mailbox_id: self.mailbox_id,
            cell_id: *cell_id,
        };
        let hash = self.hasher.hash_cell(&self.mailbox_id, cell_id);
        for memtable in memtables.iter().flatten() {
            if let Some(entry) = memtable.entries.find_value(hash, &key) {
                return Ok(entry
                    .body
                    .as_deref()
                    .map_or(Location::Removed(entry.marker), Location::Memory));
            }
        }
        let probe = FilterProbe::from_hash(hash);
        let filters = &self.shard.cold.layers.get_totals().filters;
        for layer_index in layer_indexes {
            if (filters[layer_index].as_ref()).is_none_or(|filter| filter.may_contain(probe))
                && let Some(run) = self.layers[layer_index].probe_cell(&self.mailbox_id, probe)
                && let Some(entries) = run.find_mailbox(&self.mailbox_id)
                && let Some(entry) = self
                    .page_cache
                    .find_entry(run, entries.indexes, to_sort_key(cell_id))
                    .map_err(|error| self.describe_index_miss(error))?
            {
                return Ok(match entry {
                    Entry::Cell { body_index } => Location::Run {
                        layer_index,
                        body_index,
                    },
                    Entry::Marker(marker) => Location::Removed(marker),
                });
            }
        }
        Ok(Location::Absent)
    }

    fn open_scan(&mut self, first_key: u128) -> Result<Scan<'a>, StoreError> {
        let mut scan = Scan::default();
        let mut layers = self.layers;
        for (age, memtable) in self.memtables.into_iter().flatten().enumerate() {
            let Some(changes) = memtable.find_mailbox(self.hasher, &self.mailbox_id) else {
                continue;
            };
            let CellKeys {
                sorted,
                unsorted,
                has_removals,
            } = memtable.list_cell_keys(&self.mailbox_id, changes);
            scan.has_memory_removals |= has_removals;
            let keys = unsorted.into_iter().filter(|key| *key >= first_key);
            (scan.tiers).push((None, Candidates::Memory(keys.map(Reverse).collect())));
            if let Some(keys) = sorted {
                let indexes = keys.partition_point(|key| *key < first_key)..keys.len();
                (scan.tiers).push((None, Candidates::SortedMemory { keys, indexes }));
            }
            // The common case for an online device: its runs hold only tombstones and garbage.
            if age == 0 && u64::from(changes.cell_count) == changes.summary.cell_count {
                layers = &[];
                break;
            }
        }
        for (layer_index, layer) in layers.iter().enumerate().rev() {
            let Some(run) = layer.find_run(&self.mailbox_id) else {
                continue;
            };
            match run.find_mailbox(&self.mailbox_id) {
                Some(MailboxEntries {
                    mut indexes,
                    has_cells: true,
                }) => {
                    indexes.start =
                        (self.page_cache).find_lower_bound(run, indexes.clone(), first_key)?;
                    scan.tiers.push((
                        None,
                        Candidates::Run {
                            run,
                            layer_index,
                            indexes,
                        },
                    ));
                }
                Some(_) => scan.marker_indexes.push(layer_index),
                None => {}
            }
        }
        for (head, candidates) in &mut scan.tiers {
            *head = candidates.read_candidate(self.page_cache)?;
        }
        Ok(scan)
    }
}

impl Candidates<'_> {
    fn read_candidate(
        &mut self,
        page_cache: &mut PageCache,
    ) -> Result<Option<Candidate>, StoreError> {
        let from_memory = |key| Candidate {
            key,
            is_cell: true,
            layer_index: usize::MAX,
        };
        Ok(match self {
            Self::Memory(keys) => keys.pop().map(|Reverse(key)| from_memory(key)),
            Self::SortedMemory { keys, indexes } => {
                indexes.next().map(|index| from_memory(keys[index]))
            }
            Self::Run { indexes, .. } if indexes.start == indexes.end => None,
            Self::Run {
                run,
                layer_index,
                indexes,
            } => {
                let (key, entry) = decode_entry(&page_cache.read_entries(run, indexes.clone())?[0]);
                indexes.start += 1;
                let is_cell = matches!(entry, Entry::Cell { .. });
                Some(Candidate {
                    key,
                    is_cell,
                    layer_index: *layer_index,
                })
            }
        })
    }
}
