//! The stored fixtures of the node's values in the store's metadata and records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sorrel_fixtures::Fixtures;
use sorrel_store::{CellKey, DigestKey, LogPosition, ShardId, Store, StoreConfig, StoreError};
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::NodeId;
use sorrel_wire::{CellId, MailboxId, ReaderToken, codec};

use super::MAP_KEY;
use super::context::corrupt_cells::CorruptCells;
use super::context::identity::{Identity, Record, Version1Record};
use super::loss_records::{record_possible_losses, start_loss_records};
use super::metadata::{load_value, save_value};
use super::record::RecordState;
use crate::format_tests::{build_fixed_map, build_sample_map};
use crate::map::{ClusterMap, Incarnation, MapDelta};
use crate::message::{DiskHistory, Generation};

const DIRECTORY_ID: u64 = 3;

const OBSERVED_HISTORY: DiskHistory = DiskHistory {
    incarnation: Incarnation(6),
    boot_id: 7,
    position: LogPosition(8),
};

const MISSING_CELL: CellKey = CellKey {
    mailbox_id: MailboxId([0xf0; 16]),
    cell_id: CellId([0x0f; 16]),
};

fn create_store() -> MemoryStore {
    MemoryStore::new(StoreConfig {
        layout: build_sample_map().get_layout(),
        digest_key: DigestKey([1; 16]),
    })
}

fn encode_metadata() -> Vec<u8> {
    let store = &mut create_store();
    let record = (Incarnation(2), DIRECTORY_ID, Some(LogPosition(40)));
    save_value(store, "relay/identity", &record).unwrap();
    let observed = BTreeMap::from([(NodeId(5), OBSERVED_HISTORY)]);
    save_value(store, "relay/observed", &observed).unwrap();
    save_value(store, "relay/discarded", &BTreeSet::from([MISSING_CELL])).unwrap();
    save_value(store, "relay/map", &build_sample_map()).unwrap();
    let keys = ["identity", "observed", "discarded", "map"].map(|name| format!("relay/{name}"));
    let entries = (keys.iter()).map(|key| (key, store.get_metadata(key.as_bytes()).unwrap()));
    codec::encode(&Vec::from_iter(entries))
}

fn load_stored_metadata(edit_value: impl Fn(&mut [u8])) -> MemoryStore {
    let bytes = Fixtures::new("node-metadata", 1).read_file("entries.bin", encode_metadata);
    let mut store = create_store();
    for (key, mut value) in codec::decode::<Vec<(Vec<u8>, Vec<u8>)>>(&bytes).unwrap() {
        edit_value(&mut value);
        store.set_metadata(&key, Some(&value)).unwrap();
    }
    store
}

#[test]
fn loads_version_1_metadata() {
    let store = &mut load_stored_metadata(|_| {});

    let identity = Identity::load(store, 0, None, Duration::ZERO).unwrap();
    assert_eq!(identity.get_incarnation(), Incarnation(2));
    assert_eq!(identity.get_start().position, LogPosition(40));
    assert_eq!(
        identity.find_observed_history(NodeId(5)),
        Some(OBSERVED_HISTORY)
    );
    assert_eq!(
        CorruptCells::load(store).unwrap().missing,
        [MISSING_CELL].into()
    );
    assert_eq!(
        load_value(store, MAP_KEY).unwrap(),
        Some(build_sample_map())
    );
}

#[test]
fn refuses_metadata_of_unknown_version() {
    let store = &mut load_stored_metadata(|value| value[0] = 99);
    let expected_position = store.get_applied_position();

    let result = Identity::load(store, 0, None, Duration::ZERO);

    assert!(matches!(result, Err(StoreError::Incompatible { .. })));
    assert_eq!(store.get_applied_position(), expected_position);
}

#[test]
fn decodes_stored_metadata_values() {
    let fixtures = Fixtures::new("node-metadata", 1);
    fixtures.assert_samples::<Version1Record>("identity.txt");
    fixtures.assert_samples_with::<ClusterMap>("map.txt", &[build_fixed_map()]);
    fixtures.assert_samples::<MapDelta>("map-entries.txt");
}

#[test]
fn decodes_stored_records_of_the_start_rule() {
    Fixtures::new("node-metadata", 2).assert_samples::<Record>("identity.txt");
    let fixtures = Fixtures::new("node-generations", 1);
    fixtures.assert_samples::<super::context::generations::Record>("generation.txt");
    fixtures.assert_samples::<super::context::partners::ShardRecord>("partners.txt");
    fixtures.assert_samples::<BTreeMap<NodeId, Generation>>("witness-entries.txt");
    Fixtures::new("node-birth-times", 1).assert_samples::<super::BirthTimes>("birth-times.txt");
}

#[test]
fn decodes_stored_records_and_refuses_unknown_version() {
    let fixtures = Fixtures::new("node-record", 1);
    fixtures.assert_samples::<RecordState>("states.txt");

    let mut expected = RecordState {
        is_sealed: true,
        ..RecordState::default()
    };
    expected
        .tokens
        .extend([2, 1].map(|byte| ReaderToken([byte; 16])));
    expected.markers.extend([ReaderToken([3; 16])]);
    let mut record = expected.encode();
    fixtures.assert_vectors("value.txt", &[("two tokens and a marker", &record.value)]);
    assert_eq!(RecordState::decode(&record), Some(expected));

    record.value = [&[99], &record.value[1..]].concat().into();
    assert_eq!(RecordState::decode(&record), None);
}

#[test]
fn decodes_stored_losses_and_retained_shards() {
    let fixtures = Fixtures::new("node-recovery", 1);
    fixtures.assert_samples::<sorrel_store::LostData>("lost-data.txt");
    fixtures.assert_samples::<super::retention::RetainedShard>("retained-shard.txt");

    let store = &mut create_store();
    start_loss_records(store).unwrap();
    record_possible_losses(store, [ShardId(1), ShardId(300)]).unwrap();
    let value = store.get_metadata(b"relay/possible-losses").unwrap();
    fixtures.assert_vectors("possible-losses.txt", &[("shards 1 and 300", value)]);
}
