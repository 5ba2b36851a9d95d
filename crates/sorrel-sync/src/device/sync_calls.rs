//! The app's calls that ask for a drain or a flush.

use std::collections::BTreeMap;

use super::Device;
use crate::base::record::BlobId;
use crate::base::storage::Storage;
use crate::device::syncs::{SyncHandle, SyncId, SyncReport};

impl<S: Storage> Device<S> {
    /// Like [`Self::request_sync`], with a report that later requests and later traffic do not reset.
    pub fn start_sync(&mut self) -> SyncHandle {
        self.request_sync();
        self.syncs.create_handle()
    }

    /// Starts a flush of the sync `id`, or another one. It ends when the relay has confirmed or refused
    /// the own blobs as of [`Self::start_sync`], the transfers as of that drain's end, and the
    /// acknowledgments and other control requests that are pending after those.
    pub fn flush_sync(&mut self, id: SyncId) {
        self.syncs.request_flush(id);
    }

    /// Returns whether each copy of the own blob `id`, and of the earlier ones, is confirmed, refused or
    /// deferred. Unlike [`Self::is_idle`], it ignores later blobs and other traffic.
    pub fn is_attempted(&self, id: BlobId) -> bool {
        let mut ids = self.syncs.attempted_ids.iter();
        ids.any(|last| last.sender == id.sender && id.seq <= last.seq)
    }

    /// Counts the own blobs, and those of them that are [attempted](Self::is_attempted).
    pub fn count_attempted_blobs(&self) -> (u64, u64) {
        let own_count = self.components.list_own_head_seqs().iter().sum();
        let ids = self.syncs.attempted_ids.iter();
        (own_count, ids.map(|id| id.seq).sum())
    }

    /// Returns the report of each running sync.
    pub fn list_sync_reports(&self) -> BTreeMap<SyncId, SyncReport> {
        self.syncs.list_reports()
    }
}
