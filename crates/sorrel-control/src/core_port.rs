//! The queues between the control plane and the thread that drives the replication core.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::SystemTime;

use tokio::sync::{Mutex, mpsc, oneshot, watch};

use crate::added_nodes::AddedNodes;
use sorrel_relay::map::{ClusterMap, MapChange, MapVersion, Topology};
use sorrel_relay::{NodeStatus, RateOverrides};

/// When it is full, the control plane waits.
const REQUEST_QUEUE_CAPACITY: usize = 64;

/// When it is full, proposals are dropped. The core repeats them every second.
const PROPOSAL_QUEUE_CAPACITY: usize = 1024;

/// What the control plane asks of the core. Requests are handled in order.
pub enum CoreRequest {
    /// A committed map.
    InstallMap(Arc<ClusterMap>),
    /// Asks for the status and the map.
    QueryStatus(oneshot::Sender<(NodeStatus, Arc<ClusterMap>)>),
    /// An operator states that the node's disk was not restored.
    DeclareNotRestored,
    /// An operator has changed the rates.
    SetRates(RateOverrides),
}

/// The driver's end. None of its methods waits for the control plane.
pub struct CorePort {
    pub(crate) added_nodes: Option<Arc<AddedNodes>>,
    requests: mpsc::Receiver<CoreRequest>,
    proposals: mpsc::Sender<MapChange>,
    map: watch::Sender<PublishedMap>,
    published_map: Arc<ClusterMap>,
}

/// The control plane's end.
#[derive(Clone)]
pub struct CoreHandle {
    requests: mpsc::Sender<CoreRequest>,
    proposals: Arc<Mutex<mpsc::Receiver<MapChange>>>,
    map: watch::Receiver<PublishedMap>,
}

struct PublishedMap {
    map: Arc<ClusterMap>,
    /// Computed when a gateway first asks.
    topology: OnceLock<Arc<Topology>>,
    received_at: Option<SystemTime>,
}

impl PublishedMap {
    fn new(map: &Arc<ClusterMap>, received_at: Option<SystemTime>) -> Self {
        Self {
            map: Arc::clone(map),
            topology: OnceLock::new(),
            received_at,
        }
    }
}

/// Returns both ends for a core that starts with `map`.
pub fn connect_core(map: &Arc<ClusterMap>) -> (CoreHandle, CorePort) {
    let (request_sender, requests) = mpsc::channel(REQUEST_QUEUE_CAPACITY);
    let (proposals, proposal_receiver) = mpsc::channel(PROPOSAL_QUEUE_CAPACITY);
    let (map_sender, map_receiver) = watch::channel(PublishedMap::new(map, None));
    let handle = CoreHandle {
        requests: request_sender,
        proposals: Arc::new(Mutex::new(proposal_receiver)),
        map: map_receiver,
    };
    let port = CorePort {
        added_nodes: None,
        requests,
        proposals,
        map: map_sender,
        published_map: Arc::clone(map),
    };
    (handle, port)
}

impl CorePort {
    /// Returns a queued request without waiting. `context` is woken when another one is queued.
    pub fn poll_request(&mut self, context: &mut Context<'_>) -> Option<CoreRequest> {
        let Poll::Ready(Some(request)) = self.requests.poll_recv(context) else {
            return None;
        };
        context.waker().wake_by_ref();
        Some(request)
    }

    /// Makes waiting and later requests fail.
    pub fn close(&mut self) {
        self.requests.close();
        while self.requests.try_recv().is_ok() {}
    }

    /// Drops `change` if the queue is full.
    pub fn propose_change(&self, change: MapChange) {
        let _ = self.proposals.try_send(change);
    }

    /// Carries out [`Action::RecordService`](sorrel_relay::Action::RecordService). It blocks on the state
    /// directory unless an earlier process has left the record.
    pub fn record_service(&self, map: &ClusterMap) {
        let added_nodes = self.added_nodes.as_ref();
        (added_nodes.expect("the port is attached")).record_service(map);
    }

    /// Costs a pointer comparison if `map` is unchanged.
    pub fn publish_map(&mut self, map: &Arc<ClusterMap>) {
        if !Arc::ptr_eq(&self.published_map, map) {
            self.published_map = Arc::clone(map);
            (self.map).send_replace(PublishedMap::new(map, Some(SystemTime::now())));
        }
    }
}

impl CoreHandle {
    /// Returns the newest map that the core has, from any source.
    pub(crate) fn get_map(&self) -> Arc<ClusterMap> {
        Arc::clone(&self.map.borrow().map)
    }

    /// Returns once the map has changed since the last call.
    pub(crate) async fn wait_for_map_change(&mut self) {
        if self.map.changed().await.is_err() {
            std::future::pending().await
        }
    }

    pub(crate) fn get_map_and_topology(&self) -> (Arc<ClusterMap>, Arc<Topology>) {
        let PublishedMap { map, topology, .. } = &*self.map.borrow();
        let topology = topology.get_or_init(|| Arc::new(Topology::new(map)));
        (Arc::clone(map), Arc::clone(topology))
    }

    /// Returns when the core received its map, if that has `version`.
    pub(crate) fn find_arrival_time(&self, version: MapVersion) -> Option<SystemTime> {
        let published = self.map.borrow();
        (published.received_at).filter(|_| published.map.get_version() == version)
    }

    /// Hands a committed map to the core.
    pub async fn install_map(&self, map: Arc<ClusterMap>) {
        // It fails only if the node has stopped.
        let _ = self.requests.send(CoreRequest::InstallMap(map)).await;
    }

    pub(crate) async fn set_rates(&self, overrides: RateOverrides) {
        // It fails only if the node has stopped.
        let _ = self.requests.send(CoreRequest::SetRates(overrides)).await;
    }

    pub(crate) async fn declare_not_restored(&self) {
        // It fails only if the node has stopped.
        let _ = self.requests.send(CoreRequest::DeclareNotRestored).await;
    }

    /// Returns `None` if the node has stopped.
    pub(crate) async fn query_status(&self) -> Option<(NodeStatus, Arc<ClusterMap>)> {
        let (reply, answer) = oneshot::channel();
        let request = CoreRequest::QueryStatus(reply);
        self.requests.send(request).await.ok()?;
        answer.await.ok()
    }

    /// Waits for proposals and returns all that are queued, or none if the node has stopped.
    pub(crate) async fn receive_proposals(&self) -> Vec<MapChange> {
        let mut changes = Vec::new();
        let mut proposals = self.proposals.lock().await;
        (proposals.recv_many(&mut changes, PROPOSAL_QUEUE_CAPACITY)).await;
        changes
    }
}
