//! Accepts TCP connections, applies admission control and hands the admitted ones to connectors.

use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};

use sorrel_net::device::reject_connection;
use sorrel_net::listener::accept_connection;
use sorrel_net::proxy_protocol::read_source_address;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::admission::{Admission, LEAST_ADDRESS, Permit, Rejection};
use crate::admission_rate::ADJUSTMENT_INTERVAL;
use crate::config::GatewayConfig;
use crate::metrics::{AnswerCounter, Metrics};
use crate::router::Reachability;
use crate::token_bucket::TokenBucket;

const REJECTION_TIMEOUT: Duration = Duration::from_secs(1);
const ADDRESS_EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// Above the 8.75 s after which a device starts a handshake with its fourth gateway, and below the 15 s
/// after which a command gives up.
const MINORITY_DELAY: Duration = Duration::from_secs(10);

/// A page learns its retry delay only after the handshakes. Above this rate it learns none, and backs off.
const WEB_REJECTIONS_PER_S: f64 = 100.0;
const WEB_REJECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Which address a client has connected to.
#[derive(Clone, Copy)]
pub(crate) enum Protocol {
    Device,
    Web,
}

/// A connection holds them until its socket is closed.
pub(crate) type Permits = (Permit, OwnedSemaphorePermit);

/// An admitted connection on its way to its handshake.
pub(crate) struct Admitted {
    pub stream: std::net::TcpStream,
    pub protocol: Protocol,
    pub permits: Permits,
}

pub(crate) struct Listener {
    pub config: watch::Receiver<Arc<GatewayConfig>>,
    pub reachability: watch::Receiver<Reachability>,
    pub admission: Admission,
    /// One permit per device socket, admitted or not. Without one, connections stay in the listen
    /// backlog, so that a storm cannot take the file descriptors that node links need.
    pub files: Arc<Semaphore>,
    /// Dropping these tells the workers to drain.
    pub connectors: Vec<mpsc::Sender<Admitted>>,
    pub next_connector_index: AtomicUsize,
    /// The timeout of the PROXY header, if connections have one.
    pub proxy_header_timeout: Option<Duration>,
    /// Limits the warning about a missing PROXY header to one, because any client can cause it.
    pub proxy_header_warning: Once,
    pub web_rejections: Mutex<TokenBucket>,
    pub metrics: Arc<Metrics>,
}

impl Listener {
    /// Runs until it is dropped.
    pub async fn run(self, socket: TcpListener, web_socket: Option<TcpListener>) {
        let listener = Arc::new(self);
        tokio::join!(
            listener.accept_connections(socket, Protocol::Device),
            async {
                if let Some(socket) = web_socket {
                    listener.accept_connections(socket, Protocol::Web).await;
                }
            },
            listener.adjust_admission_rate(),
            listener.expire_addresses(),
        );
    }

    async fn accept_connections(self: &Arc<Self>, socket: TcpListener, protocol: Protocol) {
        let mut tasks = JoinSet::new();
        loop {
            let file = Arc::clone(&self.files).acquire_owned().await;
            let file = file.expect("the semaphore is never closed");
            let (stream, address) = accept_connection(&socket).await;
            tasks.spawn(Arc::clone(self).admit_connection(stream, address.ip(), protocol, file));
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn admit_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        mut address: IpAddr,
        protocol: Protocol,
        file: OwnedSemaphorePermit,
    ) {
        if let Some(header_timeout) = self.proxy_header_timeout {
            match timeout(header_timeout, read_source_address(&mut stream)).await {
                Ok(Ok(source_address)) => address = source_address.unwrap_or(address),
                result => {
                    // A balancer's TCP health check closes or times out instead.
                    if matches!(result, Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData)
                    {
                        self.proxy_header_warning
                            .call_once(warn_of_missing_proxy_header);
                    }
                    return self.metrics.rejected_connections.increment("proxy_header");
                }
            }
        }
        // A device cancels its other handshakes when one succeeds. They must not use up slots.
        let admission = tokio::select! {
            biased;
            () = wait_for_close(&stream) => {
                self.metrics.abandoned_connections.inc();
                return;
            }
            admission = self.wait_for_admission(address) => admission,
        };
        match admission {
            Ok(permit) => {
                let index = self.next_connector_index.fetch_add(1, Ordering::Relaxed);
                if let Ok(stream) = stream.into_std() {
                    // It fails only when the connector has stopped, which stops the gateway.
                    let connector = &self.connectors[index % self.connectors.len()];
                    let _ = connector
                        .send(Admitted {
                            stream,
                            protocol,
                            permits: (permit, file),
                        })
                        .await;
                }
            }
            Err(rejection) => {
                self.metrics
                    .rejected_connections
                    .increment(rejection.reason);
                self.send_rejection(stream, protocol, rejection.retry_after)
                    .await;
            }
        }
    }

    /// A device that misses the answer backs off by itself.
    async fn send_rejection(&self, stream: TcpStream, protocol: Protocol, retry_after: Duration) {
        let has_budget = || {
            let mut budget = self
                .web_rejections
                .lock()
                .expect("a token bucket does not panic");
            budget.try_take(1.0, Instant::now())
        };
        match protocol {
            Protocol::Device => {
                drop(timeout(REJECTION_TIMEOUT, reject_connection(stream, retry_after)).await)
            }
            Protocol::Web if has_budget() => {
                let acceptor = self.config.borrow().web_acceptor.clone();
                drop(timeout(WEB_REJECTION_TIMEOUT, acceptor.reject(stream, retry_after)).await);
            }
            Protocol::Web => {}
        }
    }

    async fn wait_for_admission(&self, address: IpAddr) -> Result<Permit, Rejection> {
        let mut reachability = self.reachability.clone();
        let change = reachability.wait_for(|value| *value != Reachability::Minority);
        drop(timeout(MINORITY_DELAY, change).await);
        if self.metrics.is_isolated() {
            return Err(Rejection::NO_NODES);
        }
        let permit = self.admission.admit(address, Instant::now())?;
        permit.wait_for_slot().await
    }

    async fn adjust_admission_rate(&self) {
        loop {
            let metrics = &self.metrics;
            let totals =
                [&metrics.subscribes, &metrics.low_volume_writes].map(AnswerCounter::get_counts);
            let rate_per_s = self.admission.adjust_rate(totals);
            metrics.admission_rate.set(rate_per_s as i64);
            sleep(ADJUSTMENT_INTERVAL).await;
        }
    }

    async fn expire_addresses(&self) {
        loop {
            sleep(ADDRESS_EXPIRY_INTERVAL).await;
            self.admission.expire_saved_budgets();
            let mut next_start = Some(LEAST_ADDRESS);
            while let Some(start) = next_start {
                next_start = self.admission.expire_addresses(start, Instant::now());
                // Workers get the lock meanwhile, and connections are accepted.
                sleep(Duration::from_millis(1)).await;
            }
        }
    }
}

pub(crate) fn create_web_rejection_budget() -> Mutex<TokenBucket> {
    TokenBucket::new(WEB_REJECTIONS_PER_S, WEB_REJECTIONS_PER_S, Instant::now()).into()
}

/// Returns once the peer has closed `stream`, and reads none of its input.
async fn wait_for_close(stream: &TcpStream) {
    // This interest includes the peer's FIN, and unlike `READABLE` not the unread ClientHello.
    #[cfg(target_os = "linux")]
    drop(stream.ready(tokio::io::Interest::PRIORITY).await);
    #[cfg(not(target_os = "linux"))]
    drop((stream, std::future::pending::<()>().await));
}

fn warn_of_missing_proxy_header() {
    tracing::warn!(
        "closing connections without a PROXY header, because proxy_protocol=true; connect through \
         a load balancer that sends one, or set proxy_protocol=false"
    );
}
