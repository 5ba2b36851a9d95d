//! The event stream of a [`Client`](crate::Client).

use sorrel_sync::{Event, SendReceipt};
use tokio::sync::mpsc::{self, error::TryRecvError};

/// Something that happened to the device. Every event describes committed state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClientEvent {
    /// A send on this client was committed. It precedes the blob's [`Event::Sent`]. For a
    /// repeated key, `receipt.state` is at least the state of the blob's earlier events.
    Accepted {
        /// The idempotency key.
        key: Option<String>,
        /// What the send returned.
        receipt: SendReceipt,
    },
    /// The device's state changed, in this process or in another one on the same directory.
    Device(Event),
}

/// Why an [`EventStream`] ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum EventStreamError {
    /// The reader fell behind by the stream's capacity. No data is lost: subscribe again, and read
    /// the inbox and the status.
    #[error("the event stream overflowed")]
    Overflowed,
    /// The client was closed.
    #[error("the client is closed")]
    Closed,
}

/// Events in commit order. A slow reader never stalls the device: at its capacity the stream ends
/// with [`EventStreamError::Overflowed`], so no event is ever skipped silently.
#[derive(Debug)]
pub struct EventStream {
    receiver: mpsc::Receiver<Result<ClientEvent, EventStreamError>>,
}

impl EventStream {
    /// Waits for the next event. Cancel-safe.
    pub async fn receive_event(&mut self) -> Result<ClientEvent, EventStreamError> {
        let item = self.receiver.recv().await;
        item.unwrap_or(Err(EventStreamError::Closed))
    }

    /// Returns the next event if one is queued.
    pub fn poll_event(&mut self) -> Result<Option<ClientEvent>, EventStreamError> {
        match self.receiver.try_recv() {
            Ok(item) => item.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(EventStreamError::Closed),
        }
    }
}

/// The sending half of an [`EventStream`].
pub(crate) struct Subscriber {
    sender: mpsc::Sender<Result<ClientEvent, EventStreamError>>,
    is_inbox_event_last: bool,
}

impl Subscriber {
    pub(crate) fn new(capacity: usize) -> (Self, EventStream) {
        // The extra slot is for the overflow marker. Slots are allocated only when they are used.
        let slot_count = capacity.clamp(1, tokio::sync::Semaphore::MAX_PERMITS - 1) + 1;
        let (sender, receiver) = mpsc::channel(slot_count);
        let subscriber = Self {
            sender,
            is_inbox_event_last: false,
        };
        (subscriber, EventStream { receiver })
    }

    /// Queues `event`. Returns false if the stream has ended.
    pub(crate) fn publish_event(&mut self, event: &ClientEvent) -> bool {
        let is_inbox_event = *event == ClientEvent::Device(Event::InboxAdvanced);
        let has_unread_events = self.sender.capacity() < self.sender.max_capacity();
        // The unread `InboxAdvanced` covers the new entries too: they are already committed.
        if is_inbox_event && self.is_inbox_event_last && has_unread_events {
            return true;
        }
        self.is_inbox_event_last = is_inbox_event;
        if self.sender.capacity() == 1 {
            let _ = self.sender.try_send(Err(EventStreamError::Overflowed));
            return false;
        }
        self.sender.try_send(Ok(event.clone())).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INBOX_ADVANCED: ClientEvent = ClientEvent::Device(Event::InboxAdvanced);

    #[test]
    fn ends_with_overflow_after_queued_events() {
        let (mut subscriber, mut stream) = Subscriber::new(2);
        let events = [1, 2, 3].map(|members| ClientEvent::Device(Event::Synced { members }));

        let results = (events.each_ref()).map(|event| subscriber.publish_event(event));

        assert_eq!(results, [true, true, false]);
        assert_eq!(stream.poll_event(), Ok(Some(events[0].clone())));
        assert_eq!(stream.poll_event(), Ok(Some(events[1].clone())));
        assert_eq!(stream.poll_event(), Err(EventStreamError::Overflowed));
    }

    #[test]
    fn coalesces_only_unread_inbox_events() {
        let (mut subscriber, mut stream) = Subscriber::new(2);
        for _ in 0..2 {
            assert!((0..5).all(|_| subscriber.publish_event(&INBOX_ADVANCED)));
            assert_eq!(stream.poll_event(), Ok(Some(INBOX_ADVANCED)));
            assert_eq!(stream.poll_event(), Ok(None));
        }
    }
}
