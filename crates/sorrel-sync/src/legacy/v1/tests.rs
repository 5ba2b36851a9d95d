//! Groups of version 1 whose members disagree when they are upgraded.

pub(crate) mod builder;
mod confirmation;
mod first_epoch;
mod fixtures;
mod omissions;
mod schedules;

use std::collections::BTreeSet;

use self::builder::*;
use super::roster::{Change, Cutoff, Entry};
use crate::base::identity::Identity;
use crate::base::identity::tests::create_identity;
use crate::base::record::Position;
use crate::test_support::{SharedStorage, TestDevice, TestRelay};
use crate::{Event, InboxContent, SyncState};

const START: Position = Position {
    seq: 0,
    hash: crate::RecordHash([0; 32]),
};

/// Opens the storage of version 1, and runs the device alone.
fn upgrade_storage(relay: &mut TestRelay, storage: &SharedStorage) -> TestDevice {
    let mut process = relay.open_device(storage).unwrap();
    relay.run_devices(&mut [&mut process]);
    process
}

fn upgrade_device(relay: &mut TestRelay, owner: &Identity, entries: &[Entry]) -> TestDevice {
    upgrade_storage(relay, &build_storage(owner, entries, &[]))
}

/// Requires that `processes` are synced, are the only members, and get a blob from the first.
#[track_caller]
fn assert_one_group(relay: &mut TestRelay, processes: &mut [&mut TestDevice]) {
    relay.run_devices(processes);
    let sender = processes[0].device.send(None, "new".into()).unwrap().sender;
    relay.run_devices(processes);
    let ids = processes
        .iter()
        .map(|process| process.device.get_device_id());
    let expected_ids = BTreeSet::from_iter(ids);
    let members = expected_ids.len();
    for (index, process) in processes.iter_mut().enumerate() {
        assert_eq!(process.list_member_ids(), expected_ids);
        assert_eq!(
            process.device.get_sync_state(),
            SyncState::Synced {
                members,
                deferred_count: 0
            }
        );
        assert!(index == 0 || process.list_blobs_from(sender).ends_with(&["new".into()]));
    }
}

fn sign_removal_with_head(author: &Identity, target: &Identity, head: Position) -> Entry {
    let cutoff = Cutoff {
        heads: vec![head],
        awaited_seq: head.seq,
        ..create_cutoff(target, &[])
    };
    Entry::sign(author, Change::Remove(cutoff))
}

/// The entry of each imported device, which may be a snapshot.
const SNAPSHOT_REPORT: InboxContent = InboxContent::LostHistory {
    cause: crate::LossCause::CopiedDirectory,
};

fn list_entries_except_snapshot_report(process: &mut TestDevice) -> Vec<InboxContent> {
    let mut contents = process.list_inbox();
    let reports = contents.extract_if(.., |content| *content == SNAPSHOT_REPORT);
    assert_eq!(reports.count(), 1);
    contents
}

#[test]
fn skips_first_entry_of_removed_device_and_tells_it() {
    let ([first, second, removed], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let stale = found_group(&[&first, &second, &removed]);
    let entries = [&stale[..], &[sign_remove(&first, &removed, &[])]].concat();
    let mut removed = upgrade_device(relay, &removed, &stale);

    let [mut first, mut second] =
        [&first, &second].map(|owner| upgrade_device(relay, owner, &entries));

    assert!(!first.events.contains(&Event::UpgradeConflict));
    relay.run_devices(&mut [&mut removed]);
    assert_eq!(removed.device.get_sync_state(), SyncState::Removed);
    assert_one_group(relay, &mut [&mut first, &mut second]);
}

#[test]
fn sends_nothing_before_removal_that_first_entry_lacks() {
    let ([first, second, removed], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let stale = found_group(&[&first, &second, &removed]);
    let entries = [&stale[..], &[sign_remove(&first, &removed, &[])]].concat();
    let [mut second, mut removed] =
        [&second, &removed].map(|owner| upgrade_device(relay, owner, &stale));

    let mut first = relay
        .open_device(&build_storage(&first, &entries, &[]))
        .unwrap();
    first.device.send(None, "secret".into()).unwrap();
    relay.run_devices(&mut [&mut first, &mut removed]);

    assert_eq!(removed.device.get_sync_state(), SyncState::Removed);
    assert_eq!(removed.list_inbox(), [SNAPSHOT_REPORT]);
    assert_one_group(relay, &mut [&mut first, &mut second]);
}

#[test]
fn follows_and_then_removes_device_whose_removal_was_only_requested() {
    let ([first, second, leaving], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let entries = found_group(&[&first, &second, &leaving]);
    let storage = build_storage(&first, &entries, &[&leaving]);
    let [mut leaving, mut second] =
        [&leaving, &second].map(|owner| upgrade_device(relay, owner, &entries));

    let mut first = upgrade_storage(relay, &storage);

    assert_one_group(relay, &mut [&mut first, &mut second]);
    relay.run_devices(&mut [&mut leaving]);
    assert_eq!(leaving.device.get_sync_state(), SyncState::Removed);
}

#[test]
fn joins_two_devices_that_were_added_concurrently() {
    let [first, second, first_added, second_added] = [1, 2, 3, 4].map(create_identity);
    let (base, relay) = (found_group(&[&first, &second]), &mut Default::default());
    let first_entries = [&base[..], &[sign_add(&first, &first_added)]].concat();
    let second_entries = [&base[..], &[sign_add(&second, &second_added)]].concat();

    let mut first_added = upgrade_device(relay, &first_added, &first_entries);
    let mut second_added = upgrade_device(relay, &second_added, &second_entries);
    assert_eq!(second_added.device.get_sync_state(), SyncState::NotInGroup);
    let mut second = upgrade_device(relay, &second, &second_entries);
    let mut first = upgrade_device(relay, &first, &first_entries);

    let processes = &mut [&mut second_added, &mut first_added, &mut first, &mut second];
    assert_one_group(relay, processes);
}

#[test]
fn skips_first_entry_of_device_that_removed_one_has_added() {
    let ([member, removed, added], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let base = found_group(&[&member, &removed]);
    upgrade_device(
        relay,
        &added,
        &[&base[..], &[sign_add(&removed, &added)]].concat(),
    );

    let entries = [&base[..], &[sign_remove(&member, &removed, &[])]].concat();
    let mut member = upgrade_device(relay, &member, &entries);

    assert_one_group(relay, &mut [&mut member]);
}

#[test]
fn welcomes_member_that_has_no_bootstrap() {
    let ([founder, added], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let entries = found_group(&[&founder, &added]);
    // Its original had joined, and it is a backup from before that.
    upload_status(relay, [&added, &founder], &[], &[]);
    let mut added = upgrade_device(relay, &added, &[]);
    assert_eq!(added.device.get_sync_state(), SyncState::NotInGroup);

    let mut founder = upgrade_device(relay, &founder, &entries);

    assert_one_group(relay, &mut [&mut founder, &mut added]);
}

#[test]
fn stays_removed_when_stale_member_adds_it_again() {
    let ([founder, adder, removed], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let base = found_group(&[&founder, &adder]);
    let stale = [&base[..], &[sign_add(&adder, &removed)]].concat();
    upload_bootstrap(relay, &removed, &[sign_remove(&founder, &removed, &[])]);
    let mut removed = upgrade_device(relay, &removed, &stale);
    assert_eq!(removed.events, [Event::Removed]);

    upgrade_device(relay, &founder, &base);
    upgrade_device(relay, &adder, &stale);
    relay.run_devices(&mut [&mut removed]);

    assert_eq!(removed.events, [Event::Removed]);
}

#[test]
fn delivers_only_records_that_removal_keeps() {
    let ([remover, dormant_device, removed], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let route = [&removed, &dormant_device];
    let first = upload_record(relay, route, START, "first");
    let head = upload_record(relay, route, first, "second");
    upload_record(relay, route, head, "after the removal");
    upload_record(relay, route, first, "with a kept number");
    let removal = sign_removal_with_head(&remover, &removed, head);
    let mut entries = found_group(&[&remover, &dormant_device, &removed]);
    entries.push(removal);
    upload_status(relay, [&remover, &dormant_device], &[], &entries[3..]);

    let mut dormant_device = upgrade_device(relay, &dormant_device, &entries[..3]);
    assert_eq!(
        dormant_device.list_blobs_from(removed.device_id),
        ["first", "second"]
    );
    let state = dormant_device.device.get_sync_state();
    assert!(
        matches!(&state, SyncState::Waiting { silent_members, .. } if *silent_members == [remover.device_id]),
        "{state:?}"
    );
    let mut remover = upgrade_device(relay, &remover, &entries);
    relay.run_devices(&mut [&mut dormant_device, &mut remover]);

    assert_eq!(
        dormant_device.list_blobs_from(removed.device_id),
        ["first", "second"]
    );
    let (sender, first_seq, last_seq) = (removed.device_id, 3, 3);
    let report = InboxContent::Lost {
        sender,
        first_seq,
        last_seq,
    };
    assert!(dormant_device.list_inbox().contains(&report));
    assert_eq!(
        dormant_device.device.get_sync_state(),
        SyncState::Synced {
            members: 2,
            deferred_count: 0
        }
    );
}

#[test]
fn delivers_records_of_device_that_its_own_target_has_removed() {
    let [dormant_device, remover, removed] = [1, 2, 3].map(create_identity);
    let relay = &mut TestRelay::default();
    upload_record(relay, [&remover, &dormant_device], START, "sent");
    for [author, target] in [[&remover, &removed], [&removed, &remover]] {
        upload_status(
            relay,
            [author, &dormant_device],
            &[],
            &[sign_remove(author, target, &[])],
        );
    }

    let mut dormant_device = upgrade_device(
        relay,
        &dormant_device,
        &found_group(&[&dormant_device, &remover, &removed]),
    );

    assert_eq!(dormant_device.list_blobs_from(remover.device_id), ["sent"]);
    assert_eq!(dormant_device.list_member_ids().len(), 1);
}

#[test]
fn delivers_kept_records_around_gap_and_reports_it() {
    let ([dormant_device, remover, removed], relay) =
        ([1, 2, 3].map(create_identity), &mut Default::default());
    let entries = found_group(&[&dormant_device, &remover, &removed]);
    let first = upload_record(relay, [&removed, &dormant_device], START, "first");
    let (_, evicted) = sign_record(&removed, first, b"evicted");
    let head = upload_record(relay, [&removed, &dormant_device], evicted, "third");
    let removal = sign_removal_with_head(&remover, &removed, head);
    upload_status(relay, [&remover, &dormant_device], &[], &[removal]);
    let mut dormant_device = upgrade_device(relay, &dormant_device, &entries);
    let (missing, silent_members) = (1, vec![remover.device_id]);
    assert_eq!(
        dormant_device.device.get_sync_state(),
        SyncState::Waiting {
            missing,
            silent_members
        }
    );

    dormant_device
        .device
        .remove_device(remover.device_id, true)
        .unwrap();
    relay.run_devices(&mut [&mut dormant_device]);

    assert_eq!(
        dormant_device.list_blobs_from(removed.device_id),
        ["first", "third"]
    );
    let (sender, first_seq, last_seq) = (removed.device_id, 2, 2);
    assert_eq!(
        dormant_device.list_inbox()[1..3],
        [
            // No member has confirmed its heads.
            InboxContent::LostHistory {
                cause: crate::LossCause::NoMemberWithHeads
            },
            InboxContent::Lost {
                sender,
                first_seq,
                last_seq
            }
        ]
    );
}

/// Returns whether a device is safe to wipe, after it and its peer have each reported 50 losses per author.
fn hand_over_after_losses(author_count: u8) -> bool {
    let ([first, second], relay) = ([1, 2].map(create_identity), &mut Default::default());
    let mut entries = found_group(&[&first, &second]);
    for author in (3..3 + author_count).map(create_identity) {
        let head = (0..50).fold(START, |parent, _| {
            let (_, lost) = sign_record(&author, parent, b"lost");
            upload_record(relay, [&author, &first], lost, "received");
            upload_record(relay, [&author, &second], lost, "received")
        });
        entries.push(sign_add(&first, &author));
        entries.push(sign_removal_with_head(&first, &author, head));
    }
    let [mut first, mut second] =
        [&first, &second].map(|owner| upgrade_device(relay, owner, &entries));
    for _ in 0..3 {
        relay.run_devices(&mut [&mut first, &mut second]);
    }
    for process in [&mut first, &mut second] {
        assert_eq!(
            process.device.get_sync_state(),
            SyncState::Synced {
                members: 2,
                deferred_count: 0
            }
        );
    }

    let _handover = first.device.start_handover(None);
    relay.run_devices(&mut [&mut first, &mut second]);
    first.device.check_handover(None).unwrap()
}

/// Bug 20.273.
#[test]
fn hands_over_to_member_with_more_branches_than_a_status_lists() {
    assert!(hand_over_after_losses(2));
    assert!(hand_over_after_losses(42));
}

#[test]
fn waits_for_heads_of_member_and_not_of_removed_device() {
    let [dormant_device, member, removed] = [1, 2, 3].map(create_identity);
    let mut entries = found_group(&[&dormant_device, &member, &removed]);
    entries.push(sign_remove(&dormant_device, &removed, &[]));
    let cutoff_head = Position { seq: 9, ..START };
    let cutoff = Cutoff {
        heads: vec![cutoff_head],
        ..create_cutoff(&removed, &[])
    };
    entries.push(Entry::sign(&member, Change::Remove(cutoff)));
    for (sender, expected_count) in [(&member, 5), (&removed, 0)] {
        let relay = &mut TestRelay::default();
        upload_status(
            relay,
            [sender, &dormant_device],
            &[Position { seq: 5, ..START }],
            &[],
        );

        let mut dormant_device = upgrade_device(relay, &dormant_device, &entries);

        assert_eq!(
            dormant_device.device.get_status().unwrap().missing_count,
            expected_count
        );
    }
}

#[test]
fn leaves_backlog_with_oversized_blob_to_process_with_higher_limit() {
    let ([owner, peer], relay) = ([1, 2].map(create_identity), &mut TestRelay::default());
    let (entries, large_blob) = (found_group(&[&owner, &peer]), "x".repeat(700_000));
    let first = upload_record(relay, [&peer, &owner], START, &large_blob);
    upload_record(relay, [&peer, &owner], first, "small");
    let storage = build_storage(&owner, &entries, &[]);
    let mut limited = relay.open_limited_device(&storage, 600_000);

    relay.run_devices(&mut [&mut limited]);

    assert_eq!(limited.list_inbox(), []);
    let state = limited.device.get_sync_state();
    assert!(matches!(state, SyncState::Waiting { missing: 1, .. }));
    let mut unlimited = upgrade_storage(relay, &storage);
    let expected_blobs = [large_blob, "small".into()];
    assert_eq!(unlimited.list_blobs_from(peer.device_id), expected_blobs);
    relay.run_devices(&mut [&mut limited]);
    let state = limited.device.get_sync_state();
    assert!(matches!(state, SyncState::Waiting { missing: 0, .. }));
}

#[test]
fn accepts_no_addition_that_later_readable_cell_voids() {
    let [dormant_device, founder, removed, remover, void] = [1, 2, 3, 4, 5].map(create_identity);
    let relay = &mut TestRelay::default();
    upload_status(
        relay,
        [&removed, &dormant_device],
        &[],
        &[sign_add(&removed, &void)],
    );
    upload_status(
        relay,
        [&founder, &dormant_device],
        &[],
        &[sign_add(&founder, &remover)],
    );
    upload_status(
        relay,
        [&remover, &dormant_device],
        &[],
        &[sign_remove(&remover, &removed, &[])],
    );

    let mut process = upgrade_device(
        relay,
        &dormant_device,
        &found_group(&[&founder, &dormant_device, &removed]),
    );

    let expected_ids = [dormant_device, founder, remover].map(|member| member.device_id);
    assert_eq!(process.list_member_ids(), expected_ids.into());
}

#[test]
fn continues_backup_of_upgraded_device_as_copy() {
    // Without a cell, the original leaves its first token in the mailbox of the first epoch.
    for blobs in [&["old"][..], &[]] {
        let ([owner, peer], relay) = ([1, 2].map(create_identity), &mut Default::default());
        let entries = found_group(&[&owner, &peer]);
        for blob in blobs {
            upload_record(relay, [&peer, &owner], START, blob);
        }
        let mut original = upgrade_device(relay, &owner, &entries);
        original
            .device
            .send(None, "after the backup".into())
            .unwrap();
        relay.run_devices(&mut [&mut original]);

        let mut copy = upgrade_device(relay, &owner, &entries);

        assert!(matches!(copy.events[0], Event::Restored { .. }));
        assert!(matches!(
            copy.device.get_sync_state(),
            SyncState::Waiting { .. }
        ));
        relay.run_devices(&mut [&mut original, &mut copy]);
        assert_eq!(copy.list_blobs_from(peer.device_id), blobs);
        assert_eq!(copy.list_blobs_from(owner.device_id), ["after the backup"]);
    }
}

#[test]
fn starts_log_of_group_that_concurrent_additions_have_overfilled() {
    let create = |seed| {
        Identity::new(
            crate::base::identity::Secret([seed; 32]),
            "n".repeat(crate::MAX_NAME_BYTES),
        )
    };
    let (devices, relay) = (
        Vec::from_iter((0..120).map(create)),
        &mut Default::default(),
    );
    let mut entries = found_group(&[&devices[0]]);
    entries.extend(devices.windows(2).map(|pair| sign_add(&pair[0], &pair[1])));
    let last = &devices[119];
    for index in 0..68 {
        entries.push(sign_remove(
            last,
            &devices[index],
            &entries[index..index + 2],
        ));
    }

    let mut process = upgrade_device(relay, last, &entries);

    assert_eq!(process.list_member_ids().len(), crate::MAX_GROUP_DEVICES);
}
