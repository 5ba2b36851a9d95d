//! Disk space that a directory holds back, so that it can be opened and pruned on a disk that another
//! program has filled. The device's own writes stop at a [margin](super::margin).
//!
//! The file has no content, and every operation on it may fail without harm.
//!
//! A browser states no free space, and so has no margin. Its reserve grows only if twice the growth can be written.

use std::io;
use std::path::Path;

use sorrel_sync::StorageError;

use super::SqliteStorage;
use super::files::{DATABASE_FILE_NAME, allow_absence, write_zeros};
use super::os::fs::{self, File};
use super::os::{
    allocate_file, build_private_options, is_overwritten_in_place, read_disk_space,
    read_file_status,
};

const RESERVE_FILE_NAME: &str = "device.reserve";

/// A smaller database gets a small reserve: less than [`RESERVE_BYTES`].
const MIN_DATABASE_BYTES: u64 = 16 << 20;

/// A small reserve is a multiple of this size.
const RESERVE_STEP_BYTES: u64 = 512 << 10;

/// What an opening needs on a copy-on-write file system.
const COPY_ON_WRITE_OPENING_BYTES: u64 = 2 << 20;

/// With less free space, a backlog may arrive in portions, which need all of it. A small reserve does not grow then.
const SMALL_RESERVE_MIN_FREE_BYTES: u64 = 64 << 20;

/// The write-ahead log of a step of `prune` with the largest blob.
const RESERVE_BYTES: u64 = 20 << 20;

/// In place, a smaller value is always overwritten.
const MIN_UNERASED_BYTES: u64 = 1 << 20;

/// Covers `device.sqlite-shm`, and a few small commits.
const OPENING_BYTES: u64 = 256 << 10;

/// The checkpoint of a log of this size and one more transaction fits in the reserve.
const SMALL_WAL_BYTES: u64 = 2 << 20;

impl SqliteStorage {
    /// Returns whether the checkpoint of a log of `wal_bytes` will still fit after the next transaction.
    /// `prune` frees nothing until that checkpoint has succeeded.
    pub(super) fn has_room_for_checkpoint(&self, wal_bytes: u64) -> bool {
        let directory = self.get_directory();
        wal_bytes < SMALL_WAL_BYTES
            || match read_free_bytes(directory) {
                Ok(free_bytes) => free_bytes >= wal_bytes + 2 * RESERVE_BYTES,
                Err(_) => 2 * wal_bytes < read_reserve_bytes(directory).unwrap_or(0),
            }
    }

    /// Returns whether the zeros for a value of `value_bytes` fit into the log, if need be with the space of the
    /// reserve. A copy-on-write file system puts them into new blocks of the database too, and frees an old extent only
    /// as a whole. So there they must leave room for the rest of a `prune`.
    pub(in crate::storage) fn has_room_for_erasure(&self, value_bytes: u64) -> bool {
        let Ok(free_bytes) = read_free_bytes(self.get_directory()) else {
            return true;
        };
        if free_bytes >= 2 * RESERVE_BYTES {
            return true;
        }
        let reserve_bytes = read_reserve_bytes(self.get_directory());
        is_overwritten_in_place(&self.wal_path)
            && (value_bytes < MIN_UNERASED_BYTES
                || free_bytes + reserve_bytes.unwrap_or(0) >= value_bytes + MIN_UNERASED_BYTES)
    }

    /// Creates, refills or shortens the reserve. It never takes over half of the free space.
    pub(crate) fn resize_reserve(&self) {
        let directory = self.get_directory();
        if self.released_reserve_bytes.get().is_none() || read_free_bytes(directory).is_ok() {
            let _ = resize_reserve(directory, 0, compute_refill);
        }
    }

    /// Returns how many of `free_bytes` the reserve will take while a database of `database_bytes` grows.
    pub(super) fn predict_reserve_growth(&self, database_bytes: u64, free_bytes: u64) -> u64 {
        let reserve_bytes = read_reserve_bytes(self.get_directory());
        compute_refill(
            RESERVE_BYTES.saturating_sub(reserve_bytes.unwrap_or(0)),
            free_bytes.saturating_sub(MIN_DATABASE_BYTES.saturating_sub(database_bytes)),
        )
    }

    /// Takes back the space of a released reserve, so that the next `prune` has it too.
    pub(crate) fn restore_reserve(&self) {
        let released_bytes = self.released_reserve_bytes.take().unwrap_or(0);
        let result = resize_reserve(
            self.get_directory(),
            released_bytes,
            |missing_bytes, free_bytes| missing_bytes.min(free_bytes.saturating_sub(OPENING_BYTES)),
        );
        if cfg!(target_family = "wasm")
            && result.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        {
            self.deferred_reserve_bytes.set(Some(released_bytes));
        }
    }

    /// Repeats a [`Self::restore_reserve`] that a browser could not run in the task of the release. Returns whether
    /// there was one.
    pub(crate) fn restore_deferred_reserve(&self) -> bool {
        let Some(released_bytes) = self.deferred_reserve_bytes.take() else {
            return false;
        };
        (self.released_reserve_bytes).update(|bytes| bytes.max(Some(released_bytes)));
        self.restore_reserve();
        true
    }

    /// Releases the reserve if the pending checkpoint does not fit without it, and returns whether it did.
    /// Until that checkpoint, the log has no room for the acknowledgments that make blobs prunable.
    pub(crate) fn checkpoint_with_reserve(&self) -> bool {
        let is_released =
            matches!(self.truncate_wal(), Err(StorageError::Full)) && self.release_reserve();
        if is_released {
            let _ = self.truncate_wal();
        }
        is_released
    }

    /// Returns whether there was a reserve.
    pub(crate) fn release_reserve(&self) -> bool {
        let reserve_bytes = read_reserve_bytes(self.get_directory()).unwrap_or(0);
        let is_released = fs::remove_file(self.get_directory().join(RESERVE_FILE_NAME)).is_ok();
        if is_released {
            (self.released_reserve_bytes).update(|bytes| bytes.max(Some(reserve_bytes)));
        }
        is_released
    }
}

/// Precedes an opening. Without a free block, such a file system kills a process that writes to SQLite's shared memory.
pub(super) fn release_on_full_copy_on_write_disk(directory: &Path) {
    if !is_overwritten_in_place(directory)
        && read_free_bytes(directory)
            .is_ok_and(|free_bytes| free_bytes < COPY_ON_WRITE_OPENING_BYTES)
    {
        let _ = fs::remove_file(directory.join(RESERVE_FILE_NAME));
    }
}

/// Repeats `operation` with a shorter reserve while its error satisfies `is_full`. btrfs frees an extent only as a
/// whole, and XFS needs some MiB to create a file.
pub(super) fn retry_with_opening_bytes<T, E>(
    directory: &Path,
    operation: impl Fn() -> Result<T, E>,
    is_full: fn(&E) -> bool,
) -> Result<T, E> {
    loop {
        match operation() {
            Err(error) if is_full(&error) && release_opening_bytes(directory).unwrap_or(false) => {}
            result => return result,
        }
    }
}

/// Shortens the reserve, and returns whether it had any bytes.
fn release_opening_bytes(directory: &Path) -> io::Result<bool> {
    let path = directory.join(RESERVE_FILE_NAME);
    // A browser returns the quota of a file only with its removal.
    if read_free_bytes(directory).is_err() {
        return fs::remove_file(path).map(|()| true);
    }
    let file = (File::options().write(true)).open(path)?;
    let reserve_bytes = file.metadata()?.len();
    file.set_len(reserve_bytes.saturating_sub(OPENING_BYTES))?;
    Ok(reserve_bytes > 0)
}

/// A deletion may pass every page of the database through the log, and grow both files.
fn compute_target_bytes(database_bytes: u64) -> u64 {
    let extra_bytes = database_bytes.min(RESERVE_BYTES - MIN_DATABASE_BYTES);
    let needed_bytes = (database_bytes + extra_bytes).next_multiple_of(RESERVE_STEP_BYTES);
    match database_bytes < MIN_DATABASE_BYTES {
        true => needed_bytes.min(RESERVE_BYTES - RESERVE_STEP_BYTES),
        false => RESERVE_BYTES,
    }
}

/// `compute_added_bytes` gets the bytes that the reserve lacks, and the free bytes of its file system. A small reserve
/// may always return to `released_bytes`.
fn resize_reserve(
    directory: &Path,
    released_bytes: u64,
    compute_added_bytes: fn(u64, u64) -> u64,
) -> io::Result<()> {
    let path = directory.join(RESERVE_FILE_NAME);
    let mut target_bytes =
        compute_target_bytes(fs::metadata(directory.join(DATABASE_FILE_NAME))?.len());
    let mut reserve_bytes = read_reserve_bytes(directory)?;
    let previous_bytes = reserve_bytes.max(released_bytes);
    // The factor keeps a `prune` from writing it again after each step.
    if reserve_bytes > 2 * target_bytes {
        fs::remove_file(&path)?;
        reserve_bytes = 0;
    }
    let (free_bytes, is_measured) = match read_free_bytes(directory) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => (u64::MAX, false),
        result => (result?, true),
    };
    if (target_bytes < RESERVE_BYTES && free_bytes < SMALL_RESERVE_MIN_FREE_BYTES)
        || (!is_measured && released_bytes > 0)
    {
        target_bytes = target_bytes.min(previous_bytes);
    }
    let added_bytes = compute_added_bytes(target_bytes.saturating_sub(reserve_bytes), free_bytes);
    if added_bytes == 0 {
        return Ok(());
    }
    let file = (build_private_options()
        .write(true)
        .create(true)
        .truncate(false))
    .open(path)?;
    let end_offset = reserve_bytes + added_bytes;
    if !is_measured && end_offset > previous_bytes {
        let probe = write_zeros(&file, reserve_bytes..end_offset + added_bytes);
        file.set_len(probe.map_or(reserve_bytes, |()| end_offset))?;
    } else if !allocate_file(&file, end_offset)?
        && write_zeros(&file, reserve_bytes..end_offset).is_err()
    {
        let written_bytes = file.metadata()?.len();
        file.set_len(reserve_bytes.max(written_bytes.saturating_sub(OPENING_BYTES)))?;
    }
    Ok(())
}

fn compute_refill(missing_bytes: u64, free_bytes: u64) -> u64 {
    match missing_bytes <= free_bytes / 2 {
        true => missing_bytes,
        false => 0,
    }
}

/// A copy of the reserve can be sparse.
fn read_reserve_bytes(directory: &Path) -> io::Result<u64> {
    let status = allow_absence(read_file_status(&directory.join(RESERVE_FILE_NAME)))?;
    Ok(status.map_or(0, |status| status.size_bytes.min(status.allocated_bytes)))
}

fn read_free_bytes(directory: &Path) -> io::Result<u64> {
    read_disk_space(directory).map(|space| space.free_bytes)
}
