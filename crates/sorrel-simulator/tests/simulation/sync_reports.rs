//! The syncs of `sync_once`. The oracle checks each report, and each end of a flush.

use std::collections::BTreeSet;

use sorrel_simulator::device::{DeviceHandle, Presence, SECOND, Simulation};

use crate::{SMALL_BLOB_BYTES, send_until_sent};

/// Wakes `device` for one sync.
fn run_sync(simulation: &mut Simulation, device: DeviceHandle) {
    simulation.set_presence(device, Presence::Online);
    simulation.start_sync(device);
    simulation.run_until(|simulation| simulation.count_running_syncs(device) == 0);
    simulation.set_presence(device, Presence::Asleep);
}

#[test]
fn one_sync_of_each_device_delivers_a_blob() {
    let mut simulation = Simulation::from_seed(1);
    let devices @ [phone, laptop] = simulation.create_group();
    simulation.set_presences(&devices, Presence::Asleep);
    let blobs = simulation.send_blobs(phone, 3, SMALL_BLOB_BYTES);

    for device in devices {
        run_sync(&mut simulation, device);
    }

    assert_eq!(simulation.list_inbox(laptop), blobs);
}

/// Bug 69.1.
#[test]
fn sync_ends_while_the_relay_refuses_a_release() {
    let mut simulation = Simulation::from_seed(2);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    // A release of a few cells would fit the reserved budget.
    let blobs = send_until_sent(&mut simulation, phone, 10);
    simulation.refuse_releases();
    simulation.delete_blobs(phone, &blobs);
    simulation.run_for(SECOND);

    simulation.start_sync(phone);
    simulation.run_for(10 * SECOND);

    assert_eq!(simulation.count_running_syncs(phone), 0);
    simulation.cancel_update_faults();
    simulation.run_until(|simulation| simulation.count_stored_cells(laptop).data_cells == 1);
}

/// A client's sync returns `Waiting`, and `recv` times out, unless `repair_steps` increases.
#[test]
fn due_blob_is_a_step_of_the_sync_although_later_blobs_open_gaps() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let mut known_ids =
        BTreeSet::from_iter(simulation.copy_cells(laptop).iter().map(|cell| cell.id));
    let [first, _second, third, _fourth, fifth] = [(); 5].map(|()| {
        simulation.send_blob(phone, b"note");
        simulation.run_for(SECOND);
        let mut cells = simulation.copy_cells(laptop);
        cells.retain(|cell| known_ids.insert(cell.id));
        cells
    });
    simulation.set_presence(phone, Presence::Asleep);
    simulation.delete_cells(laptop, simulation.get_epoch(laptop).unwrap());
    simulation.restore_cells(laptop, &third);
    simulation.set_presence(laptop, Presence::Online);
    simulation.start_sync(laptop);
    simulation.run_for(SECOND);
    let step_count = simulation.get_counters(laptop).repair_steps;

    simulation.restore_cells(laptop, &[fifth, first].concat());
    simulation.run_until(|simulation| simulation.list_inbox(laptop).len() == 1);

    assert!(simulation.get_counters(laptop).repair_steps > step_count);
}
