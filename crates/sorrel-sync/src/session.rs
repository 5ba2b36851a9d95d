//! The device's side of the gateway protocol: requests, subscriptions and the response to overload.
//!
//! Nothing here is stored. Frames are queued only during a commit, and a failed commit discards
//! them, so no frame leaves before the state that it reflects is durable.

mod channels;
mod connection;
mod pending_ack;
mod upload_window;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use sorrel_wire::channel::{Channel, ChannelError};
use sorrel_wire::frame::{
    DownstreamBody, DownstreamFrame, Failure, GatewayFrame, MAX_OPEN_REQUESTS, Tag, decode_frames,
};
use sorrel_wire::mailbox::{SubscribeRequest, WriteRequest, WriteResponse};
use sorrel_wire::signature::VerifyingKey;
use sorrel_wire::{Cell, CellId, WriteKey};

use self::channels::Channels;
use self::connection::Connection;
use self::upload_window::UploadWindow;
use crate::error::CloseReason;
use crate::identity::DeviceId;
use crate::time::{Backoff, Instant, Timers};
use crate::timing::RECONNECT_BACKOFF;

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
    /// They outlive a connection.
    pub channels: Channels,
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

impl Session {
    pub fn new(pinned_key: VerifyingKey, channel_lifetime: Duration) -> Self {
        Self {
            channels: Channels::new(pinned_key, channel_lifetime),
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

    /// Returns whether the connection can carry requests.
    pub fn is_established(&self) -> bool {
        self.is_connected_and(|connection| connection.has_relay_key)
    }

    pub fn has_open_requests(&self) -> bool {
        self.is_connected_and(|connection| connection.count_open_requests() > 0)
    }

    pub fn is_caught_up(&self, tag: Tag) -> bool {
        self.is_connected_and(|connection| connection.is_caught_up(tag))
    }

    pub fn is_out_of_credit(&self, tag: Tag) -> bool {
        self.is_connected_and(|connection| connection.is_out_of_credit(tag))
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
            && self.is_connected_and(|connection| connection.count_open_requests() < limit)
    }

    pub fn can_send_data(&self, timers: &Timers) -> bool {
        self.can_send_control(timers)
            && self.is_connected_and(|connection| {
                self.upload_window.has_room(connection.open_cell_count)
                    && connection.count_open_requests() < MAX_OPEN_REQUESTS - RESERVED_REQUEST_COUNT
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
        request: &WriteRequest,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Tag {
        let tag = self.allocate_tag();
        if let Some((channel, connection)) = self.prepare_channel(&request.write_key, now, rng) {
            connection.send_write(tag, channel, peer_id, request, now, rng);
        }
        tag
    }

    pub fn subscribe(
        &mut self,
        request: &SubscribeRequest,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Tag {
        let (tag, write_key) = (self.allocate_tag(), request.read_key.derive_write_key());
        if let Some((channel, connection)) = self.prepare_channel(&write_key, now, rng) {
            connection.subscribe(tag, channel, request, rng);
        }
        tag
    }

    pub fn unsubscribe(&mut self, tag: Tag, rng: &mut impl CryptoRng) {
        if let Some(connection) = &mut self.connection {
            connection.unsubscribe(tag, rng);
        }
    }

    /// Adds `cell_ids` and `credit_cells` to the next ack, if their subscription is still open.
    pub fn queue_ack(&mut self, tag: Tag, cell_ids: &[CellId], credit_cells: usize) {
        if let Some(connection) = &mut self.connection {
            connection.queue_ack(tag, cell_ids, credit_cells);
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
            connection.send_due_acks(timers, max_delay, rng);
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
            connection.report_latencies(now, &mut self.upload_window);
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
        if connection.send_due_ping(timers) {
            self.channels.remove_expired(timers.now);
        }
        if connection.has_timed_out(timers) {
            self.close(CloseReason::Timeout);
        }
    }

    pub fn restart_connection_timeout(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.waiting_since = None;
        }
    }

    pub fn pop_message(&mut self) -> Option<Bytes> {
        self.connection.as_mut()?.pop_message()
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
                self.channels.adopt_relay_key(signed_key)?;
            }
            GatewayFrame::Forward(DownstreamFrame { tag, body }) => match body {
                DownstreamBody::Response(sealed) => {
                    if let Some(response) = connection.open_response(tag, sealed)? {
                        self.inbound.responses.push(response);
                        self.overload_backoff = Backoff::default();
                    }
                }
                DownstreamBody::Push(sealed) => {
                    if let Some(push) = connection.open_push(tag, sealed)? {
                        if push.is_caught_up {
                            self.overload_backoff = Backoff::default();
                        }
                        self.inbound.pushes.push((tag, push.cells));
                    }
                }
                DownstreamBody::Failure(Failure::UnknownKeyEpoch) => {
                    return Err(CloseReason::StaleRelayKey);
                }
                DownstreamBody::Failure(failure) => {
                    if let Failure::Overloaded { retry_after_ms } = failure {
                        let retry_after = Duration::from_millis(retry_after_ms.into());
                        self.retry_after = Some(retry_after.min(RECONNECT_BACKOFF.longest * 10));
                    }
                    connection.handle_failure(tag, failure, &mut self.inbound);
                }
            },
        }
        Ok(())
    }

    fn is_connected_and(&self, predicate: impl FnOnce(&Connection) -> bool) -> bool {
        self.connection.as_ref().is_some_and(predicate)
    }

    fn allocate_tag(&mut self) -> Tag {
        self.next_tag += 1;
        Tag(self.next_tag)
    }

    /// Returns the channel for the mailbox of `write_key`, unless the connection has ended.
    fn prepare_channel(
        &mut self,
        write_key: &WriteKey,
        now: Instant,
        rng: &mut impl CryptoRng,
    ) -> Option<(Arc<Channel>, &mut Connection)> {
        let channel = (self.channels).get_or_initiate(write_key.derive_mailbox_id(), now, rng);
        if channel.is_none() {
            self.close(CloseReason::InvalidRelayKey);
        }
        channel.zip(self.connection.as_mut())
    }
}
