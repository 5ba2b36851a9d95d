//! Devices whose storage has no stable instance ID, so that any opening may be that of a backup.

use sorrel_simulator::device::{DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::{BlobState, InboxContent, SyncState};

use crate::{send_until_sent, wait_until_synced};

fn create_browser_pair(seed: u64) -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(seed);
    let [browser, phone] = simulation.create_group();
    simulation.set_instance_id_volatile(browser);
    simulation.restart(browser);
    simulation.run_until_converged();
    (simulation, [browser, phone])
}

#[test]
fn backup_gets_no_sent_after_a_wipe_if_its_original_has_added_a_device() {
    let (mut simulation, [browser, phone]) = create_browser_pair(1);
    simulation.set_presence(phone, Presence::Asleep);
    let backup = simulation.take_closed_backup(browser);
    let laptop = simulation.add_device(browser);
    wait_until_synced(&mut simulation, laptop);
    simulation.set_presence(laptop, Presence::Asleep);
    simulation.destroy(browser);
    simulation.wipe_relay();

    let restored = simulation.restore_snapshot(&backup);
    simulation.set_presence(phone, Presence::Online);
    let blob = simulation.send_blob(restored, b"note");
    simulation.run_for(10 * MINUTE);

    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
    simulation.stop_faults();
    assert!(simulation.run_until_converged_with_removals());
    assert_eq!(simulation.list_inbox(laptop), [blob]);
}

#[test]
fn device_that_opens_after_a_wipe_continues_once_it_removes_its_own_id() {
    let (mut simulation, [browser, phone]) = create_browser_pair(2);
    let backup = simulation.take_closed_backup(browser);
    simulation.destroy(browser);
    simulation.wipe_relay();
    let browser = simulation.restore_snapshot(&backup);
    simulation.run_for(MINUTE);
    let state = simulation.get_sync_state(browser);
    assert!(matches!(state, SyncState::Waiting { .. }), "{state:?}");

    simulation.force_removal(browser, browser);

    send_until_sent(&mut simulation, browser, 1);
    wait_until_synced(&mut simulation, phone);
}

#[test]
fn device_without_a_backup_takes_a_new_id_if_it_removes_its_own_id_after_a_wipe() {
    let (mut simulation, [browser, phone]) = create_browser_pair(2);
    let previous_id = simulation.get_device_id(browser);
    simulation.set_presence(browser, Presence::Asleep);
    simulation.wipe_relay();
    simulation.restart(browser);
    simulation.set_presence(browser, Presence::Online);
    simulation.run_for(MINUTE);

    simulation.force_removal(browser, browser);

    assert_ne!(simulation.get_device_id(browser), previous_id);
    send_until_sent(&mut simulation, browser, 1);
    wait_until_synced(&mut simulation, phone);
}

#[test]
fn device_that_is_open_during_a_wipe_may_open_again_during_its_recovery() {
    let (mut simulation, [browser, phone]) = create_browser_pair(3);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.wipe_relay();
    simulation.run_for(MINUTE);

    simulation.restart(browser);
    simulation.set_presence(phone, Presence::Online);

    send_until_sent(&mut simulation, browser, 1);
    wait_until_synced(&mut simulation, browser);
}

#[test]
fn openings_before_the_first_sync_cause_no_report_and_no_new_id() {
    let mut simulation = Simulation::from_seed(4);
    let founder = simulation.create_founder();
    let (device, link_code) = simulation.link_device();
    let device_ids = [founder, device].map(|device| simulation.get_device_id(device));
    for device in [founder, device] {
        simulation.set_instance_id_volatile(device);
        simulation.restart(device);
    }

    (simulation.request_addition(founder, &link_code, true)).unwrap();
    simulation.run_until_converged();

    for (device, device_id) in [founder, device].into_iter().zip(device_ids) {
        assert_eq!(simulation.get_device_id(device), device_id);
        let mut entries = simulation.read_stored_inbox(device).into_iter();
        assert!(!entries.any(|entry| matches!(entry.content, InboxContent::LostHistory { .. })));
    }
}
