//! The operating system's file system.

use std::fs::{self, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, openat, renameat, statat, unlinkat};

use super::{Access, File, FileSystem};

/// Even the sync of an unchanged file flushes the disk's cache. Concurrent syncs share a flush.
const SYNC_THREAD_COUNT: usize = 16;

/// A directory on a real disk. Names are resolved through its descriptor, so a volume that is
/// mounted at its path later is never touched.
pub struct DiskFileSystem {
    directory: fs::File,
}

impl DiskFileSystem {
    /// Creates the directory if it is missing, and locks it against other stores until dropped.
    pub fn open_exclusive(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let file_system = Self::open_unlocked(path)?;
        match file_system.directory.try_lock() {
            Ok(()) => Ok(file_system),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!(
                    "data_directory={} is in use by another process",
                    path.display()
                ),
            )),
        }
    }

    /// Opens an existing directory without locking it.
    pub fn open_unlocked(path: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: fs::File::open(path)?,
        })
    }

    /// Returns the size of the volume.
    pub fn get_total_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_blocks.saturating_mul(statistics.f_frsize))
    }

    fn open_at(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let mode = Mode::RUSR | Mode::WUSR;
        Ok(openat(&self.directory, name, flags | OFlags::CLOEXEC, mode)?.into())
    }

    /// Ignores a `name` that is no regular file, or that another process has just removed.
    fn sync_regular_file(&self, name: &str) -> io::Result<()> {
        let sync_file = || {
            let mode = statat(&self.directory, name, AtFlags::empty())?.st_mode;
            match FileType::from_raw_mode(mode) {
                FileType::RegularFile => self.open_at(name, OFlags::RDONLY)?.sync_data(),
                _ => Ok(()),
            }
        };
        ignore_unsyncable(sync_file())
    }

    /// Syncs the directory, and its ancestors on the same volume.
    fn sync_directory_and_ancestors(&self) -> io::Result<()> {
        let mut directory = self.directory.try_clone()?;
        loop {
            ignore_unsyncable(directory.sync_all())?;
            let flags = OFlags::RDONLY | OFlags::CLOEXEC;
            let parent = match openat(&directory, "..", flags, Mode::empty()) {
                Ok(descriptor) => fs::File::from(descriptor),
                Err(errno) => return ignore_unsyncable(Err(errno.into())),
            };
            let (metadata, parent_metadata) = (directory.metadata()?, parent.metadata()?);
            if parent_metadata.dev() != metadata.dev() || parent_metadata.ino() == metadata.ino() {
                return Ok(());
            }
            directory = parent;
        }
    }
}

/// Accepts the errors of a file that this process cannot depend on, or that cannot have changed.
fn ignore_unsyncable(result: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem};
    result.or_else(|error| match error.kind() {
        NotFound | PermissionDenied | InvalidInput | ReadOnlyFilesystem => Ok(()),
        _ => Err(error),
    })
}

/// Leaves `file` buffered, which is equally durable, if direct I/O is unsupported or needs a larger
/// alignment than [`super::BLOCK_BYTES`]. The latter would fail each write and not the `fcntl`.
#[cfg(target_os = "linux")]
fn enable_direct_io(file: &fs::File) -> io::Result<()> {
    use rustix::fs::{StatxFlags, fcntl_setfl, statx};
    // Before Linux 6.1, and on some file systems, both fields are 0.
    let alignment_bytes = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .map_or(0, |status| {
            status.stx_dio_mem_align.max(status.stx_dio_offset_align)
        });
    if alignment_bytes as usize > super::BLOCK_BYTES {
        return Ok(());
    }
    match fcntl_setfl(file, OFlags::DIRECT) {
        Ok(()) | Err(rustix::io::Errno::INVAL) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

impl FileSystem for DiskFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&self.directory)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC;
        Ok(Arc::new(self.open_at(name, flags)?))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let flags = match access {
            Access::Direct => OFlags::RDWR,
            Access::Read | Access::DirectRead => OFlags::RDONLY,
        };
        let file = self.open_at(name, flags)?;
        #[cfg(target_os = "linux")]
        if access != Access::Read {
            enable_direct_io(&file)?;
        }
        Ok(Arc::new(file))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        Ok(renameat(&self.directory, name, &self.directory, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.directory, name, AtFlags::empty())?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn sync_all_files(&self) -> io::Result<()> {
        let names = self.list_files()?;
        let sync_files =
            |names: &[String]| (names.iter()).try_for_each(|name| self.sync_regular_file(name));
        std::thread::scope(|scope| {
            let threads = names
                .chunks(names.len() / SYNC_THREAD_COUNT + 1)
                .map(|names| std::thread::Builder::new().spawn_scoped(scope, || sync_files(names)))
                .collect::<io::Result<Vec<_>>>()
                .map_err(crate::executor::wrap_thread_error)?;
            (threads.into_iter())
                .try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })?;
        self.sync_directory_and_ancestors()
    }

    fn pause_thread(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

impl File for fs::File {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        #[cfg(target_os = "linux")]
        {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            let buffers = &mut [io::IoSliceMut::new(buffer)];
            match preadv2(self, buffers, offset, ReadWriteFlags::NOWAIT) {
                // A read that is cached in part is short.
                Ok(byte_count) => return Ok(byte_count == buffer.len()),
                Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
                // The blocking read that follows tells which blocks are affected.
                Err(errno) if super::is_unreadable(&errno.into()) => return Ok(false),
                // The file system or the kernel cannot tell, so the read may block.
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        Ok(FileExt::read_exact_at(self, buffer, offset).is_ok())
    }

    #[cfg(target_os = "linux")]
    fn start_readahead(&self, range: std::ops::Range<u64>) {
        if let Some(length) = std::num::NonZero::new(range.end - range.start) {
            // Without the hint, the reads that follow are only slower.
            rustix::fs::fadvise(
                self,
                range.start,
                Some(length),
                rustix::fs::Advice::WillNeed,
            )
            .ok();
        }
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn allocate_range(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let (flags, length) = (FallocateFlags::empty(), range.end - range.start);
        match rustix::io::retry_on_intr(|| fallocate(self, flags, range.start, length)) {
            Err(rustix::io::Errno::OPNOTSUPP) => self.set_len(range.end),
            result => Ok(result?),
        }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.blocks() * 512)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        fs::File::sync_data(self)
    }
}
