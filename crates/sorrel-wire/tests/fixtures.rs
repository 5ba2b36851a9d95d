//! The stored fixtures of frames, sealed payloads and key derivations.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_fixtures::Fixtures;
use sorrel_wire::channel::{Channel, ChannelHeader, Context, Sealed};
use sorrel_wire::discovery::{GatewayQuery, NodeListAnswer, NodeListQuery};
use sorrel_wire::frame::{DeviceFrame, GatewayFrame, GatewayLinkFrame, NodeId, NodeLinkFrame};
use sorrel_wire::mailbox::{Ack, Push, SubscribeRequest, WriteRequest, WriteResponse};
use sorrel_wire::notifier::{
    NotifierChannel, NotifierOperation, NotifierOutcome, NotifierRequest, SignedNotifierKey,
    TicketId,
};
use sorrel_wire::relay_key::RelayPrivateKey;
use sorrel_wire::shared::SharedWriteRequest;
use sorrel_wire::signature::SigningKey;
use sorrel_wire::{
    CellId, LINK_PROTOCOL_VERSION, PROTOCOL_VERSION, ReadKey, ReleaseKey, WriteSecret, codec,
};

fn open_fixtures() -> Fixtures {
    Fixtures::new("wire", PROTOCOL_VERSION.into())
}

#[test]
fn decodes_stored_frames() {
    let fixtures = open_fixtures();
    fixtures.assert_samples::<DeviceFrame>("device-frame.txt");
    fixtures.assert_samples::<GatewayFrame>("gateway-frame.txt");
    let fixtures = Fixtures::new("wire", LINK_PROTOCOL_VERSION.into());
    fixtures.assert_samples::<GatewayLinkFrame>("gateway-link-frame.txt");
    fixtures.assert_samples::<NodeLinkFrame>("node-link-frame.txt");
    fixtures.assert_samples::<GatewayQuery>("gateway-query.txt");
    fixtures.assert_samples::<NodeListAnswer>("node-list-answer.txt");
}

#[test]
fn decodes_stored_channel_payloads() {
    let fixtures = open_fixtures();
    fixtures.assert_samples::<WriteRequest>("channel-write-request.txt");
    fixtures.assert_samples::<SharedWriteRequest>("channel-shared-write-request.txt");
    fixtures.assert_samples::<WriteResponse>("channel-write-response.txt");
    fixtures.assert_samples::<SubscribeRequest>("channel-subscribe-request.txt");
    fixtures.assert_samples::<Push>("channel-push.txt");
    fixtures.assert_samples::<Ack>("channel-ack.txt");
}

#[test]
fn opens_stored_notifier_request() {
    let fixtures = open_fixtures();
    fixtures.assert_samples::<NotifierOperation>("notifier-operation.txt");
    fixtures.assert_samples::<NotifierOutcome>("notifier-outcome.txt");
    let private_key = RelayPrivateKey::from_seed(1, &[3; 32]);
    let signing_key = SigningKey::from_seed(&[4; 32]);
    let (public_key, expected) = (
        private_key.get_public_key(),
        NotifierOperation::Revoke(TicketId([5; 16])),
    );
    let bytes = fixtures.read_file("notifier-sealed.bin", || {
        let rng = &mut StdRng::seed_from_u64(1);
        let (_, request) = NotifierChannel::seal_request(&public_key, &expected, rng).unwrap();
        codec::encode(&(SignedNotifierKey::new(public_key, &signing_key), request))
    });

    let (signed_key, request): (SignedNotifierKey, _) = codec::decode(&bytes).unwrap();
    let pinned_key = signing_key.get_verifying_key();
    assert_eq!(signed_key.verify(&pinned_key), Some(public_key));
    let NotifierRequest::Sealed(header, sealed) = request else {
        panic!("the fixture is sealed");
    };
    let (_, operation) = NotifierChannel::open_request(&private_key, header, sealed).unwrap();
    assert_eq!(operation, expected);
}

#[test]
fn opens_stored_ciphertext_of_each_context() {
    let (request_nonce, previous_nonce) = ([1; 12], [2; 12]);
    // The match is exhaustive, so a new context must be added to the sequence.
    let contexts = std::iter::successors(Some(Context::Write), |context| match context {
        Context::Write => Some(Context::Response { request_nonce }),
        Context::Response { .. } => Some(Context::Subscribe),
        Context::Subscribe => Some(Context::Push { previous_nonce }),
        Context::Push { .. } => Some(Context::Ack { request_nonce }),
        Context::Ack { .. } => Some(Context::SharedWrite),
        Context::SharedWrite => None,
    });
    let contexts: Vec<_> = contexts.collect();
    let relay_key = RelayPrivateKey::from_seed(7, &[3; 32]);
    let payload = Bytes::from_static(b"payload");
    let bytes = open_fixtures().read_file("channel-sealed.bin", || {
        let rng = &mut StdRng::seed_from_u64(1);
        let channel = Channel::initiate(&relay_key.get_public_key(), rng).unwrap();
        let sealed = (contexts.iter()).map(|context| channel.seal(*context, &payload, rng));
        codec::encode(&(channel.get_header(), Vec::from_iter(sealed)))
    });

    let (header, sealed): (ChannelHeader, Vec<Sealed>) = codec::decode(&bytes).unwrap();
    assert_eq!((header.key_epoch, sealed.len()), (7, contexts.len()));
    let channel = Channel::accept(header, &relay_key).unwrap();
    for (context, sealed) in contexts.into_iter().zip(sealed) {
        assert_eq!(channel.open(context, sealed), Ok(payload.clone()));
    }
}

#[test]
fn derives_stored_keys_and_identifiers() {
    let write_key = ReadKey([1; 32]).derive_write_key();
    let mailbox_id = write_key.derive_mailbox_id();
    let cell_id = ReleaseKey([2; 16]).derive_cell_id(&mailbox_id);
    let relay_key = RelayPrivateKey::from_seed(7, &[3; 32]).get_public_key();
    let signed_key = relay_key.sign(&SigningKey::from_seed(&[4; 32]));
    let query = NodeListQuery::from_nodes(5, &[(NodeId(6), "node:7".into())]);
    // Stored mailboxes and cells depend on these, so every protocol version has those of the first.
    Fixtures::new("wire", 1).assert_vectors(
        "derivations.txt",
        &[
            ("write key", &write_key.0),
            ("mailbox ID", &mailbox_id.0),
            ("cell ID", &cell_id.0),
            ("signed relay key", &signed_key.to_stored_bytes()),
            ("node list query", &codec::encode(&query)),
        ],
    );
}

#[test]
fn derives_stored_keys_of_proofs_slots_and_priorities() {
    let write_secret = WriteSecret([1; 32]);
    let reader_key = SigningKey::from_seed(&[2; 32]).get_verifying_key();
    let write_key = write_secret.derive_write_key(&reader_key);
    let priorities = (0..32).map(|byte| u8::from(write_key.has_priority(&CellId([byte; 16]))));
    // Stored mailboxes, slots and cells depend on these too.
    Fixtures::new("wire", 2).assert_vectors(
        "derivations.txt",
        &[
            ("derived write key", &write_key.0),
            ("proof digest", &write_secret.derive_proof_digest()),
            ("slot ID", &write_key.derive_slot_id().0),
            ("priorities", &Vec::from_iter(priorities)),
        ],
    );
}
