//! Seeded edits to the requests on a control link and to the state file. What still decodes must
//! be safe to use. No Raft instance runs, because it would dial the edited addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::testing::log_id;
use openraft::type_config::alias::EntryOf;
use openraft::{EntryPayload, Vote};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_store::ShardId;
use sorrel_wire::codec;

use super::state_machine::{SnapshotData, apply_command};
use super::store::{CHECKSUM_BYTES, StoredSnapshot, compute_checksum};
use super::tests::create_store;
use super::*;
use crate::planner::{Survey, schedule_changes};
use crate::protocol::{Recovery, Request};
use sorrel_relay::map::{NodeState, Topology};
use sorrel_relay::{ClusterConfig, ControlConfig, MemberConfig};

const MUTATION_COUNT: usize = 20_000;

#[test]
fn edited_requests_are_rejected_or_safe_to_apply() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut decoded_count = 0;
    for bytes in list_requests().iter().map(codec::encode) {
        for _ in 0..MUTATION_COUNT {
            let Ok(request) = codec::decode(&mutate_bytes(&bytes, &mut rng)) else {
                continue;
            };
            decoded_count += 1;
            let map = Some(build_map());
            match request {
                Request::Propose(changes) => apply_commands(map, [Command::Change(changes)]),
                Request::Raft { request, .. } => match *request {
                    RaftRequest::Append(request) => {
                        apply_commands(None, list_commands(request.entries))
                    }
                    RaftRequest::Snapshot(_, snapshot) => {
                        apply_commands(snapshot.map, [Command::Change(list_changes())])
                    }
                    RaftRequest::Vote(_) | RaftRequest::PreVote(_) => {}
                },
                _ => {}
            }
        }
    }
    assert!(
        decoded_count > MUTATION_COUNT,
        "decoded_count={decoded_count}"
    );
}

/// The edits get a new checksum, or they would only test that.
#[tokio::test]
async fn edited_state_file_is_rejected_or_safe_to_load() {
    let (directory, mut store) = create_store();
    store.save_vote(&Vote::new(1, 1.into())).await.unwrap();
    store.save_snapshot(build_snapshot()).await.unwrap();
    store
        .append(list_entries(), IOFlushed::noop())
        .await
        .unwrap();
    let path = directory.path().join("state");
    let bytes = fs::read(&path).unwrap();

    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut loaded_count = 0;
    for _ in 0..MUTATION_COUNT / 10 {
        let mut edited = mutate_bytes(&bytes[..bytes.len() - CHECKSUM_BYTES], &mut rng);
        edited.extend(compute_checksum(&edited));
        fs::write(&path, edited).unwrap();
        let mut store = match GroupStore::open(&super::StateFile::locate(&path).unwrap()) {
            Err(StateFileError::Incompatible(_)) => continue,
            result => result.unwrap().expect("the checksum is right"),
        };
        loaded_count += 1;
        store.find_view();
        store.get_log_state().await.unwrap();
        let entries = openraft::RaftLogReader::try_get_log_entries(&mut store, ..).await;
        let map = store.find_snapshot().and_then(|snapshot| snapshot.map);
        apply_commands(map, list_commands(entries.unwrap()));
    }
    assert!(loaded_count > 100, "loaded_count={loaded_count}");
}

/// Runs what a voter and a leader run on each committed map.
fn apply_commands(mut state: SnapshotData, commands: impl IntoIterator<Item = Command>) {
    for command in commands {
        apply_command(&mut state, command);
        if let Some(map) = &state {
            Topology::new(map);
            schedule_changes(map, &Survey::default(), &ControlConfig::default());
            for shard in map.get_layout().list_shards() {
                assert!(
                    map.get_shard(shard)
                        .list_holders()
                        .all(|id| map.find_node(id).is_some())
                );
            }
        }
    }
}

/// Replaces, inserts or deletes up to three bytes. Small values keep lengths and variants valid.
fn mutate_bytes(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + usize::from(rng.random_ratio(3, 4)));
        let byte = rng.random::<u8>() >> rng.random_range(0..8);
        bytes.splice(start..end, rng.random_ratio(3, 4).then_some(byte));
    }
    bytes
}

fn list_requests() -> Vec<Request> {
    let (_directory, store) = create_store();
    let admission = store.get_admission();
    let vote = Vote::new_committed(1, 1.into());
    let raft_requests = [
        RaftRequest::Append(AppendEntriesRequest {
            vote,
            prev_log_id: None,
            entries: list_entries(),
            leader_commit: None,
        }),
        RaftRequest::Vote(VoteRequest::new(vote, None)),
        RaftRequest::Snapshot(vote, build_snapshot()),
    ];
    let raft_requests = raft_requests.map(|request| Request::Raft {
        target: admission.member_id,
        write_counts: store.get_write_counts(),
        request: Box::new(request),
    });
    let requests = [
        Request::Propose(list_changes()),
        Request::Invite(admission),
        Request::Recover(Recovery {
            lost_ids: BTreeSet::from([NodeId(1)]),
            members: vec![build_member(0)],
            has_served: true,
        }),
    ];
    requests.into_iter().chain(raft_requests).collect()
}

fn list_entries() -> Vec<EntryOf<Types>> {
    let voters = BTreeMap::from([(MemberId::from(1), BasicNode::new("a:1"))]);
    let payloads = [
        EntryPayload::Membership(voters.into()),
        EntryPayload::Normal(Command::Install(build_map())),
        EntryPayload::Normal(Command::Change(list_changes())),
    ];
    let entries = (1..)
        .zip(payloads)
        .map(|(index, payload)| EntryOf::<Types> {
            log_id: log_id::<Types>(1, 1.into(), index),
            payload,
        });
    entries.collect()
}

fn list_commands(entries: Vec<EntryOf<Types>>) -> impl Iterator<Item = Command> {
    entries.into_iter().filter_map(|entry| match entry.payload {
        EntryPayload::Normal(command) => Some(command),
        _ => None,
    })
}

fn list_changes() -> Vec<MapChange> {
    let (shard, from, to) = (ShardId(1), NodeId(0), NodeId(3));
    vec![
        MapChange::AddNode(build_member(3)),
        MapChange::StartMove { shard, from, to },
        MapChange::FinishCopy { shard, to },
        MapChange::SetNodeState {
            node_id: from,
            state: NodeState::Draining,
        },
    ]
}

fn build_snapshot() -> StoredSnapshot {
    StoredSnapshot {
        map: Some(build_map()),
        ..StoredSnapshot::default()
    }
}

/// It has two shards, so that most edits hit another field.
fn build_map() -> Arc<ClusterMap> {
    let mut config = ClusterConfig::new((0..3).map(build_member).collect());
    config.shard_count = 2.try_into().unwrap();
    Arc::new(ClusterMap::from_config(&config).unwrap())
}

fn build_member(index: u32) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: "a:1".into(),
        zone: String::new(),
    }
}
