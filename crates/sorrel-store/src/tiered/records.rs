//! Reads and totals of records across the tiers. The newest tier that has a record decides.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};
use sorrel_wire::MailboxId;

use super::TieredStore;
use super::layer::select_runs;
use super::run::Run;
use super::run::records::{PageEntry, RECORD_OVERHEAD_BYTES, read_newest_entry};
use super::shard::Shard;
use super::state::State;
use super::summaries::ShardTotals;
use crate::{
    Digest, DigestKey, MailboxRange, Prefetch, ReadMode, Record, ShardLayout, StoreError, Summary,
};

/// A new record, and what the totals must forget of the previous one, so that replay reads no run.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecordChange {
    pub record: Record,
    previous_summary: Summary,
    previous_bytes: u64,
}

/// The records of one shard.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RecordTotals {
    pub summaries: ShardTotals,
    /// An upper bound of their size in a run.
    pub byte_count: u64,
}

impl RecordChange {
    pub fn new(
        digest_key: &DigestKey,
        mailbox_id: &MailboxId,
        previous: Option<&Record>,
        record: Record,
    ) -> Self {
        let summarize_record = |record| digest_key.summarize_record(mailbox_id, record);
        Self {
            record,
            previous_summary: previous.map(summarize_record).unwrap_or_default(),
            previous_bytes: previous.map_or(0, count_record_bytes),
        }
    }
}

impl RecordTotals {
    pub fn new(layout: ShardLayout) -> Self {
        Self {
            summaries: ShardTotals::new(layout),
            byte_count: 0,
        }
    }

    pub fn apply_change(
        &mut self,
        digest_key: &DigestKey,
        mailbox_id: &MailboxId,
        change: &RecordChange,
    ) {
        self.summaries.replace_summary(
            u128::from_be_bytes(mailbox_id.0),
            change.previous_summary,
            digest_key.summarize_record(mailbox_id, &change.record),
        );
        self.byte_count += count_record_bytes(&change.record);
        self.byte_count -= change.previous_bytes;
    }
}

impl TieredStore {
    pub(super) fn read_record(
        &mut self,
        mailbox_id: &MailboxId,
    ) -> Result<Option<Record>, StoreError> {
        if let Some(record) = self.state.record_cache.find_record(mailbox_id) {
            return Ok(record.clone());
        }
        if let Some(record) = find_in_memtables(&self.state, mailbox_id) {
            return Ok(Some(record.clone()));
        }
        let record = read_from_layers(&self.state, mailbox_id, self.page_cache.read_mode)?;
        (self.state.record_cache).replace_record(mailbox_id, record.as_ref());
        Ok(record)
    }

    pub(super) fn prefetch_record_entries(&self, mailbox_id: &MailboxId) {
        let shard = self.state.get_shard(mailbox_id);
        (shard.record_totals.summaries).prefetch_bucket(u128::from_be_bytes(mailbox_id.0));
        if let Some(record) = self.state.record_cache.find_record(mailbox_id) {
            prefetch_index(std::slice::from_ref(record), 1);
        }
        (shard.active.records).prefetch_slot(self.state.hasher.hash_mailbox(mailbox_id));
    }

    pub(super) fn read_seal(&mut self, mailbox_id: &MailboxId) -> Result<bool, StoreError> {
        if (self.state.unsealed_cache).contains(&self.state.hasher, mailbox_id) {
            return Ok(false);
        }
        let is_sealed = self.find_seal(mailbox_id)?;
        if !is_sealed {
            (self.state.unsealed_cache).insert(&self.state.hasher, mailbox_id);
        }
        Ok(is_sealed)
    }

    /// Every version after a sealed one is sealed, so runs without the seal need no read.
    fn find_seal(&self, mailbox_id: &MailboxId) -> Result<bool, StoreError> {
        let shard = self.state.get_shard(mailbox_id);
        let mut memtables = shard
            .get_visible_frozen()
            .into_iter()
            .chain([&shard.active]);
        if memtables.any(|memtable| memtable.sealed_ids.contains(mailbox_id)) {
            return Ok(true);
        }
        let hashes = LazyCell::new(|| self.state.hasher.hash_record(mailbox_id));
        let candidates = (shard.get_visible_layers().iter().rev())
            .filter(|layer| layer.totals.has_seals)
            .filter_map(|layer| layer.find_run(mailbox_id))
            .filter(|run| run.records.may_have_seal(*hashes));
        let found = find_in_runs(candidates, mailbox_id, self.page_cache.read_mode)?;
        Ok(found.is_some_and(|(_, entry)| entry.is_sealed))
    }

    /// Returns the first `limit` records in `range`, which is within `shard`.
    pub(super) fn list_shard_records(
        &self,
        shard: &Shard,
        range: MailboxRange,
        limit: usize,
    ) -> Result<Vec<(MailboxId, Digest)>, StoreError> {
        let (layers, mut remainder) = (shard.get_visible_layers(), range);
        let mut digests = BTreeMap::new();
        // Each round ends with the first run that ends, so it reads one run per layer.
        while digests.len() < limit
            && let Some(last) = (layers.iter())
                .filter_map(|layer| Some(layer.select_runs(remainder).next()?.1.last))
                .min()
        {
            let runs: Vec<_> = select_runs(layers, MailboxRange { last, ..remainder }).collect();
            read_digests(&runs, limit, self.page_cache.read_mode, &mut digests)?;
            remainder = remainder.skip_through(Some(last));
        }
        let digest_key = &self.state.config.digest_key;
        for memtable in shard
            .get_visible_frozen()
            .into_iter()
            .chain([&shard.active])
        {
            let records = memtable.records.iterate_entries();
            digests.extend(
                records
                    .filter(|(mailbox_id, _)| range.contains(mailbox_id))
                    .map(|(id, record)| (*id, digest_key.summarize_record(id, record).digest)),
            );
        }
        Ok(digests.into_iter().take(limit).collect())
    }

    /// `range` is within `shard`.
    pub(super) fn summarize_record_range(
        &self,
        shard: &Shard,
        range: MailboxRange,
    ) -> Result<Summary, StoreError> {
        if let Some(summary) = shard.record_totals.summaries.summarize_buckets(range) {
            return Ok(summary);
        }
        let records = self.list_shard_records(shard, range, usize::MAX)?;
        let to_summary = |(_, digest)| Summary {
            cell_count: 1,
            digest,
        };
        Ok(records.into_iter().map(to_summary).sum())
    }
}

pub(super) fn count_record_bytes(record: &Record) -> u64 {
    RECORD_OVERHEAD_BYTES + record.value.len() as u64
}

/// Adds the records of `runs`, which are newest first, until `digests` has `limit`.
fn read_digests(
    runs: &[(&Arc<Run>, MailboxRange)],
    limit: usize,
    read_mode: ReadMode,
    digests: &mut BTreeMap<MailboxId, Digest>,
) -> Result<(), StoreError> {
    let scanners = runs
        .iter()
        .map(|(run, range)| run.scan_records(*range, read_mode));
    let mut scanners: Vec<_> = scanners.collect();
    while digests.len() < limit {
        match read_newest_entry(&mut scanners) {
            Ok(Some((_, entry))) => digests.insert(entry.mailbox_id, entry.digest),
            Ok(None) => break,
            Err(StoreError::NotCached(_)) => {
                let mut prefetch = Prefetch::default();
                for (run, range) in runs {
                    run.add_record_pages(*range, limit, &mut prefetch);
                }
                return Err(StoreError::NotCached(prefetch));
            }
            Err(error) => return Err(error),
        };
    }
    Ok(())
}

pub(super) fn read_from_layers(
    state: &State,
    mailbox_id: &MailboxId,
    read_mode: ReadMode,
) -> Result<Option<Record>, StoreError> {
    let hashes = state.hasher.hash_record(mailbox_id);
    let layers = state
        .get_shard(mailbox_id)
        .get_visible_layers()
        .iter()
        .rev();
    let runs = layers.filter_map(|layer| layer.find_run(mailbox_id));
    let candidates = runs.filter(|run| run.records.may_have_record(hashes));
    find_in_runs(candidates, mailbox_id, read_mode)?
        .map(|(run, entry)| run.read_record(entry, read_mode))
        .transpose()
}

pub(super) fn find_in_memtables<'a>(
    state: &'a State,
    mailbox_id: &MailboxId,
) -> Option<&'a Record> {
    let (shard, hasher) = (state.get_shard(mailbox_id), &state.hasher);
    (shard.active.find_record(hasher, mailbox_id))
        .or_else(|| shard.get_visible_frozen()?.find_record(hasher, mailbox_id))
}

fn find_in_runs<'a>(
    runs: impl Iterator<Item = &'a Arc<Run>>,
    mailbox_id: &MailboxId,
    read_mode: ReadMode,
) -> Result<Option<(&'a Run, PageEntry)>, StoreError> {
    for run in runs {
        let mut scanner = run.scan_records(MailboxRange::from_mailbox(*mailbox_id), read_mode);
        if let Some(entry) = scanner.read_entry()? {
            return Ok(Some((run, entry)));
        }
    }
    Ok(None)
}
