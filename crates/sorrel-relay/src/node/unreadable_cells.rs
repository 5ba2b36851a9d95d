//! Fetches the cells in this node's bad sectors, so that the store can rewrite their shard without loss.
//!
//! A node answers these requests also for a shard that it has isolated, so replicas with different bad
//! sectors repair each other. Each request has one cell, because one read error fails all of it.

use std::collections::BTreeMap;
use std::time::Duration;

use sorrel_store::CellKey;

use super::context::Context;
use crate::message::{PeerMessage, RequestId, SyncAnswer, SyncQuery, SyncRequest, SyncResponse};

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Cells per shard and [`REQUEST_INTERVAL`].
const MAX_CELL_COUNT: usize = 64;

#[derive(Default)]
pub struct UnreadableCells {
    /// The cell and the deadline of each open request.
    requests: BTreeMap<RequestId, (CellKey, Duration)>,
    next_request_at: Duration,
}

impl UnreadableCells {
    pub fn handle_tick(&mut self, context: &mut Context) {
        if context.now < self.next_request_at {
            return;
        }
        self.next_request_at = context.now + REQUEST_INTERVAL;
        self.requests
            .retain(|_, (_, deadline)| context.now < *deadline);
        for shard in context.corrupt_cells.isolated_shards.clone() {
            let entry = context.map.get_shard(shard);
            let peer_ids = entry.list_holders().filter(|id| context.peers.is_live(*id));
            let (peer_ids, epoch) = (Vec::from_iter(peer_ids), entry.epoch);
            let keys = context.store.list_unreadable_cells(shard);
            for key in keys.into_iter().take(MAX_CELL_COUNT) {
                let request = SyncRequest {
                    request_id: context.allocate_request_id(),
                    shard,
                    epoch,
                    is_quorum_read: false,
                    is_urgent: false,
                    query: SyncQuery::Exchange {
                        mailbox_id: key.mailbox_id,
                        fetch: vec![key.cell_id],
                        remove: Vec::new(),
                        check: vec![key.cell_id],
                        record: None,
                    },
                };
                (self.requests).insert(request.request_id, (key, context.now + REQUEST_TIMEOUT));
                for peer_id in &peer_ids {
                    context
                        .send_message(*peer_id, PeerMessage::SyncRequest(request.clone().into()));
                }
            }
        }
    }

    /// Does nothing unless `response` has a requested cell or its tombstone.
    pub fn handle_response(&self, context: &mut Context, response: &SyncResponse) {
        if let Some((key, _)) = self.requests.get(&response.request_id)
            && let SyncAnswer::Exchanged { cells, removed } = &response.answer
        {
            let copy = cells.iter().find(|cell| cell.id == key.cell_id);
            if copy.is_some() || removed.contains(&key.cell_id) {
                context.store.replace_unreadable_cell(*key, copy.cloned());
            }
        }
    }
}
