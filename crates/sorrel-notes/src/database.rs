//! The app's own durable state. Each method is one transaction.

use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::{Connection, OptionalExtension, params};
use sorrel_client::{Cursor, DeviceId};

use crate::change::{Blob, Change, ChangeId, ContentHash, NotePath, hash_content, is_nonce};

/// Most replaced versions that a new change names: 32 KiB.
const MAX_REPLACED_COUNT: u32 = 1024;
/// The same for a head that is sent to a group that may have none of its history: 4 MiB.
const MAX_RESENT_REPLACED_COUNT: u32 = 131_072;

/// The entry at index `n` upgrades the schema from version `n`.
const MIGRATIONS: [&str; 4] = [SCHEMA_V1, SCHEMA_V2, SCHEMA_V3, SCHEMA_V4];
const SCHEMA_V1: &str = "
    -- Every known change. `encoded` is NULL once another change names it as a parent.
    CREATE TABLE IF NOT EXISTS changes (
        path TEXT NOT NULL, id BLOB NOT NULL, encoded BLOB, UNIQUE (path, id)
    ) STRICT;
    -- What each file held when it was last read or written.
    CREATE TABLE IF NOT EXISTS files (
        path TEXT PRIMARY KEY, content_hash BLOB, head_ids BLOB NOT NULL
    ) STRICT;
    -- Local changes, until the relay has confirmed them.
    CREATE TABLE IF NOT EXISTS unsent (id BLOB NOT NULL UNIQUE, encoded BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS inbox (id INTEGER PRIMARY KEY, cursor TEXT NOT NULL) STRICT;
    -- How many of the device's own blobs `changes` covers.
    CREATE TABLE IF NOT EXISTS own_blobs (device_id TEXT PRIMARY KEY, count INTEGER NOT NULL) STRICT;
";
const SCHEMA_V2: &str = "
    ALTER TABLE files ADD COLUMN modified_ns INTEGER;
    ALTER TABLE files ADD COLUMN is_local_edit INTEGER NOT NULL DEFAULT 0;
    -- Every content that a note is known to have had.
    CREATE TABLE versions (
        path TEXT NOT NULL, content_hash BLOB NOT NULL, PRIMARY KEY (path, content_hash)
    ) STRICT, WITHOUT ROWID;
    -- The device whose group has, or is being sent, every head.
    CREATE TABLE device (id INTEGER PRIMARY KEY, device_id TEXT NOT NULL) STRICT;
";
const SCHEMA_V3: &str = "
    -- Has a row if the device has pruned changes that `changes` may lack, until --accept-loss.
    CREATE TABLE pruning_loss (id INTEGER PRIMARY KEY) STRICT;
    -- Has a row until the first complete sync with the device.
    CREATE TABLE initial_sync (id INTEGER PRIMARY KEY) STRICT;
";
const SCHEMA_V4: &str = "
    ALTER TABLE files DROP COLUMN is_local_edit;
    -- The new files that a restored directory had at its first run, until they are recorded.
    CREATE TABLE IF NOT EXISTS restored_files (
        path TEXT PRIMARY KEY, content_hash BLOB, nonce BLOB NOT NULL
    ) STRICT;
";

/// What a file held when it was last read or written.
#[derive(Default)]
pub struct FileState {
    /// `None` if the file did not exist.
    pub content_hash: Option<ContentHash>,
    /// The parents of the next local change.
    pub head_ids: Vec<ChangeId>,
    /// The file's modification time.
    pub modified_ns: Option<i64>,
}

impl FileState {
    pub fn from_heads(heads: &[Head], modified_ns: Option<i64>) -> Self {
        Self {
            content_hash: hash_content(select_content(heads)),
            head_ids: heads.iter().map(|head| head.id).collect(),
            modified_ns,
        }
    }
}

/// A version that no known change has replaced.
pub struct Head {
    pub id: ChangeId,
    pub content: Option<Vec<u8>>,
}

/// An edit wins over a deletion, and the lowest ID among edits, so every device selects the same.
pub fn select_content(heads: &[Head]) -> Option<&[u8]> {
    heads.iter().find_map(|head| head.content.as_deref())
}

pub struct Database(Connection);

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        let version: u32 = connection.query_row("PRAGMA user_version", [], |row| row.get(0))?;
        ensure!(
            version as usize <= MIGRATIONS.len(),
            "schema version={version} of {path:?} is not supported"
        );
        let (migrations, latest_version) =
            (MIGRATIONS[version as usize..].concat(), MIGRATIONS.len());
        // SQLite would apply the write-ahead log of a killed process to a backup that is copied over this
        // directory. A truncated journal stays, so the backup has an empty one that replaces any other.
        // On macOS, only `fullfsync` flushes the drive's cache.
        connection.execute_batch(&format!(
            "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON;
             BEGIN; {migrations} PRAGMA user_version = {latest_version}; COMMIT;"
        ))?;
        Ok(Self(connection))
    }

    pub fn list_paths(&self) -> Result<Vec<NotePath>> {
        self.query_paths("SELECT DISTINCT path FROM changes")
    }

    /// Returns the notes whose files existed when they were last read or written.
    pub fn list_present_paths(&self) -> Result<Vec<NotePath>> {
        self.query_paths("SELECT path FROM files WHERE content_hash NOT NULL")
    }

    pub fn has_version(&self, path: &NotePath, content_hash: ContentHash) -> Result<bool> {
        let query = "SELECT 1 FROM versions WHERE path = ? AND content_hash = ?";
        Ok((self.0.prepare_cached(query)?).exists(params![path.as_str(), content_hash])?)
    }

    pub fn has_change(&self, change: &Change) -> Result<bool> {
        let query = "SELECT 1 FROM changes WHERE path = ? AND id = ?";
        let values = params![change.path.as_str(), change.compute_id()?];
        Ok(self.0.prepare_cached(query)?.exists(values)?)
    }

    /// Returns the known change that has created `path` with `content` and `nonce`, also over one deletion.
    pub fn find_creation(
        &self,
        path: &NotePath,
        content: Option<&[u8]>,
        nonce: ChangeId,
    ) -> Result<Option<Change>> {
        let mut creation = Change {
            path: path.clone(),
            parents: vec![nonce],
            content: content.map(Vec::from),
        };
        if self.has_change(&creation)? {
            return Ok(Some(creation));
        }
        // Each candidate costs a hash of the content.
        if !hash_content(content).map_or(Ok(false), |hash| self.has_version(path, hash))? {
            return Ok(None);
        }
        let mut statement = (self.0).prepare_cached("SELECT id FROM changes WHERE path = ?")?;
        for id in statement.query_map([path.as_str()], |row| row.get(0))? {
            creation.parents = vec![id?, nonce];
            if self.has_change(&creation)? {
                return Ok(Some(creation));
            }
        }
        Ok(None)
    }

    /// Returns the heads of `path`, ordered by ID.
    pub fn load_heads(&self, path: &NotePath) -> Result<Vec<Head>> {
        let mut statement = self.0.prepare_cached(
            "SELECT id, encoded FROM changes WHERE path = ? AND encoded NOT NULL ORDER BY id",
        )?;
        let heads = statement.query_and_then([path.as_str()], |row| {
            let content = Change::decode(row.get_ref(1)?.as_blob()?)?.content;
            Ok(Head {
                id: row.get(0)?,
                content,
            })
        })?;
        heads.collect()
    }

    pub fn load_file_state(&self, path: &NotePath) -> Result<FileState> {
        let query = "SELECT content_hash, head_ids, modified_ns FROM files WHERE path = ?";
        let state = self.0.query_row(query, [path.as_str()], |row| {
            Ok(FileState {
                content_hash: row.get(0)?,
                head_ids: row.get::<_, Vec<u8>>(1)?.as_chunks().0.to_vec(),
                modified_ns: row.get(2)?,
            })
        });
        Ok(state.optional()?.unwrap_or_default())
    }

    pub fn save_file_state(&self, path: &NotePath, state: &FileState) -> Result<()> {
        let values = params![
            path.as_str(),
            state.content_hash,
            state.head_ids.concat(),
            state.modified_ns
        ];
        self.0
            .execute("REPLACE INTO files VALUES (?, ?, ?, ?)", values)?;
        Ok(())
    }

    /// Queues a change that was read from its file.
    pub fn insert_local_change(&self, change: &Change, modified_ns: Option<i64>) -> Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        let state = FileState {
            content_hash: hash_content(change.content.as_deref()),
            head_ids: vec![self.insert_change(change, true)?],
            modified_ns,
        };
        self.save_file_state(&change.path, &state)?;
        Ok(transaction.commit()?)
    }

    /// Queues the version `head` of `path` as a note of its own, and returns its path. It queues no copy that is
    /// known, also under the path of an earlier release: a deleted copy must not return.
    pub fn insert_conflict_copy(&self, path: &NotePath, head: &Head) -> Result<NotePath> {
        let mut copy = Change {
            path: NotePath::from_conflict_id(head.id),
            parents: Vec::new(),
            content: head.content.clone(),
        };
        if !self.has_change(&copy)? {
            copy.path = path.build_conflict_path(head.id);
        }
        let transaction = self.0.unchecked_transaction()?;
        self.insert_change(&copy, true)?;
        transaction.commit()?;
        Ok(copy.path)
    }

    /// Saves `cursor` in the same transaction, if the changes are from the inbox.
    pub fn insert_received_changes(
        &self,
        blobs: impl Iterator<Item = Blob>,
        cursor: Option<Cursor>,
    ) -> Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        for Blob {
            change,
            replaced_ids,
        } in blobs
        {
            let id = self.insert_change(&change, false)?;
            self.mark_replaced(&change.path, &replaced_ids)?;
            if cursor.is_some() {
                // A peer has sent the same change to the group.
                self.0.execute("DELETE FROM unsent WHERE id = ?", [id])?;
            }
        }
        if let Some(cursor) = cursor {
            self.save_cursor(cursor)?;
        }
        Ok(transaction.commit()?)
    }

    pub fn load_device_id(&self) -> Result<Option<DeviceId>> {
        let query = "SELECT device_id FROM device";
        let text = self.0.query_row(query, [], |row| row.get::<_, String>(0));
        Ok(text.optional()?.map(|text| text.parse()).transpose()?)
    }

    pub fn is_bound_to_device(&self, device_id: DeviceId) -> Result<bool> {
        Ok(self.load_device_id()? == Some(device_id))
    }

    pub fn has_pruning_loss(&self) -> Result<bool> {
        Ok(self.0.prepare("SELECT 1 FROM pruning_loss")?.exists([])?)
    }

    pub fn record_pruning_loss(&self) -> Result<()> {
        self.0.execute("REPLACE INTO pruning_loss VALUES (0)", [])?;
        Ok(())
    }

    pub fn clear_pruning_loss(&self) -> Result<()> {
        self.0.execute("DELETE FROM pruning_loss", [])?;
        Ok(())
    }

    /// Returns whether the directory has had no complete sync with its device, under that one's current ID.
    pub fn is_initial_sync(&self) -> Result<bool> {
        Ok(self.0.prepare("SELECT 1 FROM initial_sync")?.exists([])?)
    }

    pub fn begin_initial_sync(&self) -> Result<()> {
        self.0.execute("REPLACE INTO initial_sync VALUES (0)", [])?;
        Ok(())
    }

    pub fn insert_restored_file(
        &self,
        path: &NotePath,
        content_hash: Option<ContentHash>,
        nonce: ChangeId,
    ) -> Result<()> {
        let statement = "INSERT OR IGNORE INTO restored_files VALUES (?, ?, ?)";
        self.0
            .execute(statement, params![path.as_str(), content_hash, nonce])?;
        Ok(())
    }

    pub fn find_restored_nonce(
        &self,
        path: &NotePath,
        content_hash: Option<ContentHash>,
    ) -> Result<Option<ChangeId>> {
        let query = "SELECT nonce FROM restored_files WHERE path = ? AND content_hash = ?";
        let values = params![path.as_str(), content_hash];
        Ok(self
            .0
            .query_one(query, values, |row| row.get(0))
            .optional()?)
    }

    pub fn clear_restored_files(&self) -> Result<()> {
        // Without a condition, SQLite would write even to an empty table.
        self.0
            .execute("DELETE FROM restored_files WHERE path != ''", [])?;
        Ok(())
    }

    pub fn end_initial_sync(&self) -> Result<()> {
        self.0
            .execute("DELETE FROM initial_sync WHERE id = 0", [])?;
        Ok(())
    }

    /// Starts again at `cursor`, the beginning of this device's history, and queues every head, since
    /// its group may be new. Reading the inbox then removes those that the group has.
    pub fn bind_to_device(&self, device_id: DeviceId, cursor: Cursor) -> Result<()> {
        let transaction = self.0.unchecked_transaction()?;
        let query = "SELECT encoded FROM changes WHERE encoded NOT NULL";
        let mut statement = self.0.prepare(query)?;
        let mut heads = statement.query([])?;
        while let Some(row) = heads.next()? {
            let change = Change::decode(row.get_ref(0)?.as_blob()?)?;
            self.queue_change(&change, MAX_RESENT_REPLACED_COUNT)?;
        }
        self.0.execute("DELETE FROM own_blobs", [])?;
        self.save_cursor(cursor)?;
        (self.0).execute("REPLACE INTO device VALUES (0, ?)", [device_id.to_string()])?;
        Ok(transaction.commit()?)
    }

    pub fn load_cursor(&self) -> Result<Option<Cursor>> {
        let cursor = self.0.query_row("SELECT cursor FROM inbox", [], |row| {
            row.get::<_, String>(0)
        });
        Ok(cursor.optional()?.map(|text| text.parse()).transpose()?)
    }

    pub fn load_own_blob_count(&self, device_id: DeviceId) -> Result<u64> {
        let query = "SELECT count FROM own_blobs WHERE device_id = ?";
        let count = (self.0).query_row(query, [device_id.to_string()], |row| row.get::<_, i64>(0));
        Ok(count.optional()?.unwrap_or(0).try_into()?)
    }

    /// Returns the device that this database was last used with, and its count.
    pub fn load_last_own_blob_count(&self) -> Result<Option<(DeviceId, u64)>> {
        let query = "SELECT device_id, count FROM own_blobs ORDER BY count DESC LIMIT 1";
        let row = self
            .0
            .query_row(query, [], |row| <(String, i64)>::try_from(row));
        (row.optional()?)
            .map(|(device_id, count)| Ok((device_id.parse()?, count.try_into()?)))
            .transpose()
    }

    pub fn save_own_blob_count(&self, device_id: DeviceId, count: u64) -> Result<()> {
        let values = params![device_id.to_string(), i64::try_from(count)?];
        self.0
            .execute("REPLACE INTO own_blobs VALUES (?, ?)", values)?;
        Ok(())
    }

    /// Returns them oldest first, so that a parent is sent before its child.
    pub fn list_unsent_ids(&self) -> Result<Vec<ChangeId>> {
        let mut statement = self.0.prepare("SELECT id FROM unsent ORDER BY rowid")?;
        let ids = statement.query_map([], |row| row.get(0))?;
        Ok(ids.collect::<Result<_, _>>()?)
    }

    pub fn load_unsent_change(&self, id: ChangeId) -> Result<Vec<u8>> {
        let query = "SELECT encoded FROM unsent WHERE id = ?";
        Ok(self.0.query_row(query, [id], |row| row.get(0))?)
    }

    pub fn clear_unsent_changes(&self) -> Result<()> {
        self.0.execute("DELETE FROM unsent", [])?;
        Ok(())
    }

    fn query_paths(&self, query: &str) -> Result<Vec<NotePath>> {
        let mut statement = self.0.prepare(query)?;
        let paths = statement.query_map([], |row| row.get::<_, String>(0))?;
        paths.map(|path| path?.try_into()).collect()
    }

    /// Runs inside the caller's transaction.
    fn insert_change(&self, change: &Change, is_local: bool) -> Result<ChangeId> {
        let (path, encoded) = (change.path.as_str(), change.encode()?);
        let id = change.compute_id()?;
        let insert = "INSERT OR IGNORE INTO changes VALUES (?, ?, ?)";
        let is_new = self.0.execute(insert, params![path, id, encoded])? > 0;
        if is_new && is_local {
            self.queue_change(change, MAX_REPLACED_COUNT)?;
        }
        if let Some(content_hash) = hash_content(change.content.as_deref()) {
            let insert = "INSERT OR IGNORE INTO versions VALUES (?, ?)";
            self.0.execute(insert, params![path, content_hash])?;
        }
        self.mark_replaced(&change.path, &change.parents)?;
        Ok(id)
    }

    /// A version that has not arrived gets a row too, so that it never becomes a head.
    fn mark_replaced(&self, path: &NotePath, ids: &[ChangeId]) -> Result<()> {
        let mut statement = self.0.prepare_cached(
            "INSERT INTO changes VALUES (?, ?, NULL)
             ON CONFLICT DO UPDATE SET encoded = NULL WHERE encoded NOT NULL",
        )?;
        for id in ids.iter().filter(|id| !is_nonce(id)) {
            statement.execute(params![path.as_str(), id])?;
        }
        Ok(())
    }

    /// Queues the head `change` with the last `replaced_count` replaced versions of its note.
    fn queue_change(&self, change: &Change, replaced_count: u32) -> Result<()> {
        let mut statement = self.0.prepare_cached(
            "SELECT id FROM changes WHERE path = ? AND encoded IS NULL ORDER BY rowid DESC LIMIT ?",
        )?;
        let rows = statement.query_map(params![change.path.as_str(), replaced_count], |row| {
            row.get(0)
        })?;
        let mut replaced_ids: Vec<ChangeId> = rows.collect::<Result<_, _>>()?;
        replaced_ids.reverse();
        let values = params![change.compute_id()?, Blob::encode(change, &replaced_ids)?];
        self.0
            .execute("REPLACE INTO unsent VALUES (?, ?)", values)?;
        Ok(())
    }

    fn save_cursor(&self, cursor: Cursor) -> Result<()> {
        (self.0).execute("REPLACE INTO inbox VALUES (0, ?)", [cursor.to_string()])?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use sorrel_fixtures::{read_files, write_files};

    use super::*;

    #[test]
    fn keeps_the_path_of_a_conflict_copy_that_an_earlier_release_has_made() {
        let database = Database::open(Path::new(":memory:")).unwrap();
        let path = NotePath::try_from("x".repeat(250)).unwrap();
        let (id, content) = ([1; 32], Some(b"text".to_vec()));
        let copy = Change {
            path: NotePath::from_conflict_id(id),
            parents: Vec::new(),
            content: content.clone(),
        };
        database.insert_local_change(&copy, None).unwrap();

        let copy_path = database.insert_conflict_copy(&path, &Head { id, content });

        assert_eq!(copy_path.unwrap().as_str(), copy.path.as_str());
        assert_eq!(database.list_unsent_ids().unwrap().len(), 1);
    }

    #[test]
    fn opens_backup_that_was_copied_over_the_files_of_a_killed_process() {
        let [original, restored] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_database = |directory: &Path| Database::open(&directory.join("state")).unwrap();
        let device_id: DeviceId = "01".repeat(16).parse().unwrap();
        (open_database(original.path()).save_own_blob_count(device_id, 1)).unwrap();
        let backup = read_files(original.path());
        let database = open_database(original.path());
        database.save_own_blob_count(device_id, 2).unwrap();
        write_files(restored.path(), &read_files(original.path()));

        write_files(restored.path(), &backup);

        let count = open_database(restored.path()).load_own_blob_count(device_id);
        assert_eq!(count.unwrap(), 1);
    }
}
