//! A transaction that frees space, on a disk that has none.
//!
//! With `secure_delete`, each freed page passes through the write-ahead log. If that does not fit, the transaction
//! borrows the [reserve](super::reserve). If it still does not, the pages keep their bytes, and are then
//! [returned](super::shrinking) in small steps.

use sorrel_sync::StorageError;

use super::{SqliteStorage, os};

/// What such a transaction may write to the log, beside the pages that it is said to free.
const OTHER_WRITE_BYTES: u64 = 4 << 20;

/// What [`SqliteStorage::finish_deletion`] must undo.
#[derive(Clone, Copy, Default)]
pub(super) struct Deletion {
    has_released_reserve: bool,
    has_skipped_overwrite: bool,
}

impl SqliteStorage {
    /// See [`Storage::use_reserve`](sorrel_sync::Storage::use_reserve).
    pub(super) fn start_deletion(&self, freed_bytes: u64) -> Result<(), StorageError> {
        self.require_margin(0)?;
        let mut deletion = self.deletion.get().unwrap_or_default();
        let is_full =
            self.lacks_space(freed_bytes + OTHER_WRITE_BYTES)? || os::take_write_refusal();
        deletion.has_released_reserve |= is_full && self.release_reserve();
        self.deletion.set(Some(deletion));
        Ok(())
    }

    /// Notes that free pages have kept their bytes. No `prune` follows a deletion to return them.
    pub(in crate::storage) fn record_skipped_overwrite(&self) {
        self.deletion.update(|deletion| {
            Some(Deletion {
                has_skipped_overwrite: true,
                ..deletion?
            })
        });
    }

    /// Follows each transaction of the device. After a failure here, the next `prune` returns the pages.
    pub(super) fn finish_deletion(&self) {
        let deletion = self.deletion.take().unwrap_or_default();
        if deletion.has_skipped_overwrite {
            let _ = self.truncate_wal();
            let _ = self.release_free_pages();
        }
        // The next deletion needs the reserve too, so it takes the space of the log.
        if deletion.has_released_reserve {
            let _ = self.truncate_wal();
            self.restore_reserve();
        }
    }
}
