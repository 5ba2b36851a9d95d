//! Sorrel through its gateways: a sealed request per mailbox and batch, and a subscription per
//! online mailbox. A copy is stored as the number of cells that a device would use for it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sorrel_net::device::{ConnectError, ConnectOptions, GatewayConnector, MessageSocket};
use sorrel_net::metrics::fetch_page;
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, Context, Sealed};
use sorrel_wire::frame::{
    DeviceFrame, DownstreamBody, DownstreamFrame, GatewayFrame, MAX_OPEN_REQUESTS,
    MAX_OPEN_SUBSCRIPTIONS, MessageQueue, Tag, UpstreamBody, UpstreamFrame, decode_frames,
};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{
    Ack, MAX_BATCH_CELLS, MAX_CREDIT_CELLS, Push, SubscribeRequest, TokenUpdate, WriteOperation,
    WriteRequest, WriteResponse,
};
use sorrel_wire::relay_key::RelayPublicKey;
use sorrel_wire::signature::VerifyingKey;
use sorrel_wire::{CELL_BYTES, Cell, CellId, ReadAuthorization, ReadKey, ReaderToken, WriteKey};

use crate::workload::{BlobCopy, GROUP_SIZE, MAILBOX_COUNT, get_payload_bytes, group_by_mailbox};
use crate::{Arguments, Connection, Metrics, exit_on_error};

/// A cell carries this much of a record, and a record is this much longer than its blob.
const FRAGMENT_BYTES: usize = 974;
const RECORD_OVERHEAD_BYTES: usize = 174;

/// The pause before failed writes are sent again. It counts toward their latency.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Concurrency of the setup, in which every request opens a channel.
const SETUP_READER_COUNT: usize = 9;
const SETUP_WRITE_COUNT: usize = 24;

const PING_INTERVAL: Duration = Duration::from_secs(20);

pub struct SorrelConnection {
    socket: Socket,
    uses_cold_channels: bool,
    writers: HashMap<u32, (WriteKey, Arc<Channel>)>,
    open_writes: HashMap<Tag, (Arc<Channel>, Sealed)>,
    last_tag: Tag,
}

struct Socket {
    socket: MessageSocket,
    relay_key: RelayPublicKey,
    output: MessageQueue,
}

/// One connection's subscriptions. The tag of each is its index.
struct Reader {
    socket: Socket,
    subscriptions: Vec<Subscription>,
    unacked: BTreeMap<usize, Vec<CellId>>,
    /// Mailboxes that have not caught up since they were first subscribed.
    opening: HashSet<u32>,
    metrics: Arc<Metrics>,
}

struct Subscription {
    mailbox: u32,
    channel: Channel,
    request_nonce: Nonce,
    previous_nonce: Nonce,
    last_token: Option<ReaderToken>,
}

fn count_cells_per_copy() -> usize {
    (get_payload_bytes() + RECORD_OVERHEAD_BYTES).div_ceil(FRAGMENT_BYTES)
}

fn derive_read_key(mailbox: u32) -> ReadKey {
    ReadKey(derive_bytes("benchmark", &[&mailbox.to_le_bytes()]))
}

/// The ID ends with the copy's ID and the cell's index, and starts with a hash, as a real one does.
fn build_cell(copy: BlobCopy, index: u8) -> Cell {
    let number = copy.id << 8 | u64::from(index);
    let hash = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let body = BlobCopy { id: number, ..copy }.generate_bytes(CELL_BYTES);
    Cell {
        id: CellId((u128::from(hash) << 64 | u128::from(number)).to_be_bytes()),
        body: Bytes::from(body).try_into().expect("body has CELL_BYTES"),
    }
}

async fn read_manifest(arguments: &Arguments) -> Result<serde_json::Value> {
    let path = arguments
        .manifest
        .as_ref()
        .context("--manifest is missing")?;
    Ok(serde_json::from_slice(&tokio::fs::read(path).await?)?)
}

impl Socket {
    async fn connect(arguments: &Arguments) -> Result<Self> {
        let manifest = read_manifest(arguments).await?;
        let url = manifest["url"].as_str().context("url is missing")?;
        let connector = GatewayConnector::new(url.parse()?);
        let mut socket = loop {
            match connector.connect(ConnectOptions::default()).await {
                Err(ConnectError::Overloaded { retry_after }) => {
                    tokio::time::sleep(retry_after).await
                }
                result => break result?,
            }
        };
        let relay_key = receive_relay_key(&mut socket, &connector.get_url().verifying_key).await?;
        Ok(Self {
            socket,
            relay_key,
            output: MessageQueue::default(),
        })
    }

    fn create_channel(&self) -> Result<Channel> {
        Ok(Channel::initiate(&self.relay_key, &mut rand::rng())?)
    }

    fn queue_body(&mut self, tag: Tag, body: UpstreamBody) {
        let frame = DeviceFrame::Forward(UpstreamFrame { tag, body });
        self.output.push_frame(&frame);
    }

    /// Sends what is queued and returns the frames of the next message. Cancel safe.
    async fn exchange_frames(&mut self) -> Result<Vec<DownstreamFrame>> {
        while let Some(message) = self.output.pop_message() {
            self.socket.queue_message(message)?;
        }
        let mut frames = Vec::new();
        for frame in decode_frames(&self.socket.receive_message().await?) {
            if let GatewayFrame::Forward(frame) = frame? {
                frames.push(frame);
            }
        }
        Ok(frames)
    }
}

async fn receive_relay_key(
    socket: &mut MessageSocket,
    verifying_key: &VerifyingKey,
) -> Result<RelayPublicKey> {
    let message = socket.receive_message().await?;
    let Some(Ok(GatewayFrame::RelayKey(key))) = decode_frames(&message).next() else {
        bail!("the first frame is not the relay key");
    };
    key.verify(verifying_key).context("invalid relay key")
}

impl Reader {
    /// Subscribes to `mailboxes`, and keeps reading them in a task.
    async fn start(
        arguments: &Arguments,
        mailboxes: Vec<u32>,
        metrics: Arc<Metrics>,
    ) -> Result<()> {
        let mut reader = Self {
            socket: Socket::connect(arguments).await?,
            subscriptions: Vec::new(),
            unacked: BTreeMap::new(),
            opening: mailboxes.iter().copied().collect(),
            metrics,
        };
        let mut reader = tokio::spawn(async move {
            for mailbox in mailboxes {
                reader.subscribe(mailbox)?;
            }
            while !reader.opening.is_empty() {
                let frames = reader.socket.exchange_frames().await?;
                reader.handle_frames(frames)?;
            }
            anyhow::Ok(reader)
        })
        .await??;
        let ack_interval = Duration::from_millis(arguments.batch_interval_ms);
        tokio::spawn(exit_on_error(async move { reader.run(ack_interval).await }));
        Ok(())
    }

    fn subscribe(&mut self, mailbox: u32) -> Result<()> {
        let channel = self.socket.create_channel()?;
        let request = SubscribeRequest {
            authorization: ReadAuthorization::Key(derive_read_key(mailbox)),
            credit_cells: MAX_CREDIT_CELLS,
            should_seal: false,
        };
        let sealed = channel.seal(Context::Subscribe, &request, &mut rand::rng());
        let request_nonce = sealed.nonce;
        let tag = Tag(self.subscriptions.len() as u64);
        (self.socket).queue_body(tag, UpstreamBody::Subscribe(channel.get_header(), sealed));
        self.subscriptions.push(Subscription {
            mailbox,
            channel,
            request_nonce,
            previous_nonce: request_nonce,
            last_token: None,
        });
        Ok(())
    }

    /// Acks once per `ack_interval`, as often as the peers' readers delete.
    async fn run(&mut self, ack_interval: Duration) -> Result<()> {
        let mut ack_ticks = tokio::time::interval(ack_interval);
        let mut ping_ticks = tokio::time::interval(PING_INTERVAL);
        loop {
            tokio::select! {
                frames = self.socket.exchange_frames() => self.handle_frames(frames?)?,
                _ = ack_ticks.tick() => self.queue_acks(),
                _ = ping_ticks.tick() => self.socket.output.push_frame(&DeviceFrame::Ping),
            }
        }
    }

    fn handle_frames(&mut self, frames: Vec<DownstreamFrame>) -> Result<()> {
        for DownstreamFrame { tag, body } in frames {
            let DownstreamBody::Push(sealed) = body else {
                self.subscribe(self.subscriptions[tag.0 as usize].mailbox)?;
                continue;
            };
            let subscription = &mut self.subscriptions[tag.0 as usize];
            let previous_nonce = std::mem::replace(&mut subscription.previous_nonce, sealed.nonce);
            let context = Context::Push { previous_nonce };
            let push: Push = subscription.channel.open(context, sealed)?;
            if push.is_caught_up {
                self.opening.remove(&subscription.mailbox);
            }
            for cell in push.cells {
                let number = u128::from_be_bytes(cell.id.0) as u64;
                let (id, index, mailbox) = (number >> 8, number as u8, subscription.mailbox);
                ensure!(
                    cell == build_cell(BlobCopy { id, mailbox }, index),
                    "cell mismatch: id={id} mailbox={mailbox}"
                );
                // The final count of stored cells shows whether the other cells were read too.
                self.metrics.record_consumed(usize::from(index == 0));
                self.unacked
                    .entry(tag.0 as usize)
                    .or_default()
                    .push(cell.id);
            }
        }
        Ok(())
    }

    fn queue_acks(&mut self) {
        for (index, cell_ids) in std::mem::take(&mut self.unacked) {
            let subscription = &mut self.subscriptions[index];
            let token = ReaderToken(rand::random());
            let replaced = subscription.last_token.replace(token).into_iter().collect();
            let request_nonce = subscription.request_nonce;
            let ack = Ack {
                credit_cells: cell_ids.len() as u32,
                cell_ids,
                token_update: Some(TokenUpdate { token, replaced }),
            };
            let context = Context::Ack { request_nonce };
            let sealed = subscription.channel.seal(context, &ack, &mut rand::rng());
            (self.socket).queue_body(Tag(index as u64), UpstreamBody::Ack(sealed));
        }
    }
}

impl SorrelConnection {
    async fn start_append(&mut self, mailbox: u32, append: Vec<Cell>) -> Result<()> {
        self.await_responses(MAX_OPEN_REQUESTS - 1).await?;
        if self.uses_cold_channels || !self.writers.contains_key(&mailbox) {
            let write_key = derive_read_key(mailbox).derive_write_key();
            let channel = Arc::new(self.socket.create_channel()?);
            self.writers.insert(mailbox, (write_key, channel));
        }
        let (write_key, channel) = self.writers[&mailbox].clone();
        let release = Vec::new();
        let request = WriteRequest {
            write_key,
            operation: WriteOperation::Update { append, release },
        };
        let sealed = channel.seal(Context::Write, &request, &mut rand::rng());
        self.queue_write(channel, sealed);
        Ok(())
    }

    fn queue_write(&mut self, channel: Arc<Channel>, sealed: Sealed) {
        self.last_tag.0 += 1;
        let body = UpstreamBody::Write(channel.get_header(), sealed.clone());
        self.socket.queue_body(self.last_tag, body);
        self.open_writes.insert(self.last_tag, (channel, sealed));
    }

    /// Returns once at most `max_open_count` writes are unconfirmed.
    async fn await_responses(&mut self, max_open_count: usize) -> Result<()> {
        while self.open_writes.len() > max_open_count {
            let frames = self.socket.exchange_frames().await?;
            if frames
                .iter()
                .any(|frame| matches!(frame.body, DownstreamBody::Failure(_)))
            {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            for DownstreamFrame { tag, body } in frames {
                let (channel, request) = self.open_writes.remove(&tag).context("unknown tag")?;
                let DownstreamBody::Response(sealed) = body else {
                    self.queue_write(channel, request);
                    continue;
                };
                let request_nonce = request.nonce;
                let response = channel.open(Context::Response { request_nonce }, sealed)?;
                ensure!(
                    matches!(response, WriteResponse::Confirmed { .. }),
                    "a write was not confirmed: {response:?}"
                );
            }
        }
        Ok(())
    }
}

/// Returns the mailboxes that `start_workers` routes to the only writer of `shard`.
fn list_mailboxes(arguments: &Arguments, shard: usize) -> impl Iterator<Item = u32> + use<> {
    let shard_count = arguments.shards;
    (0..MAILBOX_COUNT).filter(move |mailbox| (mailbox / GROUP_SIZE) as usize % shard_count == shard)
}

impl Connection for SorrelConnection {
    const USES_READER_CONNECTIONS: bool = false;

    /// Warms the channel of each mailbox with an empty append, unless channels are to be cold.
    async fn connect(arguments: &Arguments, shard: usize) -> Result<Self> {
        ensure!(
            arguments.writers_per_shard == 1,
            "writers_per_shard must be 1"
        );
        let mut connection = Self {
            socket: Socket::connect(arguments).await?,
            uses_cold_channels: arguments.cold_channels,
            writers: HashMap::new(),
            open_writes: HashMap::new(),
            last_tag: Tag(0),
        };
        let mailboxes = list_mailboxes(arguments, shard);
        tokio::spawn(async move {
            if !connection.uses_cold_channels {
                for mailbox in mailboxes {
                    connection.start_append(mailbox, Vec::new()).await?;
                    connection.await_responses(SETUP_WRITE_COUNT).await?;
                }
                connection.await_responses(0).await?;
            }
            Ok(connection)
        })
        .await?
    }

    async fn prepare_shard(
        arguments: &Arguments,
        shard: usize,
        metrics: Arc<Metrics>,
    ) -> Result<()> {
        let online: Vec<_> = list_mailboxes(arguments, shard)
            .filter(|&mailbox| BlobCopy { id: 0, mailbox }.is_online())
            .collect();
        let readers = online.chunks(MAX_OPEN_SUBSCRIPTIONS);
        let readers =
            readers.map(|chunk| Reader::start(arguments, chunk.to_vec(), metrics.clone()));
        let readers = stream::iter(readers).buffer_unordered(SETUP_READER_COUNT);
        readers.try_collect().await
    }

    async fn write_copies(&mut self, copies: &[BlobCopy]) -> Result<()> {
        let cell_count = count_cells_per_copy();
        for (mailbox, copies) in group_by_mailbox(copies) {
            for batch in copies.chunks(MAX_BATCH_CELLS / cell_count) {
                let cells = batch
                    .iter()
                    .flat_map(|copy| (0..cell_count as u8).map(|index| build_cell(*copy, index)));
                self.start_append(mailbox, cells.collect()).await?;
            }
        }
        self.await_responses(0).await
    }

    async fn consume_copies(&mut self, _: &[BlobCopy], _: &Metrics) -> Result<()> {
        bail!("Sorrel pushes copies to the readers of prepare_shard")
    }

    /// Reports the whole cluster as shard 0. Replicas that disagree count as the fullest one.
    async fn count_stored(arguments: &Arguments, shard: usize) -> Result<u64> {
        if shard > 0 {
            return Ok(0);
        }
        let manifest = read_manifest(arguments).await?;
        let mut cell_counts = Vec::new();
        for node in manifest["nodes"].as_array().context("nodes is missing")? {
            let url = node["metrics_url"]
                .as_str()
                .context("metrics_url is missing")?;
            let cell_count = fetch_page(url).await?.get_sample("sorrel_node_cells");
            cell_counts.push(cell_count.context("sorrel_node_cells is missing")? as u64);
        }
        let cell_count = cell_counts.into_iter().max().unwrap_or(0);
        Ok(cell_count.div_ceil(count_cells_per_copy() as u64))
    }
}
