//! The load on one gateway link.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use hdrhistogram::Histogram;
use rand::RngExt;
use sorrel_net::link::{LinkReader, LinkSender};
use sorrel_wire::aead::Nonce;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{
    DownstreamBody, DownstreamFrame, GatewayLinkFrame, NodeLinkFrame, Tag, UpstreamBody,
    UpstreamFrame, decode_frames,
};
use sorrel_wire::mailbox::{
    Ack, MAX_CREDIT_CELLS, Push, SubscribeRequest, TokenUpdate, WriteOperation, WriteRequest,
    WriteResponse,
};
use sorrel_wire::{CELL_BYTES, Cell, CellId, ReadAuthorization, ReadKey, ReaderToken, WriteKey};
use tokio::time::{Instant, interval, timeout};

use crate::Arguments;
use crate::deployment::TIMEOUT;

/// How long a run waits for answers after its last append.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Generator {
    reader: LinkReader,
    sender: LinkSender,
    /// A subscription's tag is its mailbox's index.
    mailboxes: Vec<Mailbox>,
    writes: HashMap<Tag, OpenWrite>,
    last_tag: Tag,
    appends_per_s: f64,
    cells_per_append: usize,
    totals: Totals,
}

pub struct Totals {
    /// From the scheduled time of each confirmed append.
    pub confirm_us: Histogram<u64>,
    pub failed_count: usize,
    /// Cells appended to a subscribed mailbox, less those pushed.
    pub undelivered_count: isize,
}

struct Mailbox {
    channel: Channel,
    write_key: WriteKey,
    /// The nonce of the subscribe request, and the nonce that the next push is chained to.
    subscription: Option<(Nonce, Nonce)>,
    last_token: Option<ReaderToken>,
}

struct OpenWrite {
    mailbox_index: usize,
    request_nonce: Nonce,
    scheduled_at: Instant,
}

impl Totals {
    pub fn merge(mut self, other: Self) -> Self {
        self.confirm_us += other.confirm_us;
        self.failed_count += other.failed_count;
        self.undelivered_count += other.undelivered_count;
        self
    }
}

impl Generator {
    /// Warms each channel with a subscription or an empty append.
    pub async fn start(
        (reader, sender): (LinkReader, LinkSender),
        channels: impl Iterator<Item = Channel>,
        arguments: &Arguments,
        link_count: usize,
    ) -> Self {
        let mut generator = Self {
            reader,
            sender,
            mailboxes: Vec::new(),
            writes: HashMap::new(),
            last_tag: Tag(arguments.mailboxes as u64),
            appends_per_s: arguments.rate as f64 / link_count as f64,
            cells_per_append: 0,
            totals: Totals {
                confirm_us: Histogram::new(3).unwrap(),
                failed_count: 0,
                undelivered_count: 0,
            },
        };
        for (index, channel) in channels.enumerate() {
            generator.add_mailbox(channel, index % 100 < arguments.online_percent);
        }
        let is_opening = |mailbox: &Mailbox| matches!(mailbox.subscription, Some((request_nonce, previous_nonce)) if request_nonce == previous_nonce);
        while !generator.writes.is_empty() || generator.mailboxes.iter().any(is_opening) {
            let message = timeout(TIMEOUT, generator.reader.read_message()).await;
            generator.handle_message(&message.unwrap().unwrap());
        }
        generator.totals.confirm_us.reset();
        generator.cells_per_append = arguments.cells;
        generator
    }

    pub async fn run(mut self, start: Instant, duration: Duration) -> Totals {
        let append_count = (self.appends_per_s * duration.as_secs_f64()) as u64;
        let mut ticks = interval(Duration::from_millis(1));
        let mut sent_count = 0;
        while start.elapsed() < duration + DRAIN_TIMEOUT
            && (sent_count < append_count
                || !self.writes.is_empty()
                || self.totals.undelivered_count > 0)
        {
            tokio::select! {
                message = self.reader.read_message() => self.handle_message(&message.unwrap()),
                _ = ticks.tick() => {
                    let elapsed_s = start.elapsed().as_secs_f64();
                    while sent_count < append_count.min((elapsed_s * self.appends_per_s) as u64) {
                        sent_count += 1;
                        let offset = Duration::from_secs_f64(sent_count as f64 / self.appends_per_s);
                        self.send_append(rand::random_range(..self.mailboxes.len()), start + offset);
                    }
                }
            }
        }
        self.totals.failed_count += self.writes.len();
        self.totals
    }

    fn add_mailbox(&mut self, channel: Channel, is_online: bool) {
        let index = self.mailboxes.len();
        let read_key = ReadKey(rand::random());
        let write_key = read_key.derive_write_key();
        let subscription = is_online.then(|| {
            let request = SubscribeRequest {
                authorization: ReadAuthorization::Key(read_key),
                credit_cells: MAX_CREDIT_CELLS,
                should_seal: false,
            };
            let sealed = channel.seal(Context::Subscribe, &request, &mut rand::rng());
            let request_nonce = sealed.nonce;
            let body = UpstreamBody::Subscribe(channel.get_header(), sealed);
            send_body(&self.sender, Tag(index as u64), body);
            (request_nonce, request_nonce)
        });
        self.mailboxes.push(Mailbox {
            channel,
            write_key,
            subscription,
            last_token: None,
        });
        if !is_online {
            self.send_append(index, Instant::now());
        }
    }

    fn send_append(&mut self, mailbox_index: usize, scheduled_at: Instant) {
        let mailbox = &self.mailboxes[mailbox_index];
        let mut rng = rand::rng();
        let cells = (0..self.cells_per_append).map(|_| {
            let mut body = vec![0; CELL_BYTES];
            rng.fill(body.as_mut_slice());
            Cell {
                id: CellId(rng.random()),
                body: Bytes::from(body).try_into().unwrap(),
            }
        });
        let request = WriteRequest {
            write_key: mailbox.write_key.clone(),
            operation: WriteOperation::Update {
                append: cells.collect(),
                release: Vec::new(),
            },
        };
        let sealed = mailbox.channel.seal(Context::Write, &request, &mut rng);
        let write = OpenWrite {
            mailbox_index,
            request_nonce: sealed.nonce,
            scheduled_at,
        };
        self.last_tag.0 += 1;
        self.writes.insert(self.last_tag, write);
        if mailbox.subscription.is_some() {
            self.totals.undelivered_count += self.cells_per_append as isize;
        }
        let body = UpstreamBody::Write(mailbox.channel.get_header(), sealed);
        send_body(&self.sender, self.last_tag, body);
    }

    fn handle_message(&mut self, message: &[u8]) {
        for frame in decode_frames(message) {
            match frame.unwrap() {
                NodeLinkFrame::Forward(frame) => self.handle_frame(frame),
                frame => panic!("unexpected frame {frame:?}"),
            }
        }
    }

    fn handle_frame(&mut self, DownstreamFrame { tag, body }: DownstreamFrame) {
        match (body, self.writes.remove(&tag)) {
            (DownstreamBody::Response(sealed), Some(write)) => {
                let request_nonce = write.request_nonce;
                let channel = &self.mailboxes[write.mailbox_index].channel;
                match channel
                    .open(Context::Response { request_nonce }, sealed)
                    .unwrap()
                {
                    WriteResponse::Confirmed { .. } => {
                        self.totals.confirm_us += write.scheduled_at.elapsed().as_micros() as u64;
                    }
                    _ => self.totals.failed_count += 1,
                }
            }
            (DownstreamBody::Push(sealed), None) => {
                let mailbox = &mut self.mailboxes[tag.0 as usize];
                let (request_nonce, previous_nonce) = mailbox.subscription.unwrap();
                mailbox.subscription = Some((request_nonce, sealed.nonce));
                let context = Context::Push { previous_nonce };
                let push: Push = mailbox.channel.open(context, sealed).unwrap();
                self.totals.undelivered_count -= push.cells.len() as isize;
                let token = ReaderToken(rand::random());
                let replaced = Vec::from_iter(mailbox.last_token.replace(token));
                let ack = Ack {
                    cell_ids: push.cells.iter().map(|cell| cell.id).collect(),
                    credit_cells: push.cells.len() as u32,
                    token_update: Some(TokenUpdate {
                        token,
                        replaced: replaced.into(),
                    }),
                };
                let context = Context::Ack { request_nonce };
                let sealed = mailbox.channel.seal(context, &ack, &mut rand::rng());
                send_body(&self.sender, tag, UpstreamBody::Ack(sealed));
            }
            _ => self.totals.failed_count += 1,
        }
    }
}

/// A frame that does not fit the queue is dropped. A write then counts as failed at the end.
fn send_body(sender: &LinkSender, tag: Tag, body: UpstreamBody) {
    let _ = sender.try_send_frame(&GatewayLinkFrame::Forward(UpstreamFrame { tag, body }));
}
