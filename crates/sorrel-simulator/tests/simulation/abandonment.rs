//! A restricted device that accepts the loss of what silent members hold.

use sorrel_simulator::device::{BlobId, DeviceHandle, MINUTE, Presence, Simulation};
use sorrel_sync::{DeviceError, SyncState};

use crate::{assert_waiting, evict_copies, send_until_sent, wake_and_converge};

/// Returns two dormant holders and a restricted device that waits for them, three evicted blobs and a later one.
fn create_waiting_device() -> (Simulation, [DeviceHandle; 3], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let (device, link_code) = simulation.link_device();
    simulation
        .request_addition(author, &link_code, false)
        .unwrap();
    simulation.run_until_converged();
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
fn reports_the_loss_once_every_silent_member_is_abandoned_and_recovers_it_if_one_returns() {
    let (mut simulation, [author, holder, device], blobs) = create_waiting_device();
    abandon_member(&mut simulation, device, author);
    simulation.restart(device);
    assert_waiting(&mut simulation, device, 3);
    abandon_member(&mut simulation, device, holder);
    simulation.run_for(MINUTE);

    assert_eq!(
        simulation.get_sync_state(device),
        SyncState::Synced { members: 3 }
    );
    assert_eq!(simulation.list_lost_blobs(device), blobs[..3]);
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
