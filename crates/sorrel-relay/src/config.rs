//! The TOML configuration of a node.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use sorrel_net::config::{ConfigError, load_toml};
use sorrel_net::process::MAX_THREAD_COUNT;
use sorrel_store::ShardLayout;
use sorrel_wire::frame::NodeId;

const DEFAULT_SHARD_COUNT: u32 = 256;
const MAX_REASSIGN_TIMEOUT: Duration = Duration::from_secs(20);

/// The file may be checked on another machine than it is used on, so the bound is one for all.
const MAX_STORE_MEMORY: ByteSize = ByteSize::tib(4);

/// The configuration of one node process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Must match the certificate in `credentials_directory`.
    pub node_id: NodeId,
    /// Accepts links from gateways, nodes and operators.
    pub listen_address: SocketAddr,
    /// Serves `/metrics` and `/health`.
    pub metrics_address: SocketAddr,
    /// Holds the store and the control group's state. Created if it is missing.
    pub data_directory: PathBuf,
    /// Holds the node's TLS credentials and secrets. Keep it outside `data_directory`.
    pub credentials_directory: PathBuf,
    /// Holds what the node learns and must keep when `data_directory` is erased. The default is
    /// `credentials_directory`, so set it if that is read-only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_directory: Option<PathBuf>,
    /// A directory on tmpfs, for two small files that tell a restart of the process from a power loss.
    /// No backup may include it. The default is `$RUNTIME_DIRECTORY`, or else `/dev/shm`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runtime_directory: Option<PathBuf>,
    /// The node trusts a disk that is not empty, as Raft systems do. After a power loss it then waits for
    /// no other replica, and two nodes of three always start. Off by default, because a restored snapshot
    /// could then hide confirmed writes. Turn it on if no disk or machine is ever restored or
    /// copied (`journal/decisions/start-rule.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disks_are_never_restored: bool,
    /// Most that one mailbox holds, at 1 KiB per cell.
    #[serde(default = "get_default_mailbox_quota")]
    pub mailbox_quota: ByteSize,
    /// Most that this node holds, at 1 KiB per cell. Free disk space limits it in any case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<ByteSize>,
    /// Memory for the store, besides its per-mailbox state: half for recent cells, and half for
    /// Bloom filters and run directories. Less means more disk writes and reads. Values below
    /// 16 MiB count as 16 MiB.
    #[serde(default = "get_default_store_memory")]
    pub store_memory: ByteSize,
    /// Most bytes per second that repair and joins fetch. They slow down by themselves when the disk
    /// or the replication thread is busy.
    #[serde(default = "get_default_repair_rate")]
    pub repair_rate: ByteSize,
    /// Most bytes per second that shard moves copy to this node, within `repair_rate`. A move away
    /// from an unreachable node counts as repair.
    #[serde(default = "get_default_move_rate")]
    pub move_rate: ByteSize,
    /// Bytes per second that the background scrub verifies.
    #[serde(default = "get_default_scrub_rate")]
    pub scrub_rate: ByteSize,
    /// Least lifetime of a tombstone, in seconds.
    #[serde(default = "get_default_tombstone_retention_s")]
    pub tombstone_retention_s: u32,
    /// The most threads for the replication core and the links. It uses up to 3. Default: the CPUs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_threads: Option<NonZeroUsize>,
    /// Links move to a further thread while the node's thread uses this share of a CPU. Default: 70,
    /// or 45 with ten or more peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_thread_percent: Option<u8>,
    /// The shortest tick of the node's thread, in microseconds. Under load a tick lasts up to ten
    /// times as long. It trades latency on each hop for CPU.
    #[serde(default = "get_default_batch_interval_us")]
    pub batch_interval_us: u16,
    /// Least time between two fsyncs of the log, in microseconds. Off by default, when each tick
    /// commits: it saves disk operations and delays confirmations. Set it on a disk with an IOPS
    /// limit (`journal/decisions/one-tick.md`).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commit_interval_us: Option<u16>,
    /// About the most small writes per second on all peer links together. A tick that writes to many
    /// peers lasts longer to keep to it, and one with few peers writes requests and votes more often.
    #[serde(default = "get_default_peer_writes_per_s")]
    pub peer_writes_per_s: NonZeroU32,
    /// This node as the others see it, if it is not a founder. It registers itself with these
    /// values when the cluster map does not list it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<MemberConfig>,
    /// Applies while this node leads the control group, so keep it identical on every node.
    #[serde(default)]
    pub control: ControlConfig,
    /// Identical on every node of the cluster.
    pub cluster: ClusterConfig,
}

/// The policy for shard moves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ControlConfig {
    /// Seconds of silence after which a node's shards move to other nodes.
    pub replace_after_s: NonZeroU32,
    /// Most shards that move to one node at a time. It is multiplied by a 64th of the cluster's shards,
    /// or by a 16th of a node's if that is less.
    pub max_moves_per_node: NonZeroUsize,
}

/// The cluster as it was created. It determines the first version of the cluster map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// Replicas per shard: 3 or 5, or 1 for development.
    pub replication_factor: usize,
    /// A power of two. It cannot change later, so allow several shards per future node.
    pub shard_count: ShardLayout,
    /// The number of nodes that a pod aims for. A cluster of up to 1.5 times as many is one pod. It
    /// cannot change later.
    #[serde(default = "get_default_pod_size")]
    pub pod_size: usize,
    /// The founding nodes. A node that is added later is not listed.
    #[serde(default)]
    pub nodes: Vec<MemberConfig>,
    /// A [`FounderList`] that replaces `nodes`, so that the nodes of a large cluster can share one
    /// file. [`Self::load_founders`] reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nodes_file: Option<PathBuf>,
}

/// The contents of [`ClusterConfig::nodes_file`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FounderList {
    /// The founding nodes.
    pub nodes: Vec<MemberConfig>,
}

/// A node as the others see it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    /// Unique, and never reused.
    pub node_id: NodeId,
    /// `HOST:PORT` at which others reach its `listen_address`.
    pub address: String,
    /// Its failure domain. The replicas of a shard are spread over as many zones as possible.
    #[serde(default)]
    pub zone: String,
}

/// A configured value with which a node cannot work.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidValue(String);

impl NodeConfig {
    /// Returns `state_directory` or its default.
    pub fn get_state_directory(&self) -> &Path {
        self.state_directory
            .as_ref()
            .unwrap_or(&self.credentials_directory)
    }

    /// Checks the values that neither their types nor the cluster map constrain.
    pub fn check_values(&self) -> Result<(), InvalidValue> {
        let (node_id, port) = (self.node_id.0, self.listen_address.port());
        let thread_count = self.worker_threads.map_or(1, usize::from);
        let mut members = self.cluster.nodes.iter().chain(&self.member);
        let message = if self.store_memory > MAX_STORE_MEMORY {
            format!(
                "store_memory={} exceeds {MAX_STORE_MEMORY}",
                self.store_memory
            )
        } else if self.tombstone_retention_s == 0 {
            "tombstone_retention_s=0 lets a delayed write restore a removed cell".to_owned()
        } else if thread_count > MAX_THREAD_COUNT {
            format!("worker_threads={thread_count} exceeds {MAX_THREAD_COUNT}")
        } else if let Some(percent @ 101..) = self.link_thread_percent {
            format!("link_thread_percent={percent} exceeds 100")
        } else if port != 0 && self.metrics_address.port() == port {
            format!("metrics_address has the port={port} of listen_address")
        } else if !members.any(|member| member.node_id == self.node_id) {
            format!("node_id={node_id} is neither in cluster.nodes nor in member")
        } else {
            return Ok(());
        };
        Err(InvalidValue(message))
    }

    /// Returns a configuration with default limits whose directories are `data` and
    /// `credentials` in `node_directory`.
    pub fn new(
        node_id: NodeId,
        listen_address: SocketAddr,
        metrics_address: SocketAddr,
        node_directory: &Path,
        cluster: ClusterConfig,
    ) -> Self {
        Self {
            node_id,
            listen_address,
            metrics_address,
            data_directory: node_directory.join("data"),
            credentials_directory: node_directory.join("credentials"),
            state_directory: None,
            runtime_directory: None,
            disks_are_never_restored: false,
            mailbox_quota: get_default_mailbox_quota(),
            capacity: None,
            store_memory: get_default_store_memory(),
            repair_rate: get_default_repair_rate(),
            move_rate: get_default_move_rate(),
            scrub_rate: get_default_scrub_rate(),
            tombstone_retention_s: get_default_tombstone_retention_s(),
            worker_threads: None,
            link_thread_percent: None,
            batch_interval_us: get_default_batch_interval_us(),
            commit_interval_us: None,
            peer_writes_per_s: get_default_peer_writes_per_s(),
            member: None,
            control: ControlConfig::default(),
            cluster,
        }
    }
}

impl ControlConfig {
    /// Returns `replace_after_s` as a duration.
    pub fn get_replace_timeout(&self) -> Duration {
        Duration::from_secs(self.replace_after_s.get().into())
    }

    /// Returns the silence after which a node loses what is cheap to reassign: its membership in the
    /// control group, and the moves that it is the target of.
    pub fn get_reassign_timeout(&self) -> Duration {
        self.get_replace_timeout().min(MAX_REASSIGN_TIMEOUT)
    }
}

impl Default for ControlConfig {
    fn default() -> Self {
        Self {
            replace_after_s: const { NonZeroU32::new(1800).unwrap() },
            max_moves_per_node: const { NonZeroUsize::new(2).unwrap() },
        }
    }
}

impl ClusterConfig {
    /// Returns a cluster of `nodes` with 3 replicas per shard, or 1 if there are fewer than 3
    /// nodes, and at least 256 shards and 4 per node.
    pub fn new(nodes: Vec<MemberConfig>) -> Self {
        let shard_count = (nodes.len() as u32 * 4)
            .next_power_of_two()
            .clamp(DEFAULT_SHARD_COUNT, 1 << 16);
        Self {
            replication_factor: if nodes.len() < 3 { 1 } else { 3 },
            shard_count: shard_count
                .try_into()
                .expect("shard_count is a power of two within the limit"),
            pod_size: get_default_pod_size(),
            nodes,
            nodes_file: None,
        }
    }

    /// Sets `nodes` from `nodes_file`, if there is one. That path is relative to `config_file`.
    pub fn load_founders(&mut self, config_file: &Path) -> Result<(), ConfigError> {
        if let Some(path) = self.nodes_file.take() {
            self.nodes = load_toml::<FounderList>(&config_file.with_file_name(path))?.nodes;
        }
        Ok(())
    }
}

fn get_default_pod_size() -> usize {
    32
}

fn get_default_mailbox_quota() -> ByteSize {
    ByteSize::mib(64)
}

fn get_default_peer_writes_per_s() -> NonZeroU32 {
    NonZeroU32::new(5_500).expect("it is not zero")
}

fn get_default_batch_interval_us() -> u16 {
    1000
}

fn get_default_store_memory() -> ByteSize {
    ByteSize::mib(512)
}

fn get_default_repair_rate() -> ByteSize {
    ByteSize::gib(1)
}

fn get_default_move_rate() -> ByteSize {
    get_default_repair_rate()
}

fn get_default_scrub_rate() -> ByteSize {
    ByteSize::kib(640)
}

fn get_default_tombstone_retention_s() -> u32 {
    600
}
