//! Merges consecutive runs into one, which erases the order in which they were written.

use std::iter::Peekable;
use std::sync::Arc;
use std::vec;

use sorrel_wire::MailboxId;

use super::Run;
use super::format::{DirectoryRecord, Entry, RunId};
use super::records::read_newest_entry;
use super::scanner::RunScanner;
use super::writer::RunWriter;
use crate::tiered::context::Context;
use crate::tiered::marker::Generations;
use crate::{MailboxRange, ReadMode, StoreError};

pub(in crate::tiered) struct Merge {
    /// Consecutive runs of one shard, oldest first.
    pub inputs: Vec<Arc<Run>>,
    /// The first input is the shard's oldest run, so no marker needs to shadow anything afterwards.
    pub includes_oldest: bool,
    /// The generations of the last checkpoint. A later rotation may yet be lost in a crash.
    pub generations: Generations,
    pub output_id: RunId,
    pub level: u8,
}

struct Source<'a> {
    scanner: RunScanner<'a>,
    records: Peekable<vec::IntoIter<DirectoryRecord>>,
    /// The next entry of the current mailbox, and the number after it.
    head: Option<(u128, Entry)>,
    remaining_count: u32,
}

impl Merge {
    /// Writes and syncs the merged run, unless it would be empty.
    pub fn write_run(&self, context: &Context) -> Result<Option<Run>, StoreError> {
        let mut sources = Vec::new();
        for run in self.inputs.iter().rev() {
            let records = run.read_directory()?.into_iter().peekable();
            sources.push(Source {
                scanner: RunScanner::new(run, &*context.file_system),
                records,
                head: None,
                remaining_count: 0,
            });
        }
        let max_entry_count = self
            .inputs
            .iter()
            .map(|run| run.descriptor.entry_count)
            .sum();
        let shard = self.inputs[0].shard;
        let mut writer = RunWriter::create(
            context,
            shard,
            self.output_id,
            self.level,
            max_entry_count,
            self.generations,
        )?;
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
            self.merge_mailbox(&newest.mailbox_id, &mut participants, &mut writer)?;
            writer.finish_mailbox(newest.mailbox_id, newest.summary);
        }
        let mut scanners: Vec<_> = (self.inputs.iter().rev())
            .map(|run| run.scan_records(MailboxRange::ALL, ReadMode::Blocking))
            .collect();
        while let Some((run, entry)) = read_newest_entry(&mut scanners)? {
            writer.add_record(
                entry.mailbox_id,
                &run.read_record(entry, ReadMode::Blocking)?,
            )?;
        }
        writer.finish_run()
    }

    /// Writes the newest entry for each key. `sources` are ordered newest first.
    fn merge_mailbox(
        &self,
        mailbox_id: &MailboxId,
        sources: &mut [&mut Source<'_>],
        writer: &mut RunWriter<'_>,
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
                // A damaged body is copied as it is, and is reported when it is read.
                Entry::Cell { body_index } => {
                    let sealed_body = sources[newest_index].scanner.read_sealed_body(body_index)?;
                    writer.add_cell(mailbox_id, key, |body| body.copy_from_slice(sealed_body))?;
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
            self.head = Some(self.scanner.read_entry()?);
        }
        Ok(())
    }
}
