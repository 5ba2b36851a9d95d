//! A gateway with scripted nodes and devices.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use sorrel_gateway::{Gateway, GatewayConfig, NodeAddress, Timeouts};
use sorrel_net::device::{
    CloseReason, ConnectError, ConnectOptions, GatewayConnector, MessageSocket, SocketError,
};
use sorrel_net::link::{LinkAcceptor, LinkSender};
use sorrel_net::listener::{accept_connection, bind_listener};
use sorrel_net::metrics::fetch_page;
use sorrel_net::{AccessToken, CertificateAuthority, RelayUrl, Role};
use sorrel_wire::channel::{ChannelHeader, Sealed};
use sorrel_wire::codec;
use sorrel_wire::frame::*;
use sorrel_wire::relay_key::{RelayPrivateKey, SignedRelayKey};
use sorrel_wire::signature::SigningKey;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

pub const NODE_COUNT: usize = 3;
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Every gateway timeout starts at this value, so a test sees only the ones that it shortens.
const DISABLED_TIMEOUT: Duration = Duration::from_secs(3_600);

pub struct Harness {
    pub gateway: Gateway,
    pub config: GatewayConfig,
    pub url: RelayUrl,
    pub authority: CertificateAuthority,
    pub nodes: Vec<ScriptedNode>,
    requests: mpsc::UnboundedReceiver<NodeRequest>,
    _directory: tempfile::TempDir,
}

/// Answers pings and passes every other frame to the test.
pub struct ScriptedNode {
    is_silent: Arc<AtomicBool>,
    is_refusing: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// A frame that a node received.
pub struct NodeRequest {
    pub node_index: usize,
    pub tag: Tag,
    pub body: UpstreamBody,
    pub sender: LinkSender,
}

pub struct Device {
    pub socket: MessageSocket,
    frames: VecDeque<GatewayFrame>,
}

impl Harness {
    pub async fn start(configure: impl FnOnce(&mut GatewayConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(Role::Gateway).unwrap();
        let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
        let mut config = GatewayConfig {
            gateway_id: None,
            listen_address: any_port,
            metrics_address: any_port,
            credentials_file: directory.path().join("tls.pem"),
            access_tokens: vec![AccessToken::generate()],
            relay_key: create_relay_key(1),
            verifying_key: None,
            notifier_address: None,
            worker_threads: Some(NonZeroUsize::MIN),
            proxy_protocol: false,
            credits_file: None,
            credit_policy: None,
            fallback_nodes: Vec::new(),
            revoked_token_digests: Default::default(),
            web: None,
            web_acceptor: Default::default(),
            exempt_networks: sorrel_gateway::list_loopback_networks(),
            aperture: Default::default(),
            limits: Default::default(),
            timeouts: Timeouts {
                distant: DISABLED_TIMEOUT,
                suspect: DISABLED_TIMEOUT,
                unresponsive: DISABLED_TIMEOUT,
                link: DISABLED_TIMEOUT,
                rebalance: DISABLED_TIMEOUT,
                probe: DISABLED_TIMEOUT,
                hedge: DISABLED_TIMEOUT,
                queue: DISABLED_TIMEOUT,
                write: DISABLED_TIMEOUT,
                handshake: DISABLED_TIMEOUT,
                idle: DISABLED_TIMEOUT,
                ..Timeouts::default()
            },
            nodes: Vec::new(),
        };
        std::fs::write(&config.credentials_file, credentials.to_pem()).unwrap();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let mut nodes = Vec::new();
        for index in 0..NODE_COUNT {
            let id = NodeId(index as u32);
            let listener = bind_listener(any_port).unwrap();
            let address = listener.local_addr().unwrap().to_string();
            config.nodes.push(NodeAddress { id, address });
            let node_credentials = authority.issue_credentials(Role::Node(id)).unwrap();
            let acceptor = LinkAcceptor::new(&node_credentials).unwrap();
            nodes.push(ScriptedNode::spawn(
                index,
                listener,
                acceptor,
                request_sender.clone(),
            ));
        }
        configure(&mut config);
        let gateway = Gateway::start(config.clone()).unwrap();
        let url = RelayUrl {
            gateways: vec![gateway.get_listen_address().into()],
            trust_anchor: credentials.get_trust_anchor(),
            root_chain: Default::default(),
            verifying_key: SigningKey::from_seed(&[0; 32]).get_verifying_key(),
            access_token: config.access_tokens[0].clone(),
        };
        let harness = Self {
            gateway,
            config,
            url,
            authority,
            nodes,
            requests,
            _directory: directory,
        };
        let worker_count = harness.config.worker_threads.map_or(1, usize::from);
        harness
            .wait_for_metric("node_links", worker_count * NODE_COUNT)
            .await;
        harness
    }

    /// Connects a device and consumes the relay key.
    pub async fn connect(&self) -> Device {
        let mut device = Device::connect(&self.url).await.unwrap();
        assert_eq!(
            device.receive_frame().await,
            GatewayFrame::RelayKey(self.config.relay_key)
        );
        device
    }

    /// Returns the next frame that any node received.
    pub async fn receive_request(&mut self) -> NodeRequest {
        with_timeout(self.requests.recv()).await.unwrap()
    }

    /// Asserts that a write of `device` is the next thing that a node sees, and gets its answer.
    pub async fn assert_write_succeeds(&mut self, device: &mut Device) {
        let body = create_write(2, 77);
        device.send(u64::MAX, body.clone()).await;
        let request = self.receive_request().await;
        assert_eq!(request.body, body);
        request.answer(create_response(77));
        assert_eq!(device.receive().await, (u64::MAX, create_response(77)));
    }

    pub async fn get_metric(&self, name: &str) -> usize {
        let url = format!("http://{}/metrics", self.gateway.get_metrics_address());
        let page = fetch_page(&url).await.unwrap();
        page.get_sample(&format!("sorrel_gateway_{name}"))
            .unwrap_or(0.0) as usize
    }

    pub async fn wait_for_metric(&self, name: &str, expected: usize) {
        with_timeout(async {
            while self.get_metric(name).await != expected {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
        .await;
    }
}

impl ScriptedNode {
    fn spawn(
        node_index: usize,
        listener: TcpListener,
        acceptor: LinkAcceptor,
        requests: mpsc::UnboundedSender<NodeRequest>,
    ) -> Self {
        let is_silent = Arc::new(AtomicBool::new(false));
        let skips_pongs = Arc::clone(&is_silent);
        let is_refusing = Arc::new(AtomicBool::new(false));
        let refuses_links = Arc::clone(&is_refusing);
        let task = tokio::spawn(async move {
            let mut links = tokio::task::JoinSet::new();
            loop {
                let (stream, _) = accept_connection(&listener).await;
                if refuses_links.load(Ordering::SeqCst) {
                    continue;
                }
                let Ok(link) = acceptor.accept(stream).await else {
                    continue;
                };
                let (mut reader, sender) = link.split(usize::MAX);
                let (requests, skips_pongs) = (requests.clone(), Arc::clone(&skips_pongs));
                links.spawn(async move {
                    while let Ok(message) = reader.read_message().await {
                        for frame in decode_frames(&message) {
                            if let GatewayLinkFrame::Forward(UpstreamFrame { tag, body }) =
                                frame.unwrap()
                            {
                                let sender = sender.clone();
                                let _ = requests.send(NodeRequest {
                                    node_index,
                                    tag,
                                    body,
                                    sender,
                                });
                            } else if !skips_pongs.load(Ordering::Relaxed) {
                                let _ = sender.try_send_frame(&NodeLinkFrame::Pong);
                            }
                        }
                    }
                });
            }
        });
        Self {
            is_silent,
            is_refusing,
            task,
        }
    }

    /// Stops answering pings, like a paused process.
    pub fn silence(&self) {
        self.is_silent.store(true, Ordering::Relaxed);
    }

    /// Closes new links at once, like a stopped process, but keeps the port.
    pub fn set_refusing(&self, is_refusing: bool) {
        self.is_refusing.store(is_refusing, Ordering::SeqCst);
    }

    /// Closes the link and the listener.
    pub fn kill(&self) {
        self.task.abort();
    }
}

impl NodeRequest {
    pub fn answer(&self, body: DownstreamBody) {
        let frame = NodeLinkFrame::Forward(DownstreamFrame {
            tag: self.tag,
            body,
        });
        self.sender.try_send_frame(&frame).unwrap();
    }

    pub fn report_lag(&self) {
        self.sender.try_send_frame(&NodeLinkFrame::Lagging).unwrap();
    }

    pub fn redirect(&self, node_indexes: &[u32]) {
        let node_ids = node_indexes.iter().copied().map(NodeId).collect();
        let frame = NodeLinkFrame::Redirect {
            tag: self.tag,
            node_ids,
        };
        self.sender.try_send_frame(&frame).unwrap();
    }
}

impl Device {
    pub async fn connect(url: &RelayUrl) -> Result<Self, ConnectError> {
        let options = ConnectOptions {
            timeout: TIMEOUT,
            ..ConnectOptions::default()
        };
        let socket = GatewayConnector::new(url.clone()).connect(options).await?;
        Ok(Self {
            socket,
            frames: VecDeque::new(),
        })
    }

    pub async fn send(&mut self, tag: u64, body: UpstreamBody) {
        self.send_bytes(encode_request(tag, body)).await;
    }

    pub async fn send_bytes(&mut self, message: Vec<u8>) {
        with_timeout(self.socket.send_message(message.into()))
            .await
            .unwrap();
    }

    pub async fn receive_frame(&mut self) -> GatewayFrame {
        while self.frames.is_empty() {
            let message = with_timeout(self.socket.receive_message()).await.unwrap();
            self.frames
                .extend(decode_frames(&message).map(Result::<GatewayFrame, _>::unwrap));
        }
        self.frames.pop_front().unwrap()
    }

    pub async fn receive(&mut self) -> (u64, DownstreamBody) {
        match self.receive_frame().await {
            GatewayFrame::Forward(frame) => (frame.tag.0, frame.body),
            frame => panic!("expected a forwarded frame, got {frame:?}"),
        }
    }

    /// Asserts that the gateway has handled everything sent so far, and had nothing to say.
    pub async fn assert_only_pong(&mut self) {
        self.send_bytes(codec::encode(&DeviceFrame::Ping)).await;
        assert_eq!(self.receive_frame().await, GatewayFrame::Pong);
    }

    pub async fn assert_closed(mut self, expected: CloseReason) {
        match with_timeout(self.socket.receive_message()).await {
            Err(SocketError::ClosedByPeer(reason)) => assert_eq!(reason, expected),
            result => panic!("expected close reason {expected:?}, got {result:?}"),
        }
    }
}

pub async fn with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future)
        .await
        .expect("timed out")
}

pub fn create_relay_key(key_epoch: u32) -> SignedRelayKey {
    let key = RelayPrivateKey::from_seed(key_epoch, &[1; 32]).get_public_key();
    key.sign(&SigningKey::from_seed(&[0; 32]))
}

/// Returns a channel whose first choice is `node_index`.
fn create_channel(node_index: u8) -> ChannelHeader {
    let mut encapsulated_key = [0; 32];
    encapsulated_key[0] = node_index;
    ChannelHeader {
        key_epoch: 1,
        encapsulated_key,
    }
}

pub fn create_sealed(length: usize) -> Sealed {
    Sealed {
        nonce: [7; 12],
        ciphertext: vec![length as u8; length].into(),
    }
}

pub fn create_write(node_index: u8, length: usize) -> UpstreamBody {
    UpstreamBody::Write(create_channel(node_index), create_sealed(length))
}

pub fn create_subscribe(node_index: u8) -> UpstreamBody {
    UpstreamBody::Subscribe(create_channel(node_index), create_sealed(50))
}

pub fn create_response(length: usize) -> DownstreamBody {
    DownstreamBody::Response(create_sealed(length))
}

pub fn create_push(length: usize) -> DownstreamBody {
    DownstreamBody::Push(create_sealed(length))
}

pub fn encode_request(tag: u64, body: UpstreamBody) -> Vec<u8> {
    codec::encode(&DeviceFrame::Forward(UpstreamFrame {
        tag: Tag(tag),
        body,
    }))
}

pub const UNAVAILABLE: DownstreamBody = DownstreamBody::Failure(Failure::Unavailable);

pub fn is_overloaded(body: &DownstreamBody) -> bool {
    matches!(body, DownstreamBody::Failure(Failure::Overloaded { .. }))
}
