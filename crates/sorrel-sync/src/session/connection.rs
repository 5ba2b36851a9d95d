//! One gateway connection: its open requests and subscriptions, whose payloads it seals and opens.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use sorrel_wire::CellId;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, Context, PushChain, Sealed};
use sorrel_wire::frame::{DeviceFrame, Failure, MessageQueue, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::mailbox::{Push, SubscribeRequest, WriteOperation, WriteRequest};

use super::pending_ack::PendingAck;
use super::upload_window::UploadWindow;
use super::{Inbound, Response};
use crate::error::CloseReason;
use crate::identity::DeviceId;
use crate::time::{Instant, Timers};
use crate::timing::{CONNECTION_TIMEOUT, PING_INTERVAL};

#[derive(Default)]
pub(super) struct Connection {
    pub has_relay_key: bool,
    requests: BTreeMap<Tag, OpenRequest>,
    pub open_cell_count: usize,
    subscriptions: BTreeMap<Tag, Subscription>,
    /// The cell count and send time of each request that has succeeded since the last commit.
    answered: Vec<(usize, Instant)>,
    outgoing: Outgoing,
    /// Since when an answer is due and nothing has arrived.
    pub waiting_since: Option<Instant>,
    pub is_ping_open: bool,
}

#[derive(Default)]
struct Outgoing {
    messages: MessageQueue,
    /// `None` if a frame was queued since liveness was last checked.
    last_sent_at: Option<Instant>,
}

struct OpenRequest {
    channel: Arc<Channel>,
    nonce: Nonce,
    peer_id: DeviceId,
    cell_count: usize,
    sent_at: Instant,
}

struct Subscription {
    channel: Arc<Channel>,
    nonce: Nonce,
    push_chain: PushChain,
    credit_cells: usize,
    is_caught_up: bool,
    pending_ack: PendingAck,
}

impl Connection {
    pub fn count_open_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn is_caught_up(&self, tag: Tag) -> bool {
        (self.subscriptions.get(&tag)).is_some_and(|subscription| subscription.is_caught_up)
    }

    pub fn is_out_of_credit(&self, tag: Tag) -> bool {
        (self.subscriptions.get(&tag)).is_some_and(|subscription| subscription.credit_cells == 0)
    }

    pub fn send_write(
        &mut self,
        tag: Tag,
        channel: Arc<Channel>,
        peer_id: DeviceId,
        request: &WriteRequest,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) {
        let cell_count = match &request.operation {
            WriteOperation::Update { append, .. } => append.len(),
            _ => 0,
        };
        let header = channel.get_header();
        let sealed = channel.seal(Context::Write, request, rng);
        let open_request = OpenRequest {
            channel,
            nonce: sealed.nonce,
            peer_id,
            cell_count,
            sent_at: now,
        };
        self.requests.insert(tag, open_request);
        self.open_cell_count += cell_count;
        (self.outgoing).queue_frame(tag, UpstreamBody::Write(header, sealed));
    }

    pub fn subscribe(
        &mut self,
        tag: Tag,
        channel: Arc<Channel>,
        request: &SubscribeRequest,
        rng: &mut impl CryptoRng,
    ) {
        let header = channel.get_header();
        let sealed = channel.seal(Context::Subscribe, request, rng);
        let subscription = Subscription {
            channel,
            nonce: sealed.nonce,
            push_chain: PushChain::new(sealed.nonce),
            credit_cells: request.credit_cells as usize,
            is_caught_up: false,
            pending_ack: PendingAck::default(),
        };
        self.subscriptions.insert(tag, subscription);
        (self.outgoing).queue_frame(tag, UpstreamBody::Subscribe(header, sealed));
    }

    pub fn unsubscribe(&mut self, tag: Tag, rng: &mut impl CryptoRng) {
        if let Some(mut subscription) = self.subscriptions.remove(&tag) {
            self.outgoing.queue_acks(tag, &mut subscription, rng);
            self.outgoing.queue_frame(tag, UpstreamBody::Unsubscribe);
        }
    }

    pub fn queue_ack(&mut self, tag: Tag, cell_ids: &[CellId], credit_cells: usize) {
        if let Some(subscription) = self.subscriptions.get_mut(&tag) {
            subscription.pending_ack.add_cells(cell_ids, credit_cells);
        }
    }

    pub fn send_due_acks(
        &mut self,
        timers: &Timers,
        max_delay: Duration,
        rng: &mut impl CryptoRng,
    ) {
        for (&tag, subscription) in &mut self.subscriptions {
            if subscription.pending_ack.is_due(timers, max_delay) {
                self.outgoing.queue_acks(tag, subscription, rng);
            }
        }
    }

    /// Returns whether a ping was due.
    pub fn send_due_ping(&mut self, timers: &Timers) -> bool {
        let last_sent_at = *self.outgoing.last_sent_at.get_or_insert(timers.now);
        let is_due = timers.is_due(last_sent_at + PING_INTERVAL);
        if is_due {
            self.outgoing.messages.push_frame(&DeviceFrame::Ping);
            (self.outgoing.last_sent_at, self.is_ping_open) = (Some(timers.now), true);
            timers.wake_at(timers.now + PING_INTERVAL);
        }
        is_due
    }

    pub fn has_timed_out(&mut self, timers: &Timers) -> bool {
        (self.is_ping_open || !self.has_relay_key || !self.requests.is_empty())
            && timers.is_due(*self.waiting_since.get_or_insert(timers.now) + CONNECTION_TIMEOUT)
    }

    pub fn pop_message(&mut self) -> Option<Bytes> {
        self.outgoing.messages.pop_message()
    }

    /// Returns `None` if `tag` is not an open request.
    pub fn open_response(
        &mut self,
        tag: Tag,
        sealed: Sealed,
    ) -> Result<Option<Response>, CloseReason> {
        let Some(request) = self.take_request(tag) else {
            return Ok(None);
        };
        let request_nonce = request.nonce;
        let response = (request.channel).open(Context::Response { request_nonce }, sealed)?;
        self.answered.push((request.cell_count, request.sent_at));
        Ok(Some(Response {
            tag,
            peer_id: request.peer_id,
            result: Ok(response),
        }))
    }

    /// Returns `None` if `tag` is not an open subscription.
    pub fn open_push(&mut self, tag: Tag, sealed: Sealed) -> Result<Option<Push>, CloseReason> {
        let Some(subscription) = self.subscriptions.get_mut(&tag) else {
            return Ok(None);
        };
        let push = (subscription.push_chain).open_push(&subscription.channel, sealed)?;
        let credit_cells = subscription.credit_cells.checked_sub(push.cells.len());
        subscription.credit_cells = credit_cells.ok_or(CloseReason::CreditExceeded)?;
        if !subscription.is_caught_up {
            subscription.pending_ack.mark_urgent();
        }
        subscription.is_caught_up |= push.is_caught_up;
        Ok(Some(push))
    }

    /// Ends the request or subscription `tag`, and adds that to `inbound`.
    pub fn handle_failure(&mut self, tag: Tag, failure: Failure, inbound: &mut Inbound) {
        if let Some(OpenRequest { peer_id, .. }) = self.take_request(tag) {
            inbound.responses.push(Response {
                tag,
                peer_id,
                result: Err(failure),
            });
        } else if self.subscriptions.remove(&tag).is_some() {
            inbound.failed_subscriptions.push(tag);
        }
    }

    /// Passes the responses since the last call to `window`.
    pub fn report_latencies(&mut self, now: Instant, window: &mut UploadWindow) {
        let answered = std::mem::take(&mut self.answered);
        let answered_cell_count: usize = answered.iter().map(|&(cell_count, _)| cell_count).sum();
        for (cell_count, sent_at) in answered {
            let other_cell_count = self.open_cell_count + answered_cell_count - cell_count;
            window.record_response(cell_count, other_cell_count, now.duration_since(sent_at));
        }
    }

    fn take_request(&mut self, tag: Tag) -> Option<OpenRequest> {
        let request = self.requests.remove(&tag)?;
        self.open_cell_count -= request.cell_count;
        Some(request)
    }
}

impl Outgoing {
    fn queue_frame(&mut self, tag: Tag, body: UpstreamBody) {
        (self.messages).push_frame(&DeviceFrame::Forward(UpstreamFrame { tag, body }));
        self.last_sent_at = None;
    }

    fn queue_acks(&mut self, tag: Tag, subscription: &mut Subscription, rng: &mut impl CryptoRng) {
        for ack in subscription.pending_ack.take_acks() {
            subscription.credit_cells += ack.credit_cells as usize;
            let context = Context::Ack {
                request_nonce: subscription.nonce,
            };
            let sealed = subscription.channel.seal(context, &ack, rng);
            self.queue_frame(tag, UpstreamBody::Ack(sealed));
        }
    }
}
