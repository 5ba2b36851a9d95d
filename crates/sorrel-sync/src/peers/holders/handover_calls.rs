//! The handovers of all processes on a storage. While there is one, no member counts it as a holder.
//!
//! A call learns of its success in a read, and the app may wipe the device at once. So it is stored as
//! *binding* before it can succeed, and only its own process can tell that it has failed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::record::BlobId;
use crate::base::storage::StorageResult;
use crate::base::time::Instant;
use crate::base::timing::{HANDOVER_RENEWAL_INTERVAL, HANDOVER_VALIDITY};

#[derive(Default)]
pub(crate) struct HandoverCalls {
    calls: Cached<BTreeMap<u64, HandoverCall>>,
    /// The calls that were stored when this process started, until its first drain.
    inherited_ids: BTreeSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct HandoverCall {
    expires_at: Instant,
    /// The last own blob, if the call is binding. Its answer does not cover a later one.
    binding_head: Option<BlobId>,
}

impl HandoverCalls {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.calls
            .transfer_state(database, Singleton::HandoverCalls, direction)
    }

    pub fn record_inherited(&mut self) {
        self.inherited_ids = self.calls.keys().copied().collect();
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn contains(&self, id: u64) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn is_binding(&self, id: u64, head: BlobId) -> bool {
        (self.calls.get(&id)).is_some_and(|call| call.binding_head == Some(head))
    }

    /// Stores or renews the running call of this process.
    pub fn renew_call(&mut self, id: u64, binding_head: Option<BlobId>, now: Instant) {
        let known = self.calls.get(&id).copied();
        let expires_at = known.map(|call| call.expires_at);
        let call = HandoverCall {
            expires_at: (expires_at.filter(|time| *time >= now + HANDOVER_VALIDITY))
                .unwrap_or(now + HANDOVER_VALIDITY + HANDOVER_RENEWAL_INTERVAL),
            binding_head,
        };
        if known != Some(call) {
            self.calls.insert(id, call);
        }
    }

    pub fn remove_call(&mut self, id: u64) {
        if self.contains(id) {
            self.calls.remove(&id);
        }
    }

    /// Removes the calls other than `running_id` that have expired or that a later blob has outdated.
    /// With `is_app`, it also removes those that an earlier process has left before they were binding.
    pub fn remove_ended(
        &mut self,
        running_id: Option<u64>,
        head: BlobId,
        is_app: bool,
        now: Instant,
    ) {
        let inherited_ids = std::mem::take(&mut self.inherited_ids);
        let has_ended = |id, call: &HandoverCall| match call.binding_head {
            _ if running_id == Some(id) => false,
            _ if call.expires_at <= now => true,
            Some(binding_head) => binding_head != head,
            None => is_app && inherited_ids.contains(&id),
        };
        if self.calls.iter().any(|(&id, call)| has_ended(id, call)) {
            self.calls.retain(|&id, call| !has_ended(id, call));
        }
    }
}
