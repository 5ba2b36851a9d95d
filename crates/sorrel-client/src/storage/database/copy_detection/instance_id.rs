//! The instance ID, which changes when a directory is copied or its files are overwritten by a backup.
//!
//! An overwritten file keeps its ID. So the first write to a closed directory replaces an empty
//! *instance file*, and stores an offset that keeps the instance ID the same. A backup has the offset of
//! an earlier file. Two names alternate, so that the committed offset has its file after any crash.

use std::path::PathBuf;
use std::{fmt, io};

use sorrel_sync::StorageError;

use super::file_id::{Evidence, build_file_id, read_database_id, replace_file};
use crate::storage::database::os::{FileStatus, fs, read_file_status};
use crate::storage::database::{SqliteStorage, files};

const SELECT_RECORD: &str = "SELECT file_identity FROM settings";

/// What the files of a directory say about it.
#[derive(Default)]
pub(super) struct Instance {
    pub id: Option<u128>,
    /// A browser's files have no IDs, so `id` is random.
    pub is_volatile: bool,
    /// The instance file would differ from a copy that has its inode number.
    pub has_evidence: bool,
    pub is_copy_of_version_1: bool,
}

/// The value of `settings.file_identity`: `INDEX/OFFSET/EVIDENCE[/VERSION_1_FILE_ID]`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct InstanceRecord {
    file_index: u8,
    offset: u128,
    evidence: Evidence,
    /// The ID of the database file in which release 0.1.0 has last opened this data.
    version_1_file_id: Option<u128>,
}

impl InstanceRecord {
    fn parse_text(text: String) -> Self {
        let numbers = Vec::from_iter(text.split('/').map_while(|field| field.parse().ok()));
        match numbers[..] {
            // Release 0.3.0 has stored only the first two fields.
            [file_index @ (0 | 1), offset, ref other_fields @ ..] => Self {
                file_index: file_index as u8,
                offset,
                evidence: (Evidence::ALL.into_iter())
                    .find(|&evidence| other_fields.first() == Some(&(evidence as u128)))
                    .unwrap_or_default(),
                version_1_file_id: other_fields.get(1).copied(),
            },
            // Release 0.1.0 has stored this, and no instance file.
            [inode_number, birth_time] => Self {
                version_1_file_id: Some(build_file_id(inode_number as u64, birth_time)),
                ..Self::default()
            },
            // The text is empty in a new database, and in one that release 0.2.0 has created.
            _ => Self::default(),
        }
    }

    fn get_other_index(self) -> u8 {
        1 - self.file_index
    }
}

impl fmt::Display for InstanceRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let evidence = self.evidence as u8;
        write!(formatter, "{}/{}/{evidence}", self.file_index, self.offset)?;
        (self.version_1_file_id).map_or(Ok(()), |file_id| write!(formatter, "/{file_id}"))
    }
}

impl SqliteStorage {
    pub(super) fn read_instance(&self) -> Result<Instance, StorageError> {
        loop {
            let record = InstanceRecord::parse_text(self.query_value(SELECT_RECORD)?);
            let instance = self.examine_files(record);
            // Another process may have replaced the file in between.
            if InstanceRecord::parse_text(self.query_value(SELECT_RECORD)?) == record {
                return instance.map_err(|error| StorageError::Backend(Box::new(error)));
            }
        }
    }

    /// Gives the open transaction a new instance file, with the first of `choices` that is supported.
    pub(super) fn create_instance_file(&self, choices: &[Evidence]) -> rusqlite::Result<()> {
        let text = (self.connection).query_one(SELECT_RECORD, [], |row| row.get(0))?;
        let previous = InstanceRecord::parse_text(text);
        let create = || -> io::Result<InstanceRecord> {
            let file_index = previous.get_other_index();
            let evidence = replace_file(&self.get_instance_path(file_index), choices)?;
            let mut record = InstanceRecord {
                file_index,
                evidence,
                ..previous
            };
            record.offset ^= self.read_file_id(previous)? ^ self.read_file_id(record)?;
            Ok(record)
        };
        // A full disk must still admit a `prune`, and the previous file stays valid.
        if let Ok(record) = create() {
            let text = record.to_string();
            (self.connection).execute("UPDATE settings SET file_identity = ?1", [text])?;
        }
        Ok(())
    }

    /// Deletes the file that only a backup can name. The open transaction has the write lock.
    pub(super) fn delete_previous_instance_file(&self) {
        if let Ok(text) = self.query_value(SELECT_RECORD) {
            let file_index = InstanceRecord::parse_text(text).get_other_index();
            let _ = fs::remove_file(self.get_instance_path(file_index));
        }
    }

    fn examine_files(&self, record: InstanceRecord) -> io::Result<Instance> {
        let database_path = self.get_directory().join(files::DATABASE_FILE_NAME);
        let database_id = match read_database_id(&database_path) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                return Ok(Instance {
                    id: Some(rand::random()),
                    is_volatile: true,
                    ..Instance::default()
                });
            }
            result => result?,
        };
        Ok(Instance {
            id: Some(database_id ^ record.offset ^ self.read_file_id(record)?),
            is_volatile: false,
            has_evidence: (self.read_file_metadata(record)?)
                .is_some_and(|metadata| record.evidence.find_value(&metadata).is_some()),
            is_copy_of_version_1: record.version_1_file_id.is_some_and(|id| id != database_id),
        })
    }

    fn read_file_id(&self, record: InstanceRecord) -> io::Result<u128> {
        let metadata = self.read_file_metadata(record)?;
        Ok(metadata.map_or(0, |metadata| record.evidence.compute_file_id(&metadata)))
    }

    fn read_file_metadata(&self, record: InstanceRecord) -> io::Result<Option<FileStatus>> {
        files::allow_absence(read_file_status(&self.get_instance_path(record.file_index)))
    }

    fn get_instance_path(&self, file_index: u8) -> PathBuf {
        self.get_directory()
            .join(format!("device.instance-{file_index}"))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use sorrel_fixtures::{read_files, write_files};
    use sorrel_sync::Storage;
    use tempfile::TempDir;

    use super::*;
    use crate::StorageOptions;

    /// Returns a closed directory, and its instance ID from before its instance file had `evidence`.
    fn create_directory(evidence: Evidence) -> (TempDir, Option<u128>) {
        let directory = tempfile::tempdir().unwrap();
        let options = StorageOptions::default();
        let mut storage = SqliteStorage::create(directory.path(), "url", &options).unwrap();
        storage.create_instance_file(&[evidence]).unwrap();
        storage.commit().unwrap();
        let record = InstanceRecord::parse_text(storage.query_value(SELECT_RECORD).unwrap());
        assert_eq!(record.evidence, evidence);
        // File times have the resolution of the kernel's tick.
        std::thread::sleep(Duration::from_millis(25));
        (directory, storage.get_instance_id())
    }

    fn read_instance_id(directory: &Path) -> Option<u128> {
        let storage = SqliteStorage::open(directory, &StorageOptions::default());
        storage.unwrap().get_instance_id()
    }

    #[test]
    fn changes_for_a_copy_with_the_same_inodes_and_birth_times() {
        let allocation = cfg!(target_os = "linux").then_some(Evidence::Allocation);
        for evidence in allocation.into_iter().chain([Evidence::ChangeTime]) {
            let (directory, original_id) = create_directory(evidence);
            assert_eq!(read_instance_id(directory.path()), original_id);

            write_files(directory.path(), &read_files(directory.path()));

            assert_ne!(
                read_instance_id(directory.path()),
                original_id,
                "{evidence:?}"
            );
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn stays_after_changes_of_mode_owner_and_label() {
        use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

        let (directory, original_id) = create_directory(Evidence::Allocation);

        for name in read_files(directory.path()).keys() {
            let path = directory.path().join(name);
            fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
            chown(&path, Some(path.metadata().unwrap().uid()), None).unwrap();
            // Some file systems have no extended attributes.
            let _ = rustix::fs::setxattr(
                &path,
                "user.label",
                &[1; 2000],
                rustix::fs::XattrFlags::empty(),
            );
        }

        assert_eq!(read_instance_id(directory.path()), original_id);
    }

    #[test]
    fn stays_for_the_record_of_release_0_3_0() {
        let record = InstanceRecord::parse_text("1/77".into());

        assert_eq!(
            (record.file_index, record.offset, record.evidence),
            (1, 77, Evidence::BirthTime)
        );
        assert_eq!(record.version_1_file_id, None);
    }
}
