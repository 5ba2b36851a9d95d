//! The stored fixtures of peer messages and of the initial cluster map.

mod sample_map;

use sorrel_fixtures::Fixtures;
use sorrel_wire::{LINK_PROTOCOL_VERSION, MailboxId};

use self::sample_map::build_initial_map;
pub use self::sample_map::{build_fixed_map, build_sample_map};
use crate::map::{ClusterMap, MapChange};
use crate::message::PeerMessage;
use crate::{ClusterConfig, MemberConfig, ShardKey};

#[test]
fn decodes_stored_peer_messages() {
    Fixtures::new("wire", LINK_PROTOCOL_VERSION.into())
        .assert_samples::<PeerMessage>("peer-message.txt");
}

/// A wiped or added node computes version 1 of the map, and receives only the entries that have
/// changed since. So every release must compute the same one.
#[test]
fn computes_stored_initial_maps() {
    let mut text = String::new();
    for (node_count, shard_count, replica_count) in [(3, 8, 3), (7, 16, 5), (100, 64, 3)] {
        let map = build_initial_map(node_count, shard_count, replica_count);
        let pods = Vec::from_iter(map.list_nodes().map(|(_, node)| node.pod.unwrap().0));
        let replicas = Vec::from_iter(
            (map.list_shards())
                .map(|(_, entry)| Vec::from_iter(entry.replicas.iter().map(|id| id.0))),
        );
        text += &format!("pods={pods:?}\nreplicas={replicas:?}\n");
    }
    Fixtures::new("node-metadata", 1).assert_text("initial-maps.txt", &text);
}

/// Every mailbox that was written since version 2 of the protocol is stored under this ID.
#[test]
fn derives_stored_mailbox_id() {
    let stored_id = ShardKey::from_cluster_secret(&[1; 32]).derive_stored_id(&MailboxId([2; 16]));
    Fixtures::new("store", 2).assert_vectors("stored-id.txt", &[("stored ID", &stored_id.0)]);
}
