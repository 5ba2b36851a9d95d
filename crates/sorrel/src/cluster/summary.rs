//! `cluster.toml`: the processes of a cluster, and its relay URL.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sorrel_control::DirectoryRecord;
use sorrel_net::relay_url::HostPort;
use sorrel_net::{AccessToken, RelayUrl};
use sorrel_relay::MemberConfig;
use sorrel_relay::map::ClusterMap;
use sorrel_wire::frame::NodeId;

use super::ProcessId;
use super::layout::Layout;

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    /// What devices get. Unless `has_public_address`, its addresses are those of `gateways`.
    pub url: RelayUrl,
    #[serde(default)]
    pub has_public_address: bool,
    pub replica_count: usize,
    pub removed_node_ids: Vec<NodeId>,
    #[serde(default)]
    pub removed_gateway_ids: Vec<u32>,
    /// They tell a gateway that has missed a rotation from a directory that has.
    #[serde(default)]
    pub revoked_token_digests: Vec<String>,
    /// The access tokens at the last `rotate-root start`. No later URL may have one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed_token_digests: Vec<String>,
    /// The newest relay key at the last `rotate-root start`. No `rotate-key` may end with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposed_key_epoch: Option<u32>,
    /// The certificates of gateways that 0.4.0 has removed, until `rotate-token verify` revokes them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed_certificate_digests: BTreeSet<String>,
    #[serde(default)]
    pub record: DirectoryRecord,
    /// Where the gateways reach the notifier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notifier_address: Option<HostPort>,
    /// In ID order. The running cluster's map decides; commands start from this list to find it.
    pub nodes: Vec<MemberConfig>,
    /// In ID order. Release 0.1.0 did not write it.
    #[serde(default)]
    pub gateways: Vec<GatewayEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GatewayEntry {
    /// Unique, and never reused.
    pub gateway_id: u32,
    /// Where devices or the load balancer reach it.
    pub address: HostPort,
}

impl Summary {
    /// Returns a cluster without processes. The addresses in `url`, if any, are public ones.
    pub fn new(url: RelayUrl, replica_count: usize) -> Self {
        Self {
            has_public_address: !url.gateways.is_empty(),
            url,
            replica_count,
            removed_node_ids: Vec::new(),
            removed_gateway_ids: Vec::new(),
            revoked_token_digests: Vec::new(),
            exposed_token_digests: Vec::new(),
            exposed_key_epoch: None,
            removed_certificate_digests: BTreeSet::new(),
            record: DirectoryRecord::default(),
            notifier_address: None,
            nodes: Vec::new(),
            gateways: Vec::new(),
        }
    }

    pub fn get_next_node_id(&self) -> NodeId {
        let node_ids = self.nodes.iter().map(|node| &node.node_id);
        let last_id = node_ids.chain(&self.removed_node_ids).max();
        NodeId(last_id.map_or(0, |id| id.0 + 1))
    }

    pub fn get_next_gateway_id(&self) -> u32 {
        let gateway_ids = self.gateways.iter().map(|gateway| &gateway.gateway_id);
        let last_id = gateway_ids.chain(&self.removed_gateway_ids).max();
        last_id.map_or(0, |id| id + 1)
    }

    pub fn remove_nodes(&mut self, node_ids: &BTreeSet<NodeId>) {
        let removed = (self.nodes).extract_if(.., |node| node_ids.contains(&node.node_id));
        (self.removed_node_ids).extend(removed.map(|node| node.node_id));
    }

    pub fn is_token_exposed(&self, token: &AccessToken) -> bool {
        self.exposed_token_digests.contains(&token.compute_digest())
    }

    pub fn has_gateway(&self, gateway_id: u32) -> bool {
        (self.gateways.iter()).any(|gateway| gateway.gateway_id == gateway_id)
    }

    /// Also updates the URL, unless it has a public address.
    pub fn set_gateways(&mut self, gateways: Vec<GatewayEntry>) {
        self.gateways = gateways;
        if !self.has_public_address {
            self.url.gateways = self.list_gateway_addresses();
        }
    }

    /// Only an entry of `map` shows that a node was removed. After disks were erased, the map lacks the
    /// added nodes, and lists the removed founders until it has a control group.
    fn refresh_nodes(&mut self, map: &ClusterMap) {
        let members = map.list_nodes().map(|(node_id, node)| MemberConfig {
            node_id,
            address: node.address.clone(),
            zone: node.zone.clone(),
        });
        let has_group = map.find_group().is_some();
        let members =
            members.filter(|node| has_group || !self.removed_node_ids.contains(&node.node_id));
        let members = Vec::from_iter(members);
        let previous_next_id = self.get_next_node_id();
        self.nodes
            .retain(|node| map.find_node(node.node_id).is_none());
        self.nodes.extend(members);
        self.nodes.sort_by_key(|node| node.node_id);
        let next_id = self.get_next_node_id().max(previous_next_id);
        let used_ids = (0..).map(NodeId);
        let used_ids = used_ids.take_while(|id| *id < next_id || map.find_node(*id).is_some());
        let is_removed = |id: &NodeId| self.nodes.iter().all(|node| node.node_id != *id);
        self.removed_node_ids = used_ids.filter(is_removed).collect();
    }

    fn list_gateway_addresses(&self) -> Vec<HostPort> {
        (self.gateways.iter().map(|gateway| gateway.address.clone())).collect()
    }
}

impl GatewayEntry {
    pub fn get_process_id(&self) -> ProcessId {
        ProcessId::Gateway(self.gateway_id as usize)
    }
}

impl Layout {
    /// Completes a summary without `gateways`, and keeps an address that was edited into the URL.
    pub fn complete_summary(&mut self) -> Result<()> {
        if self.summary.gateways.is_empty() {
            let stored_gateways = self.list_stored_gateways()?;
            let addresses = &self.summary.url.gateways;
            let is_in_url = |gateway: &GatewayEntry| {
                let address = addresses.get(gateway.gateway_id as usize);
                address.is_some_and(|address| address.port == gateway.address.port)
            };
            self.summary.gateways = match stored_gateways.iter().all(is_in_url) {
                true => build_gateway_entries(0, addresses.iter().cloned()),
                false => stored_gateways,
            };
        }
        let summary = &mut self.summary;
        summary.has_public_address |= summary.url.gateways != summary.list_gateway_addresses();
        Ok(())
    }

    /// Takes the nodes from `map`, and further gateways and the token from the gateways' directories.
    pub fn refresh_summary(&mut self, map: &ClusterMap) -> Result<()> {
        self.summary.refresh_nodes(map);
        let mut gateways = self.summary.gateways.clone();
        for gateway in self.list_stored_gateways()? {
            if gateway.gateway_id >= self.summary.get_next_gateway_id() {
                let id = gateway.get_process_id();
                let is_wildcard = self.load_addresses(id)?.listen.ip().is_unspecified();
                ensure!(
                    self.summary.has_public_address || !is_wildcard,
                    "the relay URL needs the address of {id}; run `sorrel cluster \
                     set-public-address` with the addresses of all gateways first"
                );
                gateways.push(gateway);
            }
        }
        self.summary.set_gateways(gateways);
        let configs = self.load_gateway_configs()?.into_iter();
        let mut addresses = BTreeSet::from_iter(configs.map(|(_, config)| config.notifier_address));
        ensure!(
            addresses.len() <= 1,
            "the gateways' files have different values of notifier_address: {:?}; set the \
             current one in each gateway-N/config.toml",
            Vec::from_iter(
                addresses
                    .iter()
                    .map(|address| address.as_deref().unwrap_or("none"))
            )
        );
        let notifier_address = addresses.pop_first().flatten();
        self.summary.notifier_address = notifier_address.map(|text| text.parse()).transpose()?;
        let is_lost = |id| matches!(id, ProcessId::Node(node_id) if u32::try_from(node_id).is_ok_and(|node_id| map.is_lost(NodeId(node_id))));
        for id in self.list_process_ids() {
            if is_lost(id) && !self.get_process_directory(id).exists() {
                continue;
            }
            self.load_addresses(id).with_context(|| match id {
                ProcessId::Node(node_id) => format!(
                    "copy the directory {id} from its machine, or if that is gone, run `sorrel \
                     cluster remove {node_id}`, or with too few nodes for that, `sorrel cluster recover \
                     --lost {node_id}`"
                ),
                _ => format!("copy the directory {id} from its machine"),
            })?;
        }
        let mut tokens = self.load_shared_secrets()?.access_tokens;
        self.record_revoked_tokens(&tokens)?;
        self.summary.url.access_token = tokens.pop().context("access_tokens is empty")?;
        Ok(())
    }

    /// Returns the gateways that have a directory, with their listen addresses and in ID order.
    fn list_stored_gateways(&self) -> Result<Vec<GatewayEntry>> {
        let mut gateways = Vec::new();
        for entry in self.get_directory().read_dir()? {
            let name = entry?.file_name();
            let number = name.to_str().and_then(|name| name.strip_prefix("gateway-"));
            if let Some(gateway_id) = number.and_then(|number| number.parse::<u32>().ok())
                && let Ok(addresses) = self.load_addresses(ProcessId::Gateway(gateway_id as usize))
            {
                let address = addresses.listen.into();
                gateways.push(GatewayEntry {
                    gateway_id,
                    address,
                });
            }
        }
        gateways.sort_by_key(|gateway| gateway.gateway_id);
        Ok(gateways)
    }
}

pub(super) fn build_gateway_entries(
    first_id: u32,
    addresses: impl Iterator<Item = HostPort>,
) -> Vec<GatewayEntry> {
    let entries = (first_id..).zip(addresses);
    let entries = entries.map(|(gateway_id, address)| GatewayEntry {
        gateway_id,
        address,
    });
    entries.collect()
}
