//! Starting and stopping a notifier, and its links from gateways.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use sorrel_net::config::load_toml;
use sorrel_net::link::{Link, LinkAcceptor, LinkListener, bind_link_listener};
use sorrel_net::listener::bind_listener;
use sorrel_net::metrics::{Health, serve_metrics};
use sorrel_net::process::raise_open_file_limit;
use sorrel_net::{Credentials, Role};
use sorrel_wire::frame::{Tag, decode_frames};
use sorrel_wire::notifier::{NotifierRequest, NotifierResponse};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::config::NotifierConfig;
use crate::error::NotifierError;
use crate::metrics::Metrics;
use crate::push::PushServices;
use crate::requests::{Reply, RequestHandler, get_today};
use crate::revocations::{Revocations, read_records};
use crate::secrets::{Keys, NotifierSecrets};

/// Capacity of a link's send queue. An answer that does not fit is dropped, and its request times out.
const LINK_QUEUE_BYTES: usize = 4 << 20;

const MAX_HANDSHAKE_COUNT: usize = 256;

/// Most revocations that wait for the disk. Further ones fail as unavailable.
const MAX_OPEN_REVOCATIONS: usize = 64;

/// For the pushes that were accepted before a shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// A running notifier. Dropping it closes its links, and drops the pushes that wait.
pub struct Notifier {
    listen_address: SocketAddr,
    metrics_address: SocketAddr,
    handler: Arc<RequestHandler>,
    /// The links and the metrics endpoint.
    listeners: JoinSet<()>,
    _dispatchers: JoinSet<()>,
}

/// What a notifier reads before it binds its addresses.
struct Setup {
    credentials: Credentials,
    keys: Keys,
    services: PushServices,
    metrics: Arc<Metrics>,
}

/// Checks everything that needs no socket and changes no file. Returns the public VAPID key, which an
/// app passes to its platform when it subscribes to Web Push.
pub fn check_notifier_config(config: &NotifierConfig) -> Result<String, NotifierError> {
    let setup = Setup::load(config)?;
    read_records(&config.revocations_file)
        .map_err(|error| build_revocation_error(config, error))?;
    Ok(setup.keys.vapid_keys[0].public_key.clone())
}

impl Notifier {
    /// Binds the addresses and starts serving. Call it within a Tokio runtime.
    pub fn start(config: &NotifierConfig) -> Result<Self, NotifierError> {
        let setup = Setup::load(config)?;
        raise_open_file_limit()?;
        // First, so that a second process on this configuration does not rewrite the file.
        let socket = bind_link_listener(config.listen_address)?;
        let metrics_socket = bind_listener(config.metrics_address)?;
        let max_count = config.limits.revocations.get();
        let revocations = Revocations::open(&config.revocations_file, max_count, get_today())
            .map_err(|error| build_revocation_error(config, error))?;
        (setup.metrics.revocations).set(revocations.count_ids() as i64);
        let registry = setup.metrics.build_registry();
        let mut notifier = Self {
            listen_address: socket.local_addr()?,
            metrics_address: metrics_socket.local_addr()?,
            listeners: JoinSet::new(),
            _dispatchers: setup.services.spawn_dispatchers(),
            handler: Arc::new(RequestHandler {
                keys: setup.keys,
                revocations,
                services: setup.services,
                metrics: setup.metrics,
            }),
        };
        let (acceptor, handler) = (LinkAcceptor::new(&setup.credentials)?, &notifier.handler);
        (notifier.listeners).spawn(accept_links(socket, acceptor, Arc::clone(handler)));
        (notifier.listeners).spawn(serve_metrics(metrics_socket, registry, || {
            Health::from_readiness(true)
        }));
        Ok(notifier)
    }

    /// Returns the address for gateways, with the port that was bound.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Returns the address of `/metrics` and `/health`, with the port that was bound.
    pub fn get_metrics_address(&self) -> SocketAddr {
        self.metrics_address
    }

    /// Closes the links, and sends the pushes that wait.
    pub async fn shut_down(mut self) {
        self.listeners.shutdown().await;
        let _ = timeout(SHUTDOWN_TIMEOUT, self.handler.services.flush_pushes()).await;
    }
}

impl Setup {
    fn load(config: &NotifierConfig) -> Result<Self, NotifierError> {
        config.check_values()?;
        let credentials = Credentials::load(&config.credentials_file)?;
        let role = credentials.get_role();
        if role != Role::Notifier {
            let cause = format!("it has role={role}, expected role=notifier");
            let path = &config.credentials_file;
            return Err(NotifierError::from_file("credentials_file", path, cause));
        }
        let secrets: NotifierSecrets = load_toml(&config.secrets_file)?;
        let is_overlapping = credentials.list_trust_anchors().len() > 1;
        let keys = (secrets.decode_keys(is_overlapping)).map_err(|cause| {
            NotifierError::from_file("secrets_file", &config.secrets_file, cause)
        })?;
        let metrics = Arc::new(Metrics::new());
        Ok(Self {
            services: PushServices::new(config, &keys.vapid_keys, &metrics)?,
            credentials,
            keys,
            metrics,
        })
    }
}

fn build_revocation_error(config: &NotifierConfig, error: std::io::Error) -> NotifierError {
    NotifierError::from_file("revocations_file", &config.revocations_file, error)
}

async fn accept_links(socket: TcpListener, acceptor: LinkAcceptor, handler: Arc<RequestHandler>) {
    let mut listener = LinkListener::new(&socket, acceptor, MAX_HANDSHAKE_COUNT);
    let revocation_permits = Arc::new(Semaphore::new(MAX_OPEN_REVOCATIONS));
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            link = listener.accept_link() => if link.get_peer_role() == Role::Gateway {
                links.spawn(serve_link(link, Arc::clone(&handler), Arc::clone(&revocation_permits)));
            },
            Some(_) = links.join_next() => {}
        }
        handler.metrics.gateway_links.set(links.len() as i64);
    }
}

/// Reads no further message while it handles one, so an overloaded notifier queues at the gateways.
async fn serve_link(link: Link, handler: Arc<RequestHandler>, revocation_permits: Arc<Semaphore>) {
    let (mut reader, sender) = link.split(LINK_QUEUE_BYTES);
    while let Ok(message) = reader.read_message().await {
        for frame in decode_frames::<(Tag, NotifierRequest)>(&message) {
            let Ok((tag, request)) = frame else { return };
            let response = match handler.handle_request(request) {
                Reply::Ready(response) => response,
                Reply::Revocation(channel, id) => {
                    let Ok(permit) = Arc::clone(&revocation_permits).try_acquire_owned() else {
                        let _ = sender.try_send_frame(&(tag, NotifierResponse::Unavailable));
                        continue;
                    };
                    let (handler, sender) = (Arc::clone(&handler), sender.clone());
                    spawn_blocking(move || {
                        let _ = sender.try_send_frame(&(tag, handler.revoke_ticket(&channel, id)));
                        drop(permit);
                    });
                    continue;
                }
            };
            let _ = sender.try_send_frame(&(tag, response));
            tokio::task::consume_budget().await;
        }
    }
}
