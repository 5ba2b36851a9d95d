//! Starting, reloading and stopping a gateway.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Once};
use std::time::{Instant, SystemTime};

use sorrel_net::device::DeviceAcceptor;
use sorrel_net::event_loop::{EventLoop, QueueSender};
use sorrel_net::link::LinkConnector;
use sorrel_net::listener::bind_listener;
use sorrel_net::metrics::serve_metrics;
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
use crate::connector::Connector;
use crate::discovery::Discovery;
use crate::error::GatewayError;
use crate::health::HealthState;
use crate::key_probe::watch_relay_key;
use crate::listener::{Listener, create_web_rejection_budget};
use crate::metrics::Metrics;
use crate::placement::WorkerLoads;
use crate::shedding::{ShedQuota, Shedder};
use crate::worker::{Command, Worker, WorkerContext};

const DEFAULT_MAX_WORKER_COUNT: usize = 4;

/// Admitted connections that wait for one connector. When it is full, the listener waits.
const CONNECTOR_QUEUE_LENGTH: usize = 1024;

/// File descriptors kept for runtimes, metrics and reloads, besides one per node link.
const RESERVED_FILE_COUNT: usize = 256;

/// One in this many device sockets is kept for telling devices to return later.
const REJECTION_SOCKET_DIVISOR: usize = 32;

/// A running gateway. Dropping it closes all connections at once.
pub struct Gateway {
    listen_address: SocketAddr,
    web_address: Option<SocketAddr>,
    metrics_address: SocketAddr,
    config: watch::Sender<Arc<GatewayConfig>>,
    connector: LinkConnector,
    metrics: Arc<Metrics>,
    shed_quota: Arc<ShedQuota>,
    health: Arc<HealthState>,
    listener: JoinSet<()>,
    /// The metrics endpoint and its checks, which outlast the listener.
    services: JoinSet<()>,
    /// Each task ends with one worker thread.
    workers: JoinSet<Result<(), GatewayError>>,
}

/// Stops a worker when its connector ends, also by a panic.
struct StopGuard(QueueSender<Command>);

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
    let metrics = Arc::new(Metrics::new());
    // The file may be older than a revocation, so no device is admitted before `Discovery` has asked a node.
    metrics.unchecked_tokens.set(1);
    let mut gateway = Gateway::start_with_metrics(initial_config.clone(), Arc::clone(&metrics))?;
    tracing::info!(listen_address = %gateway.listen_address, "gateway is listening");
    let mut shutdown = pin!(shutdown);
    let quota = Arc::clone(&gateway.shed_quota);
    let shedder = Shedder::new(Arc::clone(&metrics), quota, Instant::now());
    let mut discovery = Discovery::new(
        gateway.connector.clone(),
        gateway.config.clone(),
        shedder,
        metrics,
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
    pub fn start(config: GatewayConfig) -> Result<Self, GatewayError> {
        Self::start_with_metrics(config, Arc::default())
    }

    fn start_with_metrics(
        mut config: GatewayConfig,
        metrics: Arc<Metrics>,
    ) -> Result<Self, GatewayError> {
        let credentials = check_gateway_config(&config)?;
        let socket = bind_listener(config.listen_address)?;
        let web_socket = (config.web.as_ref().map(|web| bind_listener(web.listen))).transpose()?;
        let metrics_socket = bind_listener(config.metrics_address)?;
        let worker_count = get_worker_count(&config);
        let socket_count = get_device_socket_count(worker_count * config.nodes.len())?;
        let max_connection_count = socket_count - socket_count / REJECTION_SOCKET_DIVISOR;
        config.limits.connections = config.limits.connections.min(max_connection_count);

        let config = Arc::new(config);
        metrics
            .connection_limit
            .set(config.limits.connections as i64);
        let mut gateway = Self {
            listen_address: socket.local_addr()?,
            web_address: web_socket
                .as_ref()
                .map(|socket| socket.local_addr())
                .transpose()?,
            metrics_address: metrics_socket.local_addr()?,
            config: watch::Sender::new(Arc::clone(&config)),
            connector: LinkConnector::new(&credentials)?,
            metrics: Arc::clone(&metrics),
            shed_quota: Arc::default(),
            health: Arc::default(),
            listener: JoinSet::new(),
            services: JoinSet::new(),
            workers: JoinSet::new(),
        };
        let event_loops = (0..worker_count).map(|_| EventLoop::new());
        let event_loops = event_loops.collect::<io::Result<Vec<_>>>()?;
        let (queues, receivers): (Vec<_>, Vec<_>) =
            event_loops.iter().map(EventLoop::create_queue).unzip();
        let context = WorkerContext {
            metrics: Arc::clone(&metrics),
            loads: Arc::new(WorkerLoads::new(worker_count)),
            shed_quota: Arc::clone(&gateway.shed_quota),
            reachability: watch::Sender::default(),
            queues: queues.into(),
        };
        let acceptor = DeviceAcceptor::new(&credentials)?
            .with_max_ping_interval(config.timeouts.get_max_ping_interval());
        let mut connectors = Vec::new();
        for (index, (event_loop, commands)) in event_loops.into_iter().zip(receivers).enumerate() {
            let connector = Connector {
                worker_index: index,
                workers: context.clone(),
                config: gateway.config.subscribe(),
                acceptor: acceptor.clone(),
                link_connector: gateway.connector.clone(),
            };
            let (sender, receiver) = mpsc::channel(CONNECTOR_QUEUE_LENGTH);
            connectors.push(sender);
            let queue = context.queues[index].clone();
            spawn_thread("gateway-connect", move || {
                let _stop_guard = StopGuard(queue);
                if let Err(error) = connector.run(receiver) {
                    tracing::error!(%error, "cannot start a connector thread");
                }
            })?;
            gateway.spawn_worker(Worker::new(
                index,
                context.clone(),
                &config,
                event_loop,
                commands,
            ))?;
        }
        let secret = format!("{}{}", credentials.to_pem(), socket.local_addr()?);
        let budget_file = BudgetFile::open(Path::new(SHARED_MEMORY_DIRECTORY), secret.as_bytes());
        let rates = [
            config.limits.address_bytes_per_s,
            config.limits.address_reserved_bytes_per_s,
        ];
        budget_file.convert_to_rates(rates.map(|rate| rate.as_u64() as f64), SystemTime::now());
        let listener = Listener {
            reachability: context.reachability.subscribe(),
            config: gateway.config.subscribe(),
            connectors,
            admission: Admission::new(
                config.limits,
                config.exempt_networks.clone(),
                worker_count,
                Instant::now(),
            )
            .with_budget_file(budget_file),
            files: Arc::new(Semaphore::new(socket_count)),
            next_connector_index: 0.into(),
            proxy_header_timeout: config.proxy_protocol.then_some(config.timeouts.handshake),
            proxy_header_warning: Once::new(),
            web_rejections: create_web_rejection_budget(),
            metrics: Arc::clone(&metrics),
        };
        gateway.listener.spawn(listener.run(socket, web_socket));
        let (registry, health) = (metrics.build_registry(), Arc::clone(&gateway.health));
        (gateway.services).spawn(Arc::clone(&health).watch_workers(context.loads));
        let config = gateway.config.subscribe();
        let get_health = move || {
            let has_token = !config.borrow().list_accepted_tokens().is_empty();
            health.get_health(&metrics, has_token)
        };
        (gateway.services).spawn(serve_metrics(metrics_socket, registry, get_health));
        Ok(gateway)
    }

    /// Returns the address for devices, with the port that was bound.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Returns the address for browsers, with the port that was bound.
    pub fn get_web_address(&self) -> Option<SocketAddr> {
        self.web_address
    }

    /// Returns the address of `/metrics` and `/health`, with the port that was bound.
    pub fn get_metrics_address(&self) -> SocketAddr {
        self.metrics_address
    }

    /// Applies `access_tokens`, `credits_file`, `relay_key`, `notifier_address`, `nodes` and the certificate of `web`. The other keys need a restart.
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
            // A listener that lasts until the restart must not lose its TLS with the removed section.
            if config.web.is_some() {
                current.web_acceptor = config.web_acceptor;
            }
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

    /// Stops accepting, and closes the connections one by one, each once its writes are answered.
    pub async fn shut_down(mut self) -> Result<(), GatewayError> {
        self.health.is_stopping.store(true, Ordering::Relaxed);
        self.listener.shutdown().await;
        let results = std::mem::take(&mut self.workers).join_all().await;
        self.services.shutdown().await;
        results.into_iter().collect()
    }

    fn spawn_worker(&mut self, worker: Worker) -> io::Result<()> {
        let (result_sender, result_receiver) = oneshot::channel();
        spawn_thread("gateway-worker", move || {
            // It fails only if the gateway was dropped.
            let _ = result_sender.send(worker.run());
        })?;
        self.workers.spawn(async {
            Ok(result_receiver
                .await
                .map_err(|_| GatewayError::WorkerStopped)??)
        });
        Ok(())
    }
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        // It fails only if the worker has ended.
        let _ = self.0.send(Command::Stop);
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
