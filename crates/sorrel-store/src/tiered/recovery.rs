//! Opens a data directory. Reads the manifest, each run's directory and the log, but no run's index
//! or bodies, so the time depends on mailboxes and not on cells.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::RngExt;
use rand::rngs::ChaCha20Rng;

use super::StorageKey;
use super::context::Context;
use super::layer::Layer;
use super::log::frame::FrameReader;
use super::log::record::{Record, decode_record};
use super::log::{self, LogEpoch, LogTail};
use super::manifest::{Checkpoint, Manifest, ShardRecord};
use super::run::Run;
use super::run::format::{RunDescriptor, RunId};
use super::state::State;
use super::summaries::overlay_rows;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File, FileSystem, is_disk_full};
use crate::{LogPosition, MailboxRange, StoreError, StoreOptions};

/// Reads the manifest, or creates an empty store if the directory holds none.
pub(super) fn load_manifest(
    context: &Context,
    rng: &mut ChaCha20Rng,
) -> Result<Manifest, StoreError> {
    let file_system = &*context.file_system;
    if let Some(manifest) = Manifest::read_file(file_system, &context.storage_key)? {
        if manifest.config != context.config {
            let stored_count = manifest.config.layout.get_shard_count();
            let detail = format!(
                "shard_count or digest_key differs from the directory's, which has shard_count={stored_count}"
            );
            return Err(StoreError::Incompatible { detail });
        }
        return Ok(manifest);
    }
    // An interrupted creation leaves at most empty log files and a temporary manifest.
    for name in file_system.list_files()? {
        let is_data_file = RunId::is_file_name(&name) || log::FILE_NAMES.contains(&&*name);
        if is_data_file && file_system.open_file(&name, Access::Read)?.get_length()? > 0 {
            return Err(StoreError::Corrupt {
                detail: "manifest is missing".into(),
            });
        }
    }
    for name in log::FILE_NAMES {
        // Syncing the directory makes the name durable, but not the file.
        file_system.create_file(name)?.sync_data()?;
    }
    let manifest = Manifest {
        is_outdated: false,
        config: context.config,
        checkpoint: Checkpoint {
            position: LogPosition(0),
            metadata: Default::default(),
            epochs: [0, 1].map(|file_index| LogEpoch::generate(file_index, rng)),
        },
        scrub_cursor: 0,
        shards: Vec::new(),
    };
    manifest.write_file(file_system, &context.storage_key, rng.random())?;
    Ok(manifest)
}

/// Opens the runs that `manifest` names and removes all others.
pub(super) fn load_state(
    context: &Context,
    manifest: &Manifest,
    options: &StoreOptions,
) -> Result<State, StoreError> {
    let mut state = State::new(context, options);
    state.metadata = manifest.checkpoint.metadata.clone();
    for descriptor in manifest.iterate_runs() {
        Run::start_directory_readahead(&*context.file_system, descriptor);
    }
    for record in &manifest.shards {
        if !load_shard(context, record, &mut state, |_, _| Ok(None))?.is_empty() {
            let detail = format!("a run of shard={} is damaged or missing", record.shard.0);
            return Err(StoreError::Corrupt { detail });
        }
    }
    remove_unlisted_runs(context, manifest)?;
    Ok(state)
}

/// Removes the run files that `manifest` does not name.
pub(super) fn remove_unlisted_runs(context: &Context, manifest: &Manifest) -> io::Result<()> {
    // After a process crash the manifest's rename may not be durable, and the runs that the
    // previous manifest names must outlive it.
    context.file_system.sync_directory()?;
    let file_bytes: BTreeMap<_, _> = (manifest.iterate_runs())
        .map(|run| (run.get_file_name(), run.get_file_bytes()))
        .collect();
    (context.run_file_bytes).store(file_bytes.values().sum(), Ordering::Relaxed);
    for name in context.file_system.list_files()? {
        if RunId::is_file_name(&name) && !file_bytes.contains_key(&name) {
            context.file_system.remove_file(&name)?;
        }
    }
    Ok(())
}

/// Calls `replace_run` for the runs that are missing or have a damaged directory, and returns their
/// ranges. The shard's summaries and totals are then wrong.
pub(super) fn load_shard(
    context: &Context,
    record: &ShardRecord,
    state: &mut State,
    mut replace_run: impl FnMut(RunDescriptor, MailboxRange) -> Result<Option<Run>, StoreError>,
) -> Result<Vec<MailboxRange>, StoreError> {
    let shard = &mut state.shards[usize::from(record.shard.0)];
    let (mut rows, mut lost_ranges) = (Vec::new(), Vec::new());
    for (header, descriptors) in &record.layers {
        let (mut runs, mut newer_rows) = (Vec::new(), Vec::new());
        let mut remainder = context.config.layout.get_range(record.shard);
        remainder.first = remainder.first.max(header.first_id);
        for descriptor in descriptors {
            let range = MailboxRange {
                last: descriptor.last_id.min(remainder.last),
                ..remainder
            };
            remainder = remainder.skip_through(Some(range.last));
            let (file_system, storage_key) = (&*context.file_system, &context.storage_key);
            let (run, directory) = match Run::open(
                file_system,
                storage_key,
                record.shard,
                *descriptor,
                &context.fault_counter,
            ) {
                Err(StoreError::CorruptShard { .. }) => {
                    lost_ranges.push(range);
                    runs.extend(replace_run(*descriptor, range)?.map(Arc::new));
                    continue;
                }
                result => result?,
            };
            newer_rows.extend(
                (directory.iter())
                    .filter(|mailbox| mailbox.mailbox_id >= header.first_id)
                    .map(|mailbox| (u128::from_be_bytes(mailbox.mailbox_id.0), mailbox.summary)),
            );
            runs.push(Arc::new(run));
        }
        rows = overlay_rows(rows.into_iter(), newer_rows).collect();
        shard.cold.layers.push(Layer::new(*header, runs));
    }
    shard.set_cold_totals(context.config.layout, &rows, record.record_totals.clone());
    shard.generations = record.generations;
    shard.cold.generations = record.generations;
    Ok(lost_ranges)
}

pub(super) fn open_log_file(
    file_system: &dyn FileSystem,
    file_index: usize,
    access: Access,
) -> Result<Arc<dyn File>, StoreError> {
    let name = log::FILE_NAMES[file_index];
    file_system
        .open_file(name, access)
        .map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => StoreError::Corrupt {
                detail: format!("{name} is missing"),
            },
            _ => error.into(),
        })
}

/// Returns whether a frame after `previous_position` may come next, when a replay from `start` is at
/// `position`. An [extended](super::TieredStore::extend_blocked_checkpoint) checkpoint covers the first frames.
pub(super) fn is_next_frame(
    previous_position: LogPosition,
    start: LogPosition,
    position: LogPosition,
) -> bool {
    previous_position == position || (previous_position < start && position == start)
}

/// Visits the records of `epoch` after `start`, and returns where it ends.
pub(super) fn replay_epoch(
    file: &dyn File,
    storage_key: &StorageKey,
    epoch: LogEpoch,
    start: LogPosition,
    mut visit_record: impl FnMut(Record<'_>),
) -> Result<LogTail, StoreError> {
    let mut reader = FrameReader::new(file, epoch.derive_keys(storage_key))?;

    let (mut last_frame_offset, mut offset, mut position) = (0, 0, start);
    while let Some(mut frame) = reader.read_frame()? {
        if !is_next_frame(frame.previous_position, start, position) {
            let detail = format!(
                "log ends at position={} but continues after position={}",
                position.0, frame.previous_position.0
            );
            return Err(StoreError::Corrupt { detail });
        }
        let mut covered_count = position.0 - frame.previous_position.0;
        while !frame.records.is_empty() {
            let record = decode_record(&mut frame.records).ok_or_else(|| StoreError::Corrupt {
                detail: format!("log record after position={} is malformed", position.0),
            })?;
            if covered_count > 0 {
                covered_count -= 1;
                continue;
            }
            visit_record(record);
            position.0 += 1;
        }
        last_frame_offset = std::mem::replace(&mut offset, reader.offset);
    }
    Ok(LogTail {
        epoch,
        last_frame_offset,
        offset,
        position,
    })
}

/// Makes the last frame durable and whole, which it may not be after a crash. A sync alone is not
/// enough: after a failed fsync the frame stays readable, but no later fsync writes it.
pub(super) fn rewrite_last_frame(
    file: &dyn File,
    storage_key: &StorageKey,
    tail: &LogTail,
) -> Result<(), StoreError> {
    let mut reader = FrameReader::new(file, tail.epoch.derive_keys(storage_key))?;
    reader.offset = tail.last_frame_offset;
    let sealed_frame = reader.read_sealed_frame()?;
    let mut buffer = AlignedBuffer::default();
    let frame = buffer.get_slice(sealed_frame.len());
    frame.copy_from_slice(&sealed_frame);
    match file.write_all_at(frame, tail.last_frame_offset) {
        // A torn frame may lack one block, and a store must open on a full disk.
        Err(error) if is_disk_full(&error) => {
            let offsets = (tail.last_frame_offset..).step_by(BLOCK_BYTES);
            for (block, offset) in frame.chunks(BLOCK_BYTES).zip(offsets) {
                (file.write_all_at(block, offset))
                    .or_else(|error| is_disk_full(&error).then_some(()).ok_or(error))?;
            }
        }
        result => result?,
    }
    Ok(file.sync_data()?)
}
