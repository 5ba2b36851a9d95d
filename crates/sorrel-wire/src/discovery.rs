//! How a gateway learns the relay nodes and reports its settings to them: one query and one answer
//! at a time, on a control link.
//!
//! The answer says nothing about shards, so a gateway still cannot tell where a write goes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec;
use crate::frame::NodeId;
use crate::keys::derive_bytes;

/// From a gateway to a node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayQuery {
    /// What the gateway asks.
    pub node_list: NodeListQuery,
    /// What the node passes on to an operator.
    pub report: GatewayReport,
    /// What the node compares with other gateways.
    pub load: GatewayLoad,
}

/// A gateway's share of the devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayLoad {
    /// Its open device connections.
    pub connection_count: u32,
    /// The time since its process started.
    pub uptime_s: u32,
    /// The oldest load of another gateway that the answer may be based on.
    pub max_age_s: u32,
}

/// The settings that a gateway process has loaded. None depends on a device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// The number of its directory, `gateway-N`.
    pub gateway_id: u32,
    /// Random. It separates processes that were started from copies of one directory.
    pub process_nonce: u32,
    /// The release that it runs.
    pub version: String,
    /// The generation of the relay key that it announces.
    pub key_epoch: u32,
    /// The digests of the access tokens in its file, oldest first.
    pub token_digests: Vec<String>,
    /// The CAs that it trusts and presents, newest first, as relay URLs name them.
    pub trust_anchors: Vec<String>,
    /// Those that the notifier presented in its last handshake with the gateway, if any succeeded.
    pub notifier_trust_anchors: Vec<String>,
}

/// Asks for the nodes that a gateway links to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeListQuery {
    /// Selects the pod that the gateway links to.
    pub gateway_index: u32,
    /// The digest of the list that the gateway has.
    known_digest: [u8; 16],
}

/// Answers a [`NodeListQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeListAnswer {
    /// The version of the node's cluster map, or `None` if it has only its configuration.
    pub map_version: Option<u64>,
    /// The nodes of the gateway's pod that hold shards, with their addresses and in ID order, unless
    /// the gateway has them.
    pub nodes: Option<Vec<(NodeId, String)>>,
    /// The mean of the gateways' connections, while one that has started recently is below it.
    pub mean_connection_count: Option<u32>,
    /// A gateway that the node has heard from has sent no load within [`GatewayLoad::max_age_s`].
    pub has_silent_gateway: bool,
    /// The nodes that were removed in any history of the map.
    pub removed_node_ids: BTreeSet<NodeId>,
    /// The access tokens that no gateway may accept, or `None` if the node may have missed a revocation.
    pub revoked_token_digests: Option<BTreeSet<String>>,
}

impl NodeListQuery {
    /// Returns the query of a gateway that has `nodes`, in ID order.
    pub fn from_nodes(gateway_index: u32, nodes: &[(NodeId, String)]) -> Self {
        let known_digest = derive_bytes("node list", &[&codec::encode(nodes)]);
        Self {
            gateway_index,
            known_digest,
        }
    }
}
