//! Selects the records of the next segment.
//!
//! An export has each deletion once, and nothing of the records that it lists. It has an own deletion only once
//! that is `sent`: the group refuses those of a removed device, and a restore has no roster.

use std::collections::BTreeMap;

use minicbor::bytes::ByteVec;
use rand::RngExt;
use sorrel_wire::codec;

use super::segment::{CursorContent, SegmentContent, format_segment_name};
use super::{ArchiveCursor, ArchiveKey, Segment};
use crate::base::database::{Database, Table};
use crate::base::error::DeviceError;
use crate::base::identities::Identities;
use crate::base::record::{RecordId, RecordKind};
use crate::base::storage::StorageResult;
use crate::history::{BranchId, History, StoredDeletion, StoredRecord};
use crate::message::{Attachment, RecordCopy, ShareCopy};
use crate::roster::Roster;
use crate::transport::context::Context;

/// Size at which a message takes no further record. A restore has one message's records in memory.
const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// A record's header and salt, about.
const RECORD_OVERHEAD_BYTES: usize = 150;

/// The exporting device.
pub(crate) struct Exporter<'a> {
    pub history: &'a History,
    pub roster: &'a Roster,
    pub identities: &'a Identities,
    /// Its deletions that are not `sent`.
    pub unsent_ids: Vec<RecordId>,
    /// It has been `synced`, it is no copy, and no blobs of unknown number are lost.
    pub knows_every_blob: bool,
}

/// The messages of one segment.
#[derive(Default)]
struct Packer {
    messages: Vec<ByteVec>,
    records: Vec<StoredRecord>,
    /// Of `records`.
    message_bytes: usize,
    total_bytes: usize,
}

/// Returns the applied records after `after`, until they total `max_bytes`, or `None` if there are none.
pub(crate) fn export_segment(
    (key, after): (&ArchiveKey, Option<&ArchiveCursor>),
    max_bytes: usize,
    exporter: &Exporter,
    context: &mut Context,
) -> Result<Option<Segment>, DeviceError> {
    let (history, roster, database) = (exporter.history, exporter.roster, &mut context.database);
    let mut cursor = CursorContent {
        exporter_id: Some(exporter.identities.get_current_id()),
        unproven_count: Some(history.count_awaited_unproven_blobs()),
        ..CursorContent::default()
    };
    if let Some(previous) = after.map(|cursor| cursor.open(key)).transpose()?
        && can_continue(&previous, &cursor, database)?
    {
        cursor = previous;
    }
    let mut heads = locate_heads(&cursor.heads, database)?;
    let (mut packer, mut has_advanced) = (Packer::default(), false);
    let mut unsent_ids = Vec::new();
    for id in cursor.unsent_ids.take().into_iter().flatten() {
        if packer.total_bytes < max_bytes && !exporter.unsent_ids.contains(&id) {
            packer.push_record(StoredRecord::load_applied(id, database)?, history, database)?;
            has_advanced = true;
        } else {
            unsent_ids.push(id);
        }
    }
    let mut is_last = true;
    for (id, branch) in history.iterate_branches() {
        let stream = history.get_stream_of(id);
        let mut passed_seq = (heads.get(&id)).map_or(branch.base.seq, |head| head.position.seq);
        let mut reader = stream.read_branch(id.index, passed_seq, branch.head.seq);
        while packer.total_bytes < max_bytes
            && let Some(record) = reader.read_next(stream, database)?
        {
            heads.insert(id, record.id);
            (passed_seq, has_advanced) = (record.id.position.seq, true);
            let is_deletion = record.header.get_kind() == RecordKind::Deletion;
            if is_deletion && exporter.unsent_ids.contains(&record.id) {
                unsent_ids.push(record.id);
            } else if is_deletion && passed_seq <= branch.pruned_seq {
                packer.attach_deletion(record.id, history, database)?;
            } else if record.has_payload() {
                packer.push_record(record, history, database)?;
            }
        }
        is_last &= passed_seq == branch.head.seq;
    }
    let mut deletion_ids = history.list_unapplied_deletions(database)?;
    for id in Vec::from_iter(deletion_ids.extract_if(.., |id| !cursor.deletion_ids.contains(id))) {
        is_last &= packer.total_bytes < max_bytes;
        if packer.total_bytes < max_bytes {
            packer.attach_deletion(id, history, database)?;
            deletion_ids.push(id);
            has_advanced = true;
        }
    }
    if !has_advanced {
        return Ok(None);
    }
    packer.finish_message(history, database)?;
    let is_complete = is_last
        && unsent_ids.is_empty()
        && exporter.knows_every_blob
        && history.has_every_blob(database)?;
    let (id, heads) = (context.rng.random(), Vec::from_iter(heads.into_values()));
    // The roster lacks the ID of a copy that has not joined.
    let identities = history.iterate_authors().filter_map(|id| {
        let own = exporter.identities.find_newest(|own_id| own_id == id);
        (roster.get_public_identity(id)).or(own.map(|identity| &identity.public_identity))
    });
    let content = SegmentContent {
        id,
        previous_id: after.and_then(ArchiveCursor::get_segment_id),
        public_identities: identities.cloned().collect(),
        copied_ids: Vec::from_iter(
            (history.iterate_authors()).filter(|&id| history.has_copy(id, roster)),
        ),
        predecessors: history.iterate_predecessors().collect(),
        heads: heads.clone(),
        messages: packer.messages,
    };
    let cursor = CursorContent {
        heads,
        deletion_ids,
        unsent_ids: Some(unsent_ids),
        ..cursor
    };
    Ok(Some(Segment {
        name: format_segment_name(id),
        data: content.seal(key, &mut context.rng)?,
        cursor: ArchiveCursor::seal(id, &cursor, key, &mut context.rng),
        is_complete,
    }))
}

/// Returns whether the export of `previous` has had each blob of this device that it has passed. `current`
/// describes this device. Another member, or another copy of this directory, may have lacked or erased some.
fn can_continue(
    previous: &CursorContent,
    current: &CursorContent,
    database: &mut Database,
) -> StorageResult<bool> {
    for &id in previous.unsent_ids.iter().flatten() {
        if StoredRecord::load(Table::Record, id, database)?.is_none() {
            return Ok(false);
        }
    }
    let describe =
        |cursor: &CursorContent| (cursor.exporter_id, cursor.unproven_count.unwrap_or(0));
    Ok(describe(previous) == describe(current))
}

/// Returns the highest of `ids` on each branch. A cursor from before a restore may name records that this
/// device lacks. Their branches are exported again.
fn locate_heads(
    ids: &[RecordId],
    database: &mut Database,
) -> StorageResult<BTreeMap<BranchId, RecordId>> {
    let mut heads = BTreeMap::new();
    for &id in ids {
        if let Some(record) = StoredRecord::load(Table::Record, id, database)? {
            let (author, index) = (id.author, record.branch_index);
            let head = heads.entry(BranchId { author, index }).or_insert(id);
            *head = id.max(*head);
        }
    }
    Ok(heads)
}

impl Packer {
    /// Adds the deletion `id` outside its stream.
    fn attach_deletion(
        &mut self,
        id: RecordId,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let mut record = StoredDeletion::load_record(id, database)?;
        record.attachment = Some(Attachment::Listing);
        self.push_record(record, history, database)
    }

    fn push_record(
        &mut self,
        record: StoredRecord,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let record_bytes = record.header.get_payload_bytes() + RECORD_OVERHEAD_BYTES;
        self.records.push(record);
        self.total_bytes += record_bytes;
        self.message_bytes += record_bytes;
        if self.message_bytes >= MAX_MESSAGE_BYTES {
            self.finish_message(history, database)?;
        }
        Ok(())
    }

    fn finish_message(&mut self, history: &History, database: &mut Database) -> StorageResult {
        let records = std::mem::take(&mut self.records);
        let copies = records.iter().map(|record| RecordCopy {
            header: record.header,
            payload_salt: record.payload_salt.unwrap_or_default(),
            share: record.attachment.map(ShareCopy::Attached),
        });
        let mut message = Vec::with_capacity(std::mem::take(&mut self.message_bytes));
        codec::encode_into(&Vec::from_iter(copies), &mut message);
        for record in &records {
            message.extend_from_slice(&record.load_payload(database)?);
        }
        message.extend_from_slice(&history.encode_trailer(&records));
        self.messages.push(message.into());
        Ok(())
    }
}
