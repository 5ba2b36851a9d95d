//! A client of the mailbox protocol without the device protocol above it.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use sorrel_net::device::{
    CloseReason, ConnectError, ConnectOptions, GatewayConnector, MessageSocket, SocketError,
};
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, Context, PushChain, Sealed};
use sorrel_wire::frame::*;
use sorrel_wire::mailbox::TokenUpdate;
use sorrel_wire::mailbox::*;
use sorrel_wire::relay_key::RelayPublicKey;
use sorrel_wire::{
    CELL_BYTES, Cell, CellBody, CellId, ReadAuthorization, ReadKey, ReaderToken, ReleaseKey, codec,
};

/// A mailbox and a channel to it.
pub struct Mailbox {
    read_key: ReadKey,
    channel: Channel,
}

/// The state of an open subscription.
pub struct Subscription {
    pub tag: Tag,
    request_nonce: Nonce,
    push_chain: PushChain,
}

/// Connects, waiting as long as the gateway asks for, and returns the verified relay key.
pub async fn connect(connector: &GatewayConnector) -> (MessageSocket, RelayPublicKey) {
    loop {
        match try_connect(connector).await {
            Ok(connection) => return connection,
            Err(retry_after) => tokio::time::sleep(retry_after).await,
        }
    }
}

/// Connects once. If the gateway refuses, the error is the delay that it asks for.
pub async fn try_connect(
    connector: &GatewayConnector,
) -> Result<(MessageSocket, RelayPublicKey), Duration> {
    let options = ConnectOptions {
        timeout: Duration::from_secs(60),
        ..ConnectOptions::default()
    };
    let mut socket = match connector.connect(options).await {
        Err(ConnectError::Overloaded { retry_after }) => return Err(retry_after),
        result => result.unwrap(),
    };
    let message = match socket.receive_message().await {
        Err(SocketError::ClosedByPeer(CloseReason::Rebalance)) => return Err(Duration::ZERO),
        result => result.unwrap(),
    };
    let GatewayFrame::RelayKey(key) = codec::decode(&message).unwrap() else {
        panic!("the first frame is not the relay key");
    };
    let relay_key = key.verify(&connector.get_url().verifying_key).unwrap();
    Ok((socket, relay_key))
}

/// Queues `frames` as one message.
pub fn send_frames(socket: &mut MessageSocket, frames: impl IntoIterator<Item = UpstreamFrame>) {
    let mut message = Vec::new();
    for frame in frames {
        codec::encode_into(&DeviceFrame::Forward(frame), &mut message);
    }
    socket.queue_message(message.into()).unwrap();
}

/// Returns the frames of the next message. Cancel safe.
pub async fn receive_frames(socket: &mut MessageSocket) -> Vec<DownstreamFrame> {
    decode_forwarded_frames(&socket.receive_message().await.unwrap())
}

pub fn decode_forwarded_frames(message: &bytes::Bytes) -> Vec<DownstreamFrame> {
    let frames = decode_frames(message).map(|frame| match frame.unwrap() {
        GatewayFrame::Forward(frame) => frame,
        frame => panic!("unexpected {frame:?}"),
    });
    frames.collect()
}

pub fn generate_cells(cell_count: usize, rng: &mut impl CryptoRng) -> Vec<Cell> {
    let generate_cell = |_| Cell {
        id: CellId(rng.random()),
        body: CellBody::try_from(bytes::Bytes::from(vec![rng.random(); CELL_BYTES])).unwrap(),
    };
    (0..cell_count).map(generate_cell).collect()
}

impl Mailbox {
    pub fn new(read_key: ReadKey, relay_key: &RelayPublicKey, rng: &mut impl CryptoRng) -> Self {
        let channel = Channel::initiate(relay_key, rng).unwrap();
        Self { read_key, channel }
    }

    /// Returns the frame, and the nonce for [`Self::open_response`].
    pub fn seal_append(
        &self,
        tag: Tag,
        cells: Vec<Cell>,
        rng: &mut impl CryptoRng,
    ) -> (UpstreamFrame, Nonce) {
        self.seal_update(tag, cells, Vec::new(), rng)
    }

    pub fn seal_update(
        &self,
        tag: Tag,
        append: Vec<Cell>,
        release: Vec<ReleaseKey>,
        rng: &mut impl CryptoRng,
    ) -> (UpstreamFrame, Nonce) {
        let request = WriteRequest {
            write_key: self.read_key.derive_write_key(),
            operation: WriteOperation::Update { append, release },
        };
        let sealed = self.channel.seal(Context::Write, &request, rng);
        let nonce = sealed.nonce;
        let body = UpstreamBody::from_write(
            request.operation.select_class(),
            self.channel.get_header(),
            sealed,
        );
        (UpstreamFrame { tag, body }, nonce)
    }

    pub fn open_response(&self, request_nonce: Nonce, sealed: Sealed) -> WriteResponse {
        self.channel
            .open(Context::Response { request_nonce }, sealed)
            .unwrap()
    }

    pub fn seal_subscribe(
        &self,
        tag: Tag,
        rng: &mut impl CryptoRng,
    ) -> (UpstreamFrame, Subscription) {
        let request = SubscribeRequest {
            authorization: ReadAuthorization::Key(self.read_key.clone()),
            credit_cells: MAX_CREDIT_CELLS,
            should_seal: false,
        };
        let sealed = self.channel.seal(Context::Subscribe, &request, rng);
        let subscription = Subscription {
            tag,
            request_nonce: sealed.nonce,
            push_chain: PushChain::new(sealed.nonce),
        };
        let body = UpstreamBody::Subscribe(self.channel.get_header(), sealed);
        (UpstreamFrame { tag, body }, subscription)
    }

    /// Returns the push and the frame that acks its cells.
    pub fn open_push(
        &self,
        subscription: &mut Subscription,
        sealed: Sealed,
        rng: &mut impl CryptoRng,
    ) -> (Push, UpstreamFrame) {
        let request_nonce = subscription.request_nonce;
        let push = subscription
            .push_chain
            .open_push(&self.channel, sealed)
            .unwrap();
        let ack = Ack {
            cell_ids: push.cells.iter().map(|cell| cell.id).collect(),
            credit_cells: push.cells.len() as u32,
            token_update: Some(TokenUpdate::from_token(ReaderToken([0; 16]))),
        };
        let body = UpstreamBody::Ack(self.channel.seal(Context::Ack { request_nonce }, &ack, rng));
        (
            push,
            UpstreamFrame {
                tag: subscription.tag,
                body,
            },
        )
    }
}
