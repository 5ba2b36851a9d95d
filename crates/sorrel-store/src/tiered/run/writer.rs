//! Writes a run from entries in key order.

use std::sync::OnceLock;

use sorrel_wire::MailboxId;
use sorrel_wire::aead::{AeadKey, TAG_BYTES};

use super::faults::RunFaults;
use super::filter::FilterBuilder;
use super::format::{
    DIRECTORY_PAGE_INDEX, DirectoryRecord, Entry, PAGE_BYTES, PAGE_ENTRIES, RunDescriptor, RunId,
    Section, create_body_context, create_nonce, encode_entry,
};
use super::output::{Output, WRITE_BYTES};
use super::records::RecordEncoder;
use super::{Run, index_directory};
use crate::tiered::manifest::FORMAT_VERSION;
use crate::tiered::marker::{Generations, Marker};
use crate::tiered::memtable::to_cell_id;
use crate::{Digest, MailboxRange, Record, ShardId, StoreError, Summary};

/// A run under construction.
pub(super) struct RunWriter {
    shard: ShardId,
    descriptor: RunDescriptor,
    generations: Generations,
    key: AeadKey,
    filter: Option<FilterBuilder>,
    /// Sealed pages that are not written yet, and the open page.
    index: Vec<u8>,
    mailboxes: Vec<DirectoryRecord>,
    records: RecordEncoder,
    /// Entry and cell counts at the start of the current mailbox.
    mailbox_start: (u32, u32),
    /// The index has space before the bodies. Otherwise it stays in memory until the run ends.
    has_index_space: bool,
    output: Output,
}

impl RunWriter {
    /// Starts a run of at most `max_entry_count` entries, or of any number and without a filter.
    /// `generations` decides which markers have expired.
    pub fn new(
        mut output: Output,
        shard: ShardId,
        id: RunId,
        max_entry_count: Option<u32>,
        generations: Generations,
    ) -> Result<Self, StoreError> {
        let index_offset = output.start_run(max_entry_count)?;
        let context = &output.context;
        Ok(Self {
            shard,
            descriptor: RunDescriptor {
                id,
                file_id: output.file_id,
                shared_file_bytes: None,
                last_id: MailboxRange::ALL.first,
                index_offset,
                entry_count: 0,
                cell_count: 0,
                body_offset: output.get_body_offset(),
                record_bytes: 0,
                directory_bytes: 0,
                version: FORMAT_VERSION,
            },
            generations,
            key: context.storage_key.derive_run_key(id),
            filter: max_entry_count.and_then(|count| context.filter_budget.allocate_filter(count)),
            index: Vec::new(),
            mailboxes: Vec::new(),
            records: RecordEncoder::default(),
            mailbox_start: (0, 0),
            has_index_space: max_entry_count.is_some(),
            output,
        })
    }

    /// Adds a cell. Without `body` it stays damaged, and is reported when it is read.
    pub fn add_cell(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        body: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        let body_index = self.descriptor.cell_count;
        self.descriptor.cell_count += 1;
        let body_context = create_body_context(mailbox_id, &to_cell_id(key));
        let nonce = create_nonce(Section::Bodies, body_index);
        self.output.append_body(|output| match body {
            Some(body) => (self.key).seal_into(nonce, body_context.as_flattened(), body, output),
            None => output.fill(0),
        })?;
        self.add_entry(mailbox_id, key, Entry::Cell { body_index })
    }

    /// Adds `marker`, unless it has expired and shadows nothing.
    pub fn add_marker(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        mut marker: Marker,
    ) -> Result<(), StoreError> {
        if self.generations.has_expired(marker.generation) {
            if !marker.is_shadowing {
                return Ok(());
            }
            // The generation would date the removal.
            marker.generation = Generations::EXPIRED;
        }
        self.add_entry(mailbox_id, key, Entry::Marker(marker))
    }

    /// Ends the mailbox whose entries were added last.
    pub fn finish_mailbox(&mut self, mailbox_id: MailboxId, summary: Summary) {
        let end = (self.descriptor.entry_count, self.descriptor.cell_count);
        let start = std::mem::replace(&mut self.mailbox_start, end);
        // Without entries, the mailbox has the same live cells and summary as in the older runs.
        if end.0 > start.0 {
            let (entry_count, has_cells) = (end.0 - start.0, end.1 > start.1);
            self.descriptor.last_id = mailbox_id;
            self.mailboxes.push(DirectoryRecord {
                mailbox_id,
                entry_count,
                has_cells,
                summary,
            });
        }
    }

    /// Adds `record`, whose digest is `digest`. Records follow all mailboxes, in ID order.
    pub fn add_record(
        &mut self,
        mailbox_id: MailboxId,
        record: &Record,
        digest: Digest,
    ) -> Result<(), StoreError> {
        self.descriptor.last_id = self.descriptor.last_id.max(mailbox_id);
        let hashes = self.output.context.hasher.hash_record(&mailbox_id);
        (self.records).add_record(&self.key, (mailbox_id, record), digest, hashes);
        if self.records.output.len() >= WRITE_BYTES {
            self.output.append_tail(&mut self.records.output)?;
        }
        Ok(())
    }

    /// Finishes the only run of its file, and syncs that. An empty run leaves no file.
    pub fn finish_file(self) -> Result<Option<Run>, StoreError> {
        let (run, mut output) = self.finish_run()?;
        if run.is_some() {
            output.sync_file()?;
            output.keep_file();
        }
        Ok(run)
    }

    /// Writes the directory. The caller syncs the file. Returns `None` for an empty run.
    pub fn finish_run(mut self) -> Result<(Option<Run>, Output), StoreError> {
        let records = self.records.finish_section(&self.key);
        self.descriptor.record_bytes = self.records.byte_count;
        if self.mailboxes.is_empty() && self.descriptor.record_bytes == 0 {
            return Ok((None, self.output));
        }
        if !self.descriptor.entry_count.is_multiple_of(PAGE_ENTRIES) {
            self.seal_page();
        }
        if self.has_index_space {
            self.output.append_index(&mut self.index)?;
        }
        let mut directory =
            postcard::to_stdvec(&(&self.mailboxes, &records)).expect("the directory serializes");
        directory.extend([0; TAG_BYTES]);
        self.key.seal(
            create_nonce(Section::Index, DIRECTORY_PAGE_INDEX),
            &[],
            &mut directory,
        );
        self.descriptor.directory_bytes = directory.len() as u64;
        self.records.output.extend(directory);
        self.output.append_tail(&mut self.records.output)?;
        if !self.has_index_space {
            self.descriptor.index_offset = self.output.get_body_offset();
            for pages in self.index.chunks(WRITE_BYTES) {
                self.output.append_tail(&mut pages.to_vec())?;
            }
        }
        let filter = self.filter.map(FilterBuilder::finish_filter);
        let run = Run {
            descriptor: self.descriptor,
            shard: self.shard,
            filter: filter.map_or_else(OnceLock::new, OnceLock::from),
            records,
            file: self.output.file.clone(),
            key: self.key,
            shard_body_key: None,
            unassigned_indexes: Default::default(),
            is_directory_reconstructed: false,
            faults: RunFaults::new(&self.output.context.fault_counter),
            directory: index_directory(&self.mailboxes),
        };
        Ok((Some(run), self.output))
    }

    fn add_entry(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        entry: Entry,
    ) -> Result<(), StoreError> {
        if let Some(filter) = &mut self.filter {
            filter.insert_hash(
                self.output
                    .context
                    .hasher
                    .hash_cell(mailbox_id, &to_cell_id(key)),
            );
        }
        self.index.extend_from_slice(&encode_entry(key, entry));
        self.descriptor.entry_count += 1;
        if self.descriptor.entry_count.is_multiple_of(PAGE_ENTRIES) {
            self.seal_page();
            if self.has_index_space && self.index.len() >= WRITE_BYTES {
                self.output.append_index(&mut self.index)?;
            }
        }
        Ok(())
    }

    fn seal_page(&mut self) {
        let page_start = self.index.len() / PAGE_BYTES * PAGE_BYTES;
        self.index.resize(page_start + PAGE_BYTES, 0);
        let page_index = (self.descriptor.entry_count - 1) / PAGE_ENTRIES;
        self.key.seal(
            create_nonce(Section::Index, page_index),
            &[],
            &mut self.index[page_start..],
        );
    }
}
