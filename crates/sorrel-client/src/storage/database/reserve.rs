//! Disk space that a large directory holds back, so that it can be opened and pruned on a disk that another
//! program has filled. The device's own writes stop at a [margin](super::margin).
//!
//! The file has no content, and every operation on it may fail without harm.
//!
//! A browser states no free space, and so has no margin. Its reserve takes what fits, unless it is released.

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

/// A smaller database gets at most [`SMALL_RESERVE_BYTES`].
const MIN_DATABASE_BYTES: u64 = 16 << 20;

/// Covers an opening, and a step of `prune` whose blob is overwritten. A database of less than this has no reserve,
/// since pruning it would free too little.
const SMALL_RESERVE_BYTES: u64 = 2 << 20;

/// With less free space, a backlog may arrive in portions, which need all of it. A small reserve is not created then.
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
        wal_bytes < SMALL_WAL_BYTES
            || !read_free_bytes(self.get_directory())
                .is_ok_and(|free_bytes| free_bytes < wal_bytes + 2 * RESERVE_BYTES)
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
        let reserve_bytes = read_reserve_bytes(&self.get_directory().join(RESERVE_FILE_NAME));
        is_overwritten_in_place(&self.wal_path)
            && (value_bytes < MIN_UNERASED_BYTES
                || free_bytes + reserve_bytes.unwrap_or(0) >= value_bytes + MIN_UNERASED_BYTES)
    }

    /// Creates, refills or deletes the reserve. It never takes over half of the free space.
    pub(crate) fn resize_reserve(&self) {
        if !self.is_reserve_released.get() || read_free_bytes(self.get_directory()).is_ok() {
            let _ = resize_reserve(
                self.get_directory(),
                |target_bytes, missing_bytes, free_bytes| match target_bytes < RESERVE_BYTES
                    && free_bytes < SMALL_RESERVE_MIN_FREE_BYTES
                {
                    true => 0,
                    false => compute_refill(missing_bytes, free_bytes),
                },
            );
        }
    }

    /// Returns how many of `free_bytes` the reserve will take while a database of `database_bytes` grows.
    pub(super) fn predict_reserve_growth(&self, database_bytes: u64, free_bytes: u64) -> u64 {
        let reserve_bytes = read_reserve_bytes(&self.get_directory().join(RESERVE_FILE_NAME));
        compute_refill(
            RESERVE_BYTES.saturating_sub(reserve_bytes.unwrap_or(0)),
            free_bytes.saturating_sub(MIN_DATABASE_BYTES.saturating_sub(database_bytes)),
        )
    }

    /// Takes back the space of a released reserve, so that the next `prune` has it too.
    pub(crate) fn restore_reserve(&self) {
        self.is_reserve_released.set(false);
        let _ = resize_reserve(self.get_directory(), |_, missing_bytes, free_bytes| {
            missing_bytes.min(free_bytes.saturating_sub(OPENING_BYTES))
        });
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
        let is_released = fs::remove_file(self.get_directory().join(RESERVE_FILE_NAME)).is_ok();
        (self.is_reserve_released).update(|was_released| was_released || is_released);
        is_released
    }
}

/// Precedes an opening. Without a free block, such a file system kills a process that writes to SQLite's shared memory.
pub(super) fn release_on_full_copy_on_write_disk(directory: &Path) {
    if !is_overwritten_in_place(directory)
        && read_free_bytes(directory).is_ok_and(|free_bytes| free_bytes < SMALL_RESERVE_BYTES)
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

/// `compute_added_bytes` gets the size that the reserve should have, the bytes that it lacks, and the free bytes of its file system.
fn resize_reserve(
    directory: &Path,
    compute_added_bytes: fn(u64, u64, u64) -> u64,
) -> io::Result<()> {
    let path = directory.join(RESERVE_FILE_NAME);
    let database_bytes = fs::metadata(directory.join(DATABASE_FILE_NAME))?.len();
    let target_bytes = match database_bytes {
        ..SMALL_RESERVE_BYTES => return fs::remove_file(path),
        SMALL_RESERVE_BYTES..MIN_DATABASE_BYTES => SMALL_RESERVE_BYTES,
        MIN_DATABASE_BYTES.. => RESERVE_BYTES,
    };
    if read_reserve_bytes(&path)? > target_bytes {
        fs::remove_file(&path)?;
    }
    let reserve_bytes = read_reserve_bytes(&path)?;
    let free_bytes = match read_free_bytes(directory) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => u64::MAX,
        result => result?,
    };
    let added_bytes = compute_added_bytes(
        target_bytes,
        target_bytes.saturating_sub(reserve_bytes),
        free_bytes,
    );
    if added_bytes == 0 {
        return Ok(());
    }
    let file = (build_private_options()
        .write(true)
        .create(true)
        .truncate(false))
    .open(path)?;
    if !allocate_file(&file, reserve_bytes + added_bytes)?
        && write_zeros(&file, reserve_bytes..reserve_bytes + added_bytes).is_err()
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
fn read_reserve_bytes(path: &Path) -> io::Result<u64> {
    let status = allow_absence(read_file_status(path))?;
    Ok(status.map_or(0, |status| status.size_bytes.min(status.allocated_bytes)))
}

fn read_free_bytes(directory: &Path) -> io::Result<u64> {
    read_disk_space(directory).map(|space| space.free_bytes)
}
