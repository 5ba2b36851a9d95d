//! The durable storage that a driver supplies.

mod memory;

use bytes::Bytes;

pub use memory::MemoryStorage;

/// An ordered, transactional key-value map.
///
/// Keys have at most 64 bytes and contain no secrets; values have up to 16 MiB. Reads and writes
/// happen only between [`begin`](Self::begin) and the end of that transaction.
pub trait Storage: 'static {
    /// Returns a value that is the same for every handle on this storage, and differs in a copy of it.
    /// Without one, a restore goes unnoticed if the relay has lost the device's tokens.
    fn get_instance_id(&self) -> Option<u128> {
        None
    }

    /// Returns whether the instance ID changes at each opening, because nothing tells this storage from a copy.
    /// Such a storage has one handle at a time.
    fn is_instance_id_volatile(&self) -> bool {
        false
    }

    /// Returns whether release 0.1.0 last opened this storage's data in another file, so that this is a
    /// backup, a clone or a moved directory.
    fn is_copy_of_version_1(&self) -> bool {
        false
    }

    /// Estimates by how many bytes the storage can still grow, within a transaction. Without an estimate, a device
    /// needs room for its whole mailbox.
    fn estimate_free_bytes(&self) -> Result<Option<u64>, StorageError> {
        Ok(None)
    }

    /// Returns whether what a transaction rewrites takes those free bytes too, as a write-ahead log does.
    fn is_log_limited(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    /// Lets the open transaction use the space that the storage holds back, because it leads to free space. It
    /// will overwrite about `freed_bytes`. Fails if its earlier writes do not fit without that space.
    fn use_reserve(&mut self, _freed_bytes: u64) -> Result<(), StorageError> {
        Ok(())
    }

    /// Starts an exclusive transaction. Returns whether another process has committed since this
    /// handle's previous transaction.
    fn begin(&mut self) -> Result<bool, StorageError>;

    /// Makes the transaction durable. It is cheap if nothing was written.
    fn commit(&mut self) -> Result<(), StorageError>;

    /// Discards the transaction. Also called after any error, including one from `commit`.
    fn rollback(&mut self);

    /// Returns the value of `key`.
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    /// Inserts or replaces the value of `key`.
    fn put(&mut self, key: &[u8], value: Bytes) -> Result<(), StorageError>;

    /// Deletes `key` if it exists.
    fn delete(&mut self, key: &[u8]) -> Result<(), StorageError>;

    /// Returns the first `limit` entries with `start <= key < end`, in key order.
    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> Result<Vec<(Vec<u8>, Bytes)>, StorageError>;
}

pub(crate) type StorageResult<T = ()> = Result<T, StorageError>;

/// A failure of [`Storage`].
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Retry after freeing disk space.
    #[error("device storage is full")]
    Full,

    /// Stored data is damaged or has an unknown format. Retrying does not help.
    #[error("device storage is corrupt: {0}")]
    Corrupt(String),

    /// Any other failure. A retry may succeed.
    #[error("device storage failed: {0}")]
    Backend(Box<dyn std::error::Error + Send + Sync>),
}
