//! Two copies of one storage have the same pending roster change.

use std::time::Duration;

use sorrel_simulator::device::{Backup, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::{ChangeId, Rejection};

use crate::{evict_copies, send_until_sent};

/// Requires that both `copies` report the change as made if `target` is removed, and as rejected otherwise.
#[track_caller]
fn assert_one_result(
    simulation: &mut Simulation,
    copies: [DeviceHandle; 2],
    change_id: ChangeId,
    [target, observer]: [DeviceHandle; 2],
) {
    let results = copies.map(|device| simulation.wait_for_change(device, change_id));
    simulation.stop_faults();
    simulation.run_for(10 * MINUTE);
    let is_removed = !simulation.list_roster(observer).contains(&target);
    assert!(
        results.iter().all(|result| result.is_ok() == is_removed),
        "is_removed={is_removed} results={results:?}"
    );
}

/// Unless `is_closed`, the process that has requested the change continues.
fn take_backup(simulation: &mut Simulation, device: DeviceHandle, is_closed: bool) -> Backup {
    match is_closed {
        true => simulation.take_closed_backup(device),
        false => simulation.take_backup(device),
    }
}

#[test]
fn original_does_not_make_the_change_that_its_copy_has_rejected() {
    for is_closed in [true, false] {
        let mut simulation = Simulation::from_seed(1);
        let [phone, laptop, tablet] = simulation.create_group();
        let tablet_id = simulation.get_device_id(tablet);
        simulation.set_presence(phone, Presence::Offline);
        let change_id = simulation.request_removal(phone, tablet_id, false).unwrap();
        let backup = take_backup(&mut simulation, phone, is_closed);
        // The phone leaves a token, and is interrupted before its claim.
        simulation.set_presence(phone, Presence::Asleep);
        send_until_sent(&mut simulation, laptop, 1);
        simulation.set_presence(phone, Presence::Online);
        simulation.run_until(|simulation| simulation.count_stored_cells(phone).data_cells == 0);
        simulation.set_presence(phone, Presence::Asleep);

        let clone = simulation.restore_snapshot(&backup);
        let result = simulation.wait_for_change(clone, change_id);
        assert_eq!(result, Err(Rejection::Restored));
        simulation.set_presence(phone, Presence::Online);

        assert_one_result(&mut simulation, [phone, clone], change_id, [tablet, laptop]);
    }
}

/// The phone finds the clone's token and takes a new ID, as a backup does whose app has just made the request.
#[test]
fn requesting_process_does_not_make_the_change_that_its_clone_has_rejected() {
    let mut simulation = Simulation::from_seed(2);
    let [phone, laptop, tablet] = simulation.create_group();
    simulation.set_presence(phone, Presence::Asleep);
    send_until_sent(&mut simulation, laptop, 1);
    evict_copies(&mut simulation, phone);
    let tablet_id = simulation.get_device_id(tablet);
    let change_id = simulation.request_removal(phone, tablet_id, false).unwrap();
    let backup = simulation.take_backup(phone);
    simulation.set_presences(&[laptop, tablet], Presence::Asleep);

    let clone = simulation.restore_snapshot(&backup);
    simulation.wait_for_change(clone, change_id).unwrap_err();
    simulation.stop_faults();

    assert_one_result(&mut simulation, [phone, clone], change_id, [tablet, laptop]);
}

/// The phone has an exclusive blob, which it has sent after the backup and not uploaded. So it rejects its
/// departure, which the clone permits.
#[test]
fn clones_that_judge_one_change_differently_do_not_both_decide() {
    let mut result_kinds = std::collections::BTreeSet::new();
    for is_closed in [true, false] {
        for offset_ms in (-400..400).step_by(10) {
            let mut simulation = Simulation::from_seed(1);
            let [phone, laptop] = simulation.create_group();
            simulation.run_for(MINUTE);
            simulation.set_presence(phone, Presence::Offline);
            let change_id = simulation.request_departure(phone, false).unwrap();
            let backup = take_backup(&mut simulation, phone, is_closed);
            simulation.send_blob(phone, b"note");
            simulation.set_presence(laptop, Presence::Asleep);
            let clone = simulation.restore_snapshot(&backup);
            simulation.set_presences(&[phone, clone], Presence::Asleep);

            let [first, second] = if offset_ms < 0 {
                [phone, clone]
            } else {
                [clone, phone]
            };
            simulation.set_presence(first, Presence::Online);
            simulation.run_for(Duration::from_millis(i64::unsigned_abs(offset_ms)));
            simulation.set_presence(second, Presence::Online);

            let results =
                [phone, clone].map(|device| simulation.wait_for_change(device, change_id));
            let is_made = results.iter().any(Result::is_ok);
            // A copy rejects only the departure of its new ID.
            let is_rejected = (results.iter().cloned().filter_map(Result::err))
                .any(|rejection| rejection != Rejection::Restored);
            assert!(
                !(is_made && is_rejected),
                "offset_ms={offset_ms} results={results:?}"
            );
            result_kinds.insert(is_made);
        }
    }
    assert_eq!(
        result_kinds.len(),
        2,
        "the offsets do not cover both results"
    );
}

/// Neither process has inherited the change. The first lacks an evicted blob, which the second gets from the laptop.
#[test]
fn resumed_snapshot_does_not_make_the_change_that_the_other_has_rejected() {
    let [
        (mut simulation, [phone, laptop, tablet], change_id),
        (replay, ..),
    ] = [(); 2].map(|()| {
        let mut simulation = Simulation::from_seed(2);
        let devices @ [phone, laptop, tablet] = simulation.create_group();
        simulation.set_presence(phone, Presence::Asleep);
        send_until_sent(&mut simulation, laptop, 1);
        evict_copies(&mut simulation, phone);
        let tablet_id = simulation.get_device_id(tablet);
        let change_id = simulation.request_removal(phone, tablet_id, false).unwrap();
        simulation.set_presences(&[laptop, tablet], Presence::Asleep);
        (simulation, devices, change_id)
    });
    let clone = simulation.clone_process(phone, replay);

    simulation.set_presence(clone, Presence::Online);
    simulation.wait_for_change(clone, change_id).unwrap_err();
    simulation.set_presence(clone, Presence::Asleep);
    simulation.set_presences(&[phone, laptop, tablet], Presence::Online);

    assert_one_result(&mut simulation, [phone, clone], change_id, [tablet, laptop]);
}
