//! A list of the nodes that were added or removed after `cluster create`, kept outside the data directory.
//!
//! The configuration lists only the founders. Without this file, founders with erased disks could not
//! tell their first start from a cluster that is still running on added nodes behind a partition.
//! Nor could they tell the outdated map of a removed node from the map of that cluster. A marker beside
//! the file shows whether its node has kept it, or has got it from a copy of unknown age.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use sorrel_net::config::{ConfigError, load_toml, save_toml, write_file_atomically};
use sorrel_wire::frame::NodeId;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::TICK_INTERVAL;
use super::core_port::CoreHandle;
use sorrel_relay::map::{ClusterMap, NodeState};
use sorrel_relay::{MemberConfig, NodeConfig, NodeStatus};

const FILE_NAME: &str = "added-nodes.toml";

/// Holds the ctime of a list whose origin is [`ListOrigin::Cluster`], so it is invalid in any copy.
const MARKER_FILE_NAME: &str = "added-nodes.ctime";

/// Bounds the delay of a report by a disk that hangs.
const ORIGIN_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the delay of a node's first vote by a state directory that hangs.
const FIRST_VOTE_TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds the wait of an operator's command for a node that holds the lock while its fsync hangs.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Where a node's list comes from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListOrigin {
    /// The operator's directory or a backup, which may be from before any addition.
    #[default]
    Operator,
    /// The map of a cluster in which this node has served.
    Cluster,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    /// Is stored as the marker.
    #[serde(skip)]
    origin: ListOrigin,
    /// Includes removed founders. An ID is never dropped from it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    removed_node_ids: BTreeSet<NodeId>,
    nodes: Vec<MemberConfig>,
}

impl Contents {
    /// Keeps the last entry for each ID, in ID order, without the nodes that either list has removed.
    fn merge(&mut self, other: Self) {
        self.origin = self.origin.max(other.origin);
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
    origin_write: OnceCell<()>,
}

impl AddedNodes {
    /// An unreadable file is an error only if `map` has no group, and so cannot stand in for it.
    pub fn load(config: &NodeConfig, map: &ClusterMap) -> Result<Self, ConfigError> {
        let load_file = |directory| match load_contents(directory) {
            Err(_) if map.find_group().is_some() => Ok(Contents::default()),
            result => result,
        };
        let mut contents = load_file(&config.credentials_directory)?;
        // The node updates only the list in its state directory.
        contents.origin = ListOrigin::Operator;
        contents.merge(load_file(config.get_state_directory())?);
        let founders = config.cluster.nodes.iter();
        let mut founder_ids = Vec::from_iter(founders.map(|founder| founder.node_id));
        founder_ids.sort();
        Ok(Self {
            directory: config.get_state_directory().to_owned(),
            founder_ids,
            contents: Mutex::new(contents),
            origin_write: OnceCell::new(),
        })
    }

    /// Records that the node has served under `map`. Blocks until that is durable, or has failed.
    pub fn record_service(&self, map: &ClusterMap) {
        let mut contents = self.contents.lock().expect("not poisoned");
        if std::mem::replace(&mut contents.origin, ListOrigin::Cluster) == ListOrigin::Cluster {
            return;
        }
        drop(contents);
        let (directory, contents) = (self.directory.clone(), self.merge_map(map));
        let (sender, receiver) = mpsc::channel();
        let write = move || drop(sender.send(update_file(&directory, contents)));
        let result = std::thread::Builder::new().spawn(write).and_then(|_| {
            (receiver.recv_timeout(FIRST_VOTE_TIMEOUT))
                .unwrap_or(Err(io::ErrorKind::TimedOut.into()))
        });
        if let Err(error) = result {
            log_write_error(&error);
        }
    }

    /// Returns the list's origin, after recording that the node serves if `status` shows that. A node
    /// without shards never votes, so only this records its service.
    ///
    /// A map alone does not count, because it may come from a node that has missed an addition.
    pub async fn update_origin(&self, status: &NodeStatus, map: &ClusterMap) -> ListOrigin {
        if map.find_group().is_some() && (status.voting_shard_count > 0 || status.is_healthy()) {
            let write = async || {
                self.contents.lock().expect("not poisoned").origin = ListOrigin::Cluster;
                let save = self.save_file(self.merge_map(map));
                if let Ok(Err(error)) = timeout(ORIGIN_WRITE_TIMEOUT, save).await {
                    log_write_error(&error);
                }
            };
            self.origin_write.get_or_init(write).await;
        }
        self.contents.lock().expect("not poisoned").origin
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
                match self.save_file(contents.clone()).await {
                    Ok(()) => (saved_contents, has_failed) = (Some(contents), false),
                    Err(error) if !std::mem::replace(&mut has_failed, true) => {
                        log_write_error(&error)
                    }
                    Err(_) => {}
                }
            }
            sleep(TICK_INTERVAL).await;
            core.wait_for_map_change().await;
        }
    }

    async fn save_file(&self, contents: Contents) -> io::Result<()> {
        let directory = self.directory.clone();
        tokio::task::spawn_blocking(move || update_file(&directory, contents)).await?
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
            ..Contents::default()
        });
        contents.clone()
    }
}

/// Replaces the added nodes in a node's credentials `directory`, and extends the removed ones.
///
/// Fails with [`io::ErrorKind::WouldBlock`], and changes nothing, if a node that runs in `directory`
/// does not finish its own update of the list in time.
pub fn save_added_nodes(
    directory: &Path,
    nodes: &[MemberConfig],
    removed_ids: &[NodeId],
) -> io::Result<()> {
    let _lock = lock_directory_with_timeout(directory)?;
    let stored_contents = load_contents(directory).unwrap_or_default();
    let mut contents = Contents {
        nodes: nodes.to_vec(),
        ..stored_contents
    };
    contents.removed_node_ids.extend(removed_ids);
    save_contents(directory, &contents)
}

fn log_write_error(error: &io::Error) {
    tracing::warn!(%error, "cannot record the added nodes; set a writable state_directory, or copy {FILE_NAME} from the operator's directory");
}

/// Writes nothing if the file has `contents` already.
fn save_contents(directory: &Path, contents: &Contents) -> io::Result<()> {
    if load_contents(directory).is_ok_and(|stored_contents| stored_contents == *contents) {
        return Ok(());
    }
    let path = directory.join(FILE_NAME);
    save_toml(&path, contents)?;
    if contents.origin == ListOrigin::Cluster {
        write_file_atomically(&directory.join(MARKER_FILE_NAME), read_change_time(&path)?)?;
    }
    Ok(())
}

fn load_contents(directory: &Path) -> Result<Contents, ConfigError> {
    let path = directory.join(FILE_NAME);
    let mut contents = match load_toml(&path) {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            Contents::default()
        }
        result => result?,
    };
    if let Ok(marker) = std::fs::read_to_string(directory.join(MARKER_FILE_NAME))
        && read_change_time(&path).is_ok_and(|change_time| change_time == marker)
    {
        contents.origin = ListOrigin::Cluster;
    }
    Ok(contents)
}

/// Returns the ctime of `path` as a line of text. A copying program cannot set it.
pub fn read_change_time(path: &Path) -> io::Result<String> {
    let metadata = path.metadata()?;
    let (seconds, nanoseconds) = (metadata.ctime(), metadata.ctime_nsec());
    Ok(format!("{seconds}.{nanoseconds:09}\n"))
}

/// Serializes the writers of the list and its marker. Returns `None` if the file system cannot lock `directory`.
fn lock_directory(directory: &Path) -> Option<File> {
    (File::open(directory).ok()).filter(|file| file.lock().is_ok())
}

/// Like [`lock_directory`], but fails after [`LOCK_TIMEOUT`].
fn lock_directory_with_timeout(directory: &Path) -> io::Result<Option<File>> {
    let file = File::open(directory)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(Some(file)),
            Err(TryLockError::Error(_)) => return Ok(None),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL)
            }
            Err(TryLockError::WouldBlock) => {
                let path = directory.join(FILE_NAME);
                let message = format!("{path:?} stayed locked for timeout={LOCK_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::WouldBlock, message));
            }
        }
    }
}

/// Keeps the entries that the operator's commands have written since the start, and an unreadable file.
fn update_file(directory: &Path, new_contents: Contents) -> io::Result<()> {
    let _lock = lock_directory(directory);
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
    fn save_fails_without_a_change_while_a_node_holds_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, nodes) = (directory.path(), build_members(&[3]));
        let lock = lock_directory(directory).unwrap();

        let error = save_added_nodes(directory, &nodes, &[]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        assert_eq!(load_contents(directory).unwrap().nodes, []);

        drop(lock);
        save_added_nodes(directory, &nodes, &[]).unwrap();
        assert_eq!(load_contents(directory).unwrap().nodes, nodes);
    }

    #[test]
    fn copied_list_has_operator_origin() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [original, backup] = directories.each_ref().map(|directory| directory.path());
        let load_origin = |directory| load_contents(directory).unwrap().origin;
        let copy_files = |source: &Path, target: &Path| {
            for name in [FILE_NAME, MARKER_FILE_NAME] {
                std::fs::copy(source.join(name), target.join(name)).unwrap();
            }
        };
        let contents = Contents {
            origin: ListOrigin::Cluster,
            ..Contents::default()
        };
        update_file(original, contents).unwrap();
        // Exceeds the granularity of ctime.
        std::thread::sleep(Duration::from_millis(20));

        copy_files(original, backup);
        assert_eq!(load_origin(backup), ListOrigin::Operator);
        for directory in [original, backup] {
            save_added_nodes(directory, &build_members(&[3]), &[]).unwrap();
        }
        assert_eq!(load_origin(backup), ListOrigin::Operator);
        assert_eq!(load_origin(original), ListOrigin::Cluster);
        copy_files(backup, original);
        assert_eq!(load_origin(original), ListOrigin::Operator);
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
                origin: ListOrigin::Cluster,
                nodes: build_members(&[4]),
                ..Contents::default()
            }),
            origin_write: OnceCell::new(),
        };

        update_file(directory, added_nodes.merge_map(&map)).unwrap();

        let expected = Contents {
            origin: ListOrigin::Cluster,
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
