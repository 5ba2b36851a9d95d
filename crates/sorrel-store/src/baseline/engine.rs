//! A key-value map on fjall with asynchronous group commit.
//!
//! fjall holds its journal lock during an fsync, so a writer thread commits the batches, and an
//! overlay serves reads of the writes that it has not committed yet.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use fjall::config::PinningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Slice};

use crate::{LogPosition, Notifier, StoreError};

/// Beyond this many uncommitted writes, [`Engine::is_full`] holds.
const MAX_PENDING_WRITES: usize = 128 * 1024;
const CACHE_BYTES: u64 = 256 << 20;
const POSITION_KEY: &[u8] = b"p";

pub(super) struct Engine {
    database: Database,
    keyspace: Keyspace,
    overlay: BTreeMap<Slice, (LogPosition, Option<Slice>)>,
    overlay_order: VecDeque<(LogPosition, Slice)>,
    batch: Batch,
    submitted_position: LogPosition,
    durable_position: LogPosition,
    writer: Option<(Sender<Batch>, JoinHandle<()>)>,
    results: Receiver<fjall::Result<LogPosition>>,
}

#[derive(Default)]
struct Batch {
    position: LogPosition,
    writes: Vec<(Slice, Option<Slice>)>,
    sweeps: Vec<Sweep>,
}

/// Deletes, after a commit, the entries from `first` to `last` whose value is below `threshold`.
pub(super) struct Sweep {
    pub first: Slice,
    pub last: Slice,
    pub threshold: Slice,
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
                Self::Io(error)
            }
            fjall::Error::Locked | fjall::Error::Poisoned => Self::Io(io::Error::other(error)),
            _ => Self::Corrupt {
                detail: error.to_string(),
            },
        }
    }
}

impl Engine {
    pub fn open(directory: &Path, notifier: Notifier) -> Result<Self, StoreError> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .open()?;
        let keyspace = database.keyspace("cells", || {
            KeyspaceCreateOptions::default()
                .with_kv_separation(Some(KvSeparationOptions::default()))
                // The block cache never admits a block larger than one of its shards, so an
                // unpinned filter or index would be read and checksummed again on every lookup.
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
        })?;
        // After a process crash, recovered writes may be in the page cache only.
        database.persist(PersistMode::SyncAll)?;
        let position = match keyspace.get(POSITION_KEY)? {
            Some(value) => LogPosition(super::decode_value(&value)?),
            None => LogPosition(0),
        };
        let (batch_sender, batches) = channel::<Batch>();
        let (result_sender, results) = channel();
        let handles = (database.clone(), keyspace.clone());
        let thread = std::thread::Builder::new()
            .name("store-writer".into())
            .spawn(move || {
                while let Ok(batch) = batches.recv() {
                    let group = std::iter::once(batch).chain(batches.try_iter()).collect();
                    let result = commit_group(&handles.0, &handles.1, group);
                    let has_failed = result.is_err();
                    if result_sender.send(result).is_err() {
                        return;
                    }
                    notifier();
                    if has_failed {
                        return;
                    }
                }
            })?;
        Ok(Self {
            database,
            keyspace,
            overlay: BTreeMap::new(),
            overlay_order: VecDeque::new(),
            batch: Batch {
                position,
                ..Batch::default()
            },
            submitted_position: position,
            durable_position: position,
            writer: Some((batch_sender, thread)),
            results,
        })
    }

    pub fn is_full(&self) -> bool {
        self.overlay_order.len() > MAX_PENDING_WRITES
    }

    pub fn get_position(&self) -> LogPosition {
        self.batch.position
    }

    pub fn get_disk_bytes(&self) -> Result<u64, StoreError> {
        Ok(self.database.disk_space()?)
    }

    /// Starts a mutation, to which the following writes belong.
    pub fn advance_position(&mut self) -> LogPosition {
        self.batch.position.0 += 1;
        self.batch.position
    }

    pub fn write_value(&mut self, key: Slice, value: Option<Slice>) {
        self.overlay
            .insert(key.clone(), (self.batch.position, value.clone()));
        self.overlay_order
            .push_back((self.batch.position, key.clone()));
        self.batch.writes.push((key, value));
    }

    pub fn schedule_sweep(&mut self, sweep: Sweep) {
        self.batch.sweeps.push(sweep);
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
        match self.overlay.get(key) {
            Some((_, value)) => Ok(value.clone()),
            None => Ok(self.keyspace.get(key)?),
        }
    }

    pub fn contains_key(&self, key: &[u8]) -> Result<bool, StoreError> {
        match self.overlay.get(key) {
            Some((_, value)) => Ok(value.is_some()),
            None => Ok(self.keyspace.contains_key(key)?),
        }
    }

    /// Returns the first `limit` keys above `after`, up to and including `last`.
    pub fn list_keys(
        &self,
        after: &[u8],
        last: &[u8],
        limit: usize,
    ) -> Result<Vec<Slice>, StoreError> {
        let bounds = (Bound::Excluded(after), Bound::Included(last));
        let pending = self
            .overlay
            .range::<[u8], _>(bounds)
            .filter(|(_, (_, value))| value.is_some());
        let mut keys: Vec<_> = pending.map(|(key, _)| key.clone()).take(limit).collect();
        let committed = self
            .keyspace
            .range::<&[u8], _>(bounds)
            .map(fjall::Guard::key);
        let is_shadowed = |key: &Slice| self.overlay.contains_key(key);
        for key in committed
            .filter(|key| !key.as_ref().is_ok_and(is_shadowed))
            .take(limit)
        {
            keys.push(key?);
        }
        keys.sort_unstable();
        keys.truncate(limit);
        Ok(keys)
    }

    /// Returns the committed entries whose key starts with `tag`.
    pub fn scan_committed(
        &self,
        tag: u8,
    ) -> impl Iterator<Item = fjall::Result<(Slice, Slice)>> + use<> {
        self.keyspace.prefix([tag]).map(fjall::Guard::into_inner)
    }

    pub fn submit_batch(&mut self) {
        let position = self.batch.position;
        if position > self.submitted_position
            && let Some((sender, _)) = &self.writer
        {
            self.submitted_position = position;
            let batch = std::mem::replace(
                &mut self.batch,
                Batch {
                    position,
                    ..Batch::default()
                },
            );
            // A writer that has stopped has left its error in `results`.
            sender.send(batch).ok();
        }
    }

    pub fn poll_durable_position(&mut self) -> Result<LogPosition, StoreError> {
        while let Ok(result) = self.results.try_recv() {
            self.durable_position = result?;
        }
        let durable_position = self.durable_position;
        while let Some((position, key)) = self
            .overlay_order
            .pop_front_if(|entry| entry.0 <= durable_position)
        {
            if self
                .overlay
                .get(&key)
                .is_some_and(|entry| entry.0 == position)
            {
                self.overlay.remove(&key);
            }
        }
        Ok(durable_position)
    }

    pub fn wait_until_durable(&mut self) -> Result<(), StoreError> {
        self.submit_batch();
        while self.poll_durable_position()? < self.submitted_position {
            self.durable_position = self.results.recv().map_err(io::Error::other)??;
        }
        Ok(())
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            thread.join().ok();
        }
    }
}

fn commit_group(
    database: &Database,
    keyspace: &Keyspace,
    group: Vec<Batch>,
) -> fjall::Result<LogPosition> {
    let mut position = LogPosition(0);
    let mut sweeps = Vec::new();
    // All writes of a fjall batch share one sequence number, so each key may appear only once.
    let mut writes = BTreeMap::new();
    for batch in group {
        position = batch.position;
        writes.extend(batch.writes);
        sweeps.extend(batch.sweeps);
    }
    let mut commit = database.batch().durability(Some(PersistMode::SyncData));
    for (key, value) in writes {
        match value {
            Some(value) => commit.insert(keyspace, key, value),
            None => commit.remove(keyspace, key),
        }
    }
    commit.insert(keyspace, POSITION_KEY, super::encode_value(&position.0));
    commit.commit()?;

    for sweep in sweeps {
        let mut removals = database.batch();
        for entry in keyspace.range(sweep.first..=sweep.last) {
            let (key, value) = entry.into_inner()?;
            if value < sweep.threshold {
                removals.remove(keyspace, key);
            }
        }
        removals.commit()?;
    }
    Ok(position)
}
