//! Only an abandoned, silent member and a cause for the wait excuse a blob that is not `sent`.

use super::*;
use crate::device::DAY;

/// Returns a dormant founder, and a restricted device that has abandoned it after relay data loss and has
/// a queued blob.
fn abandon_founder() -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(1);
    let [founder] = simulation.create_group();
    let (device, link_code) = simulation.link_device();
    (simulation.request_addition(founder, &link_code, false)).unwrap();
    simulation.run_until_converged();
    simulation.set_presence(founder, Presence::Asleep);
    simulation.wipe_relay();
    simulation.run_for(MINUTE);
    let founder_id = simulation.get_device_id(founder);
    (simulation.request_removal(device, founder_id, true)).unwrap_err();
    simulation.send_blob(device, b"note");
    simulation.run_sessions(DAY, 1);
    (simulation, [founder, device])
}

fn check_convergence(simulation: &mut Simulation, device: DeviceHandle) -> Result<(), Violation> {
    let states = [(device, simulation.get_sync_state(device))];
    simulation.oracle.check_convergence(&states)
}

#[test]
fn rejects_a_queued_blob_without_an_abandonment() {
    let (mut simulation, [_, device]) = abandon_founder();
    assert_eq!(simulation.get_blob_state(BlobId(0)), BlobState::Queued);
    assert!(check_convergence(&mut simulation, device).is_ok());

    let app = &mut simulation.oracle.installations[device.0].app;
    app.waived_ids.clear();

    let result = check_convergence(&mut simulation, device);
    assert!(matches!(result, Err(Violation::Unsettled { .. })));
}

#[test]
fn rejects_a_queued_blob_without_a_loss_or_its_report() {
    let (mut simulation, [_, device]) = abandon_founder();

    simulation.oracle.has_had_wipe = false;
    let app = &mut simulation.oracle.installations[device.0].app;
    app.loss_reports.clear();

    let result = check_convergence(&mut simulation, device);
    assert!(matches!(result, Err(Violation::Unsettled { .. })));
}

#[test]
fn excuses_no_device_whose_abandoned_member_runs_or_that_reports_no_wait_cause() {
    let (mut simulation, [founder, device]) = abandon_founder();
    let founder_id = simulation.get_device_id(founder);
    assert!(simulation.oracle.awaits_abandoned_member(device, &[]));
    assert!(!(simulation.oracle).awaits_abandoned_member(device, &[founder_id]));

    simulation.set_presence(founder, Presence::Online);
    simulation.run_until_converged();

    assert!(!simulation.oracle.awaits_abandoned_member(device, &[]));
}
