//! The arguments of `sorrel cluster`.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, Subcommand};
use sorrel_net::duration::parse_duration;
use sorrel_net::relay_url::HostPort;
use sorrel_notifier::AllowedOrigin;
use sorrel_wire::frame::NodeId;

use super::endpoint::{Location, parse_address, parse_location_without_zone};
use super::root_rotation::RootStep;
use super::rotation::{KeyStep, TokenStep};
use super::tuning::TuneArguments;
use crate::json::FormatArguments;

/// The subcommands of `sorrel cluster`.
#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Create or reopen a cluster on this machine, and run it until SIGINT or SIGTERM
    ///
    /// Once it is ready, DIR/cluster.json lists the relay URL and the processes, and the URL is
    /// printed. A process that dies is not restarted: run its `command` from that file.
    Up(UpArguments),

    /// Write the credentials and configuration of a cluster on several machines, and print its URL
    ///
    /// Copy DIR/node-N or DIR/gateway-N to each machine, and run `sorrel node --config
    /// node-N/config.toml` or `sorrel gateway --config gateway-N/config.toml` there. Then run `form`.
    /// Keep DIR private and backed up: it holds every key, and the other commands need it.
    Create(CreateArguments),

    /// Form a new cluster once its nodes run, and wait until it is healthy
    ///
    /// Run it once, not in a script that also redeploys nodes. The shards of nodes that have not come
    /// up go to the others, and move back when they start. Make sure that those are off and not
    /// merely cut off from this machine.
    Form(FormArguments),

    /// Show whether every shard has all its replicas and accepts writes, and what each process runs
    ///
    /// It exits non-zero, after printing, if the cluster is not healthy.
    Status(StatusArguments),

    /// Add nodes to a running cluster, and print their directories
    ///
    /// Start them as after `create`. Shards then move to them, which `status --wait` follows. Add
    /// all new nodes in one command, so that no shard moves twice.
    AddNode(AddNodeArguments),

    /// Write the files of further gateways, and print the relay URL
    AddGateway(AddGatewayArguments),

    /// Write the files of the notifier, which wakes sleeping phones, and print its directory
    AddNotifier(AddNotifierArguments),

    /// Remove gateways for good, and print the relay URL; then stop them
    RemoveGateway(RemoveGatewayArguments),

    /// Set the addresses in the relay URL, such as a load balancer's, and print it
    SetPublicAddress(PublicAddressArguments),

    /// Bring a restored backup of DIR up to date, and print the relay URL
    ///
    /// First copy each process's directory back from its machine, without a node's data.
    Refresh(DirectoryArgument),

    /// Move all shards off nodes, which stay members
    ///
    /// The moves continue if this command is interrupted.
    Drain(DrainArguments),

    /// Drain nodes and remove them for good; then they may be stopped
    ///
    /// It also works for a node that is down, while its shards have a majority elsewhere.
    Remove(RemoveArguments),

    /// Change the rates of repair and shard moves, or pause the moves, and print these settings
    ///
    /// It needs no restart. Moves that have started continue during a pause.
    Tune(TuneArguments),

    /// Continue without nodes that are gone for good, even if they were a majority
    ///
    /// Each shard continues from the replicas that survive. Cells that only the lost nodes held are
    /// sent again by the devices. Every other node must be running. A single lost node needs only
    /// `remove`. With --not-restored it only ends the waits that `status` reports after a power loss.
    Recover(RecoverArguments),

    /// Replace the access token in the relay URL; devices keep their identities
    RotateToken(RotateTokenArguments),

    /// Replace the key that seals requests to the nodes; devices switch by themselves
    RotateKey(RotateKeyArguments),

    /// Replace the root key, the certificate authority, the signing key and the access token, in steps
    ///
    /// Devices keep their groups and blobs. Each needs the new URL, which it accepts at any later time.
    RotateRoot(RotateRootArguments),
}

#[derive(Debug, Args)]
pub struct DirectoryArgument {
    /// The directory given to `cluster up` or `cluster create`
    #[arg(long = "dir", value_name = "DIR")]
    pub(super) path: PathBuf,
}

/// The arguments of `sorrel cluster up`.
#[derive(Debug, Args)]
pub struct UpArguments {
    /// Directory for configuration, credentials, logs and data
    #[arg(long = "dir", value_name = "DIR")]
    pub(super) directory: PathBuf,

    /// Number of relay nodes [default: 3, or as created]
    #[arg(long)]
    pub(super) nodes: Option<usize>,

    /// Number of gateways [default: 1, or as created]
    #[arg(long)]
    pub(super) gateways: Option<usize>,

    /// Replicas per shard: 1, 3 or 5 [default: 3, or 1 with fewer than 3 nodes]
    #[arg(long)]
    pub(super) replicas: Option<usize>,

    /// Most that one mailbox holds [default: 64MiB, or as last given]
    #[arg(long, value_name = "SIZE")]
    pub(super) mailbox_quota: Option<ByteSize>,

    /// Most that one node holds [default: its free disk space, or as last given]
    #[arg(long, value_name = "SIZE")]
    pub(super) node_capacity: Option<ByteSize>,

    /// Also run a notifier, which may post to these Web Push origins [default: none, or as last given]
    #[arg(long = "push-origin", value_name = "ORIGIN", num_args = 1..)]
    pub(super) push_origins: Vec<AllowedOrigin>,

    /// Require credits, with this file of `sorrel issuer create` [default: none, or as last given]
    #[arg(long, value_name = "FILE")]
    pub(super) credits_file: Option<PathBuf>,
}

/// The arguments of `sorrel cluster create`.
#[derive(Debug, Args)]
pub struct CreateArguments {
    /// Directory to create
    #[arg(long = "dir", value_name = "DIR")]
    pub(super) directory: PathBuf,

    /// Where the other processes reach each node; replicas of a shard avoid sharing a zone
    #[arg(long = "node", value_name = "HOST:PORT[@ZONE]", required = true, num_args = 1..)]
    pub(super) nodes: Vec<Location>,

    /// Where devices, or the load balancer, reach each gateway
    #[arg(long = "gateway", value_name = "HOST:PORT", required = true, num_args = 1..)]
    #[arg(value_parser = parse_location_without_zone)]
    pub(super) gateways: Vec<Location>,

    /// The addresses in the relay URL, such as a load balancer's [default: those of the gateways]
    #[arg(long = "public-address", value_name = "HOST:PORT", num_args = 1.., value_parser = parse_address)]
    pub(super) public_addresses: Vec<HostPort>,

    /// Make gateways expect a PROXY protocol header from the load balancer
    #[arg(long, requires = "public_addresses")]
    pub(super) proxy_protocol: bool,

    /// Replicas per shard: 1, 3 or 5 [default: 3, or 1 with fewer than 3 nodes]
    #[arg(long)]
    pub(super) replicas: Option<usize>,

    /// A power of two that cannot change later; allow 4 per future node [default: 4 per node, at
    /// least 256]
    #[arg(long)]
    pub(super) shards: Option<u32>,

    /// Nodes per pod, which cannot change later; a cluster of up to 1.5 times as many is one pod
    /// [default: 32]
    #[arg(long, value_name = "COUNT")]
    pub(super) pod_size: Option<usize>,

    /// Where each node stores its data, relative to its config.toml or absolute [default: data]
    #[arg(long = "data-dir", value_name = "PATH")]
    pub(super) data_directory: Option<PathBuf>,

    /// Where each node stores what must outlast its data, if its credentials are read-only
    #[arg(long = "state-dir", value_name = "PATH")]
    pub(super) state_directory: Option<PathBuf>,

    /// Most that one mailbox holds [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    pub(super) mailbox_quota: Option<ByteSize>,

    /// Most that one node holds [default: its free disk space]
    #[arg(long, value_name = "SIZE")]
    pub(super) node_capacity: Option<ByteSize>,

    /// Move a node's shards to other nodes after it has been silent for this long [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(super) replace_after: Option<Duration>,

    #[command(flatten)]
    pub(super) metrics: MetricsArgument,
}

#[derive(Debug, Args)]
pub struct MetricsArgument {
    /// The local IP address on which each process serves /metrics and /health, at PORT + 1
    /// [default: the wildcard address that the existing processes use, or else 127.0.0.1]
    #[arg(long = "metrics-ip", value_name = "IP")]
    pub(super) ip: Option<IpAddr>,
}

#[derive(Debug, Args)]
pub struct NodeListArgument {
    /// State that no node runs that DIR does not list
    ///
    /// It is required if most nodes have never served, except in the very directory that `create`
    /// wrote, for its first `form` within an hour. A false statement starts a second cluster.
    #[arg(long = "no-other-nodes")]
    pub(super) has_no_other_nodes: bool,
}

/// The arguments of `sorrel cluster status`.
#[derive(Debug, Args)]
pub struct StatusArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// Print one JSON object
    #[arg(long)]
    pub(super) json: bool,

    #[command(flatten)]
    format: FormatArguments,

    /// First wait, with progress, until the cluster is healthy, every active node answers and no
    /// shard move remains
    ///
    /// In the hour after `create`, and unless DIR is a copy, it also forms the new cluster.
    #[arg(long)]
    pub(super) wait: bool,

    /// Fail after waiting this long [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "wait")]
    pub(super) timeout: Option<Duration>,
}

/// The arguments of `sorrel cluster form`.
#[derive(Debug, Args)]
pub struct FormArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    #[command(flatten)]
    pub(super) statement: NodeListArgument,

    /// How long to wait for absent nodes; at most a quarter may be left out
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "60s")]
    pub(super) grace: Duration,

    /// Fail after waiting this long for the shards to move [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(super) timeout: Option<Duration>,
}

/// The arguments of `sorrel cluster add-node`.
#[derive(Debug, Args)]
pub struct AddNodeArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// Where the other processes reach each new node
    #[arg(value_name = "HOST:PORT[@ZONE]", required = true)]
    pub(super) nodes: Vec<Location>,

    #[command(flatten)]
    pub(super) metrics: MetricsArgument,
}

/// The arguments of `sorrel cluster add-gateway`.
#[derive(Debug, Args)]
pub struct AddGatewayArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// Where devices, or the load balancer, reach each new gateway
    #[arg(value_name = "HOST:PORT", required = true, value_parser = parse_location_without_zone)]
    pub(super) gateways: Vec<Location>,

    #[command(flatten)]
    pub(super) metrics: MetricsArgument,
}

/// The arguments of `sorrel cluster add-notifier`.
#[derive(Debug, Args)]
pub struct AddNotifierArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// Where the gateways reach the notifier
    #[arg(value_name = "HOST:PORT", value_parser = parse_location_without_zone)]
    pub(super) notifier: Location,

    /// A Web Push origin that it may post to, such as https://push.example.org; repeat it for more
    #[arg(long = "push-origin", value_name = "ORIGIN")]
    pub(super) push_origins: Vec<AllowedOrigin>,

    #[command(flatten)]
    pub(super) metrics: MetricsArgument,
}

/// The arguments of `sorrel cluster remove-gateway`.
#[derive(Debug, Args)]
pub struct RemoveGatewayArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// The gateways, by the numbers of their directories
    #[arg(value_name = "GATEWAY_ID", required = true, value_parser = parse_gateway_id)]
    pub(super) gateway_ids: Vec<u32>,
}

/// The arguments of `sorrel cluster set-public-address`.
#[derive(Debug, Args)]
pub struct PublicAddressArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// What devices dial; adding and removing gateways no longer changes it
    #[arg(value_name = "HOST:PORT", required = true, value_parser = parse_address)]
    pub(super) addresses: Vec<HostPort>,
}

/// The arguments of `sorrel cluster remove`.
#[derive(Debug, Args)]
pub struct RemoveArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// The nodes, by the numbers that `cluster status` shows
    #[arg(value_name = "NODE_ID", required = true, value_parser = parse_node_id)]
    node_ids: Vec<NodeId>,

    /// Fail after waiting this long for the moves [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub(super) timeout: Option<Duration>,
}

/// The arguments of `sorrel cluster drain`.
#[derive(Debug, Args)]
pub struct DrainArguments {
    #[command(flatten)]
    pub(super) nodes: RemoveArguments,

    /// Let the nodes hold shards again
    #[arg(long, conflicts_with = "timeout")]
    pub(super) cancel: bool,
}

/// The arguments of `sorrel cluster recover`.
#[derive(Debug, Args)]
pub struct RecoverArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    #[command(flatten)]
    pub(super) statement: NodeListArgument,

    /// The nodes whose disks will not return
    #[arg(long = "lost", value_name = "NODE_ID", num_args = 1.., value_parser = parse_node_id)]
    pub(super) lost_ids: Vec<NodeId>,

    /// Running nodes that wait after a power loss, and whose disks were not restored
    ///
    /// They vote without the nodes that they wait for, and no data moves. Naming a node that was
    /// restored from a snapshot or a backup can hide confirmed writes.
    #[arg(long = "not-restored", value_name = "NODE_ID", num_args = 1.., value_parser = parse_node_id)]
    #[arg(conflicts_with = "lost_ids")]
    pub(super) not_restored_ids: Vec<NodeId>,
}

/// The arguments of `sorrel cluster rotate-token`.
#[derive(Debug, Args)]
pub struct RotateTokenArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// The steps, in order
    pub(super) step: TokenStep,
}

/// The arguments of `sorrel cluster rotate-key`.
#[derive(Debug, Args)]
pub struct RotateKeyArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// The steps, in order
    pub(super) step: KeyStep,
}

/// The arguments of `sorrel cluster rotate-root`.
#[derive(Debug, Args)]
pub struct RotateRootArguments {
    #[command(flatten)]
    pub(super) directory: DirectoryArgument,

    /// The steps, in order
    pub(super) step: RootStep,

    /// The root key, which `start` reads and replaces [default: DIR/operator/root-key.toml]
    #[arg(long = "root-key", value_name = "FILE")]
    pub(super) root_key_file: Option<PathBuf>,
}

impl RemoveArguments {
    pub(super) fn get_node_ids(&self) -> BTreeSet<NodeId> {
        self.node_ids.iter().copied().collect()
    }
}

/// Accepts `3`, and the directory name `node-3`.
fn parse_node_id(text: &str) -> Result<NodeId, std::num::ParseIntError> {
    text.strip_prefix("node-")
        .unwrap_or(text)
        .parse()
        .map(NodeId)
}

/// Accepts `3`, and the directory name `gateway-3`.
fn parse_gateway_id(text: &str) -> Result<u32, std::num::ParseIntError> {
    text.strip_prefix("gateway-").unwrap_or(text).parse()
}
