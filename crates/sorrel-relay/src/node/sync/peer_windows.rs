//! Bounds the requests that all pulls together have open at each peer.
//!
//! A request keeps its share until this node has handled the answer, or has cancelled it. So the steps that
//! wait on either node are bounded, and the other pulls wait here, where they cost nothing.

use std::collections::{BTreeMap, BTreeSet};

use sorrel_wire::frame::NodeId;

use super::pulls::{PullOutcome, Purpose};
use super::step_cost::is_bulk_query;
use crate::message::{RequestId, SyncQuery};

/// The weights of the requests in one window: 32 bulk steps, or 64 full batches of cells.
const MAX_BULK_WEIGHT: usize = 128;
const MAX_SMALL_WEIGHT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WindowId {
    peer_id: NodeId,
    /// A device waits for a majority read, so no join may fill its window.
    is_majority_read: bool,
    is_urgent: bool,
    is_bulk: bool,
}

/// A pull's position in the queue of a window.
#[derive(Clone, Copy)]
pub struct Ticket {
    window_id: WindowId,
    number: u64,
}

#[derive(Default)]
pub struct PeerWindows {
    windows: BTreeMap<WindowId, Window>,
    last_number: u64,
}

#[derive(Default)]
struct Window {
    open_weight: usize,
    /// Each pull with the number of its ticket.
    waiting_pulls: BTreeSet<(u64, RequestId)>,
}

impl WindowId {
    /// Returns `None` for a page, which has its own window, and for a query that takes constant time.
    pub fn select(pull: &PullOutcome, query: &SyncQuery) -> Option<Self> {
        (!matches!(query, SyncQuery::Page(_)) && !query.is_summary_check()).then(|| Self {
            peer_id: pull.peer_id,
            is_majority_read: matches!(pull.purpose, Purpose::Subscription(..)),
            is_urgent: pull.is_urgent(),
            is_bulk: is_bulk_query(query),
        })
    }

    fn get_max_weight(self) -> usize {
        match self.is_bulk {
            true => MAX_BULK_WEIGHT,
            false => MAX_SMALL_WEIGHT,
        }
    }
}

impl PeerWindows {
    /// Returns `None` if the pull may send a request now, and otherwise queues it. `previous` is the
    /// ticket with which it has just left a queue.
    ///
    /// Small steps take turns. Bulk steps go to the oldest pull, so that pulls finish one after another.
    pub fn request_turn(
        &mut self,
        window_id: WindowId,
        pull_id: RequestId,
        previous: Option<Ticket>,
    ) -> Option<Ticket> {
        let window = self.windows.get_mut(&window_id)?;
        let number = match previous.filter(|ticket| ticket.window_id == window_id) {
            Some(ticket) => ticket.number,
            None if window_id.is_bulk => pull_id.0,
            None => {
                self.last_number += 1;
                self.last_number
            }
        };
        if window.open_weight < window_id.get_max_weight()
            && (window.waiting_pulls.first()).is_none_or(|(first, _)| number < *first)
        {
            return None;
        }
        window.waiting_pulls.insert((number, pull_id));
        Some(Ticket { window_id, number })
    }

    pub fn leave_queue(&mut self, ticket: Ticket, pull_id: RequestId) {
        if let Some(window) = self.windows.get_mut(&ticket.window_id) {
            window.waiting_pulls.remove(&(ticket.number, pull_id));
        }
    }

    /// Returns the first pull in the queue of `window_id`, if that has room.
    pub fn find_next_pull(&self, window_id: WindowId) -> Option<RequestId> {
        let window = self.windows.get(&window_id)?;
        let (_, pull_id) = window.waiting_pulls.first()?;
        (window.open_weight < window_id.get_max_weight()).then_some(*pull_id)
    }

    pub fn add_request(&mut self, window_id: WindowId, weight: usize) {
        self.windows.entry(window_id).or_default().open_weight += weight;
    }

    pub fn remove_request(&mut self, window_id: WindowId, weight: usize) {
        let window = self.windows.get_mut(&window_id);
        window.expect("the window has a request").open_weight -= weight;
    }

    /// Forgets the idle windows, and returns the others.
    pub fn list_active_windows(&mut self) -> Vec<WindowId> {
        (self.windows).retain(|_, window| window.open_weight + window.waiting_pulls.len() > 0);
        self.windows.keys().copied().collect()
    }

    pub fn count_waiting_pulls(&self) -> usize {
        let windows = self.windows.values();
        windows.map(|window| window.waiting_pulls.len()).sum()
    }
}
