//! The file operations that the store uses, so that tests can inject faults below it.
//!
//! The store expects only this of the system (`journal/decisions/library-contracts.md` has the sources):
//!
//! - `fdatasync` makes a file's contents and length durable, and flushes the disk's cache. It
//!   follows every commit, run and manifest, because direct I/O alone promises nothing.
//! - A name is durable only after `fsync` of its directory, and a new file only after its own. Both
//!   precede the manifest that names the file.
//! - Another program may have copied the directory without a sync. So each start syncs all files, the
//!   directory and its ancestors.
//! - `rename` replaces the manifest atomically. Old runs are deleted after the directory is synced.
//! - A failed sync may have dropped the dirty pages, so recovery writes the last log frame again.
//! - A power loss leaves each 512-byte sector old or new, and damages no other 4 KiB block. Frames
//!   are authenticated, and no two share a block.
//! - Direct I/O may be unsupported, or need more than 4 KiB of alignment. The file then stays
//!   buffered.

mod aligned_buffer;
mod disk;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;

pub(crate) use aligned_buffer::AlignedBuffer;
pub use disk::DiskFileSystem;

/// Alignment of buffers, offsets and lengths in [`Access::Direct`] files.
pub const BLOCK_BYTES: usize = 4096;

/// One flat directory. Creations, renames and removals are durable after
/// [`Self::sync_directory`]. A full disk is [`io::ErrorKind::StorageFull`].
pub trait FileSystem: Send + Sync {
    /// Returns the names of all files.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file.
    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// Atomically replaces `new_name` with the file `name`.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file. Open handles stay usable, and keep its blocks allocated.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the directory's entries durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Makes every file durable, and its name, whichever program has written it.
    fn sync_all_files(&self) -> io::Result<()> {
        for name in self.list_files()? {
            self.open_file(&name, Access::Read)?.sync_data()?;
        }
        self.sync_directory()
    }
    /// Returns the bytes that can still be allocated.
    fn get_available_bytes(&self) -> io::Result<u64>;
    /// Leaves the disk to other threads for `duration`. A simulated disk returns at once.
    fn pause_thread(&self, _duration: Duration) {}
}

/// An open file. Writes and length changes are durable after [`Self::sync_data`].
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` from `offset` and returns true if that takes no disk read. It may return false
    /// for any reason, the end of the file included.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool>;
    /// Hints that `range` is about to be read. It may block while the disk's queue is full.
    fn start_readahead(&self, _range: Range<u64>) {}
    /// Writes all of `buffer` at `offset`.
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
    /// Like [`Self::write_all_at`], for bytes that must not use reserved space.
    fn write_padding_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(buffer, offset)
    }
    /// Extends the file by `range`, and allocates its blocks if the file system supports that.
    fn allocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.set_length(range.end)
    }
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Returns the size of the file's blocks, which excludes holes.
    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.get_length()
    }
    /// Truncates or extends the file.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents durable.
    fn sync_data(&self) -> io::Result<()>;
}

/// How a file is opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Read only, through the page cache.
    Read,
    /// Read only, in aligned blocks, bypassing the page cache where the file system allows.
    DirectRead,
    /// The same for reads and writes.
    Direct,
}

/// Returns whether `error` means that a write may succeed once space is freed.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Returns whether `error` means that the disk cannot return the bytes of a read. Linux reports a
/// bad sector or a failed block checksum as `EIO`, and for direct I/O also as `ENODATA` or `EILSEQ`.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ)
    )
}

/// Makes the error of a sync fatal, whatever its cause. A sync must never be retried, even on a
/// full disk: the kernel may have dropped the dirty pages, and would then report success.
pub(crate) fn sync_or_fail(result: io::Result<()>) -> io::Result<()> {
    result.map_err(|error| io::Error::other(format!("fsync failed: {error}")))
}
