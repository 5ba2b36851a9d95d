//! A worker thread: a single-threaded runtime with one task per connection and per node link.
//!
//! A request never changes threads, so forwarding needs no contended lock and wakes no other
//! thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use sorrel_net::AccessToken;
use sorrel_net::device::{AcceptError, CloseReason, DeviceAcceptor, MessageSocket, SocketError};
use sorrel_net::link::{LinkConnector, LinkError, LinkReader};
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::NodeId;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{MissedTickBehavior, sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::admission::Permit;
use crate::config::{GatewayConfig, NodeAddress, Timeouts};
use crate::failure_detector::TICK_INTERVAL;
use crate::metrics::Metrics;
use crate::router::{ConnectionId, Directive, LINK_QUEUE_BYTES, Router};

/// For a device to receive its close reason.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// An admitted connection on its way to a worker.
pub(crate) struct Admitted {
    pub stream: std::net::TcpStream,
    /// Held until the socket is closed.
    pub permits: (Permit, OwnedSemaphorePermit),
}

/// What all workers have in common.
#[derive(Clone)]
pub(crate) struct WorkerContext {
    pub config: watch::Receiver<Arc<GatewayConfig>>,
    pub acceptor: DeviceAcceptor,
    pub connector: LinkConnector,
    pub metrics: Arc<Metrics>,
}

struct Worker {
    context: WorkerContext,
    timeouts: Timeouts,
    router: RefCell<Router>,
}

/// Why a node link ended.
#[derive(Debug, thiserror::Error)]
enum LinkEnd {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// Serves `connections` on the calling thread until that channel closes, then drains them.
pub(crate) fn run_worker(
    context: WorkerContext,
    connections: mpsc::Receiver<Admitted>,
) -> io::Result<()> {
    let config = Arc::clone(&context.config.borrow());
    let batch_interval = config.timeouts.batch;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(move || wait_for_batch(batch_interval))
        .on_thread_unpark(|| WOKEN_AT.set(Some(Instant::now())))
        .build_local(Default::default())?;
    let router = Router::new(&config, Arc::clone(&context.metrics), Instant::now());
    let worker = Rc::new(Worker {
        context,
        timeouts: config.timeouts,
        router: RefCell::new(router),
    });
    runtime.block_on(async {
        tokio::select! {
            () = worker.run_ticks() => {}
            () = worker.follow_config() => {}
            () = worker.serve_connections(connections) => {}
        }
    });
    Ok(())
}

thread_local! {
    static WOKEN_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Delays the next poll for input until `interval` after the last one. A wake-up and a link write
/// cost more than forwarding a request, and this way many requests share them
/// (`journal/gateway-threads-and-batching.md`).
fn wait_for_batch(interval: Duration) {
    if let Some(woken_at) = WOKEN_AT.get() {
        std::thread::sleep(interval.saturating_sub(woken_at.elapsed()));
    }
}

impl Worker {
    async fn run_ticks(&self) {
        let mut interval = tokio::time::interval(TICK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.router.borrow_mut().handle_tick(Instant::now());
        }
    }

    /// Keeps one link task per configured node. Returns when the gateway is dropped.
    async fn follow_config(self: &Rc<Self>) {
        let mut receiver = self.context.config.clone();
        let mut links = BTreeMap::new();
        loop {
            let config = Arc::clone(&receiver.borrow_and_update());
            self.apply_config(&config, &mut links);
            if receiver.changed().await.is_err() {
                return;
            }
        }
    }

    fn apply_config(
        self: &Rc<Self>,
        config: &GatewayConfig,
        links: &mut BTreeMap<NodeId, (NodeAddress, JoinHandle<()>)>,
    ) {
        let now = Instant::now();
        let mut router = self.router.borrow_mut();
        router.apply_credentials(config, now);
        for (node_id, (_, task)) in links.extract_if(.., |_, link| !config.nodes.contains(&link.0))
        {
            task.abort();
            router.remove_node(node_id, now);
        }
        for node in &config.nodes {
            links.entry(node.id).or_insert_with(|| {
                router.add_node(node.id);
                let task = spawn_local(Rc::clone(self).maintain_link(node.clone()));
                (node.clone(), task)
            });
        }
    }

    async fn maintain_link(self: Rc<Self>, node: NodeAddress) {
        let node_id = node.id.0;
        let mut delay = MIN_RECONNECT_DELAY;
        let mut is_outage_logged = false;
        loop {
            match self.context.connector.connect(&node.address, node.id).await {
                Ok(link) => {
                    tracing::info!(node_id, "node link is open");
                    let opened_at = Instant::now();
                    let (reader, sender) = link.split(LINK_QUEUE_BYTES);
                    self.router.borrow_mut().handle_link_opened(node.id, sender);
                    let Err(error) = self.read_link(node.id, reader).await;
                    tracing::warn!(node_id, %error, "node link is lost");
                    let now = Instant::now();
                    self.router.borrow_mut().handle_link_closed(node.id, now);
                    is_outage_logged = false;
                    if now - opened_at > MAX_RECONNECT_DELAY {
                        delay = MIN_RECONNECT_DELAY;
                    }
                }
                Err(error) if !is_outage_logged => {
                    tracing::warn!(node_id, %error, "cannot connect to node");
                    is_outage_logged = true;
                }
                Err(_) => {}
            }
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay = (delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn read_link(
        &self,
        node_id: NodeId,
        mut reader: LinkReader,
    ) -> Result<std::convert::Infallible, LinkEnd> {
        loop {
            let message = reader.read_message().await?;
            let mut router = self.router.borrow_mut();
            router.handle_node_message(node_id, message, Instant::now())?;
        }
    }

    async fn serve_connections(self: &Rc<Self>, mut connections: mpsc::Receiver<Admitted>) {
        let tasks = TaskTracker::new();
        while let Some(admitted) = connections.recv().await {
            tasks.spawn_local(Rc::clone(self).serve_connection(admitted));
        }
        tasks.close();
        self.router.borrow_mut().start_draining(Instant::now());
        // Every write is answered by its deadline. Whatever remains then is a stalled device.
        let _ = timeout(self.timeouts.write + CLOSE_TIMEOUT, tasks.wait()).await;
    }

    /// The handshake and the close are boxed, so that an open connection's task stays small.
    async fn serve_connection(self: Rc<Self>, admitted: Admitted) {
        let metrics = &self.context.metrics;
        let Admitted { stream, permits } = admitted;
        let (mut socket, access_token) = match Box::pin(self.run_handshake(stream)).await {
            Ok(connection) => connection,
            Err(reason) => return metrics.rejected_connections.increment(reason),
        };
        metrics.accepted_connections.inc();
        let id = self.router.borrow_mut().add_connection(
            access_token,
            permits.0.find_reserved_budget(),
            Instant::now(),
        );
        let result = poll_fn(|context| self.poll_connection(id, &mut socket, context)).await;
        self.router.borrow_mut().remove_connection(id);
        let reason = match result {
            Ok(reason) => reason,
            Err(SocketError::MessageTooLarge) => CloseReason::MessageTooLarge,
            Err(SocketError::Malformed) => CloseReason::Malformed,
            Err(_) => return metrics.closed_connections.increment("peer"),
        };
        metrics
            .closed_connections
            .increment(get_close_label(reason));
        // The connection ends whether or not the device learns why.
        let _ = Box::pin(timeout(CLOSE_TIMEOUT, socket.close(reason))).await;
        drop(permits);
    }

    /// The error is the `reason` label of the rejection.
    async fn run_handshake(
        &self,
        stream: std::net::TcpStream,
    ) -> Result<(MessageSocket, AccessToken), &'static str> {
        let stream = TcpStream::from_std(stream).map_err(|_| "handshake")?;
        let config = Arc::clone(&self.context.config.borrow());
        let handshake = self.context.acceptor.accept(stream, &config.access_tokens);
        match timeout(self.timeouts.handshake, handshake).await {
            Ok(Ok((socket, access_token))) => {
                if config.access_tokens.last() != Some(&access_token) {
                    self.context.metrics.old_token_connections.inc();
                }
                Ok((socket, access_token))
            }
            Ok(Err(AcceptError::Unauthorized)) => Err("unauthorized"),
            Ok(Err(AcceptError::UnsupportedVersion)) => Err("version"),
            Ok(Err(AcceptError::Malformed | AcceptError::Io(_))) => Err("handshake"),
            Err(_) => Err("timeout"),
        }
    }

    fn poll_connection(
        &self,
        id: ConnectionId,
        socket: &mut MessageSocket,
        context: &mut Context<'_>,
    ) -> Poll<Result<CloseReason, SocketError>> {
        let mut router = self.router.borrow_mut();
        let now = Instant::now();
        router.check_output_progress(id, || socket.sample_transfer(), now);
        loop {
            // The socket holds one message at a time, so the router accounts for the rest.
            while socket.poll_flush(context)?.is_ready()
                && let Some(message) = router.pop_message(id, now)
            {
                socket.queue_message(message)?;
            }
            let was_blocked = socket.get_unflushed_bytes() > 0;
            match router.poll_directive(id, context.waker(), now) {
                Directive::Close(reason) => return Poll::Ready(Ok(reason)),
                Directive::Pause => return Poll::Pending,
                Directive::Read => {}
            }
            let previous_bytes = socket.get_received_bytes();
            if let Poll::Ready(message) = socket.poll_receive(context)? {
                router.handle_device_message(id, &message, now);
                continue;
            }
            if socket.get_received_bytes() > previous_bytes {
                router.handle_partial_input(id, now);
            }
            // Receiving also writes, and may have made room for the next message.
            if !was_blocked || socket.get_unflushed_bytes() > 0 {
                return Poll::Pending;
            }
        }
    }
}

fn get_close_label(reason: CloseReason) -> &'static str {
    match reason {
        CloseReason::Shutdown => "shutdown",
        CloseReason::Malformed => "malformed",
        CloseReason::MessageTooLarge => "too_large",
        CloseReason::Idle => "idle",
        CloseReason::SlowReader => "slow_reader",
        CloseReason::Unauthorized => "unauthorized",
    }
}
