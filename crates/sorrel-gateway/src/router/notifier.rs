//! Forwards sealed requests to the notifier, which must learn neither their address nor which of them
//! came together: one blob's requests name the members of a group.
//!
//! Each request therefore waits for a random time of its own, and gets its link tag when it leaves.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use rand::RngExt;
use sorrel_net::device::CloseReason;
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::{GatewayFrame, Tag, decode_frames};
use sorrel_wire::notifier::{MAX_OPEN_NOTIFIER_REQUESTS, NotifierRequest, NotifierResponse};

use super::link_queue::LinkQueue;
use super::{ConnectionId, Router};
use crate::config::GatewayConfig;

/// Capacity of the link's send queue. Requests that do not fit fail as unavailable.
const NOTIFIER_QUEUE_BYTES: usize = 4 << 20;

/// Longest random delay of a request.
const MAX_MIXING_DELAY: Duration = Duration::from_millis(200);

/// A request that the notifier has not answered in this time fails.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Most requests of one worker that are delayed or open. Further ones fail as unavailable.
const MAX_REQUEST_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct NotifierQueue {
    pub is_configured: bool,
    pub link: Option<LinkQueue>,
    /// By departure time and a random number.
    delayed: BTreeMap<(Instant, u64), (Option<Origin>, NotifierRequest)>,
    /// By link tag, and so in order of departure.
    open: BTreeMap<Tag, (Instant, Origin)>,
    /// Has only the connections with a will or a request.
    devices: HashMap<ConnectionId, Device, foldhash::fast::FixedState>,
    next_link_tag: u64,
    next_device_number: u64,
}

struct Device {
    /// Tells a connection from an earlier one with its ID.
    number: u64,
    request_count: usize,
    will: Option<NotifierRequest>,
}

#[derive(Clone, Copy)]
struct Origin {
    connection_id: ConnectionId,
    device_number: u64,
    device_tag: Tag,
}

impl Router {
    /// Starts or stops using a link to the notifier. The open requests of the previous one fail.
    pub fn set_notifier_link(&mut self, is_open: bool, now: Instant) {
        let change = i64::from(is_open) - i64::from(self.notifier.link.is_some());
        self.metrics.notifier_links.inc_by(change);
        self.notifier.link = is_open.then(LinkQueue::default);
        for (_, origin) in std::mem::take(&mut self.notifier.open).into_values() {
            self.answer_notifier_request(origin, NotifierResponse::Unavailable, now);
        }
    }

    /// Handles a message from the notifier. After an error the caller closes the link.
    pub fn handle_notifier_message(
        &mut self,
        message: &[u8],
        now: Instant,
    ) -> Result<(), DecodeError> {
        for frame in decode_frames::<(Tag, NotifierResponse)>(message) {
            let (tag, response) = frame?;
            if let Some((_, origin)) = self.notifier.open.remove(&tag) {
                self.answer_notifier_request(origin, response, now);
            }
        }
        Ok(())
    }

    /// Removes the will of a connection that moves to another worker.
    pub fn take_will(&mut self, id: ConnectionId) -> Option<NotifierRequest> {
        self.notifier.devices.get_mut(&id)?.will.take()
    }

    /// Replaces the will of a connection.
    pub fn set_will(&mut self, id: ConnectionId, will: Option<NotifierRequest>) {
        self.notifier.find_or_add_device(id).will = will;
        self.notifier.remove_device_if_unused(id);
    }

    pub(super) fn handle_notifier_request(
        &mut self,
        connection_id: ConnectionId,
        device_tag: Tag,
        request: NotifierRequest,
        now: Instant,
    ) -> Result<(), CloseReason> {
        let device = self.notifier.find_or_add_device(connection_id);
        device.request_count += 1;
        if device.request_count > MAX_OPEN_NOTIFIER_REQUESTS || !request.is_within_limits() {
            return Err(CloseReason::Malformed);
        }
        let origin = Origin {
            connection_id,
            device_number: device.number,
            device_tag,
        };
        if !self.notifier.is_configured {
            self.answer_notifier_request(origin, NotifierResponse::NotConfigured, now);
        } else if !(self.connections.get_mut(connection_id).budget).try_charge_notifier_request(now)
        {
            self.answer_notifier_request(origin, NotifierResponse::Limited, now);
        } else if !self.delay_notifier_request(Some(origin), request, now) {
            self.answer_notifier_request(origin, NotifierResponse::Unavailable, now);
        }
        Ok(())
    }

    /// Sends the will of a connection that has ended. Its other requests are still forwarded, so a device
    /// may exit without their answers.
    pub(super) fn execute_will(&mut self, id: ConnectionId) {
        let will = self
            .notifier
            .devices
            .remove(&id)
            .and_then(|device| device.will);
        // The devices of a gateway that stops reconnect to another.
        if let Some(will) = will.filter(|_| !self.connections.get_mut(id).is_leaving) {
            self.metrics.wills.inc();
            self.delay_notifier_request(None, will, self.ticked_at);
        }
    }

    /// Sends the requests whose delay has ended, and fails those that have timed out.
    pub(super) fn advance_notifier_requests(&mut self, now: Instant) {
        while let Some(entry) = self.notifier.delayed.first_entry()
            && entry.key().0 <= now
        {
            let (origin, request) = entry.remove();
            self.notifier.next_link_tag += 1;
            let tag = Tag(self.notifier.next_link_tag);
            let link = self.notifier.link.as_mut();
            let link = link.filter(|link| link.get_queued_bytes() < NOTIFIER_QUEUE_BYTES);
            let is_sent = link
                .map(|link| link.push_frame(&(tag, request), true))
                .is_some();
            match origin {
                Some(origin) if is_sent => {
                    (self.notifier.open).insert(tag, (now + ANSWER_TIMEOUT, origin));
                }
                Some(origin) => {
                    self.answer_notifier_request(origin, NotifierResponse::Unavailable, now);
                }
                None => {}
            }
        }
        while let Some(entry) = self.notifier.open.first_entry()
            && entry.get().0 <= now
        {
            let (_, origin) = entry.remove();
            self.answer_notifier_request(origin, NotifierResponse::Unavailable, now);
        }
    }

    /// Returns false if the request cannot be forwarded.
    fn delay_notifier_request(
        &mut self,
        origin: Option<Origin>,
        request: NotifierRequest,
        now: Instant,
    ) -> bool {
        self.metrics.notifier_requests.inc();
        let queue = &mut self.notifier;
        let has_room = queue.delayed.len() + queue.open.len() < MAX_REQUEST_COUNT;
        if queue.link.is_none() || !has_room {
            return false;
        }
        let departure = now + MAX_MIXING_DELAY.mul_f64(self.rng.random());
        (queue.delayed).insert((departure, self.rng.random()), (origin, request));
        true
    }

    fn answer_notifier_request(
        &mut self,
        origin: Origin,
        response: NotifierResponse,
        now: Instant,
    ) {
        if response == NotifierResponse::Unavailable {
            self.metrics.failed_notifier_requests.inc();
        }
        let id = origin.connection_id;
        if let Some(device) = self.notifier.devices.get_mut(&id)
            && device.number == origin.device_number
        {
            device.request_count -= 1;
            self.notifier.remove_device_if_unused(id);
            let frame = GatewayFrame::Notifier(origin.device_tag, response);
            self.connections.send_frame(id, &frame, now);
        }
    }
}

impl NotifierQueue {
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            is_configured: config.notifier_address.is_some(),
            ..Self::default()
        }
    }

    pub fn has_delayed_requests(&self) -> bool {
        !self.delayed.is_empty()
    }

    pub fn has_requests_of(&self, id: ConnectionId) -> bool {
        (self.devices.get(&id)).is_some_and(|device| device.request_count > 0)
    }

    fn find_or_add_device(&mut self, id: ConnectionId) -> &mut Device {
        self.next_device_number += 1;
        self.devices.entry(id).or_insert(Device {
            number: self.next_device_number,
            request_count: 0,
            will: None,
        })
    }

    fn remove_device_if_unused(&mut self, id: ConnectionId) {
        let device = &self.devices[&id];
        if device.request_count == 0 && device.will.is_none() {
            self.devices.remove(&id);
        }
    }
}
