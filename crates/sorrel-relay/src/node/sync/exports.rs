//! The answering side of an import. A store thread reads each page, so its answer is sent later.
//!
//! Only a page tells where the next one starts. So that a long link stays full, a request may name
//! the previous request instead, and then waits here for that one's page.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sorrel_store::{CellKey, ExportId, ShardId, StoreError};
use sorrel_wire::frame::NodeId;

use super::import_window::{MAX_PAGE_BYTES, MAX_PAGE_COUNT};
use crate::message::{PageQuery, PeerMessage, RequestId, SyncAnswer, SyncResponse};
use crate::node::context::Context;

/// Beyond this many pages in progress, new imports are rejected.
const MAX_EXPORT_COUNT: usize = 32;

/// A page that takes this long shows a hung disk.
const STALL_TIMEOUT: Duration = Duration::from_secs(12);

type StreamId = (NodeId, ShardId);

#[derive(Default)]
pub struct Exports {
    /// The pages that the store is reading, each with its start time.
    requests: BTreeMap<ExportId, (StreamId, RequestId, Duration)>,
    streams: BTreeMap<StreamId, Stream>,
}

/// The pages of one shard for one requester.
struct Stream {
    last_request_id: RequestId,
    /// Each with its `max_bytes`.
    waiting_requests: VecDeque<(RequestId, u32)>,
    state: StreamState,
}

enum StreamState {
    Idle(CellKey),
    Reading(ExportId),
    Finished,
}

impl Exports {
    /// Returns false if too many pages are in progress, or `query` does not continue the last request.
    pub(super) fn accept_request(
        &mut self,
        context: &mut Context,
        stream_id: StreamId,
        request_id: RequestId,
        query: PageQuery,
    ) -> bool {
        if query.previous_id.is_none() && self.requests.len() < MAX_EXPORT_COUNT {
            let stream = Stream {
                last_request_id: request_id,
                waiting_requests: [(request_id, query.max_bytes)].into(),
                state: StreamState::Idle(query.first_key),
            };
            self.streams.insert(stream_id, stream);
        } else if let Some(stream) = self.streams.get_mut(&stream_id)
            && query.previous_id == Some(stream.last_request_id)
            && stream.waiting_requests.len() < MAX_PAGE_COUNT
        {
            stream.last_request_id = request_id;
            (stream.waiting_requests).push_back((request_id, query.max_bytes));
        } else {
            return false;
        }
        self.advance_stream(context, stream_id);
        true
    }

    /// Returns the requests of `node_id` that wait for a page.
    pub fn list_request_ids(&self, node_id: NodeId) -> impl Iterator<Item = RequestId> {
        let reads = (self.requests.values()).filter(move |((id, _), ..)| *id == node_id);
        reads.flat_map(|(stream_id, request_id, _)| {
            let waiting_requests = self.streams[stream_id].waiting_requests.iter();
            (waiting_requests.map(|(request_id, _)| *request_id)).chain([*request_id])
        })
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        let oldest = self.requests.values().next();
        oldest.is_some_and(|(.., started_at)| now >= *started_at + STALL_TIMEOUT)
    }

    /// Sends the pages that are ready. After an error, the requests of that stream are lost.
    pub fn send_pages(&mut self, context: &mut Context) -> Result<(), StoreError> {
        while let Some((export_id, result)) = context.store.poll_finished_export() {
            let (stream_id, request_id, _) =
                (self.requests.remove(&export_id)).expect("each export has a request");
            let page = result?;
            let next_key = page.next_key;
            send_answer(context, stream_id.0, request_id, SyncAnswer::Page(page));
            if let Some(stream) = self.streams.get_mut(&stream_id)
                && matches!(stream.state, StreamState::Reading(id) if id == export_id)
            {
                stream.state = next_key.map_or(StreamState::Finished, StreamState::Idle);
                self.advance_stream(context, stream_id);
            }
        }
        Ok(())
    }

    fn advance_stream(&mut self, context: &mut Context, stream_id: StreamId) {
        let (node_id, shard) = stream_id;
        let stream = self.streams.get_mut(&stream_id).expect("it is open");
        while !matches!(stream.state, StreamState::Reading(_))
            && let Some((request_id, max_bytes)) = stream.waiting_requests.pop_front()
        {
            match stream.state {
                _ if context.is_suspended(shard) => {
                    send_answer(context, node_id, request_id, SyncAnswer::Rejected);
                }
                StreamState::Idle(first_key) => {
                    let max_bytes = max_bytes.min(MAX_PAGE_BYTES) as usize;
                    let export_id = context.store.start_export(first_key, max_bytes);
                    (self.requests).insert(export_id, (stream_id, request_id, context.now));
                    stream.state = StreamState::Reading(export_id);
                }
                _ => send_answer(context, node_id, request_id, SyncAnswer::Equal),
            }
        }
    }
}

/// Sends an `answer` that is about no single mailbox.
pub fn send_answer(
    context: &mut Context,
    node_id: NodeId,
    request_id: RequestId,
    answer: SyncAnswer,
) {
    let response = SyncResponse {
        request_id,
        answer,
        mailbox: None,
    };
    context.send_message(node_id, PeerMessage::SyncResponse(response.into()));
}
