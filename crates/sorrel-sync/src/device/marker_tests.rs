//! Processes that start while the mailbox with their markers is unavailable.

use crate::test_support::{SharedStorage, TestRelay};
use crate::{Event, SyncState};

#[test]
fn uploads_copies_to_other_members_while_one_mailbox_is_unavailable() {
    // The markers are in the mailbox of one of the two peers.
    for (peer_index, is_backup) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut relay = TestRelay::default();
        let mut original = relay.create_device(true);
        let mut peers = [false; 2].map(|is_founder| relay.create_device(is_founder));
        for peer in &mut peers {
            let link_code = peer.device.get_link_code().unwrap();
            original.device.add_device(&link_code, true).unwrap();
        }
        peers.rotate_left(peer_index);
        let [mut unavailable, mut available] = peers;
        relay.run_devices(&mut [&mut original, &mut unavailable, &mut available]);
        let storage = SharedStorage::from_entries(original.device.get_storage().list_entries());
        let mut expected_blobs = vec!["during the outage"];
        if is_backup {
            expected_blobs.insert(0, "after the backup");
            (original.device.send(None, expected_blobs[0].into())).unwrap();
            relay.run_commit(&mut original);
        }
        let group = original.device.components.get_group().unwrap();
        let address = group.get_address(unavailable.device.get_device_id());
        relay.unavailable_ids.insert(address.mailbox_id);

        let mut sender = relay.open_device(&storage).unwrap();
        let receipt = sender.device.send(None, "during the outage".into());
        let sender_id = receipt.unwrap().sender;
        relay.run_devices(&mut [&mut sender, &mut available]);

        let is_sent = |event: &Event| matches!(event, Event::Sent { .. });
        assert!(!sender.events.iter().any(is_sent));
        if is_backup {
            assert_eq!(sender.device.get_sync_state(), SyncState::Draining);
        } else {
            assert_eq!(available.list_blobs_from(sender_id), expected_blobs);
        }
        relay.unavailable_ids.clear();
        relay.run_devices(&mut [&mut sender, &mut unavailable, &mut available]);
        for peer in [&mut unavailable, &mut available] {
            assert_eq!(peer.list_blobs_from(sender_id), expected_blobs);
        }
    }
}
