//! A loopback TCP proxy in front of a test's gateway that counts, delays, throttles, disconnects and stalls.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use sorrel_client::{Client, RelayUrl};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

/// Limits on one direction.
#[derive(Debug, Clone, Copy)]
pub struct LinkLimits {
    pub bits_per_second: u64,
    /// A connection is cut after this many bytes. A count, unlike a duration, makes a test
    /// independent of the machine's load.
    pub bytes_per_connection: u64,
}

/// What crossed the proxy, TLS included.
#[derive(Debug, Default)]
pub struct Traffic {
    pub uploaded_bytes: AtomicU64,
    pub downloaded_bytes: AtomicU64,
    pub connection_count: AtomicU64,
}

pub struct Proxy {
    /// The relay's URL with the proxy as its only gateway.
    pub url: RelayUrl,
    pub traffic: Arc<Traffic>,
    stall_signal: Arc<Notify>,
    is_gateway_stalled: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub async fn start(relay_url: &RelayUrl, uplink: Option<LinkLimits>) -> Self {
        Self::start_with_limits(relay_url, [uplink, None]).await
    }

    /// `limits` has those of the uplink and of the downlink.
    pub async fn start_with_limits(relay_url: &RelayUrl, limits: [Option<LinkLimits>; 2]) -> Self {
        Self::start_link(relay_url, limits, Duration::ZERO).await
    }

    /// Delays the downlink by `round_trip_time`.
    pub async fn start_with_delay(relay_url: &RelayUrl, round_trip_time: Duration) -> Self {
        Self::start_link(relay_url, [None; 2], round_trip_time).await
    }

    async fn start_link(
        relay_url: &RelayUrl,
        limits: [Option<LinkLimits>; 2],
        delay: Duration,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut url = relay_url.clone();
        url.gateways = vec![listener.local_addr().unwrap().into()];
        let gateway_address = relay_url.gateways[0].to_string();
        let traffic = Arc::<Traffic>::default();
        let task_traffic = Arc::clone(&traffic);
        let stall_signal = Arc::<Notify>::default();
        let task_signal = Arc::clone(&stall_signal);
        let is_gateway_stalled = Arc::<AtomicBool>::default();
        let should_stall = Arc::clone(&is_gateway_stalled);
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((device, _)) = listener.accept().await {
                let (address, traffic) = (gateway_address.clone(), Arc::clone(&task_traffic));
                let stall = Arc::clone(&task_signal).notified_owned();
                if should_stall.load(Ordering::Relaxed) {
                    task_signal.notify_waiters();
                }
                connections.spawn(forward_connection(
                    device,
                    address,
                    (limits, delay),
                    traffic,
                    stall,
                ));
            }
        });
        Self {
            url,
            traffic,
            stall_signal,
            is_gateway_stalled,
            task,
        }
    }

    /// Makes the open connections deliver nothing more to their devices, without closing them.
    /// New connections work.
    pub fn stall_connections(&self) {
        self.stall_signal.notify_waiters();
    }

    /// Like [`Self::stall_connections`], and a new connection gets no answer either.
    pub fn stall_gateway(&self) {
        self.is_gateway_stalled.store(true, Ordering::Relaxed);
        self.stall_connections();
    }

    /// Lets new connections work again.
    pub fn resume_gateway(&self) {
        self.is_gateway_stalled.store(false, Ordering::Relaxed);
    }

    /// Makes `client` reconnect through this proxy.
    pub async fn route_client(&self, client: &Client) {
        client.set_online(false).await.unwrap();
        client.set_relay_url(self.url.clone()).await.unwrap();
        client.set_online(true).await.unwrap();
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn forward_connection(
    device: TcpStream,
    gateway_address: String,
    ([uplink, downlink], delay): ([Option<LinkLimits>; 2], Duration),
    traffic: Arc<Traffic>,
    stall: impl Future<Output = ()>,
) -> io::Result<()> {
    traffic.connection_count.fetch_add(1, Ordering::Relaxed);
    let mut gateway = TcpStream::connect(gateway_address).await?;
    device.set_nodelay(true)?;
    gateway.set_nodelay(true)?;
    let (device_reader, device_writer) = device.into_split();
    let (gateway_reader, gateway_writer) = gateway.split();
    let download = async {
        // It outlives a stall, because dropping it would close the connection.
        let mut device_writer = match delay.is_zero() {
            true => Box::new(device_writer) as Box<dyn AsyncWrite + Unpin + Send>,
            false => Box::new(delay_writes(device_writer, delay)),
        };
        tokio::select! {
            biased;
            () = stall => std::future::pending().await,
            result = copy_bytes(gateway_reader, &mut device_writer, downlink, &traffic.downloaded_bytes) => result,
        }
    };
    tokio::select! {
        result = copy_bytes(device_reader, gateway_writer, uplink, &traffic.uploaded_bytes) => result,
        result = download => result,
    }
}

/// Returns a writer whose bytes reach `writer` after `delay`, at any rate.
fn delay_writes(mut writer: OwnedWriteHalf, delay: Duration) -> DuplexStream {
    let (input, mut reader) = tokio::io::duplex(256 << 10);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut bytes = Vec::new();
        while let Ok(1..) = reader.read_buf(&mut bytes).await {
            let _ = sender.send((Instant::now() + delay, std::mem::take(&mut bytes)));
            bytes.reserve(64 << 10);
        }
    });
    tokio::spawn(async move {
        while let Some((time, bytes)) = receiver.recv().await {
            sleep_until(time).await;
            writer.write_all(&bytes).await?;
        }
        io::Result::Ok(())
    });
    input
}

async fn copy_bytes(
    reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    limits: Option<LinkLimits>,
    total_bytes: &AtomicU64,
) -> io::Result<()> {
    let mut reader = reader.take(limits.map_or(u64::MAX, |limits| limits.bytes_per_connection));
    let mut buffer = vec![0; if limits.is_some() { 8 << 10 } else { 256 << 10 }];
    let mut transfer_end = Instant::now();
    loop {
        let byte_count = reader.read(&mut buffer).await?;
        if byte_count == 0 {
            return Ok(());
        }
        if let Some(limits) = limits {
            // A few milliseconds of credit make up for the timer's resolution.
            transfer_end = transfer_end.max(Instant::now() - Duration::from_millis(5));
            transfer_end +=
                Duration::from_secs_f64(byte_count as f64 * 8.0 / limits.bits_per_second as f64);
            sleep_until(transfer_end).await;
        }
        total_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        writer.write_all(&buffer[..byte_count]).await?;
    }
}
