//! Charges each request to the [budget](crate::budget) of its connection before it is forwarded.

use std::time::Instant;

use sorrel_wire::budget::BudgetClass;
use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Failure, GatewayFrame, UpstreamBody};

use super::Router;
use super::connections::Origin;
use crate::budget::compute_refusal_pause;

impl Router {
    /// Starts a write or a subscription, if its budget covers it.
    pub(super) fn start_request(&mut self, origin: Origin, body: UpstreamBody, now: Instant) {
        if !self.charge_frame(origin, &body, now) {
            return;
        }
        match body {
            UpstreamBody::Write(channel, sealed) => {
                self.start_write(origin, channel, (sealed, None), BudgetClass::Data, now);
            }
            UpstreamBody::SharedWrite(channel, sealed, shared) => {
                let payload = (sealed, Some(shared));
                self.start_write(origin, channel, payload, BudgetClass::Data, now);
            }
            UpstreamBody::ReservedWrite(channel, sealed) => {
                self.start_write(origin, channel, (sealed, None), BudgetClass::Reserved, now);
            }
            UpstreamBody::FreeWrite(channel, sealed) => {
                self.start_write(origin, channel, (sealed, None), BudgetClass::Free, now);
            }
            UpstreamBody::Subscribe(channel, sealed) => {
                self.start_subscription(origin, channel, sealed, false, now);
            }
            UpstreamBody::ReservedSubscribe(channel, sealed) => {
                self.start_subscription(origin, channel, sealed, true, now);
            }
            UpstreamBody::Ack(_) | UpstreamBody::Unsubscribe => {}
        }
    }

    /// Returns whether the frame is admitted, and answers it otherwise.
    pub(super) fn charge_frame(
        &mut self,
        origin: Origin,
        body: &UpstreamBody,
        now: Instant,
    ) -> bool {
        let connection = self.connections.get_mut(origin.connection_id);
        let result = connection
            .budget
            .charge_frame(body, self.credit_policy.is_some(), now);
        match result {
            Ok(pause) if pause.is_zero() => {}
            Ok(pause) => {
                connection.paused_until = connection.paused_until.max(now + pause);
                self.metrics.paused_requests.inc();
            }
            // The relay is healthy, so neither admission control nor the failure alerts count it.
            Err(failure) => {
                connection.paused_until =
                    connection.paused_until.max(now) + compute_refusal_pause(body);
                self.metrics.refused_requests.increment(match failure {
                    Failure::Overloaded { .. } => "peak_rate",
                    _ => failure.get_name(),
                });
                let (tag, body) = (origin.device_tag, DownstreamBody::Failure(failure));
                let frame = GatewayFrame::Forward(DownstreamFrame { tag, body });
                self.connections
                    .send_frame(origin.connection_id, &frame, now);
            }
        }
        result.is_ok()
    }
}
