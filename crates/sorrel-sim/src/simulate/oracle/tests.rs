//! Each check rejects a false report, and each exemption ends where the promise starts.

use std::rc::Rc;

use bytes::Bytes;
use sorrel_sync::{BlobState, Cursor, InboxEntry};

use super::{DeviceHandle, Violation};
use crate::simulate::{DAY, MINUTE, Presence, Simulation};

/// Returns an author that has sent two blobs, and its recipient, which is asleep.
fn send_to_sleeper() -> (Simulation, [DeviceHandle; 2]) {
    let mut simulation = Simulation::from_seed(1);
    let [author, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    simulation.send_blob(author, b"first");
    simulation.send_blob(author, b"second");
    (simulation, [author, sleeper])
}

fn check_entry(
    simulation: &mut Simulation,
    [author, recipient]: [DeviceHandle; 2],
    seq: u64,
    data: &'static [u8],
) -> Option<Violation> {
    let entry = InboxEntry {
        cursor: Cursor::default(),
        sender: simulation.oracle.get_device_id(author),
        seq,
        data: Bytes::from_static(data),
    };
    simulation.oracle.check_inbox_entry(recipient, &entry).err()
}

/// Checks a `synced` report of `device` on a connection that opens now.
fn check_synced(simulation: &mut Simulation, device: DeviceHandle) -> Option<Violation> {
    let now = simulation.get_now();
    simulation.oracle.check_synced(device, now).err()
}

/// Checks a release, by `releaser`, of every cell in the first mailbox of `owner`.
fn check_release(
    simulation: &mut Simulation,
    releaser: DeviceHandle,
    owner: DeviceHandle,
) -> Option<Violation> {
    let mailbox_id = simulation.oracle.list_mailbox_ids(owner)[0];
    let cell_ids = simulation.relay.mailboxes.list_cell_ids(mailbox_id);
    let roster = Rc::clone(&simulation.hosts[releaser.0].processes[0].roster);
    simulation
        .oracle
        .check_release(mailbox_id, &cell_ids, &roster)
        .err()
}

/// Returns an author, a second holder of its one blob, and a sleeper whose copy is on the relay.
fn send_to_holder_and_sleeper() -> (Simulation, [DeviceHandle; 3]) {
    let mut simulation = Simulation::from_seed(1);
    let devices @ [author, _, sleeper] = simulation.create_group();
    simulation.set_presence(sleeper, Presence::Asleep);
    simulation.send_blob(author, b"first");
    simulation.run_for(MINUTE);
    (simulation, devices)
}

#[test]
fn rejects_sent_before_the_relay_has_the_cells() {
    let (mut simulation, [author, _]) = send_to_sleeper();
    let result = (simulation.oracle).check_report(author, 1, BlobState::Sent);
    assert!(matches!(result, Err(Violation::PrematureSent { .. })));
}

#[test]
fn rejects_delivered_and_synced_while_the_blob_is_on_the_relay() {
    let (mut simulation, [author, sleeper]) = send_to_sleeper();
    simulation.run_until_idle();
    let result = (simulation.oracle).check_report(author, 1, BlobState::Delivered);
    assert!(matches!(result, Err(Violation::PrematureDelivered { .. })));
    let result = simulation.oracle.check_synced(sleeper, MINUTE);
    assert!(matches!(result, Err(Violation::PrematureSynced { .. })));
}

#[test]
fn rejects_a_corrupted_a_misordered_and_a_repeated_entry() {
    let (mut simulation, devices) = send_to_sleeper();
    let mut check = |seq, data| check_entry(&mut simulation, devices, seq, data);
    assert!(matches!(
        check(1, b"other"),
        Some(Violation::UnknownBlob { .. })
    ));
    assert!(matches!(
        check(2, b"second"),
        Some(Violation::MissingPredecessor { .. })
    ));
    assert!(check(1, b"first").is_none());
    assert!(matches!(check(1, b"first"), Some(Violation::History(_))));
}

#[test]
fn rejects_an_entry_at_a_device_that_the_author_had_removed() {
    let (mut simulation, devices @ [author, removed]) = send_to_sleeper();
    simulation.remove_device(author, removed);
    simulation.send_blob(author, b"third");
    let violation = check_entry(&mut simulation, devices, 3, b"third");
    assert!(matches!(violation, Some(Violation::Leak { .. })));
}

#[test]
fn rejects_rosters_that_differ() {
    let (mut simulation, [author, _]) = send_to_sleeper();
    simulation.add_device(author);
    simulation.run_for(MINUTE);
    let result = simulation.oracle.check_convergence();
    assert!(matches!(result, Err(Violation::Roster { .. })));
}

#[test]
fn rejects_a_leak_of_an_author_whose_first_blob_follows_the_removal() {
    let (mut simulation, [remover, author, removed]) = send_to_holder_and_sleeper();
    simulation.remove_device(remover, removed);
    let new_author = simulation.add_device(remover);
    simulation.run_for(MINUTE);
    simulation.destroy(remover);
    for author in [author, new_author] {
        simulation.send_blob(author, b"secret");
        let violation = check_entry(&mut simulation, [author, removed], 1, b"secret");
        assert!(matches!(violation, Some(Violation::Leak { .. })));
    }
}

#[test]
fn rejects_a_leak_that_the_removed_device_does_not_read() {
    let (mut simulation, [author, removed, sleeper]) = send_to_holder_and_sleeper();
    simulation.remove_device(author, removed);
    simulation.send_blob(author, b"secret");
    simulation.run_for(MINUTE);
    let [source_id, target_id] =
        [sleeper, removed].map(|owner| simulation.oracle.list_mailbox_ids(owner)[0]);
    let cell_ids = simulation.relay.mailboxes.list_cell_ids(source_id);
    let result = simulation.oracle.record_append(target_id, &cell_ids);
    assert!(matches!(result, Err(Violation::Leak { .. })));
}

#[test]
fn rejects_a_release_that_counts_a_holder_known_to_be_removed() {
    let (mut simulation, [author, holder, sleeper]) = send_to_holder_and_sleeper();
    assert!(check_release(&mut simulation, author, sleeper).is_none());
    simulation.remove_device(author, holder);
    let violation = check_release(&mut simulation, author, sleeper);
    assert!(matches!(violation, Some(Violation::UnsafeRelease { .. })));
}

#[test]
fn rejects_a_release_that_counts_a_record_behind_a_gap() {
    let mut simulation = Simulation::from_seed(1);
    let [author, holder, sleeper] = simulation.create_group();
    simulation.set_presence(holder, Presence::Asleep);
    let first_blob = simulation.send_blob(author, b"first");
    simulation.run_for(MINUTE);
    simulation.set_presence(sleeper, Presence::Asleep);
    let second_blob = simulation.send_blob(author, b"second");
    simulation.run_for(MINUTE);
    simulation.set_presence(author, Presence::Asleep);
    simulation.damage_cell(holder, first_blob);
    simulation.set_presence(holder, Presence::Online);
    simulation.run_for(MINUTE);

    assert!(simulation.holds_blob(holder, second_blob));
    let violation = check_release(&mut simulation, author, sleeper);
    assert!(matches!(violation, Some(Violation::UnsafeRelease { .. })));
}

#[test]
fn rejects_a_release_with_one_holder_unless_the_releaser_knows_that_the_owner_is_removed() {
    let mut simulation = Simulation::from_seed(1);
    let [author, remover, owner] = simulation.create_group();
    simulation.set_presences(&[remover, owner], Presence::Asleep);
    simulation.send_blob(author, b"first");
    simulation.run_for(MINUTE);
    simulation.remove_device(remover, owner);

    assert!(check_release(&mut simulation, remover, owner).is_none());
    let violation = check_release(&mut simulation, author, owner);
    assert!(matches!(violation, Some(Violation::UnsafeRelease { .. })));
}

#[test]
fn rejects_synced_without_a_blob_that_the_removal_of_its_author_keeps() {
    let (mut simulation, [author, holder, sleeper]) = send_to_holder_and_sleeper();
    simulation.run_sessions(21 * DAY, 3);
    simulation.destroy(author);
    simulation.remove_device(holder, author);
    simulation.run_for(MINUTE);
    simulation.set_presence(holder, Presence::Asleep);
    simulation.set_presence(sleeper, Presence::Online);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.list_roster(sleeper), [holder, sleeper]);
    let violation = check_synced(&mut simulation, sleeper);
    assert!(matches!(violation, Some(Violation::PrematureSynced { .. })));
}

#[test]
fn rejects_premature_synced_of_a_restored_device_that_has_recovered() {
    let mut simulation = Simulation::from_seed(1);
    let [author, original] = simulation.create_group();
    let backup = simulation.take_backup(original);
    simulation.destroy(original);
    let restored = simulation.restore_backup(&backup);
    simulation.run_until_converged();
    simulation.set_presence(restored, Presence::Asleep);
    simulation.send_blob(author, b"first");
    simulation.run_for(MINUTE);

    let violation = check_synced(&mut simulation, restored);
    assert!(matches!(violation, Some(Violation::PrematureSynced { .. })));
}

#[test]
fn excuses_a_restored_device_only_from_a_blob_that_every_member_has_pruned() {
    let (mut simulation, [author, holder, original]) = send_to_holder_and_sleeper();
    let backup = simulation.take_backup(original);
    simulation.set_presence(original, Presence::Online);
    simulation.run_sessions(DAY, 2);
    simulation.destroy(original);
    let restored = simulation.restore_backup(&backup);
    assert_eq!(simulation.prune(author), 1);
    simulation.send_blob(author, b"second");

    let violation = check_entry(&mut simulation, [author, restored], 2, b"second");
    assert!(matches!(
        violation,
        Some(Violation::MissingPredecessor { .. })
    ));
    assert_eq!(simulation.prune(holder), 1);
    assert!(check_entry(&mut simulation, [author, restored], 2, b"second").is_none());
}

#[test]
fn rejects_a_record_without_its_blob_unless_the_blob_is_excused() {
    let mut simulation = Simulation::from_seed(1);
    let [adder, former_member] = simulation.create_group();
    let blob = simulation.send_blob(adder, b"first");
    simulation.run_until_converged();
    let unpruned_app = simulation.oracle.get_app(adder).clone();
    assert_eq!(simulation.prune(adder), 1);
    simulation.destroy(former_member);
    simulation.remove_device(adder, former_member);
    let device = simulation.add_device(adder);
    simulation.run_for(MINUTE);
    let oracle = &mut simulation.oracle;
    assert!(oracle.check_skipped_records(device).is_ok());

    // The same disk, in a history in which the adder has kept the blob.
    oracle.installations[adder.0].app = unpruned_app;
    oracle.installations[device.0]
        .app
        .unowed_blobs
        .remove(&blob);
    let result = oracle.record_repair_timeout(device);
    assert!(matches!(result, Err(Violation::SkippedBlob { .. })));
}

#[test]
fn excuses_skipped_history_only_after_the_removal_of_every_holder() {
    let (mut simulation, [author, sleeper]) = send_to_sleeper();
    let device = simulation.add_device(author);
    simulation.set_presence(device, Presence::Asleep);
    simulation.send_blob(author, b"third");
    simulation.send_blob(author, b"fourth");
    simulation.destroy(author);
    simulation.skip_time(548 * DAY);
    assert!(check_entry(&mut simulation, [author, device], 3, b"third").is_some());
    simulation.remove_device(sleeper, author);
    assert!(check_entry(&mut simulation, [author, device], 4, b"fourth").is_some());
    assert!(check_entry(&mut simulation, [author, device], 3, b"third").is_none());
}

#[test]
fn owes_each_member_its_own_copies_when_the_history_of_a_new_device_is_lost() {
    let (mut simulation, [author, sleeper]) = send_to_sleeper();
    simulation.oracle.allow_loss_of_every_holder();
    let device = simulation.add_device(author);
    simulation.set_presence(device, Presence::Asleep);
    let later_blob = simulation.send_blob(author, b"third");
    simulation.destroy(author);

    let oracle = &simulation.oracle;
    let history_blob = oracle.installations[author.0].authored_blobs[0];
    assert!(oracle.has_lost_every_holder(device, history_blob));
    assert!(!oracle.has_lost_every_holder(sleeper, history_blob));
    assert!(!oracle.has_lost_every_holder(device, later_blob));
}

#[test]
fn owes_the_blobs_of_a_remover_whose_target_never_writes_its_own_removal_entry() {
    let (mut simulation, [author, target, member]) = send_to_holder_and_sleeper();
    simulation.set_presence(target, Presence::Asleep);
    simulation.remove_device(author, target);
    simulation.send_blob(author, b"second");
    simulation.run_for(MINUTE);
    simulation.remove_device(target, author);
    simulation.set_presence(member, Presence::Online);
    simulation.remove_device(member, author);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.oracle.count_kept_blobs(author, &[member]), 2);

    simulation.set_presence(target, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.oracle.count_kept_blobs(author, &[member]), 1);
}
