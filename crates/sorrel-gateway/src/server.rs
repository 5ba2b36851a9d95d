//! Starting, reloading and stopping a gateway.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::{Instant, SystemTime};

use sorrel_net::device::DeviceAcceptor;
use sorrel_net::link::LinkConnector;
use sorrel_net::listener::bind_listener;
use sorrel_net::metrics::{Health, serve_metrics};
use sorrel_net::process::{raise_open_file_limit, spawn_thread};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::admission::Admission;
use crate::budget_file::{BudgetFile, SHARED_MEMORY_DIRECTORY};
use crate::config::{GatewayConfig, NodeAddress};
use crate::config_check::{
    check_gateway_config, load_gateway_config, validate_config, validate_key_change,
};
use crate::discovery::Discovery;
use crate::error::GatewayError;
use crate::key_probe::watch_relay_key;
use crate::listener::Listener;
use crate::metrics::Metrics;
use crate::placement::WorkerLoads;
use crate::shedding::{ShedQuota, Shedder};
use crate::worker::{Admitted, Established, WorkerContext, run_worker};

const DEFAULT_MAX_WORKER_COUNT: usize = 4;

/// Admitted connections that wait for one worker. When it is full, the listener waits.
const WORKER_QUEUE_LENGTH: usize = 1024;

/// File descriptors kept for runtimes, metrics and reloads, besides one per node link.
const RESERVED_FILE_COUNT: usize = 256;

/// One in this many device sockets is kept for telling devices to return later.
const REJECTION_SOCKET_DIVISOR: usize = 32;

/// A running gateway. Dropping it closes all connections at once.
pub struct Gateway {
    listen_address: SocketAddr,
    metrics_address: SocketAddr,
    config: watch::Sender<Arc<GatewayConfig>>,
    connector: LinkConnector,
    metrics: Arc<Metrics>,
    shed_quota: Arc<ShedQuota>,
    /// The listener and the metrics endpoint.
    services: JoinSet<()>,
    /// Each task ends with one worker thread.
    workers: JoinSet<Result<(), GatewayError>>,
}

/// Runs the gateway that `config_file` describes until `shutdown` completes, then drains it.
///
/// The configured nodes are a starting point: the gateway follows the list that they report.
/// SIGHUP reloads the file. An invalid file is logged and changes nothing.
pub async fn run_gateway(
    config_file: &Path,
    shutdown: impl Future<Output = ()>,
) -> Result<(), GatewayError> {
    let mut hangup = signal(SignalKind::hangup())?;
    let initial_config = load_gateway_config(config_file)?;
    let mut gateway = Gateway::start(initial_config.clone())?;
    tracing::info!(listen_address = %gateway.listen_address, "gateway is listening");
    let mut shutdown = pin!(shutdown);
    let (metrics, quota) = (
        Arc::clone(&gateway.metrics),
        Arc::clone(&gateway.shed_quota),
    );
    let shedder = Shedder::new(metrics, quota, Instant::now());
    let mut discovery = Discovery::new(
        gateway.connector.clone(),
        gateway.config.subscribe(),
        shedder,
    );
    let mut key_probe = pin!(watch_relay_key(
        gateway.connector.clone(),
        gateway.config.subscribe(),
        Arc::clone(&gateway.metrics),
    ));
    loop {
        tokio::select! {
            never = &mut key_probe => match never {},
            () = &mut shutdown => return gateway.shut_down().await,
            error = gateway.wait_for_failure() => return Err(error),
            nodes = discovery.wait_for_change() => {
                let node_count = nodes.len();
                match gateway.set_nodes(nodes) {
                    Ok(()) => tracing::info!(node_count, "the node list changed"),
                    Err(error) => tracing::error!(%error, "ignored a node list"),
                }
            }
            _ = hangup.recv() => {
                let result = load_gateway_config(config_file).and_then(|mut config| {
                    let keys = initial_config.list_restart_keys(&config);
                    if !keys.is_empty() {
                        tracing::warn!(?keys, "these changed settings apply only after a restart");
                    }
                    if discovery.has_list() {
                        keep_nodes(&mut config, &gateway.config.borrow().nodes);
                    }
                    gateway.reload(config)
                });
                match result {
                    Ok(()) => tracing::info!("reloaded access_tokens, credits_file, relay_key, notifier_address and nodes"),
                    Err(error) => tracing::error!(%error, "kept the previous configuration"),
                }
            }
        }
    }
}

impl Gateway {
    /// Binds the addresses and starts the worker threads. Call it within a Tokio runtime.
    pub fn start(mut config: GatewayConfig) -> Result<Self, GatewayError> {
        let credentials = check_gateway_config(&config)?;
        let socket = bind_listener(config.listen_address)?;
        let metrics_socket = bind_listener(config.metrics_address)?;
        let worker_count = get_worker_count(&config);
        let socket_count = get_device_socket_count(worker_count * config.nodes.len())?;
        let max_connection_count = socket_count - socket_count / REJECTION_SOCKET_DIVISOR;
        config.limits.connections = config.limits.connections.min(max_connection_count);

        let config = Arc::new(config);
        let metrics = Arc::new(Metrics::new());
        metrics
            .connection_limit
            .set(config.limits.connections as i64);
        let mut gateway = Self {
            listen_address: socket.local_addr()?,
            metrics_address: metrics_socket.local_addr()?,
            config: watch::Sender::new(Arc::clone(&config)),
            connector: LinkConnector::new(&credentials)?,
            metrics: Arc::clone(&metrics),
            shed_quota: Arc::default(),
            services: JoinSet::new(),
            workers: JoinSet::new(),
        };
        let (established_senders, established_receivers): (Vec<_>, Vec<_>) =
            (0..worker_count).map(|_| mpsc::unbounded_channel()).unzip();
        let context = WorkerContext {
            loads: Arc::new(WorkerLoads::new(worker_count)),
            shed_quota: Arc::clone(&gateway.shed_quota),
            reachability: watch::Sender::default(),
            established_senders: established_senders.into(),
            config: gateway.config.subscribe(),
            acceptor: DeviceAcceptor::new(&credentials)?
                .with_max_ping_interval(config.timeouts.get_max_ping_interval()),
            connector: gateway.connector.clone(),
            metrics: Arc::clone(&metrics),
        };
        let workers = (established_receivers.into_iter().enumerate())
            .map(|(index, established)| gateway.spawn_worker(index, context.clone(), established));
        let secret = format!("{}{}", credentials.to_pem(), socket.local_addr()?);
        let budget_file = BudgetFile::open(Path::new(SHARED_MEMORY_DIRECTORY), secret.as_bytes());
        let rates = [
            config.limits.address_bytes_per_s,
            config.limits.address_reserved_bytes_per_s,
        ];
        budget_file.convert_to_rates(rates.map(|rate| rate.as_u64() as f64), SystemTime::now());
        let listener = Listener {
            reachability: context.reachability.subscribe(),
            workers: workers.collect::<io::Result<_>>()?,
            admission: Admission::new(
                config.limits,
                config.exempt_networks.clone(),
                worker_count,
                Instant::now(),
            )
            .with_budget_file(budget_file),
            files: Arc::new(Semaphore::new(socket_count)),
            next_worker_index: 0.into(),
            proxy_header_timeout: config.proxy_protocol.then_some(config.timeouts.handshake),
            proxy_header_warning: Once::new(),
            metrics: Arc::clone(&metrics),
        };
        gateway.services.spawn(listener.run(socket));
        let registry = metrics.build_registry();
        let is_healthy = move || !metrics.is_isolated() && metrics.unusable_relay_key.get() == 0;
        gateway
            .services
            .spawn(serve_metrics(metrics_socket, registry, move || {
                Health::from_readiness(is_healthy())
            }));
        Ok(gateway)
    }

    /// Returns the address for devices, with the port that was bound.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Returns the address of `/metrics` and `/health`, with the port that was bound.
    pub fn get_metrics_address(&self) -> SocketAddr {
        self.metrics_address
    }

    /// Applies `access_tokens`, `credits_file`, `relay_key`, `notifier_address` and `nodes`. The other keys need a restart.
    pub fn reload(&self, config: GatewayConfig) -> Result<(), GatewayError> {
        validate_config(&config)?;
        validate_key_change(&self.config.borrow(), &config)?;
        self.config.send_modify(|current| {
            let current = Arc::make_mut(current);
            current.access_tokens = config.access_tokens;
            current.relay_key = config.relay_key;
            current.verifying_key = config.verifying_key.or(current.verifying_key);
            current.notifier_address = config.notifier_address;
            current.credit_policy = config.credit_policy;
            current.nodes = config.nodes;
        });
        Ok(())
    }

    /// Replaces the node list. Requests on a removed node move to the others.
    pub fn set_nodes(&self, nodes: Vec<NodeAddress>) -> Result<(), GatewayError> {
        let config = GatewayConfig::clone(&self.config.borrow());
        self.reload(GatewayConfig { nodes, ..config })
    }

    /// Completes if a worker thread stops by itself. Cancel safe.
    pub async fn wait_for_failure(&mut self) -> GatewayError {
        match self.workers.join_next().await {
            Some(Ok(Err(error))) => error,
            _ => GatewayError::WorkerStopped,
        }
    }

    /// Stops accepting, answers the open writes, and closes each connection with a reason.
    pub async fn shut_down(mut self) -> Result<(), GatewayError> {
        self.services.shutdown().await;
        std::mem::take(&mut self.workers)
            .join_all()
            .await
            .into_iter()
            .collect()
    }

    fn spawn_worker(
        &mut self,
        index: usize,
        context: WorkerContext,
        established: mpsc::UnboundedReceiver<Established>,
    ) -> io::Result<mpsc::Sender<Admitted>> {
        let (sender, receiver) = mpsc::channel(WORKER_QUEUE_LENGTH);
        let (result_sender, result_receiver) = oneshot::channel();
        spawn_thread("gateway-worker", move || {
            // It fails only if the gateway was dropped.
            let _ = result_sender.send(run_worker(index, context, receiver, established));
        })?;
        self.workers.spawn(async {
            Ok(result_receiver
                .await
                .map_err(|_| GatewayError::WorkerStopped)??)
        });
        Ok(sender)
    }
}

/// Adds the nodes in use to `config`, so that a reload of an older list closes no link.
fn keep_nodes(config: &mut GatewayConfig, nodes: &[NodeAddress]) {
    let listed_ids: BTreeSet<_> = config.nodes.iter().map(|node| node.id).collect();
    let unlisted = nodes.iter().filter(|node| !listed_ids.contains(&node.id));
    config.nodes.extend(unlisted.cloned());
}

/// Returns how many device sockets the open-file limit allows, after raising it.
fn get_device_socket_count(link_count: usize) -> io::Result<usize> {
    let file_limit = raise_open_file_limit()?.min(Semaphore::MAX_PERMITS as u64) as usize;
    let socket_count = file_limit.saturating_sub(RESERVED_FILE_COUNT + link_count);
    Ok(socket_count.max(file_limit / 2))
}

fn get_worker_count(config: &GatewayConfig) -> usize {
    let cpu_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_count = cpu_count.min(DEFAULT_MAX_WORKER_COUNT);
    config
        .worker_threads
        .map_or(default_count, NonZeroUsize::get)
}
