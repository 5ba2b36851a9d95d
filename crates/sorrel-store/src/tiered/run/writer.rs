//! Writes a run from entries in key order.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use rand::RngExt;
use rand::rngs::ChaCha20Rng;
use sorrel_wire::aead::{AeadKey, NONCE_BYTES, TAG_BYTES};
use sorrel_wire::{CELL_BYTES, MailboxId};

use super::filter::Filter;
use super::format::{
    BODY_BYTES, DIRECTORY_PAGE_INDEX, DirectoryRecord, Entry, PAGE_BYTES, PAGE_ENTRIES,
    RunDescriptor, RunId, count_index_bytes, create_body_context, create_nonce, encode_entry,
};
use super::{Run, index_directory};
use crate::fs::{File, sync_or_fail};
use crate::tiered::cipher::seal_envelope;
use crate::tiered::context::Context;
use crate::tiered::marker::{Generations, Marker};
use crate::tiered::memtable::{Memtable, prefetch_body, to_cell_id, to_sort_key};
use crate::{ShardId, StoreError, Summary};

/// Buffered bytes per write. Small enough to stay in the L2 cache.
const WRITE_BYTES: usize = 256 << 10;

/// Bytes between syncs of a large run, so that no sync occupies the disk for long and delays the
/// log.
const SYNC_BYTES: usize = 8 << 20;

/// A run under construction. Dropping it before [`Self::finish_run`] removes the file.
pub(in crate::tiered) struct RunWriter<'a> {
    context: &'a Context,
    shard: ShardId,
    descriptor: RunDescriptor,
    generations: Generations,
    key: AeadKey,
    filter: Option<Filter>,
    index: Region,
    bodies: Region,
    records: Vec<DirectoryRecord>,
    /// Entry and cell counts at the start of the current mailbox.
    mailbox_start: (u32, u32),
    output: Output<'a>,
}

/// A sequentially written part of the file.
struct Region {
    offset: u64,
    buffer: Vec<u8>,
}

struct Output<'a> {
    context: &'a Context,
    file: Arc<dyn File>,
    /// `None` once the file is complete.
    incomplete_name: Option<String>,
    written_bytes: u64,
    unsynced_bytes: usize,
}

/// Writes the surviving cells and the markers of `memtable` as a synced run, unless there are none.
pub(in crate::tiered) fn flush_memtable(
    context: &Context,
    shard: ShardId,
    memtable: &Memtable,
    generations: Generations,
    rng: &mut ChaCha20Rng,
) -> Result<Option<Run>, StoreError> {
    if memtable.entries.get_entry_count() == 0 {
        return Ok(None);
    }
    let mut entries: Vec<_> = memtable
        .entries
        .iterate_entries()
        .map(|(key, entry)| {
            (
                (
                    u128::from_be_bytes(key.mailbox_id.0),
                    to_sort_key(&key.cell_id),
                ),
                entry.body.as_ref(),
                entry.marker,
            )
        })
        .collect();
    entries.sort_unstable_by_key(|(sort_key, ..)| *sort_key);
    let body_key = context.storage_key.derive_body_key(shard);
    let mut writer = RunWriter::create(
        context,
        shard,
        RunId(rng.random()),
        0,
        entries.len() as u32,
        generations,
    )?;
    let mut upcoming_bodies = entries.iter().filter_map(|entry| entry.1).skip(2);
    let mut envelope = [0; BODY_BYTES];
    for mailbox_entries in entries.chunk_by(|left, right| left.0.0 == right.0.0) {
        let mailbox_id = MailboxId(mailbox_entries[0].0.0.to_be_bytes());
        for ((_, key), body, marker) in mailbox_entries {
            let Some(body) = body else {
                writer.add_marker(&mailbox_id, *key, *marker)?;
                continue;
            };
            upcoming_bodies.next().inspect(|body| prefetch_body(body));
            envelope[NONCE_BYTES..][..CELL_BYTES].copy_from_slice(&body[..]);
            let body_context = create_body_context(&mailbox_id, &to_cell_id(*key));
            seal_envelope(
                &body_key,
                rng.random(),
                body_context.as_flattened(),
                &mut envelope,
            );
            writer.add_cell(&mailbox_id, *key, &envelope)?;
        }
        let changes = memtable
            .find_mailbox(&mailbox_id)
            .expect("each entry's mailbox has changes");
        writer.finish_mailbox(mailbox_id, changes.summary);
    }
    writer.finish_run()
}

impl<'a> RunWriter<'a> {
    /// Creates a run of at most `max_entry_count` entries. `generations` decides which markers have
    /// expired.
    pub fn create(
        context: &'a Context,
        shard: ShardId,
        id: RunId,
        level: u8,
        max_entry_count: u32,
        generations: Generations,
    ) -> Result<Self, StoreError> {
        let name = id.to_file_name();
        let file = context.file_system.create_file(&name)?;
        let body_offset = count_index_bytes(max_entry_count);
        Ok(Self {
            context,
            shard,
            descriptor: RunDescriptor {
                id,
                entry_count: 0,
                cell_count: 0,
                body_offset,
                directory_bytes: 0,
                level,
            },
            generations,
            key: context.storage_key.derive_run_key(id),
            filter: context.filter_budget.allocate_filter(max_entry_count),
            index: Region {
                offset: 0,
                buffer: Vec::new(),
            },
            bodies: Region {
                offset: body_offset,
                buffer: Vec::with_capacity(WRITE_BYTES + BODY_BYTES),
            },
            records: Vec::new(),
            mailbox_start: (0, 0),
            output: Output {
                context,
                file,
                incomplete_name: Some(name),
                written_bytes: 0,
                unsynced_bytes: 0,
            },
        })
    }

    pub fn add_cell(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        sealed_body: &[u8],
    ) -> Result<(), StoreError> {
        let body_index = self.descriptor.cell_count;
        self.descriptor.cell_count += 1;
        self.bodies.buffer.extend_from_slice(sealed_body);
        if self.bodies.buffer.len() >= WRITE_BYTES {
            self.output.write_region(&mut self.bodies)?;
        }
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
            self.records.push(DirectoryRecord {
                mailbox_id,
                entry_count,
                has_cells,
                summary,
            });
        }
    }

    /// Writes the directory and syncs the file. Returns `None` for a run without entries.
    pub fn finish_run(mut self) -> Result<Option<Run>, StoreError> {
        if self.records.is_empty() {
            return Ok(None);
        }
        if !self.descriptor.entry_count.is_multiple_of(PAGE_ENTRIES) {
            self.seal_page();
        }
        self.output.write_region(&mut self.index)?;
        let mut directory =
            postcard::to_stdvec(&self.records).expect("directory records serialize");
        directory.extend([0; TAG_BYTES]);
        self.key
            .seal(create_nonce(DIRECTORY_PAGE_INDEX), &[], &mut directory);
        self.descriptor.directory_bytes = directory.len() as u64;
        self.bodies.buffer.append(&mut directory);
        self.output.write_region(&mut self.bodies)?;
        self.output.sync_file()?;
        self.output.incomplete_name = None;
        Ok(Some(Run {
            descriptor: self.descriptor,
            shard: self.shard,
            filter: self.filter.map_or_else(OnceLock::new, OnceLock::from),
            file: self.output.file.clone(),
            key: self.key,
            directory: index_directory(&self.records),
        }))
    }

    fn add_entry(
        &mut self,
        mailbox_id: &MailboxId,
        key: u128,
        entry: Entry,
    ) -> Result<(), StoreError> {
        if let Some(filter) = &mut self.filter {
            filter.insert_hash(
                self.context
                    .config
                    .digest_key
                    .hash_cell(mailbox_id, &to_cell_id(key)),
            );
        }
        self.index
            .buffer
            .extend_from_slice(&encode_entry(key, entry));
        self.descriptor.entry_count += 1;
        if self.descriptor.entry_count.is_multiple_of(PAGE_ENTRIES) {
            self.seal_page();
            if self.index.buffer.len() >= WRITE_BYTES {
                self.output.write_region(&mut self.index)?;
            }
        }
        Ok(())
    }

    fn seal_page(&mut self) {
        let page_start = self.index.buffer.len() / PAGE_BYTES * PAGE_BYTES;
        self.index.buffer.resize(page_start + PAGE_BYTES, 0);
        let page_index = (self.descriptor.entry_count - 1) / PAGE_ENTRIES;
        self.key.seal(
            create_nonce(page_index),
            &[],
            &mut self.index.buffer[page_start..],
        );
    }
}

impl Output<'_> {
    fn write_region(&mut self, region: &mut Region) -> Result<(), StoreError> {
        if self.context.is_closing.load(Ordering::Relaxed) {
            return Err(std::io::Error::other("store is closing").into());
        }
        self.file.write_all_at(&region.buffer, region.offset)?;
        let byte_count = region.buffer.len() as u64;
        region.offset += byte_count;
        self.written_bytes += byte_count;
        self.context
            .run_file_bytes
            .fetch_add(byte_count, Ordering::Relaxed);
        self.unsynced_bytes += region.buffer.len();
        region.buffer.clear();
        if self.unsynced_bytes >= SYNC_BYTES {
            self.sync_file()?;
        }
        Ok(())
    }

    fn sync_file(&mut self) -> Result<(), StoreError> {
        self.unsynced_bytes = 0;
        Ok(sync_or_fail(self.file.sync_data())?)
    }
}

impl Drop for Output<'_> {
    fn drop(&mut self) {
        if let Some(name) = &self.incomplete_name {
            // If this fails, the next start removes the file, because no manifest names it.
            self.context.file_system.remove_file(name).ok();
            self.context
                .run_file_bytes
                .fetch_sub(self.written_bytes, Ordering::Relaxed);
        }
    }
}
