//! Imported devices that may be backups, and the members that confirm their heads.

use super::*;
use crate::base::database::{Key, Singleton, Table};
use crate::{ChangeState, Rejection, Storage};

#[track_caller]
fn assert_waits_for(process: &TestDevice, members: &[&Identity]) {
    let silent_ids = BTreeSet::from_iter(members.iter().map(|member| member.device_id));
    let expected = SyncState::Waiting {
        missing: 0,
        silent_members: silent_ids.into_iter().collect(),
    };
    assert_eq!(process.device.get_sync_state(), expected);
}

#[test]
fn waits_for_member_and_fetches_what_original_has_taken() {
    let ([restored, peer, sender], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let entries = found_group(&[&restored, &peer, &sender]);
    upload_record(relay, [&sender, &peer], START, "taken");
    let mut process = upgrade_device(relay, &restored, &entries);
    assert_waits_for(&process, &[&peer, &sender]);

    let change_id = (process.device.remove_device(peer.device_id, false)).unwrap();
    relay.run_devices(&mut [&mut process]);
    assert!(matches!(
        process.device.get_change_state(change_id).unwrap(),
        Some(ChangeState::Rejected(Rejection::MissingBlobs { .. }))
    ));
    let mut peer = upgrade_device(relay, &peer, &entries);
    relay.run_devices(&mut [&mut process, &mut peer]);

    assert_eq!(list_entries_except_snapshot_report(&mut process).len(), 1);
    assert_eq!(process.list_blobs_from(sender.device_id), ["taken"]);
    for process in [process, peer] {
        let state = process.device.get_sync_state();
        assert_eq!(
            state,
            SyncState::Synced {
                members: 3,
                deferred_count: 0
            }
        );
    }
}

#[test]
fn backup_keeps_its_id_although_a_peer_has_an_acknowledgment_of_its_original() {
    let [restored, peer, sender] = [1, 2, 3].map(create_identity);
    let (entries, relay) = (
        found_group(&[&restored, &peer, &sender]),
        &mut Default::default(),
    );
    let head = upload_record(relay, [&sender, &peer], START, "taken");
    upload_acknowledgment(relay, [&restored, &peer], &sender, head);
    let mut peer = upgrade_device(relay, &peer, &entries);

    let mut backup = upgrade_device(relay, &restored, &entries);
    relay.run_devices(&mut [&mut backup, &mut peer]);

    assert_eq!(backup.device.get_device_id(), restored.device_id);
    assert_eq!(backup.list_blobs_from(sender.device_id), ["taken"]);
    for process in [backup, peer] {
        let state = process.device.get_sync_state();
        assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
    }
}

#[test]
fn backup_and_devices_that_it_has_added_do_not_confirm_each_other() {
    let [sender, restored, first_added, second_added] = [1, 2, 3, 4].map(create_identity);
    let (mut entries, relay) = (found_group(&[&sender, &restored]), &mut Default::default());
    entries.extend([&first_added, &second_added].map(|added| sign_add(&restored, added)));
    let mut backup = upgrade_device(relay, &restored, &entries);

    let [mut first, mut second] = [&first_added, &second_added].map(|added| {
        let mut storage = build_storage(added, &entries, &[]);
        reset_seen_counter(&mut storage, &sender);
        upgrade_storage(relay, &storage)
    });
    relay.run_devices(&mut [&mut backup, &mut first, &mut second]);

    for process in [&backup, &first, &second] {
        assert_waits_for(process, &[&sender]);
    }
    let mut sender = upgrade_device(relay, &sender, &entries[..2]);
    assert_one_group(
        relay,
        &mut [&mut sender, &mut backup, &mut first, &mut second],
    );
}

#[test]
fn confirms_heads_beside_dormant_member_once_unheard_member_has_answered() {
    let [first, second, unheard, dormant_device] = [1, 2, 3, 4].map(create_identity);
    let entries = found_group(&[&dormant_device, &unheard, &first, &second]);
    let relay = &mut TestRelay::default();
    let pairs = [
        (&first, &unheard),
        (&second, &unheard),
        (&unheard, &dormant_device),
    ];
    let mut processes = Vec::new();

    for (owner, peer) in pairs {
        let mut storage = build_storage(owner, &entries, &[]);
        reset_seen_counter(&mut storage, peer);
        processes.push(upgrade_storage(relay, &storage));
        relay.run_devices(&mut Vec::from_iter(&mut processes));
    }

    for process in processes {
        let state = process.device.get_sync_state();
        assert_eq!(
            state,
            SyncState::Synced {
                members: 4,
                deferred_count: 0
            }
        );
    }
}

#[test]
fn backup_adds_devices_that_joined_after_it_and_waits_for_them() {
    let [founder, second, third] = [1, 2, 3].map(create_identity);
    let (mut entries, relay) = (found_group(&[&founder, &second]), &mut Default::default());
    entries.push(sign_add(&second, &third));
    let storage = build_storage(&founder, &entries[..1], &[]);
    upgrade_storage(relay, &storage);
    let mut requester = upgrade_device(relay, &third, &entries);

    let mut backup = relay.open_device(&storage).unwrap();
    while relay.run_commit(&mut backup) {
        let state = backup.device.get_sync_state();
        assert!(!matches!(state, SyncState::Synced { .. }));
    }

    assert_waits_for(&backup, &[&third]);
    let mut second = upgrade_device(relay, &second, &entries);
    assert_one_group(relay, &mut [&mut requester, &mut second, &mut backup]);
    // It was a group of one at its first drain.
    let contents = list_entries_except_snapshot_report(&mut backup);
    assert!(matches!(contents[..], [InboxContent::Blob { .. }]));
}

#[test]
fn ignores_join_request_through_removed_device() {
    for is_backup_first in [false, true] {
        let [founder, peer, removed, injected] = [1, 2, 3, 4].map(create_identity);
        let stale = found_group(&[&founder, &peer, &removed]);
        let entries = [&stale[..], &[sign_remove(&founder, &removed, &[])]].concat();
        let (relay, entry_count) = (&mut Default::default(), if is_backup_first { 1 } else { 4 });
        let storage = build_storage(&founder, &entries[..entry_count], &[]);
        let mut process = upgrade_storage(relay, &storage);
        if is_backup_first {
            let mut peer = upgrade_device(relay, &peer, &entries);
            // The connected backup finds the request by polling.
            (0..3).for_each(|_| relay.run_devices(&mut [&mut process]));
            assert_one_group(relay, &mut [&mut process, &mut peer]);
        }

        let injected_entries = [stale, vec![sign_add(&removed, &injected)]].concat();
        upgrade_device(relay, &injected, &injected_entries);

        let member_ids = upgrade_storage(relay, &storage).list_member_ids();
        assert_eq!(member_ids, [founder.device_id, peer.device_id].into());
    }
}

/// Without `is_copy`, the storage is an original or a snapshot of one.
fn upgrade_directory(
    relay: &mut TestRelay,
    owner: &Identity,
    entries: &[Entry],
    is_copy: bool,
) -> TestDevice {
    let mut storage = build_storage(owner, entries, &[]);
    storage.is_copy_of_version_1 = is_copy;
    upgrade_storage(relay, &storage)
}

fn is_synced(process: &TestDevice) -> bool {
    matches!(process.device.get_sync_state(), SyncState::Synced { .. })
}

#[test]
fn group_of_one_reports_a_copied_directory_once_and_passes_no_report_on() {
    for is_copy in [false, true] {
        let (founder, relay) = (create_identity(1), &mut Default::default());
        let process = upgrade_directory(relay, &founder, &found_group(&[&founder]), is_copy);

        let mut process = upgrade_storage(relay, process.device.get_storage());
        let mut added = relay.create_device(false);
        let code = added.device.get_link_code().unwrap();
        process.device.add_device(&code, true).unwrap();
        relay.run_devices(&mut [&mut process, &mut added]);

        assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
        assert_eq!(added.list_inbox(), []);
        assert!(is_synced(&process) && is_synced(&added));
    }
}

#[test]
fn backup_from_before_first_addition_reports_cells_of_unknown_member() {
    for is_backup_first in [false, true] {
        let ([founder, added], relay) = ([1, 2].map(create_identity), &mut Default::default());
        let entries = found_group(&[&founder, &added]);
        upload_record(relay, [&added, &founder], START, "unreadable");
        if !is_backup_first {
            upgrade_device(relay, &added, &entries);
        }

        let mut backup = upgrade_device(relay, &founder, &entries[..1]);

        let cause = crate::LossCause::Import;
        let expected_report = match is_backup_first {
            true => InboxContent::LostHistory { cause },
            false => SNAPSHOT_REPORT,
        };
        assert_eq!(backup.list_inbox(), [expected_report]);
    }
}

#[test]
fn two_devices_confirm_each_other_beside_a_dormant_member_unless_both_are_copies() {
    for are_copies in [[false, false], [false, true], [true, false], [true, true]] {
        let ([first, second, sender], relay) =
            ([1, 2, 3].map(create_identity), &mut Default::default());
        let entries = found_group(&[&first, &second, &sender]);

        let mut first = upgrade_directory(relay, &first, &entries, are_copies[0]);
        let mut second = upgrade_directory(relay, &second, &entries, are_copies[1]);
        relay.run_devices(&mut [&mut first, &mut second]);

        let has_original = are_copies.contains(&false);
        assert_eq!(
            [&first, &second].map(is_synced),
            [has_original; 2],
            "are_copies={are_copies:?}"
        );
        let mut sender = upgrade_device(relay, &sender, &entries);
        relay.run_devices(&mut [&mut first, &mut second, &mut sender]);
        for process in [&mut first, &mut second, &mut sender] {
            assert!(is_synced(process));
            assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
        }
    }
}

/// Bug 73.6.
#[test]
fn copies_from_before_an_addition_report_a_loss_and_add_that_member() {
    let ([first, second, third], relay) = ([1, 2, 3].map(create_identity), &mut Default::default());
    let mut entries = found_group(&[&first, &second]);
    let [mut first_copy, mut second_copy] =
        [&first, &second].map(|owner| upgrade_directory(relay, owner, &entries, true));
    relay.run_devices(&mut [&mut first_copy, &mut second_copy]);
    for process in [&mut first_copy, &mut second_copy] {
        assert!(is_synced(process));
        assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
    }

    entries.push(sign_add(&second, &third));
    let mut added = upgrade_device(relay, &third, &entries);
    first_copy.device.request_sync();

    assert_one_group(relay, &mut [&mut added, &mut first_copy, &mut second_copy]);
}

/// Bug 73.6. They cannot differ from a pair that has never added a device.
#[test]
fn snapshots_from_before_an_addition_report_a_loss_once_and_can_add_that_member() {
    let ([first, second, third], relay) = ([1, 2, 3].map(create_identity), &mut Default::default());
    let mut entries = found_group(&[&first, &second]);
    let [mut first_snapshot, mut second_snapshot] =
        [&first, &second].map(|owner| upgrade_device(relay, owner, &entries));
    relay.run_devices(&mut [&mut first_snapshot, &mut second_snapshot]);
    for process in [&mut first_snapshot, &mut second_snapshot] {
        assert!(is_synced(process));
        assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
    }

    entries.push(sign_add(&second, &third));
    let mut added = upgrade_device(relay, &third, &entries);
    let code = added.device.get_link_code().unwrap();
    first_snapshot.device.add_device(&code, true).unwrap();

    assert_one_group(
        relay,
        &mut [&mut added, &mut first_snapshot, &mut second_snapshot],
    );
    assert_eq!(
        list_entries_except_snapshot_report(&mut first_snapshot).len(),
        1
    );
}

/// Bug 33.7. All three may be snapshots that lack the blobs of the dormant member.
#[test]
fn passes_snapshot_report_on_until_the_dormant_member_has_answered() {
    let (members, relay) = ([1, 2, 3, 4].map(create_identity), &mut Default::default());
    let (entries, mut processes) = (found_group(&members.each_ref()), Vec::new());

    for owner in &members {
        processes.push(upgrade_device(relay, owner, &entries));
        relay.run_devices(&mut Vec::from_iter(&mut processes));
        if processes.len() >= 3 {
            let mut added = relay.create_device(false);
            let code = added.device.get_link_code().unwrap();
            processes[0].device.add_device(&code, true).unwrap();
            let mut running = Vec::from_iter(processes.iter_mut().chain([&mut added]));
            relay.run_devices(&mut running);
            let has_dormant_member = processes.len() < members.len();
            assert!(is_synced(&added));
            assert_eq!(added.has_lost_history(), has_dormant_member);
            (processes[0]
                .device
                .remove_device(added.device.get_device_id(), true))
            .unwrap();
            relay.run_devices(&mut Vec::from_iter(&mut processes));
        }
    }

    for process in &mut processes {
        assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
    }
}

#[test]
fn syncs_group_of_one_by_itself() {
    let ([member, removed], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let mut entries = found_group(&[&member, &removed]);
    entries.push(sign_remove(&member, &removed, &[]));

    let mut process = upgrade_device(relay, &member, &entries);

    assert_one_group(relay, &mut [&mut process]);
    assert_eq!(process.list_inbox(), [SNAPSHOT_REPORT]);
}

#[test]
fn serves_new_device_without_confirming_it_and_reports_forced_removal() {
    let ([member, dormant_device], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let entries = found_group(&[&member, &dormant_device]);
    let mut process = upgrade_device(relay, &member, &entries);
    let mut added = relay.create_device(false);
    let code = added.device.get_link_code().unwrap();
    process.device.add_device(&code, true).unwrap();
    process.device.send(None, "note".into()).unwrap();

    relay.run_devices(&mut [&mut process, &mut added]);

    assert_eq!(added.list_blobs_from(member.device_id), ["note"]);
    let mut events = process.events.iter();
    assert!(events.any(|event| matches!(event, Event::Sent { .. })));
    assert_waits_for(&process, &[&dormant_device]);
    assert_waits_for(&added, &[&dormant_device]);

    (process.device.remove_device(dormant_device.device_id, true)).unwrap();
    assert_one_group(relay, &mut [&mut process, &mut added]);
    for process in [&mut process, &mut added] {
        assert!(process.has_lost_history());
    }
}

#[test]
fn reports_no_further_loss_if_every_member_answers_without_heads() {
    let ([founder, added], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let mut founder = upgrade_device(relay, &founder, &found_group(&[&founder, &added]));
    let mut added = upgrade_device(relay, &added, &[]);

    assert_one_group(relay, &mut [&mut founder, &mut added]);

    assert_eq!(founder.list_inbox(), [SNAPSHOT_REPORT]);
    assert_eq!(added.list_inbox().len(), 1);
}

#[test]
fn copy_takes_no_heads_from_status_of_version_1() {
    let ([owner, peer], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let entries = found_group(&[&owner, &peer]);
    upload_record(relay, [&peer, &owner], START, "taken");
    upgrade_device(relay, &owner, &entries);
    upload_full_status(relay, [&peer, &owner]);

    let copy = upgrade_device(relay, &owner, &entries);

    assert!(matches!(copy.events[0], Event::Restored { .. }));
    let state = copy.device.get_sync_state();
    assert!(matches!(state, SyncState::Waiting { .. }), "{state:?}");
}

#[test]
fn waits_for_member_after_import_by_previous_release() {
    let ([owner, peer], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let entries = found_group(&[&owner, &peer]);
    let mut storage = build_storage(&owner, &entries, &[]);
    upgrade_storage(relay, &storage);
    let key = Key::from(Singleton::AwaitedConfirmations);
    storage.delete(&key).unwrap();
    let version = sorrel_wire::codec::encode(&2u32);
    (storage.put(&Key::new(Table::Version), version.into())).unwrap();
    storage.commit().unwrap();

    let mut process = upgrade_storage(relay, &storage);

    assert_waits_for(&process, &[&peer]);
    let mut peer = upgrade_device(relay, &peer, &entries);
    assert_one_group(relay, &mut [&mut process, &mut peer]);
}
