//! The reserve at a disk quota, which differs from a full disk in two ways. The free space of the volume
//! does not show it. And btrfs refuses to truncate a file there, so only a removal frees blocks.

use std::io;
use std::sync::atomic::Ordering;

use super::{FILE_NAME, Files, ReserveFile};
use crate::fs::{File, is_disk_full, sync_or_fail};

pub(super) fn is_quota_exceeded(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::QuotaExceeded
}

impl ReserveFile {
    /// Returns the free space of the volume, or 0 from an exceeded quota until [`Self::probe_quota`]
    /// has found space.
    pub(super) fn get_available_bytes(&self) -> io::Result<u64> {
        match self.is_at_quota() {
            true => Ok(0),
            false => self.file_system.get_available_bytes(),
        }
    }

    pub(super) fn is_at_quota(&self) -> bool {
        self.is_at_quota.load(Ordering::Relaxed)
    }

    pub(super) fn record_result<T>(&self, result: io::Result<T>) -> io::Result<T> {
        // Without a reserve, nothing would probe the quota.
        if self.max_bytes > 0 && result.as_ref().is_err_and(is_quota_exceeded) {
            self.is_at_quota.store(true, Ordering::Relaxed);
        }
        result
    }

    /// Grows the file as far as the quota allows. The disk no longer counts as full if it would allow
    /// the same size again.
    pub(super) fn probe_quota(&self, files: &mut Files) -> io::Result<()> {
        let file = self.get_or_open_file(files)?;
        self.allocate_in_steps(&*file, self.max_bytes)?;
        let result = file.allocate_range(self.max_bytes..2 * self.max_bytes);
        if file.get_length()? > self.max_bytes {
            self.shrink_file(files, self.max_bytes)?;
        }
        result.map(|()| self.is_at_quota.store(false, Ordering::Relaxed))
    }

    /// Shrinks the file to at most `new_length`.
    pub(super) fn shrink_file(&self, files: &mut Files, new_length: u64) -> io::Result<()> {
        let file = self.get_or_open_file(files)?;
        match self.record_result(file.set_length(new_length)) {
            Err(error) if is_quota_exceeded(&error) => {}
            result => {
                result?;
                self.file_bytes.store(new_length, Ordering::Relaxed);
                // A journaling file system reuses the blocks only once the truncation is durable.
                return file.sync_data();
            }
        }
        drop(file);
        self.file_system.remove_file(FILE_NAME)?;
        files.file = None;
        self.file_bytes.store(0, Ordering::Relaxed);
        sync_or_fail(self.file_system.sync_directory())?;
        let file = self.get_or_open_file(files);
        match file.and_then(|file| self.allocate_in_steps(&*file, new_length)) {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result,
        }
    }

    fn allocate_in_steps(&self, file: &dyn File, new_length: u64) -> io::Result<()> {
        let mut length = file.get_length()?;
        self.file_bytes.store(length, Ordering::Relaxed);
        while length < new_length {
            let end = new_length.min(length + self.get_step_bytes());
            file.allocate_range(length..end)?;
            length = end;
            self.file_bytes.store(length, Ordering::Relaxed);
        }
        Ok(())
    }
}
