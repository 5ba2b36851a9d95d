//! The driver on slow and dead connections, in virtual time.
#![cfg(unix)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use sorrel_client::{ConnectionError, DeviceConfig, Driver, RelayUrl};
use sorrel_fixtures::{SlowLink, start_fast_clock};
use sorrel_net::device::{self, ConnectOptions, DeviceAcceptor, GatewayConnector, MessageSocket};
use sorrel_net::listener::{accept_connection, bind_listener};
use sorrel_net::{AccessToken, CertificateAuthority, Role};
use sorrel_sync::{CloseReason, Device, MemoryStorage, RuntimeConfig, Timestamp};
use sorrel_wire::codec;
use sorrel_wire::frame::{DeviceFrame, GatewayFrame, decode_frames};
use sorrel_wire::relay_key::RelayPrivateKey;
use sorrel_wire::signature::SigningKey;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

const START_TIME_MS: u64 = 1_800_000_000_000;

const MAX_PING_INTERVAL: Duration = Duration::from_secs(60);

const FAST_LINK: SlowLink = SlowLink::new(u32::MAX, Duration::ZERO);

/// A device whose gateways send nothing by themselves, not even the relay key that the device awaits.
struct Harness {
    driver: Driver<MemoryStorage>,
    /// With the gateway's index. Once it is closed, the gateways refuse connections.
    gateway_sockets: mpsc::UnboundedReceiver<(usize, MessageSocket)>,
    admission: Arc<Admission>,
    start_time: Instant,
    /// How far the wall clock is ahead of the monotonic one.
    sleep_duration: Duration,
}

/// The queue of the gateways.
#[derive(Default)]
struct Admission {
    delay_ms: AtomicU64,
    connection_count: AtomicU64,
}

impl Harness {
    async fn start(link: SlowLink) -> Self {
        Self::start_with_gateways(link, 1).await
    }

    async fn start_with_gateways(link: SlowLink, gateway_count: usize) -> Self {
        start_fast_clock();
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(Role::Gateway).unwrap();
        let mut url = RelayUrl {
            gateways: Vec::new(),
            trust_anchor: credentials.get_trust_anchor(),
            root_chain: Default::default(),
            verifying_key: create_signing_key().get_verifying_key(),
            access_token: AccessToken::generate(),
        };
        let acceptor = DeviceAcceptor::new(&credentials).unwrap();
        let acceptor = acceptor.with_max_ping_interval(MAX_PING_INTERVAL);
        let (sender, gateway_sockets) = mpsc::unbounded_channel();
        let admission = Arc::new(Admission::default());
        for index in 0..gateway_count {
            let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
            (url.gateways).push(link.start(listener.local_addr().unwrap()).await.into());
            let (acceptor, sender) = (acceptor.clone(), sender.clone());
            let (tokens, admission) = ([url.access_token.clone()], Arc::clone(&admission));
            tokio::spawn(async move {
                loop {
                    let stream = accept_connection(&listener).await.0;
                    admission.connection_count.fetch_add(1, Ordering::Relaxed);
                    let delay_ms = admission.delay_ms.load(Ordering::Relaxed);
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    if !sender.is_closed()
                        && let Ok((socket, _)) = acceptor.accept(stream, &tokens).await
                    {
                        let _ = sender.send((index, socket));
                    }
                }
            });
        }
        let runtime = RuntimeConfig::new(url.verifying_key, [1; 32]);
        let (storage, config) = (MemoryStorage::default(), DeviceConfig::default());
        let device = Device::create(storage, config, runtime, Timestamp(START_TIME_MS));
        let mut driver = Driver::new(device.unwrap(), GatewayConnector::new(url));
        driver.set_online(true);
        Self {
            driver,
            gateway_sockets,
            admission,
            start_time: Instant::now(),
            sleep_duration: Duration::ZERO,
        }
    }

    fn commit(&mut self) {
        let elapsed = self.start_time.elapsed() + self.sleep_duration;
        let now = Timestamp(START_TIME_MS + elapsed.as_millis() as u64);
        self.driver.commit_at(now).unwrap();
    }

    async fn run_until(&mut self, is_done: impl Fn(&Driver<MemoryStorage>) -> bool) {
        while !is_done(&self.driver) {
            assert!(self.start_time.elapsed() < Duration::from_secs(200));
            self.driver.wait_for_input().await;
            self.commit();
        }
    }

    async fn connect(&mut self) -> MessageSocket {
        self.run_until(is_connected).await;
        self.gateway_sockets.recv().await.unwrap().1
    }

    async fn run_for(&mut self, duration: Duration) {
        let deadline = Instant::now() + duration;
        while timeout_at(deadline, self.driver.wait_for_input())
            .await
            .is_ok()
        {
            self.commit();
        }
    }

    /// Returns the index of the gateway, and its task, which answers only pings.
    async fn connect_to_responsive_gateway(&mut self) -> (usize, ResponsiveGateway) {
        self.run_until(is_connected).await;
        let (index, mut socket) = self.gateway_sockets.recv().await.unwrap();
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            send_relay_key(&mut socket).await;
            let mut ping_count = 0;
            loop {
                tokio::select! {
                    _ = &mut stop_receiver => return (socket, ping_count),
                    has_ping = answer_ping(&mut socket) => ping_count += u32::from(has_ping),
                }
            }
        });
        (index, ResponsiveGateway { stop_sender, task })
    }
}

struct ResponsiveGateway {
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<(MessageSocket, u32)>,
}

impl ResponsiveGateway {
    /// Returns the open socket and the number of answered pings.
    async fn stop(self) -> (MessageSocket, u32) {
        drop(self.stop_sender);
        self.task.await.unwrap()
    }
}

async fn send_relay_key(socket: &mut MessageSocket) {
    let relay_key = RelayPrivateKey::from_seed(1, &[1; 32]).get_public_key();
    let frame = GatewayFrame::RelayKey(relay_key.sign(&create_signing_key()));
    let message = codec::encode(&frame).into();
    socket.send_message(message).await.unwrap();
}

/// Returns whether the next message had a ping. It never returns once the device has disconnected.
async fn answer_ping(socket: &mut MessageSocket) -> bool {
    let Ok(message) = socket.receive_message().await else {
        return std::future::pending().await;
    };
    let pings = decode_frames(&message).filter(|frame| *frame == Ok(DeviceFrame::Ping));
    let pongs = codec::encode(&GatewayFrame::Pong).repeat(pings.count());
    !pongs.is_empty() && socket.queue_message(pongs.into()).is_ok()
}

fn create_signing_key() -> SigningKey {
    SigningKey::from_seed(&[3; 32])
}

fn is_connected(driver: &Driver<MemoryStorage>) -> bool {
    driver.get_connection_state().is_connected()
}

#[tokio::test(start_paused = true)]
async fn keeps_a_connection_while_a_message_trickles_in_and_drops_it_when_it_is_silent() {
    let link = SlowLink::new(1_000, Duration::from_secs(5));
    let mut harness = Harness::start(link).await;
    let mut socket = harness.connect().await;
    harness.gateway_sockets.close();
    let handshake_count = harness.driver.get_transfer_progress_count();
    assert!(handshake_count > 0);

    // It takes over twice the device's connection timeout.
    let message = codec::encode(&GatewayFrame::Pong).repeat(45_000);
    let expected_bytes = message.len() as u64;
    tokio::spawn(async move {
        socket.send_message(message.into()).await.unwrap();
        std::future::pending::<()>().await;
    });
    harness.run_until(|driver| !is_connected(driver)).await;
    let counters = harness.driver.get_device().get_counters();
    assert_eq!(counters.downloaded_bytes, expected_bytes);
    assert!(harness.driver.get_transfer_progress_count() > handshake_count + 15);
    assert!(matches!(
        harness.driver.get_connection_state().get_error(),
        Some(ConnectionError::Device(CloseReason::Timeout))
    ));
}

#[tokio::test(start_paused = true)]
async fn tolerates_a_longer_silence_after_a_slow_transfer_but_not_an_endless_one() {
    let link = SlowLink {
        bytes_per_s: 1_000,
        max_bytes: 25_000,
        ..FAST_LINK
    };
    let mut harness = Harness::start(link).await;
    let mut socket = harness.connect().await;
    harness.gateway_sockets.close();
    socket.send_message(vec![0; 30_000].into()).await.unwrap();
    harness.run_until(|driver| !is_connected(driver)).await;
    // The link stops at about 27 s, and the device's own timeout is 20 s.
    let elapsed_s = harness.start_time.elapsed().as_secs();
    assert!((60..90).contains(&elapsed_s), "{elapsed_s}");
}

#[tokio::test(start_paused = true)]
async fn raises_the_connect_timeout_until_the_handshake_fits() {
    let link = SlowLink {
        round_trip: Duration::from_secs(3),
        ..FAST_LINK
    };
    let mut harness = Harness::start(link).await;
    harness.driver.set_online(false);
    harness.driver.set_connect_options(ConnectOptions {
        timeout: Duration::from_secs(2),
        ..ConnectOptions::default()
    });
    harness.driver.set_online(true);
    harness
        .run_until(|driver| driver.get_connection_state().get_error().is_some())
        .await;
    harness.connect().await;
}

#[tokio::test(start_paused = true)]
async fn reconnects_without_backoff_when_the_wall_clock_shows_a_sleep() {
    let mut harness = Harness::start(FAST_LINK).await;
    let _old_socket = harness.connect().await;
    harness.sleep_duration = Duration::from_secs(10);
    harness.commit();
    assert!(is_connected(&harness.driver));

    harness.sleep_duration = Duration::from_secs(600);
    harness.commit();
    let state = harness.driver.get_connection_state();
    assert!(!state.is_connected() && state.get_error().is_none());
    harness.connect().await;
}

#[tokio::test(start_paused = true)]
async fn pings_as_rarely_as_the_gateway_allows_and_takes_no_silence_for_a_sleep() {
    let mut harness = Harness::start(FAST_LINK).await;
    let mut socket = harness.connect().await;
    let gateway = tokio::spawn(async move {
        send_relay_key(&mut socket).await;
        let mut ping_times = Vec::new();
        while ping_times.len() < 5 {
            if answer_ping(&mut socket).await {
                ping_times.push(Instant::now());
            }
        }
        ping_times
    });
    harness.run_until(|driver| !is_connected(driver)).await;
    let ping_times = gateway.await.unwrap();
    let intervals = ping_times.windows(2).map(|pair| pair[1] - pair[0]);
    for (interval, expected_s) in intervals.zip([25, 25, 55, 55]) {
        assert!(interval.as_secs().abs_diff(expected_s) <= 5, "{interval:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn moves_to_another_gateway_within_three_seconds_when_an_answer_is_due() {
    let link = SlowLink::new(1_000_000, Duration::from_millis(50));
    let mut harness = Harness::start_with_gateways(link, 2).await;
    let (first_index, gateway) = harness.connect_to_responsive_gateway().await;
    harness.run_for(Duration::from_secs(5)).await;
    let _silent_socket = gateway.stop().await;

    let start_time = Instant::now();
    harness.driver.get_device_mut().request_sync();
    harness.commit();
    harness.run_until(|driver| !is_connected(driver)).await;
    let (second_index, _) = harness.connect_to_responsive_gateway().await;
    assert!(start_time.elapsed() < Duration::from_secs(3));
    assert_ne!(second_index, first_index);
}

#[tokio::test(start_paused = true)]
async fn repeats_no_second_handshake_that_waits_in_a_gateway_queue() {
    let mut harness = Harness::start_with_gateways(FAST_LINK, 8).await;
    let (_, gateway) = harness.connect_to_responsive_gateway().await;
    harness.run_for(Duration::from_secs(5)).await;
    let _silent_socket = gateway.stop().await;
    let admission = Arc::clone(&harness.admission);
    admission.delay_ms.store(2_500, Ordering::Relaxed);
    admission.connection_count.store(0, Ordering::Relaxed);

    harness.driver.get_device_mut().request_sync();
    harness.commit();
    harness.run_until(|driver| !is_connected(driver)).await;
    harness.run_until(is_connected).await;

    // The first handshake has succeeded. Others have started 0.5 and 1.5 s after it.
    let connection_count = admission.connection_count.load(Ordering::Relaxed);
    assert!(connection_count <= 3, "connection_count={connection_count}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_silent_gateway_within_thirty_seconds_only_in_the_foreground() {
    for is_foreground in [false, true] {
        let mut harness = Harness::start_with_gateways(FAST_LINK, 2).await;
        harness.driver.set_foreground(is_foreground);
        let (_, gateway) = harness.connect_to_responsive_gateway().await;
        // In the background, the last ping was at 105 s, and the next is at 160 s.
        harness.run_for(Duration::from_secs(110)).await;
        let (_silent_socket, ping_count) = gateway.stop().await;
        assert_eq!(ping_count, if is_foreground { 6 } else { 4 });
        harness.run_for(Duration::from_secs(30)).await;
        assert_eq!(harness.gateway_sockets.try_recv().is_ok(), is_foreground);
    }
}

#[tokio::test(start_paused = true)]
async fn opens_no_second_connection_on_a_slow_link() {
    for (bytes_per_s, round_trip_ms) in [(1_000, 5_000), (1_000, 0), (20_000, 0), (100_000, 2_000)]
    {
        let link = SlowLink::new(bytes_per_s, Duration::from_millis(round_trip_ms));
        let mut harness = Harness::start_with_gateways(link, 2).await;
        harness.driver.set_foreground(true);
        let (_, gateway) = harness.connect_to_responsive_gateway().await;
        // The connector itself races a second gateway during a slow handshake.
        harness.run_for(Duration::from_secs(15)).await;
        while harness.gateway_sockets.try_recv().is_ok() {}
        harness.run_for(Duration::from_secs(35)).await;

        // The pong waits behind a long message.
        let (mut socket, _) = gateway.stop().await;
        let pongs = codec::encode(&GatewayFrame::Pong).repeat(20 * bytes_per_s.min(6_000) as usize);
        socket.send_message(pongs.into()).await.unwrap();
        harness.driver.get_device_mut().request_sync();
        harness.commit();
        tokio::spawn(async move {
            loop {
                answer_ping(&mut socket).await;
            }
        });
        harness.run_for(Duration::from_secs(50)).await;
        assert!(
            is_connected(&harness.driver) && harness.gateway_sockets.is_empty(),
            "{link:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_a_gateway_that_answers_during_the_second_handshake() {
    let link = SlowLink::new(u32::MAX, Duration::from_secs(1));
    let mut harness = Harness::start_with_gateways(link, 2).await;
    let (_, gateway) = harness.connect_to_responsive_gateway().await;
    harness.run_for(Duration::from_secs(5)).await;
    let (mut socket, _) = gateway.stop().await;

    // The handshake has taken 2 s, so the second one lasts from 4.7 to 6.7 s.
    harness.driver.get_device_mut().request_sync();
    harness.commit();
    harness.run_for(Duration::from_millis(5_000)).await;
    assert!(answer_ping(&mut socket).await);
    socket.flush().await.unwrap();
    harness.run_for(Duration::from_secs(10)).await;
    assert!(is_connected(&harness.driver) && harness.gateway_sockets.is_empty());
}

#[tokio::test(start_paused = true)]
async fn follows_a_handoff_without_backoff() {
    let mut harness = Harness::start_with_gateways(FAST_LINK, 2).await;
    let (mut index, mut gateway) = harness.connect_to_responsive_gateway().await;
    // The device never drains its mailbox, so its backoff would reach a minute.
    for _ in 0..12 {
        harness.run_for(Duration::from_secs(2)).await;
        let (previous_index, start_time) = (index, Instant::now());
        tokio::spawn(gateway.stop().await.0.close(device::CloseReason::Shutdown));
        harness.run_until(|driver| !is_connected(driver)).await;
        (index, gateway) = harness.connect_to_responsive_gateway().await;
        assert!(index != previous_index && start_time.elapsed() < Duration::from_secs(1));
    }
}
