//! The checks of deferred blobs.

use super::*;
use crate::device::SECOND;

fn check_deferral(
    simulation: &mut Simulation,
    [author, recipient]: [DeviceHandle; 2],
    seq: u64,
) -> Result<(), Violation> {
    let sender = simulation.get_device_id(author);
    let content = InboxContent::Deferred {
        sender,
        first_seq: seq,
        last_seq: seq,
    };
    check_content(simulation, recipient, content)
}

/// Returns an author that has pruned its first blob, and a device that lacks it: a new one, or with `is_copy`
/// a backup of its dormant holder.
fn join_after_pruning(is_copy: bool) -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let backup = simulation.take_closed_backup(holder);
    simulation.send_blob(author, b"first");
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 1);
    simulation.set_presence(holder, Presence::Asleep);
    let device = match is_copy {
        true => simulation.restore_backup(&backup),
        false => simulation.add_device(author),
    };
    // Less than the delay of a deferral.
    simulation.run_for(2 * SECOND);
    (simulation, [author, device])
}

/// Like [`join_after_pruning`], once the device has deferred that blob.
fn defer_first_blob(is_copy: bool) -> (Simulation, [DeviceHandle; 2]) {
    let (mut simulation, devices) = join_after_pruning(is_copy);
    simulation.send_blob(devices[0], b"second");
    simulation.run_for(MINUTE);
    (simulation, devices)
}

#[test]
fn rejects_the_deferral_of_a_blob_that_was_sent_to_the_device() {
    let (mut simulation, devices @ [author, device]) = join_after_pruning(false);
    simulation.send_blobs(author, 2, 10);
    simulation.run_for(SECOND);
    assert!(simulation.holds_blob(device, BlobId(2)));
    assert_violation!(
        check_deferral(&mut simulation, devices, 2),
        ForbiddenDeferral
    );
    check_deferral(&mut simulation, devices, 1).unwrap();
}

#[test]
fn rejects_a_deferral_that_rests_on_the_skip_of_a_recipient_after_the_join() {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    let blob = simulation.send_blob(author, b"first");
    simulation.run_until_converged();
    let device = simulation.add_device(author);
    simulation.run_until_converged();
    let oracle = &mut simulation.oracle;
    let join_epoch = oracle.get_epoch(device).unwrap();
    oracle.installations[device.0].app.seen_blobs.remove(&blob);
    let mut check_with_skip_epoch = |epoch| {
        (simulation.oracle.installations[holder.0].app.skip_epochs).insert(blob, epoch);
        check_deferral(&mut simulation, [author, device], 1)
    };

    assert_violation!(check_with_skip_epoch(join_epoch), ForbiddenDeferral);
    check_with_skip_epoch(join_epoch - 1).unwrap();
}

#[test]
fn finds_a_blob_that_an_online_member_holds_and_another_lacks() {
    let (mut simulation, devices @ [author, device]) = join_after_pruning(false);
    let blob = simulation.send_blob(author, b"second");
    simulation.run_for(SECOND);
    assert_eq!(
        simulation.oracle.find_withheld_blob(device, &devices),
        Some(blob)
    );
    simulation.run_for(MINUTE);
    assert_eq!(simulation.oracle.find_withheld_blob(device, &devices), None);
}

#[test]
fn rejects_every_end_of_a_deferral_but_one_backfill_while_a_member_holds_the_blob() {
    let (mut simulation, devices) = defer_first_blob(false);
    assert_violation!(
        check_deferral(&mut simulation, devices, 1),
        ForbiddenDeferral
    );
    assert_violation!(check_loss(&mut simulation, devices, 1), FalseLoss);
    let mut check = |is_recovered| check_blob(&mut simulation, devices, (1, "first"), is_recovered);
    assert_violation!(check(false), WrongRecoveryMark);
    check(true).unwrap();
    assert_violation!(check(true), Duplicate);
}

#[test]
fn rejects_a_loss_of_a_blob_that_an_abandoned_member_holds() {
    let (mut simulation, devices @ [author, device]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    let author_id = simulation.get_device_id(author);
    simulation.oracle.record_abandonment(device, author_id);
    assert_violation!(check_loss(&mut simulation, devices, 1), FalseLoss);
    check_deferral(&mut simulation, devices, 1).unwrap();
}

#[test]
fn rejects_a_deferred_count_that_differs_from_the_inbox() {
    let (mut simulation, [_, device]) = defer_first_blob(false);
    for count in [0, 2] {
        assert_violation!(
            simulation.oracle.check_deferred_count(device, count),
            WrongDeferredCount
        );
    }
}

#[test]
fn rejects_a_deferral_that_outlasts_the_answers_of_all_members() {
    let (mut simulation, [_, device]) = defer_first_blob(false);
    simulation
        .oracle
        .check_deferrals_ended(device, false)
        .unwrap();
    assert_violation!(
        simulation.oracle.check_deferrals_ended(device, true),
        Unsettled
    );
}

#[test]
fn rejects_synced_with_a_deferred_blob_only_if_it_was_sent_to_the_original() {
    let check_synced = |is_copy| {
        let (mut simulation, [_, device]) = defer_first_blob(is_copy);
        assert_eq!(simulation.list_inbox(device), [BlobId(1)]);
        simulation
            .oracle
            .check_synced(device, simulation.oracle.now)
    };
    check_synced(false).unwrap();
    assert_violation!(check_synced(true), PrematureSynced);
}

#[test]
fn rejects_synced_after_a_wipe_without_a_blob_whose_holder_has_had_no_copy() {
    let (mut simulation, [_, device]) = join_after_pruning(false);
    let oracle = &mut simulation.oracle;
    oracle.record_relay_loss(true);
    oracle.record_loss_of_unknown_size(device);
    assert_violation!(oracle.check_synced(device, oracle.now), PrematureSynced);
}

#[test]
fn rejects_the_deferral_of_history_that_no_device_has_pruned() {
    let mut simulation = Simulation::from_seed(1);
    let [author] = simulation.create_group();
    let first_blob = simulation.send_blobs(author, 1, 5000)[0];
    simulation.run_until_converged();
    let device = simulation.add_dormant_device(author);
    let later_blob = simulation.send_blob(author, b"second");
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);
    simulation.damage_cell(device, first_blob);
    simulation.set_presence(device, Presence::Online);
    simulation.run_for(MINUTE);
    assert!(simulation.holds_blob(device, later_blob));
    assert_eq!(simulation.list_inbox(device), []);
    assert_violation!(
        check_deferral(&mut simulation, [author, device], 1),
        ForbiddenDeferral
    );
}

#[test]
fn rejects_a_blob_entry_after_any_later_blob_of_its_sender() {
    let (mut simulation, devices @ [author, device]) = send_to_dormant_device();
    simulation.send_blob(author, b"third");
    let oracle = &mut simulation.oracle;
    oracle.record_loss_of_unknown_size(device);
    oracle.installations[device.0].app.lost_blobs = [BlobId(0), BlobId(1)].into();
    check_blob(&mut simulation, devices, (3, "third"), false).unwrap();
    assert_violation!(
        check_blob(&mut simulation, devices, (1, "first"), false),
        WrongRecoveryMark
    );
}

#[test]
fn rejects_the_deferral_of_a_blob_whose_loss_no_abandonment_explains() {
    let (mut simulation, devices @ [author, device]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    let other_device = simulation.add_dormant_device(author);
    let [author_id, other_id] =
        [author, other_device].map(|device| simulation.get_device_id(device));
    simulation.oracle.record_abandonment(device, other_id);
    // The oracle now finds no holder, although none has failed.
    simulation
        .oracle
        .get_identity_mut(author_id)
        .installations
        .clear();
    assert_violation!(
        check_deferral(&mut simulation, devices, 1),
        ForbiddenDeferral
    );
}
