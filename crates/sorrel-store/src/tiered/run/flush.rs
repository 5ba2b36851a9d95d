//! Writes the memtables of a checkpoint as runs.
//!
//! Small runs share one file, so that a checkpoint takes one sync and not one per shard. Only the
//! manifest has their keys' IDs, so a run that it omits is unreadable while the file still exists.

use std::sync::Arc;

use rand::RngExt;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::MailboxId;

use super::Run;
use super::format::RunId;
use super::output::Output;
use super::writer::RunWriter;
use crate::fs::FileSystem;
use crate::tiered::context::Context;
use crate::tiered::marker::Generations;
use crate::tiered::memtable::{Memtable, prefetch_body, to_sort_key};
use crate::{ShardId, StoreError};

/// A larger memtable is worth a sync, and may wait long for a merge, so it gets its own file.
const MAX_SHARED_BYTES: usize = 4 << 20;

/// So does a run of this size that is more than half of its flush. Freeing a shared file takes a copy of
/// each run, and on a full disk that copy would use the reserve file to free almost nothing.
const MIN_DOMINANT_RUN_BYTES: u64 = 256 << 10;

/// Bytes between syncs. A flush of this size comes with frequent commits, each of which empties the
/// disk's write cache anyway.
const SYNC_BYTES: u64 = 32 << 20;

/// Dropping it before [`Self::finish_flush`] removes its files.
pub(in crate::tiered) struct Flush<'a> {
    context: &'a Arc<Context>,
    rng: ChaCha20Rng,
    can_share_file: bool,
    shared_output: Option<Output>,
    own_outputs: Vec<Output>,
    runs: Vec<Run>,
}

impl<'a> Flush<'a> {
    pub fn new(context: &'a Arc<Context>, rng: ChaCha20Rng, can_share_file: bool) -> Self {
        Self {
            context,
            rng,
            can_share_file,
            shared_output: None,
            own_outputs: Vec::new(),
            runs: Vec::new(),
        }
    }

    /// Writes the surviving cells, the markers and the records of `memtable`, if there are any.
    /// `flush_bytes` is the estimated size of all runs.
    pub fn add_memtable(
        &mut self,
        file_system: &Arc<dyn FileSystem>,
        shard: ShardId,
        memtable: &Memtable,
        generations: Generations,
        flush_bytes: u64,
    ) -> Result<(), StoreError> {
        if memtable.is_empty() {
            return Ok(());
        }
        let is_dominant =
            memtable.estimate_run_bytes() > MIN_DOMINANT_RUN_BYTES.max(flush_bytes / 2);
        let is_shared = self.can_share_file
            && !is_dominant
            && memtable.get_footprint_bytes() <= MAX_SHARED_BYTES;
        let output = match self.shared_output.take_if(|_| is_shared) {
            Some(output) => output,
            None => Output::create_in(
                file_system,
                self.context,
                RunId(self.rng.random()),
                SYNC_BYTES,
            )?
            .with_pace(&self.context.flush_pace),
        };
        let id = RunId(self.rng.random());
        let entry_count = Some(memtable.entries.get_entry_count() as u32);
        let mut writer = RunWriter::new(output, shard, id, entry_count, generations)?;
        write_memtable(self.context, memtable, &mut writer)?;
        let (run, mut output) = writer.finish_run()?;
        self.runs.extend(run);
        if is_shared {
            self.shared_output = Some(output);
        } else {
            output.release_buffer();
            self.own_outputs.push(output);
        }
        Ok(())
    }

    /// Syncs the files, and returns their runs.
    pub fn finish_flush(mut self) -> Result<Vec<Run>, StoreError> {
        let mut outputs = self.own_outputs;
        outputs.extend(self.shared_output);
        outputs.retain(|output| output.get_written_bytes() > 0);
        for output in &mut outputs {
            output.sync_file()?;
        }
        for output in outputs {
            output.keep_shared_file(&mut self.runs);
        }
        Ok(self.runs)
    }
}

fn write_memtable(
    context: &Context,
    memtable: &Memtable,
    writer: &mut RunWriter,
) -> Result<(), StoreError> {
    let unsorted_entries = memtable.entries.iterate_entries().map(|(key, entry)| {
        let mailbox_key = u128::from_be_bytes(key.mailbox_id.0);
        let sort_key = (mailbox_key, to_sort_key(&key.cell_id));
        (sort_key, entry.body.as_ref(), entry.marker)
    });
    let mut entries = Vec::with_capacity(memtable.entries.get_entry_count());
    entries.extend(unsorted_entries);
    entries.sort_unstable_by_key(|(sort_key, ..)| *sort_key);
    let mut upcoming_bodies = entries.iter().filter_map(|entry| entry.1).skip(2);
    for mailbox_entries in entries.chunk_by(|left, right| left.0.0 == right.0.0) {
        let mailbox_id = MailboxId(mailbox_entries[0].0.0.to_be_bytes());
        for ((_, key), body, marker) in mailbox_entries {
            let Some(body) = body else {
                writer.add_marker(&mailbox_id, *key, *marker)?;
                continue;
            };
            upcoming_bodies.next().inspect(|body| prefetch_body(body));
            writer.add_cell(&mailbox_id, *key, Some(&body[..]))?;
        }
        let changes = memtable
            .find_mailbox(&context.hasher, &mailbox_id)
            .expect("each entry's mailbox has changes");
        writer.finish_mailbox(mailbox_id, changes.summary);
    }
    let mut records: Vec<_> = memtable.records.iterate_entries().collect();
    records.sort_unstable_by_key(|(mailbox_id, _)| u128::from_be_bytes(mailbox_id.0));
    for (mailbox_id, record) in records {
        let summary = (context.config.digest_key).summarize_record(mailbox_id, record);
        writer.add_record(*mailbox_id, record, summary.digest)?;
    }
    Ok(())
}
