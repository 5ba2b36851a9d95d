//! Deletes the bytes of erased blobs in bounded transactions.
//!
//! A storage overwrites what it deletes, so a transaction needs as much free space as it frees. One deletion can
//! list 4 GiB. Its commit therefore deletes only the first blobs, and queues the others for transactions of their
//! own, which follow at once. After a crash in between, the next commit continues.

use super::StoredRecord;
use crate::base::database::{Database, Key, Table};
use crate::base::record::RecordId;
use crate::base::storage::{StorageError, StorageResult};

/// The blobs that a commit deletes beside its other writes.
const MAX_COMMIT_BYTES: usize = 1 << 20;

/// The writes of one further transaction, unless a single blob is larger.
const MAX_STEP_BYTES: usize = 2 << 20;

/// What the deletion of a blob writes beside its bytes, about.
const ENTRY_BYTES: usize = 1024;

/// A value of [`Table::ErasedPayload`]: a record, and the length of its blob.
pub(crate) type ErasedPayload = (RecordId, usize);

#[derive(Default)]
pub(crate) struct ErasureQueue {
    /// What the open transaction has deleted.
    deleted_bytes: usize,
    /// The table has entries, and no step has lacked space since.
    is_due: bool,
}

impl ErasureQueue {
    /// Looks for entries that another process, a crash or a full disk has left.
    pub fn load(&mut self, database: &mut Database) -> StorageResult {
        let prefix = Key::new(Table::ErasedPayload);
        self.is_due = !database.scan_prefix::<ErasedPayload>(prefix, 1)?.is_empty();
        Ok(())
    }

    /// Deletes or queues the blob of the erased `record`.
    pub(super) fn erase_payload(
        &mut self,
        record: &StoredRecord,
        database: &mut Database,
    ) -> StorageResult {
        let payload_bytes = record.header.get_payload_bytes();
        if self.deleted_bytes + payload_bytes <= MAX_COMMIT_BYTES {
            self.deleted_bytes += payload_bytes;
            return database.delete(record.get_key(Table::Payload));
        }
        self.is_due = true;
        database.put(
            record.get_key(Table::ErasedPayload),
            &(record.id, payload_bytes),
        )
    }

    /// Follows each commit, and deletes the queued blobs. Returns whether another process has committed meanwhile.
    ///
    /// A failure loses nothing and must not stop the device, so it only leaves the rest for later.
    pub fn run_steps(&mut self, database: &mut Database) -> bool {
        let mut has_foreign_commit = false;
        self.deleted_bytes = 0;
        while self.is_due {
            let result = database.begin().and_then(|has_changed| {
                has_foreign_commit |= has_changed;
                run_step(database)
            });
            match result {
                Ok(has_deleted) => self.is_due = has_deleted,
                Err(error) => {
                    database.rollback();
                    self.is_due = !matches!(error, StorageError::Full);
                    break;
                }
            }
        }
        has_foreign_commit
    }
}

/// Commits the deletion of the next blobs. Returns whether there was one.
fn run_step(database: &mut Database) -> StorageResult<bool> {
    let (prefix, mut step_bytes) = (Key::new(Table::ErasedPayload), 0);
    let mut entries = database
        .scan_prefix::<ErasedPayload>(prefix, MAX_STEP_BYTES / ENTRY_BYTES)?
        .into_iter();
    let mut step = Vec::new();
    while let Some((key, (id, payload_bytes))) = entries.next()
        && (step.is_empty() || step_bytes + payload_bytes <= MAX_STEP_BYTES)
    {
        step_bytes += payload_bytes + ENTRY_BYTES;
        step.push([key, Key::new(Table::Payload).with_record(id)]);
    }
    if !step.is_empty() {
        database.storage.use_reserve(step_bytes as u64)?;
    }
    step.iter()
        .flatten()
        .try_for_each(|&key| database.delete(key))?;
    database.commit().map(|()| !step.is_empty())
}
