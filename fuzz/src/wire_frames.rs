//! The decoders of every frame and payload.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_relay::map::ClusterMap;
use sorrel_relay::message::PeerMessage;
use sorrel_wire::codec;
use sorrel_wire::discovery::{GatewayQuery, NodeListAnswer};
use sorrel_wire::frame::{
    DeviceFrame, GatewayFrame, GatewayLinkFrame, NodeLinkFrame, decode_frames,
};
use sorrel_wire::mailbox::{Ack, Push, SubscribeRequest, WriteRequest, WriteResponse};
use sorrel_wire::shared::SharedWriteRequest;

use crate::relay::build_map;

/// Decodes `input` as each type. What decodes must survive a round trip.
pub fn run_input(input: &[u8]) {
    check_round_trip::<DeviceFrame>(input);
    check_round_trip::<GatewayFrame>(input);
    check_round_trip::<GatewayLinkFrame>(input);
    check_round_trip::<NodeLinkFrame>(input);
    check_round_trip::<WriteRequest>(input);
    check_round_trip::<SharedWriteRequest>(input);
    check_round_trip::<WriteResponse>(input);
    check_round_trip::<SubscribeRequest>(input);
    check_round_trip::<Push>(input);
    check_round_trip::<Ack>(input);
    check_round_trip::<GatewayQuery>(input);
    check_round_trip::<NodeListAnswer>(input);
    check_round_trip::<PeerMessage>(input);
    check_round_trip::<ClusterMap>(input);
}

/// Returns runs of small bytes, which are valid variants and lengths, and an encoded map.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let runs = (0..8).map(|byte| vec![byte; 1200]);
    runs.chain([codec::encode(&build_map(3, 3))]).collect()
}

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: &[u8]) {
    for value in decode_frames::<T>(input).map_while(Result::ok).take(4) {
        assert_eq!(codec::decode(&codec::encode(&value)).as_ref(), Ok(&value));
    }
}
