//! Makes a store consistent that does not open, because a run's directory or the log is damaged or
//! a file is missing. It keeps every cell, record and frame that is intact.
//!
//! One manifest commits the result together with its [`LostData`]. Until then no file of the old one is
//! changed, so after a crash the next start repeats it. If the disk has no space for that, intermediate
//! manifests with [`PROGRESS_KEY`] replace the shards that are rewritten so far.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::channel;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use super::checkpoint::{build_manifest, describe_shard, flush_shards};
use super::context::Context;
use super::log::frame::FrameReader;
use super::log::record::{Control, Record, decode_record};
use super::log::{self, LogEpoch};
use super::manifest::{Checkpoint, Manifest, ShardRecord};
use super::records::{RecordChange, find_in_memtables, read_from_layers};
use super::recovery::{is_next_frame, load_shard, open_log_file, remove_unlisted_runs};
use super::run::Run;
use super::run::flush::Flush;
use super::run::page_cache::PageCache;
use super::run::rebuild::Rebuild;
use super::state::State;
use super::view::MailboxView;
use crate::fs::{Access, BLOCK_BYTES, is_disk_full};
use crate::lost_data::METADATA_KEY;
use crate::{
    EntryState, LogPosition, LostData, LostRange, ReadMode, ShardId, StoreError, StoreOptions,
};

/// Metadata of an incomplete salvage: the [`LostData`] of the shards that it has rewritten. Their runs do
/// not match the effects that the log records, so only a salvage may open such a manifest.
pub(super) const PROGRESS_KEY: &[u8] = b"store/salvage";

struct Salvage<'a> {
    context: &'a Arc<Context>,
    state: State,
    page_cache: PageCache,
    position: LogPosition,
    lost_data: LostData,
    /// The shards that this attempt has rewritten, as they were before the replay.
    rewritten_records: Vec<ShardRecord>,
}

/// Replaces `manifest` on the disk with one that opens, and returns that.
pub(super) fn salvage_store(
    context: &Arc<Context>,
    manifest: &mut Manifest,
    options: &StoreOptions,
    rng: &mut ChaCha20Rng,
) -> Result<Manifest, StoreError> {
    run_attempts(context, manifest, options, rng).map_err(|error| match error {
        StoreError::Io(error) if is_disk_full(&error) => {
            let message = format!(
                "a run or log file is damaged or missing, and the repair needs free space for one shard and \
                 the log's cells: {error}; free space or enlarge the volume, and start again"
            );
            io::Error::new(error.kind(), message).into()
        }
        error => error,
    })
}

fn run_attempts(
    context: &Arc<Context>,
    manifest: &mut Manifest,
    options: &StoreOptions,
    rng: &mut ChaCha20Rng,
) -> Result<Manifest, StoreError> {
    let (mut damaged_shards, mut committed_shards) = (BTreeSet::new(), BTreeSet::new());
    loop {
        // The output of an earlier attempt would use up the space for this one.
        remove_unlisted_runs(context, manifest)?;
        context.reserve_file.open_and_grow()?;
        let mut metadata = manifest.checkpoint.metadata.clone();
        let mut salvage = Salvage {
            context,
            state: State::new(context, options),
            page_cache: PageCache::new(),
            position: manifest.checkpoint.position,
            lost_data: LostData::decode(metadata.remove(PROGRESS_KEY).as_deref())?,
            rewritten_records: Vec::new(),
        };
        salvage.state.metadata = metadata;
        let pending_shards = &damaged_shards - &committed_shards;
        let result = (salvage.load_shards(manifest, &pending_shards, options, rng))
            .and_then(|()| salvage.replay_log(manifest))
            .and_then(|()| salvage.flush_state(manifest.scrub_cursor, rng));
        let rewritten_shards: BTreeSet<_> = salvage
            .rewritten_records
            .iter()
            .map(|record| record.shard)
            .collect();
        match result {
            Ok(new_manifest) => return salvage.commit_state(new_manifest, rng),
            Err(StoreError::Io(error))
                if is_disk_full(&error) && !rewritten_shards.is_subset(&committed_shards) =>
            {
                salvage.commit_progress(manifest, rng)?;
                committed_shards.extend(rewritten_shards);
            }
            // The replay has met a damaged page.
            Err(StoreError::CorruptShard { shard }) if damaged_shards.insert(shard) => {}
            Err(error @ StoreError::UnreadableShard { .. }) => {
                return Err(io::Error::other(error).into());
            }
            Err(error) => return Err(error),
        }
    }
}

impl Salvage<'_> {
    /// Rewrites `damaged_shards`, and the shards of which a run does not open.
    fn load_shards(
        &mut self,
        manifest: &Manifest,
        damaged_shards: &BTreeSet<ShardId>,
        options: &StoreOptions,
        rng: &mut ChaCha20Rng,
    ) -> Result<(), StoreError> {
        for record in &manifest.shards {
            let context = self.context;
            let mut complete_ranges = Vec::new();
            let ranges = load_shard(context, record, &mut self.state, |descriptor, range| {
                let file_system = &*context.file_system;
                match Run::open_file(
                    file_system,
                    &context.storage_key,
                    record.shard,
                    descriptor,
                    &context.fault_counter,
                ) {
                    Err(StoreError::CorruptShard { .. }) => Ok(None),
                    run => {
                        let mut run = run?;
                        let is_complete =
                            run.reconstruct_directory(&context.config.digest_key, range)?;
                        complete_ranges.extend(is_complete.then_some(range));
                        Ok(Some(run))
                    }
                }
            })?;
            if ranges.is_empty() && !damaged_shards.contains(&record.shard) {
                continue;
            }
            let shard = &mut self.state.shards[usize::from(record.shard.0)];
            let (input, rng) = ((record.shard, &shard.cold), ChaCha20Rng::from_rng(rng));
            let rebuild = Rebuild::new(self.context, input, false, options.slice_bytes, rng);
            let rebuilt = rebuild.write_runs(self.context)?;
            let ranges = ranges.into_iter().filter(|range| range.first <= range.last);
            // Each entry of `complete_ranges` stands for one run. Another layer's may have the same range.
            self.lost_data.ranges.extend(ranges.map(|range| {
                let index = complete_ranges.iter().position(|other| *other == range);
                LostRange {
                    cells: index
                        .map(|index| complete_ranges.swap_remove(index))
                        .map(|_| Vec::new()),
                    ..range.into()
                }
            }));
            self.lost_data
                .ranges
                .extend_from_slice(&rebuilt.lost_ranges);
            // Opening the new manifest removes the old runs.
            shard.install_rebuild(self.context.config.layout, rebuilt, &mut Vec::new());
            self.rewritten_records
                .push(describe_shard(record.shard, shard));
        }
        Ok(())
    }

    /// Applies every intact frame, also those after a damaged one.
    fn replay_log(&mut self, manifest: &Manifest) -> Result<(), StoreError> {
        for epoch in manifest.checkpoint.epochs {
            let file_system = &*self.context.file_system;
            let file = match open_log_file(file_system, epoch.file_index, Access::Read) {
                Err(StoreError::Corrupt { .. }) => {
                    self.lost_data.has_log_gap = true;
                    continue;
                }
                result => result?,
            };
            let mut reader =
                FrameReader::new(&*file, epoch.derive_keys(&self.context.storage_key))?;
            loop {
                let mut frame = match reader.read_frame() {
                    Ok(Some(frame)) => frame,
                    Ok(None) => break,
                    Err(StoreError::Corrupt { .. }) => {
                        self.lost_data.has_log_gap = true;
                        reader.offset += BLOCK_BYTES as u64;
                        continue;
                    }
                    Err(error) => return Err(error),
                };
                let (start, previous_position) =
                    (manifest.checkpoint.position, frame.previous_position);
                self.lost_data.has_log_gap |=
                    !is_next_frame(previous_position, start, self.position);
                self.position = self.position.max(previous_position);
                let mut covered_count = start.0.saturating_sub(previous_position.0);
                while !frame.records.is_empty() {
                    let Some(record) = decode_record(&mut frame.records) else {
                        self.lost_data.has_log_gap = true;
                        break;
                    };
                    if covered_count > 0 {
                        covered_count -= 1;
                        continue;
                    }
                    self.apply_record(record)?;
                    self.position.0 += 1;
                }
            }
        }
        Ok(())
    }

    /// A record states its effect on the complete store, so that is computed again for this one.
    fn apply_record(&mut self, record: Record<'_>) -> Result<(), StoreError> {
        let update = match record {
            Record::Update(update) => update,
            Record::Control(control) => {
                if let Control::DiscardCell(key) = &control
                    && MailboxView::new(&self.state, key.mailbox_id, &mut self.page_cache)
                        .get_state(&key.cell_id)?
                        != EntryState::Live
                {
                    return Ok(());
                }
                self.state.apply_control(control);
                return Ok(());
            }
        };
        let mailbox_id = &update.mailbox_id;
        let mut view = MailboxView::new(&self.state, *mailbox_id, &mut self.page_cache);
        let (mut cells, mut tombstones) = (Vec::new(), Vec::new());
        for (cell_id, body) in update.iterate_cells() {
            if view.get_state(&cell_id)? == EntryState::Absent {
                cells.push((cell_id, body));
            }
        }
        for (cell_id, _) in update.iterate_tombstones() {
            match view.get_state(&cell_id)? {
                EntryState::Tombstone => {}
                state => tombstones.push((cell_id, state == EntryState::Live)),
            }
        }
        let mut record_change = None;
        if let Some(change) = &update.record_change {
            let previous = match find_in_memtables(&self.state, mailbox_id) {
                Some(record) => Some(record.clone()),
                None => read_from_layers(&self.state, mailbox_id, ReadMode::Blocking)?,
            };
            let (digest_key, record) = (&self.state.config.digest_key, change.record.clone());
            record_change = Some(RecordChange::new(
                digest_key,
                mailbox_id,
                previous.as_ref(),
                record,
            ));
        }
        (self.state).apply_update(
            mailbox_id,
            cells.into_iter(),
            tombstones.into_iter(),
            record_change,
        );
        Ok(())
    }

    /// Replaces the rewritten shards in `manifest`, so that their old runs can be removed. It keeps the
    /// position and the epochs, so the next attempt replays the whole log again.
    fn commit_progress(self, manifest: &mut Manifest, rng: &mut ChaCha20Rng) -> io::Result<()> {
        let mut new_records = self.rewritten_records.into_iter().peekable();
        for record in &mut manifest.shards {
            if let Some(new_record) = new_records.next_if(|new| new.shard == record.shard) {
                *record = new_record;
            }
        }
        (manifest.checkpoint.metadata).insert(PROGRESS_KEY.to_vec(), self.lost_data.encode());
        let context = self.context;
        manifest.write_file(&*context.file_system, &context.storage_key, rng.random())
    }

    /// Writes the runs of a checkpoint with new epochs, whose keys open none of the old frames.
    fn flush_state(
        &mut self,
        scrub_cursor: u128,
        rng: &mut ChaCha20Rng,
    ) -> Result<Manifest, StoreError> {
        let (context, state) = (self.context, &mut self.state);
        let earlier = LostData::decode(state.metadata.get(METADATA_KEY).map(Vec::as_slice))?;
        let mut lost_data = self.lost_data.clone();
        lost_data.has_log_gap |= earlier.has_log_gap;
        lost_data.ranges.extend(earlier.ranges);
        (state.metadata).insert(METADATA_KEY.to_vec(), lost_data.encode());

        state.freeze_memtables();
        let frozen_shards = state.shards.iter().filter_map(|shard| shard.frozen.clone());
        let flush = Flush::new(context, ChaCha20Rng::from_rng(rng), true);
        let runs = flush_shards(context, frozen_shards.collect(), &channel().0, flush)?;
        let mut runs = runs.into_iter().peekable();
        for (id, shard) in context.config.layout.list_shards().zip(&mut state.shards) {
            shard.install_flush(runs.next_if(|run| run.shard == id), &mut Vec::new());
        }
        let checkpoint = Checkpoint {
            position: self.position,
            metadata: state.metadata.clone(),
            epochs: [0, 1].map(|file_index| LogEpoch::generate(file_index, rng)),
        };
        Ok(build_manifest(state, checkpoint, scrub_cursor))
    }

    fn commit_state(
        self,
        manifest: Manifest,
        rng: &mut ChaCha20Rng,
    ) -> Result<Manifest, StoreError> {
        let context = self.context;
        manifest.write_file(&*context.file_system, &context.storage_key, rng.random())?;
        // A missing log is created only now, or a crash would hide that it was missing.
        for name in log::FILE_NAMES {
            context.file_system.create_file(name)?.sync_data()?;
        }
        Ok(manifest)
    }
}
