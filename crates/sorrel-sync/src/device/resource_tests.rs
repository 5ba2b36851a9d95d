//! Bounds on the work and the memory of a device.

use bytes::Bytes;

use super::faulty_member_tests::{create_group, edit_components};
use crate::base::identity::tests::create_identity;
use crate::base::record::{Position, RecordHeader, compute_payload_hash};
use crate::history::{Origin, StoredRecord};
use crate::test_support::TestRelay;

#[test]
fn derives_the_release_keys_of_many_epochs_in_parts() {
    const CELL_COUNT: usize = 1000;
    const EPOCH_COUNT: usize = 30;
    let mut relay = TestRelay::default();
    let [mut author, mut holder, dormant] = create_group(&mut relay);
    author
        .device
        .send(None, vec![0; CELL_COUNT * 974].into())
        .unwrap();
    for _ in 0..EPOCH_COUNT / 2 {
        let link_code = relay.create_device(false).device.get_link_code().unwrap();
        author.device.add_device(&link_code, true).unwrap();
        relay.run_devices(&mut [&mut author, &mut holder]);
        author
            .device
            .remove_device(link_code.get_device_id(), true)
            .unwrap();
    }

    author
        .device
        .remove_device(dormant.device.get_device_id(), true)
        .unwrap();
    let mut max_key_count = 0;
    while relay.run_commit(&mut author) {
        max_key_count = max_key_count.max(author.device.components.releases.count_held_keys());
    }

    let released_count = author.device.get_counters().cells_released as usize;
    assert!(
        released_count > CELL_COUNT * EPOCH_COUNT,
        "released_count={released_count}"
    );
    assert_eq!(
        relay.count_cells(dormant.device.get_mailbox_id().unwrap()),
        0
    );
    assert!(
        (CELL_COUNT..6 * CELL_COUNT).contains(&max_key_count),
        "max_key_count={max_key_count}"
    );
}

#[test]
fn reads_each_orphan_a_bounded_number_of_times_while_a_gap_closes() {
    const RECORD_COUNT: usize = 600;
    let (author, mut parent) = (create_identity(99), Position::default());
    let payload_hash = compute_payload_hash(&[0; 16], &[]);
    let mut records = Vec::from_iter((0..RECORD_COUNT).map(|_| {
        let header = RecordHeader::sign(&author, parent, 0, &payload_hash);
        let record = StoredRecord::new(header, payload_hash, [0; 16], Origin::Holder);
        parent = record.id.position;
        record
    }));
    // The newest half arrives first, and then a holder sends the rest in order.
    records.rotate_left(RECORD_COUNT / 2);

    let mut process = TestRelay::default().create_device(true);
    edit_components(&mut process, |components, context| {
        components
            .roster
            .add_former_public_identity(author.public_identity.clone());
        let history = &mut components.history;
        for (index, record) in records.into_iter().enumerate() {
            let arrived = vec![(record, Bytes::new())];
            history
                .store_records(arrived, &components.roster, context)
                .unwrap();
            let gaps = history.list_gaps(&mut context.database).unwrap().values();
            let last_seqs = gaps
                .flat_map(|gaps| &gaps.ranges)
                .map(|range| range.last.seq);
            let expected = (index + 1 < RECORD_COUNT).then_some(RECORD_COUNT as u64 / 2);
            assert_eq!(Vec::from_iter(last_seqs), Vec::from_iter(expected));
        }
    });

    let scanned_count = process.device.get_storage().scanned_count;
    assert!(
        scanned_count < 10 * RECORD_COUNT,
        "scanned_count={scanned_count}"
    );
}
