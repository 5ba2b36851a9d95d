//! Asks a sender for the last record that it has signed, which bounds what its fragments belong to.
//!
//! A status normally names the last record that is uploaded. It names the last signed one for a peer
//! that requests the heads, so this device does that until the sender has answered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::base::database::{Cached, Database, Direction, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::base::timers::Timers;
use crate::peers::exchange::Exchange;
use crate::roster::group::Group;

#[derive(Default)]
pub(crate) struct HeadRequests {
    requests: Cached<BTreeMap<DeviceId, HeadRequest>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeadRequest {
    /// It covers the incomplete messages whose `changed_at` is lower.
    change_count: u64,
    /// Fragments were deleted that may be the only copy. This is a gap until the answer names them.
    has_gap: bool,
    state: RequestState,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum RequestState {
    Unsent,
    /// The statuses of `epoch` ask, from `counter` on.
    Sent {
        epoch: u64,
        counter: u64,
    },
    Answered,
}

impl HeadRequests {
    pub fn transfer_state(
        &mut self,
        database: &mut Database,
        direction: Direction,
    ) -> StorageResult {
        self.requests
            .transfer_state(database, Singleton::HeadRequests, direction)
    }

    /// Returns whether fragments of `sender` were deleted, and it has not named their records.
    pub fn has_gap(&self, sender: DeviceId) -> bool {
        let request = self.requests.get(&sender);
        request.is_some_and(|request| request.has_gap)
    }

    pub fn has_any_gap(&self) -> bool {
        self.requests.values().any(|request| request.has_gap)
    }

    /// Returns whether a status for `peer_id` in `epoch` must ask for the heads.
    pub fn is_asking(&self, peer_id: DeviceId, epoch: u64) -> bool {
        self.find_sent_counter(peer_id, epoch).is_some()
    }

    /// Makes the statuses due that ask. This device has the heads.
    pub fn send_requests(&mut self, group: &Group, exchange: &mut Exchange, timers: &mut Timers) {
        for peer_id in group.iterate_peer_ids() {
            let request = self.requests.get(&peer_id);
            if request.is_none_or(|request| request.state == RequestState::Answered)
                || self.is_asking(peer_id, group.epoch)
            {
                continue;
            }
            let (epoch, counter) = (group.epoch, exchange.schedule_full_status(peer_id, timers));
            exchange.poll(peer_id, timers);
            self.get_request_mut(peer_id).state = RequestState::Sent { epoch, counter };
        }
    }

    /// Makes an open request to `peer_id` unsent. An interim status does not ask, so the peer may see its
    /// counter without having seen the request.
    pub fn record_interim_status(&mut self, peer_id: DeviceId, epoch: u64) {
        if self.is_asking(peer_id, epoch) {
            self.get_request_mut(peer_id).state = RequestState::Unsent;
        }
    }

    /// Applies a status of `epoch` whose sender had seen the status `seen_counter`. Returns whether
    /// it is the answer.
    pub fn apply_status(&mut self, sender: DeviceId, epoch: u64, seen_counter: u64) -> bool {
        let sent_counter = self.find_sent_counter(sender, epoch);
        let is_answer = sent_counter.is_some_and(|counter| counter <= seen_counter);
        if is_answer {
            let request = self.get_request_mut(sender);
            (request.state, request.has_gap) = (RequestState::Answered, false);
        }
        is_answer
    }

    /// Asks `sender` about its messages before `change_count`. An open request is replaced only if
    /// `has_gap`.
    pub(super) fn start_request(&mut self, sender: DeviceId, change_count: u64, has_gap: bool) {
        if has_gap || !self.requests.contains_key(&sender) {
            let request = HeadRequest {
                change_count,
                has_gap,
                state: RequestState::Unsent,
            };
            self.requests.insert(sender, request);
        }
    }

    /// Removes the answered requests whose sender satisfies `is_complete`. Returns the
    /// `change_count` of each.
    pub(super) fn take_answered(
        &mut self,
        is_complete: impl Fn(DeviceId) -> bool,
    ) -> BTreeMap<DeviceId, u64> {
        if self.requests.is_empty() {
            return BTreeMap::new();
        }
        let answered = self.requests.extract_if(.., |&sender, request| {
            request.state == RequestState::Answered && is_complete(sender)
        });
        BTreeMap::from_iter(answered.map(|(sender, request)| (sender, request.change_count)))
    }

    /// Removes the requests to former members, and the gaps of abandoned ones. Returns whether one of them had a gap.
    pub fn remove_former_members(
        &mut self,
        group: &Group,
        is_abandoned: impl Fn(DeviceId) -> bool,
    ) -> bool {
        if self.requests.is_empty() {
            return false;
        }
        let removed = self.requests.extract_if(.., |sender, request| {
            !group.peers.contains_key(sender) || request.has_gap && is_abandoned(*sender)
        });
        removed.filter(|(_, request)| request.has_gap).count() > 0
    }

    fn find_sent_counter(&self, peer_id: DeviceId, current_epoch: u64) -> Option<u64> {
        match self.requests.get(&peer_id)?.state {
            RequestState::Sent { epoch, counter } if epoch == current_epoch => Some(counter),
            _ => None,
        }
    }

    fn get_request_mut(&mut self, peer_id: DeviceId) -> &mut HeadRequest {
        self.requests.get_mut(&peer_id).expect("the request exists")
    }
}
