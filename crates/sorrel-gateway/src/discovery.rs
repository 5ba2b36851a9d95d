//! Follows the cluster's node list and its revoked tokens by asking one node at a time, and reports the
//! gateway's settings and load with each query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::{IteratorRandom, SliceRandom};
use sorrel_net::link::{LinkConnector, LinkReader, LinkSender, PeerTrust};
use sorrel_net::{AccessToken, RELEASE_VERSION, Role};
use sorrel_wire::codec;
use sorrel_wire::discovery::{GatewayQuery, GatewayReport, NodeListAnswer, NodeListQuery};
use sorrel_wire::frame::NodeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::config::{GatewayConfig, NodeAddress};
use crate::fallback_pod::{FallbackChange, FallbackPod};
use crate::metrics::Metrics;
use crate::shedding::Shedder;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// Devices wait for the first answer, so the interval starts at this value, and doubles.
const FIRST_QUERY_INTERVAL: Duration = Duration::from_millis(20);

/// For the same reason, this many nodes are dialed at once until then.
const FIRST_DIAL_COUNT: usize = 4;

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The gateway then asks another node, because this one may be cut off from its peers.
const QUERIES_PER_LINK: u32 = 5;

const MAX_DIALS_PER_ROUND: usize = 16;
const MAX_UNLISTED_DIAL_COUNT: usize = 4;

/// An older map counts once no node has had the known one for this long: the disks were erased.
const VERSION_TIMEOUT: Duration = Duration::from_secs(10);

/// A removal that no node reports for this long is forgotten: the cluster may be rebuilt from a backup.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(300);

const SEND_QUEUE_BYTES: usize = 1 << 10;

pub(crate) struct Discovery {
    connector: LinkConnector,
    config: watch::Sender<Arc<GatewayConfig>>,
    metrics: Arc<Metrics>,
    query_interval: Duration,
    process_nonce: u32,
    shedder: Shedder,
    fallback_pod: FallbackPod,
    /// An idle link.
    link: Option<NodeLink>,
    /// Every node that was configured or listed. The list in use may come from a removed node with an
    /// old map, and then only these lead back to the cluster.
    known_nodes: BTreeSet<(NodeId, String)>,
    /// Dials of known nodes that are not listed. Most are gone, so no query waits for them.
    unlisted_dials: JoinSet<Option<NodeLink>>,
    /// The newest map version, when a node last had it, and that node.
    newest: Option<(u64, Instant, NodeId)>,
    /// When each removed node was last reported. Its map may have the higher version of another history.
    removed_nodes: BTreeMap<NodeId, Instant>,
    /// The last answer of a node that is not in `removed_nodes`.
    member_answered_at: Instant,
}

struct NodeLink {
    node_id: NodeId,
    reader: LinkReader,
    sender: LinkSender,
    remaining_query_count: u32,
}

impl Discovery {
    pub fn new(
        connector: LinkConnector,
        config: watch::Sender<Arc<GatewayConfig>>,
        shedder: Shedder,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            connector,
            config,
            metrics,
            query_interval: FIRST_QUERY_INTERVAL,
            process_nonce: rand::random(),
            shedder,
            fallback_pod: FallbackPod::default(),
            link: None,
            known_nodes: BTreeSet::new(),
            unlisted_dials: JoinSet::new(),
            newest: None,
            removed_nodes: BTreeMap::new(),
            member_answered_at: Instant::now(),
        }
    }

    /// Returns whether any node has answered with a list.
    pub fn has_list(&self) -> bool {
        self.newest.is_some()
    }

    /// Returns the cluster's nodes once they differ from the gateway's. Cancel safe.
    pub async fn wait_for_change(&mut self) -> Vec<NodeAddress> {
        loop {
            sleep(self.query_interval.mul_f64(rand::random_range(0.5..1.0))).await;
            self.query_interval = (self.query_interval * 2).min(QUERY_INTERVAL);
            if let Some(nodes) = self.query_nodes().await.and_then(|answer| answer.nodes) {
                return convert_nodes(nodes);
            }
            self.update_fallback_pod().await;
        }
    }

    async fn update_fallback_pod(&mut self) {
        let failure_count = self.metrics.failed_writes.get() + self.metrics.failed_subscribes.get();
        let has_unserved_shards = self.metrics.unserved_shards.get() != 0;
        let change =
            (self.fallback_pod).poll_change(has_unserved_shards, failure_count, Instant::now());
        let nodes = match change {
            None => return,
            Some(FallbackChange::RemovePod) => Vec::new(),
            Some(FallbackChange::DrawPod) => {
                // Each index selects a pod. The answer has no list if that is the gateway's own.
                let query = NodeListQuery::from_nodes(rand::random(), &self.list_own_nodes());
                let Some(nodes) = self.query_link(query).await.and_then(|answer| answer.nodes)
                else {
                    return;
                };
                self.fallback_pod.record_draw(failure_count, Instant::now());
                convert_nodes(nodes)
            }
        };
        self.config.send_if_modified(|config| {
            let is_changed = config.fallback_nodes != nodes;
            if is_changed {
                tracing::warn!(node_count = nodes.len(), "the fallback nodes changed");
                Arc::make_mut(config).fallback_nodes = nodes;
            }
            is_changed
        });
    }

    /// In ID order.
    fn list_own_nodes(&self) -> Vec<(NodeId, String)> {
        let config = self.config.borrow();
        let mut nodes = Vec::from_iter(
            config
                .nodes
                .iter()
                .map(|node| (node.id, node.address.clone())),
        );
        nodes.sort();
        nodes
    }

    /// Asks the linked node, and then others until one answers. It does not pause between them,
    /// because the list matters most when many of its nodes are gone.
    async fn query_nodes(&mut self) -> Option<NodeListAnswer> {
        let mut nodes = self.list_own_nodes();
        let query = NodeListQuery::from_nodes(self.config.borrow().aperture.gateway_index, &nodes);
        self.known_nodes.extend(nodes.iter().cloned());
        while let Some(result) = self.unlisted_dials.try_join_next() {
            if let Ok(Some(link)) = result
                && (self.link.is_none() || !self.is_removed(link.node_id))
            {
                self.link = Some(link);
            }
        }
        if nodes.iter().any(|(node_id, _)| self.is_removed(*node_id)) {
            self.dial_unlisted_nodes(&nodes);
        }
        if let Some(answer) = self.query_link(query).await {
            return Some(answer);
        }
        nodes.retain(|(node_id, _)| !self.is_ignored(*node_id));
        nodes.shuffle(&mut rand::rng());
        let dial_count = if self.has_checked_tokens() {
            1
        } else {
            FIRST_DIAL_COUNT
        };
        for batch in nodes.chunks(dial_count).take(MAX_DIALS_PER_ROUND) {
            let Some(link) = self.dial_any_node(batch).await else {
                self.dial_unlisted_nodes(&nodes);
                continue;
            };
            self.link = Some(link);
            if let Some(answer) = self.query_link(query).await {
                return Some(answer);
            }
        }
        None
    }

    async fn dial_any_node(&self, nodes: &[(NodeId, String)]) -> Option<NodeLink> {
        let mut dials = JoinSet::from_iter(nodes.iter().cloned().map(|(node_id, address)| {
            let connector = self.connector.clone();
            async move { dial_node(&connector, node_id, &address, QUERIES_PER_LINK).await }
        }));
        loop {
            if let Ok(Some(link)) = dials.join_next().await? {
                return Some(link);
            }
        }
    }

    fn has_checked_tokens(&self) -> bool {
        self.metrics.unchecked_tokens.get() == 0
    }

    /// A revocation lasts as long as the process.
    fn revoke_tokens(&mut self, digests: &BTreeSet<String>) {
        self.config.send_if_modified(|config| {
            if digests.is_subset(&config.revoked_token_digests) {
                return false;
            }
            let config = Arc::make_mut(config);
            config.revoked_token_digests.extend(digests.iter().cloned());
            if config.list_accepted_tokens() != config.access_tokens {
                tracing::error!(
                    "access_tokens has a revoked token, which is refused; copy config.toml from the current operator directory, and reload"
                );
            }
            true
        });
        self.metrics.unchecked_tokens.set(0);
        self.query_interval = QUERY_INTERVAL;
    }

    fn dial_unlisted_nodes(&mut self, listed_nodes: &[(NodeId, String)]) {
        if !self.unlisted_dials.is_empty() {
            return;
        }
        let unlisted = (self.known_nodes.iter())
            .filter(|node| !listed_nodes.contains(node) && !self.is_ignored(node.0));
        for (node_id, address) in unlisted
            .cloned()
            .sample(&mut rand::rng(), MAX_UNLISTED_DIAL_COUNT)
        {
            let connector = self.connector.clone();
            (self.unlisted_dials)
                .spawn(async move { dial_node(&connector, node_id, &address, 1).await });
        }
    }

    fn is_removed(&self, node_id: NodeId) -> bool {
        (self.removed_nodes.get(&node_id)).is_some_and(|time| time.elapsed() < REMOVAL_TIMEOUT)
    }

    /// A removed node is asked only while no other answers: a cluster from a backup may use its ID again.
    fn is_ignored(&self, node_id: NodeId) -> bool {
        self.is_removed(node_id) && self.member_answered_at.elapsed() < VERSION_TIMEOUT
    }

    /// Closes the link unless its answer is current.
    async fn query_link(&mut self, node_list: NodeListQuery) -> Option<NodeListAnswer> {
        let mut link = self
            .link
            .take()
            .filter(|link| !self.is_ignored(link.node_id))?;
        let node_count = self.config.borrow().nodes.len();
        let query = GatewayQuery {
            node_list,
            report: self.build_report(),
            load: self.shedder.sample_load(node_count, Instant::now()),
        };
        let answer = link.call_node(&query).await?;
        // A removed node gets no further revocations.
        if let Some(digests) = &answer.revoked_token_digests
            && !answer.removed_node_ids.contains(&link.node_id)
        {
            self.revoke_tokens(digests);
        }
        let removed_ids = answer.removed_node_ids.iter();
        (self.removed_nodes).extend(removed_ids.map(|id| (*id, Instant::now())));
        if !self.is_removed(link.node_id) {
            self.member_answered_at = Instant::now();
        }
        let is_current = self.accept_version(link.node_id, &answer);
        if is_current {
            self.shedder
                .apply_mean(answer.mean_connection_count, answer.has_silent_gateway);
        }
        link.remaining_query_count -= 1;
        if is_current && link.remaining_query_count > 0 && self.has_checked_tokens() {
            self.link = Some(link);
        }
        is_current.then_some(answer)
    }

    fn build_report(&self) -> GatewayReport {
        let config = self.config.borrow();
        let tokens = config.access_tokens.iter();
        GatewayReport {
            gateway_id: config.gateway_id.unwrap_or(config.aperture.gateway_index),
            process_nonce: self.process_nonce,
            version: RELEASE_VERSION.to_owned(),
            key_epoch: config.relay_key.get_key_epoch(),
            token_digests: tokens.map(AccessToken::compute_digest).collect(),
            trust_anchors: Vec::from_iter(
                self.connector
                    .get_trust_anchors()
                    .iter()
                    .map(ToString::to_string),
            ),
            notifier_trust_anchors: match self.connector.find_peer_trust(Role::Notifier) {
                Some(PeerTrust::Anchors(anchors)) => {
                    anchors.iter().map(ToString::to_string).collect()
                }
                _ => Vec::new(),
            },
        }
    }

    fn accept_version(&mut self, node_id: NodeId, answer: &NodeListAnswer) -> bool {
        let version = answer.map_version.filter(|version| {
            (self.newest).is_none_or(|(newest_version, seen_at, source_id)| {
                *version >= newest_version
                    || seen_at.elapsed() > VERSION_TIMEOUT
                    || (self.is_removed(source_id) && !self.is_removed(node_id))
            })
        });
        self.newest = version
            .map(|version| (version, Instant::now(), node_id))
            .or(self.newest);
        version.is_some()
    }
}

impl NodeLink {
    async fn call_node(&mut self, query: &GatewayQuery) -> Option<NodeListAnswer> {
        self.sender.send_frame(query).await.ok()?;
        let message = timeout(QUERY_TIMEOUT, self.reader.read_message())
            .await
            .ok()?;
        codec::decode(&message.ok()?).ok()
    }
}

fn convert_nodes(nodes: Vec<(NodeId, String)>) -> Vec<NodeAddress> {
    (nodes
        .into_iter()
        .map(|(id, address)| NodeAddress { id, address }))
    .collect()
}

async fn dial_node(
    connector: &LinkConnector,
    node_id: NodeId,
    address: &str,
    query_count: u32,
) -> Option<NodeLink> {
    let dial = connector.connect_control(address, node_id);
    let link = timeout(QUERY_TIMEOUT, dial).await.ok()?.ok()?;
    let (reader, sender) = link.split(SEND_QUEUE_BYTES);
    Some(NodeLink {
        node_id,
        reader,
        sender,
        remaining_query_count: query_count,
    })
}
