//! One request to the notifier. It ends with its connection.

use sorrel_wire::frame::Tag;
use sorrel_wire::notifier::{
    NotifierChannel, NotifierOperation, NotifierOutcome, NotifierRequest, NotifierResponse,
    PushRejection, SignedNotifierKey,
};
use sorrel_wire::relay_key::RelayPublicKey;

use crate::transport::context::Context;

pub(super) struct Call {
    tag: Tag,
    /// `None` for a request for the notifier's key.
    channel: Option<NotifierChannel>,
}

pub(super) enum CallResult {
    Key(SignedNotifierKey),
    Answered(NotifierOutcome),
    /// The notifier or the connection is down.
    Failed,
}

impl Call {
    /// Returns `None` if `notifier_key` is no usable key.
    pub fn start(
        notifier_key: &RelayPublicKey,
        operation: &NotifierOperation,
        context: &mut Context,
    ) -> Option<Self> {
        let (channel, request) = seal_operation(notifier_key, operation, context)?;
        context.counters.wake_requests +=
            u64::from(matches!(operation, NotifierOperation::Wake(_)));
        Some(Self {
            tag: context.session.call_notifier(request),
            channel: Some(channel),
        })
    }

    pub fn request_key(context: &mut Context) -> Self {
        Self {
            tag: context.session.call_notifier(NotifierRequest::GetKey),
            channel: None,
        }
    }

    /// Returns the result, once there is one.
    pub fn poll(&self, context: &mut Context) -> Option<CallResult> {
        let reject = |reason| CallResult::Answered(NotifierOutcome::Rejected(reason));
        let response = context.session.take_notifier_response(self.tag)?;
        Some(match (response, &self.channel) {
            (NotifierResponse::Key(key), None) => CallResult::Key(key),
            (NotifierResponse::Sealed(sealed), Some(channel)) => channel
                .open_response(sealed)
                .map_or(CallResult::Failed, CallResult::Answered),
            (NotifierResponse::Malformed, _) => reject(PushRejection::InvalidTicket),
            (NotifierResponse::NotConfigured, _) => reject(PushRejection::NoNotifier),
            _ => CallResult::Failed,
        })
    }
}

impl CallResult {
    pub fn is_accepted(&self) -> bool {
        matches!(self, Self::Answered(NotifierOutcome::Accepted))
    }

    pub fn is_ticket_invalid(&self) -> bool {
        let invalid = NotifierOutcome::Rejected(PushRejection::InvalidTicket);
        matches!(self, Self::Answered(outcome) if *outcome == invalid)
    }

    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Answered(_))
    }
}

pub(super) fn seal_operation(
    notifier_key: &RelayPublicKey,
    operation: &NotifierOperation,
    context: &mut Context,
) -> Option<(NotifierChannel, NotifierRequest)> {
    NotifierChannel::seal_request(notifier_key, operation, &mut context.rng).ok()
}
