//! Processes that start while the mailbox with their markers is unavailable.

use sorrel_wire::MailboxId;

use crate::test_support::{SharedStorage, TestDevice, TestRelay};
use crate::{Event, SyncState};

/// Returns a synced device, and its peers from `peer_index` on.
fn create_group(relay: &mut TestRelay, peer_index: usize) -> [TestDevice; 3] {
    let mut original = relay.create_device(true);
    let mut peers = [false; 2].map(|is_founder| relay.create_device(is_founder));
    for peer in &mut peers {
        let link_code = peer.device.get_link_code().unwrap();
        original.device.add_device(&link_code, true).unwrap();
    }
    peers.rotate_left(peer_index);
    let [mut first, mut second] = peers;
    relay.run_devices(&mut [&mut original, &mut first, &mut second]);
    [original, first, second]
}

fn get_mailbox_id(process: &TestDevice) -> MailboxId {
    let group = process.device.components.get_group().unwrap();
    group.own_address.mailbox_id
}

/// Bug 20.93. The markers are in the mailbox of one of the two peers.
#[test]
fn acknowledges_requests_and_serves_blobs_while_one_mailbox_is_unavailable() {
    for peer_index in 0..2 {
        let mut relay = TestRelay::default();
        let [mut original, unavailable, mut available] = create_group(&mut relay, peer_index);
        let ids = [&original, &available].map(|process| process.device.get_device_id());
        let mailbox_ids = [&original, &available].map(get_mailbox_id);
        // The relay drops the first blob of each, for the other.
        for (sender, mailbox_id) in [&mut available, &mut original].into_iter().zip(mailbox_ids) {
            sender.device.send(None, "first".into()).unwrap();
            while relay.run_commit(sender) {}
            assert_eq!(relay.take_cells(mailbox_id, 1).len(), 1);
            sender.device.send(None, "second".into()).unwrap();
            while relay.run_commit(sender) {}
        }
        let storage = SharedStorage::from_entries(original.device.get_storage().list_entries());
        relay.unavailable_ids.insert(get_mailbox_id(&unavailable));

        let mut restarted = relay.open_device(&storage).unwrap();
        relay.run_devices(&mut [&mut restarted, &mut available]);

        assert_eq!(restarted.list_blobs_from(ids[1]), ["first", "second"]);
        assert_eq!(available.list_blobs_from(ids[0]), ["first", "second"]);
        let members = available.device.get_status().unwrap().members;
        let member = members.iter().find(|member| member.device_id == ids[0]);
        assert_eq!(member.unwrap().delivered_count, 2);
    }
}

#[test]
fn uploads_copies_to_other_members_while_one_mailbox_is_unavailable() {
    // The markers are in the mailbox of one of the two peers.
    for (peer_index, is_backup) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut relay = TestRelay::default();
        let [mut original, mut unavailable, mut available] = create_group(&mut relay, peer_index);
        let storage = SharedStorage::from_entries(original.device.get_storage().list_entries());
        let mut expected_blobs = vec!["during the outage"];
        if is_backup {
            expected_blobs.insert(0, "after the backup");
            (original.device.send(None, expected_blobs[0].into())).unwrap();
            relay.run_commit(&mut original);
        }
        relay.unavailable_ids.insert(get_mailbox_id(&unavailable));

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
