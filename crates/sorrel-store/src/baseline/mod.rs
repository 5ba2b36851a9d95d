//! The baseline store: everything goes through fjall, unencrypted.
//!
//! fjall keeps a sequence number per entry and appends bodies in arrival order, so its files reveal
//! which mailboxes were written together. A body that fails fjall's checksum is reported as
//! [`StoreError::Corrupt`], not per cell.

mod engine;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use fjall::Slice;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sorrel_wire::{Cell, CellId, MailboxId};

use self::engine::{Engine, Sweep};
use crate::summary_index::SummaryIndex;
use crate::update::UpdatePlan;
use crate::{
    Applied, CellKey, CellPage, EntryState, LogPosition, MailboxRange, Notifier, ScrubReport,
    ShardId, Store, StoreConfig, StoreError, Summary, Update, Usage,
};

const FORMAT_VERSION: u32 = 1;
const CELL_TAG: u8 = b'c';
const FORMAT_TAG: u8 = b'f';
const GENERATION_TAG: u8 = b'g';
const METADATA_TAG: u8 = b'm';
const SUMMARY_TAG: u8 = b's';
const TOMBSTONE_TAG: u8 = b't';
const LAST_CELL_ID: CellId = CellId([u8::MAX; 16]);

/// A [`Store`] on the fjall LSM engine.
pub struct FjallStore {
    config: StoreConfig,
    directory: PathBuf,
    engine: Engine,
    summaries: SummaryIndex,
    generations: Vec<Generations>,
    metadata: BTreeMap<Vec<u8>, Vec<u8>>,
    scrub_cursor: Option<CellKey>,
    disk_bytes: u64,
    available_bytes: u64,
}

/// A shard's current tombstone generation, and the sizes of it and of the previous one.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Generations {
    current: u64,
    tombstone_counts: [u64; 2],
}

impl FjallStore {
    /// Opens the store in `directory`, or creates it if the directory is empty or missing.
    pub fn open(
        directory: &Path,
        config: StoreConfig,
        notifier: Notifier,
    ) -> Result<Self, StoreError> {
        let mut engine = Engine::open(directory, notifier)?;
        let fingerprint = config
            .digest_key
            .summarize_cell(&MailboxId([0; 16]), &LAST_CELL_ID);
        let format = encode_value(&(FORMAT_VERSION, config.layout, fingerprint));
        match engine.read_value(&[FORMAT_TAG])? {
            None => engine.write_value([FORMAT_TAG].into(), Some(format)),
            Some(stored) if stored == format => {}
            Some(_) => {
                let detail = "format version, shard_count or digest_key differs".into();
                return Err(StoreError::Incompatible { detail });
            }
        }
        let mut store = Self {
            config,
            directory: directory.to_owned(),
            engine,
            summaries: SummaryIndex::new(),
            generations: vec![Generations::default(); config.layout.get_shard_count()],
            metadata: BTreeMap::new(),
            scrub_cursor: None,
            disk_bytes: 0,
            available_bytes: 0,
        };
        for entry in store.engine.scan_committed(SUMMARY_TAG) {
            let (key, value) = entry?;
            store
                .summaries
                .set_summary(&decode_value(&key[1..])?, decode_value(&value)?);
        }
        for entry in store.engine.scan_committed(GENERATION_TAG) {
            let (key, value) = entry?;
            store.generations[usize::from(decode_value::<u16>(&key[1..])?)] = decode_value(&value)?;
        }
        for entry in store.engine.scan_committed(METADATA_TAG) {
            let (key, value) = entry?;
            store.metadata.insert(key[1..].to_vec(), value.to_vec());
        }
        store.run_maintenance(Duration::ZERO)?;
        Ok(store)
    }

    fn write_summary(&mut self, mailbox_id: &MailboxId, summary: Summary) {
        self.summaries.set_summary(mailbox_id, summary);
        let value = (summary.cell_count > 0).then(|| encode_value(&summary));
        self.engine
            .write_value(encode_value(&(SUMMARY_TAG, mailbox_id)), value);
    }

    fn write_generations(&mut self, shard: ShardId, generations: Generations) {
        self.generations[usize::from(shard.0)] = generations;
        let key = encode_value(&(GENERATION_TAG, shard));
        self.engine
            .write_value(key, Some(encode_value(&generations)));
    }

    fn advance_generation(&mut self, shard: ShardId) {
        let previous = self.generations[usize::from(shard.0)];
        let generations = Generations {
            current: previous.current + 1,
            tombstone_counts: [0, previous.tombstone_counts[0]],
        };
        self.write_generations(shard, generations);
        let range = self.config.layout.get_range(shard);
        self.engine.schedule_sweep(Sweep {
            first: encode_key(TOMBSTONE_TAG, &range.first, &CellId([0; 16])).into(),
            last: encode_key(TOMBSTONE_TAG, &range.last, &LAST_CELL_ID).into(),
            threshold: previous.current.to_be_bytes().into(),
        });
    }
}

impl Store for FjallStore {
    fn apply_update(&mut self, update: Update<'_>) -> Result<Applied, StoreError> {
        if self.engine.is_full() {
            return Err(StoreError::Busy);
        }
        let mailbox_id = update.mailbox_id;
        let mut summary = self.summaries.get_summary(&mailbox_id);
        let mut plan = UpdatePlan::default();
        plan.compute(&update, summary.cell_count, |cell_id| {
            self.get_state(&mailbox_id, cell_id)
        })?;
        if plan.is_empty() {
            return Ok(plan.to_applied(self.engine.get_position()));
        }
        let position = self.engine.advance_position();
        for cell in plan.select_inserted(update.append) {
            let key = encode_key(CELL_TAG, &mailbox_id, &cell.id);
            self.engine
                .write_value(key.into(), Some(cell.body.as_ref().into()));
            summary += self.config.digest_key.summarize_cell(&mailbox_id, &cell.id);
        }
        let shard = self.config.layout.get_shard(&mailbox_id);
        let mut generations = self.generations[usize::from(shard.0)];
        for (cell_id, was_live) in &plan.tombstones {
            let key = encode_key(TOMBSTONE_TAG, &mailbox_id, cell_id);
            self.engine
                .write_value(key.into(), Some(generations.current.to_be_bytes().into()));
            if *was_live {
                self.engine
                    .write_value(encode_key(CELL_TAG, &mailbox_id, cell_id).into(), None);
                summary -= self.config.digest_key.summarize_cell(&mailbox_id, cell_id);
            }
        }
        if !plan.tombstones.is_empty() {
            generations.tombstone_counts[0] += plan.tombstones.len() as u64;
            self.write_generations(shard, generations);
        }
        self.write_summary(&mailbox_id, summary);
        Ok(plan.to_applied(position))
    }

    fn discard_cell(&mut self, key: &CellKey) -> Result<LogPosition, StoreError> {
        let engine_key = encode_key(CELL_TAG, &key.mailbox_id, &key.cell_id);
        if self.engine.contains_key(&engine_key)? {
            self.engine.advance_position();
            self.engine.write_value(engine_key.into(), None);
            let mut summary = self.summaries.get_summary(&key.mailbox_id);
            summary -= self
                .config
                .digest_key
                .summarize_cell(&key.mailbox_id, &key.cell_id);
            self.write_summary(&key.mailbox_id, summary);
        }
        Ok(self.engine.get_position())
    }

    fn rotate_tombstones(&mut self, shard: ShardId) -> Result<LogPosition, StoreError> {
        let position = self.engine.advance_position();
        self.advance_generation(shard);
        Ok(position)
    }

    fn delete_shard(&mut self, shard: ShardId) -> Result<LogPosition, StoreError> {
        let range = self.config.layout.get_range(shard);
        let keys = self.list_cell_keys(range, None, usize::MAX)?;
        let position = self.engine.advance_position();
        for key in keys {
            self.engine.write_value(
                encode_key(CELL_TAG, &key.mailbox_id, &key.cell_id).into(),
                None,
            );
        }
        for (mailbox_id, _) in self.list_mailboxes(range, None, usize::MAX) {
            self.write_summary(&mailbox_id, Summary::default());
        }
        self.advance_generation(shard);
        self.advance_generation(shard);
        Ok(position)
    }

    fn set_metadata(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<LogPosition, StoreError> {
        let position = self.engine.advance_position();
        self.engine.write_value(
            [&[METADATA_TAG], key].concat().into(),
            value.map(Slice::from),
        );
        match value {
            Some(value) => self.metadata.insert(key.to_vec(), value.to_vec()),
            None => self.metadata.remove(key),
        };
        Ok(position)
    }

    fn get_metadata(&self, key: &[u8]) -> Option<&[u8]> {
        self.metadata.get(key).map(Vec::as_slice)
    }

    fn list_metadata(&self, prefix: &[u8]) -> Vec<(&[u8], &[u8])> {
        crate::store::select_by_prefix(&self.metadata, prefix)
    }

    fn get_applied_position(&self) -> LogPosition {
        self.engine.get_position()
    }

    fn request_sync(&mut self) {
        self.engine.submit_batch();
    }

    fn poll_durable_position(&mut self) -> Result<LogPosition, StoreError> {
        self.engine.poll_durable_position()
    }

    fn run_maintenance(&mut self, _now: Duration) -> Result<(), StoreError> {
        self.engine.submit_batch();
        self.disk_bytes = self.engine.get_disk_bytes()?;
        self.available_bytes = crate::directory::get_available_bytes(&self.directory)?;
        Ok(())
    }

    fn get_state(
        &mut self,
        mailbox_id: &MailboxId,
        cell_id: &CellId,
    ) -> Result<EntryState, StoreError> {
        if self
            .engine
            .contains_key(&encode_key(CELL_TAG, mailbox_id, cell_id))?
        {
            return Ok(EntryState::Live);
        }
        let shard = self.config.layout.get_shard(mailbox_id);
        let oldest = self.generations[usize::from(shard.0)]
            .current
            .saturating_sub(1);
        Ok(
            match self
                .engine
                .read_value(&encode_key(TOMBSTONE_TAG, mailbox_id, cell_id))?
            {
                Some(generation) if generation[..] >= oldest.to_be_bytes()[..] => {
                    EntryState::Tombstone
                }
                _ => EntryState::Absent,
            },
        )
    }

    fn summarize_mailbox(&self, mailbox_id: &MailboxId) -> Summary {
        self.summaries.get_summary(mailbox_id)
    }

    fn summarize_range(&self, range: MailboxRange) -> Summary {
        self.summaries.summarize_range(range)
    }

    fn list_mailboxes(
        &self,
        range: MailboxRange,
        after: Option<MailboxId>,
        limit: usize,
    ) -> Vec<(MailboxId, Summary)> {
        self.summaries
            .iterate_mailboxes(range, after)
            .take(limit)
            .collect()
    }

    fn list_cell_ids(
        &mut self,
        mailbox_id: &MailboxId,
        after: Option<CellId>,
        limit: usize,
    ) -> Result<Vec<CellId>, StoreError> {
        if self.summaries.get_summary(mailbox_id).cell_count == 0 {
            return Ok(Vec::new());
        }
        let last = encode_key(CELL_TAG, mailbox_id, &LAST_CELL_ID);
        let cursor = after.map(|cell_id| encode_key(CELL_TAG, mailbox_id, &cell_id));
        let start = cursor.as_ref().map_or(&last[..17], |key| &key[..]);
        let keys = self.engine.list_keys(start, &last, limit)?;
        keys.iter().map(|key| decode_value(&key[17..])).collect()
    }

    fn read_cells(
        &mut self,
        mailbox_id: &MailboxId,
        cell_ids: &[CellId],
    ) -> Result<CellPage, StoreError> {
        let mut page = CellPage::default();
        for &id in cell_ids {
            if let Some(value) = self
                .engine
                .read_value(&encode_key(CELL_TAG, mailbox_id, &id))?
            {
                match Bytes::copy_from_slice(&value).try_into() {
                    Ok(body) => page.cells.push(Cell { id, body }),
                    Err(_) => page.corrupt_cell_ids.push(id),
                }
            }
        }
        Ok(page)
    }

    fn scrub_cells(&mut self, cell_budget: usize) -> Result<ScrubReport, StoreError> {
        let cursor = self.scrub_cursor;
        let (report, cursor) = crate::store::scrub_by_reading(self, cursor, cell_budget)?;
        self.scrub_cursor = cursor;
        Ok(report)
    }

    fn get_usage(&self) -> Usage {
        Usage {
            cell_count: self.summaries.get_cell_count(),
            mailbox_count: self.summaries.get_mailbox_count() as u64,
            tombstone_count: self
                .generations
                .iter()
                .flat_map(|shard| shard.tombstone_counts)
                .sum(),
            disk_bytes: self.disk_bytes,
            available_bytes: self.available_bytes,
        }
    }

    fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        self.engine.wait_until_durable()
    }
}

fn encode_key(tag: u8, mailbox_id: &MailboxId, cell_id: &CellId) -> [u8; 33] {
    let mut key = [tag; 33];
    key[1..17].copy_from_slice(&mailbox_id.0);
    key[17..].copy_from_slice(&cell_id.0);
    key
}

fn encode_value(value: &impl Serialize) -> Slice {
    postcard::to_stdvec(value)
        .expect("integers and arrays serialize")
        .into()
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    postcard::from_bytes(bytes).map_err(|error| StoreError::Corrupt {
        detail: error.to_string(),
    })
}
