//! Links between servers: length-prefixed messages over mutually authenticated TLS.
//!
//! A message is a 32-bit little-endian length and a concatenation of frames, which
//! [`decode_frames`](sorrel_wire::frame::decode_frames) separates. The peer's [`Role`] decides
//! which frame type it may send. ALPN carries the protocol version, and tells control links from
//! data links.

mod congestion;
mod frame_buffer;
mod listener;
mod sender;
mod socket;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rustls::{AlertDescription, CertificateError, ClientConfig, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use sorrel_wire::LINK_PROTOCOL_VERSION;
use sorrel_wire::frame::NodeId;
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::net::{TcpStream, ToSocketAddrs};
use tokio::time::timeout;

pub use congestion::bind_link_listener;
pub use frame_buffer::FrameBuffer;
pub use listener::LinkListener;
pub use sender::{LinkSender, SendError};
pub use socket::LinkSocket;

use crate::TrustAnchor;
use crate::credentials::{Credentials, CredentialsError, Role};
use crate::tls::{self, TlsStream};

/// Largest message, and so the largest frame, on a link.
pub const MAX_LINK_MESSAGE_BYTES: usize = 16 << 20;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Frees the subscriptions and buffers of a peer whose machine has vanished.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);

const READ_BUFFER_BYTES: usize = 16 << 10;

/// Why a link could not be opened, or ended. Safe to log. Reconnecting may help.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// A socket or TLS error, including an untrusted certificate.
    #[error(transparent)]
    Io(io::Error),

    /// The TCP and TLS handshakes took too long.
    #[error("link handshake exceeded timeout={HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,

    /// The peer has another protocol version, or negotiated none.
    #[error("the peer does not support protocol_version={LINK_PROTOCOL_VERSION}")]
    UnsupportedVersion,

    /// The peer's certificate states no role.
    #[error("the peer's certificate states no role")]
    MissingRole,

    /// The filter of [`LinkConnector::exclude_nodes`] matches the node.
    #[error("links to this node are excluded")]
    Excluded,

    /// The peer announced an oversize message.
    #[error("message_bytes={message_bytes} exceeds max_bytes={MAX_LINK_MESSAGE_BYTES}")]
    MessageTooLarge {
        /// The announced length.
        message_bytes: usize,
    },

    /// The peer closed the link, or [`LinkSender::close`] was called.
    #[error("the link is closed")]
    Closed,
}

/// Opens links to relay nodes. Cloning shares the TLS configuration.
#[derive(Clone)]
pub struct LinkConnector {
    data: Arc<ClientConfig>,
    control: Arc<ClientConfig>,
    is_excluded: Arc<dyn Fn(NodeId) -> bool + Send + Sync>,
    trust_anchors: Arc<[TrustAnchor]>,
    /// One entry per dialed process.
    peer_trust: Arc<Mutex<HashMap<Role, PeerTrust>>>,
}

/// What the certificate chain of a dialed process has shown.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PeerTrust {
    /// The process's [`Credentials::list_trust_anchors`]. The connector trusts one of them.
    Anchors(Vec<TrustAnchor>),
    /// The connector trusts no CA of the process.
    UnknownAuthority,
    /// The process has another link version, so it has shown no certificate.
    OtherVersion,
}

/// Accepts links on a relay node. Cloning shares the TLS configuration.
#[derive(Clone)]
pub struct LinkAcceptor(Arc<ServerConfig>);

/// An authenticated connection to another server.
pub struct Link {
    stream: TlsStream,
    peer_role: Role,
    certificate_digest: String,
}

/// The receiving half of a link. Dropping it closes the link at once.
pub struct LinkReader {
    stream: ReadHalf<TlsStream>,
    buffer: BytesMut,
    queue: Arc<sender::Queue>,
}

impl LinkConnector {
    /// Creates a connector that presents `credentials` and trusts their CA.
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let mut config = tls::build_mutual_client_config(credentials)?;
        let mut control_config = config.clone();
        config.alpn_protocols = vec![get_alpn_protocol()];
        control_config.alpn_protocols = vec![get_control_alpn_protocol()];
        Ok(Self {
            data: Arc::new(config),
            control: Arc::new(control_config),
            is_excluded: Arc::new(|_| false),
            trust_anchors: credentials.list_trust_anchors().into(),
            peer_trust: Arc::default(),
        })
    }

    /// Returns the [`Credentials::list_trust_anchors`] of its credentials.
    pub fn get_trust_anchors(&self) -> &[TrustAnchor] {
        &self.trust_anchors
    }

    /// Returns the result of the last handshake in which this connector, or a clone, saw the
    /// certificates of the process with `role`.
    pub fn find_peer_trust(&self, role: Role) -> Option<PeerTrust> {
        let peer_trust = self.peer_trust.lock().expect("not poisoned");
        peer_trust.get(&role).cloned()
    }

    /// Returns a connector that opens no link to a node while `is_excluded` returns true for its ID.
    pub fn exclude_nodes(
        self,
        is_excluded: impl Fn(NodeId) -> bool + Send + Sync + 'static,
    ) -> Self {
        let is_excluded = Arc::new(is_excluded);
        Self {
            is_excluded,
            ..self
        }
    }

    /// Returns whether the filter of [`Self::exclude_nodes`] matches a peer with `role`.
    pub fn is_excluded(&self, role: Role) -> bool {
        matches!(role, Role::Node(node_id) if (self.is_excluded)(node_id))
    }

    /// Connects to `address`, and fails unless the certificate there states `node_id`.
    pub async fn connect(
        &self,
        address: impl ToSocketAddrs,
        node_id: NodeId,
    ) -> Result<Link, LinkError> {
        self.open_link(&self.data, address, Role::Node(node_id))
            .await
    }

    /// Connects to `address`, and fails unless the certificate there is a notifier's.
    pub async fn connect_notifier(&self, address: impl ToSocketAddrs) -> Result<Link, LinkError> {
        self.open_link(&self.data, address, Role::Notifier).await
    }

    /// Like [`Self::connect`], but to the node's control plane.
    pub async fn connect_control(
        &self,
        address: impl ToSocketAddrs,
        node_id: NodeId,
    ) -> Result<Link, LinkError> {
        self.open_link(&self.control, address, Role::Node(node_id))
            .await
    }

    async fn open_link(
        &self,
        config: &Arc<ClientConfig>,
        address: impl ToSocketAddrs,
        role: Role,
    ) -> Result<Link, LinkError> {
        if self.is_excluded(role) {
            return Err(LinkError::Excluded);
        }
        let result = Link::from_handshake(async {
            let stream = prepare_stream(congestion::connect_stream(address).await?)?;
            let server_name = role.to_server_name();
            TlsStream::connect(Arc::clone(config), server_name, stream).await
        })
        .await;
        let trust = match &result {
            Ok(link) => {
                let chain = link.stream.get_state().peer_certificates();
                PeerTrust::Anchors(crate::credentials::list_chain_anchors(
                    chain.unwrap_or_default(),
                ))
            }
            Err(LinkError::Io(error)) if is_unknown_issuer(error) => PeerTrust::UnknownAuthority,
            Err(LinkError::UnsupportedVersion) => PeerTrust::OtherVersion,
            Err(_) => return result,
        };
        (self.peer_trust.lock().expect("not poisoned")).insert(role, trust);
        result
    }
}

impl LinkAcceptor {
    /// Creates an acceptor that presents `credentials` and requires a certificate from their CA.
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let mut config = tls::build_mutual_server_config(credentials)?;
        config.alpn_protocols = vec![get_alpn_protocol(), get_control_alpn_protocol()];
        Ok(Self(Arc::new(config)))
    }

    /// Runs the handshake. The caller must authorize frames by [`Link::get_peer_role`].
    pub async fn accept(&self, stream: TcpStream) -> Result<Link, LinkError> {
        Link::from_handshake(async {
            TlsStream::accept(Arc::clone(&self.0), prepare_stream(stream)?).await
        })
        .await
    }
}

impl Link {
    /// Returns the role that the peer's certificate states.
    pub fn get_peer_role(&self) -> Role {
        self.peer_role
    }

    /// Returns the peer's [`Credentials::compute_certificate_digest`].
    pub fn get_certificate_digest(&self) -> &str {
        &self.certificate_digest
    }

    /// Returns whether [`LinkConnector::connect_control`] opened the link.
    pub fn is_control(&self) -> bool {
        self.stream.get_state().alpn_protocol() == Some(&get_control_alpn_protocol())
    }

    /// Takes the link from Tokio, for an event loop.
    pub fn into_socket(self) -> Result<LinkSocket, LinkError> {
        Ok(LinkSocket::new(self.stream.into_socket()?))
    }

    /// Spawns the task that writes to the link, with a send queue of `capacity_bytes`.
    pub fn split(self, capacity_bytes: usize) -> (LinkReader, LinkSender) {
        let (read_half, write_half) = tokio::io::split(self.stream);
        let (sender, queue) = sender::create_queue(capacity_bytes);
        tokio::spawn(Arc::clone(&queue).run_writer(write_half));
        let reader = LinkReader {
            stream: read_half,
            buffer: BytesMut::new(),
            queue,
        };
        (reader, sender)
    }

    async fn from_handshake(
        handshake: impl Future<Output = io::Result<TlsStream>>,
    ) -> Result<Self, LinkError> {
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake)
            .await
            .map_err(|_| LinkError::HandshakeTimeout)??;
        let session = stream.get_state();
        if session.alpn_protocol().is_none() {
            return Err(LinkError::UnsupportedVersion);
        }
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.ok_or(LinkError::MissingRole)?;
        Ok(Self {
            peer_role: Role::from_certificate(certificate).ok_or(LinkError::MissingRole)?,
            certificate_digest: crate::credentials::compute_digest(certificate),
            stream,
        })
    }
}

impl LinkReader {
    /// Returns the next message. Cancel safe. After an error the link is unusable.
    ///
    /// The message shares the read buffer: copy a part that outlives the request.
    pub async fn read_message(&mut self) -> Result<Bytes, LinkError> {
        loop {
            if let Some(message) = frame_buffer::split_message(&mut self.buffer)? {
                return Ok(message.freeze());
            }
            self.buffer.reserve(READ_BUFFER_BYTES);
            let result = tokio::select! {
                biased;
                () = self.queue.wait_for_close() => return Err(LinkError::Closed),
                result = self.stream.read_buf(&mut self.buffer) => result,
            };
            if result? == 0 {
                return Err(LinkError::Closed);
            }
        }
    }
}

impl Drop for LinkReader {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => Self::UnsupportedVersion,
            // Messages are length-prefixed, so a missing TLS close_notify hides no truncation.
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

fn is_unknown_issuer(error: &io::Error) -> bool {
    let expected = rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer);
    error.get_ref().and_then(|inner| inner.downcast_ref()) == Some(&expected)
}

fn prepare_stream(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    set_peer_timeout(&stream, PEER_TIMEOUT)?;
    Ok(stream)
}

/// Makes the kernel end the connection once the peer has acknowledged nothing for `peer_timeout`:
/// neither data nor, on an idle connection, keepalive probes.
fn set_peer_timeout(stream: &TcpStream, peer_timeout: Duration) -> io::Result<()> {
    const PROBE_COUNT: u32 = 3;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(peer_timeout))?;
    let keepalive = TcpKeepalive::new()
        .with_time(peer_timeout / 2)
        .with_interval(peer_timeout / 2 / PROBE_COUNT)
        .with_retries(PROBE_COUNT);
    socket.set_tcp_keepalive(&keepalive)
}

fn get_alpn_protocol() -> Vec<u8> {
    format!("sorrel-link/{LINK_PROTOCOL_VERSION}").into_bytes()
}

fn get_control_alpn_protocol() -> Vec<u8> {
    format!("sorrel-control/{LINK_PROTOCOL_VERSION}").into_bytes()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// A peer cannot vanish on loopback, where the kernel answers for it.
    #[tokio::test]
    async fn link_socket_has_keepalive_and_user_timeout() {
        let listener = crate::listener::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await;
        let stream = prepare_stream(stream.unwrap()).unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        assert!(socket.tcp_keepalive_time().unwrap() < PEER_TIMEOUT);
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(PEER_TIMEOUT));
    }
}
