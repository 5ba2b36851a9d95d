//! Which blobs hold replaced versions, and what a summary must keep of them.

use anyhow::Result;
use rusqlite::params;
use sorrel_client::RecordId;

use super::Database;
use crate::blob::NoteSummary;
use crate::change::{ChangeId, NotePath};

/// A blob of a replaced change.
pub struct ObsoleteBlob {
    pub id: RecordId,
    pub path: NotePath,
    pub blob_bytes: u64,
    pub is_own: bool,
}

impl Database {
    /// Keeps the ID of a blob with the change `change_id`, until the blob is deleted.
    pub fn insert_blob(
        &self,
        id: RecordId,
        (path, change_id): (&NotePath, ChangeId),
        blob_bytes: usize,
        is_own: bool,
    ) -> Result<()> {
        let values = params![
            id.to_string(),
            path.as_str(),
            change_id,
            blob_bytes as i64,
            is_own
        ];
        let insert = "INSERT OR IGNORE INTO blobs VALUES (?, ?, ?, ?, ?)";
        self.0.prepare_cached(insert)?.execute(values)?;
        Ok(())
    }

    pub fn remove_blobs(&self, ids: &[RecordId]) -> Result<()> {
        let mut statement = self.0.prepare_cached("DELETE FROM blobs WHERE id = ?")?;
        for id in ids {
            statement.execute([id.to_string()])?;
        }
        Ok(())
    }

    pub fn has_own_blob(&self, path: &NotePath, change_id: ChangeId) -> Result<bool> {
        let query = "SELECT 1 FROM blobs WHERE path = ? AND change_id = ? AND is_own";
        Ok((self.0.prepare_cached(query)?).exists(params![path.as_str(), change_id])?)
    }

    /// Returns them ordered by path.
    pub fn list_obsolete_blobs(&self) -> Result<Vec<ObsoleteBlob>> {
        let mut statement = self.0.prepare(
            "SELECT blobs.id, path, blob_bytes, is_own FROM blobs CROSS JOIN changes USING (path)
             WHERE changes.id = change_id AND encoded IS NULL ORDER BY path, blobs.id",
        )?;
        let blobs = statement.query_and_then([], |row| {
            Ok(ObsoleteBlob {
                id: row.get::<_, String>(0)?.parse()?,
                path: row.get::<_, String>(1)?.try_into()?,
                blob_bytes: row.get::<_, i64>(2)?.try_into()?,
                is_own: row.get(3)?,
            })
        })?;
        blobs.collect()
    }

    /// Returns what no summary of the group has yet, with at most `limit` entries in each list.
    pub fn load_summary(&self, path: &NotePath, limit: usize) -> Result<NoteSummary> {
        let limit = limit as i64;
        Ok(NoteSummary {
            path: path.clone(),
            replaced_ids: self.query_hashes(
                "SELECT id FROM changes
                 WHERE path = ? AND encoded IS NULL AND NOT is_summarized LIMIT ?",
                params![path.as_str(), limit],
            )?,
            content_hashes: self.query_hashes(
                "SELECT content_hash FROM versions WHERE path = ? AND NOT is_summarized LIMIT ?",
                params![path.as_str(), limit],
            )?,
        })
    }

    pub fn insert_summary(&self, summary: &NoteSummary) -> Result<()> {
        let path = summary.path.as_str();
        let mut statement = self.0.prepare_cached(
            "INSERT INTO changes (path, id, is_summarized) VALUES (?, ?, 1)
             ON CONFLICT DO UPDATE SET encoded = NULL, is_summarized = 1",
        )?;
        for id in &summary.replaced_ids {
            statement.execute(params![path, id])?;
        }
        let mut statement = self
            .0
            .prepare_cached("REPLACE INTO versions VALUES (?, ?, 1)")?;
        for content_hash in &summary.content_hashes {
            statement.execute(params![path, content_hash])?;
        }
        Ok(())
    }

    /// Returns whether `blobs` may lack some that the device has, because an earlier release has read them.
    pub fn has_unlisted_blobs(&self) -> Result<bool> {
        Ok(self.0.prepare("SELECT 1 FROM unlisted_blobs")?.exists([])?)
    }

    pub fn clear_unlisted_blobs(&self) -> Result<()> {
        self.0
            .execute("DELETE FROM unlisted_blobs WHERE id = 0", [])?;
        Ok(())
    }
}
