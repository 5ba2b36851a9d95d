//! The sealed channels of one gateway link.
//!
//! All channel cryptography happens here, apart from the [`Node`](crate::Node), so that each link
//! can use its own CPU. Keys end here too: the node sees only mailbox IDs and cell IDs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::de::DeserializeOwned;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, ChannelHeader, Context, Sealed};
use sorrel_wire::frame::{
    DownstreamBody, DownstreamFrame, Failure, GatewayLinkFrame, MAX_MESSAGE_BYTES, NodeLinkFrame,
    Tag, UpstreamBody, UpstreamFrame,
};
use sorrel_wire::mailbox::{Ack, MAX_BATCH_IDS, SubscribeRequest, WriteOperation, WriteRequest};
use sorrel_wire::relay_key::RelayPrivateKey;

use crate::message::{MailboxWrite, Operation};
use crate::node::{GatewayEvent, GatewayRequest, PUSH_REPORT_CELLS};

/// The relay's HPKE keys, and the channels that were opened recently. All links share it.
pub struct ChannelCache {
    relay_keys: BTreeMap<u32, RelayPrivateKey>,
    /// An evicted channel costs its next request one public-key operation.
    channels: quick_cache::sync::Cache<ChannelHeader, Arc<Channel>>,
}

/// Opens the frames of one gateway link and seals the answers.
pub struct GatewaySession {
    cache: Arc<ChannelCache>,
    rng: StdRng,
    /// Bounded by the node's limits on pending writes and subscriptions.
    exchanges: HashMap<Tag, Exchange>,
    unreported_cell_count: usize,
}

/// What a [`GatewaySession`] produces. The driver empties both lists, in order.
#[derive(Debug, Default)]
pub struct SessionOutput {
    /// For the node.
    pub requests: Vec<GatewayRequest>,
    /// For the gateway.
    pub frames: Vec<NodeLinkFrame>,
}

/// An open write or subscription.
struct Exchange {
    channel: Arc<Channel>,
    request_nonce: Nonce,
    /// The nonce that the next push is chained to. `None` for a write.
    previous_nonce: Option<Nonce>,
}

impl ChannelCache {
    /// Creates a cache of at most `channel_capacity` channels, of about 700 bytes each.
    pub fn new(
        relay_keys: impl IntoIterator<Item = RelayPrivateKey>,
        channel_capacity: usize,
    ) -> Self {
        let relay_keys = relay_keys.into_iter();
        Self {
            relay_keys: relay_keys
                .map(|key| (key.get_public_key().key_epoch, key))
                .collect(),
            channels: quick_cache::sync::Cache::new(channel_capacity),
        }
    }

    fn open_request<T: DeserializeOwned>(
        &self,
        header: ChannelHeader,
        context: Context,
        sealed: Sealed,
    ) -> Result<(Arc<Channel>, T), Failure> {
        if let Some(channel) = self.channels.get(&header) {
            let request = open_payload(&channel, context, sealed)?;
            return Ok((channel, request));
        }
        let relay_key = self.relay_keys.get(&header.key_epoch);
        let relay_key = relay_key.ok_or(Failure::UnknownKeyEpoch)?;
        let channel = Arc::new(Channel::accept(header, relay_key).map_err(|_| Failure::Malformed)?);
        let request = open_payload(&channel, context, sealed)?;
        self.channels.insert(header, Arc::clone(&channel));
        Ok((channel, request))
    }
}

impl GatewaySession {
    /// Creates a session. `seed` determines its nonces, so it must be secret and random.
    pub fn new(cache: Arc<ChannelCache>, seed: [u8; 32]) -> Self {
        Self {
            cache,
            rng: StdRng::from_seed(seed),
            exchanges: HashMap::new(),
            unreported_cell_count: 0,
        }
    }

    /// Opens a frame from the gateway. Bad input fails its own request and nothing else.
    pub fn handle_frame(&mut self, frame: GatewayLinkFrame, output: &mut SessionOutput) {
        let GatewayLinkFrame::Forward(UpstreamFrame { tag, body }) = frame else {
            return output.requests.push(GatewayRequest::Ping);
        };
        let exchange = self.exchanges.get(&tag);
        let subscription = exchange.filter(|exchange| exchange.previous_nonce.is_some());
        let result = match (body, subscription) {
            // A repeated tag is answered once, for its first request.
            (UpstreamBody::Write(..) | UpstreamBody::Subscribe(..), _) if exchange.is_some() => {
                return;
            }
            (UpstreamBody::Write(header, sealed), _) => self.open_write(tag, header, sealed),
            (UpstreamBody::Subscribe(header, sealed), _) => {
                self.open_subscription(tag, header, sealed)
            }
            (UpstreamBody::Ack(sealed), Some(subscription)) => subscription.open_ack(tag, sealed),
            (UpstreamBody::Unsubscribe, Some(_)) => return self.end_subscription(tag, output),
            (UpstreamBody::Ack(_) | UpstreamBody::Unsubscribe, None) => return,
        };
        match result {
            Ok(request) => output.requests.push(request),
            Err(failure) => {
                self.end_subscription(tag, output);
                let frame = build_frame(tag, DownstreamBody::Failure(failure));
                output.frames.push(frame);
            }
        }
    }

    /// Seals an event from the node.
    pub fn handle_event(&mut self, event: GatewayEvent, output: &mut SessionOutput) {
        if let GatewayEvent::Push(_, push) = &event {
            self.unreported_cell_count += push.cells.len();
            if self.unreported_cell_count >= PUSH_REPORT_CELLS {
                let cell_count = std::mem::take(&mut self.unreported_cell_count);
                output.requests.push(GatewayRequest::PushesSent(cell_count));
            }
        }
        output.frames.extend(self.seal_event(event));
    }

    /// Returns `None` if the gateway has ended the subscription in the meantime.
    fn seal_event(&mut self, event: GatewayEvent) -> Option<NodeLinkFrame> {
        Some(match event {
            GatewayEvent::Response(tag, response) => {
                let exchange = self.exchanges.remove(&tag)?;
                let request_nonce = exchange.request_nonce;
                let context = Context::Response { request_nonce };
                let sealed = exchange.channel.seal(context, &response, &mut self.rng);
                build_frame(tag, DownstreamBody::Response(sealed))
            }
            GatewayEvent::Push(tag, push) => {
                let exchange = self.exchanges.get_mut(&tag)?;
                let previous_nonce = exchange.previous_nonce?;
                let context = Context::Push { previous_nonce };
                let sealed = exchange.channel.seal(context, &push, &mut self.rng);
                exchange.previous_nonce = Some(sealed.nonce);
                build_frame(tag, DownstreamBody::Push(sealed))
            }
            GatewayEvent::Failure(tag, failure) => {
                self.exchanges.remove(&tag)?;
                build_frame(tag, DownstreamBody::Failure(failure))
            }
            GatewayEvent::Redirect(tag, node_ids) => {
                self.exchanges.remove(&tag)?;
                NodeLinkFrame::Redirect { tag, node_ids }
            }
            GatewayEvent::Pong => NodeLinkFrame::Pong,
        })
    }

    fn open_write(
        &mut self,
        tag: Tag,
        header: ChannelHeader,
        sealed: Sealed,
    ) -> Result<GatewayRequest, Failure> {
        let request_nonce = sealed.nonce;
        let (channel, request): (_, WriteRequest) =
            self.cache.open_request(header, Context::Write, sealed)?;
        if !request.operation.is_within_limits() {
            return Err(Failure::Malformed);
        }
        let mailbox_id = request.write_key.derive_mailbox_id();
        let operation = match request.operation {
            WriteOperation::Update { append, release } => Operation::Update {
                append,
                remove: (release.iter().map(|key| key.derive_cell_id(&mailbox_id))).collect(),
            },
            WriteOperation::Probe { cell_ids } => Operation::Probe(cell_ids),
        };
        let exchange = Exchange {
            channel,
            request_nonce,
            previous_nonce: None,
        };
        self.exchanges.insert(tag, exchange);
        let write = MailboxWrite {
            mailbox_id,
            operation,
        };
        Ok(GatewayRequest::Write(tag, write))
    }

    fn open_subscription(
        &mut self,
        tag: Tag,
        header: ChannelHeader,
        sealed: Sealed,
    ) -> Result<GatewayRequest, Failure> {
        let request_nonce = sealed.nonce;
        let (channel, request): (_, SubscribeRequest) =
            (self.cache).open_request(header, Context::Subscribe, sealed)?;
        let exchange = Exchange {
            channel,
            request_nonce,
            previous_nonce: Some(request_nonce),
        };
        self.exchanges.insert(tag, exchange);
        Ok(GatewayRequest::Subscribe {
            tag,
            mailbox_id: request.read_key.derive_write_key().derive_mailbox_id(),
            credit_cells: request.credit_cells,
        })
    }

    fn end_subscription(&mut self, tag: Tag, output: &mut SessionOutput) {
        if self.exchanges.remove(&tag).is_some() {
            output.requests.push(GatewayRequest::Unsubscribe(tag));
        }
    }
}

impl Exchange {
    fn open_ack(&self, tag: Tag, sealed: Sealed) -> Result<GatewayRequest, Failure> {
        let request_nonce = self.request_nonce;
        let ack: Ack = open_payload(&self.channel, Context::Ack { request_nonce }, sealed)?;
        if ack.cell_ids.len() > MAX_BATCH_IDS {
            return Err(Failure::Malformed);
        }
        Ok(GatewayRequest::Ack(tag, ack))
    }
}

fn open_payload<T: DeserializeOwned>(
    channel: &Channel,
    context: Context,
    sealed: Sealed,
) -> Result<T, Failure> {
    if sealed.ciphertext.len() > MAX_MESSAGE_BYTES {
        return Err(Failure::Malformed);
    }
    channel.open(context, sealed).or(Err(Failure::Malformed))
}

fn build_frame(tag: Tag, body: DownstreamBody) -> NodeLinkFrame {
    NodeLinkFrame::Forward(DownstreamFrame { tag, body })
}
