//! Reports the size and duration of the store's disk operations, for metrics.

use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use super::log;
use super::run::format::RunId;
use crate::fs::{Access, File, FileSystem};

/// Called after each disk operation, on the thread that ran it.
pub type IoObserver = Box<dyn Fn(FileKind, IoEvent) + Send + Sync>;

/// What a disk operation accessed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    /// The write-ahead log. Every confirmation waits for its writes and syncs.
    Log,
    /// A run, which a flush, a merge, an import or a repair writes.
    Run,
    /// A manifest, the reserve file or the directory.
    Metadata,
}

/// A disk operation that has succeeded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IoEvent {
    /// A read that was allowed to wait for the disk.
    Read(Duration),
    /// A write, and its size in bytes.
    Write(Duration, u64),
    /// An `fsync` or `fdatasync`.
    Sync(Duration),
}

/// A file system or a file.
pub(super) struct Observed<T: ?Sized> {
    inner: Arc<T>,
    kind: FileKind,
    observer: Arc<OnceLock<IoObserver>>,
}

impl<T: ?Sized> Observed<T> {
    fn observe_operation(
        &self,
        create_event: impl FnOnce(Duration) -> IoEvent,
        run_operation: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(observer) = self.observer.get() else {
            return run_operation();
        };
        let start = Instant::now();
        run_operation().map(|()| observer(self.kind, create_event(start.elapsed())))
    }
}

impl Observed<dyn FileSystem> {
    pub fn new(inner: Arc<dyn FileSystem>, observer: Arc<OnceLock<IoObserver>>) -> Self {
        Self {
            inner,
            kind: FileKind::Metadata,
            observer,
        }
    }

    fn wrap_file(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        let kind = match name {
            _ if log::FILE_NAMES.contains(&name) => FileKind::Log,
            _ if RunId::is_file_name(name) => FileKind::Run,
            _ => FileKind::Metadata,
        };
        let observer = self.observer.clone();
        Arc::new(Observed {
            inner,
            kind,
            observer,
        })
    }
}

impl FileSystem for Observed<dyn FileSystem> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.inner.create_file(name)?))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.inner.open_file(name, access)?))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.observe_operation(IoEvent::Sync, || self.inner.sync_directory())
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.inner.sync_all_files()
    }

    fn pause_thread(&self, duration: Duration) {
        self.inner.pause_thread(duration);
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

impl File for Observed<dyn File> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.observe_operation(IoEvent::Read, || self.inner.read_exact_at(buffer, offset))
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.inner.read_cached_at(buffer, offset)
    }

    fn start_readahead(&self, range: Range<u64>) {
        self.inner.start_readahead(range);
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let create_event = |duration| IoEvent::Write(duration, buffer.len() as u64);
        self.observe_operation(create_event, || self.inner.write_all_at(buffer, offset))
    }

    fn write_padding_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let create_event = |duration| IoEvent::Write(duration, buffer.len() as u64);
        self.observe_operation(create_event, || self.inner.write_padding_at(buffer, offset))
    }

    fn allocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.allocate_range(range)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.inner.get_allocated_bytes()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.observe_operation(IoEvent::Sync, || self.inner.sync_data())
    }
}
