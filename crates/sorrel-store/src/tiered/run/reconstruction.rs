//! Rewrites a run whose directory is damaged and has no copy in memory.
//!
//! Only the directory stores the mailbox IDs. But the tag of a body authenticates its mailbox ID, and
//! AES-GCM's tag is an affine function of the associated data, so the run's key recovers the ID from it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use sorrel_wire::aead::{AeadKey, Nonce, TAG_BYTES};
use sorrel_wire::{CELL_BYTES, MailboxId};

use super::Run;
use super::format::{BODY_BYTES, Entry, RunId, Section, create_body_context, create_nonce};
use super::merge::SYNC_BYTES;
use super::output::Output;
use super::page_cache::PageCache;
use super::rebuild::visit_intact_entries;
use super::scanner::RunScanner;
use super::writer::RunWriter;
use crate::tiered::context::Context;
use crate::tiered::marker::Generations;
use crate::tiered::memtable::to_cell_id;
use crate::{MailboxRange, ReadMode, StoreError, Summary};

/// Inverts the linear map from a change of the mailbox ID to the change of a body's tag.
struct MailboxSolver<'a> {
    key: &'a AeadKey,
    /// Pairs of a tag change and its ID change. The tag change at index `i` has `i` as its highest bit.
    basis: [(u128, u128); 128],
}

impl Run {
    /// Writes the intact cells and records in `range` to the new run `id`, whose summaries are all zero.
    /// It keeps a marker only if the cells around it show its mailbox.
    pub fn reconstruct_run(
        &self,
        context: &Arc<Context>,
        range: MailboxRange,
        generations: Generations,
        id: RunId,
    ) -> Result<Option<Run>, StoreError> {
        let mut entries = Vec::new();
        let (page_cache, entry_count) = (
            &mut PageCache::from_slot_count(1),
            self.descriptor.entry_count,
        );
        visit_intact_entries(self, page_cache, 0..entry_count, |key, entry| {
            entries.push((key, entry));
        })?;
        let mailbox_ids = self.recover_mailbox_ids(&entries, range)?;

        let output = Output::create(context, id, SYNC_BYTES)?;
        let mut writer = RunWriter::new(output, self.shard, id, Some(entry_count), generations)?;
        let mut scanner = RunScanner::new(self, &*context.file_system);
        for (mailbox_id, indexes) in group_entries(&mailbox_ids, self.descriptor.last_id) {
            for &(key, entry) in &entries[indexes] {
                match entry {
                    Entry::Cell { body_index } => {
                        let body = scanner.read_body(&mailbox_id, key, body_index)?;
                        writer.add_cell(&mailbox_id, key, body)?;
                    }
                    Entry::Marker(marker) => writer.add_marker(&mailbox_id, key, marker)?,
                }
            }
            writer.finish_mailbox(mailbox_id, Summary::default());
        }
        for (mailbox_id, record, digest) in self.recover_records(&context.config.digest_key)? {
            if range.contains(&mailbox_id) {
                writer.add_record(mailbox_id, &record, digest)?;
            }
        }
        writer.finish_file()
    }

    /// Returns the mailbox ID of each of `entries` that is a cell in `range`. A damaged body gives a
    /// random ID, which no device has.
    fn recover_mailbox_ids(
        &self,
        entries: &[(u128, Entry)],
        range: MailboxRange,
    ) -> Result<Vec<Option<MailboxId>>, StoreError> {
        let solver = MailboxSolver::new(self.shard_body_key.as_deref().unwrap_or(&self.key));
        let mut buffer = vec![0; self.descriptor.get_body_bytes()];
        let mailbox_ids = entries.iter().map(|&(key, entry)| {
            let Entry::Cell { body_index } = entry else {
                return Ok(None);
            };
            let offset = self.descriptor.get_body_offset(body_index);
            self.read_bytes(&mut buffer, offset, ReadMode::Blocking)?;
            // Only version 1 stores the nonce.
            let (nonce, sealed_body) = buffer.split_at(buffer.len() - BODY_BYTES);
            let nonce = nonce
                .try_into()
                .unwrap_or(create_nonce(Section::Bodies, body_index));
            let is_zeroed = sealed_body.as_chunks().0.contains(&[0; TAG_BYTES]);
            let mailbox_id = solver.solve_mailbox_id(nonce, key, sealed_body);
            Ok((!is_zeroed && range.contains(&mailbox_id)).then_some(mailbox_id))
        });
        mailbox_ids.collect()
    }
}

/// Returns the indexes of each mailbox: from its first to its last occurrence in `mailbox_ids`, or for
/// `last_id` to the end.
fn group_entries(
    mailbox_ids: &[Option<MailboxId>],
    last_id: MailboxId,
) -> BTreeMap<MailboxId, Range<usize>> {
    let mut end_indexes = BTreeMap::new();
    end_indexes.extend(mailbox_ids.iter().copied().zip(1..));
    end_indexes.insert(Some(last_id), mailbox_ids.len());
    let (mut groups, mut end_index) = (BTreeMap::new(), 0);
    for (index, mailbox_id) in mailbox_ids.iter().enumerate() {
        if let Some(id) = mailbox_id.filter(|_| index >= end_index) {
            end_index = end_indexes[mailbox_id];
            groups.insert(id, index..end_index);
        }
    }
    groups
}

impl<'a> MailboxSolver<'a> {
    fn new(key: &'a AeadKey) -> Self {
        let mut solver = Self {
            key,
            basis: [(0, 0); 128],
        };
        let (nonce, body) = (Nonce::default(), [0; CELL_BYTES]);
        let base_tag = solver.compute_tag(nonce, 0, 0, &body);
        for id in (0..128).map(|bit_index| 1 << bit_index) {
            let tag = solver.compute_tag(nonce, id, 0, &body);
            let row = solver.reduce_row((tag ^ base_tag, id));
            if let Some(bit_index) = row.0.checked_ilog2() {
                solver.basis[bit_index as usize] = row;
            }
        }
        solver
    }

    fn solve_mailbox_id(&self, nonce: Nonce, cell_key: u128, sealed_body: &[u8]) -> MailboxId {
        // Encryption is an XOR with the key stream, so it also decrypts.
        let mut body = sealed_body.to_vec();
        self.key.seal(nonce, &[], &mut body);
        let base_tag = self.compute_tag(nonce, 0, cell_key, &body[..CELL_BYTES]);
        let (_, id) = self.reduce_row((get_tag(sealed_body) ^ base_tag, 0));
        MailboxId(id.to_be_bytes())
    }

    /// It repeats `nonce`, so the result must never be stored or sent.
    fn compute_tag(&self, nonce: Nonce, mailbox_id: u128, cell_key: u128, body: &[u8]) -> u128 {
        let body_context =
            create_body_context(&MailboxId(mailbox_id.to_be_bytes()), &to_cell_id(cell_key));
        let mut sealed_body = [0; BODY_BYTES];
        (self.key).seal_into(nonce, body_context.as_flattened(), body, &mut sealed_body);
        get_tag(&sealed_body)
    }

    /// Gaussian elimination over GF(2).
    fn reduce_row(&self, mut row: (u128, u128)) -> (u128, u128) {
        for (bit_index, (tag, id)) in self.basis.iter().enumerate().rev() {
            if row.0 >> bit_index & 1 == 1 {
                row = (row.0 ^ tag, row.1 ^ id);
            }
        }
        row
    }
}

fn get_tag(sealed_body: &[u8]) -> u128 {
    u128::from_be_bytes(*sealed_body.last_chunk().expect("a body ends with its tag"))
}
