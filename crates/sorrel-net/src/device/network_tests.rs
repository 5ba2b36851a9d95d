//! Connecting over slow links, dead addresses and proxies, in virtual time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use sorrel_fixtures::{SlowLink, start_fast_clock};
use sorrel_wire::signature::VerifyingKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep};

use super::*;
use crate::listener::{accept_connection, bind_listener};
use crate::{AccessToken, CertificateAuthority, RelayUrl, Role, http};

const SLOWEST_LINK: SlowLink = SlowLink::new(1_000, Duration::from_secs(5));

struct Relay {
    acceptor: DeviceAcceptor,
    url: RelayUrl,
}

impl Relay {
    fn create() -> Self {
        start_fast_clock();
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(Role::Gateway).unwrap();
        Self {
            acceptor: DeviceAcceptor::new(&credentials).unwrap(),
            url: RelayUrl {
                gateways: Vec::new(),
                trust_anchor: credentials.get_trust_anchor(),
                root_chain: Default::default(),
                verifying_key: VerifyingKey([3; 32]),
                access_token: AccessToken::generate(),
            },
        }
    }

    /// Starts a gateway that answers each message with its length.
    fn start_gateway(&self) -> SocketAddr {
        let (acceptor, tokens) = (self.acceptor.clone(), [self.url.access_token.clone()]);
        start_server(move |stream| {
            let (acceptor, tokens) = (acceptor.clone(), tokens.clone());
            async move {
                let (mut socket, _) = acceptor.accept(stream, &tokens).await.ok()?;
                loop {
                    let length = socket.receive_message().await.ok()?.len();
                    socket.queue_message(length.to_string().into()).ok()?;
                }
            }
        })
    }

    fn create_connector(&self, gateways: &[impl ToString]) -> GatewayConnector {
        let gateways = gateways
            .iter()
            .map(|text| text.to_string().parse().unwrap());
        GatewayConnector::new(RelayUrl {
            gateways: gateways.collect(),
            ..self.url.clone()
        })
    }
}

fn bind_loopback() -> TcpListener {
    bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap()
}

fn start_server<F>(serve: impl Fn(TcpStream) -> F + Send + 'static) -> SocketAddr
where
    F: Future<Output = Option<()>> + Send + 'static,
{
    let listener = bind_loopback();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        loop {
            let stream = accept_connection(&listener).await.0;
            tokio::spawn(serve(stream));
        }
    });
    address
}

fn start_overloaded_gateway() -> SocketAddr {
    start_server(async |stream| reject_connection(stream, Duration::from_secs(7)).await.ok())
}

/// Returns an address that drops every SYN, because its listen queue is full, and its sockets.
fn create_dead_address(address: SocketAddr) -> (SocketAddr, impl Sized) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(address).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let stream = std::net::TcpStream::connect(address).unwrap();
    (address, (listener, stream))
}

async fn connect(connector: &GatewayConnector) -> Result<MessageSocket, ConnectError> {
    let options = ConnectOptions {
        first_gateway_index: Some(0),
        ..ConnectOptions::default()
    };
    connector.connect(options).await
}

#[tokio::test(start_paused = true)]
async fn connects_over_the_slowest_link_and_hears_heartbeats_during_an_upload() {
    let relay = Relay::create();
    let address = SLOWEST_LINK.start(relay.start_gateway()).await;
    let mut socket = connect(&relay.create_connector(&[address])).await.unwrap();
    socket.queue_message(vec![0; 30_000].into()).unwrap();
    loop {
        let message = tokio::time::timeout(Duration::from_secs(10), socket.receive_message());
        let message = message.await.expect("no heartbeat").unwrap();
        if !message.is_empty() {
            break assert_eq!(message, "30000");
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn passes_a_slow_resolver_and_a_dead_first_address() {
    let relay = Relay::create();
    let port = relay.start_gateway().port();
    let _dead = create_dead_address(([127, 0, 0, 2], port).into());
    let mut connector = relay.create_connector(&[format!("relay.test:{port}")]);
    connector.resolver = |_| {
        Box::pin(async {
            sleep(Duration::from_secs(10)).await;
            // The first address determines the family that is tried first.
            let dead_ip = Ipv4Addr::new(127, 0, 0, 2).to_ipv6_mapped();
            Ok(vec![IpAddr::V6(dead_ip), Ipv4Addr::LOCALHOST.into()])
        })
    };
    let start_time = Instant::now();
    connect(&connector).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_secs(15));
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn tries_the_next_address_of_a_name_after_a_rejection() {
    let relay = Relay::create();
    let port = relay.start_gateway().port();
    let listener = bind_listener(([127, 0, 0, 2], port).into()).unwrap();
    let mut connector = relay.create_connector(&[format!("relay.test:{port}")]);
    connector.resolver = |_| {
        let overloaded_ip = Ipv4Addr::new(127, 0, 0, 2).to_ipv6_mapped();
        Box::pin(async move { Ok(vec![IpAddr::V6(overloaded_ip), Ipv4Addr::LOCALHOST.into()]) })
    };
    let reject = async {
        let stream = accept_connection(&listener).await.0;
        let _ = reject_connection(stream, Duration::from_secs(1)).await;
    };
    tokio::join!(connect(&connector), reject).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn passes_many_adjacent_gateways_that_are_down_or_refuse() {
    let relay = Relay::create();
    // A bound socket that does not listen refuses connections, and keeps its port.
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let closed_address = closed_socket.local_addr().unwrap();
    for (address, count) in [(closed_address, 15), (start_overloaded_gateway(), 6)] {
        let mut gateways = vec![address; count];
        gateways.resize(16, relay.start_gateway());
        connect(&relay.create_connector(&gateways)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn starts_a_second_handshake_before_a_silent_one_times_out() {
    let (relay, silent_listener) = (Relay::create(), bind_loopback());
    let gateways = [silent_listener.local_addr().unwrap(), relay.start_gateway()];
    let start_time = Instant::now();
    connect(&relay.create_connector(&gateways)).await.unwrap();
    assert!(start_time.elapsed() < ConnectOptions::default().timeout);
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn redials_a_starting_gateway_while_another_hangs() {
    let (relay, silent_listener) = (Relay::create(), bind_loopback());
    let (dead_address, _dead) = create_dead_address((Ipv4Addr::LOCALHOST, 0).into());
    for hung_address in [silent_listener.local_addr().unwrap(), dead_address] {
        let (socket, ready_address) = (TcpSocket::new_v4().unwrap(), relay.start_gateway());
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let connector = relay.create_connector(&[socket.local_addr().unwrap(), hung_address]);
        // It refuses TCP, then rejects a handshake because it has no node yet, and then works.
        tokio::spawn(async move {
            sleep(Duration::from_secs(2)).await;
            let listener = socket.listen(8).unwrap();
            let stream = accept_connection(&listener).await.0;
            let _ = reject_connection(stream, Duration::from_secs(1)).await;
            let mut stream = accept_connection(&listener).await.0;
            let mut upstream = TcpStream::connect(ready_address).await.unwrap();
            let _ = tokio::io::copy_bidirectional(&mut stream, &mut upstream).await;
        });
        let start_time = Instant::now();
        connect(&connector).await.unwrap();
        assert!(start_time.elapsed() < ConnectOptions::default().timeout);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn redials_with_backoff_and_only_while_another_gateway_hangs() {
    let (relay, silent_listener) = (Relay::create(), bind_loopback());
    let (dead_address, _dead) = create_dead_address((Ipv4Addr::LOCALHOST, 0).into());
    let connection_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&connection_count);
    let closing_address = start_server(move |_| {
        counter.fetch_add(1, Ordering::Relaxed);
        async { None }
    });
    for (other_address, expected_counts) in [
        (closing_address, 2..=2),
        (silent_listener.local_addr().unwrap(), 2..=7),
        (dead_address, 2..=7),
    ] {
        let connector = relay.create_connector(&[closing_address, other_address]);
        assert!(connect(&connector).await.is_err());
        let count = connection_count.swap(0, Ordering::Relaxed);
        assert!(expected_counts.contains(&count), "connection_count={count}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn reports_a_revoked_token_before_a_dead_address_times_out() {
    let mut relay = Relay::create();
    let (dead_address, _dead) = create_dead_address((Ipv4Addr::LOCALHOST, 0).into());
    let gateways = [dead_address, relay.start_gateway()];
    relay.url.access_token = AccessToken::generate();
    let start_time = Instant::now();
    let result = connect(&relay.create_connector(&gateways)).await;
    assert!(matches!(result, Err(ConnectError::Unauthorized)));
    assert!(start_time.elapsed() < ConnectOptions::default().timeout);

    // The overloaded gateway may know the token.
    let gateways = [gateways[1], start_overloaded_gateway()];
    let result = connect(&relay.create_connector(&gateways)).await;
    assert!(matches!(result, Err(ConnectError::Overloaded { .. })));
}

#[tokio::test(start_paused = true)]
async fn sends_a_host_name_as_sni_but_no_ip_address() {
    let (relay, listener) = (Relay::create(), bind_loopback());
    let port = listener.local_addr().unwrap().port();
    for (host, expected_name) in [("localhost", Some("localhost")), ("127.0.0.1", None)] {
        let connector = relay.create_connector(&[format!("{host}:{port}")]);
        let read_name = async {
            let stream = accept_connection(&listener).await.0;
            let start = tokio_rustls::LazyConfigAcceptor::new(Default::default(), stream).await;
            start
                .unwrap()
                .client_hello()
                .server_name()
                .map(str::to_owned)
        };
        let (_, name) = tokio::join!(connect(&connector), read_name);
        assert_eq!(name.as_deref(), expected_name);
    }
}

/// Starts a proxy that connects `relay.test:443` to `target` for the user "a" with password "b@".
fn start_proxy(target: SocketAddr) -> SocketAddr {
    start_server(move |stream| async move {
        let mut stream = BufReader::new(stream);
        let head = String::from_utf8(http::read_head(&mut stream).await.ok()?).ok()?;
        if !head.starts_with("CONNECT relay.test:443 HTTP/1.1\r\n")
            || !head.contains("\r\nProxy-Authorization: Basic YTpiQA==\r\n")
        {
            return http::write_response(stream, "407 Denied", "", "")
                .await
                .ok();
        }
        let mut upstream = TcpStream::connect(target).await.ok()?;
        stream.write_all(b"HTTP/1.0 200 OK\r\n\r\n").await.ok()?;
        let result = tokio::io::copy_bidirectional(&mut stream, &mut upstream).await;
        result.ok().map(drop)
    })
}

/// Starts a SOCKS5 proxy that connects to `target` if the device sends exactly the requests of `exchange`.
fn start_socks_proxy(
    target: SocketAddr,
    exchange: Vec<(&'static [u8], &'static [u8])>,
) -> SocketAddr {
    start_server(move |mut stream| {
        let exchange = exchange.clone();
        async move {
            for (expected, response) in exchange {
                let mut request = vec![0; expected.len()];
                tokio::io::AsyncReadExt::read_exact(&mut stream, &mut request)
                    .await
                    .ok()?;
                (request == expected).then_some(())?;
                stream.write_all(response).await.ok()?;
            }
            let mut upstream = TcpStream::connect(target).await.ok()?;
            let result = tokio::io::copy_bidirectional(&mut stream, &mut upstream).await;
            result.ok().map(drop)
        }
    })
}

#[tokio::test(start_paused = true)]
async fn connects_through_a_socks_proxy_that_resolves_the_name() {
    const ANONYMOUS: (&[u8], &[u8]) = (b"\x05\x01\x00", b"\x05\x00");
    const METHODS: (&[u8], &[u8]) = (b"\x05\x02\x00\x02", b"\x05\x02");
    const PASSWORD: (&[u8], &[u8]) = (b"\x01\x01a\x02b@", b"\x01\x00");
    const CONNECT: (&[u8], &[u8]) = (
        b"\x05\x01\x00\x03\x0arelay.test\x01\xbb",
        b"\x05\x00\x00\x01\0\0\0\0\0\0",
    );
    let relay = Relay::create();
    let connect_through = async |prefix: &str, target, exchange| {
        let proxy = format!("{prefix}{}", start_socks_proxy(target, exchange));
        let connector = relay.create_connector(&["relay.test:443"]);
        connect(&connector.with_proxy(proxy.parse().unwrap())).await
    };
    for (prefix, exchange) in [
        ("socks5://", vec![ANONYMOUS, CONNECT]),
        ("socks5h://a:b%40@", vec![METHODS, PASSWORD, CONNECT]),
    ] {
        connect_through(prefix, relay.start_gateway(), exchange)
            .await
            .unwrap();
    }

    let result = connect_through(
        "socks5://",
        start_overloaded_gateway(),
        vec![ANONYMOUS, CONNECT],
    )
    .await;
    assert!(matches!(result, Err(ConnectError::Overloaded { .. })));

    let exchange = vec![METHODS, (PASSWORD.0, &b"\x01\x01"[..])];
    let result = connect_through("socks5://a:b%40@", relay.start_gateway(), exchange).await;
    let message = result.err().unwrap().to_string();
    assert!(
        message.contains("proxy=127.0.0.1:") && message.contains("SOCKS5 failed"),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn connects_through_an_http_proxy_that_resolves_the_name() {
    let relay = Relay::create();
    let connect_through = async |userinfo: &str, target| {
        let proxy = format!("http://{userinfo}@{}", start_proxy(target));
        let connector = relay.create_connector(&["relay.test:443"]);
        connect(&connector.with_proxy(proxy.parse().unwrap())).await
    };
    connect_through("a:b%40", relay.start_gateway())
        .await
        .unwrap();

    let result = connect_through("a:b%40", start_overloaded_gateway()).await;
    assert!(matches!(result, Err(ConnectError::Overloaded { .. })));

    let result = connect_through("a:wrong", relay.start_gateway()).await;
    let message = result.err().unwrap().to_string();
    assert!(
        message.contains("proxy=127.0.0.1:") && message.contains("status=407"),
        "{message}"
    );
}

#[tokio::test]
async fn send_queue_advances_only_while_the_peer_acknowledges() {
    let listener = bind_loopback();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await;
    let mut stream = metered_stream::MeteredStream::new(stream.unwrap());
    let mut peer = accept_connection(&listener).await.0;
    assert_eq!(stream.sample_transfer(), TransferSample::Idle);

    // Writes until both kernel buffers are full.
    let (mut buffer, delay) = (vec![0; 1 << 16], Duration::from_millis(100));
    loop {
        let is_blocked = tokio::time::timeout(delay, stream.write(&buffer))
            .await
            .is_err();
        if is_blocked && stream.sample_transfer() == TransferSample::Waiting {
            break;
        }
    }
    loop {
        peer.read_exact(&mut buffer).await.unwrap();
        match stream.sample_transfer() {
            TransferSample::Waiting => sleep(Duration::from_millis(5)).await,
            sample => break assert_eq!(sample, TransferSample::Advancing),
        }
    }
}
