//! Each check rejects a false report, which the test makes in the name of a correct device.

use bytes::Bytes;
use sorrel_sync::{
    BlobState, ChangeId, Cursor, InboxContent, InboxEntry, Position, RecordId, Rejection,
};

use super::{BlobId, DeviceHandle, EpochView, LossReason, RosterRequest, Violation};
use crate::device::{MINUTE, Presence, Simulation};

/// Returns a group whose first member has queued two blobs, and whose last member is asleep.
fn send_to_dormant_device<const SIZE: usize>() -> (Simulation, [DeviceHandle; SIZE]) {
    let mut simulation = Simulation::from_seed(1);
    let devices = simulation.create_group::<SIZE>();
    simulation.set_presence(devices[SIZE - 1], Presence::Asleep);
    simulation.send_blob(devices[0], b"first");
    simulation.send_blob(devices[0], b"second");
    (simulation, devices)
}

fn check_content(
    simulation: &mut Simulation,
    device: DeviceHandle,
    content: InboxContent,
) -> Result<(), Violation> {
    let cursor = Cursor::default();
    let entry = InboxEntry { cursor, content };
    simulation
        .oracle
        .check_inbox_entry(device, &entry)
        .map(drop)
}

fn check_blob(
    simulation: &mut Simulation,
    [author, recipient]: [DeviceHandle; 2],
    (seq, data): (u64, &'static str),
    is_recovered: bool,
) -> Result<(), Violation> {
    let (sender, data) = (simulation.get_device_id(author), Bytes::from(data));
    let position = Position {
        seq,
        ..Position::default()
    };
    let id = RecordId {
        author: sender,
        position,
    };
    let content = match is_recovered {
        false => InboxContent::Blob {
            id,
            sender,
            seq,
            data,
        },
        true => InboxContent::Backfill {
            id,
            sender,
            seq,
            data,
            may_be_duplicate: false,
        },
    };
    check_content(simulation, recipient, content)
}

fn check_loss(
    simulation: &mut Simulation,
    [author, recipient]: [DeviceHandle; 2],
    seq: u64,
) -> Result<(), Violation> {
    let content = InboxContent::Lost {
        sender: simulation.get_device_id(author),
        first_seq: seq,
        last_seq: seq,
    };
    check_content(simulation, recipient, content)
}

/// Checks a release, by `releaser`, of every cell in the newest mailbox of `owner`.
fn check_release(
    simulation: &mut Simulation,
    releaser: DeviceHandle,
    owner: DeviceHandle,
) -> Result<(), Violation> {
    let epoch = simulation.get_epoch(releaser).unwrap();
    let mailbox_ids = simulation.oracle.list_mailbox_ids(owner).to_vec();
    mailbox_ids.into_iter().try_for_each(|mailbox_id| {
        let cell_ids = simulation
            .relay
            .get_model()
            .mailboxes
            .list_cell_ids(mailbox_id);
        (simulation.oracle).check_release(mailbox_id, &cell_ids, epoch)
    })
}

macro_rules! assert_violation {
    ($result:expr, $variant:ident) => {
        let result = $result;
        assert!(
            matches!(result, Err(Violation::$variant { .. })),
            "{result:?}"
        );
    };
}

mod abandonment;
mod deferrals;
mod deletions;
mod views;

#[test]
fn rejects_sent_before_the_relay_has_the_cells() {
    let (mut simulation, [author, _]) = send_to_dormant_device();
    let result = simulation
        .oracle
        .check_report(author, BlobId(0), BlobState::Sent);
    assert_violation!(result, PrematureSent);
}

#[test]
fn rejects_delivered_and_synced_while_the_blob_is_on_the_relay() {
    let (mut simulation, [author, dormant_device]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    let oracle = &mut simulation.oracle;
    let result = oracle.check_report(author, BlobId(0), BlobState::Delivered);
    assert_violation!(result, PrematureDelivered);
    assert_violation!(
        oracle.check_synced(dormant_device, oracle.now),
        PrematureSynced
    );
}

#[test]
fn rejects_a_corrupted_a_misordered_a_mismarked_and_a_repeated_entry() {
    let (mut simulation, devices) = send_to_dormant_device();
    let mut check = |blob, is_recovered| check_blob(&mut simulation, devices, blob, is_recovered);
    assert_violation!(check((1, "other"), false), UnknownBlob);
    assert_violation!(check((2, "second"), false), MissingPredecessor);
    assert_violation!(check((1, "first"), true), WrongRecoveryMark);
    check((1, "first"), false).unwrap();
    assert_violation!(check((1, "first"), false), Duplicate);
}

#[test]
fn rejects_a_loss_while_a_member_holds_the_blob_even_if_that_member_is_destroyed() {
    let (mut simulation, devices @ [author, _]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    assert_violation!(check_loss(&mut simulation, devices, 3), BaselessLoss);
    assert_violation!(check_loss(&mut simulation, devices, 1), FalseLoss);
    simulation.destroy(author);
    assert_violation!(check_loss(&mut simulation, devices, 1), FalseLoss);
}

#[test]
fn rejects_a_loss_that_names_a_received_blob_of_a_sender_with_copies() {
    let (mut simulation, [author, recipient, _]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    let backup = simulation.take_backup(author);
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.send_blob(author, b"third");
    simulation.restore_backup(&backup);
    let (sender_id, oracle) = (simulation.get_device_id(author), &mut simulation.oracle);
    oracle
        .check_loss_report(recipient, sender_id, 3..=3)
        .unwrap();

    assert_violation!(
        oracle.check_loss_report(recipient, sender_id, 1..=3),
        BaselessLoss
    );
    assert_violation!(
        oracle.check_lost_branch(recipient, sender_id, 1..=2),
        BaselessLoss
    );
}

#[test]
fn exempts_no_available_blob_for_a_loss_of_unknown_size() {
    let (mut simulation, [_, dormant_device]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    let oracle = &mut simulation.oracle;
    oracle.record_loss_of_unknown_size(dormant_device);
    assert_violation!(
        oracle.check_synced(dormant_device, oracle.now),
        PrematureSynced
    );
    assert!(oracle.loss_counts.0.is_empty());
}

/// Lets a new device remove the only holder of its history by force. The oracle is told that the
/// removal has `is_forced`.
fn remove_only_holder(is_forced: bool) -> Simulation {
    let mut simulation = Simulation::from_seed(1);
    let [author] = simulation.create_group();
    simulation.send_blob(author, b"first");
    simulation.run_until_converged();
    let (new_device, link_code) = simulation.link_device();
    simulation.drop_updates(author, new_device);
    (simulation.request_addition(author, &link_code, true)).unwrap();
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);

    let author_id = simulation.get_device_id(author);
    let device = &mut simulation.hosts[new_device.0].processes[0].device;
    let change_id = device.remove_device(author_id, true).unwrap();
    let request = (RosterRequest::Remove { is_forced }, author_id);
    (simulation
        .oracle
        .check_request(new_device, change_id, request))
    .unwrap();
    simulation.request_sync(new_device);
    simulation.run_for(MINUTE);
    simulation
}

#[test]
fn counts_a_loss_by_a_forced_removal() {
    let loss_counts = remove_only_holder(true).oracle.loss_counts;
    assert_eq!(loss_counts.0, [(LossReason::ForcedRemoval, 1)].into());
}

#[test]
#[should_panic(expected = "unguarded removal")]
fn rejects_an_unforced_removal_by_a_device_that_lacks_a_blob() {
    remove_only_holder(false);
}

/// Lets both holders of two blobs go without force. Returns the author, a dormant recipient, and a
/// later member that lacks the blobs.
fn remove_all_holders_without_force() -> (Simulation, [DeviceHandle; 3]) {
    let (mut simulation, [author, holder, dormant_device]) = send_to_dormant_device();
    simulation.run_for(MINUTE);
    simulation.remove_device(holder, author).unwrap();
    let successor = simulation.add_dormant_device(holder);
    simulation.set_presence(holder, Presence::Asleep);
    simulation.set_presence(successor, Presence::Online);
    simulation.run_for(MINUTE);

    // The holder leaves as if its guard had passed.
    let holder_id = simulation.get_device_id(holder);
    let device = &mut simulation.hosts[holder.0].processes[0].device;
    let change_id = device.leave_group(true).unwrap();
    let request = (RosterRequest::Remove { is_forced: false }, holder_id);
    (simulation.oracle.check_request(holder, change_id, request)).unwrap();
    simulation.set_presence(successor, Presence::Asleep);
    simulation.set_presence(holder, Presence::Online);
    simulation.wait_for_change(holder, change_id).unwrap();
    let epoch = simulation.get_epoch(successor).unwrap();
    simulation.delete_cells(successor, epoch);
    simulation.set_presence(successor, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(
        simulation.list_roster(successor),
        [dormant_device, successor]
    );
    (simulation, [author, dormant_device, successor])
}

#[test]
fn rejects_a_loss_whose_holders_have_all_left_without_force() {
    let (mut simulation, [author, _, successor]) = remove_all_holders_without_force();
    let result = check_loss(&mut simulation, [author, successor], 1);
    assert_violation!(result, ForbiddenLoss);
}

#[test]
fn rejects_a_loss_whose_only_cause_is_the_restore_of_a_recipient_that_never_had_the_blob() {
    let (mut simulation, [author, dormant_device, successor]) = remove_all_holders_without_force();
    // It joins after the departures, so `check_departures` does not cover it.
    let new_device = simulation.add_dormant_device(successor);
    let backup = simulation.take_backup(dormant_device);
    simulation.restore_backup(&backup);
    let result = check_loss(&mut simulation, [author, new_device], 1);
    assert_violation!(result, ForbiddenLoss);

    // The mailbox counts for a blob that became `sent` after the removal of `author` was requested.
    let oracle = &mut simulation.oracle;
    oracle.blobs[0].sent.as_mut().unwrap().time = oracle.now;
    check_loss(&mut simulation, [author, new_device], 1).unwrap();
}

#[test]
fn rejects_a_release_with_one_holder_or_with_a_removed_second_one() {
    let (mut simulation, [author, holder, dormant_device]) = send_to_dormant_device();
    assert!(check_release(&mut simulation, author, dormant_device).is_ok());
    simulation.set_presence(holder, Presence::Asleep);
    simulation.run_for(MINUTE);
    assert_violation!(
        check_release(&mut simulation, author, dormant_device),
        UnsafeRelease
    );
    simulation.set_presence(holder, Presence::Online);
    simulation.run_for(MINUTE);
    check_release(&mut simulation, author, dormant_device).unwrap();
    simulation.remove_device(author, holder).unwrap();
    assert_violation!(
        check_release(&mut simulation, author, dormant_device),
        UnsafeRelease
    );
}

#[test]
fn rejects_a_release_whose_holders_are_a_copy_and_the_original_that_it_has_replaced() {
    let mut simulation = Simulation::from_seed(1);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let backup = simulation.take_closed_backup(author);
    let blob = simulation.send_blob(author, b"first");
    simulation.run_for(MINUTE);
    let clone = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    assert!(simulation.holds_blob(clone, blob));
    check_release(&mut simulation, author, dormant_device).unwrap();

    let backup = simulation.take_closed_backup(clone);
    simulation.send_blob(author, b"second");
    simulation.run_for(MINUTE);
    simulation.destroy(author);
    simulation.destroy(clone);
    let restored = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_roster(restored).len(), 4);
    assert!(simulation.holds_blob(restored, blob));
    assert_violation!(
        check_release(&mut simulation, restored, dormant_device),
        UnsafeRelease
    );
}

#[test]
fn rejects_a_wipe_of_the_last_holder_and_a_loss_after_its_departure() {
    let mut simulation = Simulation::from_seed(1);
    let [author, peer] = simulation.create_group();
    let blob = simulation.send_blob(author, b"first");
    simulation.run_until_converged();
    assert_violation!(
        simulation.oracle.check_safe_to_wipe(author, None, &[peer]),
        UnsafeWipe
    );
    simulation.prune(peer);
    let new_device = simulation.add_dormant_device(author);
    assert_violation!(
        simulation.oracle.check_safe_to_wipe(author, None, &[]),
        UnsafeWipe
    );

    simulation
        .oracle
        .check_departures(new_device, blob)
        .unwrap();
    let (author_id, member_ids) = (
        simulation.get_device_id(author),
        simulation.oracle.list_roster(author),
    );
    (simulation.oracle).record_unforced_removal(author_id, &member_ids);
    simulation.destroy(author);
    assert_violation!(
        check_loss(&mut simulation, [author, new_device], 1),
        LossAfterDeparture
    );
}

#[test]
fn rejects_the_deletion_of_a_blob_that_a_member_lacks() {
    let mut simulation = Simulation::from_seed(1);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let empty_storage = simulation.hosts[author.0].disk.take_backup();
    simulation.send_blob(author, b"first");
    simulation.oracle.check_pruning(author).unwrap();

    let installation = &mut simulation.oracle.installations[author.0];
    installation.disk = super::Disk::from_backup(empty_storage, 1);
    installation.inspector = None;
    assert_violation!(simulation.oracle.check_pruning(author), EarlyPrune);
}

#[test]
fn rejects_a_status_that_hides_the_blobs_of_the_only_holder() {
    let mut simulation = Simulation::from_seed(1);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let empty_storage = simulation.hosts[author.0].disk.take_backup();
    simulation.send_blob(author, b"first");
    simulation.oracle.check_status(author).unwrap();

    let installation = &mut simulation.oracle.installations[author.0];
    installation.disk = super::Disk::from_backup(empty_storage, 1);
    installation.inspector = None;
    assert_violation!(simulation.oracle.check_status(author), PrematureDelivered);
}

#[test]
fn rejects_a_status_whose_other_holder_is_the_original_that_the_device_has_replaced() {
    let mut simulation = Simulation::from_seed(1);
    let [original, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let blob = simulation.send_blob(original, b"first");
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(original);
    simulation.send_blob(original, b"second");
    simulation.run_for(MINUTE);
    let original_id = simulation.get_device_id(original);
    let clone = simulation.restore_backup(&backup);
    simulation.run_for(MINUTE);
    assert_ne!(simulation.get_device_id(clone), original_id);
    assert_eq!(simulation.get_status(clone).exclusive_count, 0);
    assert!(simulation.oracle.is_other_holder(clone, original_id, blob));

    // The status stays the same, and the oracle is told that only `clone` has had `original_id`
    // since it joined.
    let copy_epoch = simulation.get_epoch(clone);
    let identity = simulation.oracle.get_identity_mut(original_id);
    identity.installations.insert(original, Some(0));
    identity.installations.insert(clone, copy_epoch);
    assert!(simulation.oracle.has_received(original_id, blob));
    assert_violation!(simulation.oracle.check_status(clone), HiddenExclusiveBlob);
}

#[test]
fn rejects_a_blob_for_a_device_whose_removal_the_author_knew() {
    let mut simulation = Simulation::from_seed(1);
    let devices @ [author, removed] = simulation.create_group();
    simulation.remove_device(author, removed).unwrap();
    simulation.send_blob(author, b"first");
    assert_violation!(
        check_blob(&mut simulation, devices, (1, "first"), false),
        Leak
    );
}

#[test]
fn rejects_sent_for_an_upload_that_began_after_the_removal_of_its_author() {
    let mut simulation = Simulation::from_seed(1);
    let [remover, removed] = simulation.create_group();
    simulation.set_presence(removed, Presence::Asleep);
    simulation.remove_device(remover, removed).unwrap();
    simulation.run_for(MINUTE);
    simulation.send_blob(removed, b"first");
    let result = simulation
        .oracle
        .check_report(removed, BlobId(0), BlobState::Sent);
    assert_violation!(result, SentAfterRemoval);
}

#[test]
fn rejects_a_change_result_that_the_rosters_contradict() {
    let mut simulation = Simulation::from_seed(1);
    let [remover, peer, removed] = simulation.create_group();
    let oracle = &mut simulation.oracle;
    let removal = RosterRequest::Remove { is_forced: true };
    let change_id = ChangeId([1; 16]);
    let request = (removal, oracle.get_device_id(peer));
    oracle.check_request(remover, change_id, request).unwrap();
    let result = oracle.check_change_result(remover, change_id, Ok(()));
    assert_violation!(result, WrongChangeResult);

    let removed_id = simulation.get_device_id(removed);
    let change_id = simulation
        .request_removal(remover, removed_id, true)
        .unwrap();
    let old_epoch = simulation.get_epoch(remover);
    simulation.run_until(|simulation| simulation.get_epoch(remover) > old_epoch);
    let result =
        (simulation.oracle).check_change_result(remover, change_id, Err(Rejection::Removed));
    assert_violation!(result, WrongChangeResult);
}

#[test]
#[should_panic(expected = "unrequested change")]
fn rejects_a_removal_that_no_app_has_requested() {
    let mut simulation = Simulation::from_seed(1);
    let [remover, removed] = simulation.create_group();
    let removed_id = simulation.get_device_id(removed);
    let device = &mut simulation.hosts[remover.0].processes[0].device;
    device.remove_device(removed_id, true).unwrap();
    simulation.request_sync(remover);
    simulation.run_for(MINUTE);
}

#[test]
fn rejects_a_new_id_without_a_copy_and_a_fork_on_an_intact_relay() {
    let mut simulation = Simulation::from_seed(1);
    let [device, peer] = simulation.create_group();
    let view = EpochView {
        device_id: simulation.get_device_id(peer),
        epoch: simulation.get_epoch(peer),
    };
    assert_violation!(simulation.oracle.check_epoch(device, view, None), FalseCopy);
    assert_violation!(simulation.oracle.check_fork(device, false), FalseFork);
}

#[test]
fn rejects_a_loss_of_unknown_size_while_a_member_has_the_heads() {
    let mut simulation = Simulation::from_seed(1);
    let [founder, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    let copy = simulation.restore_backup(&backup);
    let new_device = simulation.add_dormant_device(founder);

    for device in [founder, copy, new_device] {
        let result = check_content(
            &mut simulation,
            device,
            InboxContent::LostHistory {
                cause: sorrel_sync::LossCause::NoMemberWithHeads,
            },
        );
        assert_violation!(result, BaselessUnknownLoss);
    }
}

#[test]
fn rejects_a_skip_that_unblocks_no_blob() {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder] = simulation.create_group();
    simulation.send_blob(author, b"first");
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 1);
    simulation.set_presence(holder, Presence::Asleep);
    let new_device = simulation.add_dormant_device(author);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_for(MINUTE);

    assert_violation!(
        check_loss(&mut simulation, [author, new_device], 1),
        FalseLoss
    );
}

#[test]
fn exempts_only_the_device_that_has_abandoned_the_holder() {
    let (mut simulation, [author, first, second]) = send_to_dormant_device();
    simulation.set_presence(first, Presence::Asleep);
    simulation.run_for(MINUTE);
    let author_id = simulation.get_device_id(author);

    simulation.oracle.record_abandonment(first, author_id);

    let oracle = &mut simulation.oracle;
    oracle.check_deferral(first, author_id, 1..=1).unwrap();
    assert_violation!(
        oracle.check_deferral(second, author_id, 1..=1),
        ForbiddenDeferral
    );
    assert_violation!(check_loss(&mut simulation, [author, second], 1), FalseLoss);
}

#[test]
fn rejects_a_repeated_key_as_a_blob_and_a_new_key_as_a_duplicate() {
    // The oracle is told the opposite of what the copy has done.
    for is_repeated in [true, false] {
        let result = std::panic::catch_unwind(|| {
            let mut simulation = Simulation::from_seed(1);
            let [original, _] = simulation.create_group();
            let backup = simulation.take_closed_backup(original);
            simulation.send_blob(original, b"first");
            simulation.run_until_converged();
            let copy = simulation.restore_backup(&backup);
            simulation.run_until_converged();
            match is_repeated {
                true => simulation.try_repeat_blob(copy, b"first").unwrap(),
                false => simulation.send_blob(copy, b"first"),
            };
            simulation.oracle.blobs[1].key =
                simulation.oracle.blobs[0].key ^ u128::from(is_repeated);
            simulation.run_until_converged();
        });
        let message = result.unwrap_err().downcast::<String>().unwrap();
        assert!(message.contains("wrong duplicate mark"), "{message}");
    }
}
