//! A list of the nodes that were added or removed after `cluster create`, kept outside the data directory.
//!
//! The configuration lists only the founders. Without this file, founders with erased disks could not
//! tell their first start from a cluster that is still running on added nodes behind a partition.
//! Nor could they tell the outdated map of a removed node from the map of that cluster.

use std::collections::{BTreeMap, BTreeSet};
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

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    /// Includes removed founders. An ID is never dropped from it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    removed_node_ids: BTreeSet<NodeId>,
    nodes: Vec<MemberConfig>,
}

impl Contents {
    /// Keeps the last entry for each ID, in ID order, without the nodes that either list has removed.
    fn merge(&mut self, other: Self) {
        self.removed_node_ids.extend(other.removed_node_ids);
        let nodes = self.nodes.drain(..).chain(other.nodes);
        let mut nodes = BTreeMap::from_iter(nodes.map(|node| (node.node_id, node)));
        nodes.retain(|node_id, _| !self.removed_node_ids.contains(node_id));
        self.nodes = nodes.into_values().collect();
    }
}

pub struct AddedNodes {
    directory: PathBuf,
    founder_ids: Vec<NodeId>,
    contents: Mutex<Contents>,
}

impl AddedNodes {
    /// An unreadable file is an error only if `map` has no group, and so cannot stand in for it.
    pub fn load(config: &NodeConfig, map: &ClusterMap) -> Result<Self, ConfigError> {
        let directory = config.credentials_directory.clone();
        let contents = match load_contents(&directory) {
            Err(_) if map.find_group().is_some() => Contents::default(),
            result => result?,
        };
        let founders = config.cluster.nodes.iter();
        let mut founder_ids = Vec::from_iter(founders.map(|founder| founder.node_id));
        founder_ids.sort();
        Ok(Self {
            directory,
            founder_ids,
            contents: Mutex::new(contents),
        })
    }

    /// Returns the added nodes that `map` has no entry for. They may hold a newer map.
    pub fn list_unknown_nodes(&self, map: &ClusterMap) -> Vec<MemberConfig> {
        let nodes = &self.contents.lock().expect("not poisoned").nodes;
        let unknown_nodes = (nodes.iter()).filter(|node| map.find_node(node.node_id).is_none());
        unknown_nodes.cloned().collect()
    }

    pub fn list_removed_ids(&self) -> BTreeSet<NodeId> {
        let contents = self.contents.lock().expect("not poisoned");
        contents.removed_node_ids.clone()
    }

    /// Returns whether `node_id` was removed and `map` lacks that removal, so that the node's own map
    /// could replace `map`. Otherwise `map` is the newer one, and tells the node of its removal.
    pub fn is_excluded(&self, node_id: NodeId, map: &ClusterMap) -> bool {
        let contents = self.contents.lock().expect("not poisoned");
        contents.removed_node_ids.contains(&node_id)
            && (map.find_node(node_id)).is_none_or(|node| node.state != NodeState::Removed)
    }

    /// Keeps the file up to date with the core's map. A failed write is repeated with the next map.
    pub async fn follow_map(&self, mut core: CoreHandle) -> Infallible {
        let (mut saved_contents, mut has_failed) = (None, false);
        loop {
            let contents = self.merge_map(&core.get_map());
            if saved_contents.as_ref() != Some(&contents) {
                let (directory, new_contents) = (self.directory.clone(), contents.clone());
                let write = move || update_file(&directory, new_contents);
                match tokio::task::spawn_blocking(write).await {
                    Ok(Ok(())) => (saved_contents, has_failed) = (Some(contents), false),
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

    fn merge_map(&self, map: &ClusterMap) -> Contents {
        let listed_nodes = (map.list_nodes())
            .filter(|(node_id, _)| self.founder_ids.binary_search(node_id).is_err())
            .map(|(node_id, node)| MemberConfig {
                node_id,
                address: node.address.clone(),
                zone: node.zone.clone(),
            });
        let mut contents = self.contents.lock().expect("not poisoned");
        contents.merge(Contents {
            removed_node_ids: map.list_removed_ids().collect(),
            nodes: listed_nodes.collect(),
        });
        contents.clone()
    }
}

/// Replaces the added nodes in a node's credentials `directory`, and extends the removed ones.
pub fn save_added_nodes(
    directory: &Path,
    nodes: &[MemberConfig],
    removed_ids: &[NodeId],
) -> io::Result<()> {
    let stored_contents = load_contents(directory).unwrap_or_default();
    let mut contents = Contents {
        removed_node_ids: stored_contents.removed_node_ids,
        nodes: nodes.to_vec(),
    };
    contents.removed_node_ids.extend(removed_ids);
    save_contents(directory, &contents)
}

/// Writes nothing if the file has `contents` already.
fn save_contents(directory: &Path, contents: &Contents) -> io::Result<()> {
    if load_contents(directory).is_ok_and(|stored_contents| stored_contents == *contents) {
        return Ok(());
    }
    save_toml(&directory.join(FILE_NAME), contents)
}

fn load_contents(directory: &Path) -> Result<Contents, ConfigError> {
    match load_toml(&directory.join(FILE_NAME)) {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            Ok(Contents::default())
        }
        result => result,
    }
}

/// Keeps the entries that the operator's commands have written since the start, and an unreadable file.
fn update_file(directory: &Path, new_contents: Contents) -> io::Result<()> {
    let mut contents = load_contents(directory).map_err(io::Error::other)?;
    contents.merge(new_contents);
    save_contents(directory, &contents)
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
            save_added_nodes(path, &nodes, &[]).unwrap();
        });
        assert_eq!(load_contents(directory.path()).unwrap().nodes, nodes);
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
        save_added_nodes(directory, &build_members(&[3, 5]), &[NodeId(1)]).unwrap();
        let added_nodes = AddedNodes {
            directory: directory.to_owned(),
            founder_ids: vec![NodeId(0)],
            contents: Mutex::new(Contents {
                nodes: build_members(&[4]),
                ..Contents::default()
            }),
        };

        update_file(directory, added_nodes.merge_map(&map)).unwrap();

        let expected = Contents {
            removed_node_ids: [NodeId(1), node_id].into(),
            nodes: build_members(&[4, 5]),
        };
        assert_eq!(load_contents(directory).unwrap(), expected);
        save_added_nodes(directory, &expected.nodes, &[]).unwrap();
        assert_eq!(load_contents(directory).unwrap(), expected);
        std::fs::write(directory.join(FILE_NAME), "format_version = 99").unwrap();
        assert_refusal(directory, "format_version", || {
            update_file(directory, Contents::default())
        });
    }
}
