//! Each check of deletions rejects a false report.

use super::*;

#[test]
fn rejects_a_deletion_without_a_call_or_before_its_replacement_is_sent() {
    let (mut simulation, [author, _]) = send_to_dormant_device();
    let (oracle, blobs) = (&mut simulation.oracle, [BlobId(0)]);

    let result = oracle.check_deletion(author, &blobs);
    assert!(matches!(result, Err(Violation::UnrequestedDeletion { .. })));
    oracle.record_deletion_request(author, &blobs);
    let result = oracle.check_deletion(author, &blobs);
    assert!(matches!(result, Err(Violation::PrematureSent { .. })));
}

#[test]
fn rejects_the_erasure_of_a_blob_that_no_deletion_lists() {
    let (simulation, [_, recipient]) = send_to_dormant_device();
    let result = simulation.oracle.check_erasure(recipient, BlobId(0));
    assert!(matches!(result, Err(Violation::BaselessErasure { .. })));
}

#[test]
fn rejects_a_deletion_entry_while_the_device_has_the_bytes() {
    let (mut simulation, [author, recipient]) = send_to_dormant_device();
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.delete_blobs(author, &[BlobId(0)]);

    let (sender, ids) = (
        simulation.get_device_id(author),
        [simulation.oracle.blobs[0].record_id],
    );
    let content = InboxContent::Deletion {
        sender,
        seq: 3,
        ids: ids.into(),
        is_replacement: false,
    };
    let result = check_content(&mut simulation, recipient, content);
    assert!(matches!(result, Err(Violation::UnerasedBlob { .. })));
}

#[test]
fn rejects_the_pruning_of_a_retained_blob() {
    let (mut simulation, [author, recipient]) = send_to_dormant_device();
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_until_converged();
    simulation.oracle.mark_retained(BlobId(0));

    let prune = |simulation: &mut Simulation, _| simulation.oracle.check_pruning(author);
    let result = simulation.call_device(author, |device| device.prune(None), prune);
    assert!(matches!(
        result.unwrap(),
        Err(Violation::PrunedRetainedBlob { .. })
    ));
}

#[test]
fn rejects_a_deletion_that_was_signed_after_the_removal_of_its_signer() {
    let (mut simulation, [author, recipient]) = send_to_dormant_device();
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_until_converged();
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.force_removal(author, recipient);
    simulation.set_presence(recipient, Presence::Offline);

    simulation.delete_blobs(recipient, &[BlobId(0)]);

    let oracle = &mut simulation.oracle;
    let deletion = oracle.blobs[0].deletions[0];
    oracle.check_deleter(recipient, deletion).unwrap();
    assert_violation!(oracle.check_deleter(author, deletion), RemovedDeleter);
}

#[test]
fn permits_only_the_prune_of_a_deletion_that_a_member_has_deferred() {
    let mut simulation = Simulation::from_seed(5);
    let [author, recipient, dormant_device] = simulation.create_group();
    let draft = simulation.send_blob(author, b"draft");
    simulation.run_until_converged();
    simulation.set_presences(&[recipient, dormant_device], Presence::Asleep);
    simulation.delete_blobs(author, &[draft]);
    let later = simulation.send_blob(author, b"later");
    simulation.run_for(MINUTE);
    simulation.wipe_relay();
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(10 * MINUTE);

    let deletion = simulation.oracle.blobs[draft.0].deletions[0];
    let cases = [
        (author, recipient, deletion),
        (author, recipient, later),
        (author, dormant_device, deletion),
        (dormant_device, recipient, deletion),
    ];
    let results = cases.map(|(device, member, blob)| {
        let member_id = simulation.get_device_id(member);
        (simulation.oracle).can_complete_deferral(device, member_id, blob)
    });
    assert_eq!(results, [true, false, false, false]);
}

#[test]
fn original_that_its_backup_has_superseded_does_not_depart() {
    let mut simulation = Simulation::from_seed(1);
    let [remover, original] = simulation.create_group();
    simulation.set_presence(original, Presence::Asleep);
    let backup = simulation.take_closed_backup(original);
    let copy = simulation.restore_snapshot(&backup);
    simulation.add_device(remover);
    simulation.run_for(MINUTE);

    simulation.remove_device(remover, copy).unwrap();

    let has_departed = |device| simulation.oracle.has_departed(device);
    assert_eq!([original, copy].map(has_departed), [false, true]);
}
