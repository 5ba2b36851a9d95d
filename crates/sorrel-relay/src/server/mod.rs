//! The node process: drives a [`Node`] with sockets, a disk and a clock.
//!
//! One task owns the node and its store. Each link has a task that does TLS, decoding and channel
//! cryptography, and hands over everything that it has read as one batch.

mod driver;
mod gateway_link;
mod inbox;
mod link_threads;
mod metrics;
mod peer_links;
mod position_file;
mod runtime;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use sorrel_net::Role;
use sorrel_net::credentials::CredentialsError;
use sorrel_net::link::{LinkAcceptor, LinkConnector};
use sorrel_net::listener::{BindError, accept_connection, bind_listener};
use sorrel_net::process::{listen_for_shutdown, raise_open_file_limit};
use sorrel_net::relay_url::GatewayAddress;
use sorrel_net::secrets::{NodeCredentials, NodeCredentialsError, NodeSecrets, RelayKeySeed};
use sorrel_store::{
    DigestKey, Notifier, StorageKey, StoreConfig, StoreError, StoreOptions, TieredStore,
};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::frame::NodeId;
use sorrel_wire::keys::derive_bytes;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use self::driver::{Driver, Handle};
use self::link_threads::LinkThreads;
use crate::control::{self, ControlPlane, StateFileError};
use crate::map::{ClusterConfigError, ClusterMap};
use crate::{ChannelCache, GatewayId, Node, NodeConfig, NodeOptions};

/// Two hash tables at their highest load, 7/8: 69 MiB in all.
const CHANNEL_CACHE_CAPACITY: usize = 7 << 17;

/// Why a node could not start, or stopped. Safe to log.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The `cluster` section describes no cluster.
    #[error("invalid [cluster] section")]
    Cluster(#[from] ClusterConfigError),

    /// A size or rate is below one cell.
    #[error("{name} is below cell_bytes={CELL_BYTES}; a number without a unit counts bytes")]
    LimitTooSmall {
        /// The configuration key.
        name: &'static str,
    },

    /// A node's address cannot be dialed.
    #[error("address={address:?} of node_id={} is not HOST:PORT", node_id.0)]
    InvalidAddress {
        /// The node in `cluster.nodes` or `member`.
        node_id: NodeId,
        /// The configured value.
        address: String,
    },

    /// The storage key must not be on the disk that it encrypts, and must survive its wipe.
    #[error("credentials_directory is inside data_directory")]
    CredentialsInDataDirectory,

    /// The credentials directory could not be read.
    #[error(transparent)]
    Credentials(#[from] NodeCredentialsError),

    /// The TLS library rejects the credentials.
    #[error(transparent)]
    Tls(#[from] CredentialsError),

    /// The certificate belongs to another process.
    #[error("the certificate states role={role}, not node_id={}", node_id.0)]
    WrongCertificate {
        /// The role in the certificate.
        role: Role,
        /// The configured node.
        node_id: NodeId,
    },

    /// An address is in use.
    #[error(transparent)]
    Bind(#[from] BindError),

    /// The disk failed, or the data directory is not this node's.
    #[error(transparent)]
    Store(#[from] StoreError),

    /// The state of the control group could not be read or deleted.
    #[error(transparent)]
    Control(#[from] StateFileError),

    /// A later release wrote the note of the log position.
    #[error("{path:?} has format_version={version}, which this release does not support")]
    PositionFileVersion {
        /// The file.
        path: PathBuf,
        /// Its version.
        version: u8,
    },

    /// Threads or signal handlers could not be set up.
    #[error("cannot set up the process")]
    Process(#[from] io::Error),
}

/// Runs a node on its own runtime until SIGINT or SIGTERM.
pub fn run_node(config: &NodeConfig) -> Result<(), NodeError> {
    raise_open_file_limit()?;
    runtime::build_runtime(config)?
        .block_on(async { serve_node(config, listen_for_shutdown()?).await })
}

/// Runs a node until `shutdown` completes, then finishes its writes and empties its log.
///
/// The future does the replication work and serves the links, so give it a current-thread runtime
/// of its own.
pub async fn serve_node(
    config: &NodeConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let mut shutdown = std::pin::pin!(shutdown);
    let credentials = check_node_config(config)?;
    // Binding first keeps a second process with this configuration away from the data directory.
    let listener = Arc::new(bind_listener(config.listen_address)?);
    let mut result = serve_store(config, &credentials, &listener, &mut shutdown).await;
    if let Err(NodeError::Store(error @ StoreError::Corrupt { .. })) = &result {
        tracing::error!(%error, "erasing the store to rejoin as a new incarnation");
        sorrel_store::erase_store(&config.data_directory, &[control::STATE_FILE_NAME])?;
        result = serve_store(config, &credentials, &listener, &mut shutdown).await;
    }
    result
}

/// Checks everything that needs neither a socket nor the store, and returns the credentials.
pub fn check_node_config(config: &NodeConfig) -> Result<NodeCredentials, NodeError> {
    let credentials = NodeCredentials::load(&config.credentials_directory)?;
    let (role, node_id) = (credentials.tls.get_role(), config.node_id);
    if role != Role::Node(node_id) {
        return Err(NodeError::WrongCertificate { role, node_id });
    }
    if let Ok(data_directory) = config.data_directory.canonicalize()
        && (config.credentials_directory.canonicalize()?).starts_with(data_directory)
    {
        return Err(NodeError::CredentialsInDataDirectory);
    }
    for member in config.cluster.nodes.iter().chain(&config.member) {
        if member.address.parse::<GatewayAddress>().is_err() {
            let (node_id, address) = (member.node_id, member.address.clone());
            return Err(NodeError::InvalidAddress { node_id, address });
        }
    }
    ClusterMap::from_config(&config.cluster)?;
    build_options(config, &credentials.secrets)?;
    Ok(credentials)
}

async fn serve_store(
    config: &NodeConfig,
    credentials: &NodeCredentials,
    listener: &Arc<TcpListener>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let options = build_options(config, &credentials.secrets)?;
    let map = Arc::new(ClusterMap::from_config(&config.cluster)?);
    let store_config = StoreConfig {
        layout: map.get_layout(),
        digest_key: options.digest_key,
    };
    let store_signal = Arc::new(Notify::new());
    let notifier: Notifier = {
        let store_signal = Arc::clone(&store_signal);
        Arc::new(move || store_signal.notify_one())
    };
    let storage_key = StorageKey(credentials.secrets.storage_key.0);
    let mut store_options = StoreOptions::from_memory_bytes(config.store_memory.as_u64());
    if let Some(interval_us) = config.commit_interval_us {
        store_options.commit_interval = std::time::Duration::from_micros(interval_us.into());
    }
    let store = TieredStore::open(
        &config.data_directory,
        store_config,
        storage_key,
        store_options,
        notifier,
    )?;
    // The store creates the directory if it is missing.
    let options = build_options(config, &credentials.secrets)?;
    let node = Node::new(options, map, store, rand::random(), Duration::ZERO)?;
    let connector = LinkConnector::new(&credentials.tls)?;
    let (core, port) = control::connect_core(node.get_map());
    let control = ControlPlane::open(config, &credentials.secrets, connector.clone(), core).await?;
    let link_threads = LinkThreads::start(config.worker_threads)?;
    let scheduler = link_threads.create_scheduler();
    let (driver, handle) = Driver::new(node, config, connector, store_signal, port, scheduler);

    let relay_keys = credentials.secrets.relay_keys.iter();
    let relay_keys = relay_keys.map(RelayKeySeed::derive_private_key);
    let cache = Arc::new(ChannelCache::new(relay_keys, CHANNEL_CACHE_CAPACITY));
    let acceptor = LinkAcceptor::new(&credentials.tls)?;
    let metrics_listener = bind_listener(config.metrics_address)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(position_file::record_positions(
        config.credentials_directory.clone(),
        handle.status.clone(),
    ));
    tasks.spawn(metrics::serve_status(
        metrics_listener,
        handle.clone(),
        Arc::clone(&control),
    ));
    tasks.spawn(accept_links(
        Arc::clone(listener),
        acceptor,
        cache,
        handle,
        Arc::clone(&control),
    ));
    tracing::info!(node_id = config.node_id.0, "node started");
    let mut control_task = JoinSet::new();
    control_task.spawn(Arc::clone(&control).run());
    let result = tokio::select! {
        result = driver.run(shutdown) => result.map_err(NodeError::from),
        never = link_threads.follow_load() => match never {},
        Some(result) = control_task.join_next() => {
            Err(result.expect("the control plane does not panic").into())
        }
    };
    control_task.shutdown().await;
    tasks.shutdown().await;
    control.stop().await;
    result
}

async fn accept_links(
    listener: Arc<TcpListener>,
    acceptor: LinkAcceptor,
    cache: Arc<ChannelCache>,
    handle: Handle,
    control: Arc<ControlPlane>,
) {
    let mut links = JoinSet::new();
    for link_number in 0.. {
        let (stream, _) = accept_connection(&listener).await;
        while links.try_join_next().is_some() {}
        let (acceptor, cache, handle) = (acceptor.clone(), Arc::clone(&cache), handle.clone());
        let control = Arc::clone(&control);
        links.spawn(async move {
            // Anyone can fail a handshake, so a failure is not logged.
            let Ok(link) = acceptor.accept(stream).await else {
                return;
            };
            match link.get_peer_role() {
                _ if link.is_control() => control.serve_link(link).await,
                Role::Gateway => {
                    gateway_link::serve_link(link, GatewayId(link_number), cache, handle).await;
                }
                Role::Node(node_id) => peer_links::serve_accepted_link(link, node_id, handle).await,
                Role::Operator => {}
            }
        });
    }
}

/// Returns nanoseconds since 1970, or 0 if the directory is missing or its file system keeps no
/// birth times. Inode numbers would serve there, but some file systems change them at each mount.
fn read_birth_time(directory: &Path) -> u64 {
    let birth_time = directory.metadata().and_then(|metadata| metadata.created());
    let age = birth_time
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    age.unwrap_or_default().as_nanos() as u64
}

fn build_options(config: &NodeConfig, secrets: &NodeSecrets) -> Result<NodeOptions, NodeError> {
    let to_cells = |name, size: bytesize::ByteSize| match size.as_u64() / CELL_BYTES as u64 {
        0 => Err(NodeError::LimitTooSmall { name }),
        cell_count => Ok(cell_count),
    };
    to_cells("store_memory", config.store_memory)?;
    Ok(NodeOptions {
        node_id: config.node_id,
        directory_id: read_birth_time(&config.data_directory),
        noted_position: position_file::read_position(&config.credentials_directory)?,
        digest_key: DigestKey(derive_bytes("digest key", &[&secrets.cluster_secret.0])),
        mailbox_quota_cells: to_cells("mailbox_quota", config.mailbox_quota)?,
        capacity_cells: (config.capacity.map(|size| to_cells("capacity", size))).transpose()?,
        repair_cells_per_s: to_cells("repair_rate", config.repair_rate)?,
        scrub_cells_per_s: to_cells("scrub_rate", config.scrub_rate)?,
        tombstone_retention: Duration::from_secs(config.tombstone_retention_s.into()),
    })
}
