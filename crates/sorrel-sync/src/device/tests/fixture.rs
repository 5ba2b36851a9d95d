//! A device under test, the keys of its peers, and a relay that only serves subscriptions.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sorrel_wire::channel::{Channel, PushChain, Sealed};
use sorrel_wire::frame::{
    DeviceFrame, DownstreamBody, DownstreamFrame, GatewayFrame, Tag, UpstreamBody, decode_frames,
};
use sorrel_wire::mailbox::Push;
use sorrel_wire::relay_key::RelayPrivateKey;
use sorrel_wire::signature::SigningKey;
use sorrel_wire::{Cell, MailboxId, codec};

use crate::device::outbox::encode_original;
use crate::envelope::{CellKey, CellSealer, MessageKind};
use crate::identity::tests::create_identity;
use crate::identity::{Card, Identity, Secret};
use crate::link::Link;
use crate::message::{MailboxAddress, PayloadCopy, Report, Status};
use crate::parcel::Parcel;
use crate::record::{Position, RecordHeader, compute_payload_hash};
use crate::roster::{Change, Cutoff, Entry};
use crate::{Device, DeviceConfig, DeviceError, MemoryStorage, RuntimeConfig, Timestamp};

const NOW: Timestamp = Timestamp(1000);

/// The founder has added `other` and then the device under test.
pub struct Peers {
    pub founder: Identity,
    pub other: Identity,
    /// `Create`, and the additions of `other` and of the device under test.
    pub entries: [Entry; 3],
}

pub struct Fixture {
    pub device: Device<MemoryStorage>,
    rng: StdRng,
}

/// The node's end of a subscription.
#[derive(Clone)]
pub struct Subscription {
    pub tag: Tag,
    channel: std::rc::Rc<Channel>,
    push_chain: PushChain,
}

impl Fixture {
    /// Returns a device that has joined a group of three.
    pub fn join_group() -> (Self, Peers) {
        let runtime = build_runtime_config();
        let storage = MemoryStorage::default();
        let device = Device::link(storage, DeviceConfig::default(), runtime, NOW).unwrap();
        let (founder, other) = (create_identity(1), create_identity(2));
        let entries = [
            Change::Create(founder.card.clone()),
            Change::Add(other.card.clone()),
            Change::Add(device.identity.card.clone()),
        ]
        .map(|change| Entry::sign(&founder, change));
        let rng = StdRng::seed_from_u64(1);
        let mut fixture = Self { device, rng };
        let cells = fixture.seal_introduction(&entries);
        fixture.deliver_cells(cells);
        assert_eq!(fixture.device.state.roster.count_members(), 3);
        let peers = Peers {
            founder,
            other,
            entries,
        };
        (fixture, peers)
    }

    pub fn open(storage: MemoryStorage) -> Result<Self, DeviceError> {
        let device = Device::open(storage, build_runtime_config(), NOW)?;
        let rng = StdRng::seed_from_u64(1);
        Ok(Self { device, rng })
    }

    pub fn get_card(&self) -> &Card {
        &self.device.identity.card
    }

    /// Reconnects, and delivers `cells` as one backlog.
    pub fn deliver_cells(&mut self, mut cells: Vec<Cell>) {
        self.connect();
        while let subscriptions @ [_, ..] = &mut self.accept_subscriptions()[..] {
            for subscription in subscriptions {
                let sealed = self.seal_push(subscription, std::mem::take(&mut cells), true);
                self.deliver_push(subscription.tag, sealed);
            }
        }
        assert!(self.device.is_drained());
    }

    /// Reconnects, and commits one push.
    pub fn push_cells(&mut self, cells: &[Cell], is_caught_up: bool) {
        self.connect();
        let subscription = &mut self.accept_subscriptions()[0];
        let sealed = self.seal_push(subscription, cells.to_vec(), is_caught_up);
        self.deliver_push(subscription.tag, sealed);
        self.accept_subscriptions();
    }

    /// Returns a status of the device for `recipient` that covers every stream.
    pub fn build_full_status(&mut self, recipient: &Identity) -> Status {
        let result = self.device.transact(|device| {
            device.poll_peer_fully(recipient.device_id);
            Ok(device.build_status(recipient.device_id, false)?)
        });
        result.unwrap()
    }

    pub fn connect(&mut self) {
        self.device.handle_connected();
        let key = derive_relay_key().get_public_key();
        let frame = GatewayFrame::RelayKey(key.sign(&derive_pinned_key()));
        self.device.handle_message(&codec::encode(&frame));
    }

    /// Commits, and returns the subscriptions that the device has opened.
    pub fn accept_subscriptions(&mut self) -> Vec<Subscription> {
        self.device.commit(NOW).unwrap();
        let mut subscriptions = Vec::new();
        while let Some(message) = self.device.poll_transmit() {
            for frame in decode_frames(&message) {
                if let DeviceFrame::Forward(frame) = frame.unwrap()
                    && let UpstreamBody::Subscribe(header, sealed) = frame.body
                {
                    subscriptions.push(Subscription {
                        tag: frame.tag,
                        channel: Channel::accept(header, &derive_relay_key()).unwrap().into(),
                        push_chain: PushChain::new(sealed.nonce),
                    });
                }
            }
        }
        subscriptions
    }

    pub fn seal_push(
        &mut self,
        subscription: &mut Subscription,
        cells: Vec<Cell>,
        is_caught_up: bool,
    ) -> Sealed {
        let push = Push {
            cells,
            is_caught_up,
            ..Push::default()
        };
        (subscription.push_chain)
            .seal_push(|context| subscription.channel.seal(context, &push, &mut self.rng))
    }

    pub fn deliver_push(&mut self, tag: Tag, sealed: Sealed) {
        let body = DownstreamBody::Push(sealed);
        let frame = GatewayFrame::Forward(DownstreamFrame { tag, body });
        self.device.handle_message(&codec::encode(&frame));
    }

    pub fn seal_introduction(&mut self, entries: &[Entry]) -> Vec<Cell> {
        let secret = self.get_card().introduction_secret.clone();
        self.seal_message(&secret, MessageKind::Introduction, codec::encode(entries))
    }

    /// Seals a status of `sender` that says nothing until `edit` changes it.
    pub fn seal_status(&mut self, sender: &Identity, edit: impl FnOnce(&mut Status)) -> Vec<Cell> {
        let secret = sender.derive_shared_secret(self.get_card()).unwrap();
        let mut status = Status {
            counter: 1,
            is_poll: false,
            is_full: false,
            missing_heads: Default::default(),
            history_heads: Default::default(),
            has_released: false,
            holdings_digest: [0; 16],
            report: Report {
                roster_digest: self.device.state.roster.get_digest(),
                seen_counter: 0,
                summaries: Vec::new(),
            },
            roster_entries: Vec::new(),
            mailbox: MailboxAddress {
                generation: 0,
                write_key: sender.card.home_write_key.clone(),
            },
            known_generation: 0,
            link: Link::new(secret.clone()).summarize(self.device.get_timing()),
            repair_request: None,
            answered_nonce: None,
            share_request: None,
            shares: None,
        };
        edit(&mut status);
        self.seal_message(&secret, MessageKind::Status, codec::encode(&status))
    }

    /// Seals the first record of `author`, as sent by `sender`. Returns its position too.
    pub fn seal_record(&mut self, sender: &Identity, author: &Identity) -> (Vec<Cell>, Position) {
        self.seal_successor(sender, author, Position::default(), b"note")
    }

    /// Like [`Self::seal_record`], for the record with `payload` that follows `parent`.
    pub fn seal_successor(
        &mut self,
        sender: &Identity,
        author: &Identity,
        parent: Position,
        payload: &[u8],
    ) -> (Vec<Cell>, Position) {
        let payload_hash = compute_payload_hash(&[0; 16], payload);
        let header = RecordHeader::sign(author, parent, payload.len() as u32, &payload_hash);
        let content = [
            &encode_original(header, PayloadCopy::Attached([0; 16]), Secret([0; 32])),
            payload,
        ]
        .concat();
        let secret = sender.derive_shared_secret(self.get_card()).unwrap();
        let cells = self.seal_message(&secret, MessageKind::Records, content);
        (cells, header.compute_id(&payload_hash).position)
    }

    pub fn seal_message(
        &mut self,
        secret: &Secret,
        kind: MessageKind,
        content: Vec<u8>,
    ) -> Vec<Cell> {
        let sealer = CellSealer::new(CellKey::new(secret, self.device.get_device_id()));
        let parcel = Parcel::new(kind, Secret(self.rng.random()), vec![content.into()]);
        (0..parcel.keys.cell_count)
            .map(|index| parcel.seal_cell(index, &MailboxId([0; 16]), &sealer, &mut self.rng))
            .collect()
    }
}

/// Signs a removal that keeps `kept_entries` and no record, until `edit` changes it.
pub fn sign_removal(
    author: &Identity,
    target: &Identity,
    kept_entries: &[Entry],
    edit: impl FnOnce(&mut Cutoff),
) -> Entry {
    let mut cutoff = Cutoff {
        roster_length: 0,
        target: target.device_id,
        heads: Vec::new(),
        contiguous_seq: 0,
        awaited_seq: 0,
        entry_ids: kept_entries.iter().map(Entry::compute_id).collect(),
    };
    edit(&mut cutoff);
    Entry::sign(author, Change::Remove(cutoff))
}

pub fn derive_pinned_key() -> SigningKey {
    SigningKey::from_seed(&[7; 32])
}

fn build_runtime_config() -> RuntimeConfig {
    RuntimeConfig::new(derive_pinned_key().get_verifying_key(), [9; 32])
}

fn derive_relay_key() -> RelayPrivateKey {
    RelayPrivateKey::from_seed(1, &[8; 32])
}
