//! The defaults for cases of `docs/fault-model.md` that no algorithm can decide.

use std::time::Duration;

use sorrel_simulator::device::{DAY, MINUTE, Presence, Simulation};
use sorrel_sync::{BlobState, SyncState};

use crate::{
    SMALL_BLOB_BYTES, add_restricted_device, has_lost_history, wait_until_synced, wake_and_converge,
};

#[test]
fn clones_with_one_pending_change_share_one_roster() {
    for delay_ms in (0..400).step_by(20) {
        let mut simulation = Simulation::from_seed(1);
        let [phone, laptop, tablet] = simulation.create_group();
        simulation.set_presence(phone, Presence::Offline);
        let tablet_id = simulation.get_device_id(tablet);
        let change_id = simulation.request_removal(phone, tablet_id, false).unwrap();
        let backup = simulation.take_closed_backup(phone);

        simulation.set_presence(phone, Presence::Online);
        simulation.run_for(Duration::from_millis(delay_ms));
        let clone = simulation.restore_snapshot(&backup);

        let results = [phone, clone].map(|device| simulation.wait_for_change(device, change_id));
        assert!(simulation.run_until_converged_with_removals());
        let roster = simulation.list_roster(laptop);
        assert_eq!(
            results.map(|result| result.is_err()),
            [roster.contains(&tablet); 2]
        );
        for device in [phone, clone] {
            assert_eq!(
                simulation.list_roster(device),
                roster,
                "delay_ms={delay_ms}"
            );
        }
    }
}

#[test]
fn added_device_stays_outside_if_nobody_can_repeat_its_welcome() {
    let mut simulation = Simulation::from_seed(2);
    let [phone] = simulation.create_group();
    let laptop = simulation.add_dormant_device(phone);
    let new_phone = simulation.add_device(phone);
    wait_until_synced(&mut simulation, new_phone);
    simulation.destroy(phone);
    simulation.wipe_relay();

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_sessions(7 * DAY, 7);

    assert_eq!(simulation.get_sync_state(laptop), SyncState::NotInGroup);
    for device in [phone, laptop] {
        simulation.force_removal(new_phone, device);
    }
    wake_and_converge(&mut simulation);
}

#[test]
fn dormant_device_waits_if_nobody_can_repeat_the_entry_that_it_has_missed() {
    let mut simulation = Simulation::from_seed(3);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.force_removal(phone, laptop);
    simulation.destroy(phone);
    simulation.wipe_relay();

    simulation.set_presence(laptop, Presence::Online);
    let blobs = simulation.send_blobs(laptop, 1, SMALL_BLOB_BYTES);
    simulation.run_sessions(30 * DAY, 7);

    assert!(matches!(
        simulation.get_sync_state(laptop),
        SyncState::Waiting { .. }
    ));
    assert_eq!(simulation.get_blob_state(blobs[0]), BlobState::Queued);
}

/// The tablet sees the same whether or not the silent phone has removed it.
#[test]
fn restricted_device_waits_after_a_loss_until_its_app_abandons_the_silent_member() {
    for is_removed in [false, true] {
        let mut simulation = Simulation::from_seed(4);
        let [phone] = simulation.create_group();
        let tablet = add_restricted_device(&mut simulation, phone);
        simulation.set_presence(tablet, Presence::Asleep);
        if is_removed {
            simulation.force_removal(phone, tablet);
            simulation.run_for(MINUTE);
        }
        simulation.set_presence(phone, Presence::Asleep);
        simulation.wipe_relay();

        simulation.set_presence(tablet, Presence::Online);
        let blob = simulation.send_blob(tablet, b"note");
        simulation.run_sessions(30 * DAY, 7);

        let expected = SyncState::Waiting {
            missing: 0,
            silent_members: vec![simulation.get_device_id(phone)],
        };
        assert_eq!(simulation.get_sync_state(tablet), expected);
        assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
        wake_and_converge(&mut simulation);
        let state = simulation.get_sync_state(tablet);
        assert_eq!(state == SyncState::Removed, is_removed);
    }
}

/// The backup sees the same as a directory that was moved before its first sync.
#[test]
fn first_backup_of_a_founder_reports_a_loss_and_delivers_its_blob_once_a_member_has_synced() {
    let mut simulation = Simulation::from_seed(5);
    let phone = simulation.create_founder();
    let backup = simulation.take_closed_backup(phone);
    let laptop = simulation.add_device(phone);
    simulation.run_until_converged();
    simulation.destroy(phone);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.wipe_relay();

    let restored = simulation.restore_backup(&backup);
    let blob = simulation.send_blob(restored, b"note");
    simulation.run_for(MINUTE);

    assert!(has_lost_history(&mut simulation, restored));
    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());
    assert_eq!(simulation.list_inbox(laptop), [blob]);
}

/// Even a restricted member can end an epoch, and then reads its old mailbox no more.
#[test]
fn no_blob_is_sent_after_a_loss_beside_a_dormant_restricted_member() {
    let mut simulation = Simulation::from_seed(6);
    let [phone] = simulation.create_group();
    let tablet = add_restricted_device(&mut simulation, phone);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.inject_seal(tablet);
    simulation.run_for(MINUTE);
    assert!(simulation.get_epoch(tablet) > simulation.get_epoch(phone));
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.wipe_relay();

    simulation.set_presence(phone, Presence::Online);
    let blob = simulation.send_blob(phone, b"note");
    simulation.run_sessions(DAY, 2);
    let state = simulation.get_blob_state(blob);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_inbox(tablet), []);
    assert_eq!(state, BlobState::Queued);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(tablet), [blob]);
}
