//! The node process: drives a [`Node`](sorrel_relay::Node) with sockets, a disk and a clock.
//!
//! One task owns the node and its store. Each link has a task that does TLS, decoding and channel
//! cryptography, and hands over everything that it has read as one batch.

mod directory_watch;
mod disk_monitor;
mod driver;
mod error;
mod gateway_link;
mod inbox;
mod link_threads;
mod metrics;
mod peer_links;
mod runtime_record;
mod start_warning;
mod startup;
mod tick_schedule;
mod timings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sorrel_net::Role;
use sorrel_net::link::{LinkAcceptor, LinkConnector, LinkListener};
use sorrel_net::listener::bind_listener;
use sorrel_net::process::{listen_for_shutdown, raise_open_file_limit};
use sorrel_net::secrets::{NodeCredentials, RelayKeySeed};
use sorrel_net::tick::create_runtime_builder;
use sorrel_store::Notifier;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;

pub use error::NodeError;
pub use startup::check_node_config;

use self::directory_watch::DirectoryWatch;
use self::disk_monitor::DiskMonitor;
use self::driver::{Driver, Handle, Observers, StoreSignal};
use self::link_threads::LinkThreads;
use self::runtime_record::RuntimeRecord;
use self::startup::open_node;
use self::timings::SharedTimings;
use sorrel_control::ControlPlane;
use sorrel_relay::{ChannelCache, GatewayId, NodeConfig, ShardKey};

/// Two hash tables at their highest load, 7/8: 69 MiB in all.
const CHANNEL_CACHE_CAPACITY: usize = 7 << 17;

/// Several times the links that gateways and peers open at once when a node starts.
const MAX_HANDSHAKE_COUNT: usize = 4096;

/// How long a node that has failed waits for its store to close.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Log lines are written by another thread.
const LOG_FLUSH_DELAY: Duration = Duration::from_millis(500);

/// Runs a node on its own runtime until SIGINT or SIGTERM.
pub fn run_node(config: &NodeConfig) -> Result<(), NodeError> {
    raise_open_file_limit()?;
    create_runtime_builder(Duration::from_micros(config.batch_interval_us.into()))
        .build()?
        .block_on(async { start_node(config, listen_for_shutdown()?, start_exit_timer).await })
}

/// Ends the process after [`EXIT_TIMEOUT`], because closing the store waits for threads that may hang.
fn start_exit_timer(error: &NodeError) {
    let error = error.to_string();
    let exit_process = move || {
        std::thread::sleep(EXIT_TIMEOUT);
        tracing::error!(%error, "exiting without closing the store after timeout={EXIT_TIMEOUT:?}");
        std::thread::sleep(LOG_FLUSH_DELAY);
        std::process::exit(1)
    };
    // Without the thread, the process still exits unless its disk hangs.
    let _ = (std::thread::Builder::new().name("exit-timer".to_owned())).spawn(exit_process);
}

/// Runs a node until `shutdown` completes, then finishes its writes and empties its log.
///
/// The future does the replication work and serves the links, so give it a current-thread runtime
/// of its own.
pub async fn serve_node(
    config: &NodeConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    start_node(config, shutdown, |_| {}).await
}

/// `on_failure` is called with the error that stops a running node, before its store is closed.
async fn start_node(
    config: &NodeConfig,
    shutdown: impl Future<Output = ()>,
    on_failure: fn(&NodeError),
) -> Result<(), NodeError> {
    let credentials = check_node_config(config)?;
    let connector = LinkConnector::new(&credentials.tls)?;
    sorrel_control::check_address_is_unused(config, &connector).await?;
    // Binding first keeps a second process with this configuration away from the data directory.
    let listener = Arc::new(bind_listener(config.listen_address)?);
    serve_store(config, &credentials, &listener, shutdown, on_failure).await
}

async fn serve_store(
    config: &NodeConfig,
    credentials: &NodeCredentials,
    listener: &Arc<TcpListener>,
    shutdown: impl Future<Output = ()>,
    on_failure: fn(&NodeError),
) -> Result<(), NodeError> {
    let store_signal = Arc::new(StoreSignal::new());
    let notifier: Notifier = {
        let store_signal = Arc::clone(&store_signal);
        Arc::new(move || store_signal.raise())
    };
    let directory_watch = DirectoryWatch::new(&config.data_directory)?;
    let runtime_record = RuntimeRecord::open(config, &credentials.secrets)?;
    startup::sync_local_files(config)?;
    let position_task = runtime_record.create_position_task();
    let timings = SharedTimings::default();
    let io_observer = timings.create_io_observer();
    let node = open_node(
        config,
        &credentials.secrets,
        &runtime_record,
        notifier,
        io_observer,
    )?;
    let connector = LinkConnector::new(&credentials.tls)?;
    let (core, port) = sorrel_control::connect_core(node.get_map());
    let control = ControlPlane::open(config, &credentials.secrets, connector, core).await?;
    directory_watch.check_path()?;
    let link_threads = LinkThreads::start(config.worker_threads)?;
    let scheduler = link_threads.create_scheduler();
    let relay_keys = credentials.secrets.relay_keys.iter();
    let relay_keys = relay_keys.map(RelayKeySeed::derive_private_key);
    let shard_key = ShardKey::from_cluster_secret(&credentials.secrets.cluster_secret.0);
    let cache = Arc::new(ChannelCache::new(
        relay_keys,
        shard_key,
        CHANNEL_CACHE_CAPACITY,
    ));
    let observers = Observers {
        disk_monitor: DiskMonitor::start(&config.data_directory)?,
        cache: Arc::clone(&cache),
        timings,
    };
    let (driver, handle) = Driver::new(
        (node, runtime_record),
        config,
        control.get_connector().clone(),
        store_signal,
        port,
        scheduler,
        observers,
    );

    let acceptor = LinkAcceptor::new(&credentials.tls)?;
    let metrics_listener = bind_listener(config.metrics_address)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(position_task);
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
    let stop_signal = Arc::new(Notify::new());
    let mut driver_task = JoinSet::new();
    driver_task.spawn(driver.run(Arc::clone(&stop_signal).notified_owned()));
    let forward_shutdown = async {
        shutdown.await;
        stop_signal.notify_one();
        std::future::pending::<std::convert::Infallible>().await
    };
    let result = tokio::select! {
        Some(result) = driver_task.join_next() => {
            result.expect("the driver does not panic").map_err(NodeError::from)
        }
        error = directory_watch.wait_for_replacement() => Err(error),
        never = forward_shutdown => match never {},
        never = link_threads.follow_load() => match never {},
        Some(result) = control_task.join_next() => {
            Err(result.expect("the control plane does not panic").into())
        }
    };
    if let Err(error) = &result {
        on_failure(error);
    }
    driver_task.shutdown().await;
    control_task.shutdown().await;
    tasks.shutdown().await;
    let control_stamp = control.stop().await;
    result?.finish_stop(control_stamp).inspect_err(on_failure)
}

async fn accept_links(
    listener: Arc<TcpListener>,
    acceptor: LinkAcceptor,
    cache: Arc<ChannelCache>,
    handle: Handle,
    control: Arc<ControlPlane>,
) {
    let mut listener = LinkListener::new(&listener, acceptor, MAX_HANDSHAKE_COUNT);
    let mut links = JoinSet::new();
    let mut logged_ids = BTreeSet::new();
    let mut logged_digests = BTreeSet::new();
    for link_number in 0.. {
        let link = listener.accept_link().await;
        while links.try_join_next().is_some() {}
        if control.is_link_revoked(&link) {
            if logged_digests.insert(link.get_certificate_digest().to_owned()) {
                tracing::warn!(
                    "refusing the links of a removed gateway; stop it and erase its directory"
                );
            }
            continue;
        }
        if let role @ Role::Node(node_id) = link.get_peer_role()
            && control.get_connector().is_excluded(role)
        {
            if logged_ids.insert(node_id) {
                tracing::warn!(
                    node_id = node_id.0,
                    "refusing the links of a removed node; stop it and erase its directory"
                );
            }
            continue;
        }
        let (cache, handle, control) = (Arc::clone(&cache), handle.clone(), Arc::clone(&control));
        links.spawn(async move {
            match link.get_peer_role() {
                _ if link.is_control() => control.serve_link(link).await,
                Role::Gateway => {
                    let Some(revocation) = control.admit_gateway(&link).await else {
                        return;
                    };
                    let gateway_id = GatewayId(link_number);
                    gateway_link::serve_link(link, revocation, gateway_id, cache, handle).await;
                }
                Role::Node(node_id) => peer_links::serve_accepted_link(link, node_id, handle).await,
                Role::Operator | Role::Notifier => {}
            }
        });
    }
}
