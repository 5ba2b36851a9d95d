//! The file system through which the store writes, so that its writes may use a [`ReserveFile`].

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{ReserveFile, WriteClass};
use crate::fs::{Access, File, FileSystem, is_disk_full};
use crate::tiered::log;
use crate::tiered::run::format::RunId;

pub(super) struct ReservingFileSystem {
    pub reserve: Arc<ReserveFile>,
    /// The default of [`Self::classify_file`].
    pub class: WriteClass,
}

struct ReservingFile {
    inner: Arc<dyn File>,
    reserve: Arc<ReserveFile>,
    class: WriteClass,
    /// Keeps the reserve from truncating a run file after its removal.
    _lease: Option<Arc<()>>,
}

impl ReservingFileSystem {
    fn classify_file(&self, name: &str) -> WriteClass {
        if log::FILE_NAMES.contains(&name) {
            WriteClass::Log
        } else if RunId::is_file_name(name) && self.class != WriteClass::Flush {
            WriteClass::Run
        } else {
            self.class
        }
    }

    fn wrap_file(
        &self,
        name: &str,
        open_file: impl FnOnce() -> io::Result<Arc<dyn File>>,
    ) -> io::Result<Arc<dyn File>> {
        let lease = RunId::is_file_name(name).then(|| self.reserve.lease_file(name));
        Ok(Arc::new(ReservingFile {
            inner: open_file()?,
            reserve: self.reserve.clone(),
            class: self.classify_file(name),
            _lease: lease,
        }))
    }
}

impl FileSystem for ReservingFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.reserve.file_system.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let (reserve, class) = (&self.reserve, self.classify_file(name));
        self.wrap_file(name, || {
            reserve.retry_write(None, class, || reserve.file_system.create_file(name))
        })
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.wrap_file(name, || self.reserve.file_system.open_file(name, access))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let reserve = &self.reserve;
        let rename_file = || reserve.file_system.rename_file(name, new_name);
        reserve.retain_file(new_name, || {
            reserve.retry_write(None, self.class, rename_file)
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        (self.reserve).retain_file(name, || self.reserve.file_system.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.reserve.file_system.sync_directory()
    }

    fn pause_thread(&self, duration: Duration) {
        self.reserve.file_system.pause_thread(duration);
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.reserve.get_available_bytes()
    }
}

impl File for ReservingFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.inner.read_cached_at(buffer, offset)
    }

    fn start_readahead(&self, range: Range<u64>) {
        self.inner.start_readahead(range);
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        match (self.reserve).try_write(|| self.inner.write_all_at(buffer, offset)) {
            Err(error) if is_disk_full(&error) && self.reserve.max_bytes > 0 => {}
            result => {
                self.reserve.record_write(buffer.len(), self.class);
                return result;
            }
        }
        let step_bytes = self.reserve.get_step_bytes() as usize;
        for (chunk, offset) in (buffer.chunks(step_bytes)).zip((offset..).step_by(step_bytes)) {
            let write_chunk = || self.inner.write_all_at(chunk, offset);
            self.reserve.record_write(chunk.len(), self.class);
            (self.reserve).retry_write(
                Some((&*self.inner, chunk.len())),
                self.class,
                write_chunk,
            )?;
        }
        Ok(())
    }

    fn write_padding_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        (self.reserve).try_write(|| self.inner.write_padding_at(buffer, offset))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        (self.reserve).retry_write(None, self.class, || self.inner.set_length(length))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }
}
