//! Idempotency keys.

use sorrel_wire::codec;

use crate::base::database::Table;
use crate::base::record::{Position, RecordHeader, RecordId};
use crate::history::{ArrivedRecord, Origin, StoredRecord};
use crate::test_support::{SharedStorage, TestDevice, TestRelay};
use crate::{BlobId, BlobState, Event, InboxContent, SendOptions, SendReceipt, unpack_blob};

fn create_pair(relay: &mut TestRelay) -> [TestDevice; 2] {
    let [mut sender, mut peer] = [true, false].map(|is_founder| relay.create_device(is_founder));
    let link_code = peer.device.get_link_code().unwrap();
    sender.device.add_device(&link_code, true).unwrap();
    relay.run_devices(&mut [&mut sender, &mut peer]);
    [sender, peer]
}

#[test]
fn repeated_key_is_not_delivered_before_its_event_during_a_removal() {
    let mut relay = TestRelay::default();
    let [mut sender, peer] = create_pair(&mut relay);
    sender.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut sender]);
    sender
        .device
        .remove_device(peer.device.get_device_id(), false)
        .unwrap();

    let mut has_event = false;
    for _ in 0..100 {
        relay.run_commit(&mut sender);
        let receipt = sender.device.send(Some("key"), "blob".into()).unwrap();
        has_event = (sender.events.iter()).any(|event| matches!(event, Event::Delivered { .. }));
        assert_eq!(receipt.state == BlobState::Delivered, has_event);
    }
    assert!(has_event);
}

#[test]
fn packs_have_keys_of_their_own_and_are_no_duplicates_of_each_other() {
    let mut relay = TestRelay::default();
    let [mut sender, mut peer] = create_pair(&mut relay);
    let (items, options) = (
        vec![vec![7; 20_000].into(); 3],
        SendOptions::from_key(Some("key")),
    );
    sender.device.send(Some("key"), "blob".into()).unwrap();

    let receipts = sender.device.send_packed(&items, &options).unwrap();
    let repeated = sender.device.send_packed(&items[..1], &options).unwrap();

    let list_results = |receipts: &[SendReceipt]| {
        Vec::from_iter(
            receipts
                .iter()
                .map(|receipt| (receipt.seq, receipt.is_repeat)),
        )
    };
    assert_eq!(list_results(&receipts), [2, 3, 4].map(|seq| (seq, false)));
    assert_eq!(list_results(&repeated), [2, 3, 4].map(|seq| (seq, true)));
    relay.run_devices(&mut [&mut sender, &mut peer]);
    let entries = peer.device.read_inbox(None, usize::MAX).unwrap();
    let unpacked = entries[1..].iter().flat_map(|entry| match &entry.content {
        InboxContent::Blob { data, .. } => unpack_blob(data.clone()).unwrap(),
        content => panic!("expected a blob, found content={content:?}"),
    });
    assert_eq!(Vec::from_iter(unpacked), items);
}

fn copy_storage(process: &TestDevice) -> SharedStorage {
    SharedStorage::from_entries(process.device.get_storage().list_entries())
}

fn prune_inbox(process: &mut TestDevice) {
    let entries = process.device.read_inbox(None, usize::MAX).unwrap();
    let cursor = entries.last().map(|entry| entry.cursor);
    while !process.device.prune_step(cursor, 1).unwrap().is_finished {}
    process.commit();
}

fn count_stored_keys(process: &TestDevice) -> usize {
    let entries = process.device.get_storage().list_entries().into_iter();
    let texts = entries
        .map(|(key, value)| String::from_utf8_lossy(&[&key[..], &value].concat()).into_owned());
    texts.filter(|text| text.contains("secret key")).count()
}

#[test]
fn key_that_a_copy_repeats_is_a_duplicate_also_after_pruning() {
    let mut relay = TestRelay::default();
    let [mut original, mut peer] = create_pair(&mut relay);
    let backup = copy_storage(&original);
    let receipt = original.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut original, &mut peer]);
    let mut copy = relay.open_device(&backup).unwrap();
    relay.run_devices(&mut [&mut copy, &mut original, &mut peer]);
    prune_inbox(&mut peer);

    copy.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut copy, &mut original, &mut peer]);

    let first_id = BlobId {
        sender: receipt.sender,
        seq: receipt.seq,
    };
    for mut process in [original, peer] {
        let inbox = process.list_inbox();
        assert!(
            matches!(&inbox[..], [InboxContent::Duplicate { data, first, .. }] if data == "blob" && *first == first_id),
            "{inbox:?}"
        );
    }
}

#[test]
fn key_that_a_copy_repeats_with_other_bytes_is_a_blob() {
    let mut relay = TestRelay::default();
    let [mut original, mut peer] = create_pair(&mut relay);
    let mut copy = relay.open_device(&copy_storage(&original)).unwrap();
    original.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut original, &mut peer]);

    let receipt = copy.device.send(Some("key"), "other".into()).unwrap();
    relay.run_devices(&mut [&mut copy, &mut peer]);

    assert_eq!(peer.list_blobs_from(receipt.sender), ["blob", "other"]);
}

#[test]
fn blob_is_no_duplicate_of_the_record_of_another_member_with_its_salt() {
    let mut relay = TestRelay::default();
    let [mut sender, mut peer] = create_pair(&mut relay);
    let mut imitator = relay.create_device(false);
    (sender
        .device
        .add_device(&imitator.device.get_link_code().unwrap(), true))
    .unwrap();
    relay.run_devices(&mut [&mut sender, &mut peer, &mut imitator]);
    let sender_id = sender
        .device
        .send(Some("key"), "blob".into())
        .unwrap()
        .sender;
    let record = sender.device.transact(|components, context| {
        let stream = components.history.get_stream(sender_id).unwrap();
        Ok(stream.read_record(0, 1, &mut context.database)?)
    });
    let StoredRecord {
        payload_hash,
        payload_salt,
        ..
    } = record.unwrap();
    let identity = imitator.device.components.identities.get_current();
    let header = RecordHeader::sign(identity, Position::default(), 4, &payload_hash);
    let imitation = StoredRecord::new(header, payload_hash, payload_salt.unwrap(), Origin::Author);
    let result = peer.device.transact(|components, context| {
        let records = vec![(imitation, "blob".into())];
        Ok((components.history).store_records(records, &components.roster, context)?)
    });
    result.unwrap();

    relay.run_devices(&mut [&mut sender, &mut peer]);

    assert_eq!(peer.list_blobs_from(identity.device_id), ["blob"]);
    assert_eq!(peer.list_blobs_from(sender_id), ["blob"]);
}

#[test]
fn prune_erases_keys_and_a_repeated_key_still_sends_nothing() {
    let mut relay = TestRelay::default();
    let [mut sender, mut peer] = create_pair(&mut relay);
    let keys = ["secret key 1", "secret key 2", "secret key 3"];
    for key in keys {
        sender.device.send(Some(key), "blob".into()).unwrap();
    }
    relay.run_devices(&mut [&mut sender, &mut peer]);
    assert_eq!(count_stored_keys(&sender), 3);

    prune_inbox(&mut sender);

    assert_eq!(count_stored_keys(&sender), 0);
    assert!(
        sender
            .device
            .send(Some(keys[1]), "blob".into())
            .unwrap()
            .is_repeat
    );
}

#[test]
fn prune_erases_the_keys_that_an_earlier_release_has_left_in_pruned_records() {
    let mut relay = TestRelay::default();
    let [mut sender, mut peer] = create_pair(&mut relay);
    for _ in 0..3 {
        sender.device.send(None, "blob".into()).unwrap();
    }
    relay.run_devices(&mut [&mut sender, &mut peer]);
    let rows = sender.device.get_storage().list_entries();
    assert_eq!(sender.device.prune(None).unwrap(), 3);
    sender.commit();
    let mut entries = sender.device.get_storage().list_entries();
    let cursor_key = crate::base::database::Key::from(crate::base::database::Singleton::PackedSeqs);
    entries.retain(|(key, _)| key[0] != Table::PackedRecords as u8 && **key != *cursor_key);
    for (key, value) in (rows.into_iter()).filter(|(key, _)| key[0] == Table::Record as u8) {
        let mut record: StoredRecord = codec::decode(&value).unwrap();
        record.payload_salt = None;
        record.origin = Origin::Local {
            key: Some("secret key".into()),
            epoch: 1,
        };
        entries.push((key, codec::encode(&record).into()));
    }
    let mut sender = (relay.open_device(&SharedStorage::from_entries(entries))).unwrap();
    assert_eq!(count_stored_keys(&sender), 3);

    prune_inbox(&mut sender);

    assert_eq!(count_stored_keys(&sender), 0);
}

#[test]
fn key_from_before_the_first_drain_of_a_new_directory_is_recognized() {
    let mut relay = TestRelay::default();
    let mut original = relay.create_device(true);
    original.commit();
    let backup = copy_storage(&original);
    original.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut original]);
    let mut copy = relay.open_device(&backup).unwrap();
    relay.run_devices(&mut [&mut copy, &mut original]);

    copy.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut copy, &mut original]);

    let inbox = original.list_inbox();
    assert!(
        matches!(inbox[..], [InboxContent::Duplicate { .. }]),
        "{inbox:?}"
    );
}

/// Otherwise it would report that deletion as lost, and the other members would keep the blob.
#[test]
fn attached_deletion_enters_its_stream_once_a_member_names_it() {
    assert_attached_deletion_has_entry(true);
}

/// Bug 40.5.
#[test]
fn deletion_outside_every_gap_gets_an_inbox_entry() {
    assert_attached_deletion_has_entry(false);
}

fn assert_attached_deletion_has_entry(is_named: bool) {
    let mut relay = TestRelay::default();
    let [mut sender, mut peer] = create_pair(&mut relay);
    let id = sender.device.send(None, "blob".into()).unwrap().id;
    relay.run_devices(&mut [&mut sender, &mut peer]);
    let deletion = sign_attached_deletion(&mut sender, id);

    let result = peer.device.transact(|components, context| {
        let history = &mut components.history;
        if is_named {
            history.record_claim(deletion.0.id, id.author, true, &mut context.database)?;
        }
        Ok(history.store_records(vec![deletion], &components.roster, context)?)
    });
    result.unwrap();
    peer.device.request_sync();
    relay.run_devices(&mut [&mut peer]);

    let stream = peer.device.components.history.get_stream(id.author);
    assert_eq!(stream.unwrap().get_highest_seq(), 1 + u64::from(is_named));
    let last_entry = peer.list_inbox().pop();
    assert!(matches!(
        last_entry,
        Some(InboxContent::Deletion { seq: 2, .. })
    ));
}

/// Deletes the blob `id`, and returns that deletion as a transfer attaches it.
fn sign_attached_deletion(sender: &mut TestDevice, id: RecordId) -> ArrivedRecord {
    sender.device.delete_blobs(&[id]).unwrap();
    let deletion = sender.device.transact(|components, context| {
        let stream = components.history.get_stream(id.author).unwrap();
        let mut record = stream.read_record(0, stream.get_highest_seq(), &mut context.database)?;
        record.attachment = Some(crate::message::Attachment::Listing);
        let payload = record.load_payload(&mut context.database)?;
        Ok((record, payload))
    });
    deletion.unwrap()
}

#[test]
fn attached_deletion_of_a_removed_author_reaches_every_member() {
    assert_attached_deletion_spreads(true);
}

/// Known issue 58.1. An author of release 0.4.0 leaves no marker, so its snapshot voids the deletion.
#[test]
#[should_panic(expected = "has_gap=false is_removed_first=true")]
fn attached_deletion_without_a_marker_reaches_every_member() {
    assert_attached_deletion_spreads(false);
}

/// Bug 58.1. With `has_gap`, an earlier deletion of that author has reached no member.
fn assert_attached_deletion_spreads(has_marker: bool) {
    for (has_gap, is_removed_first) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut relay = TestRelay::default();
        let [mut sender, mut holder] = create_pair(&mut relay);
        let mut other = relay.create_device(false);
        let link_code = other.device.get_link_code().unwrap();
        sender.device.add_device(&link_code, true).unwrap();
        let ids = ["first", "second"].map(|data| sender.device.send(None, data.into()).unwrap().id);
        let options = SendOptions {
            replaces: Vec::from_iter(has_gap.then_some(ids[0])),
            ..SendOptions::default()
        };
        (sender.device.send_with_options("third".into(), &options)).unwrap();
        relay.run_devices(&mut [&mut sender, &mut holder, &mut other]);
        let deletion = sign_attached_deletion(&mut sender, ids[1]);
        let marker_count = relay.count_markers();
        while has_marker && relay.count_markers() == marker_count {
            assert!(relay.run_commit(&mut sender));
        }

        let mut deletions = vec![deletion];
        for is_removal in [is_removed_first, !is_removed_first] {
            if is_removal {
                holder.device.remove_device(ids[1].author, true).unwrap();
            } else {
                let result = holder.device.transact(|components, context| {
                    let records = std::mem::take(&mut deletions);
                    Ok((components.history).store_records(records, &components.roster, context)?)
                });
                result.unwrap();
            }
            (0..3).for_each(|_| relay.run_devices(&mut [&mut holder, &mut other]));
        }

        for process in [&mut holder, &mut other] {
            assert_eq!(
                process.list_blobs_from(ids[1].author),
                ["first", "third"],
                "has_gap={has_gap} is_removed_first={is_removed_first}"
            );
        }
    }
}
