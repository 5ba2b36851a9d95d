//! One gateway connection: sealed channels, open requests and subscriptions, and liveness.
//!
//! Nothing here is stored. Frames are queued only during a commit, and a failed commit discards
//! them, so no frame leaves before the state that it reflects is durable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, ChannelError, Context, PushChain};
use sorrel_wire::frame::{
    DeviceFrame, DownstreamBody, DownstreamFrame, Failure, GatewayFrame, MAX_OPEN_REQUESTS,
    MessageQueue, Tag, UpstreamBody, UpstreamFrame, decode_frames,
};
use sorrel_wire::mailbox::{SubscribeRequest, WriteOperation, WriteRequest, WriteResponse};
use sorrel_wire::relay_key::{RelayPublicKey, SignedRelayKey};
use sorrel_wire::signature::VerifyingKey;
use sorrel_wire::{Cell, CellId, MailboxId, ReadKey, WriteKey};

use crate::error::CloseReason;
use crate::identity::DeviceId;
use crate::pending_ack::PendingAck;
use crate::time::{Backoff, Instant, Timers};
use crate::timing::{CONNECTION_TIMEOUT, PING_INTERVAL, RECONNECT_BACKOFF};
use crate::upload_window::UploadWindow;

/// Requests that data uploads leave free for statuses and releases.
const RESERVED_REQUEST_COUNT: usize = 16;

/// What the relay has sent since the last commit. Credit and the request limit bound it.
#[derive(Default)]
pub(crate) struct Inbound {
    pub responses: Vec<Response>,
    /// The cells of each push, with its subscription.
    pub pushes: Vec<(Tag, Vec<Cell>)>,
    /// Subscriptions that the relay has ended.
    pub failed_subscriptions: Vec<Tag>,
}

pub(crate) struct Response {
    pub tag: Tag,
    /// The owner of the mailbox.
    pub peer_id: DeviceId,
    pub result: Result<WriteResponse, Failure>,
}

pub(crate) struct Session {
    pinned_key: VerifyingKey,
    channel_lifetime: Duration,
    relay_key: Option<(SignedRelayKey, RelayPublicKey)>,
    /// Each mailbox's channel and its expiry. They outlive a connection.
    channels: BTreeMap<MailboxId, (Arc<Channel>, Instant)>,
    next_tag: u64,
    connection: Option<Connection>,
    upload_window: UploadWindow,
    overload_backoff: Backoff,
    /// The relay's retry-after, from an overload failure since the last commit.
    retry_after: Option<Duration>,
    paused_until: Instant,
    pub inbound: Inbound,
    pub close_reason: Option<CloseReason>,
}

#[derive(Default)]
struct Connection {
    has_relay_key: bool,
    requests: BTreeMap<Tag, OpenRequest>,
    open_cell_count: usize,
    subscriptions: BTreeMap<Tag, Subscription>,
    /// The cell count and send time of each request that has succeeded since the last commit.
    answered: Vec<(usize, Instant)>,
    outgoing: Outgoing,
    /// Since when an answer is due and nothing has arrived.
    waiting_since: Option<Instant>,
    is_ping_open: bool,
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
    /// The nonce that the next push is chained to.
    push_chain: PushChain,
    credit_cells: usize,
    is_caught_up: bool,
    pending_ack: PendingAck,
}

impl Session {
    pub fn new(pinned_key: VerifyingKey, channel_lifetime: Duration) -> Self {
        Self {
            pinned_key,
            channel_lifetime,
            relay_key: None,
            channels: BTreeMap::new(),
            next_tag: 0,
            connection: None,
            upload_window: UploadWindow::default(),
            overload_backoff: Backoff::default(),
            retry_after: None,
            paused_until: Instant::default(),
            inbound: Inbound::default(),
            close_reason: None,
        }
    }

    pub fn connect(&mut self) {
        (self.connection, self.close_reason) = (Some(Connection::default()), None);
    }

    /// Forgets the connection. What it delivered stays in [`Self::inbound`].
    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    /// Asks the driver to drop the connection, if there is one.
    pub fn close(&mut self, reason: CloseReason) {
        if self.connection.take().is_some() {
            self.close_reason = Some(reason);
        }
    }

    pub fn get_relay_key(&self) -> Option<SignedRelayKey> {
        self.relay_key.map(|(signed_key, _)| signed_key)
    }

    /// Uses `signed_key` unless a newer key is known. Nodes accept a key before any gateway sends
    /// it, so the newer one also works through a gateway that lags during a rotation.
    pub fn adopt_relay_key(&mut self, signed_key: SignedRelayKey) -> Result<(), CloseReason> {
        if self.get_relay_key() != Some(signed_key) {
            let key = signed_key
                .verify(&self.pinned_key)
                .ok_or(CloseReason::InvalidRelayKey)?;
            if self
                .relay_key
                .is_none_or(|(_, known_key)| known_key.key_epoch < key.key_epoch)
            {
                self.relay_key = Some((signed_key, key));
                self.channels.clear();
            }
        }
        Ok(())
    }

    /// Returns whether the connection can carry requests.
    pub fn is_established(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.has_relay_key)
    }

    pub fn has_open_requests(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| !connection.requests.is_empty())
    }

    pub fn is_caught_up(&self, tag: Tag) -> bool {
        (self.find_subscription(tag)).is_some_and(|subscription| subscription.is_caught_up)
    }

    pub fn is_out_of_credit(&self, tag: Tag) -> bool {
        (self.find_subscription(tag)).is_some_and(|subscription| subscription.credit_cells == 0)
    }

    /// Returns whether a status, probe or release may be sent. After an overload failure, requests
    /// go one at a time until one succeeds.
    pub fn can_send_control(&self, timers: &Timers) -> bool {
        let limit = if self.overload_backoff.has_failed() {
            1
        } else {
            MAX_OPEN_REQUESTS
        };
        self.can_subscribe(timers)
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.requests.len() < limit)
    }

    pub fn can_send_data(&self, timers: &Timers) -> bool {
        self.can_send_control(timers)
            && self.connection.as_ref().is_some_and(|connection| {
                self.upload_window.has_room(connection.open_cell_count)
                    && connection.requests.len() < MAX_OPEN_REQUESTS - RESERVED_REQUEST_COUNT
            })
    }

    pub fn can_subscribe(&self, timers: &Timers) -> bool {
        self.is_established() && timers.is_due(self.paused_until)
    }

    /// Sends a write request for the mailbox of `peer_id`. One [`Response`] answers it, unless the
    /// connection ends first.
    pub fn send_write(
        &mut self,
        peer_id: DeviceId,
        write_key: WriteKey,
        operation: WriteOperation,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Tag {
        let tag = self.allocate_tag();
        let cell_count = match &operation {
            WriteOperation::Update { append, .. } => append.len(),
            WriteOperation::Probe { .. } => 0,
        };
        let channel = self.get_channel(write_key.derive_mailbox_id(), now, rng);
        if let (Some(channel), Some(connection)) = (channel, &mut self.connection) {
            let request = WriteRequest {
                write_key,
                operation,
            };
            let sealed = channel.seal(Context::Write, &request, rng);
            let nonce = sealed.nonce;
            connection
                .outgoing
                .queue_frame(tag, UpstreamBody::Write(channel.get_header(), sealed));
            connection.open_cell_count += cell_count;
            let request = OpenRequest {
                channel,
                nonce,
                peer_id,
                cell_count,
                sent_at: now,
            };
            connection.requests.insert(tag, request);
        }
        tag
    }

    pub fn subscribe(
        &mut self,
        read_key: ReadKey,
        credit_cells: u32,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Tag {
        let tag = self.allocate_tag();
        let channel = self.get_channel(read_key.derive_write_key().derive_mailbox_id(), now, rng);
        if let (Some(channel), Some(connection)) = (channel, &mut self.connection) {
            let request = SubscribeRequest {
                read_key,
                credit_cells,
            };
            let sealed = channel.seal(Context::Subscribe, &request, rng);
            let nonce = sealed.nonce;
            connection
                .outgoing
                .queue_frame(tag, UpstreamBody::Subscribe(channel.get_header(), sealed));
            let subscription = Subscription {
                channel,
                nonce,
                push_chain: PushChain::new(nonce),
                credit_cells: credit_cells as usize,
                is_caught_up: false,
                pending_ack: PendingAck::default(),
            };
            connection.subscriptions.insert(tag, subscription);
        }
        tag
    }

    pub fn unsubscribe(&mut self, tag: Tag, rng: &mut impl CryptoRng) {
        if let Some(connection) = &mut self.connection
            && let Some(mut subscription) = connection.subscriptions.remove(&tag)
        {
            connection.outgoing.queue_acks(tag, &mut subscription, rng);
            connection
                .outgoing
                .queue_frame(tag, UpstreamBody::Unsubscribe);
        }
    }

    /// Adds `cell_ids` and `credit_cells` to the next ack, if their subscription is still open.
    pub fn queue_ack(&mut self, tag: Tag, cell_ids: &[CellId], credit_cells: usize) {
        if let Some(connection) = &mut self.connection
            && let Some(subscription) = connection.subscriptions.get_mut(&tag)
        {
            subscription.pending_ack.add_cells(cell_ids, credit_cells);
        }
    }

    /// Sends the acks that have waited for `max_delay` or must not wait.
    pub fn send_due_acks(
        &mut self,
        timers: &Timers,
        max_delay: Duration,
        rng: &mut impl CryptoRng,
    ) {
        if let Some(connection) = &mut self.connection {
            for (&tag, subscription) in &mut connection.subscriptions {
                if subscription.pending_ack.is_due(timers, max_delay) {
                    connection.outgoing.queue_acks(tag, subscription, rng);
                }
            }
        }
    }

    pub fn handle_message(&mut self, message: &[u8]) {
        for frame in decode_frames(message) {
            let result = match frame {
                Ok(frame) => self.handle_frame(frame),
                Err(error) => Err(ChannelError::from(error).into()),
            };
            if let Err(reason) = result {
                return self.close(reason);
            }
        }
    }

    /// Adapts the upload window to the responses since the last commit, and starts the pause that an
    /// overload failure asked for.
    pub fn adapt_to_load(&mut self, now: Instant, rng: &mut impl CryptoRng) {
        if let Some(connection) = &mut self.connection {
            let mut open_cell_count = connection.open_cell_count;
            open_cell_count += (connection.answered.iter())
                .map(|entry| entry.0)
                .sum::<usize>();
            for (cell_count, sent_at) in std::mem::take(&mut connection.answered) {
                let latency = now.duration_since(sent_at);
                (self.upload_window).record_response(
                    cell_count,
                    open_cell_count - cell_count,
                    latency,
                );
            }
        }
        if let Some(retry_after) = self.retry_after.take()
            && now >= self.paused_until
        {
            self.upload_window.record_overload();
            let delay = self
                .overload_backoff
                .record_failure(now, RECONNECT_BACKOFF, rng);
            self.paused_until = now + retry_after + delay;
        }
    }

    /// Pings an idle connection and closes a dead one. Runs last in a commit.
    pub fn check_liveness(&mut self, timers: &Timers) {
        let Some(connection) = &mut self.connection else {
            return;
        };
        let last_sent_at = *connection.outgoing.last_sent_at.get_or_insert(timers.now);
        if timers.is_due(last_sent_at + PING_INTERVAL) {
            connection.outgoing.messages.push_frame(&DeviceFrame::Ping);
            (connection.outgoing.last_sent_at, connection.is_ping_open) = (Some(timers.now), true);
            timers.wake_at(timers.now + PING_INTERVAL);
            self.channels.retain(|_, (_, expiry)| *expiry > timers.now);
        }
        if connection.is_ping_open || !connection.has_relay_key || !connection.requests.is_empty() {
            let waiting_since = *connection.waiting_since.get_or_insert(timers.now);
            if timers.is_due(waiting_since + CONNECTION_TIMEOUT) {
                self.close(CloseReason::Timeout);
            }
        }
    }

    pub fn pop_message(&mut self) -> Option<Bytes> {
        self.connection.as_mut()?.outgoing.messages.pop_message()
    }

    fn handle_frame(&mut self, frame: GatewayFrame) -> Result<(), CloseReason> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        connection.waiting_since = None;
        match frame {
            GatewayFrame::Pong => connection.is_ping_open = false,
            GatewayFrame::RelayKey(signed_key) => {
                connection.has_relay_key = true;
                self.adopt_relay_key(signed_key)?;
            }
            GatewayFrame::Forward(DownstreamFrame { tag, body }) => match body {
                DownstreamBody::Response(sealed) => {
                    if let Some(request) = connection.take_request(tag) {
                        let context = Context::Response {
                            request_nonce: request.nonce,
                        };
                        let result = Ok(request.channel.open(context, sealed)?);
                        let peer_id = request.peer_id;
                        (connection.answered).push((request.cell_count, request.sent_at));
                        self.inbound.responses.push(Response {
                            tag,
                            peer_id,
                            result,
                        });
                        self.overload_backoff = Backoff::default();
                    }
                }
                DownstreamBody::Push(sealed) => {
                    if let Some(subscription) = connection.subscriptions.get_mut(&tag) {
                        let push =
                            (subscription.push_chain).open_push(&subscription.channel, sealed)?;
                        let credit_cells = subscription.credit_cells.checked_sub(push.cells.len());
                        subscription.credit_cells =
                            credit_cells.ok_or(CloseReason::CreditExceeded)?;

                        if !subscription.is_caught_up {
                            subscription.pending_ack.mark_urgent();
                        }
                        if push.is_caught_up {
                            self.overload_backoff = Backoff::default();
                        }
                        subscription.is_caught_up |= push.is_caught_up;
                        self.inbound.pushes.push((tag, push.cells));
                    }
                }
                DownstreamBody::Failure(failure) => self.handle_failure(tag, failure)?,
            },
        }
        Ok(())
    }

    fn handle_failure(&mut self, tag: Tag, failure: Failure) -> Result<(), CloseReason> {
        match failure {
            Failure::UnknownKeyEpoch => return Err(CloseReason::StaleRelayKey),
            Failure::Overloaded { retry_after_ms } => {
                let retry_after = Duration::from_millis(retry_after_ms.into());
                self.retry_after = Some(retry_after.min(RECONNECT_BACKOFF.longest * 10));
            }
            Failure::Unavailable | Failure::Malformed => {}
        }
        if let Some(connection) = &mut self.connection {
            if let Some(OpenRequest { peer_id, .. }) = connection.take_request(tag) {
                self.inbound.responses.push(Response {
                    tag,
                    peer_id,
                    result: Err(failure),
                });
            } else if connection.subscriptions.remove(&tag).is_some() {
                self.inbound.failed_subscriptions.push(tag);
            }
        }
        Ok(())
    }

    fn find_subscription(&self, tag: Tag) -> Option<&Subscription> {
        self.connection.as_ref()?.subscriptions.get(&tag)
    }

    fn allocate_tag(&mut self) -> Tag {
        self.next_tag += 1;
        Tag(self.next_tag)
    }

    fn get_channel(
        &mut self,
        mailbox_id: MailboxId,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Option<Arc<Channel>> {
        if let Some((channel, expiry)) = self.channels.get(&mailbox_id)
            && *expiry > now
        {
            return Some(channel.clone());
        }
        let Ok(channel) = Channel::initiate(&self.relay_key?.1, rng).map(Arc::new) else {
            self.close(CloseReason::InvalidRelayKey);
            return None;
        };
        self.channels
            .insert(mailbox_id, (channel.clone(), now + self.channel_lifetime));
        Some(channel)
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

impl Connection {
    fn take_request(&mut self, tag: Tag) -> Option<OpenRequest> {
        let request = self.requests.remove(&tag)?;
        self.open_cell_count -= request.cell_count;
        Some(request)
    }
}
