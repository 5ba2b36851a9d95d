//! State that a copy shares with its original: reports under one ID, and idempotency keys.

use crate::test_support::{SharedStorage, TestDevice, TestRelay};
use crate::{Event, Rejection};

/// Returns a founder, its peer, and a backup of the founder.
fn create_pair_with_backup(relay: &mut TestRelay) -> (TestDevice, TestDevice, SharedStorage) {
    let [mut original, mut peer] = [true, false].map(|is_founder| relay.create_device(is_founder));
    let link_code = peer.device.get_link_code().unwrap();
    original.device.add_device(&link_code, true).unwrap();
    relay.run_devices(&mut [&mut original, &mut peer]);
    let backup = SharedStorage::from_entries(original.device.get_storage().list_entries());
    (original, peer, backup)
}

#[test]
fn rejects_the_removal_of_an_original_whose_copy_has_reported_pruning_under_their_id() {
    let mut relay = TestRelay::default();
    let (mut original, mut peer, backup) = create_pair_with_backup(&mut relay);
    let [original_id, peer_id] = [&original, &peer].map(|process| process.device.get_device_id());
    peer.device.send(None, "blob".into()).unwrap();
    original.device.send(None, "reply".into()).unwrap();
    relay.run_devices(&mut [&mut original, &mut peer]);
    assert_eq!(peer.device.prune(None).unwrap(), 1);
    // The effect of a status that the copy sends before it is detected.
    let result = peer.device.transact(|components, _| {
        components.history.record_pruned(peer_id, original_id, 1);
        Ok(())
    });
    result.unwrap();
    let link_code = relay.create_device(false).device.get_link_code().unwrap();
    peer.device.add_device(&link_code, true).unwrap();
    let mut copy = relay.open_device(&backup).unwrap();
    relay.run_devices(&mut [&mut copy, &mut peer]);
    assert_ne!(copy.device.get_device_id(), original_id);
    relay.run_devices(&mut [&mut original, &mut peer]);

    let change_id = peer.device.remove_device(original_id, false).unwrap();
    relay.run_devices(&mut [&mut peer]);

    let result = Err(Rejection::ExclusiveBlobs { blob_count: 1 });
    let expected_event = Event::ChangeFinished { change_id, result };
    assert!(peer.events.contains(&expected_event), "{:?}", peer.events);
}

#[test]
fn sends_the_bytes_of_the_original_again_under_another_key_or_none() {
    for key in [Some("other"), None] {
        let mut relay = TestRelay::default();
        let (mut original, mut peer, backup) = create_pair_with_backup(&mut relay);
        original.device.send(Some("key"), "blob".into()).unwrap();
        relay.run_devices(&mut [&mut original, &mut peer]);
        let mut copy = relay.open_device(&backup).unwrap();
        relay.run_devices(&mut [&mut copy, &mut peer]);

        copy.device.send(key, "blob".into()).unwrap();
        relay.run_devices(&mut [&mut copy, &mut peer]);

        assert_eq!(peer.list_blobs_from(copy.device.get_device_id()), ["blob"]);
    }
}

#[test]
fn reports_no_blob_of_another_branch_for_a_key_of_the_original() {
    let mut relay = TestRelay::default();
    let (mut original, mut peer, backup) = create_pair_with_backup(&mut relay);
    original.device.send(Some("key"), "blob".into()).unwrap();
    relay.run_devices(&mut [&mut original, &mut peer]);
    let mut copy = relay.open_device(&backup).unwrap();
    let forked = copy.device.send(None, "other".into()).unwrap();
    relay.run_devices(&mut [&mut copy, &mut peer, &mut original]);

    let receipt = copy.device.send(Some("key"), "blob".into()).unwrap();

    assert_ne!((receipt.sender, receipt.seq), (forked.sender, forked.seq));
}
