//! What a dishonest device or gateway can say to a live node: frames and sealed payloads.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use serde::ser::SerializeTuple;
use serde::{Serialize, Serializer};
use sorrel_wire::budget::BudgetClass;
use sorrel_wire::channel::{Channel, Context};
use sorrel_wire::frame::{GatewayLinkFrame, NodeLinkFrame, Tag, UpstreamBody, UpstreamFrame};
use sorrel_wire::mailbox::{Ack, SubscribeRequest, TokenUpdate, WriteOperation, WriteRequest};
use sorrel_wire::shared::{
    MaskKey, SHARED_BODY_BYTES, SHARED_ENTRY_BYTES, SharedBodies, SharedWriteRequest,
    compute_body_digest,
};
use sorrel_wire::slot::SLOT_BYTES;
use sorrel_wire::{CELL_BYTES, Cell, ReadAuthorization, ReadKey, ReaderToken, ReleaseKey, codec};

use crate::edits::{edit_bytes, edit_value, load_edits};
use crate::relay::{Relay, build_map, derive_relay_key};

pub use crate::edits::list_edit_seeds as list_seeds;

const ROUND_COUNT: u8 = 8;

/// Encodes as its bytes, without a length, so that a channel seals any plaintext.
struct Plaintext(Vec<u8>);

/// Runs subscriptions, writes of every kind and acks that are edited by `input`, before and after they
/// are sealed. The node must still answer afterwards.
pub fn run_input(input: &[u8]) {
    load_edits(input);
    let mut relay = Relay::start(build_map(1, 1));
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let channel = Channel::initiate(&derive_relay_key().get_public_key(), rng);
    let channel = channel.expect("the relay key is valid");
    let read_key = ReadKey([1; 32]);
    let write_key = read_key.derive_write_key();
    let derive_id = |index| ReleaseKey([index; 16]).derive_cell_id(&write_key.derive_mailbox_id());
    let mut seal = |context, mut plaintext| {
        edit_bytes(&mut plaintext);
        channel.seal(context, &Plaintext(plaintext), rng)
    };
    let mut send_body = |tag: u8, body| {
        let tag = Tag(tag.into());
        let mut frame = GatewayLinkFrame::Forward(UpstreamFrame { tag, body });
        if edit_value(&mut frame) {
            relay.handle_frame(frame);
        }
    };
    for round in 0..ROUND_COUNT {
        let request = SubscribeRequest {
            authorization: ReadAuthorization::Key(read_key.clone()),
            credit_cells: round.into(),
            should_seal: round + 1 == ROUND_COUNT,
        };
        let sealed = seal(Context::Subscribe, codec::encode(&request));
        let request_nonce = sealed.nonce;
        send_body(round, UpstreamBody::Subscribe(channel.get_header(), sealed));
        let build_cell = |index| Cell {
            id: derive_id(index),
            body: Bytes::from(vec![index; CELL_BYTES])
                .try_into()
                .expect("the length fits"),
        };
        let update = WriteOperation::Update {
            append: vec![build_cell(2 * round), build_cell(2 * round + 1)],
            release: vec![ReleaseKey([round / 2; 16])],
        };
        let cell_ids = vec![derive_id(round), derive_id(2 * round)];
        let probe = WriteOperation::Probe {
            cell_ids: cell_ids.clone(),
        };
        let inspection = WriteOperation::Inspect {
            cell_ids: cell_ids.clone(),
        };
        let token_update = TokenUpdate {
            token: ReaderToken([round; 16]),
            replaced: [ReaderToken([round / 2; 16])].into(),
        };
        let record_operation = match round {
            1 => WriteOperation::ClaimSlot(
                Bytes::from(vec![0; SLOT_BYTES])
                    .try_into()
                    .expect("the length fits"),
            ),
            0 | 2 => WriteOperation::ReadSlot,
            4 => WriteOperation::MarkedAppend {
                append: vec![build_cell(round)],
                marker: token_update.clone(),
            },
            5 | 7 => WriteOperation::ReadMarkers {
                should_seal: round == 7,
            },
            6 => WriteOperation::Seal,
            _ => WriteOperation::AddToken(token_update.clone()),
        };
        let body_count = usize::from(round) + 1;
        let shared = SharedBodies {
            bodies: vec![round; body_count * SHARED_BODY_BYTES].into(),
            mask_key: None,
            is_last_use: true,
        };
        let request = SharedWriteRequest {
            request: WriteRequest {
                write_key: write_key.clone(),
                operation: update.clone(),
            },
            node_key: MaskKey([round; 32]),
            body_digest: compute_body_digest(&shared.bodies),
            entries: (0..body_count * SHARED_ENTRY_BYTES)
                .map(|index| index as u8)
                .collect(),
        };
        let sealed = seal(Context::SharedWrite, codec::encode(&request));
        send_body(
            ROUND_COUNT,
            UpstreamBody::SharedWrite(channel.get_header(), sealed, shared.into()),
        );
        for operation in [update, probe, inspection, record_operation] {
            let class = match round {
                3 => BudgetClass::Reserved,
                _ => operation.select_class(),
            };
            let write_key = write_key.clone();
            let sealed = seal(
                Context::Write,
                codec::encode(&WriteRequest {
                    write_key,
                    operation,
                }),
            );
            send_body(
                ROUND_COUNT,
                UpstreamBody::from_write(class, channel.get_header(), sealed),
            );
        }
        let ack = Ack {
            cell_ids,
            credit_cells: 1,
            token_update: Some(token_update),
        };
        let sealed = seal(Context::Ack { request_nonce }, codec::encode(&ack));
        send_body(round, UpstreamBody::Ack(sealed));
        send_body(round / 2, UpstreamBody::Unsubscribe);
    }
    assert!(matches!(
        relay.handle_frame(GatewayLinkFrame::Ping)[..],
        [NodeLinkFrame::Pong] | [NodeLinkFrame::Stamp(_), NodeLinkFrame::Pong]
    ));
}

impl Serialize for Plaintext {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        (self.0.iter()).try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}
