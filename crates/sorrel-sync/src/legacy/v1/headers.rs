//! Turns the headers that version 1 has applied without their blobs into deferred ranges.
//!
//! As pruned records they would count as received, so no member would be asked for those blobs, and their
//! last holder could be wiped.

use crate::base::database::{Database, Key, PagedScan, Table};
use crate::base::record::Position;
use crate::base::storage::StorageResult;
use crate::history::{Branch, StoredRecord, Stream};

/// Rebuilds `old` without the records that satisfy `is_header`.
pub(super) fn remove_headers(
    old: &Stream,
    is_header: impl Fn(&StoredRecord) -> bool,
    database: &mut Database,
) -> StorageResult<Stream> {
    let mut stream = Stream {
        branches: vec![Branch::default()],
        claims: old.claims.clone(),
        lost_ranges: old.lost_ranges.clone(),
        pruned_seqs: old.pruned_seqs.clone(),
        stated_seqs: Default::default(),
        ..*old
    };
    let prefix = Key::new(Table::Record).with_device(old.author);
    let mut records = PagedScan::<StoredRecord>::with_prefix(prefix);
    // The keys are in the order of `seq`, so a record's parent is already rewritten or deleted.
    while let Some((key, mut record)) = records.read_next(database)? {
        let (old_index, position) = (record.branch_index, record.id.position);
        if is_header(&record) {
            database.delete(key)?;
            continue;
        }
        let parent_index = locate_or_skip(record.header.parent, &mut stream, database)?;
        record.branch_index = stream.append(parent_index, record.header.parent, position);
        let branch = &mut stream.branches[record.branch_index];
        if !record.has_payload() {
            branch.pruned_seq = position.seq;
        }
        if position.seq <= old.branches[old_index].consumed_seq {
            branch.consumed_seq = position.seq;
        }
        record.save(Table::Record, database)?;
    }
    // The peers' next full statuses restore the watermarks of the records before a lost range.
    for (id, branch) in old.iterate_branches() {
        let index = locate_or_skip(branch.head, &mut stream, database)?;
        for (&device_id, &watermarks) in &branch.watermarks {
            stream.raise_watermarks(index, device_id, watermarks);
            stream.record_statement(index, device_id, old.get_stated_seq(id.index, device_id));
        }
    }
    Ok(stream)
}

/// Returns the branch of `position`, which ends a lost range unless its record is applied.
fn locate_or_skip(
    position: Position,
    stream: &mut Stream,
    database: &mut Database,
) -> StorageResult<usize> {
    Ok(stream.find_branch(position, database)?.unwrap_or_else(|| {
        stream.skip_to(position, None);
        stream.branches.len() - 1
    }))
}
