//! A model of the gateway and the relay tier as devices see them.
//!
//! It speaks the real frames and sealed channels, and may show every behavior that the wire
//! contract permits. Like the devices it does no I/O: inputs produce [`RelayAction`]s.

mod mailboxes;
mod subscriptions;
mod writes;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_wire::aead::{Nonce, TAG_BYTES};
use sorrel_wire::channel::{Channel, ChannelHeader};
use sorrel_wire::frame::{
    DeviceFrame, DownstreamBody, DownstreamFrame, Failure, GatewayFrame, MAX_MESSAGE_BYTES, Tag,
    UpstreamBody, UpstreamFrame, decode_frames,
};
use sorrel_wire::mailbox::WriteRequest;
use sorrel_wire::relay_key::{RelayPrivateKey, SignedRelayKey};
use sorrel_wire::signature::{SigningKey, VerifyingKey};
use sorrel_wire::{Cell, CellId, MailboxId};

use self::mailboxes::Mailboxes;
pub use self::mailboxes::RelayLimits;
pub(super) use self::mailboxes::Replication;
use self::subscriptions::Subscription;
use super::faults::FaultRates;
use super::network::ConnectionId;
use super::oracle::RosterView;

/// The channel cache is emptied at this size. That costs only public-key operations.
const MAX_CACHED_CHANNELS: usize = 8192;

/// The `retry_after_ms` of every `Overloaded` answer.
const RETRY_AFTER_MS: u32 = 2000;

/// Whether the relay serves devices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Availability {
    /// It serves them.
    Up,
    /// It accepts connections and answers every request with `Overloaded`.
    Overloaded,
    /// It accepts no connection.
    Down,
}

/// A fault that a script orders for one update.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UpdateFault {
    /// The update is neither applied nor answered.
    LostRequest,
    /// The update is applied, and the connection is reset before the confirmation.
    LostConfirmation,
    /// The update reaches one replica, which loses it after this time.
    MinorityWrite(Duration),
}

/// An output of the model relay.
pub(super) enum RelayAction {
    Transmit(ConnectionId, GatewayFrame),
    Reset(ConnectionId),
    /// Asks for [`ModelRelay::handle_task`] after a delay.
    Schedule(Duration, RelayTask),
    /// An append has put these cells on a majority of the replicas, or met their tombstones.
    Appended(MailboxId, Vec<CellId>),
    /// The owner has acked these cells.
    Acked(MailboxId, Vec<CellId>),
    /// A release removed these cells, or left tombstones that keep them out.
    Released(MailboxId, Vec<CellId>, Rc<RosterView>),
    /// A probe has found the tombstones of these cells.
    ReportedRemoved(MailboxId, Vec<CellId>),
}

/// Work that the relay has deferred.
pub(super) enum RelayTask {
    Write(PendingWrite),
    /// A duplicate, a resurrection, or a minority write that anti-entropy spreads.
    Apply(Update),
    /// The only replica that holds these cells is lost.
    LoseMinorityCells(Update),
}

pub(super) struct PendingWrite {
    connection_id: ConnectionId,
    tag: Tag,
    channel: Rc<Channel>,
    request_nonce: Nonce,
    request: WriteRequest,
    sender_roster: Rc<RosterView>,
}

#[derive(Clone)]
pub(super) struct Update {
    mailbox_id: MailboxId,
    append: Vec<Cell>,
    released_ids: Vec<CellId>,
    sender_roster: Rc<RosterView>,
}

pub(super) struct ModelRelay {
    pub mailboxes: Mailboxes,
    pub faults: FaultRates,
    pub availability: Availability,
    /// Write requests received so far, and the cell IDs in the probes among them.
    pub write_request_count: u64,
    pub probed_cell_count: u64,
    /// Per mailbox, the faults for its next updates that append.
    pub scripted_faults: HashMap<MailboxId, VecDeque<UpdateFault>>,
    /// Every write request of such a connection to such a mailbox is lost.
    pub blocked_routes: HashSet<(ConnectionId, MailboxId)>,
    /// The contract leaves open whether the release of an absent cell leaves a tombstone.
    has_tombstones_for_absent_cells: bool,
    /// The nonce and the tag of every appended cell.
    cell_tags: HashMap<Nonce, [u8; TAG_BYTES]>,
    verifying_key: VerifyingKey,
    private_key: RelayPrivateKey,
    signed_key: SignedRelayKey,
    channels: HashMap<ChannelHeader, Rc<Channel>>,
    subscriptions: BTreeMap<(ConnectionId, Tag), Subscription>,
    actions: VecDeque<RelayAction>,
    rng: ChaCha8Rng,
}

impl ModelRelay {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let signing_key = SigningKey::from_seed(&rng.random());
        let private_key = RelayPrivateKey::from_seed(1, &rng.random());
        Self {
            mailboxes: Mailboxes::default(),
            faults: FaultRates::default(),
            availability: Availability::Up,
            write_request_count: 0,
            probed_cell_count: 0,
            scripted_faults: HashMap::new(),
            blocked_routes: HashSet::new(),
            cell_tags: HashMap::new(),
            has_tombstones_for_absent_cells: rng.random(),
            verifying_key: signing_key.get_verifying_key(),
            signed_key: private_key.get_public_key().sign(&signing_key),
            private_key,
            channels: HashMap::new(),
            subscriptions: BTreeMap::new(),
            actions: VecDeque::new(),
            rng,
        }
    }

    pub fn get_verifying_key(&self) -> VerifyingKey {
        self.verifying_key
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front()
    }

    pub fn handle_connected(&mut self, connection_id: ConnectionId) {
        let frame = GatewayFrame::RelayKey(self.signed_key);
        self.actions
            .push_back(RelayAction::Transmit(connection_id, frame));
    }

    pub fn handle_disconnected(&mut self, connection_id: ConnectionId) {
        self.subscriptions.retain(|key, _| key.0 != connection_id);
    }

    /// Returns whether a request in `message` was answered with `Overloaded`. The relay only passes
    /// `sender_roster` on, in [`RelayAction::Released`].
    ///
    /// Panics if the device breaks the wire contract: the simulated network corrupts nothing.
    pub fn handle_message(
        &mut self,
        now: Duration,
        connection_id: ConnectionId,
        message: &[u8],
        sender_roster: &Rc<RosterView>,
    ) -> bool {
        let mut has_shed_request = false;
        assert!(message.len() <= MAX_MESSAGE_BYTES, "oversize message");
        self.mailboxes.expire_tombstones(now);
        for frame in decode_frames(message) {
            match frame.expect("a device sent a malformed frame") {
                DeviceFrame::Ping => self
                    .actions
                    .push_back(RelayAction::Transmit(connection_id, GatewayFrame::Pong)),
                DeviceFrame::Forward(frame) => {
                    self.write_request_count +=
                        u64::from(matches!(frame.body, UpstreamBody::Write(..)));
                    if self.should_shed(&frame.body) {
                        let failure = Failure::Overloaded {
                            retry_after_ms: RETRY_AFTER_MS,
                        };
                        self.transmit((connection_id, frame.tag), DownstreamBody::Failure(failure));
                        has_shed_request = true;
                    } else {
                        self.handle_frame(now, connection_id, frame, sender_roster);
                    }
                }
            }
        }
        has_shed_request
    }

    pub fn handle_task(&mut self, now: Duration, task: RelayTask) {
        self.mailboxes.expire_tombstones(now);
        match task {
            RelayTask::Write(write) => self.execute_write(now, write),
            RelayTask::Apply(update) => self.apply_update(now, update),
            RelayTask::LoseMinorityCells(update) => {
                for cell in update.append {
                    let replication = self.mailboxes.get_replication(update.mailbox_id, cell.id);
                    if replication == Some(Replication::Minority) {
                        self.mailboxes.delete(update.mailbox_id, cell.id);
                    }
                }
            }
        }
    }

    /// Stores `cells` regardless of the limits, and pushes the new ones.
    pub fn store_cells(&mut self, mailbox_id: MailboxId, cells: &[Cell], replication: Replication) {
        let new_ids: Vec<CellId> = cells
            .iter()
            .filter(|&cell| self.mailboxes.insert(mailbox_id, cell.clone(), replication))
            .map(|cell| cell.id)
            .collect();
        self.push_new_cells(mailbox_id, &new_ids);
    }

    fn should_shed(&mut self, body: &UpstreamBody) -> bool {
        matches!(body, UpstreamBody::Write(..) | UpstreamBody::Subscribe(..))
            && (self.availability == Availability::Overloaded
                || self.rng.random_bool(self.faults.overload))
    }

    fn handle_frame(
        &mut self,
        now: Duration,
        connection_id: ConnectionId,
        frame: UpstreamFrame,
        sender_roster: &Rc<RosterView>,
    ) {
        let key = (connection_id, frame.tag);
        match frame.body {
            UpstreamBody::Write(header, sealed) | UpstreamBody::ReservedWrite(header, sealed) => {
                self.accept_write(now, key, header, sealed, sender_roster.clone())
            }
            UpstreamBody::Subscribe(header, sealed) => self.open_subscription(key, header, sealed),
            UpstreamBody::Ack(sealed) => self.handle_ack(now, key, sealed),
            UpstreamBody::Unsubscribe => drop(self.subscriptions.remove(&key)),
        }
    }

    fn open_channel(&mut self, header: ChannelHeader) -> Rc<Channel> {
        if self.channels.len() == MAX_CACHED_CHANNELS {
            self.channels.clear();
        }
        let channel = self.channels.entry(header).or_insert_with(|| {
            let channel = Channel::accept(header, &self.private_key);
            Rc::new(channel.expect("a device sent an invalid channel header"))
        });
        Rc::clone(channel)
    }

    fn transmit(&mut self, key: (ConnectionId, Tag), body: DownstreamBody) {
        self.actions.push_back(build_transmit(key, body));
    }
}

fn build_transmit((connection_id, tag): (ConnectionId, Tag), body: DownstreamBody) -> RelayAction {
    let frame = GatewayFrame::Forward(DownstreamFrame { tag, body });
    RelayAction::Transmit(connection_id, frame)
}
