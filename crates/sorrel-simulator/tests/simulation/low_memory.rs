//! What a low-memory process cannot upload stays pending for the app.

use sorrel_simulator::device::{
    DeviceHandle, LOW_MEMORY_BLOB_BYTES, MINUTE, Presence, ProcessKind, Simulation,
};
use sorrel_sync::BlobState;

use crate::SMALL_BLOB_BYTES;

fn run_session(simulation: &mut Simulation, device: DeviceHandle, kind: ProcessKind) {
    simulation.restart_processes(device, &[kind]);
    simulation.set_presence(device, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(device, Presence::Asleep);
}

#[test]
fn leaves_a_repair_request_for_a_large_blob_to_the_app() {
    // A short range is sent from its end, and a long one from its start.
    for small_blob_count in [5, 300] {
        let mut simulation = Simulation::from_seed(1);
        let [author, holder] = simulation.create_group();
        let mut blobs = simulation.send_blobs(author, small_blob_count, SMALL_BLOB_BYTES);
        blobs.extend(simulation.send_blobs(author, 1, LOW_MEMORY_BLOB_BYTES + 1));
        blobs.extend(simulation.send_blobs(author, 5, SMALL_BLOB_BYTES));
        simulation.run_until_converged();
        simulation.set_presence(author, Presence::Asleep);
        let added = simulation.add_dormant_device(holder);
        simulation.set_presence(holder, Presence::Asleep);
        run_session(&mut simulation, added, ProcessKind::App);

        run_session(&mut simulation, holder, ProcessKind::LowMemory);
        run_session(&mut simulation, holder, ProcessKind::App);
        run_session(&mut simulation, added, ProcessKind::App);

        assert_eq!(simulation.list_inbox(added), blobs);
    }
}

/// The simulator checks that the process does not report its uploads as done.
#[test]
fn leaves_a_large_blob_in_the_outbox_to_the_app() {
    let mut simulation = Simulation::from_seed(2);
    let [author, recipient] = simulation.create_group();
    simulation.restart_processes(author, &[ProcessKind::LowMemory]);
    let mut blobs = simulation.send_blobs(author, 1, LOW_MEMORY_BLOB_BYTES + 1);
    blobs.extend(simulation.send_blobs(author, 1, SMALL_BLOB_BYTES));
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_blob_state(blobs[1]), BlobState::Queued);

    run_session(&mut simulation, author, ProcessKind::App);

    assert_eq!(simulation.list_inbox(recipient), blobs);
}

#[test]
fn acknowledges_other_blobs_beside_an_unassembled_one() {
    let mut simulation = Simulation::from_seed(3);
    let [author, other_author, holder] = simulation.create_group();
    simulation.restart_processes(holder, &[ProcessKind::LowMemory]);
    let large_blob = simulation.send_blobs(other_author, 1, 2 * LOW_MEMORY_BLOB_BYTES)[0];
    simulation.run_for(MINUTE);

    let blobs = simulation.send_blobs(author, 5, SMALL_BLOB_BYTES);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.get_blob_state(blobs[4]), BlobState::Delivered);
    assert_eq!(simulation.get_blob_state(large_blob), BlobState::Sent);

    let added = simulation.add_dormant_device(author);
    simulation.set_presence(added, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(added).len(), 6);
    crate::wake_and_converge(&mut simulation);
}

/// Each mailbox takes half of the blob, so the refused uploads must make room for the others.
#[test]
fn serves_more_requesters_than_fit_its_memory() {
    let mut simulation = crate::build_simulation_with_quota(4, 256);
    let [author, holder] = simulation.create_group();
    let blobs = simulation.send_blobs(author, 1, LOW_MEMORY_BLOB_BYTES - 2000);
    simulation.run_until_converged();
    simulation.set_presence(author, Presence::Asleep);
    let requesters = [(); 5].map(|()| simulation.add_dormant_device(holder));
    simulation.set_presence(holder, Presence::Asleep);

    for _ in 0..5 {
        for requester in requesters {
            run_session(&mut simulation, requester, ProcessKind::App);
        }
        run_session(&mut simulation, holder, ProcessKind::LowMemory);
    }

    for requester in requesters {
        assert_eq!(simulation.list_inbox(requester), blobs);
    }
}
