//! Merges one slice of consecutive layers into one run, which erases the order in which they were written.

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

/// Entries between two checks for a flush or a stop: about one read of bodies.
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
    /// The next entry of the current mailbox, and the number after it.
    head: Option<(u128, Entry)>,
    remaining_count: u32,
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
                head: None,
                remaining_count: 0,
            });
        }
        // `min_by_key` returns the first minimum, which is the newest record and summary.
        while let Some(newest) = sources
            .iter_mut()
            .filter_map(|source| source.records.peek().copied())
            .min_by_key(|record| u128::from_be_bytes(record.mailbox_id.0))
        {
            let mut participants = Vec::new();
            for source in &mut sources {
                if let Some(record) = source
                    .records
                    .next_if(|record| record.mailbox_id == newest.mailbox_id)
                {
                    source.remaining_count = record.entry_count;
                    source.advance_head()?;
                    participants.push(source);
                }
            }
            self.merge_mailbox(&newest.mailbox_id, &mut participants, writer)?;
            writer.finish_mailbox(newest.mailbox_id, newest.summary);
        }
        Ok(())
    }

    /// Writes the newest entry for each key. `sources` are ordered newest first.
    fn merge_mailbox(
        &self,
        mailbox_id: &MailboxId,
        sources: &mut [&mut Source<'_>],
        writer: &mut RunWriter,
    ) -> Result<(), StoreError> {
        while let Some((newest_index, (key, entry))) = sources
            .iter()
            .enumerate()
            .filter_map(|(index, source)| Some((index, source.head?)))
            .min_by_key(|(_, (key, _))| *key)
        {
            let mut is_shadowing = false;
            for source in &mut sources[newest_index..] {
                if let Some((_, version)) = source.head.filter(|head| head.0 == key) {
                    is_shadowing |= matches!(version, Entry::Marker(marker) if marker.is_shadowing);
                    source.advance_head()?;
                }
            }
            match entry {
                Entry::Cell { body_index } => {
                    let scanner = &mut sources[newest_index].scanner;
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

impl Source<'_> {
    fn advance_head(&mut self) -> Result<(), StoreError> {
        self.head = None;
        if self.remaining_count > 0 {
            self.remaining_count -= 1;
            if self.remaining_count.is_multiple_of(YIELD_ENTRIES) {
                self.context.yield_to_flush()?;
            }
            self.head = Some(self.scanner.read_entry()?);
        }
        Ok(())
    }
}
