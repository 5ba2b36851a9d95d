//! A list of the nodes that were added after `cluster create`, kept outside the data directory.
//!
//! The configuration lists only the founders. Without this file, founders with erased disks could not
//! tell their first start from a cluster that is still running on added nodes behind a partition.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use sorrel_net::config::{ConfigError, load_toml, save_toml};
use sorrel_wire::frame::NodeId;
use tokio::time::sleep;

use super::TICK_INTERVAL;
use super::core_port::CoreHandle;
use sorrel_relay::map::{ClusterMap, NodeState};
use sorrel_relay::{MemberConfig, NodeConfig};

const FILE_NAME: &str = "added-nodes.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    nodes: Vec<MemberConfig>,
}

pub struct AddedNodes {
    directory: PathBuf,
    founder_ids: Vec<NodeId>,
    nodes: Mutex<Vec<MemberConfig>>,
}

impl AddedNodes {
    /// An unreadable file is an error only if `map` has no group, and so cannot stand in for it.
    pub fn load(config: &NodeConfig, map: &ClusterMap) -> Result<Self, ConfigError> {
        let directory = config.credentials_directory.clone();
        let nodes = match load_added_nodes(&directory) {
            Err(_) if map.find_group().is_some() => Vec::new(),
            result => result?,
        };
        let founders = config.cluster.nodes.iter();
        let mut founder_ids = Vec::from_iter(founders.map(|founder| founder.node_id));
        founder_ids.sort();
        Ok(Self {
            directory,
            founder_ids,
            nodes: Mutex::new(nodes),
        })
    }

    /// Returns the added nodes that `map` has no entry for. They may hold a newer map.
    pub fn list_unknown_nodes(&self, map: &ClusterMap) -> Vec<MemberConfig> {
        let nodes = self.nodes.lock().expect("not poisoned");
        let unknown_nodes = (nodes.iter()).filter(|node| map.find_node(node.node_id).is_none());
        unknown_nodes.cloned().collect()
    }

    /// Keeps the file up to date with the core's map. A failed write is repeated with the next map.
    pub async fn follow_map(&self, mut core: CoreHandle) -> Infallible {
        let (mut saved_nodes, mut has_failed) = (None, false);
        loop {
            let map = core.get_map();
            let nodes = self.merge_map(&map);
            if saved_nodes.as_ref() != Some(&nodes) {
                let (directory, new_nodes) = (self.directory.clone(), nodes.clone());
                let write = move || update_file(&directory, &new_nodes, &map);
                match tokio::task::spawn_blocking(write).await {
                    Ok(Ok(())) => (saved_nodes, has_failed) = (Some(nodes), false),
                    Ok(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                        tracing::warn!(%error, "cannot record the added nodes; copy {FILE_NAME} from the operator's directory");
                    }
                    _ => {}
                }
            }
            sleep(TICK_INTERVAL).await;
            core.wait_for_map_change().await;
        }
    }

    fn merge_map(&self, map: &ClusterMap) -> Vec<MemberConfig> {
        let listed_nodes = (map.list_nodes())
            .filter(|(node_id, _)| self.founder_ids.binary_search(node_id).is_err())
            .map(|(node_id, node)| MemberConfig {
                node_id,
                address: node.address.clone(),
                zone: node.zone.clone(),
            });
        let mut nodes = self.nodes.lock().expect("not poisoned");
        *nodes = merge_nodes(nodes.drain(..).chain(listed_nodes), map);
        nodes.clone()
    }
}

/// Replaces the list in a node's credentials `directory`, unless it equals `nodes`.
pub fn save_added_nodes(directory: &Path, nodes: &[MemberConfig]) -> io::Result<()> {
    if load_added_nodes(directory).is_ok_and(|stored_nodes| stored_nodes == nodes) {
        return Ok(());
    }
    let nodes = nodes.to_vec();
    save_toml(&directory.join(FILE_NAME), &Contents { nodes })
}

fn load_added_nodes(directory: &Path) -> Result<Vec<MemberConfig>, ConfigError> {
    match load_toml::<Contents>(&directory.join(FILE_NAME)) {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            Ok(Vec::new())
        }
        result => result.map(|contents| contents.nodes),
    }
}

/// Keeps the entries that `cluster add-node` has written since the start, and an unreadable file.
fn update_file(directory: &Path, nodes: &[MemberConfig], map: &ClusterMap) -> io::Result<()> {
    let stored_nodes = load_added_nodes(directory).map_err(io::Error::other)?;
    let nodes = stored_nodes.into_iter().chain(nodes.iter().cloned());
    save_added_nodes(directory, &merge_nodes(nodes, map))
}

/// Returns the last entry for each ID, in ID order, without the nodes that `map` has removed.
fn merge_nodes(nodes: impl Iterator<Item = MemberConfig>, map: &ClusterMap) -> Vec<MemberConfig> {
    let mut nodes = BTreeMap::from_iter(nodes.map(|node| (node.node_id, node)));
    nodes.retain(|id, _| (map.find_node(*id)).is_none_or(|node| node.state != NodeState::Removed));
    nodes.into_values().collect()
}

#[cfg(test)]
mod tests {
    use sorrel_fixtures::{Fixtures, assert_refusal};

    use super::*;
    use sorrel_relay::ClusterConfig;
    use sorrel_relay::map::MapChange;

    fn build_members(indexes: &[u32]) -> Vec<MemberConfig> {
        let members = indexes.iter().map(|index| MemberConfig {
            node_id: NodeId(*index),
            address: format!("node-{index}:7400"),
            zone: "a".to_owned(),
        });
        members.collect()
    }

    #[test]
    fn reads_version_1_file() {
        let nodes = build_members(&[3, 4]);
        let directory = Fixtures::new("added-nodes", 1).copy_directory("credentials", |path| {
            save_added_nodes(path, &nodes).unwrap();
        });
        assert_eq!(load_added_nodes(directory.path()).unwrap(), nodes);
    }

    #[test]
    fn update_drops_only_removed_nodes_and_keeps_file_of_unknown_version() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let mut map = ClusterMap::from_config(&ClusterConfig::new(build_members(&[0]))).unwrap();
        let (node_id, state) = (NodeId(3), NodeState::Removed);
        let addition = MapChange::AddNode(build_members(&[3]).remove(0));
        for change in [addition, MapChange::SetNodeState { node_id, state }] {
            map.apply_change(&change).unwrap();
        }
        save_added_nodes(directory, &build_members(&[3, 5])).unwrap();

        update_file(directory, &build_members(&[4]), &map).unwrap();

        assert_eq!(load_added_nodes(directory).unwrap(), build_members(&[4, 5]));
        std::fs::write(directory.join(FILE_NAME), "format_version = 99").unwrap();
        assert_refusal(directory, "format_version", || {
            update_file(directory, &[], &map)
        });
    }
}
