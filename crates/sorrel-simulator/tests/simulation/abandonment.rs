//! A restricted device that accepts the loss of what silent members hold.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, MINUTE, Presence, ShardLoss, Simulation,
};
use sorrel_sync::{BlobState, DeviceError, InboxContent, SyncState, WaitCause};

use crate::{
    add_restricted_device, assert_waiting, evict_copies, send_until_sent, wake_and_converge,
};

/// Returns two dormant holders and a restricted device that waits for them, three evicted blobs and a later one.
fn create_waiting_device() -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let device = add_restricted_device(&mut simulation, author);
    simulation.set_presence(device, Presence::Asleep);
    let mut blobs = send_until_sent(&mut simulation, author, 3);
    evict_copies(&mut simulation, device);
    simulation.set_presence(holder, Presence::Asleep);
    blobs.extend(send_until_sent(&mut simulation, author, 1));
    simulation.set_presence(author, Presence::Asleep);
    simulation.set_presence(device, Presence::Online);
    assert_waiting(&mut simulation, device, 3);
    (simulation, [author, holder, device], blobs)
}

fn abandon_member(simulation: &mut Simulation, device: DeviceHandle, member: DeviceHandle) {
    let result = simulation.request_removal(device, simulation.get_device_id(member), true);
    assert!(
        matches!(result, Err(DeviceError::NotRemoved { .. })),
        "{result:?}"
    );
}

#[test]
fn defers_blobs_once_every_silent_member_is_abandoned_and_receives_them_if_one_returns() {
    let (mut simulation, [author, holder, device], blobs) = create_waiting_device();
    abandon_member(&mut simulation, device, author);
    simulation.restart(device);
    assert_waiting(&mut simulation, device, 3);
    abandon_member(&mut simulation, device, holder);
    simulation.run_for(MINUTE);

    assert_eq!(
        simulation.get_sync_state(device),
        SyncState::Synced {
            members: 3,
            deferred_count: 3
        }
    );
    assert_eq!(simulation.list_lost_blobs(device), []);
    assert_eq!(simulation.list_inbox(device), &blobs[3..]);

    wake_and_converge(&mut simulation);
    simulation.run_for(MINUTE);
    assert_eq!(
        simulation.list_inbox(device),
        [&blobs[3..], &blobs[..3]].concat()
    );
}

#[test]
fn abandons_nobody_without_force() {
    let (mut simulation, [author, holder, device], _) = create_waiting_device();
    for member in [author, holder] {
        let result = simulation.request_removal(device, simulation.get_device_id(member), false);
        assert!(
            matches!(result, Err(DeviceError::NotPermitted)),
            "{result:?}"
        );
    }
    assert_waiting(&mut simulation, device, 3);
}

/// Returns a dormant author, two restricted devices that lack its heads, and its blob. The first of
/// the two has abandoned every silent member. The second is a copy, and so is the first without `has_wipe`.
fn create_devices_without_heads(has_wipe: bool) -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(2);
    let [author] = simulation.create_group();
    let originals = [(); 2].map(|()| add_restricted_device(&mut simulation, author));
    let backups = originals.map(|device| simulation.take_closed_backup(device));
    if has_wipe {
        simulation.set_presence(originals[0], Presence::Asleep);
    }
    let blobs = send_until_sent(&mut simulation, author, 1);
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);
    simulation.set_presence(originals[0], Presence::Asleep);
    simulation.destroy(originals[1]);
    let second = simulation.restore_backup(&backups[1]);
    simulation.run_for(MINUTE);
    let first = if has_wipe {
        simulation.wipe_relay();
        simulation.run_sessions(DAY, 2);
        simulation.set_presence(originals[0], Presence::Online);
        originals[0]
    } else {
        simulation.destroy(originals[0]);
        simulation.restore_backup(&backups[0])
    };
    simulation.run_sessions(7 * DAY, 7);
    abandon_silent_members(&mut simulation, first);
    (simulation, [author, first, second], blobs)
}

/// Requires that `device` is `waiting`, and afterwards `synced` with a loss report without a size.
#[track_caller]
fn abandon_silent_members(simulation: &mut Simulation, device: DeviceHandle) {
    let state = simulation.get_sync_state(device);
    let SyncState::Waiting { silent_members, .. } = state else {
        panic!("{device:?} has state={state:?}");
    };
    for member_id in silent_members {
        simulation
            .request_removal(device, member_id, true)
            .unwrap_err();
    }
    simulation.run_for(MINUTE);
    let state = simulation.get_sync_state(device);
    assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
    let entries = simulation.read_stored_inbox(device);
    assert!(
        entries
            .iter()
            .any(|entry| matches!(entry.content, InboxContent::LostHistory { .. }))
    );
}

#[test]
fn abandonment_causes_no_loss_report_on_another_device() {
    for has_wipe in [false, true] {
        let (mut simulation, [_, first, second], blobs) = create_devices_without_heads(has_wipe);
        assert_waiting(&mut simulation, second, 0);
        assert!(simulation.read_stored_inbox(second).is_empty());

        simulation.stop_faults();
        assert!(simulation.run_until_converged_with_removals());

        for device in [first, second] {
            assert_eq!(simulation.list_inbox(device), blobs, "has_wipe={has_wipe}");
        }
    }
}

#[test]
fn two_devices_that_have_abandoned_every_member_with_heads_exchange_blobs() {
    for has_wipe in [false, true] {
        let (mut simulation, [author, first, second], _) = create_devices_without_heads(has_wipe);
        simulation.destroy(author);

        abandon_silent_members(&mut simulation, second);

        simulation.assert_silence();
        let blob = simulation.send_blob(first, b"note");
        simulation.run_for(MINUTE);
        assert_eq!(simulation.list_inbox(second), [blob], "has_wipe={has_wipe}");
        // After the wipe, the author may have ended this epoch.
        let is_sent = simulation.get_blob_state(blob) == BlobState::Sent;
        assert_eq!(is_sent, !has_wipe);
    }
}

#[test]
fn blob_becomes_sent_only_once_the_member_that_a_recovery_has_abandoned_returns() {
    for has_later_epoch in [true, false] {
        let mut simulation = Simulation::from_seed(3);
        let [phone] = simulation.create_group();
        let tablet = add_restricted_device(&mut simulation, phone);
        simulation.set_presence(tablet, Presence::Asleep);
        let recipient = match has_later_epoch {
            true => simulation.add_dormant_device(phone),
            false => phone,
        };
        simulation.set_presence(phone, Presence::Asleep);
        simulation.wipe_relay();
        simulation.set_presence(tablet, Presence::Online);
        simulation.run_for(MINUTE);
        abandon_silent_members(&mut simulation, tablet);

        let blob = simulation.send_blob(tablet, b"note");
        simulation.restart(tablet);
        simulation.run_sessions(DAY, 2);

        assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
        let wait_cause = simulation.get_status(tablet).wait_cause;
        assert_eq!(wait_cause, Some(WaitCause::RelayDataLoss));
        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(recipient), [blob]);
    }
}

#[test]
fn members_that_have_abandoned_each_other_get_sent_once_all_have_answered() {
    let mut simulation = Simulation::from_seed(4);
    let [phone] = simulation.create_group();
    let devices = [(); 2].map(|()| add_restricted_device(&mut simulation, phone));
    let change_id = simulation.request_departure(phone, false).unwrap();
    simulation.wait_for_change(phone, change_id).unwrap();
    simulation.run_until_converged();
    simulation.set_presences(&devices, Presence::Asleep);
    for device in devices {
        simulation.wipe_relay();
        simulation.set_presence(device, Presence::Online);
        simulation.run_for(MINUTE);
        abandon_silent_members(&mut simulation, device);
        simulation.set_presence(device, Presence::Asleep);
    }

    let blob = simulation.send_blob(devices[0], b"note");
    wake_and_converge(&mut simulation);

    assert_eq!(simulation.get_blob_state(blob), BlobState::Delivered);
}

/// The loss spares the adder's status for the new device. It might have taken the seal of a later epoch.
#[test]
fn new_device_takes_no_status_from_before_a_loss_for_the_answer_of_an_abandoned_member() {
    let mut simulation = Simulation::from_seed(6);
    let [phone] = simulation.create_group();
    let (tablet, link_code) = simulation.link_device();
    simulation.drop_updates(phone, tablet);
    let change_id = (simulation.request_addition(phone, &link_code, false)).unwrap();
    simulation.run_until(|simulation| simulation.list_roster(tablet).contains(&phone));
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.cancel_update_faults();
    simulation.wait_for_change(phone, change_id).unwrap();
    let cells = simulation.copy_cells(tablet);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.lose_relay_shards(u8::MAX, ShardLoss::Everything);
    simulation.restore_cells(tablet, &cells);
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    abandon_member(&mut simulation, tablet, phone);
    let blob = simulation.send_blob(tablet, b"note");
    simulation.run_for(MINUTE);

    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
}

/// The remainder of bug 33.5, which the fault model lists.
#[test]
#[should_panic(expected = "synced after removal")]
fn removed_device_that_abandons_its_remover_after_a_loss_is_not_synced() {
    let mut simulation = Simulation::from_seed(7);
    let [phone] = simulation.create_group();
    let tablet = add_restricted_device(&mut simulation, phone);
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.force_removal(phone, tablet);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    abandon_member(&mut simulation, tablet, phone);
    simulation.run_for(MINUTE);
}
