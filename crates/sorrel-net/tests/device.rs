//! Relay URLs and device connections.

use std::net::SocketAddr;

use bytes::Bytes;
use sorrel_net::device::{
    ConnectError, ConnectOptions, DeviceAcceptor, GatewayConnector, MessageSocket,
};
use sorrel_net::listener::{accept_connection, bind_listener};
use sorrel_net::relay_url::UrlError;
use sorrel_net::{AccessToken, CertificateAuthority, RelayUrl, Role};
use sorrel_wire::frame::{MAX_MESSAGE_BYTES, NodeId};
use sorrel_wire::signature::VerifyingKey;
use tokio::net::TcpListener;

struct Server {
    listener: TcpListener,
    acceptor: DeviceAcceptor,
    url: RelayUrl,
}

impl Server {
    fn bind(role: Role) -> Self {
        let credentials = CertificateAuthority::generate()
            .unwrap()
            .issue_credentials(role)
            .unwrap();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let url = RelayUrl {
            gateways: vec![listener.local_addr().unwrap().into()],
            trust_anchor: credentials.get_trust_anchor(),
            root_chain: Default::default(),
            verifying_key: VerifyingKey([3; 32]),
            access_token: AccessToken::generate(),
        };
        let acceptor = DeviceAcceptor::new(&credentials).unwrap();
        Self {
            listener,
            acceptor,
            url,
        }
    }

    async fn accept(&self) -> Option<(MessageSocket, SocketAddr)> {
        let (stream, address) = accept_connection(&self.listener).await;
        let tokens = [AccessToken::generate(), self.url.access_token.clone()];
        Some((self.acceptor.accept(stream, &tokens).await.ok()?.0, address))
    }
}

fn create_options() -> ConnectOptions {
    ConnectOptions {
        timeout: std::time::Duration::from_secs(60),
        first_gateway_index: Some(0),
        fallback_delay: None,
        local_address: None,
    }
}

#[tokio::test]
async fn url_is_one_shell_word_and_parses_as_people_paste_it() {
    let mut url = Server::bind(Role::Gateway).url;
    url.gateways
        .extend(["[::1]:443", "relay.example:1"].map(|text| text.parse().unwrap()));
    let text = url.to_string();
    assert!(
        text.bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b":/.,-_".contains(&byte))
    );
    let pasted_text = format!(" SORREL1{}\r\n{}\n", &text[7..70], &text[70..]);
    assert_eq!(pasted_text.parse(), Ok(url.clone()));
    assert!(!format!("{url:?}").contains(&url.access_token.to_string()));

    let parse = |text: &str| text.parse::<RelayUrl>().unwrap_err();
    assert_eq!(parse("wss://relay.example"), UrlError::Structure);
    assert_eq!(parse(&text.replace(":443", ":port")), UrlError::Address);
    assert_eq!(parse(&text[..text.len() - 1]), UrlError::Checksum);
    let error = parse(&text[..text.len() - 6]);
    assert!(matches!(
        error,
        UrlError::Encoding {
            name: "ACCESS_TOKEN",
            ..
        }
    ));
}

#[tokio::test]
async fn tries_the_next_gateway_when_one_fails() {
    let [other_relay, server] = [(); 2].map(|()| Server::bind(Role::Gateway));
    let mut url = server.url.clone();
    url.gateways.insert(0, other_relay.url.gateways[0].clone());
    let connector = GatewayConnector::new(url);
    let connect = connector.connect(create_options());
    let (result, rejected, accepted) = tokio::join!(connect, other_relay.accept(), server.accept());
    assert!(result.is_ok() && rejected.is_none() && accepted.is_some());
}

#[tokio::test]
async fn does_not_accept_a_node_as_gateway() {
    let server = Server::bind(Role::Node(NodeId(1)));
    let connector = GatewayConnector::new(server.url.clone());
    let (result, _) = tokio::join!(connector.connect(create_options()), server.accept());
    assert!(matches!(result, Err(ConnectError::Untrusted)));
}

#[tokio::test]
async fn times_out_on_a_silent_gateway() {
    let server = Server::bind(Role::Gateway);
    let timeout = std::time::Duration::from_millis(20);
    let options = ConnectOptions {
        timeout,
        ..create_options()
    };
    let result = GatewayConnector::new(server.url.clone())
        .connect(options)
        .await;
    assert!(matches!(result, Err(ConnectError::Timeout(_))));
}

#[tokio::test]
async fn ipv6_wildcard_listener_accepts_ipv4_and_reports_its_plain_address() {
    let listener = bind_listener("[::]:0".parse().unwrap()).unwrap();
    let port = listener.local_addr().unwrap().port();
    let stream = tokio::net::TcpStream::connect(("127.0.0.1", port)).await;
    let expected_address = stream.as_ref().unwrap().local_addr().unwrap();
    assert_eq!(accept_connection(&listener).await.1, expected_address);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn connects_from_the_given_local_address() {
    let server = Server::bind(Role::Gateway);
    let local_address = Some([127, 0, 0, 9].into());
    let options = ConnectOptions {
        local_address,
        ..create_options()
    };
    let connector = GatewayConnector::new(server.url.clone());
    let (_socket, accepted) = tokio::join!(connector.connect(options), server.accept());
    assert_eq!(Some(accepted.unwrap().1.ip()), local_address);
}

#[tokio::test]
async fn exchanges_more_than_the_socket_buffers_hold_without_deadlock() {
    let server = Server::bind(Role::Gateway);
    let connector = GatewayConnector::new(server.url.clone());
    let (client, accepted) = tokio::join!(connector.connect(create_options()), server.accept());
    // The lengths at which the frame header grows.
    let lengths = [0, 125, 126, 65_535, 65_536, MAX_MESSAGE_BYTES]
        .into_iter()
        .cycle();
    let messages: Vec<Bytes> = lengths
        .zip(0..=u8::MAX)
        .map(|(length, byte)| vec![byte; length].into())
        .collect();
    let exchange = async |mut socket: MessageSocket| {
        // Single messages let the socket go idle in between.
        for batch in messages.chunks(1).chain([&messages[..]]) {
            for message in batch {
                socket.queue_message(message.clone()).unwrap();
            }
            for expected in batch {
                assert!(socket.receive_message().await.unwrap() == expected);
            }
        }
        socket.flush().await.unwrap();
        socket
    };
    tokio::join!(exchange(client.unwrap()), exchange(accepted.unwrap().0));
}
