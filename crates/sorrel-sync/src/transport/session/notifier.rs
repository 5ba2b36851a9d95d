//! The connection's requests to the notifier, and its will.

use sorrel_wire::frame::{DeviceFrame, Tag};
use sorrel_wire::notifier::{MAX_OPEN_NOTIFIER_REQUESTS, NotifierRequest, NotifierResponse};

use super::Session;

impl Session {
    /// The nodes' overload does not concern the notifier.
    pub fn can_call_notifier(&self) -> bool {
        self.is_connected_and(|connection| {
            connection.has_relay_key && connection.notifier_tags.len() < MAX_OPEN_NOTIFIER_REQUESTS
        })
    }

    pub fn call_notifier(&mut self, request: NotifierRequest) -> Tag {
        let tag = self.allocate_tag();
        if let Some(connection) = &mut self.connection {
            connection.notifier_tags.insert(tag);
            connection.send_frame(&DeviceFrame::Notifier(tag, request));
        }
        tag
    }

    /// Returns `None` while the request is open. One whose response is lost counts as `Unavailable`.
    pub fn take_notifier_response(&mut self, tag: Tag) -> Option<NotifierResponse> {
        let is_open = self.is_connected_and(|connection| connection.notifier_tags.contains(&tag));
        let response = self.notifier_responses.remove(&tag);
        response.or((!is_open).then_some(NotifierResponse::Unavailable))
    }

    pub fn has_will(&self) -> bool {
        self.is_connected_and(|connection| connection.has_will)
    }

    pub fn set_will(&mut self, request: Option<NotifierRequest>) {
        if let Some(connection) = &mut self.connection {
            connection.has_will = request.is_some();
            connection.send_frame(&DeviceFrame::SetWill(request));
        }
    }
}
