//! The cleanup of incomplete messages that a member with modified code, or an earlier release, has left.

use bytes::Bytes;

use super::faulty_member_tests::{create_group, edit_components};
use crate::base::database::Table;
use crate::delivery::reassembly::{MAX_CELLS_PER_SENDER, MessageId};
use crate::message::envelope::{MAX_FRAGMENT_COUNT, MessageKind};
use crate::test_support::{TestDevice, TestRelay};
use crate::{DeviceId, InboxContent, MAX_BLOB_BYTES, SyncState};

/// Stores `message_count` messages that each lack only their first fragment, and starts a new drain.
fn store_partials(
    process: &mut TestDevice,
    (sender, kind): (DeviceId, MessageKind),
    message_count: usize,
    fragment_count: usize,
) {
    edit_components(process, |components, context| {
        for message_id in 0..message_count as u64 {
            let id = MessageId {
                sender,
                message_id,
                kind,
                fragment_count: fragment_count as u16,
            };
            let fragments = (1..id.fragment_count).map(|index| (index, Bytes::new()));
            let reassembly = &mut components.reassembly;
            let content = reassembly.merge_fragments(id, fragments.collect(), false, context);
            assert_eq!(content.unwrap(), None);
        }
    });
    process.device.request_sync();
    process.commit();
}

fn count_partials(process: &TestDevice) -> usize {
    let entries = process.device.get_storage().list_entries().into_iter();
    entries
        .filter(|(key, _)| key[0] == Table::Partial as u8)
        .count()
}

/// Lets `recipient` exceed the limit for `sender` while it has a part of a `sent` blob.
fn exceed_limit(relay: &mut TestRelay, sender: &mut TestDevice, recipient: &mut TestDevice) {
    sender.device.send(None, vec![1; 9000].into()).unwrap();
    relay.run_devices(&mut [sender]);
    let mailbox_id = recipient.device.get_mailbox_id().unwrap();
    let late_cells = relay.take_cells(mailbox_id, 1);
    let source = (sender.device.get_device_id(), MessageKind::Original);
    let message_count = MAX_CELLS_PER_SENDER / MAX_FRAGMENT_COUNT + 1;
    store_partials(recipient, source, message_count, MAX_FRAGMENT_COUNT);
    relay.run_devices(&mut [recipient]);
    assert_eq!(count_partials(recipient), 0);

    relay.append_cells(mailbox_id, late_cells);
    *recipient = relay.open_device(recipient.device.get_storage()).unwrap();
    relay.run_devices(&mut [recipient]);
    let expected = SyncState::Waiting {
        missing: 0,
        silent_members: vec![source.0],
    };
    assert_eq!(recipient.device.get_sync_state(), expected);
}

#[track_caller]
fn assert_synced(process: &TestDevice, members: usize) {
    let deferred_count = 0;
    assert_eq!(
        process.device.get_sync_state(),
        SyncState::Synced {
            members,
            deferred_count
        }
    );
}

#[test]
fn records_a_gap_for_fragments_beyond_the_limit_and_repairs_it() {
    let mut relay = TestRelay::default();
    let [mut sender, mut recipient, _] = create_group(&mut relay);
    exceed_limit(&mut relay, &mut sender, &mut recipient);

    relay.run_devices(&mut [&mut sender, &mut recipient]);

    let sender_id = sender.device.get_device_id();
    assert_eq!(recipient.list_blobs_from(sender_id), [vec![1; 9000]]);
    assert_synced(&recipient, 3);
    assert_eq!(count_partials(&recipient), 0);
}

#[test]
fn reports_a_loss_if_the_sender_of_deleted_fragments_is_removed() {
    let mut relay = TestRelay::default();
    let [mut sender, mut recipient, _] = create_group(&mut relay);
    exceed_limit(&mut relay, &mut sender, &mut recipient);

    let sender_id = sender.device.get_device_id();
    recipient.device.remove_device(sender_id, true).unwrap();
    relay.run_devices(&mut [&mut recipient]);

    assert_eq!(
        recipient.list_inbox(),
        [InboxContent::LostHistory {
            cause: crate::LossCause::NoMemberWithHeads
        }]
    );
    assert_synced(&recipient, 2);
    assert_eq!(count_partials(&recipient), 0);
}

#[test]
fn deletes_unidentified_fragments_only_after_their_sender_has_answered() {
    for kind in [MessageKind::Original, MessageKind::Status] {
        let mut relay = TestRelay::default();
        let [mut sender, mut recipient, _] = create_group(&mut relay);
        store_partials(
            &mut recipient,
            (sender.device.get_device_id(), kind),
            200,
            3,
        );
        relay.run_devices(&mut [&mut recipient]);
        assert_eq!(count_partials(&recipient), 200);
        assert_synced(&recipient, 3);

        relay.run_devices(&mut [&mut sender, &mut recipient]);

        assert_eq!(count_partials(&recipient), 0);
    }
}

#[test]
fn keeps_unidentified_fragments_while_their_sender_has_a_queued_blob() {
    let mut relay = TestRelay::default();
    let [mut sender, mut recipient, _] = create_group(&mut relay);
    sender.device.context.max_blob_bytes = 0;
    sender.device.send(None, "queued".into()).unwrap();
    sender.commit();
    let source = (sender.device.get_device_id(), MessageKind::Original);
    store_partials(&mut recipient, source, 1, 3);

    relay.run_devices(&mut [&mut sender, &mut recipient]);
    assert_eq!(count_partials(&recipient), 1);

    sender.device.context.max_blob_bytes = MAX_BLOB_BYTES;
    relay.run_devices(&mut [&mut sender, &mut recipient]);
    assert_eq!(count_partials(&recipient), 0);
}
