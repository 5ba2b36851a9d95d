//! From a [`NodeConfig`] to a [`Node`] on its store.

use std::sync::Arc;
use std::time::Duration;

use sorrel_control::read_birth_time_ns;
use sorrel_net::Role;
use sorrel_net::relay_url::HostPort;
use sorrel_net::secrets::{NodeCredentials, NodeSecrets};
use sorrel_store::fs::{DiskFileSystem, FileSystem};
use sorrel_store::{
    DigestKey, IoObserver, Notifier, StorageKey, Store, StoreConfig, StoreError, StoreOptions,
    TieredStore,
};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::keys::derive_bytes;

use super::NodeError;
use super::runtime_record::RuntimeRecord;
use sorrel_relay::map::ClusterMap;
use sorrel_relay::{BirthTimes, Node, NodeConfig, NodeOptions};

/// Holds the tombstones of several hundred thousand cells.
const RESERVE_FILE_BYTES: u64 = 16 << 20;

const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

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
        if member.address.parse::<HostPort>().is_err() {
            let (node_id, address) = (member.node_id, member.address.clone());
            return Err(NodeError::InvalidAddress { node_id, address });
        }
    }
    ClusterMap::from_config(&config.cluster)?;
    config.check_values()?;
    sorrel_control::check_state_directory(config, &credentials.secrets)?;
    build_options(config, &credentials.secrets)?;
    Ok(credentials)
}

/// Opens or creates the store, and starts a node on it.
pub fn open_node(
    config: &NodeConfig,
    secrets: &NodeSecrets,
    runtime_record: &RuntimeRecord,
    notifier: Notifier,
    io_observer: IoObserver,
) -> Result<Node<TieredStore>, NodeError> {
    let map = Arc::new(ClusterMap::from_config(&config.cluster)?);
    let store_config = StoreConfig {
        layout: map.get_layout(),
        digest_key: derive_digest_key(secrets),
    };
    let mut store_options = StoreOptions::from_memory_bytes(config.store_memory.as_u64());
    store_options.is_only_replica = map.get_replication_factor() == 1;
    store_options.reserve_file_bytes = RESERVE_FILE_BYTES;
    if let Some(interval_us) = config.commit_interval_us {
        store_options.commit_interval = Duration::from_micros(interval_us.into());
    }
    let (directory, key) = (&config.data_directory, StorageKey(secrets.storage_key.0));
    let open_store = || {
        let notifier = Arc::clone(&notifier);
        TieredStore::open(
            directory,
            store_config,
            key.clone(),
            store_options,
            notifier,
        )
    };
    let store = match open_store() {
        // A start with a wrong `shard_count` leaves an unused store with that count.
        Err(StoreError::Incompatible { .. }) => {
            let is_unused = |store: &TieredStore| Ok(!Node::has_received_map(store)?);
            TieredStore::remove_if_unused(
                directory,
                store_config,
                key.clone(),
                store_options,
                is_unused,
            )?;
            open_store()?
        }
        result => result?,
    };
    store.set_io_observer(io_observer);
    if store.get_usage().fault_count > 0 {
        tracing::error!(
            "the store had damaged or missing files; everything that is intact is kept"
        );
    }
    let options = NodeOptions {
        runtime_record: runtime_record.read_history(),
        durable_record: runtime_record.read_durable_history(),
        birth_times: BirthTimes {
            store: read_birth_time_ns(directory.join(TieredStore::PERMANENT_FILE_NAME).metadata()),
            durable_file: runtime_record.read_position_birth_time_ns(),
        },
        noted_loss_number: runtime_record.read_loss_number(),
        ..build_options(config, secrets)?
    };
    let node = Node::new(options, map, store, rand::random(), Duration::ZERO)?;
    if node.get_status().counters.rejoins > 0 {
        tracing::warn!("the disk has lost data; rejoining as a new incarnation");
    }
    Ok(node)
}

/// Repeats `open_node` while the store has no space for its upgrade.
pub async fn retry_on_full_disk<T>(
    open_node: impl Fn() -> Result<T, NodeError>,
) -> Result<T, NodeError> {
    let mut has_logged_wait = false;
    loop {
        match open_node() {
            Err(NodeError::Store(StoreError::DiskFull)) => {}
            result => return result,
        }
        if !std::mem::replace(&mut has_logged_wait, true) {
            tracing::error!("the disk is full; the store opens once it has 1 MiB for its upgrade");
        }
        tokio::time::sleep(FULL_DISK_RETRY_DELAY).await;
    }
}

fn build_options(config: &NodeConfig, secrets: &NodeSecrets) -> Result<NodeOptions, NodeError> {
    let to_cells = |name, size: bytesize::ByteSize| match size.as_u64() / CELL_BYTES as u64 {
        0 => Err(NodeError::LimitTooSmall { name }),
        cell_count => Ok(cell_count),
    };
    to_cells("store_memory", config.store_memory)?;
    Ok(NodeOptions {
        node_id: config.node_id,
        runtime_record: None,
        durable_record: None,
        birth_times: Default::default(),
        noted_loss_number: 0,
        disks_are_never_restored: config.disks_are_never_restored,
        omitted_clause: None,
        requires_control_group: true,
        digest_key: derive_digest_key(secrets),
        mailbox_quota_cells: to_cells("mailbox_quota", config.mailbox_quota)?,
        capacity_cells: (config.capacity.map(|size| to_cells("capacity", size))).transpose()?,
        repair_cells_per_s: to_cells("repair_rate", config.repair_rate)?,
        move_cells_per_s: to_cells("move_rate", config.move_rate)?,
        scrub_cells_per_s: to_cells("scrub_rate", config.scrub_rate)?,
        tombstone_retention: Duration::from_secs(config.tombstone_retention_s.into()),
    })
}

fn derive_digest_key(secrets: &NodeSecrets) -> DigestKey {
    DigestKey(derive_bytes("digest key", &[&secrets.cluster_secret.0]))
}

/// Makes the credentials and the state directory durable, since either may be an unsynced copy. The
/// store is unreadable without its key.
pub fn sync_local_files(config: &NodeConfig) -> std::io::Result<()> {
    use std::io::ErrorKind::{NotFound, PermissionDenied};
    let mut directories = vec![
        config.credentials_directory.as_path(),
        config.get_state_directory(),
    ];
    directories.dedup();
    for directory in directories {
        let result =
            DiskFileSystem::open_unlocked(directory).and_then(|files| files.sync_all_files());
        if let Err(error) = result
            && !matches!(error.kind(), NotFound | PermissionDenied)
        {
            let message = format!("cannot sync directory={directory:?}: {error}");
            return Err(std::io::Error::new(error.kind(), message));
        }
    }
    Ok(())
}
