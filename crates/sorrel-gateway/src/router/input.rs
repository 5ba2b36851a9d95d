//! The frames of a device's messages.

use std::time::Instant;

use bytes::{Buf, Bytes};
use sorrel_net::device::CloseReason;
use sorrel_wire::codec;
use sorrel_wire::frame::{DeviceFrame, GatewayFrame, UpstreamBody, UpstreamFrame};

use super::connections::Origin;
use super::redemptions::LEDGER_TAG;
use super::{ConnectionId, Directive, OVERLOADED, Router};

impl Router {
    /// Handles a message from a device. A protocol violation closes only that connection.
    ///
    /// Call it after [`Directive::Read`]. The writes keep slices of `message`.
    pub fn handle_device_message(&mut self, id: ConnectionId, message: Bytes, now: Instant) {
        self.refresh_connection(id, now);
        let connection = self.connections.get_mut(id);
        connection.record_message(message.len(), now);
        // An empty message is the heartbeat of a device that is receiving a long message.
        if message.is_empty() {
            connection.charge_input(1, 0, now);
            connection.record_output_progress(now);
        }
        self.handle_device_frames(id, message, now);
    }

    /// Returns what the caller does with the connection now. It first continues an interrupted message.
    pub fn poll_directive(&mut self, id: ConnectionId, now: Instant) -> Directive {
        loop {
            let directive = self.connections.get_directive(id, now);
            let Directive::Read = directive else {
                return directive;
            };
            if let Some(frames) = self.connections.get_mut(id).unread_frames.take() {
                self.handle_device_frames(id, frames, now);
            } else if self.is_input_blocked(id) {
                self.connections.wake(id);
                return Directive::Pause;
            } else {
                return Directive::Read;
            }
        }
    }

    fn handle_device_frames(&mut self, id: ConnectionId, mut frames: Bytes, now: Instant) {
        let result = codec::share_input(&frames, |mut input| {
            let (mut frame_count, mut is_paused) = (0, self.connections.get_mut(id).is_closing());
            while !input.is_empty() && !is_paused {
                frame_count += 1;
                let shared_bytes = self.handle_device_frame(id, decode_frame(&mut input)?, now)?;
                // Shared bodies make a message up to 16 times as large, so the limits apply within it.
                if shared_bytes > 0 {
                    self.connections
                        .get_mut(id)
                        .charge_input(0, shared_bytes, now);
                    is_paused = !matches!(self.connections.get_directive(id, now), Directive::Read);
                }
            }
            self.connections
                .get_mut(id)
                .charge_input(frame_count, 0, now);
            Ok(input.len())
        });
        match result {
            Ok(0) => {}
            Ok(unread_bytes) => {
                frames.advance(frames.len() - unread_bytes);
                self.connections.get_mut(id).unread_frames = Some(frames);
            }
            Err(reason) => self.connections.close(id, reason),
        }
        self.update_partial_message(id, now);
    }

    /// Returns the length of the frame's shared bodies.
    fn handle_device_frame(
        &mut self,
        id: ConnectionId,
        frame: DeviceFrame,
        now: Instant,
    ) -> Result<usize, CloseReason> {
        match frame {
            DeviceFrame::Ping => self.connections.send_frame(id, &GatewayFrame::Pong, now),
            DeviceFrame::Notifier(tag, request) => {
                self.handle_notifier_request(id, tag, request, now)?
            }
            DeviceFrame::SetWill(Some(will)) if !will.is_within_limits() => {
                return Err(CloseReason::Malformed);
            }
            DeviceFrame::SetWill(will) => self.set_will(id, will),
            DeviceFrame::Redeem(redemption) => self.start_redemption(id, &redemption, now)?,
            DeviceFrame::Forward(mut frame) => {
                let connection = self.connections.get_mut(id);
                if frame.tag == LEDGER_TAG
                    || !connection.shared_input.resolve_bodies(&mut frame.body)
                {
                    return Err(CloseReason::Malformed);
                }
                let mut shared_bytes = 0;
                match &frame.body {
                    UpstreamBody::SharedWrite(_, _, shared) => shared_bytes = shared.bodies.len(),
                    UpstreamBody::Ack(_) => connection.record_output_progress(now),
                    _ => {}
                }
                self.handle_upstream_frame(id, frame, now)?;
                return Ok(shared_bytes);
            }
        }
        Ok(0)
    }

    fn handle_upstream_frame(
        &mut self,
        connection_id: ConnectionId,
        frame: UpstreamFrame,
        now: Instant,
    ) -> Result<(), CloseReason> {
        let origin = Origin {
            connection_id,
            device_tag: frame.tag,
        };
        let connection = self.connections.get_mut(connection_id);
        let subscription_tag = connection.subscriptions.get(frame.tag);
        match (frame.body, subscription_tag) {
            (body @ UpstreamBody::Ack(_), Some(tag)) => {
                self.charge_frame(origin, &body, now);
                self.forward_ack(tag, body, now);
            }
            (UpstreamBody::Unsubscribe, Some(tag)) => drop(self.cancel_subscription(tag)),
            // The subscription ended while the frame was in transit.
            (UpstreamBody::Ack(_) | UpstreamBody::Unsubscribe, None) => {}
            _ if subscription_tag
                .or(connection.writes.get(frame.tag))
                .is_some() =>
            {
                return Err(CloseReason::Malformed);
            }
            // After `Unavailable`, a device would retry for each of its mailboxes separately.
            _ if !self.nodes.has_link() => self.send_failure(origin, OVERLOADED, now),
            (body, _) => self.start_request(origin, body, now),
        }
        Ok(())
    }
}

/// Only the frames that are forwarded at once keep slices of the message. A will lasts for hours.
fn decode_frame(input: &mut &[u8]) -> Result<DeviceFrame, CloseReason> {
    let start = *input;
    let frame = match codec::decode_next(input).map_err(|_| CloseReason::Malformed)? {
        frame @ (DeviceFrame::Ping
        | DeviceFrame::Forward(UpstreamFrame {
            body:
                UpstreamBody::Write(..)
                | UpstreamBody::SharedWrite(..)
                | UpstreamBody::ReservedWrite(..)
                | UpstreamBody::FreeWrite(..)
                | UpstreamBody::Ack(_)
                | UpstreamBody::Unsubscribe,
            ..
        })) => Ok(frame),
        _ => codec::decode(&Vec::from(&start[..start.len() - input.len()])),
    };
    frame.map_err(|_| CloseReason::Malformed)
}
