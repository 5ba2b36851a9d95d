//! Peer messages that decode but make no sense.

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sorrel_relay::Input;
use sorrel_relay::map::MapChange;
use sorrel_relay::message::Operation;
use sorrel_wire::codec;
use sorrel_wire::frame::NodeId;

use crate::cluster::*;
use crate::records::*;

/// Leaves messages of every kind in flight, so that mutated answers match open requests.
fn start_busy_cluster() -> Cluster {
    let mut cluster = Cluster::start(&build_config(3, 3, 2), |_| {});
    cluster.recorded = Some(Vec::new());
    cluster.store_in_mailboxes(0, 0..100);
    cluster.store_cells(0, MAILBOX, 0..100);
    let store = cluster.kill_node(2);
    assert!(is_confirmed(&cluster.update(0, 100..110, 0..5)));
    cluster.store_in_mailboxes(0, 100..110);
    cluster.write(0, SLOT, build_claim(1)).unwrap();
    cluster
        .write(0, build_mailbox_id(0), Operation::Seal)
        .unwrap();
    cluster.start_node(2, store);
    cluster.commit_change(&MapChange::AddNode(build_member(3, "")));
    let tag = cluster.subscribe(1, MAILBOX, 10);
    cluster.send_ack(1, tag, build_ids(5..8), 0);
    cluster
}

#[test]
fn mutated_peer_messages_cause_no_panic_or_fatal_error() {
    let mut decoded_count = 0;
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = start_busy_cluster();
        for _ in 0..300 {
            cluster.run_for(SECOND / 500);
            let recorded = cluster.recorded.as_ref().unwrap();
            let recent = &recorded[recorded.len() - 20..];
            let samples = [recorded.as_slice(), recent].map(|list| list.choose(&mut rng).cloned());
            for (source, target, mut bytes) in samples.into_iter().flatten() {
                let index = rng.random_range(..bytes.len().min(64));
                bytes[index] ^= 1 << rng.random_range(0..8);
                if let Ok(message) = codec::decode(&bytes) {
                    decoded_count += 1;
                    let (now, input) = (cluster.now, Input::Peer(NodeId(source), message));
                    cluster.get_node(target).handle_input(now, input).unwrap();
                }
            }
        }
    }
    assert!(decoded_count > 5000, "decoded_count={decoded_count}");
}
