//! Each check rejects a false report. The seeded bugs cover releases and pruning.

use bytes::Bytes;
use sorrel_sync::{BlobState, Cursor, InboxEntry};

use super::{DeviceHandle, Violation};
use crate::simulate::{MINUTE, Presence, Simulation};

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

#[test]
fn rejects_sent_before_the_relay_has_the_cells() {
    let (mut simulation, [author, _]) = send_to_sleeper();
    let result = (simulation.oracle).check_report(MINUTE, author, 1, BlobState::Sent);
    assert!(matches!(result, Err(Violation::PrematureSent { .. })));
}

#[test]
fn rejects_delivered_and_synced_while_the_blob_is_on_the_relay() {
    let (mut simulation, [author, sleeper]) = send_to_sleeper();
    simulation.run_until_idle();
    let result = (simulation.oracle).check_report(MINUTE, author, 1, BlobState::Delivered);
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
