//! One gateway connection: its open requests and its subscription, whose payloads it opens.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, ChannelHeader, Context, PushChain, Sealed};
use sorrel_wire::credit::{CreditTerms, Redemption};
use sorrel_wire::frame::{DeviceFrame, MessageQueue, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::mailbox::{Ack, Push, SubscribeRequest, WriteResponse};
use sorrel_wire::shared::SharedOutput;
use sorrel_wire::{MailboxId, ReaderToken};

use super::congestion::{Congestion, MAX_SAMPLED_CELLS};
use super::credit::Credit;
use super::ping_schedule::PingSchedule;
use super::upload_window::UploadWindow;
use super::{Address, SLOW_START_CELLS};
use crate::base::error::CloseReason;
use crate::base::time::Instant;
use crate::base::timers::{Timer, Timers};
use crate::base::timing::CONNECTION_TIMEOUT;

pub(super) struct Connection {
    pub has_relay_key: bool,
    /// `None` unless the gateway requires credits.
    pub credit: Option<Box<Credit>>,
    requests: BTreeMap<Tag, OpenRequest>,
    /// The open requests to the notifier.
    pub notifier_tags: BTreeSet<Tag>,
    pub has_will: bool,
    pub open_cell_count: usize,
    pub open_ping_count: usize,
    pub first_ping_at: Option<Instant>,
    pub has_pong: bool,
    /// The latency of the first ping, which a gateway answers outside its queues.
    pub round_trip_time: Option<Duration>,
    subscription: Option<Subscription>,
    /// The cell count and send time of each request that has succeeded since the last commit.
    answered: Vec<(usize, Instant)>,
    /// The send time of each sampled request that has ended since the last commit.
    samples: Vec<Instant>,
    /// The highest tag with a response. The earlier requests have passed the link too.
    answered_tag: Tag,
    /// Each frame gets its own message, because the gateway reads only whole ones.
    pub should_separate_frames: bool,
    /// They precede `messages`, and take no further frame.
    closed_messages: VecDeque<Bytes>,
    messages: MessageQueue,
    shared_output: SharedOutput,
    /// Since the last commit, the connection has opened or queued a frame.
    has_sent: bool,
    /// Since the last commit, the connection has opened or moved bytes.
    pub has_progressed: bool,
    /// Since the last commit, a frame has arrived.
    pub has_received: bool,
    /// The last commit that sent or received a frame.
    active_at: Option<Instant>,
    /// The longest time without a frame in either direction, since the last received one.
    unconfirmed_silence: Duration,
}

/// A response, and what its request was.
pub(super) struct Answer {
    pub response: WriteResponse,
    pub mailbox_id: MailboxId,
    pub epoch: Option<u64>,
    pub marker: Option<ReaderToken>,
}

struct OpenRequest {
    channel: Arc<Channel>,
    nonce: Nonce,
    mailbox_id: MailboxId,
    epoch: Option<u64>,
    cell_count: usize,
    marker: Option<ReaderToken>,
    sent_at: Instant,
    /// It has followed so few cells that its latency is the relay's.
    is_sampled: bool,
}

struct Subscription {
    tag: Tag,
    epoch: Option<u64>,
    channel: Arc<Channel>,
    nonce: Nonce,
    push_chain: PushChain,
    /// `None` after the first push.
    requested_at: Option<Instant>,
    credit_cells: usize,
}

impl Default for Connection {
    fn default() -> Self {
        Self {
            has_relay_key: false,
            credit: None,
            requests: BTreeMap::new(),
            notifier_tags: BTreeSet::new(),
            has_will: false,
            open_cell_count: 0,
            open_ping_count: 0,
            first_ping_at: None,
            has_pong: false,
            round_trip_time: None,
            subscription: None,
            answered: Vec::new(),
            samples: Vec::new(),
            answered_tag: Tag(0),
            should_separate_frames: false,
            closed_messages: VecDeque::new(),
            messages: MessageQueue::default(),
            shared_output: SharedOutput::default(),
            has_sent: true,
            has_progressed: true,
            has_received: false,
            active_at: None,
            unconfirmed_silence: Duration::ZERO,
        }
    }
}

impl Connection {
    pub fn count_open_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn get_oldest_tag(&self) -> Option<Tag> {
        self.requests.keys().next().copied()
    }

    /// Returns the send time of the oldest request that may still be on the link, unless the open ones
    /// fit the window of a slow start.
    pub fn find_upload_start(&self) -> Option<Instant> {
        let (_, request) = self.requests.range(self.answered_tag..).next()?;
        (self.open_cell_count > SLOW_START_CELLS).then_some(request.sent_at)
    }

    /// Returns the send time of a subscription that has had no push.
    pub fn find_download_start(&self) -> Option<Instant> {
        self.subscription.as_ref()?.requested_at
    }

    pub fn has_request(&self, tag: Tag) -> bool {
        self.requests.contains_key(&tag)
    }

    pub fn is_subscribed(&self, tag: Tag) -> bool {
        self.subscription
            .as_ref()
            .is_some_and(|subscription| subscription.tag == tag)
    }

    pub fn send_write(
        &mut self,
        tag: Tag,
        (channel, sealed): (Arc<Channel>, Sealed),
        address: &Address,
        (cell_count, marker): (usize, Option<ReaderToken>),
        build_body: impl FnOnce(ChannelHeader, Sealed) -> UpstreamBody,
        now: Instant,
    ) {
        let header = channel.get_header();
        let request = OpenRequest {
            channel,
            nonce: sealed.nonce,
            mailbox_id: address.mailbox_id,
            epoch: address.epoch,
            cell_count,
            marker,
            sent_at: now,
            is_sampled: self.open_cell_count + cell_count <= MAX_SAMPLED_CELLS,
        };
        self.requests.insert(tag, request);
        self.open_cell_count += cell_count;
        let body = build_body(header, sealed);
        let is_data = matches!(
            body,
            UpstreamBody::Write(..) | UpstreamBody::SharedWrite(..)
        );
        match &mut self.credit {
            Some(credit) if is_data => credit.push_write(UpstreamFrame { tag, body }),
            _ => self.queue_frame(tag, body),
        }
    }

    pub fn send_waiting_writes(&mut self) {
        while let Some(frame) = self.credit.as_mut().and_then(|credit| credit.pop_write()) {
            self.queue_frame(frame.tag, frame.body);
        }
    }

    pub fn send_redemption(&mut self, redemption: Redemption) {
        if let Some(credit) = &mut self.credit {
            credit.start_redemption(redemption.clone());
            self.messages
                .push_frame(&DeviceFrame::Redeem(redemption.into()));
            self.has_sent = true;
        }
    }

    /// The balance outlasts a change of the terms.
    pub fn set_credit_terms(&mut self, terms: Option<CreditTerms>) {
        match (terms, self.credit.take()) {
            (Some(terms), Some(mut credit)) => {
                credit.terms = terms;
                self.credit = Some(credit);
            }
            (Some(terms), None) => self.credit = Some(Credit::new(terms).into()),
            (None, credit) => {
                for frame in credit
                    .into_iter()
                    .flat_map(|credit| credit.into_waiting_writes())
                {
                    self.queue_frame(frame.tag, frame.body);
                }
            }
        }
    }

    pub fn subscribe(
        &mut self,
        tag: Tag,
        channel: Arc<Channel>,
        request: &SubscribeRequest,
        epoch: Option<u64>,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) {
        self.unsubscribe();
        let header = channel.get_header();
        let sealed = channel.seal(Context::Subscribe, request, rng);
        self.subscription = Some(Subscription {
            tag,
            epoch,
            channel,
            nonce: sealed.nonce,
            push_chain: PushChain::new(sealed.nonce),
            requested_at: Some(now),
            credit_cells: request.credit_cells as usize,
        });
        self.queue_frame(
            tag,
            UpstreamBody::from_subscribe(request.should_seal, header, sealed),
        );
    }

    pub fn unsubscribe(&mut self) {
        if let Some(subscription) = self.subscription.take() {
            self.queue_frame(subscription.tag, UpstreamBody::Unsubscribe);
        }
    }

    pub fn send_ack(&mut self, tag: Tag, ack: &Ack, rng: &mut impl CryptoRng) {
        if let Some(subscription) = self.find_subscription(tag) {
            subscription.credit_cells += ack.credit_cells as usize;
            let request_nonce = subscription.nonce;
            let sealed = subscription
                .channel
                .seal(Context::Ack { request_nonce }, ack, rng);
            self.queue_frame(tag, UpstreamBody::Ack(sealed));
        }
    }

    pub fn send_ping(&mut self) {
        self.messages.push_frame(&DeviceFrame::Ping);
        self.open_ping_count += 1;
        self.has_sent = true;
    }

    /// Returns whether a ping was due.
    pub fn send_due_ping(&mut self, schedule: &mut PingSchedule, timers: &mut Timers) -> bool {
        let is_due = !self.has_sent && timers.is_expired(Timer::Ping);
        if is_due {
            self.send_ping();
        }
        if self.has_sent || self.has_received {
            self.unconfirmed_silence = self.measure_silence(timers.get_now());
            self.active_at = Some(timers.get_now());
        }
        if std::mem::take(&mut self.has_received) {
            schedule.record_success(std::mem::take(&mut self.unconfirmed_silence));
        }
        if std::mem::take(&mut self.has_sent) {
            timers.restart(Timer::Ping, schedule.get_interval());
        }
        is_due
    }

    /// Returns the longest silence that the connection is not known to have survived.
    pub fn measure_silence(&self, now: Instant) -> Duration {
        let silence = now.duration_since(self.active_at.unwrap_or(now));
        silence.max(self.unconfirmed_silence)
    }

    /// Returns whether a ping or a request is open, or the relay key is due.
    pub fn is_waiting(&self) -> bool {
        self.open_ping_count > 0 || !self.has_relay_key || !self.requests.is_empty()
    }

    /// Returns whether an answer has been due for too long, with no bytes moving.
    pub fn has_timed_out(&mut self, timers: &mut Timers) -> bool {
        let is_waiting = self.is_waiting();
        if std::mem::take(&mut self.has_progressed) || !is_waiting {
            timers.stop(Timer::ConnectionTimeout);
        }
        if is_waiting {
            timers.start(Timer::ConnectionTimeout, CONNECTION_TIMEOUT);
        }
        timers.is_expired(Timer::ConnectionTimeout)
    }

    pub fn pop_message(&mut self) -> Option<Bytes> {
        (self.closed_messages.pop_front()).or_else(|| self.messages.pop_message())
    }

    /// Returns `None` if `tag` is not an open request.
    pub fn open_response(
        &mut self,
        tag: Tag,
        sealed: Sealed,
    ) -> Result<Option<Answer>, CloseReason> {
        let Some(request) = self.take_request(tag) else {
            return Ok(None);
        };
        let request_nonce = request.nonce;
        let context = Context::Response { request_nonce };
        let response = request.channel.open(context, sealed)?;
        self.answered_tag = self.answered_tag.max(tag);
        self.answered.push((request.cell_count, request.sent_at));
        Ok(Some(Answer {
            response,
            mailbox_id: request.mailbox_id,
            epoch: request.epoch,
            marker: request.marker,
        }))
    }

    /// Returns the push and the epoch of its mailbox, or `None` if `tag` is not the subscription.
    pub fn open_push(
        &mut self,
        tag: Tag,
        sealed: Sealed,
    ) -> Result<Option<(Option<u64>, Push)>, CloseReason> {
        let Some(subscription) = self.find_subscription(tag) else {
            return Ok(None);
        };
        let push = subscription
            .push_chain
            .open_push(&subscription.channel, sealed)?;
        subscription.requested_at = None;
        let credit_cells = subscription.credit_cells.checked_sub(push.cells.len());
        subscription.credit_cells = credit_cells.ok_or(CloseReason::CreditExceeded)?;
        Ok(Some((subscription.epoch, push)))
    }

    /// Ends the request or subscription `tag`. Returns whether it was an open request.
    pub fn handle_failure(&mut self, tag: Tag) -> bool {
        self.subscription
            .take_if(|subscription| subscription.tag == tag);
        self.take_request(tag).is_some()
    }

    /// Passes the responses since the last call to `window`.
    pub fn report_latencies(&mut self, now: Instant, window: &mut UploadWindow) {
        match self.first_ping_at {
            None if self.has_relay_key => {
                self.first_ping_at = Some(now);
                self.send_ping();
            }
            Some(sent_at) if self.has_pong => {
                self.round_trip_time
                    .get_or_insert(now.duration_since(sent_at));
            }
            _ => {}
        }
        let transit_time = 2 * self.round_trip_time.unwrap_or_default();
        let answered = std::mem::take(&mut self.answered);
        let answered_cell_count: usize = answered.iter().map(|&(cell_count, _)| cell_count).sum();
        if self.open_cell_count + answered_cell_count == 0 {
            window.record_idle();
        }
        for (cell_count, sent_at) in answered {
            let other_cell_count = self.open_cell_count + answered_cell_count - cell_count;
            let queue_time = now.duration_since(sent_at).saturating_sub(transit_time);
            window.record_response(cell_count, other_cell_count, queue_time);
        }
    }

    /// Passes the requests that have ended since the last call to `congestion`, and returns its estimate.
    pub fn estimate_congestion(&mut self, congestion: &mut Congestion, now: Instant) -> Duration {
        let transit_time = 2 * self.round_trip_time.unwrap_or_default();
        let measure_delay = |sent_at| now.duration_since(sent_at).saturating_sub(transit_time);
        for sent_at in self.samples.drain(..) {
            congestion.record_sample(measure_delay(sent_at), now);
        }
        // A request that a later one has overtaken shows only that its own shard is slow.
        let oldest = self.requests.range(self.answered_tag..).next();
        let oldest = oldest.filter(|(_, request)| request.is_sampled);
        let open_delay = oldest.map(|(_, request)| measure_delay(request.sent_at));
        congestion.estimate_delay(open_delay.unwrap_or_default(), now)
    }

    fn find_subscription(&mut self, tag: Tag) -> Option<&mut Subscription> {
        self.subscription
            .as_mut()
            .filter(|subscription| subscription.tag == tag)
    }

    fn take_request(&mut self, tag: Tag) -> Option<OpenRequest> {
        let request = self.requests.remove(&tag)?;
        self.open_cell_count -= request.cell_count;
        (self.samples).extend(request.is_sampled.then_some(request.sent_at));
        Some(request)
    }

    fn queue_frame(&mut self, tag: Tag, mut body: UpstreamBody) {
        self.shared_output.omit_bodies(&mut body);
        self.send_frame(&DeviceFrame::Forward(UpstreamFrame { tag, body }));
    }

    pub fn send_frame(&mut self, frame: &DeviceFrame) {
        self.messages.push_frame(frame);
        while self.should_separate_frames
            && let Some(message) = self.messages.pop_message()
        {
            self.closed_messages.push_back(message);
        }
        self.has_sent = true;
    }
}
