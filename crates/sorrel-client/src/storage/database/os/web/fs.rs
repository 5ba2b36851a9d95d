//! The part of `std::fs` that the database uses, on the host's files.

use std::cell::Cell;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::time::SystemTime;

use super::host::{self, HostFile, convert_exception, convert_time, get_file_name};

pub struct File {
    name: String,
    file: HostFile,
    offset: Cell<u64>,
}

/// Every file is open for reading and writing, and none is appended to or truncated.
#[derive(Default)]
pub struct OpenOptions {
    should_create: bool,
    must_be_new: bool,
}

pub struct Metadata {
    name: String,
    size_bytes: u64,
}

pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    let name = get_file_name(path.as_ref()).to_owned();
    let size_bytes = host::read_file_size(&name).map_err(convert_exception)? as u64;
    Ok(Metadata { name, size_bytes })
}

pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    host::remove_file(get_file_name(path.as_ref())).map_err(convert_exception)
}

impl Metadata {
    pub fn len(&self) -> u64 {
        self.size_bytes
    }

    pub fn modified(&self) -> io::Result<SystemTime> {
        let status = host::read_status(&self.name).map_err(convert_exception)?;
        Ok(convert_time(status.get_modification_time_ms()))
    }
}

impl OpenOptions {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn read(self, _: bool) -> Self {
        self
    }

    pub fn write(self, _: bool) -> Self {
        self
    }

    pub fn append(self, _: bool) -> Self {
        self
    }

    pub fn truncate(self, should_truncate: bool) -> Self {
        assert!(
            !should_truncate,
            "the host truncates no file when it opens it"
        );
        self
    }

    pub fn create(self, should_create: bool) -> Self {
        Self {
            should_create,
            ..self
        }
    }

    pub fn create_new(self, must_be_new: bool) -> Self {
        Self {
            should_create: self.should_create || must_be_new,
            must_be_new,
        }
    }

    pub fn open(self, path: impl AsRef<Path>) -> io::Result<File> {
        let name = get_file_name(path.as_ref()).to_owned();
        let file = host::open_file(&name, self.should_create, self.must_be_new);
        Ok(File {
            name,
            file: file.map_err(convert_exception)?,
            offset: Cell::new(0),
        })
    }
}

impl File {
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        OpenOptions::new().open(path)
    }

    pub fn options() -> OpenOptions {
        OpenOptions::new()
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        metadata(&self.name)
    }

    pub fn set_len(&self, size_bytes: u64) -> io::Result<()> {
        self.file
            .set_size(size_bytes as f64)
            .map_err(convert_exception)
    }

    pub fn set_modified(&self, time: SystemTime) -> io::Result<()> {
        let since_epoch = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .map_err(io::Error::other)?;
        host::set_modification_time(&self.name, since_epoch.as_millis() as f64)
            .map_err(convert_exception)
    }

    /// The host's flush covers a file's metadata too.
    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_all()
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.file.flush().map_err(convert_exception)
    }

    fn advance_offset(&self, byte_count: usize) -> usize {
        self.offset.update(|offset| offset + byte_count as u64);
        byte_count
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let _ = self.file.close();
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset.get() as f64);
        Ok(self.advance_offset(byte_count.map_err(convert_exception)?))
    }
}

impl Write for &File {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let byte_count = self.file.write_at(buffer, self.offset.get() as f64);
        Ok(self.advance_offset(byte_count.map_err(convert_exception)?))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for &File {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Start(offset) = position else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        self.offset.set(offset);
        Ok(offset)
    }
}

impl Seek for File {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        (&*self).seek(position)
    }
}
