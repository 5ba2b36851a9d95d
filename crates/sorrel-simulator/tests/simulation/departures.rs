//! A `Leave` beside a send, and when the relay loses it and the `Empty` entry that follows it.

use std::time::Duration;

use sorrel_simulator::device::{DeviceHandle, MINUTE, Presence, SECOND, Simulation};
use sorrel_sync::{DeviceError, Rejection, SyncState};

use crate::{send_until_sent, wake_and_converge};

/// The tablet has left, which neither member knows. Every device is asleep.
fn create_group_with_unseen_departure() -> (Simulation, [DeviceHandle; 3]) {
    let mut simulation = Simulation::from_seed(1);
    let devices @ [phone, laptop, tablet] = simulation.create_group();
    simulation.set_presences(&[phone, laptop], Presence::Asleep);
    let change_id = simulation.request_departure(tablet, false).unwrap();
    simulation.wait_for_change(tablet, change_id).unwrap();
    simulation.set_presence(tablet, Presence::Asleep);
    (simulation, devices)
}

fn run_session(simulation: &mut Simulation, device: DeviceHandle, length: Duration) {
    simulation.set_presence(device, Presence::Online);
    simulation.start_sync(device);
    simulation.run_for(length);
    simulation.set_presence(device, Presence::Asleep);
}

#[test]
fn sync_of_the_departed_device_ends_the_wait_for_its_answer() {
    let (mut simulation, [phone, laptop, tablet]) = create_group_with_unseen_departure();
    simulation.wipe_relay();
    simulation.set_presences(&[phone, laptop, tablet], Presence::Online);
    simulation.run_for(MINUTE);
    assert!(matches!(
        simulation.get_sync_state(phone),
        SyncState::Waiting { .. }
    ));

    simulation.start_sync(tablet);
    simulation.run_until(|simulation| simulation.count_running_syncs(tablet) == 0);
    let departure_epoch = simulation.get_epoch(tablet);
    simulation.destroy(tablet);

    simulation.run_until_converged();
    assert_eq!(simulation.list_roster(phone), [phone, laptop]);
    assert!(simulation.get_epoch(phone) > departure_epoch);
}

/// For some lengths, the laptop stops between the `Leave` and its claim of the next slot.
#[test]
fn member_that_stops_at_any_step_after_a_leave_does_not_fork_the_log() {
    for index in 0..100 {
        let (is_restarted, is_tablet_first) = (index & 1 == 1, index & 2 == 2);
        let (mut simulation, [phone, laptop, tablet]) = create_group_with_unseen_departure();
        run_session(
            &mut simulation,
            laptop,
            Duration::from_millis(index / 4 * 20 + 10),
        );
        if is_restarted {
            simulation.restart(laptop);
        }
        simulation.set_presence(phone, Presence::Online);
        let blobs = send_until_sent(&mut simulation, phone, 1);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.wipe_relay();

        if is_tablet_first {
            run_session(&mut simulation, tablet, MINUTE);
        }
        run_session(&mut simulation, laptop, MINUTE);

        wake_and_converge(&mut simulation);
        assert_eq!(simulation.list_inbox(laptop), blobs, "index={index}");
    }
}

#[test]
fn sync_of_the_departed_device_does_not_stop_members_that_have_removed_it_by_force() {
    let (mut simulation, [phone, laptop, tablet]) = create_group_with_unseen_departure();
    simulation.wipe_relay();
    simulation.set_presence(phone, Presence::Online);
    simulation.force_removal(phone, tablet);

    run_session(&mut simulation, tablet, MINUTE);

    simulation.set_presence(laptop, Presence::Online);
    let blobs = send_until_sent(&mut simulation, phone, 1);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(laptop), blobs);
    assert!(matches!(
        simulation.get_sync_state(laptop),
        SyncState::Synced { .. }
    ));
}

#[test]
fn sync_of_the_departed_device_repeats_a_leave_whose_slot_a_member_has_taken() {
    for addition_count in [1, 3] {
        let (mut simulation, [phone, laptop, tablet]) = create_group_with_unseen_departure();
        simulation.wipe_relay();
        simulation.set_presences(&[phone, laptop], Presence::Online);
        for _ in 0..addition_count {
            simulation.add_dormant_device(phone);
        }
        assert!(simulation.list_roster(phone).contains(&tablet));

        simulation.set_presence(tablet, Presence::Online);
        simulation.start_sync(tablet);
        simulation.run_until(|simulation| simulation.count_running_syncs(tablet) == 0);
        simulation.set_presence(tablet, Presence::Asleep);
        simulation.run_for(MINUTE);

        assert!(!simulation.list_roster(phone).contains(&tablet));
        wake_and_converge(&mut simulation);
        let epoch = simulation.get_epoch(phone);
        run_session(&mut simulation, tablet, MINUTE);
        assert_eq!(simulation.get_epoch(phone), epoch);
        assert_eq!(simulation.get_sync_state(tablet), SyncState::Removed);
    }
}

#[test]
fn sync_of_the_departed_device_ends_without_a_connection() {
    let (mut simulation, [.., tablet]) = create_group_with_unseen_departure();
    simulation.set_presence(tablet, Presence::Offline);
    simulation.start_sync(tablet);
    simulation.run_for(SECOND);
    assert_eq!(simulation.count_running_syncs(tablet), 0);
}

/// For some lengths, the relay has stored the claim and the tablet lacks the answer.
#[test]
fn send_at_any_step_of_an_unforced_leave_is_refused_or_rejects_the_leave() {
    let (mut queued_count, mut refused_count) = (0, 0);
    for index in 0..120 {
        let mut simulation = Simulation::from_seed(1);
        let [phone, tablet] = simulation.create_group();
        simulation.set_presences(&[phone, tablet], Presence::Asleep);
        let change_id = simulation.request_departure(tablet, false).unwrap();
        let length = Duration::from_millis(index / 2 * 10);
        run_session(&mut simulation, tablet, length);
        if index % 2 == 1 {
            simulation.restart(tablet);
        }

        let send_result = simulation.try_send_blob(tablet, b"note");
        simulation.set_presence(tablet, Presence::Online);
        let leave_result = simulation.wait_for_change(tablet, change_id);

        match (send_result, leave_result) {
            (Ok(_), Err(Rejection::ExclusiveBlobs { blob_count: 1 })) => queued_count += 1,
            (Err(DeviceError::LeavePending), Ok(())) => refused_count += 1,
            (Err(DeviceError::Removed), Ok(())) => {}
            results => panic!("index={index} results={results:?}"),
        }
    }
    assert!(queued_count > 0 && refused_count > 0);
}

#[test]
fn records_no_copy_of_the_new_id_of_a_backup_that_removes_its_original_at_once() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(laptop);
    simulation.destroy(laptop);
    simulation.wipe_relay();
    simulation.set_presence(phone, Presence::Asleep);
    let waiting_copy = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(waiting_copy);
    simulation.destroy(waiting_copy);

    let copy = simulation.restore_backup(&backup);
    let original_id = simulation.get_device_id(copy);
    simulation.request_removal(copy, original_id, true).unwrap();

    simulation.send_blob(copy, b"note");
    simulation.stop_faults();
    simulation.run_until_converged_with_removals();
}
