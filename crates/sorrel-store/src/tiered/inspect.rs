//! Reads everything that the storage key reveals about a data directory, for the storage audit.

use sorrel_wire::{CellId, MailboxId};

use super::StorageKey;

use super::log::record::{Record, UpdateRecord, decode_record};
use super::manifest::Manifest;

pub use super::checkpoint::{INTERVAL_SHARES, MIN_STAGGERED_BYTES};
pub use super::log_follower::LogFollower;
pub use super::policy::{LayerSize, MAX_LEVEL, MergePlan, MergeSchedule, Pressure};
use super::recovery::{open_log_file, replay_epoch};
use super::run::Run;

use super::run::scanner::{VerifiedEntry, visit_run};
use crate::fs::{Access, FileSystem};
use crate::{MailboxRange, ReadMode, Record as MailboxRecord, ShardId, StoreError};

/// A cell or a removal, as a file holds it.
#[derive(Debug, Clone, Copy)]
pub struct StoredEntry<'a> {
    /// Where it is.
    pub source: Source<'a>,
    /// Its mailbox.
    pub mailbox_id: MailboxId,
    /// Its cell.
    pub cell_id: CellId,
    /// What it says.
    pub value: StoredValue<'a>,
}

/// The file that holds an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source<'a> {
    /// A run. The runs of a shard are visited oldest first. During a merge, some entries are in both
    /// an input and the output.
    Run {
        /// The run's shard.
        shard: ShardId,
        /// The name of its file, which may hold runs of other shards too.
        file_name: &'a str,
    },
    /// The log, which is visited last, in arrival order.
    Log,
}

/// The contents of an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoredValue<'a> {
    /// A body. A newer entry may remove it.
    Cell(&'a [u8]),
    /// A removal.
    Marker,
}

/// Visits every intact entry, without changing the directory. A directory without a manifest has
/// none.
pub fn visit_entries(
    file_system: &dyn FileSystem,
    storage_key: &StorageKey,
    mut visit_entry: impl FnMut(StoredEntry<'_>),
) -> Result<(), StoreError> {
    let Some(manifest) = Manifest::read_file(file_system, storage_key)? else {
        return Ok(());
    };
    visit_runs(file_system, storage_key, &manifest, |source, run| {
        visit_run(run, file_system, MailboxRange::ALL, |key, entry| {
            let value = match entry {
                VerifiedEntry::Cell(body) => StoredValue::Cell(body),
                VerifiedEntry::Marker => StoredValue::Marker,
                VerifiedEntry::CorruptCell => return,
            };
            visit_entry(StoredEntry {
                source,
                mailbox_id: key.mailbox_id,
                cell_id: key.cell_id,
                value,
            });
        })
    })?;
    visit_log(file_system, storage_key, &manifest, |update| {
        let cells = update
            .iterate_cells()
            .map(|(cell_id, body)| (cell_id, StoredValue::Cell(body)));
        let markers = update
            .iterate_tombstones()
            .map(|(cell_id, _)| (cell_id, StoredValue::Marker));
        for (cell_id, value) in cells.chain(markers) {
            visit_entry(StoredEntry {
                source: Source::Log,
                mailbox_id: update.mailbox_id,
                cell_id,
                value,
            });
        }
    })
}

/// Visits every stored version of every record, in the order of [`visit_entries`].
pub fn visit_records(
    file_system: &dyn FileSystem,
    storage_key: &StorageKey,
    mut visit_record: impl FnMut(Source<'_>, MailboxId, &MailboxRecord),
) -> Result<(), StoreError> {
    let Some(manifest) = Manifest::read_file(file_system, storage_key)? else {
        return Ok(());
    };
    visit_runs(file_system, storage_key, &manifest, |source, run| {
        let mut scanner = run.scan_records(MailboxRange::ALL, ReadMode::Blocking);
        while let Some(entry) = scanner.read_entry()? {
            visit_record(
                source,
                entry.mailbox_id,
                &run.read_record(entry, ReadMode::Blocking)?,
            );
        }
        Ok(())
    })?;
    visit_log(file_system, storage_key, &manifest, |update| {
        if let Some(change) = update.record_change {
            visit_record(Source::Log, update.mailbox_id, &change.record);
        }
    })
}

/// Returns the number of cells and tombstones in the decrypted `records` of a log frame, or `None`
/// if they are malformed. It lets the fuzz targets reach the parser behind the encryption.
#[doc(hidden)]
pub fn count_log_entries(mut records: &[u8]) -> Option<usize> {
    let mut entry_count = 0;
    while !records.is_empty() {
        if let Record::Update(update) = decode_record(&mut records)? {
            entry_count += update.iterate_cells().count() + update.iterate_tombstones().count();
        }
    }
    Some(entry_count)
}

fn visit_runs(
    file_system: &dyn FileSystem,
    storage_key: &StorageKey,
    manifest: &Manifest,
    mut read_run: impl FnMut(Source<'_>, &Run) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    for record in &manifest.shards {
        for descriptor in record.iterate_runs() {
            let (run, _) = Run::open(
                file_system,
                storage_key,
                record.shard,
                *descriptor,
                &Default::default(),
            )?;
            let source = Source::Run {
                shard: record.shard,
                file_name: &descriptor.get_file_name(),
            };
            read_run(source, &run)?;
        }
    }
    Ok(())
}

fn visit_log(
    file_system: &dyn FileSystem,
    storage_key: &StorageKey,
    manifest: &Manifest,
    mut visit_update: impl FnMut(UpdateRecord<'_>),
) -> Result<(), StoreError> {
    let mut position = manifest.checkpoint.position;
    for epoch in manifest.checkpoint.epochs {
        let file = open_log_file(file_system, epoch.file_index, Access::Read)?;
        let visit_record = |record: Record<'_>| {
            if let Record::Update(update) = record {
                visit_update(update);
            }
        };
        position = replay_epoch(&*file, storage_key, epoch, position, visit_record)?.position;
    }
    Ok(())
}
