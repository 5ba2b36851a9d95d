//! What Unix and Windows share.

pub use std::fs;
use std::io;
use std::path::Path;
pub use std::path::absolute as resolve_path;

use rusqlite::{Connection, OpenFlags};

pub const DATABASE_FILE_NAME: &str = "device.sqlite";
pub const WAL_FILE_NAME: &str = "device.sqlite-wal";

pub fn open_connection(path: impl AsRef<Path>, flags: OpenFlags) -> rusqlite::Result<Connection> {
    Connection::open_with_flags(path, flags)
}

/// Returns the last error of this thread's system calls.
pub fn take_last_error() -> io::Error {
    io::Error::last_os_error()
}

/// Returns false, because `read_disk_space` shows a full disk before a write fails.
pub fn take_write_refusal() -> bool {
    false
}
