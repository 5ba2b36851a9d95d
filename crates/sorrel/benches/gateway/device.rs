//! A connection that subscribes to one mailbox and writes to the next three.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use sorrel_net::device::{GatewayConnector, MessageSocket};
use sorrel_wire::ReadKey;
use sorrel_wire::aead::Nonce;
use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, WriteResponse};
use tokio::time::{Instant, sleep_until};

use crate::mailbox_client::*;

pub const COPY_COUNT: usize = 3;

/// Time after the last send in which its pushes arrive.
const PUSH_GRACE_PERIOD: Duration = Duration::from_millis(300);

pub struct Device {
    socket: MessageSocket,
    /// The own mailbox, then the recipients'.
    mailboxes: Vec<Mailbox>,
    subscription: Option<Subscription>,
    is_caught_up: bool,
    writes: HashMap<Tag, OpenWrite>,
    tag_count: u64,
    result: LoadResult,
    rng: ChaCha20Rng,
}

#[derive(Default)]
pub struct LoadResult {
    /// Of each confirmed write, from its scheduled time.
    pub latencies: Vec<Duration>,
    pub failure_count: usize,
    /// In both directions.
    pub frame_count: usize,
}

struct OpenWrite {
    mailbox_index: usize,
    nonce: Nonce,
    scheduled_at: Instant,
}

impl Device {
    pub async fn connect(connector: GatewayConnector, index: usize, device_count: usize) -> Self {
        let (socket, relay_key) = connect(&connector).await;
        let mut rng = ChaCha20Rng::seed_from_u64(index as u64);
        let mailboxes = (index..=index + COPY_COUNT).map(|owner_index| {
            let key = derive_bytes("benchmark", &[&(owner_index % device_count).to_le_bytes()]);
            Mailbox::new(ReadKey(key), &relay_key, &mut rng)
        });
        let mut device = Self {
            socket,
            mailboxes: mailboxes.collect(),
            subscription: None,
            is_caught_up: false,
            writes: HashMap::new(),
            tag_count: 0,
            result: LoadResult::default(),
            rng,
        };
        device.subscribe();
        device.wait_until_idle().await;
        device
    }

    /// Uploads a backlog in the largest batches, then subscribes again and receives it.
    pub async fn drain_backlog(mut self, cell_count: usize) -> Self {
        let tag = self.subscription.take().unwrap().tag;
        let body = UpstreamBody::Unsubscribe;
        self.send([UpstreamFrame { tag, body }]);
        for _ in 0..cell_count.div_ceil(MAX_BATCH_CELLS) {
            let frame = self.seal_append(0, MAX_BATCH_CELLS, Instant::now());
            self.send([frame]);
        }
        self.wait_until_idle().await;
        self.subscribe();
        self.wait_until_idle().await;
        self
    }

    /// Sends at Poisson times during `period`.
    pub async fn run_load(
        mut self,
        sends_per_s: f64,
        period: Range<Instant>,
    ) -> (Self, LoadResult) {
        self.result = LoadResult::default();
        let mut send_at = period.start;
        loop {
            send_at +=
                Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / sends_per_s);
            if send_at >= period.end {
                break;
            }
            self.receive_until(send_at).await;
            let frames: [_; COPY_COUNT] =
                std::array::from_fn(|index| self.seal_append(1 + index, 1, send_at));
            self.send(frames);
        }
        self.receive_until(period.end + PUSH_GRACE_PERIOD).await;
        self.wait_until_idle().await;
        let result = std::mem::take(&mut self.result);
        (self, result)
    }

    async fn receive_until(&mut self, deadline: Instant) {
        loop {
            tokio::select! {
                () = sleep_until(deadline) => return,
                frames = receive_frames(&mut self.socket) => self.handle_frames(frames),
            }
        }
    }

    async fn wait_until_idle(&mut self) {
        while !self.writes.is_empty() || !self.is_caught_up {
            let frames = receive_frames(&mut self.socket).await;
            self.handle_frames(frames);
        }
        self.socket.flush().await.unwrap();
    }

    fn handle_frames(&mut self, frames: Vec<DownstreamFrame>) {
        self.result.frame_count += frames.len();
        for DownstreamFrame { tag, body } in frames {
            let subscription = self.subscription.as_mut().filter(|open| open.tag == tag);
            match (self.writes.remove(&tag), subscription, body) {
                (Some(write), _, DownstreamBody::Response(sealed)) => {
                    let response =
                        self.mailboxes[write.mailbox_index].open_response(write.nonce, sealed);
                    assert!(matches!(response, WriteResponse::Confirmed { .. }));
                    self.result.latencies.push(write.scheduled_at.elapsed());
                }
                (Some(_), _, _) => self.result.failure_count += 1,
                (None, Some(subscription), DownstreamBody::Push(sealed)) => {
                    let (push, ack) =
                        self.mailboxes[0].open_push(subscription, sealed, &mut self.rng);
                    self.is_caught_up |= push.is_caught_up;
                    if !push.cells.is_empty() {
                        self.send([ack]);
                    }
                }
                (None, Some(_), _) => self.subscribe(),
                // For a subscription that has ended.
                (None, None, _) => {}
            }
        }
    }

    fn subscribe(&mut self) {
        let tag = self.allocate_tag();
        let (frame, subscription) = self.mailboxes[0].seal_subscribe(tag, &mut self.rng);
        self.subscription = Some(subscription);
        self.is_caught_up = false;
        self.send([frame]);
    }

    fn seal_append(
        &mut self,
        mailbox_index: usize,
        cell_count: usize,
        scheduled_at: Instant,
    ) -> UpstreamFrame {
        let tag = self.allocate_tag();
        let cells = generate_cells(cell_count, &mut self.rng);
        let (frame, nonce) = self.mailboxes[mailbox_index].seal_append(tag, cells, &mut self.rng);
        self.writes.insert(
            tag,
            OpenWrite {
                mailbox_index,
                nonce,
                scheduled_at,
            },
        );
        frame
    }

    fn send<const COUNT: usize>(&mut self, frames: [UpstreamFrame; COUNT]) {
        self.result.frame_count += COUNT;
        send_frames(&mut self.socket, frames);
    }

    fn allocate_tag(&mut self) -> Tag {
        self.tag_count += 1;
        Tag(self.tag_count)
    }
}
