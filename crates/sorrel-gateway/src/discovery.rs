//! Follows the cluster's node list by asking one node at a time, and reports the gateway's settings
//! and load with each query.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::{IteratorRandom, SliceRandom};
use sorrel_net::link::{Link, LinkConnector, LinkReader, LinkSender};
use sorrel_net::{AccessToken, RELEASE_VERSION};
use sorrel_wire::codec;
use sorrel_wire::discovery::{GatewayQuery, GatewayReport, NodeListAnswer, NodeListQuery};
use sorrel_wire::frame::NodeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::config::{GatewayConfig, NodeAddress};
use crate::shedding::Shedder;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// The gateway then asks another node, because this one may be cut off from its peers.
const QUERIES_PER_LINK: u32 = 5;

const MAX_DIALS_PER_ROUND: usize = 16;
const MAX_UNLISTED_DIAL_COUNT: usize = 4;

/// An older map counts once no node has had the known one for this long: the disks were erased.
const VERSION_TIMEOUT: Duration = Duration::from_secs(10);

const SEND_QUEUE_BYTES: usize = 1 << 10;

pub(crate) struct Discovery {
    connector: LinkConnector,
    config: watch::Receiver<Arc<GatewayConfig>>,
    process_nonce: u32,
    shedder: Shedder,
    /// An idle link, and the number of queries that it has left.
    link: Option<(LinkReader, LinkSender, u32)>,
    /// Every node that was configured or listed. The list in use may come from a removed node with an
    /// old map, and then only these lead back to the cluster.
    known_nodes: BTreeSet<(NodeId, String)>,
    /// Dials of known nodes that are not listed. Most are gone, so no query waits for them.
    unlisted_dials: JoinSet<Option<Link>>,
    /// The newest map version, and when a node last had it.
    newest: Option<(u64, Instant)>,
}

impl Discovery {
    pub fn new(
        connector: LinkConnector,
        config: watch::Receiver<Arc<GatewayConfig>>,
        shedder: Shedder,
    ) -> Self {
        Self {
            connector,
            config,
            process_nonce: rand::random(),
            shedder,
            link: None,
            known_nodes: BTreeSet::new(),
            unlisted_dials: JoinSet::new(),
            newest: None,
        }
    }

    /// Returns whether any node has answered with a list.
    pub fn has_list(&self) -> bool {
        self.newest.is_some()
    }

    /// Returns the cluster's nodes once they differ from the gateway's. Cancel safe.
    pub async fn wait_for_change(&mut self) -> Vec<NodeAddress> {
        loop {
            sleep(QUERY_INTERVAL.mul_f64(rand::random_range(0.5..1.0))).await;
            if let Some(nodes) = self.query_nodes().await.and_then(|answer| answer.nodes) {
                let nodes = nodes.into_iter();
                return (nodes.map(|(id, address)| NodeAddress { id, address })).collect();
            }
        }
    }

    /// Asks the linked node, and then others until one answers. It does not pause between them,
    /// because the list matters most when many of its nodes are gone.
    async fn query_nodes(&mut self) -> Option<NodeListAnswer> {
        let config = Arc::clone(&self.config.borrow());
        let nodes = config.nodes.iter();
        let mut nodes: Vec<_> = nodes.map(|node| (node.id, node.address.clone())).collect();
        nodes.sort();
        let query = NodeListQuery::from_nodes(config.aperture.gateway_index, &nodes);
        self.known_nodes.extend(nodes.iter().cloned());
        while let Some(result) = self.unlisted_dials.try_join_next() {
            if let Ok(Some(link)) = result {
                self.set_link(link, 1);
            }
        }
        if let Some(answer) = self.query_link(query).await {
            return Some(answer);
        }
        nodes.shuffle(&mut rand::rng());
        for (node_id, address) in nodes.iter().take(MAX_DIALS_PER_ROUND) {
            let Some(link) = dial_node(&self.connector, *node_id, address).await else {
                self.dial_unlisted_nodes(&nodes);
                continue;
            };
            self.set_link(link, QUERIES_PER_LINK);
            if let Some(answer) = self.query_link(query).await {
                return Some(answer);
            }
        }
        None
    }

    /// Closes the link unless its answer is current.
    fn dial_unlisted_nodes(&mut self, listed_nodes: &[(NodeId, String)]) {
        if !self.unlisted_dials.is_empty() {
            return;
        }
        let unlisted = (self.known_nodes.iter()).filter(|node| !listed_nodes.contains(node));
        for (node_id, address) in unlisted
            .cloned()
            .sample(&mut rand::rng(), MAX_UNLISTED_DIAL_COUNT)
        {
            let connector = self.connector.clone();
            (self.unlisted_dials)
                .spawn(async move { dial_node(&connector, node_id, &address).await });
        }
    }

    fn set_link(&mut self, link: Link, query_count: u32) {
        let (reader, sender) = link.split(SEND_QUEUE_BYTES);
        self.link = Some((reader, sender, query_count));
    }

    async fn query_link(&mut self, node_list: NodeListQuery) -> Option<NodeListAnswer> {
        let (mut reader, sender, query_count) = self.link.take()?;
        let node_count = self.config.borrow().nodes.len();
        let query = GatewayQuery {
            node_list,
            report: self.build_report(),
            load: self.shedder.sample_load(node_count, Instant::now()),
        };
        sender.send_frame(&query).await.ok()?;
        let message = timeout(QUERY_TIMEOUT, reader.read_message()).await.ok()?;
        let answer = codec::decode(&message.ok()?).ok();
        let answer = answer.filter(|answer| self.accept_version(answer))?;
        self.shedder.apply_mean(answer.mean_connection_count);
        self.link = (query_count > 1).then_some((reader, sender, query_count - 1));
        Some(answer)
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
        }
    }

    fn accept_version(&mut self, answer: &NodeListAnswer) -> bool {
        let version = answer.map_version.filter(|version| {
            (self.newest).is_none_or(|(newest_version, seen_at)| {
                *version >= newest_version || seen_at.elapsed() > VERSION_TIMEOUT
            })
        });
        self.newest = version
            .map(|version| (version, Instant::now()))
            .or(self.newest);
        version.is_some()
    }
}

async fn dial_node(connector: &LinkConnector, node_id: NodeId, address: &str) -> Option<Link> {
    let dial = connector.connect_control(address, node_id);
    timeout(QUERY_TIMEOUT, dial).await.ok()?.ok()
}
