//! The node process: drives a [`Node`](sorrel_relay::Node) with sockets, a disk and a clock.
//!
//! One thread owns the node and its store, and serves the links too unless it is busy. A Tokio runtime
//! on the calling thread has the handshakes, the control plane and the metrics.

mod acceptor;
mod awaited_output;
mod directory_watch;
mod disk_monitor;
mod driver;
mod error;
mod links;
mod metrics;
mod peer_links;
mod reporter;
mod round_budget;
mod runtime_record;
mod stages;
mod start_warning;
mod startup;
mod tick_schedule;
mod timings;

use std::sync::Arc;
use std::time::Duration;

use sorrel_net::event_loop::{EventLoop, QueueSender};
use sorrel_net::link::{LinkAcceptor, LinkConnector, bind_link_listener};
use sorrel_net::listener::bind_listener;
use sorrel_net::process::{
    listen_for_shutdown, raise_open_file_limit, run_main_future, spawn_thread,
};
use sorrel_net::secrets::{NodeCredentials, RelayKeySeed};
use sorrel_store::Notifier;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub use error::NodeError;
pub use startup::check_node_config;

use self::directory_watch::DirectoryWatch;
use self::disk_monitor::DiskMonitor;
use self::driver::{Command, Driver};
use self::reporter::Reporter;
use self::runtime_record::RuntimeRecord;
use self::startup::open_node;
use self::timings::SharedTimings;
use sorrel_control::ControlPlane;
use sorrel_relay::{ChannelCache, NodeConfig, ShardKey};

/// It keeps about 917,000 channels, where the peak needs 750,000 per node. Full, it takes 138 MiB.
const CHANNEL_CACHE_CAPACITY: usize = 7 << 18;

/// How long a node that has failed waits for its store to close.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Log lines are written by another thread.
const LOG_FLUSH_DELAY: Duration = Duration::from_millis(500);

/// Runs a node on its own runtime until SIGINT or SIGTERM.
pub fn run_node(config: &NodeConfig) -> Result<(), NodeError> {
    raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    run_main_future(runtime, async {
        start_node(config, listen_for_shutdown()?, start_exit_timer).await
    })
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
    let listener = Arc::new(bind_link_listener(config.listen_address)?);
    serve_store(config, &credentials, &listener, shutdown, on_failure).await
}

async fn serve_store(
    config: &NodeConfig,
    credentials: &NodeCredentials,
    listener: &Arc<TcpListener>,
    shutdown: impl Future<Output = ()>,
    on_failure: fn(&NodeError),
) -> Result<(), NodeError> {
    let event_loop = EventLoop::new()?;
    let waker = event_loop.create_waker();
    let notifier: Notifier = Arc::new(move || waker.wake_by_ref());
    let directory_watch = DirectoryWatch::new(&config.data_directory)?;
    let runtime_record = RuntimeRecord::open(config, &credentials.secrets)?;
    startup::sync_local_files(config)?;
    let position_task = runtime_record.create_position_task();
    let timings = SharedTimings::default();
    let mut shutdown = std::pin::pin!(shutdown);
    let open_node = || {
        let (notifier, io_observer) = (Arc::clone(&notifier), timings.create_io_observer());
        open_node(
            config,
            &credentials.secrets,
            &runtime_record,
            notifier,
            io_observer,
        )
    };
    let node = tokio::select! {
        biased;
        result = startup::retry_on_full_disk(open_node) => result?,
        () = &mut shutdown => return Ok(()),
    };
    let connector = LinkConnector::new(&credentials.tls)?;
    let (core, port) = sorrel_control::connect_core(node.get_map());
    let control = ControlPlane::open(config, &credentials.secrets, connector, core).await?;
    let port = control.attach_port(port);
    directory_watch.check_path()?;
    let relay_keys = credentials.secrets.relay_keys.iter();
    let relay_keys = relay_keys.map(RelayKeySeed::derive_private_key);
    let shard_key = ShardKey::from_cluster_secret(&credentials.secrets.cluster_secret.0);
    let cache = Arc::new(ChannelCache::new(
        relay_keys,
        shard_key,
        CHANNEL_CACHE_CAPACITY,
    ));
    let (reporter, report) = Reporter::new(
        config.node_id,
        node.get_status(),
        DiskMonitor::start(&config.data_directory)?,
        Arc::clone(&cache),
        timings.clone(),
    );
    let connector = control.get_connector().clone();
    let (mut driver, commands) = Driver::new(
        (node, runtime_record),
        config,
        event_loop,
        connector,
        port,
        cache,
        reporter,
    );

    let acceptor = LinkAcceptor::new(&credentials.tls)?;
    let metrics_listener = bind_listener(config.metrics_address)?;
    let mut tasks = JoinSet::new();
    tasks.spawn(position_task);
    tasks.spawn(metrics::serve_status(
        metrics_listener,
        report,
        timings,
        Arc::clone(&control),
    ));
    tasks.spawn(acceptor::accept_links(
        Arc::clone(listener),
        acceptor,
        commands.clone(),
        Arc::clone(&control),
    ));
    let (result_sender, mut driver_result) = oneshot::channel();
    let abort_guard = AbortOnDrop(commands.clone());
    spawn_thread("node", move || {
        let result = driver.run();
        // Nobody waits for it if this future was dropped.
        let _ = result_sender.send((driver, result));
    })?;
    tracing::info!(node_id = config.node_id.0, "node started");
    let mut control_task = JoinSet::new();
    control_task.spawn(Arc::clone(&control).run());
    let failure = async {
        let forward_shutdown = async {
            shutdown.await;
            let _ = commands.send(Command::Stop);
            std::future::pending::<std::convert::Infallible>().await
        };
        tokio::select! {
            error = directory_watch.wait_for_replacement() => error,
            Some(result) = control_task.join_next() => {
                result.expect("the control plane does not panic").into()
            }
            never = forward_shutdown => match never {},
        }
    };
    let (mut driver, result) = tokio::select! {
        result = &mut driver_result => {
            let (driver, result) = result.expect("the driver does not panic");
            (driver, result.inspect_err(on_failure))
        }
        error = failure => {
            on_failure(&error);
            drop(abort_guard);
            (driver_result.await.expect("the driver does not panic").0, Err(error))
        }
    };
    control_task.shutdown().await;
    tasks.shutdown().await;
    let control_stamp = control.stop().await;
    result?;
    driver.finish_stop(control_stamp).inspect_err(on_failure)
}

/// Ends the driver's thread with the future that has started it.
struct AbortOnDrop(QueueSender<Command>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        // It fails if the driver is gone.
        let _ = self.0.send(Command::Abort);
    }
}
