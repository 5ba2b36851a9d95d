//! Sealed channels and frame decoding through the public API.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;
use rand::rngs::StdRng;
use sorrel_wire::channel::{Channel, ChannelError, Context, PushChain};
use sorrel_wire::frame::{
    DeviceFrame, GatewayFrame, MAX_MESSAGE_BYTES, MessageQueue, Tag, UpstreamBody, UpstreamFrame,
    decode_frames,
};
use sorrel_wire::mailbox::{MAX_BATCH_CELLS, MAX_BATCH_IDS, Push, WriteOperation, WriteRequest};
use sorrel_wire::relay_key::RelayPrivateKey;
use sorrel_wire::signature::SigningKey;
use sorrel_wire::{CELL_BYTES, Cell, CellBody, CellId, ReadKey, ReleaseKey, codec};

fn create_channel_pair(rng: &mut StdRng) -> (Channel, Channel) {
    let relay_key = RelayPrivateKey::from_seed(1, &[1; 32]);
    let device_end = Channel::initiate(&relay_key.get_public_key(), rng).unwrap();
    let node_end = Channel::accept(device_end.get_header(), &relay_key).unwrap();
    (device_end, node_end)
}

fn create_largest_request() -> WriteRequest {
    let cell = Cell {
        id: CellId([2; 16]),
        body: Bytes::from(vec![3; CELL_BYTES]).try_into().unwrap(),
    };
    WriteRequest {
        write_key: ReadKey([4; 32]).derive_write_key(),
        operation: WriteOperation::Update {
            append: vec![cell; MAX_BATCH_CELLS],
            release: vec![ReleaseKey([5; 16]); MAX_BATCH_IDS],
        },
    }
}

#[test]
fn opens_payload_only_in_its_channel_and_context() {
    let mut rng = StdRng::seed_from_u64(1);
    let (device_end, node_end) = create_channel_pair(&mut rng);
    let (_, other_end) = create_channel_pair(&mut rng);
    let request = create_largest_request();
    let sealed = device_end.seal(Context::Write, &request, &mut rng);

    assert_eq!(node_end.open(Context::Write, sealed.clone()), Ok(request));
    for (channel, context) in [
        (&node_end, Context::Subscribe),
        (&other_end, Context::Write),
    ] {
        let result = channel.open::<WriteRequest>(context, sealed.clone());
        assert!(matches!(result, Err(ChannelError::Authentication(_))));
    }
}

#[test]
fn opens_response_and_ack_only_for_their_request() {
    let mut rng = StdRng::seed_from_u64(1);
    let (device_end, node_end) = create_channel_pair(&mut rng);
    let contexts = [[1; 12], [2; 12]].map(|request_nonce| {
        [
            Context::Response { request_nonce },
            Context::Ack { request_nonce },
        ]
    });
    for &context in contexts.as_flattened() {
        let sealed = node_end.seal(context, &7_u8, &mut rng);
        for &other in contexts.as_flattened() {
            let result = device_end.open::<u8>(other, sealed.clone());
            assert_eq!(result.is_ok(), other == context);
        }
    }
}

#[test]
fn opens_pushes_only_once_and_in_order() {
    let mut rng = StdRng::seed_from_u64(1);
    let (device_end, node_end) = create_channel_pair(&mut rng);
    let [mut device_chain, mut node_chain] = [PushChain::new([1; 12]); 2];
    let push = Push {
        cells: Vec::new(),
        is_caught_up: false,
        ..Push::default()
    };
    let pushes =
        [(); 3].map(|()| node_chain.seal_push(|context| node_end.seal(context, &push, &mut rng)));
    let opened_indexes = [1, 2, 0, 0, 2, 1, 0, 2].into_iter().filter(|&index| {
        device_chain
            .open_push(&device_end, pushes[index].clone())
            .is_ok()
    });
    assert_eq!(opened_indexes.collect::<Vec<_>>(), [0, 1, 2]);
}

#[test]
fn rejects_relay_key_from_another_signer() {
    let [pinned, other] = [[1; 32], [2; 32]].map(|seed| SigningKey::from_seed(&seed));
    let key = RelayPrivateKey::from_seed(1, &[3; 32]).get_public_key();
    let pinned_key = pinned.get_verifying_key();

    assert_eq!(key.sign(&pinned).verify(&pinned_key), Some(key));
    assert_eq!(key.sign(&other).verify(&pinned_key), None);
}

#[test]
fn splits_largest_frames_into_valid_messages() {
    let mut rng = StdRng::seed_from_u64(1);
    let (channel, _) = create_channel_pair(&mut rng);
    let sealed = channel.seal(Context::Write, &create_largest_request(), &mut rng);
    let large = DeviceFrame::Forward(UpstreamFrame {
        tag: Tag(u64::MAX),
        body: UpstreamBody::Write(channel.get_header(), sealed),
    });
    let expected_frames = [large.clone(), DeviceFrame::Ping, large];
    let mut queue = MessageQueue::default();
    for frame in &expected_frames {
        queue.push_frame(frame);
    }

    let mut frames: Vec<DeviceFrame> = Vec::new();
    while let Some(message) = queue.pop_message() {
        assert!(message.len() <= MAX_MESSAGE_BYTES);
        frames.extend(decode_frames::<DeviceFrame>(&message).map(Result::unwrap));
    }
    assert_eq!(frames, expected_frames);
}

#[test]
fn rejects_cell_body_of_another_length() {
    let encoded = codec::encode(&Bytes::from(vec![0; CELL_BYTES - 1]));
    assert!(codec::decode::<CellBody>(&encoded).is_err());
}

#[test]
fn shares_only_the_input_that_is_being_decoded() {
    let body = CellBody::try_from(Bytes::from(vec![1; CELL_BYTES])).unwrap();
    let [input, other_input] = [(); 2].map(|()| Bytes::from(codec::encode(&body)));
    let is_slice_of = |input: &Bytes, bytes: &[u8]| {
        let decoded: CellBody = codec::decode(bytes).unwrap();
        assert_eq!(decoded, body);
        input.as_ptr_range().contains(&decoded.as_ref().as_ptr())
    };

    codec::share_input(&input, |bytes| {
        assert!(is_slice_of(&input, bytes));
        assert!(!is_slice_of(&other_input, &other_input));
    });
    assert!(!is_slice_of(&input, &input));
    assert!(input.is_unique());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn stops_decoding_at_first_error(message: Vec<u8>) {
        let results: Vec<_> = decode_frames::<GatewayFrame>(&message).collect();
        prop_assert!(results.iter().rev().skip(1).all(Result::is_ok));
    }
}

#[test]
fn rejects_low_order_encapsulated_key() {
    let header = sorrel_wire::channel::ChannelHeader {
        key_epoch: 1,
        encapsulated_key: [0; 32],
    };
    let result = Channel::accept(header, &RelayPrivateKey::from_seed(1, &[7; 32]));
    assert_eq!(
        result.err(),
        Some(sorrel_wire::channel::ChannelError::InvalidKey)
    );
}
