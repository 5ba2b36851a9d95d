//! The options with which a database opens, and the reasons why it does not.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use sorrel_sync::StorageError;

use super::{SCHEMA_VERSION, StorageKey};

/// How to open a [`SqliteStorage`](super::SqliteStorage).
#[derive(Debug, Clone)]
pub struct StorageOptions {
    /// Encrypts every value. A database that was created with a key opens only with that key.
    pub key: Option<StorageKey>,
    /// Size of the database above which writes fail as on a full disk. A deletion may exceed it by 1 MiB,
    /// until the next `prune`. One of an earlier release may
    /// exceed it by 256 KiB while it is too full to be upgraded. Default: no limit.
    pub max_database_bytes: Option<u64>,
    /// How long to wait for another process's transaction. SQLite itself waits for 10 s if that process is
    /// suspended in an update of their shared memory. Default: 10 s.
    pub lock_timeout: Duration,
    /// Size of SQLite's page cache. Default: 16 MiB.
    pub cache_bytes: u64,
}

impl StorageOptions {
    pub(super) fn build_cache_pragma(&self) -> String {
        let cache_kibibytes = (self.cache_bytes >> 10).min(i32::MAX as u64);
        format!("PRAGMA cache_size = -{cache_kibibytes}")
    }
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            key: None,
            max_database_bytes: None,
            lock_timeout: Duration::from_secs(10),
            cache_bytes: 16 << 20,
        }
    }
}

/// Why a device directory could not be created or opened. An existing device is unchanged.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum OpenError {
    #[error("directory={directory:?} already holds a device")]
    AlreadyExists { directory: PathBuf },

    #[error("directory={directory:?} holds no device")]
    NotFound { directory: PathBuf },

    #[error("schema_version={schema_version} is not supported, expected {SCHEMA_VERSION}")]
    UnsupportedSchema { schema_version: u32 },

    #[error("the device is encrypted, and no storage key was given")]
    KeyMissing,

    #[error("the storage key does not decrypt this device")]
    KeyMismatch,

    #[error("the device is not encrypted, but a storage key was given")]
    KeyUnexpected,

    #[error("cannot access directory={directory:?}: {error}")]
    Io {
        directory: PathBuf,
        error: io::Error,
    },

    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The cause in a [`StorageError::Backend`] after [`StorageOptions::lock_timeout`].
#[derive(Debug, thiserror::Error)]
#[error("another process holds the write lock beyond lock_timeout; is it suspended?")]
pub struct LockTimeoutError;
