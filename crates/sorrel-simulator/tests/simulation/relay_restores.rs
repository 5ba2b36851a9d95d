//! All nodes return to a snapshot, which no loss notice reports.

use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, MINUTE, Presence, SECOND, ShardLoss, Simulation,
};
use sorrel_sync::{SyncState, WaitCause};

use crate::{has_lost_history, send_until_sent, wait_until_synced, wake_and_converge};

/// Returns a group whose sender has had copies for the dormant recipient for so long that its next probe is
/// days away, and those blobs.
fn create_group_with_slow_probes<const SIZE: usize>()
-> (Simulation, [DeviceHandle; SIZE], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(1);
    let devices = simulation.create_group();
    simulation.set_presence(devices[1], Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, devices[0], 1);
    simulation.run_sessions(3 * DAY, 12);
    (simulation, devices, blobs)
}

/// Lets the online `sender` reconnect, and then requires `expected` in the inbox of the dormant `recipient`.
#[track_caller]
fn assert_repeated_upload(
    simulation: &mut Simulation,
    [sender, recipient]: [DeviceHandle; 2],
    expected: &[BlobId],
) {
    simulation.run_for(MINUTE);
    simulation.set_presence(sender, Presence::Asleep);
    simulation.set_presence(recipient, Presence::Online);
    wait_until_synced(simulation, recipient);
    assert_eq!(simulation.list_inbox(recipient), expected);
    wake_and_converge(simulation);
}

#[test]
fn sender_repeats_the_uploads_that_precede_its_last_confirmed_token() {
    for process_count in [1, 2] {
        let (mut simulation, devices @ [sender, _], mut blobs) = create_group_with_slow_probes();
        simulation.set_process_count(sender, process_count);
        simulation.run_for(MINUTE);
        let snapshot = simulation.take_relay_snapshot();
        simulation.select_calling_process(sender, process_count - 1);
        blobs.extend(send_until_sent(&mut simulation, sender, 5));
        simulation.run_for(MINUTE);

        simulation.restore_relay_snapshot(snapshot);

        assert_repeated_upload(&mut simulation, devices, &blobs);
    }
}

/// Only the first upload of a process is followed by a token at once.
#[test]
fn sender_repeats_the_uploads_that_follow_its_last_confirmed_token() {
    for should_restart in [false, true] {
        let (mut simulation, devices @ [sender, _], mut blobs) = create_group_with_slow_probes();
        blobs.extend(send_until_sent(&mut simulation, sender, 1));
        simulation.run_for(MINUTE);
        let snapshot = simulation.take_relay_snapshot();
        blobs.extend(send_until_sent(&mut simulation, sender, 5));

        simulation.restore_relay_snapshot(snapshot);
        if should_restart {
            simulation.restart(sender);
        }

        assert_repeated_upload(&mut simulation, devices, &blobs);
    }
}

/// The ack of the third member's acknowledgment takes the place of the sender's token, and is not confirmed.
#[test]
fn sender_beside_an_online_member_repeats_its_uploads() {
    let (mut simulation, [sender, recipient, _], mut blobs) = create_group_with_slow_probes();
    blobs.extend(send_until_sent(&mut simulation, sender, 1));
    simulation.run_for(MINUTE);
    let snapshot = simulation.take_relay_snapshot();
    blobs.extend(send_until_sent(&mut simulation, sender, 5));
    simulation.run_for(10 * MINUTE);

    simulation.restore_relay_snapshot(snapshot);

    assert_repeated_upload(&mut simulation, [sender, recipient], &blobs);
}

/// In a group of one, a blob is `sent` with a token, and there are no markers.
#[test]
fn device_whose_last_token_is_lost_reports_lost_history() {
    let mut simulation = Simulation::from_seed(2);
    let [device] = simulation.create_group();
    let snapshot = simulation.take_relay_snapshot();
    send_until_sent(&mut simulation, device, 1);

    simulation.restore_relay_snapshot(snapshot);
    simulation.run_for(MINUTE);

    assert!(has_lost_history(&mut simulation, device));
}

#[test]
fn snapshot_that_lacks_no_confirmed_write_starts_no_recovery() {
    let (mut simulation, [sender, _], _) = create_group_with_slow_probes();
    send_until_sent(&mut simulation, sender, 5);
    simulation.run_for(SECOND);

    simulation.restore_relay_snapshot(simulation.take_relay_snapshot());
    simulation.run_for(MINUTE);

    let state = simulation.get_sync_state(sender);
    assert!(matches!(state, SyncState::Synced { .. }), "{state:?}");
    assert!(!has_lost_history(&mut simulation, sender));
}

/// Each shard is lost in one run. In one of them, it has the sender's markers and not its mailbox.
#[test]
fn marker_whose_loss_a_notice_explains_starts_no_recovery() {
    let is_recovering = |shard: &u8| {
        let (mut simulation, [sender, _], _) = create_group_with_slow_probes();
        send_until_sent(&mut simulation, sender, 5);
        simulation.lose_relay_shards(1 << shard, ShardLoss::Everything);
        simulation.restart(sender);
        simulation.run_for(MINUTE);
        simulation.get_status(sender).wait_cause == Some(WaitCause::RelayDataLoss)
    };

    assert_eq!((0..8).filter(is_recovering).count(), 1);
}
