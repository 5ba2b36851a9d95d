//! The stored fixtures of control messages and of `control.state`. They include the types of the Raft
//! library, so they also detect a release of it that encodes them differently.

#[path = "../../../sorrel-relay/src/format_tests/sample_map.rs"]
mod sample_map;

use std::fs;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log_id;
use openraft::type_config::alias::{EntryOf, LogIdOf};
use openraft::{EntryPayload, RaftLogReader, Vote};
use sorrel_fixtures::{FixedValue, Fixtures, assert_refusal};
use sorrel_wire::{LINK_PROTOCOL_VERSION, codec};
use tempfile::TempDir;

use self::sample_map::{build_fixed_map, build_sample_map};
use super::store::{State, StoredSnapshot, compute_checksum};
use super::*;
use crate::STATE_FILE_NAME;
use crate::protocol::{Refusal, Request, Response};
use sorrel_relay::{ClusterConfig, MemberConfig};

const MEMBER_ID: MemberId = MemberId {
    node_id: NodeId(1),
    nonce: 11,
};

const ADMISSION: Admission = Admission {
    group_id: GroupId {
        start_version: MapVersion(2),
        nonce: 9,
    },
    member_id: MEMBER_ID,
    log_index: 1,
    map_version: MapVersion(3),
};

fn build_log_id(index: u64) -> LogIdOf<Types> {
    log_id::<Types>(5, MEMBER_ID, index)
}

fn build_membership() -> Membership {
    BTreeMap::from([(MEMBER_ID, BasicNode::new("node-1:1"))]).into()
}

fn list_fixed_values() -> [FixedValue; 2] {
    let (type_name, bytes) = ("Membership", codec::encode(&build_membership()));
    [build_fixed_map(), FixedValue { type_name, bytes }]
}

fn list_entries() -> Vec<EntryOf<Types>> {
    let change = MapChange::SetVoters([NodeId(2)].into());
    let payloads = [
        EntryPayload::Blank,
        EntryPayload::Membership(build_membership()),
        EntryPayload::Normal(Command::Install(build_sample_map().into())),
        EntryPayload::Normal(Command::Change(vec![change])),
    ];
    let entries = (3..).map(build_log_id).zip(payloads);
    Vec::from_iter(entries.map(|(log_id, payload)| EntryOf::<Types> { log_id, payload }))
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.unwrap().block_on(future)
}

fn copy_stored_directory() -> TempDir {
    Fixtures::new("control-state", 1).copy_directory("data", |directory| {
        let mut store = GroupStore::new(
            &super::StateFile::locate(&directory.join(STATE_FILE_NAME)).unwrap(),
            ADMISSION,
        );
        let mut snapshot = StoredSnapshot::default();
        snapshot.meta.last_log_id = Some(build_log_id(2));
        snapshot.map = Some(build_sample_map().into());
        store.merge_write_counts(&[(MemberId::from(12), 13)].into());
        run_future(async {
            store.save_vote(&Vote::new(6, MEMBER_ID)).await.unwrap();
            store.save_snapshot(snapshot).await.unwrap();
            store.purge(build_log_id(2)).await.unwrap();
            store.blocking_append(list_entries()).await.unwrap();
        });
    })
}

#[test]
fn opens_version_1_state_file() {
    let directory = copy_stored_directory();
    let store = GroupStore::open(
        &super::StateFile::locate(&directory.path().join(STATE_FILE_NAME)).unwrap(),
    );
    let mut store = store.unwrap().unwrap();

    assert_eq!(store.get_admission(), ADMISSION);
    let expected_counts = [(MemberId::from(12), 13), (MEMBER_ID, 4)];
    assert_eq!(store.get_write_counts(), expected_counts.into());
    let vote = run_future(store.read_vote()).unwrap();
    assert_eq!(vote, Some(Vote::new(6, MEMBER_ID)));
    let snapshot = store.find_snapshot().unwrap();
    assert_eq!(snapshot.meta.last_log_id, Some(build_log_id(2)));
    assert_eq!(snapshot.map, Some(build_sample_map().into()));
    let log_state = run_future(store.get_log_state()).unwrap();
    assert_eq!(log_state.last_purged_log_id, Some(build_log_id(2)));
    let entries = run_future(store.try_get_log_entries(..)).unwrap();
    assert_eq!(codec::encode(&entries), codec::encode(&list_entries()));
}

#[test]
fn refuses_state_file_of_unknown_version() {
    let directory = copy_stored_directory();
    let path = directory.path().join(STATE_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    let (body, checksum) = bytes.split_last_chunk_mut().unwrap();
    body[0] = 99;
    *checksum = compute_checksum(body);
    fs::write(&path, bytes).unwrap();

    assert_refusal(directory.path(), "is not in format_version", || {
        GroupStore::open(&super::StateFile::locate(&path).unwrap())
    });
}

#[test]
fn decodes_stored_states() {
    Fixtures::new("control-state", 1)
        .assert_samples_with::<State>("state.txt", &list_fixed_values());
}

#[test]
fn decodes_stored_control_messages() {
    let fixtures = Fixtures::new("wire", LINK_PROTOCOL_VERSION.into());
    let values = list_fixed_values();
    fixtures.assert_samples_with::<Request>("control-request.txt", &values);
    fixtures.assert_samples_with::<Result<Response, Refusal>>("control-response.txt", &values);
}
