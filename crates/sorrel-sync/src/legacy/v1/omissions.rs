//! The records that version 1 has applied without an inbox entry or a loss report.
//!
//! Those are the headers of blobs that the members had pruned, and history that arrived after the inbox
//! had skipped it. The inbox's length gives their number. Below a branch's `pruned_seq`, a header and a
//! record whose blob the app has pruned are the same stored value. Only the hash in the pruned cursor can
//! tell them apart. Otherwise they are *unproven* (`history/unproven.rs`).

use std::collections::BTreeMap;

use super::headers::remove_headers;
use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::identity::DeviceId;
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::history::{Cursor, History, Origin, StoredContent, StoredRecord, Stream};
use crate::message::LossCause;

pub(super) struct Omissions {
    /// The IDs of this storage. The outbox depends on the branch indexes of their streams.
    pub own_ids: Vec<DeviceId>,
    /// By author and branch: the record through which the app had pruned in version 1. `None` if 0.2.0
    /// has converted the storage, and has discarded them.
    pub pruned_seqs: Option<BTreeMap<DeviceId, Vec<u64>>>,
}

/// The records of the pruned inbox entries.
#[derive(Clone, Copy)]
enum PrunedEntries {
    Unknown,
    Empty,
    /// The consumed records of one stream, from this one on.
    Suffix(RecordId),
}

impl Omissions {
    /// Turns the headers in `history` into deferred ranges, reports every other omission, and stores the unproven
    /// records' sequence numbers.
    pub fn resolve_records(&self, history: &mut History, database: &mut Database) -> StorageResult {
        let mut omitted_count = self.count_omitted_records(history, database)?;
        let mut unproven_seqs = BTreeMap::new();
        if omitted_count > 0 {
            let entries = self.find_pruned_entries(history, database)?;
            for author in Vec::from_iter(history.iterate_authors()) {
                let (explained_count, unproven_seq) = match self.own_ids.contains(&author) {
                    true => (
                        self.count_own_pruned(author, entries, history, database)?,
                        None,
                    ),
                    false => self.resolve_stream(author, entries, history, database)?,
                };
                omitted_count = omitted_count.saturating_sub(explained_count);
                unproven_seqs.extend(unproven_seq.map(|seq| (author, seq)));
            }
            if omitted_count == 0 {
                unproven_seqs.clear();
            } else {
                history.append_lost_history(LossCause::Import, database)?;
                append_stored_blobs(entries, history, database)?;
            }
        }
        history.set_unproven_seqs(unproven_seqs);
        Ok(())
    }

    /// Counts the pruned blobs of the own ID `author` that have had no entry, and that
    /// [`Self::count_omitted_records`] could not tell from those to which 0.2.0 has given one.
    fn count_own_pruned(
        &self,
        author: DeviceId,
        entries: PrunedEntries,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<u64> {
        let stream = history.get_stream(author).expect("author was listed");
        let (mut records, mut record_count) = (scan_records(author), 0);
        while self.pruned_seqs.is_none()
            && let Some((_, record)) = records.read_next(database)?
        {
            let has_no_entry = entries.contains_record(&record, stream) == Some(false);
            record_count += u64::from(!record.is_local() && !record.has_payload() && has_no_entry);
        }
        Ok(record_count)
    }

    /// Returns the number of headers that it has removed, and the last record that may be another.
    fn resolve_stream(
        &self,
        author: DeviceId,
        entries: PrunedEntries,
        history: &mut History,
        database: &mut Database,
    ) -> StorageResult<(u64, Option<u64>)> {
        let stream = history.get_stream(author).expect("author was listed");
        // The custody state of 0.2.0 has branch indexes, which must not come to name other records.
        let can_rebuild = self.pruned_seqs.is_some() || stream.branches.len() == 1;
        let is_header = |record: &StoredRecord| {
            self.is_unpruned_header(record)
                || can_rebuild
                    && !record.has_payload()
                    && entries.contains_record(record, stream) == Some(false)
        };
        let (mut ranges, mut header_count, mut unproven_seq) = (Vec::new(), 0, None);
        let mut records = scan_records(author);
        while let Some((_, record)) = records.read_next(database)? {
            let seq = record.id.position.seq;
            if is_header(&record) {
                header_count += 1;
                match ranges.last_mut() {
                    Some((_, last_seq)) if seq <= *last_seq + 1 => *last_seq = seq,
                    _ => ranges.push((seq, seq)),
                }
            } else if !record.has_payload()
                // An author has uploaded a header unasked only if no member had its blob.
                && record.origin == Origin::Holder
                && entries.contains_record(&record, stream) != Some(true)
            {
                unproven_seq = Some(seq);
            }
        }
        if header_count > 0 {
            history.replace_stream(remove_headers(stream, is_header, database)?);
        }
        for (first_seq, last_seq) in ranges {
            history.defer_imported_range(author, first_seq..=last_seq, database)?;
        }
        Ok((header_count, unproven_seq))
    }

    fn count_omitted_records(
        &self,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<u64> {
        let mut records = PagedScan::<StoredRecord>::with_prefix(Key::new(Table::Record));
        let mut record_count = 0;
        while let Some((_, record)) = records.read_next(database)? {
            // Version 1 has put no own blob into the inbox.
            let is_own_pruned = self.pruned_seqs.is_some()
                && self.own_ids.contains(&record.id.author)
                && !record.has_payload();
            record_count += u64::from(!record.is_local() && !is_own_pruned);
        }
        Ok(record_count.saturating_sub(history.count_imported_blob_entries()))
    }

    /// Tests for each author whether its last consumed records have the hash of the pruned cursor. The
    /// order of several authors' entries is not stored.
    fn find_pruned_entries(
        &self,
        history: &History,
        database: &mut Database,
    ) -> StorageResult<PrunedEntries> {
        let inbox = history.get_inbox();
        let entry_count = inbox.count_appended() - inbox.count_stored();
        if entry_count == 0 {
            return Ok(PrunedEntries::Empty);
        }
        for stream in (history.iterate_authors()).filter_map(|author| history.get_stream(author)) {
            let mut remaining_count = 0;
            self.visit_consumed_records(stream, database, |_| remaining_count += 1)?;
            let (mut cursor, mut first_id) = (Cursor::default(), None);
            self.visit_consumed_records(stream, database, |id| {
                if remaining_count <= entry_count {
                    first_id.get_or_insert(id);
                    let is_recovered = false;
                    cursor = cursor.derive_next(StoredContent::Blob { id, is_recovered });
                }
                remaining_count -= 1;
            })?;
            if let Some(first_id) = first_id.filter(|_| cursor == inbox.get_pruned_cursor()) {
                return Ok(PrunedEntries::Suffix(first_id));
            }
        }
        Ok(PrunedEntries::Unknown)
    }

    fn visit_consumed_records(
        &self,
        stream: &Stream,
        database: &mut Database,
        mut visit: impl FnMut(RecordId),
    ) -> StorageResult {
        let mut records = scan_records(stream.author);
        while let Some((_, record)) = records.read_next(database)? {
            if is_consumed(&record, stream) && !self.is_unpruned_header(&record) {
                visit(record.id);
            }
        }
        Ok(())
    }

    fn is_unpruned_header(&self, record: &StoredRecord) -> bool {
        self.pruned_seqs.as_ref().is_some_and(|pruned_seqs| {
            let seqs = pruned_seqs.get(&record.id.author);
            let pruned_seq = seqs.and_then(|seqs| seqs.get(record.branch_index));
            !record.has_payload() && Some(&record.id.position.seq) > pruned_seq
        })
    }
}

impl PrunedEntries {
    /// Returns whether `record` of `stream` has had one of these entries, or `None` if that is unknown.
    fn contains_record(self, record: &StoredRecord, stream: &Stream) -> Option<bool> {
        match self {
            Self::Unknown => None,
            Self::Empty => Some(false),
            Self::Suffix(first_id) => Some(
                record.id.author == first_id.author
                    && record.id >= first_id
                    && is_consumed(record, stream),
            ),
        }
    }
}

/// Appends an entry for each stored blob from a repair that has none, and may never have had one.
fn append_stored_blobs(
    entries: PrunedEntries,
    history: &mut History,
    database: &mut Database,
) -> StorageResult {
    let inbox_records = history.get_inbox().list_records(database)?;
    let mut records = PagedScan::<StoredRecord>::with_prefix(Key::new(Table::Record));
    while let Some((_, record)) = records.read_next(database)? {
        let stream = history.get_stream(record.id.author);
        if record.origin == Origin::Holder
            && record.has_payload()
            && !inbox_records.contains(&record)
            && stream.is_some_and(|stream| entries.contains_record(&record, stream) != Some(true))
        {
            history.append_unproven_blob(&record, database)?;
        }
    }
    Ok(())
}

fn is_consumed(record: &StoredRecord, stream: &Stream) -> bool {
    let consumed_seq = stream.branches[record.branch_index].consumed_seq;
    !record.is_local() && record.id.position.seq <= consumed_seq
}

fn scan_records(author: DeviceId) -> PagedScan<StoredRecord> {
    PagedScan::with_prefix(Key::new(Table::Record).with_device(author))
}
