//! A connector thread: the handshakes of devices and of one [worker](crate::worker)'s links.
//!
//! A handshake costs as much as dozens of requests, so a reconnect storm must not delay a worker's rounds.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sorrel_net::device::{AcceptError, DeviceAcceptor};
use sorrel_net::link::{LinkConnector, LinkError};
use sorrel_wire::frame::NodeId;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use crate::config::{GatewayConfig, NodeAddress};
use crate::listener::{Admitted, Protocol};
use crate::router::Peer;
use crate::worker::{Command, Established, OpenLink, WorkerContext};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct Connector {
    pub worker_index: usize,
    pub workers: WorkerContext,
    pub config: watch::Receiver<Arc<GatewayConfig>>,
    pub acceptor: DeviceAcceptor,
    pub link_connector: LinkConnector,
}

/// The task that keeps each link open, with its address and whether it is a fallback node.
#[derive(Default)]
struct LinkTasks {
    nodes: BTreeMap<NodeId, ((NodeAddress, bool), JoinHandle<()>)>,
    notifier: Option<(String, JoinHandle<()>)>,
}

impl Connector {
    /// Runs on the calling thread until the gateway is dropped. When `connections` closes, the worker drains.
    pub fn run(self, connections: mpsc::Receiver<Admitted>) -> io::Result<()> {
        let this = Rc::new(self);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .enable_all()
            .build_local(Default::default())?
            .block_on(async {
                spawn_local(Rc::clone(&this).accept_connections(connections));
                let (mut receiver, mut tasks) = (this.config.clone(), LinkTasks::default());
                loop {
                    let config = Arc::clone(&receiver.borrow_and_update());
                    this.apply_config(config, &mut tasks);
                    if receiver.changed().await.is_err() {
                        return Ok(());
                    }
                }
            })
    }

    /// It fails only if the worker has ended.
    fn send_command(&self, command: Command) {
        let _ = self.workers.queues[self.worker_index].send(command);
    }

    /// An aborted task sends no further command, since it runs on this thread.
    fn apply_config(self: &Rc<Self>, config: Arc<GatewayConfig>, tasks: &mut LinkTasks) {
        self.send_command(Command::ApplyCredentials(Arc::clone(&config)));
        let fallback_nodes = config.fallback_nodes.iter().map(|node| (node, true));
        // A node that has entered the gateway's pod replaces its earlier entry.
        let nodes = fallback_nodes.chain(config.nodes.iter().map(|node| (node, false)));
        let nodes = BTreeMap::from_iter(
            nodes.map(|(node, is_fallback)| (node.id, (node.clone(), is_fallback))),
        );
        let removed = (tasks.nodes).extract_if(.., |id, (entry, _)| nodes.get(id) != Some(entry));
        for (node_id, (_, task)) in removed {
            task.abort();
            self.send_command(Command::RemoveNode(node_id));
        }
        for (node, is_fallback) in nodes.into_values() {
            tasks.nodes.entry(node.id).or_insert_with(|| {
                self.send_command(match is_fallback {
                    true => Command::AddFallbackNode(node.id),
                    false => Command::AddNode(node.id),
                });
                let task = Rc::clone(self).maintain_link(Peer::Node(node.id), node.address.clone());
                ((node, is_fallback), spawn_local(task))
            });
        }
        let address = config.notifier_address.as_ref();
        if let Some((_, task)) = tasks.notifier.take_if(|entry| Some(&entry.0) != address) {
            task.abort();
            self.send_command(Command::CloseNotifierLink);
        }
        if let Some(address) = address.filter(|_| tasks.notifier.is_none()) {
            let task = Rc::clone(self).maintain_link(Peer::Notifier, address.clone());
            tasks.notifier = Some((address.clone(), spawn_local(task)));
        }
    }

    async fn maintain_link(self: Rc<Self>, peer: Peer, address: String) {
        let mut delay = MIN_RECONNECT_DELAY;
        let mut is_outage_logged = false;
        loop {
            match self.run_link(peer, &address).await {
                Ok(duration) => {
                    is_outage_logged = false;
                    if duration > MAX_RECONNECT_DELAY {
                        delay = MIN_RECONNECT_DELAY;
                    }
                }
                Err(_) if std::mem::replace(&mut is_outage_logged, true) => {}
                Err(error) => match peer {
                    Peer::Node(NodeId(node_id)) => {
                        tracing::warn!(node_id, %error, "cannot connect to node")
                    }
                    Peer::Notifier => tracing::warn!(%error, "cannot connect to the notifier"),
                },
            }
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay = (delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    /// Opens a link for the worker, and returns for how long it has lasted.
    async fn run_link(&self, peer: Peer, address: &str) -> Result<Duration, LinkError> {
        let link = match peer {
            Peer::Node(node_id) => {
                let link = self.link_connector.connect(address, node_id).await?;
                tracing::info!(node_id = node_id.0, "node link is open");
                link
            }
            Peer::Notifier => {
                let link = self.link_connector.connect_notifier(address).await?;
                tracing::info!("notifier link is open");
                link
            }
        };
        let (opened_at, (end_notice, end)) = (Instant::now(), oneshot::channel());
        self.send_command(Command::AddLink(Box::new(OpenLink {
            peer,
            socket: link.into_socket()?,
            _end_notice: end_notice,
        })));
        let _ = end.await;
        Ok(opened_at.elapsed())
    }

    async fn accept_connections(self: Rc<Self>, mut connections: mpsc::Receiver<Admitted>) {
        while let Some(admitted) = connections.recv().await {
            let this = Rc::clone(&self);
            spawn_local(async move {
                let WorkerContext {
                    metrics,
                    loads,
                    queues,
                    ..
                } = &this.workers;
                match this.run_handshake(admitted).await {
                    Ok(connection) => {
                        metrics.accepted_connections.inc();
                        // It fails only if the gateway is stopping.
                        let _ = queues[loads.select_worker()]
                            .send(Command::AddConnection(connection.into()));
                    }
                    Err(reason) => metrics.rejected_connections.increment(reason),
                }
            });
        }
        self.send_command(Command::Drain);
    }

    /// The error is the `reason` label of the rejection.
    async fn run_handshake(&self, admitted: Admitted) -> Result<Established, &'static str> {
        let stream = TcpStream::from_std(admitted.stream).map_err(|_| "handshake")?;
        let config = Arc::clone(&self.config.borrow());
        let access_tokens = config.list_accepted_tokens();
        let handshake = async {
            match admitted.protocol {
                Protocol::Device => self.acceptor.accept_device(stream, &access_tokens).await,
                Protocol::Web => {
                    let max_ping_interval = config.timeouts.get_max_ping_interval();
                    (config
                        .web_acceptor
                        .accept(stream, &access_tokens, max_ping_interval))
                    .await
                }
            }
        };
        match timeout(config.timeouts.handshake, handshake).await {
            Ok(Ok((socket, access_token))) => {
                if config.access_tokens.last() != Some(&access_token) {
                    self.workers.metrics.old_token_connections.inc();
                }
                Ok(Established::new(socket, access_token, admitted.permits))
            }
            Ok(Err(AcceptError::Unauthorized)) => Err("unauthorized"),
            Ok(Err(AcceptError::UnsupportedVersion)) => Err("version"),
            Ok(Err(AcceptError::Malformed | AcceptError::Io(_))) => Err("handshake"),
            Err(_) => Err("timeout"),
        }
    }
}
