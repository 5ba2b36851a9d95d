//! The requests that a gateway session admits.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use serde::Serialize;
use sorrel_relay::message::Operation;
use sorrel_relay::{ChannelCache, GatewayRequest, GatewaySession, SessionOutput};
use sorrel_wire::channel::{Channel, Context, Sealed};
use sorrel_wire::frame::{
    DownstreamBody, DownstreamFrame, Failure, GatewayLinkFrame, NodeLinkFrame, Tag, UpstreamBody,
    UpstreamFrame,
};
use sorrel_wire::mailbox::{
    Ack, MAX_READER_TOKENS, SubscribeRequest, WriteOperation, WriteRequest,
};
use sorrel_wire::relay_key::RelayPrivateKey;
use sorrel_wire::signature::SigningKey;
use sorrel_wire::{ReadAuthorization, ReadProof, WriteSecret};

use crate::cluster::*;
use crate::records::*;

struct Link {
    session: GatewaySession,
    channel: Channel,
    rng: ChaCha8Rng,
}

impl Link {
    fn new() -> Self {
        let (key, mut rng) = (
            RelayPrivateKey::from_seed(1, &[1; 32]),
            ChaCha8Rng::seed_from_u64(0),
        );
        Self {
            channel: Channel::initiate(&key.get_public_key(), &mut rng).unwrap(),
            session: GatewaySession::new(Arc::new(ChannelCache::new([key], 64)), [0; 32]),
            rng,
        }
    }

    fn seal_payload(&mut self, context: Context, payload: &impl Serialize) -> Sealed {
        self.channel.seal(context, payload, &mut self.rng)
    }

    /// Returns the request for the node, or `None` if the session answers `Malformed`.
    fn send_body(&mut self, body: UpstreamBody) -> Option<GatewayRequest> {
        let (tag, mut output) = (Tag(1), SessionOutput::default());
        let frame = GatewayLinkFrame::Forward(UpstreamFrame { tag, body });
        self.session.handle_frame(frame, &mut output);
        if output.frames.is_empty() {
            return Some(output.requests.remove(0));
        }
        let body = DownstreamBody::Failure(Failure::Malformed);
        assert_eq!(
            output.frames,
            [NodeLinkFrame::Forward(DownstreamFrame { tag, body })]
        );
        None
    }
}

fn open_write(operation: WriteOperation, is_reserved: bool) -> Option<GatewayRequest> {
    let (mut link, write_key) = (Link::new(), WRITE_KEY);
    let sealed = link.seal_payload(
        Context::Write,
        &WriteRequest {
            write_key,
            operation,
        },
    );
    link.send_body(match is_reserved {
        true => UpstreamBody::ReservedWrite(link.channel.get_header(), sealed),
        false => UpstreamBody::Write(link.channel.get_header(), sealed),
    })
}

/// Returns a subscription to the mailbox of reader key 1, signed by the key `signer_byte`.
fn build_subscribe_request(signer_byte: u8) -> SubscribeRequest {
    let write_secret = WriteSecret([2; 32]);
    let proof = ReadProof {
        reader_key: SigningKey::from_seed(&[1; 32]).get_verifying_key(),
        signature: SigningKey::from_seed(&[signer_byte; 32])
            .sign(&write_secret.derive_proof_digest()),
        write_secret,
    };
    SubscribeRequest {
        authorization: ReadAuthorization::Proof(proof),
        credit_cells: 1,
        should_seal: false,
    }
}

#[test]
fn seal_and_claim_need_a_reserved_write() {
    for operation in [
        WriteOperation::Seal,
        WriteOperation::ClaimSlot(build_value(1)),
    ] {
        assert_eq!(open_write(operation.clone(), false), None);
        assert!(open_write(operation, true).is_some());
    }
}

#[test]
fn only_a_reserved_write_uses_the_reserve() {
    for is_reserved in [false, true] {
        let (append, release) = (build_cells(0..1), Vec::new());
        let request = open_write(WriteOperation::Update { append, release }, is_reserved);
        assert!(matches!(request, Some(GatewayRequest::Write(_, write))
            if matches!(write.operation, Operation::ReservedUpdate { .. }) == is_reserved));
    }
}

#[test]
fn slot_and_mailbox_of_one_key_are_distinct() {
    let [slot_id, mailbox_id] = [WriteOperation::ReadSlot, WriteOperation::Seal].map(|operation| {
        match open_write(operation, true) {
            Some(GatewayRequest::Write(_, write)) => write.mailbox_id,
            request => panic!("expected a write, received {request:?}"),
        }
    });
    assert_ne!(slot_id, mailbox_id);
}

#[test]
fn subscription_needs_the_signature_of_the_reader_key() {
    for (signer_byte, is_expected) in [(1, true), (2, false)] {
        let mut link = Link::new();
        let sealed = link.seal_payload(Context::Subscribe, &build_subscribe_request(signer_byte));
        let request = link.send_body(UpstreamBody::Subscribe(link.channel.get_header(), sealed));
        assert_eq!(request.is_some(), is_expected);
    }
}

#[test]
fn ack_needs_a_token_for_its_cells_and_a_bounded_list_of_replaced_ones() {
    let max_count = MAX_READER_TOKENS as u8;
    for (cell_count, replaced_count, is_expected) in [
        (0, None, true),
        (1, None, false),
        (1, Some(max_count), true),
        (1, Some(max_count + 1), false),
    ] {
        let mut link = Link::new();
        let sealed = link.seal_payload(Context::Subscribe, &build_subscribe_request(1));
        let request_nonce = sealed.nonce;
        link.send_body(UpstreamBody::Subscribe(link.channel.get_header(), sealed));
        let ack = Ack {
            cell_ids: build_ids(0..cell_count),
            credit_cells: 1,
            token_update: replaced_count.map(|count| build_token_update(u8::MAX, 0..count)),
        };
        let sealed = link.seal_payload(Context::Ack { request_nonce }, &ack);
        assert_eq!(
            link.send_body(UpstreamBody::Ack(sealed)).is_some(),
            is_expected
        );
    }
}
