//! The ID of a database's last commit, which ties a write-ahead log to the file that it continues.
//!
//! SQLite applies any log that it finds beside a database. So each commit stores a new ID in the
//! database's header, as `application_id`. Its upper bits derive from the previous ID, and its lower
//! bits are random, so that two copies of a database diverge.

use rand::RngExt;

use crate::storage::database::SqliteStorage;

const RANDOM_MASK: i32 = (1 << 12) - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct CommitId(pub i32);

impl CommitId {
    /// That of a new database, and of one that only releases up to 0.2.0 have written.
    pub const NONE: Self = Self(0);

    /// Returns whether this may be the commit after `previous`. One in 2^20 others passes too.
    pub fn is_successor_of(self, previous: Self) -> bool {
        self.0 & !RANDOM_MASK == previous.derive_successor_bits()
    }

    fn generate_successor(self) -> Self {
        Self(self.derive_successor_bits() | rand::rng().random_range(1..=RANDOM_MASK))
    }

    fn derive_successor_bits(self) -> i32 {
        let [a, b, c, d, ..] = *blake3::hash(&self.0.to_be_bytes()).as_bytes();
        i32::from_be_bytes([a, b, c, d]) & !RANDOM_MASK
    }
}

impl SqliteStorage {
    /// Gives the open transaction the next ID.
    pub(in crate::storage) fn advance_commit_id(&self) -> rusqlite::Result<()> {
        let connection = &self.connection;
        let id = CommitId(connection.query_one("PRAGMA application_id", [], |row| row.get(0))?);
        connection.pragma_update(None, "application_id", id.generate_successor().0)
    }
}
