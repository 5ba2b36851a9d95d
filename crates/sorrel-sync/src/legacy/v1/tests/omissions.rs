//! Headers that version 1 has applied without their blobs.

use super::*;
use crate::base::identity::DeviceId;

/// An author of 5 blobs, which has not upgraded, their upgraded holder, and a device with 5 records
/// without blobs.
struct Scenario {
    relay: TestRelay,
    author_id: DeviceId,
    holder: TestDevice,
    storage: SharedStorage,
}

/// The first `header_count` records are headers, and the app has read the others through `pruned_seq`.
/// With `has_second_sender`, it has also read and pruned a blob of a removed device.
fn build_scenario(header_count: usize, pruned_seq: usize, has_second_sender: bool) -> Scenario {
    let [author, holder, added, removed] = [1, 2, 3, 4].map(create_identity);
    let mut entries = found_group(&[&author, &holder, &added, &removed]);
    entries.push(sign_remove(&author, &removed, &[]));
    let mut relay = TestRelay::default();
    (0..5).fold(START, |parent, _| {
        upload_record(&mut relay, [&author, &holder], parent, "")
    });
    let mut storage = build_storage(&added, &entries, &[]);
    let ids = store_headers(&mut storage, &author, 5, pruned_seq as u64);
    let mut read_ids = ids[header_count.min(pruned_seq)..pruned_seq].to_vec();
    if has_second_sender {
        read_ids.extend(store_headers(&mut storage, &removed, 1, 1));
    }
    store_pruned_inbox(&mut storage, &read_ids);
    Scenario {
        author_id: author.device_id,
        holder: upgrade_device(&mut relay, &holder, &entries),
        relay,
        storage,
    }
}

impl Scenario {
    fn remove_author(&mut self) {
        (self.holder.device.remove_device(self.author_id, true)).unwrap();
        self.relay.run_devices(&mut [&mut self.holder]);
    }

    fn upgrade_added_device(&mut self) -> TestDevice {
        let mut added = upgrade_storage(&mut self.relay, &self.storage);
        self.relay.run_devices(&mut [&mut self.holder, &mut added]);
        added
    }

    /// Returns the number of deleted blobs.
    fn prune_holder(&mut self) -> u64 {
        let entries = self.holder.device.read_inbox(None, usize::MAX).unwrap();
        let cursor = entries.last().map(|entry| entry.cursor);
        self.holder.device.prune(cursor).unwrap()
    }

    fn is_holder_safe_to_wipe(&mut self, added: &mut TestDevice) -> bool {
        let _handover = self.holder.device.start_handover(None);
        self.relay.run_devices(&mut [&mut self.holder, added]);
        self.holder.device.check_handover(None).unwrap()
    }
}

/// Requires that every blob in the inbox is recovered.
fn list_recovered_seqs(process: &mut TestDevice) -> Vec<u64> {
    let select_seq = |content| match content {
        InboxContent::Blob { seq, .. } => panic!("the blob with seq={seq} is no backfill"),
        InboxContent::Backfill { seq, .. } => Some(seq),
        _ => None,
    };
    Vec::from_iter(process.list_inbox().into_iter().filter_map(select_seq))
}

#[test]
fn defers_headers_without_blobs() {
    for (pruned_seq, has_second_sender) in [(0, false), (0, true), (2, false)] {
        let mut scenario = build_scenario(5, pruned_seq, has_second_sender);

        let mut process = scenario.relay.open_device(&scenario.storage).unwrap();

        let report = InboxContent::Deferred {
            sender: scenario.author_id,
            first_seq: 1,
            last_seq: 5,
        };
        assert_eq!(process.list_inbox(), [report]);
    }
}

#[test]
fn recovers_blobs_of_headers_from_holder() {
    for (header_count, pruned_seq, has_second_sender, expected_seqs) in [
        (0, 5, true, &[][..]),
        (0, 2, false, &[3, 4, 5]),
        (0, 2, true, &[3, 4, 5]),
        (3, 5, false, &[1, 2, 3]),
        (2, 4, false, &[1, 2, 5]),
        (5, 2, false, &[1, 2, 3, 4, 5]),
        (5, 5, true, &[1, 2, 3, 4, 5]),
    ] {
        let mut scenario = build_scenario(header_count, pruned_seq, has_second_sender);

        let mut added = scenario.upgrade_added_device();

        assert_eq!(list_recovered_seqs(&mut added), expected_seqs);
        let mut contents = list_entries_except_snapshot_report(&mut added).into_iter();
        assert!(!contents.any(|content| matches!(content, InboxContent::LostHistory { .. })));
        scenario.remove_author();
        assert!(scenario.is_holder_safe_to_wipe(&mut added));
        assert_eq!(scenario.prune_holder(), 5);
    }
}

#[test]
fn receives_blobs_of_unproven_records_as_possible_duplicates() {
    let mut scenario = build_scenario(1, 2, true);
    scenario.remove_author();

    let mut added = scenario.upgrade_added_device();

    let report = InboxContent::Deferred {
        sender: scenario.author_id,
        first_seq: 3,
        last_seq: 5,
    };
    assert_eq!(
        added.list_inbox()[..2],
        [
            report,
            InboxContent::LostHistory {
                cause: crate::LossCause::Import
            }
        ]
    );
    assert_eq!(list_recovered_seqs(&mut added), [1, 2, 3, 4, 5]);
    for content in added.list_inbox() {
        if let InboxContent::Backfill {
            seq,
            may_be_duplicate,
            ..
        } = content
        {
            assert_eq!(may_be_duplicate, seq <= 2, "seq={seq}");
        }
    }
    assert!(scenario.is_holder_safe_to_wipe(&mut added));
    assert_eq!(scenario.prune_holder(), 5);
    // No blob goes before its entry.
    let mut pruned_count = 0;
    for entry in added.device.read_inbox(None, usize::MAX).unwrap() {
        pruned_count += added.device.prune(Some(entry.cursor)).unwrap();
        added.device.read_inbox(None, usize::MAX).unwrap();
    }
    assert_eq!(pruned_count, 5);
}

#[test]
fn holder_prunes_nothing_for_acknowledgment_of_version_1() {
    let [author, holder, added] = [1, 2, 3].map(create_identity);
    let (entries, mut relay) = (
        found_group(&[&author, &holder, &added]),
        TestRelay::default(),
    );
    let head = (0..5).fold(START, |parent, _| {
        upload_record(&mut relay, [&author, &holder], parent, "")
    });
    for sender in [&author, &added] {
        upload_acknowledgment(&mut relay, [sender, &holder], &author, head);
    }
    let mut scenario = Scenario {
        author_id: author.device_id,
        holder: upgrade_device(&mut relay, &holder, &entries),
        relay,
        storage: build_storage(&added, &entries, &[]),
    };

    assert_eq!(scenario.prune_holder(), 0);
    assert_eq!(
        scenario.holder.device.get_status().unwrap().exclusive_count,
        5
    );
}

#[test]
fn appends_entries_for_stored_blobs_that_the_inbox_had_skipped() {
    let [author, added] = [1, 2].map(create_identity);
    let mut storage = build_storage(&added, &found_group(&[&author, &added]), &[]);
    for id in store_headers(&mut storage, &author, 3, 0) {
        builder::store_blob(&mut storage, id);
    }

    let mut process = TestRelay::default().open_device(&storage).unwrap();

    assert_eq!(list_recovered_seqs(&mut process), [1, 2, 3]);
}

/// A storage that 0.2.0 has converted has no result of that search, which reads no packed record.
#[test]
fn searches_for_omissions_before_an_offline_call_packs_records() {
    use crate::base::database::{Key, Singleton};

    for is_deletion in [false, true] {
        let mut scenario = build_scenario(1, 2, true);
        let mut process = scenario.relay.open_device(&scenario.storage).unwrap();
        process.commit();
        let result_key = Key::from(Singleton::UnprovenSeqs);
        let mut entries = scenario.storage.list_entries();
        entries.retain(|(key, _)| **key != *result_key);
        let storage = SharedStorage::from_entries(entries);
        let mut process = scenario.relay.open_device(&storage).unwrap();
        let device = &mut process.device;
        device.handle_disconnected();

        match is_deletion {
            true => device.delete_blobs(&[]).unwrap(),
            false => drop(device.prune(None).unwrap()),
        }

        // Without a connection, a commit does not search.
        process.commit();
        let entries = storage.list_entries();
        assert!(entries.iter().any(|(key, _)| **key == *result_key));
    }
}
