//! Disk space that another program cannot take: an allocated file without contents.
//!
//! A write of the store that finds the disk full shrinks the file and is repeated. Space that the
//! store frees returns to the file first.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use super::log;
use super::run::format::RunId;
use crate::executor::lock_mutex;
use crate::fs::{Access, BLOCK_BYTES, File, FileSystem, is_disk_full, sync_or_fail};

const FILE_NAME: &str = "reserve";

/// The file takes at most this fraction of its volume, which is a quarter of a store's margin there.
pub(super) const VOLUME_DIVISOR: u64 = 64;

/// This fraction of the file is for the log, because every vote waits for its commits.
const LOG_SHARE_DIVISOR: u64 = 4;

/// Released in addition to the size of a write, for the file system's metadata.
const RELEASE_OVERHEAD_BYTES: u64 = 16 << 10;

/// [`ReserveFile::truncate_file`] frees the size of the reserve file in this many steps.
const TRUNCATION_STEP_COUNT: u64 = 64;

pub(super) struct ReserveFile {
    file_system: Arc<dyn FileSystem>,
    max_bytes: u64,
    /// `None` until [`Self::open_and_grow`] has succeeded. Locked while the length changes.
    file: Mutex<Option<Arc<dyn File>>>,
    length: AtomicU64,
    /// The space that replacing the manifest takes.
    manifest_bytes: AtomicU64,
    /// What the running flush has yet to write.
    flush_bytes: AtomicU64,
}

/// Determines how far a write may shrink the file. Each class may use more than the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteClass {
    /// A run of a flush. It releases nothing unless the rest of the flush fits, because another program
    /// can take the blocks of a failed one.
    Flush,
    /// It leaves space for a manifest, without which no run frees any.
    Run,
    Manifest,
    /// A manifest after which run files are removed. It may use half of the log's share, because the log
    /// may have taken the space that runs left for it.
    ReclaimingManifest,
    Log,
}

/// A file system or a file whose writes may use a [`ReserveFile`].
struct WithReserve<T: ?Sized> {
    inner: Arc<T>,
    reserve: Arc<ReserveFile>,
    /// For a file system, the default of [`Self::classify_file`].
    class: WriteClass,
}

impl ReserveFile {
    pub fn new(file_system: Arc<dyn FileSystem>, max_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            file_system,
            max_bytes,
            file: Mutex::default(),
            length: AtomicU64::new(0),
            manifest_bytes: AtomicU64::new(0),
            flush_bytes: AtomicU64::new(0),
        })
    }

    /// Returns the file system through which the store must write.
    pub fn wrap_file_system(self: &Arc<Self>, class: WriteClass) -> Arc<dyn FileSystem> {
        Arc::new(WithReserve {
            inner: self.file_system.clone(),
            reserve: self.clone(),
            class,
        })
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    pub fn get_max_length(&self) -> u64 {
        self.max_bytes
    }

    pub fn get_manifest_bytes(&self) -> u64 {
        self.manifest_bytes.load(Ordering::Relaxed)
    }

    pub fn set_manifest_bytes(&self, byte_count: u64) {
        self.manifest_bytes.store(byte_count, Ordering::Relaxed);
    }

    /// Returns the file system for the runs of a flush of about `byte_count` bytes.
    pub fn start_flush(self: &Arc<Self>, byte_count: u64) -> Arc<dyn FileSystem> {
        self.flush_bytes.store(byte_count, Ordering::Relaxed);
        self.wrap_file_system(WriteClass::Flush)
    }

    /// Returns the length below which a write of `class` does not shrink the file.
    pub fn get_min_length(&self, class: WriteClass) -> u64 {
        let log_bytes = self.max_bytes / LOG_SHARE_DIVISOR;
        match class {
            WriteClass::Flush | WriteClass::Run => log_bytes + self.get_manifest_bytes(),
            WriteClass::Manifest => log_bytes,
            WriteClass::ReclaimingManifest => log_bytes / 2,
            WriteClass::Log => 0,
        }
    }

    /// Grows the file toward `max_bytes`, as far as the disk has space.
    pub fn open_and_grow(&self) -> io::Result<()> {
        if self.get_length() >= self.max_bytes {
            return Ok(());
        }
        match self.grow_file(&mut lock_mutex(&self.file)) {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result,
        }
    }

    /// Shrinks `file` to `new_length`. It frees the space that the reserve file lacks in small steps, so
    /// that a write of another program can take only one of them.
    pub fn truncate_file(&self, file: &dyn File, new_length: u64) -> io::Result<()> {
        let step_bytes =
            (self.max_bytes / TRUNCATION_STEP_COUNT).next_multiple_of(BLOCK_BYTES as u64);
        let mut length = file.get_length()?;
        for _ in 0..TRUNCATION_STEP_COUNT {
            if self.get_length() >= self.max_bytes || length <= new_length + step_bytes {
                break;
            }
            length -= step_bytes;
            file.set_length(length)?;
            sync_or_fail(file.sync_data())?;
            self.open_and_grow()?;
        }
        file.set_length(new_length)
    }

    fn grow_file(&self, file: &mut Option<Arc<dyn File>>) -> io::Result<()> {
        let file = match file {
            Some(file) => file,
            None => file.insert(self.open_or_create_file()?),
        };
        let length = file.get_length()?;
        self.length.store(length, Ordering::Relaxed);
        let max_length = length.saturating_add(self.file_system.get_available_bytes()?);
        let new_length = self.max_bytes.min(max_length);
        if new_length > length {
            file.allocate_range(length..new_length)?;
            self.length.store(new_length, Ordering::Relaxed);
        }
        Ok(())
    }

    fn open_or_create_file(&self) -> io::Result<Arc<dyn File>> {
        match self.file_system.open_file(FILE_NAME, Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.file_system.create_file(FILE_NAME)
            }
            result => result,
        }
    }

    /// Frees space for a write of `byte_count` bytes. Returns false if there is none to free.
    fn release_bytes(&self, byte_count: u64, class: WriteClass) -> io::Result<bool> {
        let file = lock_mutex(&self.file);
        let length = self.get_length();
        let min_length = self.get_min_length(class);
        let remaining_bytes = match class {
            WriteClass::Flush => self.flush_bytes.load(Ordering::Relaxed),
            _ => 0,
        };
        let Some(file) = file
            .as_ref()
            .filter(|_| length > min_length + remaining_bytes)
        else {
            return Ok(false);
        };
        let new_length = min_length.max(length.saturating_sub(byte_count + RELEASE_OVERHEAD_BYTES));
        file.set_length(new_length)?;
        self.length.store(new_length, Ordering::Relaxed);
        // A journaling file system reuses the blocks only once the truncation is durable.
        file.sync_data().map(|()| true)
    }

    fn retry_write<T>(
        &self,
        byte_count: usize,
        class: WriteClass,
        write: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        if class == WriteClass::Flush {
            // One thread writes a flush.
            let flush_bytes = self.flush_bytes.load(Ordering::Relaxed);
            let remaining_bytes = flush_bytes.saturating_sub(byte_count as u64);
            self.flush_bytes.store(remaining_bytes, Ordering::Relaxed);
        }
        loop {
            let result = write();
            if !result.as_ref().is_err_and(is_disk_full)
                || !self.release_bytes(byte_count as u64, class)?
            {
                return result;
            }
        }
    }
}

impl WithReserve<dyn FileSystem> {
    fn classify_file(&self, name: &str) -> WriteClass {
        if log::FILE_NAMES.contains(&name) {
            WriteClass::Log
        } else if RunId::is_file_name(name) && self.class != WriteClass::Flush {
            WriteClass::Run
        } else {
            self.class
        }
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(WithReserve {
            inner: file,
            reserve: self.reserve.clone(),
            class: self.classify_file(name),
        })
    }
}

impl FileSystem for WithReserve<dyn FileSystem> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let class = self.classify_file(name);
        let file = (self.reserve).retry_write(0, class, || self.inner.create_file(name))?;
        Ok(self.wrap_file(name, file))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let file = self.inner.open_file(name, access)?;
        Ok(match access {
            Access::Direct => self.wrap_file(name, file),
            Access::Read | Access::DirectRead => file,
        })
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        (self.reserve).retry_write(0, self.class, || self.inner.rename_file(name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

impl File for WithReserve<dyn File> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.inner.read_cached_at(buffer, offset)
    }

    fn start_readahead(&self, range: std::ops::Range<u64>) {
        self.inner.start_readahead(range);
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let write = || self.inner.write_all_at(buffer, offset);
        self.reserve.retry_write(buffer.len(), self.class, write)
    }

    fn write_padding_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_padding_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }
}
