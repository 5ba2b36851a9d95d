//! The listener for browsers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use sorrel_gateway::{GatewayConfig, WebConfig};
use sorrel_net::AccessToken;
use sorrel_net::device::web::parse_refusal;
use sorrel_net::device::{ConnectError, WebAcceptor, get_upgrade_path};
use sorrel_wire::frame::*;
use sorrel_wire::{PROTOCOL_VERSION, codec};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use crate::harness::*;

async fn start_gateway(configure: impl FnOnce(&mut GatewayConfig)) -> Harness {
    Harness::start(|config| {
        config.timeouts.idle = Duration::from_secs(300);
        config.web = Some(WebConfig {
            listen: config.listen_address,
            certificate_file: None,
            private_key_file: None,
        });
        configure(config);
    })
    .await
}

async fn connect_tcp(harness: &Harness) -> TcpStream {
    TcpStream::connect(harness.gateway.get_web_address().unwrap())
        .await
        .unwrap()
}

/// Returns the socket and the gateway's first message.
async fn run_upgrade<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    path: &str,
    access_token: &AccessToken,
) -> (WebSocketStream<S>, Message) {
    let subprotocols = format!("sorrel, sorrel.token.{access_token}");
    let mut builder = ClientBuilder::new()
        .uri(&format!("ws://localhost{path}"))
        .unwrap();
    let mut headers = Vec::from_iter((0..40).map(|index| (format!("x-{index}"), "a".repeat(100))));
    headers.push(("sec-websocket-protocol".into(), subprotocols));
    for (name, value) in headers {
        builder = builder
            .add_header(name.parse().unwrap(), value.parse().unwrap())
            .unwrap();
    }
    let (mut socket, response) = with_timeout(builder.connect_on(stream)).await.unwrap();
    assert_eq!(response.headers()["sec-websocket-protocol"], "sorrel");
    let message = with_timeout(socket.next()).await.unwrap().unwrap();
    (socket, message)
}

/// Returns the socket after the gateway's admission.
async fn open_websocket<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    path: &str,
    access_token: &AccessToken,
) -> Result<WebSocketStream<S>, ConnectError> {
    let (socket, message) = run_upgrade(stream, path, access_token).await;
    if let Some((code, reason)) = message.as_close() {
        return Err(parse_refusal(code.into(), reason));
    }
    assert_eq!(message.as_text(), Some("240"));
    Ok(socket)
}

async fn receive_frame(
    socket: &mut WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
) -> GatewayFrame {
    codec::decode(
        with_timeout(socket.next())
            .await
            .unwrap()
            .unwrap()
            .as_payload(),
    )
    .unwrap()
}

async fn assert_write_succeeds(harness: &mut Harness, stream: impl AsyncRead + AsyncWrite + Unpin) {
    let mut socket = open_websocket(stream, &get_upgrade_path(), &harness.url.access_token)
        .await
        .unwrap();
    assert_eq!(
        receive_frame(&mut socket).await,
        GatewayFrame::RelayKey(harness.config.relay_key)
    );
    socket
        .send(Message::binary(encode_request(1, create_write(0, 70_000))))
        .await
        .unwrap();
    let (request, body) = (harness.receive_request().await, create_response(1));
    assert_eq!(request.body, create_write(0, 70_000));
    request.answer(body.clone());
    assert_eq!(
        receive_frame(&mut socket).await,
        GatewayFrame::Forward(DownstreamFrame { tag: Tag(1), body })
    );
}

#[tokio::test]
async fn serves_a_page_without_tls_and_then_with_each_reloaded_certificate() {
    let (mut harness, directory) = (start_gateway(|_| {}).await, tempfile::tempdir().unwrap());
    let stream = connect_tcp(&harness).await;
    assert_write_succeeds(&mut harness, stream).await;

    let [certificate_file, key_file] =
        ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
    for _ in 0..2 {
        let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        std::fs::write(&certificate_file, issued.cert.pem()).unwrap();
        std::fs::write(&key_file, issued.signing_key.serialize_pem()).unwrap();
        harness.config.web_acceptor = WebAcceptor::load(&certificate_file, &key_file).unwrap();
        harness.gateway.reload(harness.config.clone()).unwrap();

        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = TlsConnector::from(Arc::new(config));
        let stream =
            connector.connect("localhost".try_into().unwrap(), connect_tcp(&harness).await);
        assert_write_succeeds(&mut harness, stream.await.unwrap()).await;
    }
    let error = WebAcceptor::load(&certificate_file, &certificate_file).unwrap_err();
    assert!(error.to_string().contains("chain.pem"), "{error}");
}

#[tokio::test]
async fn tells_a_page_why_it_is_refused() {
    let harness = start_gateway(|config| config.limits.connections = 3).await;
    let (path, token) = (get_upgrade_path(), &harness.url.access_token);
    let result = open_websocket(connect_tcp(&harness).await, &path, &AccessToken::generate()).await;
    assert!(matches!(result, Err(ConnectError::Unauthorized)));
    let result = open_websocket(connect_tcp(&harness).await, "/v99", token).await;
    assert!(matches!(
        result,
        Err(ConnectError::UnsupportedVersion {
            gateway_version: PROTOCOL_VERSION
        })
    ));

    (harness.wait_for_metric("rejected_connections_total{reason=\"unauthorized\"}", 1)).await;
    (harness.wait_for_metric("rejected_connections_total{reason=\"version\"}", 1)).await;
    let _devices = [
        harness.connect().await,
        harness.connect().await,
        harness.connect().await,
    ];
    let result = open_websocket(connect_tcp(&harness).await, &path, token).await;
    assert!(
        matches!(result, Err(ConnectError::Overloaded { retry_after }) if retry_after.as_secs() == 5)
    );
}

/// A page parses the interval as 16 bits.
#[tokio::test]
async fn tells_a_page_at_most_the_longest_ping_interval_that_it_can_parse() {
    let harness = start_gateway(|config| config.timeouts.idle = Duration::from_secs(86_400)).await;
    let (stream, token) = (connect_tcp(&harness).await, &harness.url.access_token);

    let (_, message) = run_upgrade(stream, &get_upgrade_path(), token).await;

    assert_eq!(message.as_text(), Some("65535"));
}

#[tokio::test]
async fn sends_empty_messages_while_a_message_is_incomplete() {
    let harness = start_gateway(|_| {}).await;
    let (stream, token) = (connect_tcp(&harness).await, &harness.url.access_token);
    let mut socket = open_websocket(stream, &get_upgrade_path(), token)
        .await
        .unwrap();
    receive_frame(&mut socket).await;
    socket
        .get_mut()
        .write_all(b"\x82\xfe\xff\xff\0\0\0\0")
        .await
        .unwrap();
    let message = with_timeout(async {
        loop {
            socket.get_mut().write_all(&[0]).await.unwrap();
            if let Ok(message) =
                tokio::time::timeout(Duration::from_millis(50), socket.next()).await
            {
                break message.unwrap().unwrap();
            }
        }
    });
    let message = message.await;
    assert!(message.is_binary() && message.as_payload().is_empty());
}
