use std::fs;
use std::sync::Arc;

use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{RaftLogReader, StorageError, Vote};
use sorrel_wire::frame::NodeId;
use tempfile::TempDir;

use super::state_machine::apply_command;
use super::*;
use crate::connect_core;
use sorrel_relay::map::NodeState;
use sorrel_relay::{ClusterConfig, MemberConfig};

struct Builder;

/// The library's test suite names members by number.
impl From<u64> for MemberId {
    fn from(nonce: u64) -> Self {
        let node_id = NodeId(0);
        Self { node_id, nonce }
    }
}

impl StoreBuilder<Types, GroupStore, StateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, GroupStore, StateMachine), StorageError<Types>> {
        let (directory, store) = create_store();
        let (core, _) = connect_core(&Arc::new(build_map()));
        Ok((directory, store.clone(), StateMachine::new(store, core)))
    }
}

fn build_map() -> ClusterMap {
    let members = (0..3).map(|index| MemberConfig {
        node_id: NodeId(index),
        address: format!("node-{index}:1"),
        zone: String::new(),
    });
    ClusterMap::from_config(&ClusterConfig::new(members.collect())).unwrap()
}

pub(super) fn create_store() -> (TempDir, GroupStore) {
    let directory = tempfile::tempdir().unwrap();
    let admission = Admission {
        group_id: build_map().start_group(1, BTreeSet::new()),
        member_id: MemberId::from(0),
        log_index: 0,
        map_version: MapVersion(2),
    };
    let store = GroupStore::new(
        &super::StateFile::locate(&directory.path().join("state")).unwrap(),
        admission,
    );
    (directory, store)
}

#[tokio::test]
async fn follows_the_storage_contract_of_the_library() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn keeps_a_vote_across_restarts_and_detects_its_rollback() {
    let (directory, mut store) = create_store();
    let path = directory.path().join("state");
    store.save_vote(&Vote::new(1, 1.into())).await.unwrap();
    let old_bytes = fs::read(&path).unwrap();
    let expected_vote = Vote::new(2, 2.into());
    store.save_vote(&expected_vote).await.unwrap();
    let witnessed_counts = store.get_write_counts();

    let mut intact = GroupStore::open(&super::StateFile::locate(&path).unwrap())
        .unwrap()
        .unwrap();
    intact.merge_write_counts(&witnessed_counts);
    assert_eq!(intact.read_vote().await.unwrap(), Some(expected_vote));
    assert!(!intact.is_rolled_back());

    fs::write(&path, old_bytes).unwrap();
    let rolled_back = GroupStore::open(&super::StateFile::locate(&path).unwrap())
        .unwrap()
        .unwrap();
    rolled_back.merge_write_counts(&witnessed_counts);
    assert!(rolled_back.is_rolled_back());
}

#[tokio::test]
async fn deletes_a_file_with_any_byte_flipped_or_cut_off() {
    let (directory, mut store) = create_store();
    let path = directory.path().join("state");
    store.save_vote(&Vote::new(1, 1.into())).await.unwrap();
    let bytes = fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[index] ^= 1;
        for damaged in [&flipped, &bytes[..index]] {
            fs::write(&path, damaged).unwrap();
            assert!(
                GroupStore::open(&super::StateFile::locate(&path).unwrap())
                    .unwrap()
                    .is_none()
            );
            assert!(!path.exists());
        }
    }
}

#[tokio::test]
async fn writes_nothing_after_a_failed_write() {
    let (directory, mut store) = create_store();
    fs::remove_dir(directory.path()).unwrap();
    store.save_vote(&Vote::new(1, 1.into())).await.unwrap_err();
    fs::create_dir(directory.path()).unwrap();
    store.save_vote(&Vote::new(2, 1.into())).await.unwrap_err();
    assert_eq!(store.read_vote().await.unwrap(), None);
}

#[test]
fn restores_a_lost_map_once_and_equally_on_every_member() {
    let set_state = |state: &mut _, node_state| {
        let change = MapChange::SetNodeState {
            node_id: NodeId(0),
            state: node_state,
        };
        assert_eq!(
            apply_command(state, Command::Change(vec![change])),
            [Ok(())]
        );
    };
    let mut behind = None;
    apply_command(&mut behind, Command::Install(Arc::new(build_map())));
    let mut ahead = behind.clone();
    set_state(&mut ahead, NodeState::Draining);
    let seen_map = ahead.clone().unwrap();
    set_state(&mut ahead, NodeState::Active);

    for state in [&mut behind, &mut ahead] {
        apply_command(state, Command::Install(Arc::clone(&seen_map)));
    }
    assert_eq!(behind, ahead);
    assert!(behind.as_ref().unwrap().get_version() > seen_map.get_version());

    // This needs the state of `seen_map`, and a repeated restoration must not undo it.
    set_state(&mut behind, NodeState::Active);
    let expected = behind.clone();
    apply_command(&mut behind, Command::Install(seen_map));
    assert_eq!(behind, expected);
}
