//! A worker thread: a single-threaded runtime with one task per connection and per node link.
//!
//! A request never changes threads, so forwarding needs no contended lock and wakes no other
//! thread.

mod notifier_link;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use sorrel_net::AccessToken;
use sorrel_net::device::{AcceptError, CloseReason, DeviceAcceptor, MessageSocket, SocketError};
use sorrel_net::link::{LinkConnector, LinkError, LinkReader};
use sorrel_net::tick::create_runtime_builder;
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::NodeId;
use sorrel_wire::notifier::NotifierRequest;
use sorrel_wire::relay_key::SignedRelayKey;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, watch};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{MissedTickBehavior, interval_at, sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::admission::Permit;
use crate::config::{GatewayConfig, NodeAddress, Timeouts};
use crate::failure_detector::TICK_INTERVAL;
use crate::metrics::Metrics;
use crate::placement::{LoadSampler, WorkerLoads};
use crate::router::{ConnectionId, Directive, LINK_QUEUE_BYTES, Reachability, Router};
use crate::shedding::ShedQuota;

/// For a device to receive its close reason.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a worker without connections runs its timers, which then only ping the nodes.
const IDLE_TIMER_INTERVAL: Duration = Duration::from_secs(1);

/// Least time between two moves of a connection. One that saturates any worker would never rest.
const MOVE_INTERVAL: Duration = Duration::from_secs(60);

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// An admitted connection on its way to a worker.
pub(crate) struct Admitted {
    pub stream: std::net::TcpStream,
    /// Held until the socket is closed.
    pub permits: (Permit, OwnedSemaphorePermit),
}

/// A connection that has completed its handshake.
pub(crate) struct Established {
    socket: MessageSocket,
    access_token: AccessToken,
    permits: (Permit, OwnedSemaphorePermit),
    /// If it comes from a busy worker, the time of the move and the relay key that the device has.
    last_move: Option<Box<(Instant, SignedRelayKey)>>,
    /// It has its will here only while it moves.
    will: Option<Box<NotifierRequest>>,
}

/// Why a worker stops serving a connection.
enum Departure {
    Close(CloseReason),
    Move { worker_index: usize },
}

/// What all workers have in common.
#[derive(Clone)]
pub(crate) struct WorkerContext {
    pub config: watch::Receiver<Arc<GatewayConfig>>,
    pub acceptor: DeviceAcceptor,
    pub connector: LinkConnector,
    pub metrics: Arc<Metrics>,
    pub loads: Arc<WorkerLoads>,
    pub shed_quota: Arc<ShedQuota>,
    /// That of the first worker, which is the first to get connections.
    pub reachability: watch::Sender<Reachability>,
    /// One queue per worker. The permits of the connections bound them.
    pub established_senders: Arc<[mpsc::UnboundedSender<Established>]>,
}

struct Worker {
    index: usize,
    context: WorkerContext,
    timeouts: Timeouts,
    router: RefCell<Router>,
    connection_added: Notify,
    load_sampler: RefCell<LoadSampler>,
    /// The total time of handshakes. All workers share those, so placement ignores it.
    handshake_duration: Cell<Duration>,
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
    index: usize,
    context: WorkerContext,
    connections: mpsc::Receiver<Admitted>,
    established: mpsc::UnboundedReceiver<Established>,
) -> io::Result<()> {
    let config = Arc::clone(&context.config.borrow());
    let runtime = create_runtime_builder(config.timeouts.batch).build_local(Default::default())?;
    let metrics = Arc::clone(&context.metrics);
    let router = Router::new(&config, metrics, rand::make_rng(), Instant::now());
    let worker = Rc::new(Worker {
        index,
        context,
        timeouts: config.timeouts,
        router: RefCell::new(router),
        connection_added: Notify::new(),
        load_sampler: RefCell::new(LoadSampler::new(index, Instant::now())),
        handshake_duration: Cell::default(),
    });
    runtime.block_on(async {
        spawn_local(Rc::clone(&worker).run_timers());
        spawn_local(Rc::clone(&worker).follow_notifier_address());
        tokio::select! {
            () = worker.follow_config() => {}
            () = worker.serve_connections(connections, established) => {}
        }
    });
    Ok(())
}

impl Worker {
    async fn run_timers(self: Rc<Self>) {
        let mut interval = interval_at(tokio::time::Instant::now() + TICK_INTERVAL, TICK_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.router.borrow_mut().handle_tick(Instant::now());
            self.update_reachability();
            self.sample_load();
            if self.router.borrow().count_connections() > 0 {
                let count = self.context.shed_quota.take_share();
                self.router.borrow_mut().shed_connections(count);
            }
            if self.router.borrow().is_idle() {
                let _ = timeout(IDLE_TIMER_INTERVAL, self.connection_added.notified()).await;
            }
            interval.tick().await;
        }
    }

    fn update_reachability(&self) {
        let mut router = self.router.borrow_mut();
        router.probe_reachability(Instant::now());
        let reachability = router.get_reachability();
        if self.index == 0 && *self.context.reachability.borrow() != reachability {
            tracing::warn!(
                ?reachability,
                "the share of mailboxes that the gateway can serve has changed"
            );
            let is_isolated = reachability == Reachability::Isolated;
            self.context.metrics.isolated.set(is_isolated.into());
            self.context.reachability.send_replace(reachability);
        }
    }

    fn sample_load(&self) {
        let busy_duration = Handle::current().metrics().worker_total_busy_duration(0);
        self.load_sampler.borrow_mut().record_sample(
            &self.context.loads,
            busy_duration.saturating_sub(self.handshake_duration.get()),
            self.router.borrow().count_connections(),
            Instant::now(),
        );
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

    async fn serve_connections(
        self: &Rc<Self>,
        mut connections: mpsc::Receiver<Admitted>,
        mut established: mpsc::UnboundedReceiver<Established>,
    ) {
        let tasks = TaskTracker::new();
        loop {
            tokio::select! {
                admitted = connections.recv(), if !established.is_closed() => match admitted {
                    Some(admitted) => {
                        tasks.spawn_local(Rc::clone(self).accept_connection(admitted));
                    }
                    // Connections in transit still arrive, and later ones stay with their sender.
                    None => established.close(),
                },
                connection = established.recv() => {
                    let Some(mut connection) = connection else { break };
                    if connection.socket.move_to_current_runtime().is_ok() {
                        tasks.spawn_local(Rc::clone(self).serve_connection(connection));
                    } else {
                        self.context.metrics.closed_connections.increment("move");
                    }
                }
            }
        }
        tasks.close();
        self.router.borrow_mut().start_draining(Instant::now());
        // Every write is answered by its deadline. Whatever remains then is a stalled device.
        let _ = timeout(
            self.timeouts.handoff + self.timeouts.write + CLOSE_TIMEOUT,
            tasks.wait(),
        )
        .await;
    }

    /// The handshake is boxed, so that an open connection's task stays small.
    async fn accept_connection(self: Rc<Self>, admitted: Admitted) {
        let metrics = &self.context.metrics;
        let Admitted { stream, permits } = admitted;
        let handshake = Box::pin(self.time_handshake(stream));
        let (socket, access_token) = match handshake.await {
            Ok(connection) => connection,
            Err(reason) => return metrics.rejected_connections.increment(reason),
        };
        metrics.accepted_connections.inc();
        let connection = Established {
            socket,
            access_token,
            permits,
            last_move: None,
            will: None,
        };
        if let Some(connection) = self.hand_over(connection, self.context.loads.select_worker()) {
            self.serve_connection(connection).await;
        }
    }

    /// Returns `connection` if it stays here: `worker_index` is this worker, or is stopping.
    fn hand_over(&self, connection: Established, worker_index: usize) -> Option<Established> {
        if worker_index == self.index {
            return Some(connection);
        }
        let result = self.context.established_senders[worker_index].send(connection);
        result.err().map(|error| error.0)
    }

    /// The close is boxed, like the handshake.
    async fn serve_connection(self: Rc<Self>, mut connection: Established) {
        let metrics = &self.context.metrics;
        let result = loop {
            let last_move = connection.last_move.as_deref();
            let movable_at = last_move.map(|(moved_at, _)| *moved_at + MOVE_INTERVAL);
            let id = self.router.borrow_mut().add_connection(
                connection.access_token.clone(),
                connection.permits.0.get_budget(),
                last_move.map(|(_, relay_key)| *relay_key),
                Instant::now(),
            );
            if let Some(will) = connection.will.take() {
                self.router.borrow_mut().set_will(id, Some(*will));
            }
            self.connection_added.notify_one();
            let socket = &mut connection.socket;
            let result =
                poll_fn(|context| self.poll_connection(id, socket, movable_at, context)).await;
            let result = result.and_then(|departure| {
                if let Departure::Move { .. } = departure {
                    self.prepare_move(id, &mut connection)?;
                }
                Ok(departure)
            });
            self.router.borrow_mut().remove_connection(id);
            match result {
                Ok(Departure::Move { worker_index }) => {
                    match self.hand_over(connection, worker_index) {
                        Some(returned) => connection = returned,
                        None => return,
                    }
                }
                Ok(Departure::Close(reason)) => break Ok(reason),
                Err(error) => break Err(error),
            }
        };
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
        let _ = Box::pin(timeout(CLOSE_TIMEOUT, connection.socket.close(reason))).await;
    }

    fn prepare_move(
        &self,
        id: ConnectionId,
        connection: &mut Established,
    ) -> Result<(), SocketError> {
        let (mut router, now) = (self.router.borrow_mut(), Instant::now());
        connection.last_move = Some(Box::new((now, router.prepare_move(id, now))));
        while let Some(message) = router.pop_message(id, now) {
            connection.socket.queue_message(message)?;
        }
        connection.will = router.take_will(id).map(Box::new);
        Ok(())
    }

    async fn time_handshake(
        &self,
        stream: std::net::TcpStream,
    ) -> Result<(MessageSocket, AccessToken), &'static str> {
        let mut handshake = pin!(self.run_handshake(stream));
        poll_fn(|context| {
            let start = Instant::now();
            let result = handshake.as_mut().poll(context);
            (self.handshake_duration).set(self.handshake_duration.get() + start.elapsed());
            result
        })
        .await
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
        movable_at: Option<Instant>,
        context: &mut Context<'_>,
    ) -> Poll<Result<Departure, SocketError>> {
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
                Directive::Close(reason) => return Poll::Ready(Ok(Departure::Close(reason))),
                Directive::Pause => {
                    router.set_partial_message(id, socket.has_buffered_input(), now);
                    return Poll::Pending;
                }
                Directive::Read => {}
            }
            // A connection that has just had traffic moves more load than a silent one.
            let mut sampler = self.load_sampler.borrow_mut();
            if sampler.is_shedding()
                && !was_blocked
                && movable_at.is_none_or(|movable_at| now >= movable_at)
                && router.is_movable(id)
                && let Some(worker_index) = sampler.take_move(&self.context.loads)
            {
                return Poll::Ready(Ok(Departure::Move { worker_index }));
            }
            let previous_bytes = socket.get_received_bytes();
            if let Poll::Ready(message) = socket.poll_receive(context)? {
                router.handle_device_message(id, &message, now);
                continue;
            }
            router.set_partial_message(id, socket.has_buffered_input(), now);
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
        CloseReason::Rebalance => "rebalance",
    }
}
