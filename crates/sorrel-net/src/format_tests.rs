//! Stored credentials, relay URLs, handshakes and link framing. The other end of each connection is
//! a bare TLS stream, so it does not change with the code under test.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use sorrel_fixtures::{Fixtures, assert_refusal};
use sorrel_wire::PROTOCOL_VERSION;
use sorrel_wire::frame::NodeId;
use sorrel_wire::signature::VerifyingKey;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::TrustAnchor;
use crate::device::{AcceptError, ConnectError, DeviceAcceptor, parse_rejection};
use crate::link::{LinkAcceptor, LinkConnector, LinkError};
use crate::listener::bind_listener;
use crate::secrets::{NodeCredentials, NodeSecrets, RelayKeySeed, Secret};
use crate::{CertificateAuthority, Credentials, RelayUrl, Role, tls};

const NODE_ID: NodeId = NodeId(7);
const ACCESS_TOKEN: &str = "AwMDAwMDAwMDAwMDAwMDAw";

fn copy_stored_credentials() -> TempDir {
    Fixtures::new("credentials", 1).copy_directory("node", |directory| {
        let authority = CertificateAuthority::generate().unwrap();
        let tls = authority.issue_credentials(Role::Node(NODE_ID)).unwrap();
        let (key_epoch, seed) = (4, Secret([3; 32]));
        let secrets = NodeSecrets {
            cluster_secret: Secret([1; 32]),
            storage_key: Secret([2; 32]),
            relay_keys: vec![RelayKeySeed { key_epoch, seed }],
        };
        NodeCredentials { tls, secrets }.save(directory).unwrap();
    })
}

/// A loopback listener with the stored credentials.
struct Server {
    listener: TcpListener,
    credentials: Credentials,
}

impl Server {
    fn bind() -> Self {
        let credentials = NodeCredentials::load(copy_stored_credentials().path());
        Self {
            listener: bind_listener(([127, 0, 0, 1], 0).into()).unwrap(),
            credentials: credentials.unwrap().tls,
        }
    }

    async fn accept_stream(&self) -> TcpStream {
        self.listener.accept().await.unwrap().0
    }

    async fn connect_tls(&self, alpn_protocol: Option<&str>) -> Option<TlsStream<TcpStream>> {
        let mut config = tls::build_mutual_client_config(&self.credentials).unwrap();
        config.alpn_protocols = Vec::from_iter(alpn_protocol.map(Vec::from));
        let stream = TcpStream::connect(self.listener.local_addr().unwrap()).await;
        let server_name = Role::Node(NODE_ID).to_server_name();
        let connector = TlsConnector::from(Arc::new(config));
        connector.connect(server_name, stream.unwrap()).await.ok()
    }

    /// Returns the acceptor's result and its response.
    async fn send_upgrade_request(&self, request: &str) -> (Result<(), AcceptError>, String) {
        let accept = async {
            let acceptor = DeviceAcceptor::new(&self.credentials).unwrap();
            let acceptor = acceptor.with_max_ping_interval(std::time::Duration::from_secs(240));
            let tokens = [ACCESS_TOKEN.parse().unwrap()];
            acceptor
                .accept_device(self.accept_stream().await, &tokens)
                .await
        };
        let connect = async {
            let mut stream = self.connect_tls(None).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            crate::http::read_head(&mut stream).await.unwrap()
        };
        let (result, head) = tokio::join!(accept, connect);
        (result.map(drop), String::from_utf8(head).unwrap())
    }
}

fn open_wire_fixtures() -> Fixtures {
    Fixtures::new("wire", PROTOCOL_VERSION.into())
}

#[test]
fn loads_version_1_credentials() {
    let NodeCredentials { tls, secrets } =
        NodeCredentials::load(copy_stored_credentials().path()).unwrap();
    assert_eq!(tls.get_role(), Role::Node(NODE_ID));
    assert_eq!(secrets.cluster_secret.0, [1; 32]);
    assert_eq!(secrets.storage_key.0, [2; 32]);
    let relay_keys = secrets.relay_keys.iter();
    assert!((relay_keys.map(|key| (key.key_epoch, key.seed.0))).eq([(4, [3; 32])]));
    let vectors = [("trust anchor", &tls.get_trust_anchor().0[..])];
    Fixtures::new("credentials", 1).assert_vectors("derivations.txt", &vectors);
}

#[test]
fn refuses_toml_file_of_unknown_version_before_its_keys() {
    let directory = copy_stored_credentials();
    let text = "a_later_key = 1\nformat_version = 99";
    fs::write(directory.path().join("secrets.toml"), text).unwrap();
    let expected_message =
        r#"secrets.toml", line 2, key "format_version": this release supports only"#;
    assert_refusal(directory.path(), expected_message, || {
        NodeCredentials::load(directory.path())
    });
}

#[test]
fn parses_version_1_relay_url_and_refuses_unknown_version() {
    let gateways = ["relay.example:443", "[2001:db8::1]:7"];
    let expected = RelayUrl {
        gateways: gateways.map(|text| text.parse().unwrap()).into(),
        trust_anchor: TrustAnchor([0xfb; 32]),
        root_chain: Default::default(),
        verifying_key: VerifyingKey([2; 32]),
        access_token: ACCESS_TOKEN.parse().unwrap(),
    };
    let bytes = Fixtures::new("relay-url", 1).read_file("url.txt", || unreachable!());
    assert_eq!(
        str::from_utf8(&bytes).unwrap().parse(),
        Ok(expected.clone())
    );
    let text = expected.to_string();
    Fixtures::new("relay-url", 1).assert_text("url-with-checksum.txt", &text);
    assert_eq!(text.parse(), Ok(expected));

    let error = text.replace("sorrel1", "sorrel9").parse::<RelayUrl>();
    assert!((error.unwrap_err().to_string()).starts_with("expected sorrel1://"));
}

#[tokio::test]
async fn accepts_stored_upgrade_request_and_refuses_unknown_version() {
    let (fixtures, server) = (open_wire_fixtures(), Server::bind());
    let access_token = ACCESS_TOKEN.parse().unwrap();
    let request = crate::device::format_upgrade_request("dGhlIHNhbXBsZSBub25jZQ==", &access_token);
    fixtures.assert_text("upgrade-request.http", &request);

    let (result, response) = server.send_upgrade_request(&request).await;
    result.unwrap();
    fixtures.assert_text("upgrade-response.http", &response);

    let old_requests = (1..PROTOCOL_VERSION).map(|version| {
        let fixtures = Fixtures::new("wire", version.into());
        String::from_utf8(fixtures.read_file("upgrade-request.http", || unreachable!())).unwrap()
    });
    for request in old_requests.chain([request.replace("GET /v", "GET /v9")]) {
        let (result, response) = server.send_upgrade_request(&request).await;
        assert!(matches!(result, Err(AcceptError::UnsupportedVersion)));
        fixtures.assert_text("version-response.http", &response);
    }
}

#[test]
fn names_the_side_that_needs_an_upgrade() {
    for (header, expected_prefix) in [
        ("", "the relay needs an upgrade"),
        (
            "Sorrel-Protocol-Version: 99\r\n",
            "this program needs an upgrade",
        ),
    ] {
        let head = format!("HTTP/1.1 404 Not Found\r\n{header}\r\n");
        let error = crate::device::check_upgrade_response(head.as_bytes(), "").unwrap_err();
        assert!(error.is_permanent());
        assert!(error.to_string().starts_with(expected_prefix), "{error}");
    }
}

#[tokio::test]
async fn writes_and_parses_stored_overload_rejection() {
    let (server, expected_delay) = (Server::bind(), Duration::from_secs(3));
    let reject = async {
        crate::device::reject_connection(server.accept_stream().await, expected_delay).await
    };
    let connect = async {
        let stream = TcpStream::connect(server.listener.local_addr()?).await?;
        crate::http::read_head(tokio::io::BufReader::new(stream)).await
    };
    let ((), head) = tokio::try_join!(reject, connect).unwrap();

    open_wire_fixtures().assert_text("overload-response.http", str::from_utf8(&head).unwrap());
    let ConnectError::Overloaded { retry_after } = parse_rejection(&head) else {
        panic!("expected ConnectError::Overloaded");
    };
    assert_eq!(retry_after, expected_delay);
}

#[tokio::test]
async fn exchanges_stored_message_on_both_kinds_of_link() {
    let server = Server::bind();
    let acceptor = LinkAcceptor::new(&server.credentials).unwrap();
    let message = open_wire_fixtures().read_file("link-message.bin", || vec![2, 0, 0, 0, 8, 9]);
    for (protocol, is_control) in [("sorrel-link/4", false), ("sorrel-control/4", true)] {
        let accept = async { acceptor.accept(server.accept_stream().await).await };
        let (link, stream) = tokio::join!(accept, server.connect_tls(Some(protocol)));
        let (link, mut stream) = (link.unwrap(), stream.unwrap());
        assert_eq!(link.is_control(), is_control);
        let (mut reader, sender) = link.split(1024);

        stream.write_all(&message).await.unwrap();
        assert_eq!(reader.read_message().await.unwrap()[..], [8, 9]);
        sender.try_send_frame(&[8u8, 9]).unwrap();
        let mut received = vec![0; message.len()];
        stream.read_exact(&mut received).await.unwrap();
        assert_eq!(received, message);
    }
}

#[tokio::test]
async fn reports_unknown_link_version_on_both_ends() {
    let server = Server::bind();
    let acceptor = LinkAcceptor::new(&server.credentials).unwrap();
    let accept = async { acceptor.accept(server.accept_stream().await).await };
    let (accepted, _) = tokio::join!(accept, server.connect_tls(Some("sorrel-link/99")));

    let mut config = tls::build_mutual_server_config(&server.credentials).unwrap();
    config.alpn_protocols = vec![b"sorrel-link/99".into()];
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let accept = async { acceptor.accept(server.accept_stream().await).await };
    let connector = LinkConnector::new(&server.credentials).unwrap();
    let connect = connector.connect(server.listener.local_addr().unwrap(), NODE_ID);
    let (_, connected) = tokio::join!(accept, connect);

    for error in [accepted, connected].map(Result::err) {
        assert!(
            matches!(error, Some(LinkError::UnsupportedVersion)),
            "{error:?}"
        );
    }
}
