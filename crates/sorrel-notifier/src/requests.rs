//! Answers the requests of devices.

use std::sync::Arc;
use std::time::SystemTime;

use sorrel_wire::notifier::{
    NotifierChannel, NotifierOperation, NotifierOutcome, NotifierRequest, NotifierResponse,
    PushEndpoint, PushRejection, TicketId,
};

use crate::metrics::Metrics;
use crate::push::PushServices;
use crate::revocations::Revocations;
use crate::scheduler::Admission;
use crate::secrets::Keys;
use crate::tickets::{Day, RENEW_AFTER, Ticket};

pub(crate) struct RequestHandler {
    pub keys: Keys,
    pub revocations: Revocations,
    pub services: PushServices,
    pub metrics: Arc<Metrics>,
}

pub(crate) enum Reply {
    Ready(NotifierResponse),
    /// It needs [`RequestHandler::revoke_ticket`], which blocks.
    Revocation(Box<NotifierChannel>, TicketId),
}

/// The `result` label, and the answer unless the notifier is unavailable.
type Answer = (&'static str, Option<NotifierOutcome>);

impl RequestHandler {
    pub fn handle_request(&self, request: NotifierRequest) -> Reply {
        let NotifierRequest::Sealed(header, sealed) = request else {
            return Reply::Ready(NotifierResponse::Key(self.keys.signed_key));
        };
        let opened = (self.keys.private_keys.iter())
            .find_map(|key| NotifierChannel::open_request(key, header, sealed.clone()).ok());
        let Some((channel, operation)) = opened else {
            self.metrics.count_request("malformed");
            return Reply::Ready(NotifierResponse::Malformed);
        };
        let result = match operation {
            NotifierOperation::Revoke(id) => return Reply::Revocation(Box::new(channel), id),
            NotifierOperation::Register {
                endpoint,
                ticket_id,
            } => self.issue_ticket(endpoint, ticket_id),
            NotifierOperation::Wake(ciphertext) => self.request_push(&ciphertext),
        };
        let answer = result.unwrap_or_else(|reason| {
            let label = match reason {
                PushRejection::InvalidTicket => "invalid_ticket",
                PushRejection::InvalidEndpoint => "invalid_endpoint",
                PushRejection::NotAllowed | PushRejection::NoNotifier => "not_allowed",
            };
            (label, Some(NotifierOutcome::Rejected(reason)))
        });
        Reply::Ready(self.seal_answer(&channel, answer))
    }

    /// Blocks until the revocation is durable.
    pub fn revoke_ticket(&self, channel: &NotifierChannel, id: TicketId) -> NotifierResponse {
        let answer = match self.revocations.revoke(id, get_today()) {
            Ok(()) => ("revoked", Some(NotifierOutcome::Accepted)),
            Err(error) => {
                tracing::error!(%error, "cannot store a revocation");
                ("unavailable", None)
            }
        };
        (self.metrics.revocations).set(self.revocations.count_ids() as i64);
        self.seal_answer(channel, answer)
    }

    fn issue_ticket(&self, endpoint: PushEndpoint, id: TicketId) -> Result<Answer, PushRejection> {
        if !endpoint.is_within_limits() {
            return Err(PushRejection::InvalidEndpoint);
        }
        self.services.admit_endpoint(endpoint.clone())?;
        let expiry = get_today().get_ticket_expiry();
        let ticket = Ticket {
            id,
            expiry,
            endpoint,
        };
        let outcome = NotifierOutcome::Registered {
            ciphertext: self.keys.ticket_keys[0].seal_ticket(&ticket),
            renew_after: RENEW_AFTER,
        };
        Ok(("registered", Some(outcome)))
    }

    fn request_push(&self, ciphertext: &[u8]) -> Result<Answer, PushRejection> {
        let ticket = (self.keys.ticket_keys.iter())
            .find_map(|key| key.open_ticket(ciphertext, get_today()))
            .filter(|ticket| !self.revocations.contains(ticket.id))
            .ok_or(PushRejection::InvalidTicket)?;
        match self.services.request_push(ticket.endpoint)? {
            Admission::Queued => Ok(("queued", Some(NotifierOutcome::Accepted))),
            Admission::Coalesced => Ok(("coalesced", Some(NotifierOutcome::Accepted))),
            Admission::Full => Ok(("unavailable", None)),
            // A sender deletes a ticket that is invalid, and this state ends.
            Admission::Gone => Err(PushRejection::InvalidEndpoint),
        }
    }

    fn seal_answer(&self, channel: &NotifierChannel, (label, outcome): Answer) -> NotifierResponse {
        self.metrics.count_request(label);
        outcome.map_or(NotifierResponse::Unavailable, |outcome| {
            channel.seal_response(&outcome, &mut rand::rng())
        })
    }
}

pub(crate) fn get_today() -> Day {
    Day::from_time(SystemTime::now())
}
