//! Locking and deleting in a cluster's directory.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tokio::time::sleep;

use super::POLL_INTERVAL;

/// A concurrent `fork` holds a released lock until its `exec`.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if another process holds the lock.
pub(super) async fn lock_directory(directory: &Path) -> Result<Option<File>> {
    let file = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(Some(file)),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                sleep(POLL_INTERVAL).await
            }
            Err(TryLockError::WouldBlock) => return Ok(None),
            Err(error) => bail!("cannot lock {directory:?}: {error}"),
        }
    }
}

pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
