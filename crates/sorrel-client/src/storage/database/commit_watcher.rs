//! Notices the commits of other processes without frequent wake-ups.
//!
//! A process changes the modification time of the lock file after each commit that wrote, and the
//! kernel reports that (inotify or kqueue). A slow poll covers a process that is killed in between.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use notify::{RecommendedWatcher, RecursiveMode, Watcher};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// Idle time after which the watch starts. A short command never pays for a thread, or for the
/// milliseconds that Linux takes to close an inotify descriptor.
const START_DELAY: Duration = Duration::from_millis(50);

/// Longest poll interval if the kernel refuses the watch, as at a per-user limit.
const FALLBACK_POLL_INTERVAL: Duration = Duration::from_millis(1500);

pub(crate) struct CommitWatcher {
    lock_path: PathBuf,
    poll_interval: Duration,
    changes: Arc<Notify>,
    /// `None` before the start.
    watcher: Option<notify::Result<RecommendedWatcher>>,
}

impl CommitWatcher {
    pub(super) fn new(lock_path: PathBuf, poll_interval: Duration) -> Self {
        Self {
            lock_path,
            poll_interval,
            changes: Arc::default(),
            watcher: None,
        }
    }

    /// Completes when another process may have committed. Cancel-safe.
    pub(crate) async fn wait_for_commit(&mut self) {
        match self.watcher {
            Some(Ok(_)) => drop(timeout(self.poll_interval, self.changes.notified()).await),
            Some(Err(_)) => sleep(self.poll_interval.min(FALLBACK_POLL_INTERVAL)).await,
            None => {
                sleep(START_DELAY).await;
                self.watcher = Some(self.start_watching());
            }
        }
    }

    fn start_watching(&self) -> notify::Result<RecommendedWatcher> {
        let changes = Arc::clone(&self.changes);
        let mut watcher = notify::recommended_watcher(move |_| changes.notify_one())?;
        watcher.watch(&self.lock_path, RecursiveMode::NonRecursive)?;
        Ok(watcher)
    }
}
