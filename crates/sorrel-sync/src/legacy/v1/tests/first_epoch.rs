//! Removed devices, backups and relay data loss during the agreement on epoch 0.

use super::*;
use crate::MAX_NAME_BYTES;
use crate::base::identity::Secret;

/// Returns the rosters from before and after the first of `devices` has removed the last.
fn build_rosters(devices: &[&Identity]) -> [Vec<Entry>; 2] {
    let stale = found_group(devices);
    let removal = sign_remove(devices[0], devices[devices.len() - 1], &[]);
    [stale.clone(), [stale, vec![removal]].concat()]
}

fn reconnect_device(relay: &mut TestRelay, process: &TestDevice) -> TestDevice {
    relay.open_device(process.device.get_storage()).unwrap()
}

#[test]
fn keeps_group_whole_when_removed_device_upgrades_first() {
    for is_remover_first in [false, true] {
        let [remover, unaware, removed] = [1, 2, 3].map(create_identity);
        let [stale, entries] = build_rosters(&[&remover, &unaware, &removed]);
        let relay = &mut TestRelay::default();
        let mut removed = upgrade_device(relay, &removed, &stale);
        let mut upgrades = [(&unaware, &stale), (&remover, &entries)];
        upgrades.rotate_left(is_remover_first.into());

        let [mut first, mut second] =
            upgrades.map(|(owner, entries)| upgrade_device(relay, owner, entries));

        assert_one_group(relay, &mut [&mut first, &mut second]);
        assert_one_group(relay, &mut [&mut second, &mut first]);
        relay.run_devices(&mut [&mut removed]);
        assert_eq!(removed.device.get_sync_state(), SyncState::Removed);
        assert_eq!(removed.list_inbox(), []);
        assert!(
            ![first.events, second.events]
                .concat()
                .contains(&Event::UpgradeConflict)
        );
    }
}

#[test]
fn resumes_removal_from_skipped_log_after_crash_at_any_commit() {
    let [remover, unaware, removed] = [1, 2, 3].map(create_identity);
    let [stale, entries] = build_rosters(&[&remover, &unaware, &removed]);
    for commit_count in 0..20 {
        let relay = &mut TestRelay::default();
        upgrade_device(relay, &removed, &stale);
        let mut unaware = upgrade_device(relay, &unaware, &stale);
        let storage = build_storage(&remover, &entries, &[]);
        let mut interrupted = relay.open_device(&storage).unwrap();
        for _ in 0..commit_count {
            relay.run_commit(&mut interrupted);
        }

        let mut remover = upgrade_storage(relay, &storage);

        assert_one_group(relay, &mut [&mut remover, &mut unaware]);
    }
}

#[test]
fn discards_blobs_and_additions_of_removed_device_that_upgrades_first() {
    let [remover, removed, later] = [1, 2, 3].map(create_identity);
    let [stale, mut entries] = build_rosters(&[&remover, &removed]);
    entries.push(sign_add(&remover, &later));
    let (relay, sender) = (&mut TestRelay::default(), removed.device_id);
    let mut removed = upgrade_device(relay, &removed, &stale);
    let mut added = relay.create_device(false);
    let code = added.device.get_link_code().unwrap();
    removed.device.add_device(&code, true).unwrap();
    removed.device.send(None, "injected".into()).unwrap();
    relay.run_devices(&mut [&mut removed, &mut added]);

    let [mut remover, mut later] =
        [&remover, &later].map(|owner| upgrade_device(relay, owner, &entries));

    assert_one_group(relay, &mut [&mut later, &mut remover]);
    assert!(remover.list_blobs_from(sender).is_empty());
    let (first_seq, last_seq) = (1, 1);
    assert!(remover.list_inbox().contains(&InboxContent::Lost {
        sender,
        first_seq,
        last_seq
    }));
    relay.run_devices(&mut [&mut added]);
    assert_eq!(added.device.get_sync_state(), SyncState::Removed);
    assert!(!later.events.contains(&Event::UpgradeConflict));
}

#[test]
fn leaves_log_in_which_removed_device_has_removed_member() {
    let [remover, target, unaware, removed] = [1, 2, 3, 4].map(create_identity);
    let [stale, entries] = build_rosters(&[&remover, &target, &unaware, &removed]);
    let relay = &mut TestRelay::default();
    let [mut removed, unaware] =
        [&removed, &unaware].map(|owner| upgrade_device(relay, owner, &stale));
    (removed.device.remove_device(target.device_id, true)).unwrap();
    relay.run_devices(&mut [&mut removed]);

    let [mut remover, mut target] =
        [&remover, &target].map(|owner| upgrade_device(relay, owner, &entries));

    relay.run_devices(&mut [&mut remover, &mut target]);
    for process in [&mut remover, &mut target] {
        assert!(process.events.contains(&Event::UpgradeConflict));
        let state = process.device.get_sync_state();
        assert_eq!(
            state,
            SyncState::Synced {
                members: 3,
                deferred_count: 0
            }
        );
    }
    assert_conflict_at_next_sync(relay, &unaware);
}

#[test]
fn keeps_group_whole_in_any_order_with_member_that_removed_devices_lack() {
    let [remover, unaware, removed, other_removed, later] = [1, 2, 3, 4, 5].map(create_identity);
    let [stale, mut entries] = build_rosters(&[&remover, &unaware, &other_removed, &removed]);
    entries.push(sign_remove(&remover, &other_removed, &[]));
    entries.push(sign_add(&remover, &later));
    for (permutation_index, is_removed_online) in (0..24).flat_map(|i| [(i, false), (i, true)]) {
        // A failed assertion shows the captured output.
        println!("permutation_index={permutation_index} is_removed_online={is_removed_online}");
        let relay = &mut TestRelay::default();
        let mut upgrades = vec![
            (&unaware, &stale),
            (&later, &entries),
            (&remover, &entries),
            (&other_removed, &stale),
        ];
        let mut processes = vec![upgrade_device(relay, &removed, &stale)];

        for divisor in [6, 2, 1, 1] {
            let (owner, entries) = upgrades.remove(permutation_index / divisor % upgrades.len());
            processes.push(upgrade_device(relay, owner, entries));
            if is_removed_online {
                processes[0] = upgrade_storage(relay, processes[0].device.get_storage());
            }
        }

        relay.run_devices(&mut Vec::from_iter(&mut processes));
        processes.retain(|process| process.device.get_sync_state() != SyncState::Removed);
        assert_one_group(relay, &mut Vec::from_iter(&mut processes));
        let expected_ids = [&remover, &unaware, &later].map(|member| member.device_id);
        assert_eq!(processes[0].list_member_ids(), expected_ids.into());
    }
}

#[test]
fn keeps_group_whole_when_endorsement_races_with_second_log() {
    let [remover, unaware, removed, later] = [1, 2, 3, 4].map(create_identity);
    let [stale, mut entries] = build_rosters(&[&remover, &unaware, &removed]);
    entries.push(sign_add(&remover, &later));
    for (commit_count, is_restarted) in (0..12).flat_map(|count| [(count, false), (count, true)]) {
        let relay = &mut TestRelay::default();
        upgrade_device(relay, &removed, &stale);
        let storage = build_storage(&unaware, &stale, &[]);
        let mut unaware = relay.open_device(&storage).unwrap();
        for _ in 0..commit_count {
            relay.run_commit(&mut unaware);
        }

        let mut later = upgrade_device(relay, &later, &entries);
        if is_restarted {
            unaware = reconnect_device(relay, &unaware);
        }
        relay.run_devices(&mut [&mut unaware]);

        let mut remover = upgrade_device(relay, &remover, &entries);
        assert_one_group(relay, &mut [&mut later, &mut remover, &mut unaware]);
    }
}

/// Returns the rosters of `removed`, of `unaware`, which has joined just before that removal, and of the others.
fn build_rosters_with_unlisted_members(
    [remover, removed, unaware, later]: &[Identity; 4],
) -> [Vec<Entry>; 3] {
    let [stale, mut entries] = build_rosters(&[remover, removed]);
    entries.insert(stale.len(), sign_add(remover, unaware));
    entries.push(sign_add(remover, later));
    let unaware_entries = entries[..=stale.len()].to_vec();
    [stale, unaware_entries, entries]
}

#[test]
fn keeps_group_whole_when_removed_device_adds_unlisted_member() {
    let identities = [1, 2, 3, 4].map(create_identity);
    let [stale, unaware_entries, entries] = build_rosters_with_unlisted_members(&identities);
    let [remover, removed, unaware, later] = &identities;
    for (permutation_index, online_count) in (0..6).flat_map(|i| [(i, 0), (i, 1), (i, 4)]) {
        println!("permutation_index={permutation_index} online_count={online_count}");
        let relay = &mut TestRelay::default();
        let mut upgrades = vec![
            (unaware, &unaware_entries),
            (later, &entries),
            (remover, &entries),
        ];
        let mut processes = vec![upgrade_device(relay, removed, &stale)];

        for divisor in [2, 1, 1] {
            let (owner, entries) = upgrades.remove(permutation_index / divisor % upgrades.len());
            processes.push(upgrade_device(relay, owner, entries));
            for process in processes.iter_mut().take(online_count) {
                *process = upgrade_storage(relay, process.device.get_storage());
            }
        }

        relay.run_devices(&mut Vec::from_iter(&mut processes));
        assert_eq!(processes[0].device.get_sync_state(), SyncState::Removed);
        assert_one_group(relay, &mut Vec::from_iter(&mut processes[1..]));
    }
}

#[test]
fn starts_second_log_while_no_unlisted_member_is_added() {
    let identities = [1, 2, 3, 4].map(create_identity);
    let [stale, unaware_entries, entries] = build_rosters_with_unlisted_members(&identities);
    let ([_, removed, unaware, later], relay) = (&identities, &mut TestRelay::default());
    upgrade_device(relay, removed, &stale);
    let mut unaware = upgrade_device(relay, unaware, &unaware_entries);

    let mut process = upgrade_device(relay, later, &entries);

    process.device.send(None, "note".into()).unwrap();
    relay.run_devices(&mut [&mut process, &mut unaware]);
    assert_eq!(unaware.list_blobs_from(later.device_id), ["note"]);
}

/// Until `later` upgrades, nothing tells `unaware` that its adder was removed.
#[test]
fn member_that_has_followed_a_removed_device_stops_at_the_second_log() {
    let identities = [1, 2, 3, 4].map(create_identity);
    let [stale, unaware_entries, mut entries] = build_rosters_with_unlisted_members(&identities);
    let ([remover, removed, unaware, later], relay) = (&identities, &mut TestRelay::default());
    entries.push(sign_remove(later, remover, &entries));
    let mut removed = upgrade_device(relay, removed, &stale);
    let mut unaware = upgrade_device(relay, unaware, &unaware_entries);
    removed = upgrade_storage(relay, removed.device.get_storage());
    relay.run_devices(&mut [&mut unaware, &mut removed]);
    assert!(
        unaware
            .list_member_ids()
            .contains(&removed.device.get_device_id())
    );

    let process = upgrade_device(relay, later, &entries);

    assert!(process.events.contains(&Event::UpgradeConflict));
    assert_conflict_at_next_sync(relay, &unaware);
}

fn assert_conflict_at_next_sync(relay: &mut TestRelay, process: &TestDevice) {
    let events = upgrade_storage(relay, process.device.get_storage()).events;
    assert!(
        events.ends_with(&[Event::UpgradeConflict, Event::Forked]),
        "{events:?}"
    );
    assert!(
        !events
            .iter()
            .any(|event| matches!(event, Event::Synced { .. }))
    );
}

#[test]
fn ignores_second_log_of_device_that_was_removed_after_the_upgrade() {
    let [winner, member, dormant, stolen] = [1, 2, 3, 4].map(create_identity);
    let mut entries = found_group(&[&winner, &member, &dormant, &stolen]);
    let relay = &mut TestRelay::default();
    let [mut first, mut second] =
        [&winner, &member].map(|owner| upgrade_device(relay, owner, &entries));
    first.device.remove_device(stolen.device_id, true).unwrap();
    relay.run_devices(&mut [&mut first, &mut second]);

    entries.push(sign_remove(&stolen, &winner, &entries));
    upgrade_device(relay, &stolen, &entries);

    let state = upgrade_storage(relay, second.device.get_storage())
        .device
        .get_sync_state();
    assert!(
        matches!(state, SyncState::Synced { members: 3, .. }),
        "{state:?}"
    );
}

#[test]
fn ignores_second_log_of_device_that_winner_has_removed() {
    let [winner, unaware, removed, injected] = [1, 2, 3, 4].map(create_identity);
    let [stale, entries] = build_rosters(&[&winner, &unaware, &removed]);
    let own_changes = [
        sign_remove(&removed, &winner, &stale),
        sign_add(&removed, &injected),
    ];
    for author in [&removed, &injected] {
        let relay = &mut TestRelay::default();
        let mut winner = upgrade_device(relay, &winner, &entries);
        upgrade_device(relay, author, &[&stale[..], &own_changes].concat());

        let mut unaware = upgrade_device(relay, &unaware, &stale);

        assert_one_group(relay, &mut [&mut unaware, &mut winner]);
    }
}

#[test]
fn skips_endorsement_of_entry_in_which_removed_device_excludes_its_remover() {
    let [remover, unaware, removed] = [1, 2, 3].map(create_identity);
    let [stale, entries] = build_rosters(&[&remover, &unaware, &removed]);
    let own_removal = sign_remove(&removed, &remover, &stale);
    let relay = &mut TestRelay::default();
    upgrade_device(relay, &removed, &[&stale[..], &[own_removal]].concat());
    upgrade_device(relay, &unaware, &stale);

    let remover = upgrade_device(relay, &remover, &entries);

    assert!(remover.events.contains(&Event::UpgradeConflict));
    let state = remover.device.get_sync_state();
    assert!(matches!(state, SyncState::Waiting { .. }), "{state:?}");
}

#[test]
fn removes_device_that_knows_of_its_removal() {
    for is_removed_first in [false, true] {
        let [remover, unaware, removed] = [1, 2, 3].map(create_identity);
        let [stale, entries] = build_rosters(&[&remover, &unaware, &removed]);
        let relay = &mut TestRelay::default();
        let mut upgrades = [(&unaware, &stale), (&removed, &entries)];
        upgrades.rotate_left(is_removed_first.into());
        let mut processes = upgrades.map(|(owner, entries)| upgrade_device(relay, owner, entries));
        processes.rotate_left(is_removed_first.into());
        assert_eq!(processes[1].events, [Event::Removed]);

        let mut process = upgrade_storage(relay, processes[0].device.get_storage());

        let expected_ids = [remover.device_id, unaware.device_id];
        assert_eq!(process.list_member_ids(), expected_ids.into());
    }
}

#[test]
fn backup_adds_no_device_beyond_listed_removals() {
    let (devices, relay) = (
        Vec::from_iter((0..81).map(create_identity)),
        &mut Default::default(),
    );
    let mut entries = found_group(&Vec::from_iter(&devices));
    let backup_entries = entries[..41].to_vec();
    let removals = devices[1..].iter();
    entries.extend(removals.map(|removed| sign_remove(&devices[0], removed, &[])));
    let mut original = upgrade_device(relay, &devices[0], &entries);

    let mut backup = upgrade_device(relay, &devices[0], &backup_entries);

    assert_one_group(relay, &mut [&mut original, &mut backup]);
}

#[test]
fn backup_adds_no_removed_device_that_winner_has_not_known() {
    let [winner, remover, restored, removed] = [1, 2, 3, 4].map(create_identity);
    let mut entries = found_group(&[&winner, &remover, &restored, &removed]);
    entries.push(sign_remove(&remover, &removed, &[]));
    let relay = &mut TestRelay::default();
    let mut winner = upgrade_device(relay, &winner, &entries[..3]);
    let mut remover = upgrade_device(relay, &remover, &entries);

    let mut restored = upgrade_device(relay, &restored, &entries[..4]);

    assert_one_group(relay, &mut [&mut restored, &mut winner, &mut remover]);
}

#[test]
fn backup_follows_author_with_long_chain_of_adders() {
    let create = |seed| Identity::new(Secret([seed; 32]), "n".repeat(MAX_NAME_BYTES));
    let (devices, relay) = (Vec::from_iter((0..50).map(create)), &mut Default::default());
    let mut entries = found_group(&[&devices[0]]);
    entries.extend(devices.windows(2).map(|pair| sign_add(&pair[0], &pair[1])));
    let mut newest = upgrade_device(relay, &devices[49], &entries);
    newest.device.send(None, "note".into()).unwrap();

    let mut backup = upgrade_device(relay, &devices[0], &entries[..1]);

    relay.run_devices(&mut [&mut newest, &mut backup]);
    assert_eq!(backup.list_blobs_from(devices[49].device_id), ["note"]);
    assert!(!backup.events.contains(&Event::UpgradeConflict));
}

#[test]
fn continues_backup_without_roster_as_copy() {
    for is_original_winner in [false, true] {
        let ([founder, added], relay) = ([1, 2].map(create_identity), &mut Default::default());
        let entries = found_group(&[&founder, &added]);
        upload_bootstrap(relay, &added, &entries);
        let mut owners = [&founder, &added];
        owners.rotate_left(is_original_winner.into());
        let [mut first, mut second] = owners.map(|owner| upgrade_device(relay, owner, &entries));

        let mut backup = upgrade_device(relay, &added, &[]);

        assert!(matches!(backup.events[0], Event::Restored { .. }));
        assert_one_group(relay, &mut [&mut first, &mut second, &mut backup]);
    }
}

/// Returns two upgraded members and the storage of a third, after the relay has lost all its data.
fn erase_relay_of_partly_upgraded_group(relay: &mut TestRelay) -> ([TestDevice; 2], SharedStorage) {
    let [first, second, late] = [1, 2, 3].map(create_identity);
    let entries = found_group(&[&first, &second, &late]);
    let [mut first, mut second] =
        [&first, &second].map(|owner| upgrade_device(relay, owner, &entries));
    first.device.send(None, "erased".into()).unwrap();
    relay.run_devices(&mut [&mut first, &mut second]);
    relay.erase_data();
    let processes = [first, second].map(|process| reconnect_device(relay, &process));
    (processes, build_storage(&late, &entries, &[]))
}

#[test]
fn joins_its_group_after_relay_data_loss() {
    let relay = &mut TestRelay::default();
    let ([mut first, mut second], storage) = erase_relay_of_partly_upgraded_group(relay);
    relay.run_devices(&mut [&mut first, &mut second]);

    let mut late = upgrade_storage(relay, &storage);

    assert_one_group(relay, &mut [&mut late, &mut first, &mut second]);
    let (inbox, cause) = (late.list_inbox(), crate::LossCause::RelayDataLoss);
    assert!(inbox.len() == 2 && inbox.contains(&InboxContent::LostHistory { cause }));
    assert_eq!(
        late.list_blobs_from(first.device.get_device_id()),
        ["erased"]
    );
}

#[test]
fn reports_fork_if_late_device_precedes_recovery() {
    let relay = &mut TestRelay::default();
    let ([mut first, mut second], storage) = erase_relay_of_partly_upgraded_group(relay);
    upgrade_storage(relay, &storage);

    relay.run_devices(&mut [&mut first, &mut second]);

    for process in [first, second, upgrade_storage(relay, &storage)] {
        assert_eq!(process.device.get_sync_state(), SyncState::Forked);
    }
}
