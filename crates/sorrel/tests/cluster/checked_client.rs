//! A client that remembers what was confirmed, and checks that all of it is delivered.

use std::collections::BTreeMap;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use sorrel::cluster::LocalCluster;
use sorrel_net::device::{CloseReason, GatewayConnector, MessageSocket, SocketError};
use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Failure, Tag};
use sorrel_wire::mailbox::WriteResponse;
use sorrel_wire::{Cell, CellId, MailboxId, ReadKey};

use crate::mailbox_client::*;
use crate::{wait_until, with_timeout};

/// Enough channels that every node coordinates some.
pub const MAILBOX_COUNT: usize = 24;

pub struct Client {
    pub socket: MessageSocket,
    /// The gateway has closed `socket`, so the next append reconnects.
    is_closed: bool,
    connector: GatewayConnector,
    mailboxes: Vec<Mailbox>,
    /// Per mailbox, the cells that were confirmed and not yet received.
    expected_cells: Vec<BTreeMap<CellId, Cell>>,
    tag_count: u64,
    rng: ChaCha20Rng,
}

impl Client {
    pub async fn connect(cluster: &LocalCluster) -> Self {
        Self::connect_with_keys(cluster, |_| true).await
    }

    /// Uses only mailboxes whose stored IDs satisfy `is_allowed`.
    pub async fn connect_with_keys(
        cluster: &LocalCluster,
        is_allowed: impl Fn(&MailboxId) -> bool,
    ) -> Self {
        let connector = GatewayConnector::new(cluster.get_url().clone());
        let (socket, relay_key) = connect(&connector).await;
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let shard_key = cluster.load_shard_key().unwrap();
        let read_keys: Vec<_> = std::iter::repeat_with(|| ReadKey(rng.random()))
            .filter(|key| {
                is_allowed(&shard_key.derive_stored_id(&key.derive_write_key().derive_mailbox_id()))
            })
            .take(MAILBOX_COUNT)
            .collect();
        let create_mailbox = |read_key| Mailbox::new(read_key, &relay_key, &mut rng);
        Self {
            socket,
            is_closed: false,
            connector,
            mailboxes: read_keys.into_iter().map(create_mailbox).collect(),
            expected_cells: vec![BTreeMap::new(); MAILBOX_COUNT],
            tag_count: 0,
            rng,
        }
    }

    /// A connection that the gateway closes or refuses during an outage is [`Failure::Unavailable`].
    pub async fn append(&mut self, index: usize) -> Result<(), Failure> {
        if self.is_closed {
            let connection = try_connect(&self.connector).await;
            (self.socket, _) = connection.map_err(|_| Failure::Unavailable)?;
        }
        let cell = generate_cells(1, &mut self.rng).remove(0);
        let tag = self.allocate_tag();
        let (frame, nonce) =
            self.mailboxes[index].seal_append(tag, vec![cell.clone()], &mut self.rng);
        send_frames(&mut self.socket, [frame]);
        let result = with_timeout(try_receive_frames(&mut self.socket)).await;
        self.is_closed = result.is_err();
        let mut frames = result?;
        assert!(frames.len() == 1 && frames[0].tag == tag);
        match frames.remove(0).body {
            DownstreamBody::Response(sealed) => {
                let response = self.mailboxes[index].open_response(nonce, sealed);
                assert!(matches!(response, WriteResponse::Confirmed { .. }));
                self.expected_cells[index].insert(cell.id, cell);
                Ok(())
            }
            DownstreamBody::Failure(failure) => Err(failure),
            body => panic!("unexpected {body:?}"),
        }
    }

    /// Appends a cell to every mailbox, and retries failures as a device does.
    pub async fn append_everywhere(&mut self) {
        for index in 0..MAILBOX_COUNT {
            wait_until(async || self.append(index).await.is_ok()).await;
        }
    }

    /// Asserts that each mailbox pushes its confirmed cells before it is caught up.
    pub async fn assert_delivery(&mut self, cluster: &LocalCluster) {
        let connector = GatewayConnector::new(cluster.get_url().clone());
        for index in 0..MAILBOX_COUNT {
            wait_until(async || self.drain_mailbox(&connector, index).await.is_ok()).await;
            assert_eq!(self.expected_cells[index].len(), 0);
        }
    }

    async fn drain_mailbox(
        &mut self,
        connector: &GatewayConnector,
        index: usize,
    ) -> Result<(), Failure> {
        let (mut socket, _) = connect(connector).await;
        let mailbox = &self.mailboxes[index];
        let (frame, mut subscription) = mailbox.seal_subscribe(Tag(0), &mut self.rng);
        send_frames(&mut socket, [frame]);
        loop {
            for frame in try_receive_frames(&mut socket).await? {
                let (push, _) = match frame.body {
                    DownstreamBody::Push(sealed) => {
                        mailbox.open_push(&mut subscription, sealed, &mut self.rng)
                    }
                    DownstreamBody::Failure(failure) => return Err(failure),
                    body => panic!("unexpected {body:?}"),
                };
                self.expected_cells[index].retain(|_, cell| !push.cells.contains(cell));
                if push.is_caught_up {
                    return Ok(());
                }
            }
        }
    }

    fn allocate_tag(&mut self) -> Tag {
        self.tag_count += 1;
        Tag(self.tag_count)
    }
}

/// Fails if the gateway has closed the connection because it cannot serve the mailboxes.
async fn try_receive_frames(socket: &mut MessageSocket) -> Result<Vec<DownstreamFrame>, Failure> {
    match socket.receive_message().await {
        // A write to the closed connection can fail before the close reason is read.
        Err(SocketError::ClosedByPeer(CloseReason::Rebalance) | SocketError::Io(_)) => {
            Err(Failure::Unavailable)
        }
        result => Ok(decode_forwarded_frames(&result.unwrap())),
    }
}
