//! The queues from the link tasks to the driver, and the share of each in one flush of the node.

use std::sync::Arc;

use bytes::Bytes;
use sorrel_wire::frame::NodeId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::peer_links::LinkEvent;
use sorrel_control::{CorePort, CoreRequest};
use sorrel_relay::{GatewayEvent, GatewayId, GatewayRequest};

/// Peer batches that wait for the node. When it is full, link tasks stop reading their sockets.
const PEER_QUEUE_EVENTS: usize = 256;

/// Peer batches handled between two flushes, whatever their size.
const MAX_PEER_EVENTS_PER_FLUSH: usize = 32;

/// Further batches join them up to this total, so that one flush covers a tick of many small ones.
const MAX_PEER_BYTES_PER_FLUSH: usize = 1 << 20;

/// Gateway requests that wait for the node. When it is full, their link tasks stop reading. The limits
/// count requests, because with hundreds of links a batch has only one or two.
const GATEWAY_QUEUE_REQUESTS: usize = 4096;

/// No further gateway batch is taken between two flushes after this many requests.
const MAX_GATEWAY_REQUESTS_PER_FLUSH: usize = 2048;

/// The same while peer batches wait. Each request causes several messages on peer links, so under
/// overload gateways must wait, or replicas would fall behind on writes that were already accepted.
/// It must still cover the normal load while repair saturates the thread.
const MAX_GATEWAY_REQUESTS_PER_BUSY_FLUSH: usize = 256;

/// What link tasks hand to the driver.
pub enum Event {
    /// The queue is unbounded here because the node limits its writes and pushes per link.
    GatewayOpened(GatewayId, mpsc::UnboundedSender<Vec<GatewayEvent>>),
    /// The permit is their share of [`GATEWAY_QUEUE_REQUESTS`].
    GatewayRequests(GatewayId, Vec<GatewayRequest>, OwnedSemaphorePermit),
    GatewayClosed(GatewayId),
    PeerLink(NodeId, LinkEvent),
    /// Encoded frames. The driver decodes a few at a time, while they stay in the CPU's cache.
    PeerMessages(NodeId, Bytes),
    Control(CoreRequest),
}

pub struct Inbox {
    peer_events: mpsc::Receiver<Event>,
    gateway_events: mpsc::Receiver<Event>,
}

#[derive(Clone)]
pub struct InboxSender {
    pub peer_events: mpsc::Sender<Event>,
    pub gateway_events: mpsc::Sender<Event>,
    gateway_queue_room: Arc<Semaphore>,
}

impl Inbox {
    pub fn new() -> (Self, InboxSender) {
        let (peer_sender, peer_events) = mpsc::channel(PEER_QUEUE_EVENTS);
        let (gateway_sender, gateway_events) = mpsc::channel(GATEWAY_QUEUE_REQUESTS);
        let sender = InboxSender {
            peer_events: peer_sender,
            gateway_events: gateway_sender,
            gateway_queue_room: Arc::new(Semaphore::new(GATEWAY_QUEUE_REQUESTS)),
        };
        let inbox = Self {
            peer_events,
            gateway_events,
        };
        (inbox, sender)
    }

    fn is_empty(&self) -> bool {
        self.peer_events.is_empty() && self.gateway_events.is_empty()
    }

    /// Waits for the first events of a flush, preferably of peers. Cancel safe.
    pub async fn start_batch(&mut self, control: &mut CorePort, events: &mut Vec<Event>) {
        tokio::select! {
            biased;
            _ = self.peer_events.recv_many(events, MAX_PEER_EVENTS_PER_FLUSH) => {}
            Some(event) = self.gateway_events.recv() => events.push(event),
            Some(request) = control.receive_request() => events.push(Event::Control(request)),
        }
    }

    /// Adds the shares of the control plane and the gateways, so that no queue starves another.
    /// Returns whether events were left for the next flush.
    pub fn fill_batch(&mut self, control: &mut CorePort, events: &mut Vec<Event>) -> bool {
        let mut peer_bytes: usize = events.iter().map(Event::count_peer_bytes).sum();
        while peer_bytes < MAX_PEER_BYTES_PER_FLUSH
            && let Ok(event) = self.peer_events.try_recv()
        {
            peer_bytes += event.count_peer_bytes();
            events.push(event);
        }
        events.extend(control.poll_request().map(Event::Control));
        let mut request_budget =
            match peer_bytes < MAX_PEER_BYTES_PER_FLUSH || self.peer_events.is_empty() {
                true => MAX_GATEWAY_REQUESTS_PER_FLUSH,
                false => MAX_GATEWAY_REQUESTS_PER_BUSY_FLUSH,
            };
        while request_budget > 0
            && let Ok(event) = self.gateway_events.try_recv()
        {
            if let Event::GatewayRequests(_, requests, _) = &event {
                request_budget = request_budget.saturating_sub(requests.len());
            }
            events.push(event);
        }
        (peer_bytes >= MAX_PEER_BYTES_PER_FLUSH || request_budget == 0) && !self.is_empty()
    }
}

impl Event {
    fn count_peer_bytes(&self) -> usize {
        match self {
            Self::PeerMessages(_, frames) => frames.len(),
            _ => 0,
        }
    }
}

impl InboxSender {
    /// Queues `requests` once there is room for them. Returns `None` if the node has stopped.
    pub async fn send_requests(
        &self,
        gateway_id: GatewayId,
        requests: Vec<GatewayRequest>,
    ) -> Option<()> {
        let permit_count = requests.len().min(GATEWAY_QUEUE_REQUESTS) as u32;
        let room = Arc::clone(&self.gateway_queue_room);
        let permit = room.acquire_many_owned(permit_count).await.ok()?;
        let event = Event::GatewayRequests(gateway_id, requests, permit);
        self.gateway_events.send(event).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sorrel_control::connect_core;
    use sorrel_relay::map::ClusterMap;
    use sorrel_relay::{ClusterConfig, MemberConfig};

    /// Fills the gateway queue from links with `batch_size` requests each, beside `peer_count` peer
    /// batches of `peer_bytes` and one control request. Returns how many of each one flush gets.
    async fn count_flush_shares(
        batch_size: usize,
        peer_count: usize,
        peer_bytes: usize,
    ) -> [usize; 3] {
        let member = MemberConfig {
            node_id: NodeId(0),
            address: "node:1".into(),
            zone: String::new(),
        };
        let map = Arc::new(ClusterMap::from_config(&ClusterConfig::new(vec![member])).unwrap());
        let (core, mut control) = connect_core(&map);
        core.install_map(map).await;
        let (mut inbox, sender) = Inbox::new();
        for index in 0..GATEWAY_QUEUE_REQUESTS / batch_size {
            let requests = vec![GatewayRequest::Ping; batch_size];
            let gateway_id = GatewayId(index as u64);
            sender.send_requests(gateway_id, requests).await.unwrap();
        }
        for _ in 0..peer_count {
            let event = Event::PeerMessages(NodeId(1), vec![0; peer_bytes].into());
            sender.peer_events.send(event).await.unwrap();
        }

        let mut events = Vec::new();
        inbox.start_batch(&mut control, &mut events).await;
        inbox.fill_batch(&mut control, &mut events);
        let mut counts = [0; 3];
        for event in events {
            match event {
                Event::GatewayRequests(_, requests, _) => counts[0] += requests.len(),
                Event::PeerMessages(..) => counts[1] += 1,
                _ => counts[2] += 1,
            }
        }
        counts
    }

    /// A node that returns has a full peer queue for as long as it repairs.
    #[tokio::test]
    async fn gateways_get_the_same_share_with_many_small_batches_as_with_few_large_ones() {
        for batch_size in [1, 2, 256] {
            let counts = count_flush_shares(batch_size, PEER_QUEUE_EVENTS, 64 << 10).await;
            assert_eq!(counts[..2], [256, 32]);
            assert_eq!(
                count_flush_shares(batch_size, 1, 64 << 10).await[..2],
                [2048, 1]
            );
        }
    }

    #[tokio::test]
    async fn one_flush_takes_the_small_batches_of_many_peers() {
        assert_eq!(count_flush_shares(2, 100, 4 << 10).await, [2048, 100, 1]);
    }

    #[tokio::test]
    async fn control_plane_is_served_while_link_events_wait() {
        for peer_count in [0, PEER_QUEUE_EVENTS] {
            let [.., control_count] = count_flush_shares(2, peer_count, 64 << 10).await;
            assert_eq!(control_count, 1);
        }
    }
}
