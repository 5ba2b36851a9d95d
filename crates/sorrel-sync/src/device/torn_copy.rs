//! Notices entries of version 1 or 2 that come from two commits.
//!
//! A file-by-file copy of a running device can have those, and the releases of these versions stored no digest.
//! A commit that adds a blob also advances a head, and for another device's blob the inbox's end. If the copy
//! has only the blob, the device would never deliver it.

use crate::base::database::{Database, Key, Table};
use crate::base::storage::{StorageError, StorageResult};
use crate::history::{History, Stream};

/// Fails unless the stored inbox entries and records end where `history` says.
pub(super) fn verify_ends(history: &History, database: &mut Database) -> StorageResult {
    let last_index = history.get_inbox().count_appended();
    let mut is_whole = !has_later_entry(Key::new(Table::Inbox), last_index, database)?;
    for (_, stream) in database.scan_prefix(Key::new(Table::Stream), usize::MAX)? {
        is_whole &= has_records_up_to_heads(&stream, database)?;
    }
    let cause = "the directory is a copy that was made while a process wrote to it";
    (is_whole.then_some(())).ok_or_else(|| StorageError::Corrupt(cause.into()))
}

fn has_records_up_to_heads(stream: &Stream, database: &mut Database) -> StorageResult<bool> {
    for branch in &stream.branches {
        if branch.head != branch.base && !stream.has_record(branch.head, database)? {
            return Ok(false);
        }
    }
    let prefix = Key::new(Table::Record).with_device(stream.author);
    Ok(!has_later_entry(
        prefix,
        stream.get_highest_seq(),
        database,
    )?)
}

/// Returns whether a key continues `prefix` with an integer above `number`.
fn has_later_entry(prefix: Key, number: u64, database: &mut Database) -> StorageResult<bool> {
    let (start, end) = (prefix.with_integer(number + 1), prefix.get_prefix_end());
    Ok(!database.storage.scan(&start, &end, 1)?.is_empty())
}
