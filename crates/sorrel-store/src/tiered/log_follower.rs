//! Follows the log of a running store from outside, as anyone with its key and its files can.

use std::io;

use sorrel_wire::MailboxId;

use super::StorageKey;
use super::log::LogEpoch;
use super::log::frame::FrameReader;
use super::log::record::{Record, decode_record};
use super::manifest::Manifest;
use super::recovery::open_log_file;
use crate::StoreError;
use crate::fs::{Access, FileSystem};

/// Reads each append once, in arrival order. It misses those that a checkpoint has trimmed or
/// overwritten between two calls.
pub struct LogFollower {
    storage_key: StorageKey,
    /// The epoch that is being read, and the offset of its next frame.
    cursor: Option<(LogEpoch, u64)>,
}

impl LogFollower {
    /// Starts at the oldest readable record.
    pub fn new(storage_key: StorageKey) -> Self {
        Self {
            storage_key,
            cursor: None,
        }
    }

    /// Visits the mailbox and the cell count of each append since the previous call. Those that
    /// arrive during a checkpoint are visited after it.
    pub fn visit_new_appends(
        &mut self,
        file_system: &dyn FileSystem,
        mut visit_append: impl FnMut(MailboxId, usize),
    ) -> Result<(), StoreError> {
        let Some(manifest) = Manifest::read_file(file_system, &self.storage_key)? else {
            return Ok(());
        };
        self.read_frames(file_system, &mut visit_append)?;
        let [first_epoch, _] = manifest.checkpoint.epochs;
        if self.cursor.is_none_or(|(epoch, _)| epoch != first_epoch) {
            self.cursor = Some((first_epoch, 0));
            self.read_frames(file_system, &mut visit_append)?;
        }
        Ok(())
    }

    fn read_frames(
        &mut self,
        file_system: &dyn FileSystem,
        visit_append: &mut impl FnMut(MailboxId, usize),
    ) -> Result<(), StoreError> {
        let Some((epoch, offset)) = &mut self.cursor else {
            return Ok(());
        };
        let file = open_log_file(file_system, epoch.file_index, Access::DirectRead)?;
        let mut reader = FrameReader::new(&*file, epoch.derive_keys(&self.storage_key))?;
        reader.offset = *offset;
        loop {
            let mut records = match reader.read_frame() {
                Ok(Some(frame)) => frame.records,
                // The store has written past, or truncated, the frame while it was being read.
                Ok(None) | Err(StoreError::Corrupt { .. }) => return Ok(()),
                Err(StoreError::Io(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    return Ok(());
                }
                Err(error) => return Err(error),
            };
            while let Some(record) = decode_record(&mut records) {
                if let Record::Update(update) = record
                    && let cell_count @ 1.. = update.iterate_cells().count()
                {
                    visit_append(update.mailbox_id, cell_count);
                }
            }
            *offset = reader.offset;
        }
    }
}
