//! Merges one slice of consecutive layers into one run, which erases the order in which they were written.

use std::hint::select_unpredictable;
use std::iter::Peekable;
use std::sync::Arc;
use std::vec;

use sorrel_wire::MailboxId;

use super::Run;
use super::format::{DirectoryRecord, Entry, RunId};
use super::output::Output;
use super::records::read_newest_entry;
use super::scanner::RunScanner;
use super::writer::RunWriter;
use crate::tiered::context::Context;
use crate::tiered::marker::Generations;
use crate::{MailboxRange, ReadMode, StoreError};

/// Bytes between syncs. A commit of the log flushes the disk's whole write cache, so it waits for up
/// to this much of each run that is being written: 14 ms at 150 MB/s.
pub(super) const SYNC_BYTES: u64 = 2 << 20;

/// Entries between two checks for a flush or a stop: about half a read of bodies.
const YIELD_ENTRIES: u32 = 256;

pub(in crate::tiered) struct Merge {
    /// The runs of consecutive layers of one shard that overlap `range`, newest layer first.
    pub inputs: Vec<Arc<Run>>,
    pub range: MailboxRange,
    /// The inputs include the shard's oldest layer, so no marker needs to shadow anything afterwards.
    pub includes_oldest: bool,
    /// The generations of the last checkpoint. A later rotation may yet be lost in a crash.
    pub generations: Generations,
    pub output_id: RunId,
}

struct Source<'a> {
    context: &'a Context,
    scanner: RunScanner<'a>,
    records: Peekable<vec::IntoIter<DirectoryRecord>>,
    /// Unread entries of the current mailbox.
    remaining_count: u32,
}

/// The next entry of each source that has one for the current mailbox, newest source first.
#[derive(Default)]
struct Heads {
    /// Apart from `entries`, because each step searches all of them.
    keys: Vec<u128>,
    /// Each with the index of its source.
    entries: Vec<(usize, Entry)>,
}

/// Writes the runs of `merges` to one file, and syncs that. On failure it leaves no file, and returns
/// the index of the merge that failed.
pub(in crate::tiered) fn write_runs(
    context: &Arc<Context>,
    file_id: RunId,
    merges: &[Merge],
) -> Result<Vec<Option<Run>>, (usize, StoreError)> {
    let output = Output::create(context, file_id, SYNC_BYTES).map_err(|error| (0, error))?;
    let (mut output, mut runs) = (output.with_pace(&context.merge_pace), Vec::new());
    for (index, merge) in merges.iter().enumerate() {
        let run;
        (run, output) = merge
            .write_run(context, output)
            .map_err(|error| (index, error))?;
        runs.push(run);
    }
    if runs.iter().any(Option::is_some) {
        output.sync_file().map_err(|error| (0, error))?;
        output.keep_shared_file(runs.iter_mut().flatten());
    }
    Ok(runs)
}

impl Merge {
    /// Appends the merged run to `output`, unless it would be empty.
    fn write_run(
        &self,
        context: &Context,
        output: Output,
    ) -> Result<(Option<Run>, Output), StoreError> {
        let Some(shard) = self.inputs.first().map(|run| run.shard) else {
            return Ok((None, output));
        };
        let entry_count = self
            .inputs
            .iter()
            .map(|run| run.count_entries(self.range))
            .sum();
        let mut writer = RunWriter::new(
            output,
            shard,
            self.output_id,
            Some(entry_count),
            self.generations,
        )?;
        self.merge_mailboxes(context, &mut writer)?;
        let mut scanners: Vec<_> = (self.inputs.iter())
            .map(|run| run.scan_records(self.range, ReadMode::Blocking))
            .collect();
        while let Some((run, entry)) = read_newest_entry(&mut scanners)? {
            context.yield_to_flush()?;
            let (mailbox_id, digest) = (entry.mailbox_id, entry.digest);
            let record = run.read_record(entry, ReadMode::Blocking)?;
            writer.add_record(mailbox_id, &record, digest)?;
        }
        writer.finish_run()
    }

    fn merge_mailboxes(&self, context: &Context, writer: &mut RunWriter) -> Result<(), StoreError> {
        let mut sources = Vec::new();
        for run in &self.inputs {
            let mut records = run.read_directory()?;
            records.retain(|record| self.range.contains(&record.mailbox_id));
            let mut scanner = RunScanner::new(run, &*context.file_system);
            scanner.seek_mailbox(&self.range.first);
            sources.push(Source {
                context,
                scanner,
                records: records.into_iter().peekable(),
                remaining_count: 0,
            });
        }
        let mut heads = Heads::default();
        // `min_by_key` returns the first minimum, which is the newest record and summary.
        while let Some(newest) = sources
            .iter_mut()
            .filter_map(|source| source.records.peek().copied())
            .min_by_key(|record| u128::from_be_bytes(record.mailbox_id.0))
        {
            for (source_index, source) in sources.iter_mut().enumerate() {
                if let Some(record) = source
                    .records
                    .next_if(|record| record.mailbox_id == newest.mailbox_id)
                {
                    source.remaining_count = record.entry_count;
                    if let Some((key, entry)) = source.read_entry()? {
                        heads.keys.push(key);
                        heads.entries.push((source_index, entry));
                    }
                }
            }
            self.merge_mailbox(&newest.mailbox_id, &mut sources, &mut heads, writer)?;
            writer.finish_mailbox(newest.mailbox_id, newest.summary);
        }
        Ok(())
    }

    /// Writes the newest entry for each key, and leaves `heads` empty.
    fn merge_mailbox(
        &self,
        mailbox_id: &MailboxId,
        sources: &mut [Source<'_>],
        heads: &mut Heads,
        writer: &mut RunWriter,
    ) -> Result<(), StoreError> {
        let mut next_head = heads.find_minimum();
        while let Some((newest_index, key)) = next_head {
            let (source_index, entry) = heads.entries[newest_index];
            let mut is_shadowing = false;
            while let Some((index, _)) = next_head.filter(|head| head.1 == key) {
                let version = heads.entries[index].1;
                is_shadowing |= matches!(version, Entry::Marker(marker) if marker.is_shadowing);
                heads.advance_head(index, sources)?;
                next_head = heads.find_minimum();
            }
            match entry {
                Entry::Cell { body_index } => {
                    let scanner = &mut sources[source_index].scanner;
                    writer.add_cell(
                        mailbox_id,
                        key,
                        scanner.read_body(mailbox_id, key, body_index)?,
                    )?;
                }
                Entry::Marker(mut marker) => {
                    marker.is_shadowing = is_shadowing && !self.includes_oldest;
                    writer.add_marker(mailbox_id, key, marker)?;
                }
            }
        }
        Ok(())
    }
}

impl Heads {
    /// Returns the index and the value of the first minimum of `keys`.
    #[inline]
    fn find_minimum(&self) -> Option<(usize, u128)> {
        let mut minimum = (0, *self.keys.first()?);
        for (index, &key) in self.keys.iter().enumerate().skip(1) {
            // Cell IDs are random, so a branch would often be mispredicted.
            let is_lower = key < minimum.1;
            minimum.0 = select_unpredictable(is_lower, index, minimum.0);
            minimum.1 = select_unpredictable(is_lower, key, minimum.1);
        }
        Some(minimum)
    }

    #[inline]
    fn advance_head(&mut self, index: usize, sources: &mut [Source<'_>]) -> Result<(), StoreError> {
        match sources[self.entries[index].0].read_entry()? {
            Some(head) => (self.keys[index], self.entries[index].1) = head,
            None => {
                self.keys.remove(index);
                self.entries.remove(index);
            }
        }
        Ok(())
    }
}

impl Source<'_> {
    /// Returns the next entry of the current mailbox.
    #[inline]
    fn read_entry(&mut self) -> Result<Option<(u128, Entry)>, StoreError> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        if self.remaining_count.is_multiple_of(YIELD_ENTRIES) {
            self.context.yield_to_flush()?;
        }
        self.scanner.read_entry().map(Some)
    }
}
