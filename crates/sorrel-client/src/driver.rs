//! Connects a sans-IO [`Device`] to a gateway: connecting, backoff, reading, writing and timers.

mod attempt;
mod failover;
mod refill;
mod transfer_monitor;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use crate::platform::{GatewayConnector, Instant, MessageSocket, read_wall_clock, sleep_until};
use rand::seq::IteratorRandom;
use sorrel_net::device::{self, ConnectError, ConnectOptions, SocketError};
use sorrel_sync::{
    CloseReason, Device, DeviceError, Event, Storage, SyncId, SyncReport, Timestamp,
};

use self::attempt::{Attempt, AttemptResult};
use self::failover::{Action, Failover};
use self::refill::Refill;
pub use self::refill::{CreditError, CreditSource};
use self::transfer_monitor::{TransferMonitor, TransferProgress};

/// Most received bytes that one commit covers. The rest waits in the socket.
const MAX_BATCH_BYTES: usize = 2 * 1024 * 1024;

/// Delay before the commit that follows a failed one, whatever the device's timers say.
const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// If the wall clock is this far beyond the time that the driver has waited, the system has slept,
/// and the gateway or a NAT has probably dropped the connection.
const MAX_SLEEP_DURATION: Duration = Duration::from_secs(35);

/// Each attempt that times out doubles the timeout of the next, up to this factor.
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// A gateway that hands off a connection of this age is left without a backoff. A younger connection
/// gets one, so that gateways which close every connection cause no loop.
const MIN_HANDOFF_AGE: Duration = Duration::from_secs(1);

/// Drives one device on the caller's task. It spawns nothing, so one process can run thousands.
///
/// [`Client`](crate::Client) is built on it. With a storage that blocks, run it on its own thread.
///
/// ```no_run
/// # use sorrel_client::Driver;
/// # use sorrel_sync::{DeviceError, MemoryStorage};
/// # async fn run_device(
/// #     mut driver: Driver<MemoryStorage>,
/// #     mut blobs: tokio::sync::mpsc::Receiver<bytes::Bytes>,
/// # ) -> Result<(), DeviceError> {
/// driver.set_online(true);
/// loop {
///     tokio::select! {
///         () = driver.wait_for_input() => {}
///         Some(data) = blobs.recv() => drop(driver.get_device_mut().send(None, data)?),
///     }
///     driver.commit()?;
///     while let Some(event) = driver.poll_event() {
///         println!("{event:?}");
///     }
/// }
/// # }
/// ```
pub struct Driver<S> {
    device: Device<S>,
    connector: GatewayConnector,
    connect_options: ConnectOptions,
    link: Link,
    /// Ends the connection once the messages before it are committed.
    socket_error: Option<SocketError>,
    commit_deadline: Option<Instant>,
    last_error: Option<Arc<ConnectionError>>,
    timeout_factor: u32,
    /// The gateway that the last attempt has tried first.
    gateway_index: usize,
    transfer_monitor: TransferMonitor,
    failover: Failover,
    /// When the last connection was established.
    connection_time: Instant,
    /// Both clocks at the current connection's last commit.
    last_commit_time: Option<(Timestamp, Instant)>,
    refill: Option<Box<Refill>>,
}

/// The state of a device's connection.
#[derive(Debug, Clone, Default)]
pub enum ConnectionState {
    /// No connection is requested.
    #[default]
    Offline,
    /// Connecting, or waiting for the next attempt.
    Connecting {
        /// What ended the previous connection or attempt since the device went online.
        last_error: Option<Arc<ConnectionError>>,
    },
    /// Connected to a gateway.
    Connected,
}

/// Why a connection or an attempt ended. The driver retries after every one of them.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// No gateway accepted the connection, or the gateway revoked its access token.
    #[error(transparent)]
    Connect(ConnectError),
    /// The established connection failed.
    #[error(transparent)]
    Socket(SocketError),
    /// The device dropped the connection.
    #[error(transparent)]
    Device(CloseReason),
}

enum Link {
    Offline,
    Backoff {
        retry_time: Instant,
        /// The gateway asked for the delay, so nothing may shorten it.
        is_imposed: bool,
    },
    Connecting(Attempt),
    Connected(MessageSocket),
}

impl ConnectionState {
    /// Returns whether the state is [`Self::Connected`].
    pub fn is_connected(&self) -> bool {
        matches!(self, Self::Connected)
    }

    /// Returns what ended the previous connection or attempt, while there is no new connection.
    pub fn get_error(&self) -> Option<&ConnectionError> {
        match self {
            Self::Connecting { last_error } => last_error.as_deref(),
            Self::Offline | Self::Connected => None,
        }
    }
}

impl ConnectionError {
    /// Returns whether retrying is futile until the URL, the program or the deployment changes.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Connect(error) if error.is_permanent())
    }

    /// Returns whether the gateway has asked the device to use another one.
    fn is_handoff(&self) -> bool {
        use device::CloseReason::{Rebalance, Shutdown};
        matches!(
            self,
            Self::Socket(SocketError::ClosedByPeer(Shutdown | Rebalance))
        )
    }
}

impl From<SocketError> for ConnectionError {
    fn from(error: SocketError) -> Self {
        match error {
            SocketError::ClosedByPeer(device::CloseReason::Unauthorized) => {
                Self::Connect(ConnectError::Unauthorized)
            }
            error => Self::Socket(error),
        }
    }
}

impl<S: Storage> Driver<S> {
    /// Wraps a disconnected `device`. It starts offline.
    pub fn new(device: Device<S>, connector: GatewayConnector) -> Self {
        Self {
            device,
            connector,
            connect_options: ConnectOptions::default(),
            link: Link::Offline,
            socket_error: None,
            commit_deadline: Some(Instant::now()),
            last_error: None,
            timeout_factor: 1,
            gateway_index: 0,
            transfer_monitor: TransferMonitor::default(),
            failover: Failover::new(),
            connection_time: Instant::now(),
            refill: None,
            last_commit_time: None,
        }
    }

    /// Returns the device.
    pub fn get_device(&self) -> &Device<S> {
        &self.device
    }

    /// Returns the device, for the app's calls. Follow them with [`Self::commit`].
    pub fn get_device_mut(&mut self) -> &mut Device<S> {
        &mut self.device
    }

    /// Drops the connection and returns the device.
    pub fn into_device(mut self) -> Device<S> {
        self.set_online(false);
        self.device
    }

    /// Returns the connector.
    pub fn get_connector(&self) -> &GatewayConnector {
        &self.connector
    }

    /// Uses `connector` for later attempts, and skips the current backoff.
    pub fn set_connector(&mut self, connector: GatewayConnector) {
        (self.device).set_relay_verifying_key(connector.get_url().verifying_key);
        self.connector = connector;
        self.skip_backoff();
    }

    /// Uses `connect_options` for later attempts.
    pub fn set_connect_options(&mut self, connect_options: ConnectOptions) {
        self.connect_options = connect_options;
    }

    /// Fetches tokens from `source` whenever the relay requires credits and the device has few.
    pub fn set_credit_source(&mut self, source: CreditSource) {
        self.refill = Some(Refill::new(source).into());
    }

    /// Lets the next commit call the credit source again, if its last call gave no token.
    pub fn skip_credit_backoff(&mut self) {
        if let Some(refill) = &mut self.refill {
            refill.skip_backoff();
        }
    }

    /// Returns whether a call of the credit source is open, or its tokens are not stored yet.
    pub fn is_fetching_credit(&self) -> bool {
        (self.refill.as_ref()).is_some_and(|refill| refill.has_open_call())
    }

    /// Like [`Self::is_fetching_credit`], for a call of under 10 s that follows no failure.
    pub(crate) fn has_recent_credit_call(&self) -> bool {
        self.expects_credit() && (self.refill.as_ref()).is_some_and(|refill| refill.is_busy())
    }

    /// Returns whether there is a credit source whose last call has not failed.
    pub fn expects_credit(&self) -> bool {
        (self.refill.as_ref()).is_some_and(|refill| refill.last_error.is_none())
    }

    /// Returns why the last call of the credit source gave no token.
    pub fn get_credit_error(&self) -> Option<Arc<CreditError>> {
        self.refill.as_ref()?.last_error.clone()
    }

    /// Starts connecting, or drops the socket at once with whatever is unsent or unread.
    pub fn set_online(&mut self, is_online: bool) {
        if !is_online {
            if let Link::Connected(_) = self.link {
                self.disconnect();
            }
            self.link = Link::Offline;
            self.last_error = None;
        } else if let Link::Offline = self.link {
            self.start_connecting();
        }
    }

    /// In the foreground, the device checks an idle connection at once and then every 20 s, instead of after
    /// up to four minutes.
    pub fn set_foreground(&mut self, is_foreground: bool) {
        if self.failover.set_foreground(is_foreground) {
            self.device.probe_gateway();
        }
    }

    /// Makes the next attempt now, unless a gateway asked for the delay.
    pub fn skip_backoff(&mut self) {
        if let Link::Backoff { is_imposed, .. } = self.link
            && !is_imposed
        {
            self.last_error = None;
            self.start_connecting();
        }
    }

    /// Returns the state of the connection.
    pub fn get_connection_state(&self) -> ConnectionState {
        match self.link {
            Link::Offline => ConnectionState::Offline,
            Link::Connected(_) => ConnectionState::Connected,
            Link::Backoff { .. } | Link::Connecting { .. } => ConnectionState::Connecting {
                last_error: self.last_error.clone(),
            },
        }
    }

    /// Returns how long the last connection has taken to open.
    pub(crate) fn get_handshake_duration(&self) -> Duration {
        self.failover.handshake_duration
    }

    /// Returns whether the device is idle and the kernel has all its messages, so that a process
    /// that has flushed its acknowledgments can exit without causing a redelivery.
    pub fn is_idle(&self) -> bool {
        matches!(&self.link, Link::Connected(socket) if socket.get_unflushed_bytes() == 0)
            && self.device.is_idle()
            && !self.refill.as_ref().is_some_and(|refill| refill.is_busy())
    }

    /// Like [`Device::list_sync_reports`]. A flush ends only when a process could exit without losing
    /// its acks or its credit tokens.
    pub fn list_sync_reports(&self) -> BTreeMap<SyncId, SyncReport> {
        let mut reports = self.device.list_sync_reports();
        // The socket of a busy device may never be empty.
        if self.device.is_idle() && !self.is_idle()
            || self.refill.as_ref().is_some_and(|refill| refill.is_busy())
        {
            for report in reports.values_mut() {
                report.is_flushed = false;
            }
        }
        reports
    }

    /// Returns a number that rises, at most once a second, while the first attempt to connect or a
    /// message is under way and making progress. Complete messages do not raise it.
    pub fn get_transfer_progress_count(&self) -> u64 {
        self.transfer_monitor.report_count
    }

    /// Connects, writes and reads until [`Self::commit`] is due. Cancel-safe.
    pub async fn wait_for_input(&mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        poll_fn(|context| {
            loop {
                // The socket goes first, so that no request times out with its response unread.
                if self.poll_link(context).is_ready()
                    || (self.refill.as_mut())
                        .is_some_and(|refill| refill.poll_progress(context).is_ready())
                    || self.check_transfer_progress()
                    || self.poll_failover(context).is_ready()
                    || (self.commit_deadline).is_some_and(|deadline| deadline <= Instant::now())
                {
                    return Poll::Ready(());
                }
                let Some(deadline) = self.find_next_deadline() else {
                    return Poll::Pending;
                };
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                ready!(timer.as_mut().poll(context));
            }
        })
        .await;
    }

    /// Passes the queued messages to the kernel, which sends them after the socket is dropped too.
    pub async fn flush_messages(&mut self) {
        if let Link::Connected(socket) = &mut self.link {
            // The next read reports an error again.
            let _ = socket.flush().await;
        }
    }

    /// Commits the inputs and queues the resulting messages, which the
    /// next [`Self::wait_for_input`] writes. After an error, everything since the previous commit
    /// is undone, and the driver stays usable.
    pub fn commit(&mut self) -> Result<(), DeviceError> {
        self.commit_at(Timestamp::from_system_time(read_wall_clock()))
    }

    /// [`Self::commit`] with `now` as the wall clock.
    pub fn commit_at(&mut self, now: Timestamp) -> Result<(), DeviceError> {
        let start = Instant::now();
        self.reconnect_after_sleep(now, start);
        let result = match &mut self.refill {
            Some(refill) => refill.run_commit(&mut self.device, |device| device.commit(now)),
            None => self.device.commit(now),
        };
        if let Some(error) = self.queue_messages() {
            let backoff = self.disconnect();
            self.start_backoff(backoff, error);
        }
        if let Link::Connected(_) = self.link {
            (self.failover).update_stage(self.device.is_awaiting_answer(), self.device.is_idle());
        }
        self.commit_deadline = match result {
            Ok(()) => (self.device.poll_timeout()).and_then(|delay| start.checked_add(delay)),
            Err(_) => Some(Instant::now() + COMMIT_RETRY_DELAY),
        };
        result
    }

    /// Returns the next event of the commits so far.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.device.poll_event()
    }

    /// Is ready when the device has new input or [`Self::is_idle`] has become true.
    fn poll_link(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Link::Backoff { retry_time, .. } = self.link
            && retry_time <= Instant::now()
        {
            self.start_connecting();
        }
        match &mut self.link {
            Link::Offline | Link::Backoff { .. } => Poll::Pending,
            Link::Connecting(attempt) => {
                let result = attempt.poll_result(context);
                // The steps of repeated attempts are no progress.
                if attempt.take_progress() && self.last_error.is_none() {
                    self.transfer_monitor.record_progress();
                }
                result.map(|result| self.finish_connecting(result))
            }
            Link::Connected(socket) => {
                let had_unflushed_bytes = socket.get_unflushed_bytes() > 0;
                let previous_bytes = socket.get_received_bytes();
                let mut batch_bytes = 0;
                while batch_bytes < MAX_BATCH_BYTES && self.socket_error.is_none() {
                    match socket.poll_receive(context) {
                        Poll::Ready(Ok(message)) if message.is_empty() => {}
                        Poll::Ready(Ok(message)) => {
                            batch_bytes += message.len();
                            self.device.handle_message(&message);
                        }
                        Poll::Ready(Err(error)) => self.socket_error = Some(error),
                        Poll::Pending => break,
                    }
                }
                if batch_bytes > 0 {
                    self.failover.record_input();
                } else if socket.get_received_bytes() > previous_bytes {
                    self.device.handle_transfer_progress();
                    self.transfer_monitor.record_progress();
                    self.failover.record_input();
                }
                let has_input = batch_bytes > 0 || self.socket_error.is_some();
                if has_input || had_unflushed_bytes && self.is_idle() {
                    Poll::Ready(())
                } else {
                    Poll::Pending
                }
            }
        }
    }

    /// Is ready when a commit is due.
    fn poll_failover(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Link::Connected(_) = self.link {
            match ready!(self.failover.poll_action(context)) {
                Action::Ping => self.device.probe_gateway(),
                Action::Connect {
                    step_timeout,
                    fallback_delay,
                } => {
                    let options = ConnectOptions {
                        timeout: step_timeout,
                        fallback_delay: Some(fallback_delay),
                        ..self.connect_options
                    };
                    let attempt = self.start_attempt(options, true);
                    self.failover.set_attempt(attempt);
                    continue;
                }
                Action::Switch(established) => {
                    // The commit in between ends the old connection's requests.
                    self.disconnect();
                    self.link = Link::Connecting(Attempt::from_established(established));
                    self.last_error = Some(Arc::new(ConnectionError::Device(CloseReason::Timeout)));
                }
            }
            return Poll::Ready(());
        }
        Poll::Pending
    }

    fn finish_connecting(&mut self, result: AttemptResult) {
        match result {
            Ok(established) => {
                let socket = established.socket;
                (self.failover).watch_connection(established.handshake_duration);
                self.connection_time = Instant::now();
                (self.timeout_factor, self.last_commit_time) = (1, None);
                self.device.handle_connected();
                // A resumed snapshot of this process has a copy of each generator in its memory.
                if let Ok(nonce) = rand::TryRng::try_next_u32(&mut rand::rngs::SysRng) {
                    self.device.start_token_session(nonce);
                }
                (self.device).set_max_ping_interval(socket.get_max_ping_interval());
                self.link = Link::Connected(socket);
            }
            Err(error) => {
                if let ConnectError::Timeout(_) = error {
                    self.timeout_factor = (self.timeout_factor * 2).min(MAX_TIMEOUT_FACTOR);
                }
                let backoff = self.device.handle_disconnected();
                self.start_backoff(backoff, ConnectionError::Connect(error));
            }
        }
    }

    /// Returns whether there is progress, which the next commit passes on.
    fn check_transfer_progress(&mut self) -> bool {
        let socket = match &mut self.link {
            Link::Connected(socket) => Some(socket),
            _ => None,
        };
        let progress = self.transfer_monitor.run_due_check(socket);
        if progress == TransferProgress::Advancing {
            self.failover.record_input();
        }
        if progress != TransferProgress::None {
            self.device.handle_transfer_progress();
        }
        progress != TransferProgress::None
    }

    fn find_next_deadline(&self) -> Option<Instant> {
        let link_deadline = match self.link {
            Link::Backoff { retry_time, .. } => Some(retry_time),
            Link::Connected(_) => self.failover.get_deadline(),
            Link::Offline | Link::Connecting(_) => None,
        };
        let check_time = self.transfer_monitor.check_time;
        [self.commit_deadline, link_deadline, check_time]
            .into_iter()
            .flatten()
            .min()
    }

    /// The monotonic clock, which the timers use, stops while the system sleeps. A stopped process
    /// misses its deadline instead.
    fn reconnect_after_sleep(&mut self, now: Timestamp, monotonic_now: Instant) {
        let waited_until = monotonic_now.min(self.commit_deadline.unwrap_or(monotonic_now));
        if let Link::Connected(_) = self.link
            && let Some((previous, monotonic_previous)) =
                self.last_commit_time.replace((now, monotonic_now))
            && Duration::from_millis(now.0.saturating_sub(previous.0))
                > (waited_until - monotonic_previous) + MAX_SLEEP_DURATION
        {
            self.set_online(false);
            self.set_online(true);
        }
    }

    /// Moves the device's messages to the socket. Returns the reason if the connection must end.
    fn queue_messages(&mut self) -> Option<ConnectionError> {
        let close_reason = self.device.poll_close();
        let Link::Connected(socket) = &mut self.link else {
            return None;
        };
        if let Some(reason) = close_reason {
            return Some(ConnectionError::Device(reason));
        }
        // The device bounds what it has in flight, and with it the socket's queue.
        let queue_error = || {
            std::iter::from_fn(|| self.device.poll_transmit())
                .inspect(|_| self.transfer_monitor.schedule_check())
                .find_map(|message| socket.queue_message(message).err())
        };
        (self.socket_error.take().or_else(queue_error)).map(ConnectionError::from)
    }

    fn start_connecting(&mut self) {
        let mut options = self.connect_options;
        options.timeout = options.timeout.saturating_mul(self.timeout_factor);
        let is_handoff = (self.last_error.as_deref()).is_some_and(ConnectionError::is_handoff);
        self.link = Link::Connecting(self.start_attempt(options, is_handoff));
    }

    fn start_attempt(
        &mut self,
        mut options: ConnectOptions,
        should_change_gateway: bool,
    ) -> Attempt {
        let gateway_count = self.connector.get_url().gateways.len();
        let excluded_index = should_change_gateway.then_some(self.gateway_index);
        self.gateway_index = select_gateway(gateway_count, excluded_index);
        (options.first_gateway_index).get_or_insert(self.gateway_index);
        Attempt::start(self.connector.clone(), options)
    }

    /// Tells the device that the connection has ended, and returns its backoff.
    fn disconnect(&mut self) -> Duration {
        self.socket_error = None;
        self.failover.cancel();
        // Going offline may cancel a timer or start one.
        self.commit_deadline = Some(Instant::now());
        self.device.handle_disconnected()
    }

    fn start_backoff(&mut self, mut backoff: Duration, error: ConnectionError) {
        // The gateway spreads its handoffs over time, so they need no jitter.
        if error.is_handoff() && self.connection_time.elapsed() >= MIN_HANDOFF_AGE {
            backoff = Duration::ZERO;
        }
        let retry_after = match error {
            ConnectionError::Connect(ConnectError::Overloaded { retry_after }) => retry_after,
            _ => Duration::ZERO,
        };
        // A sum, so that devices with the same `retry_after` keep their jitter.
        self.link = Link::Backoff {
            retry_time: Instant::now() + retry_after + backoff,
            is_imposed: !retry_after.is_zero(),
        };
        self.last_error = Some(Arc::new(error));
    }
}

/// Returns a random index below `gateway_count`, other than `excluded_index` if there is another.
fn select_gateway(gateway_count: usize, excluded_index: Option<usize>) -> usize {
    let indexes = (0..gateway_count).filter(|&index| Some(index) != excluded_index);
    indexes.choose(&mut rand::rng()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::select_gateway;

    #[test]
    fn selects_every_gateway_but_the_one_that_has_closed_the_connection() {
        let list_selections = |gateway_count, excluded_index| {
            BTreeSet::from_iter((0..1000).map(|_| select_gateway(gateway_count, excluded_index)))
        };

        assert_eq!(list_selections(3, None), [0, 1, 2].into());
        assert_eq!(list_selections(3, Some(1)), [0, 2].into());
        assert_eq!(list_selections(1, Some(0)), [0].into());
    }
}
