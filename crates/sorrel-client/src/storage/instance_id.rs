//! The instance ID, which changes when a directory is copied or its files are overwritten by a backup.
//!
//! An overwritten file keeps its inode and birth time. So the first write to a closed directory replaces
//! an empty *instance file*, and stores an offset that keeps the ID the same. A backup has the offset of
//! an earlier file. Two names alternate, so that the committed offset has its file after any crash.

use std::io;
use std::path::PathBuf;

use sorrel_sync::StorageError;

use super::{SqliteStorage, files};

const SELECT_RECORD: &str = "SELECT file_identity FROM settings";

/// The value of `settings.file_identity`: `INDEX/OFFSET`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct InstanceRecord {
    file_index: u8,
    offset: u128,
}

impl InstanceRecord {
    /// A new database, and one of an earlier release, has another text and no instance file.
    fn parse_text(text: String) -> Self {
        let record = text.split_once('/').and_then(|(file_index, offset)| {
            Some(Self {
                file_index: file_index.parse().ok()?,
                offset: offset.parse().ok()?,
            })
        });
        record.unwrap_or_default()
    }
}

impl SqliteStorage {
    /// Combines the ID of the database's file, which `instance_id` has, with that of the instance file.
    pub(super) fn complete_instance_id(&mut self) -> Result<(), StorageError> {
        loop {
            let record = InstanceRecord::parse_text(self.query_value(SELECT_RECORD)?);
            let file_id = self.read_file_id(record.file_index);
            // Another process may have replaced the file in between.
            if InstanceRecord::parse_text(self.query_value(SELECT_RECORD)?) == record {
                self.instance_id ^= record.offset
                    ^ file_id.map_err(|error| StorageError::Backend(Box::new(error)))?;
                return Ok(());
            }
        }
    }

    /// Gives the open transaction a new instance file.
    pub(super) fn create_instance_file(&self) -> rusqlite::Result<()> {
        let text = (self.connection).query_one(SELECT_RECORD, [], |row| row.get(0))?;
        let previous = InstanceRecord::parse_text(text);
        let file_index = u8::from(previous.file_index == 0);
        let create = || -> io::Result<u128> {
            files::replace_empty_file(&self.get_instance_path(file_index))?;
            Ok(self.read_file_id(previous.file_index)? ^ self.read_file_id(file_index)?)
        };
        // A full disk must still admit a `prune`, and the previous file stays valid.
        if let Ok(difference) = create() {
            let text = format!("{file_index}/{}", previous.offset ^ difference);
            (self.connection).execute("UPDATE settings SET file_identity = ?1", [text])?;
        }
        Ok(())
    }

    /// Deletes the file that only a backup can name. The open transaction has the write lock.
    pub(super) fn delete_previous_instance_file(&self) {
        if let Ok(text) = self.query_value(SELECT_RECORD) {
            let file_index = u8::from(InstanceRecord::parse_text(text).file_index == 0);
            let _ = std::fs::remove_file(self.get_instance_path(file_index));
        }
    }

    fn read_file_id(&self, file_index: u8) -> io::Result<u128> {
        match files::read_instance_id(&self.get_instance_path(file_index)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => result,
        }
    }

    fn get_instance_path(&self, file_index: u8) -> PathBuf {
        (self.wal_path).with_file_name(format!("device.instance-{file_index}"))
    }
}
