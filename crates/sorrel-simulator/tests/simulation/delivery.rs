//! The outbox: retries, outages, slow links, and when a blob counts as sent.

use sorrel_simulator::device::{
    Availability, DAY, HOUR, LinkProperties, MINUTE, Presence, SECOND, Simulation, UpdateFault,
};
use sorrel_sync::{BlobState, DeviceError, MAX_BLOB_BYTES};

use crate::{SMALL_BLOB_BYTES, assert_inbox_after_waking, send_until_sent, wait_until_sent};

#[test]
fn delivers_blob_once_when_fifteen_confirmations_are_lost() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    for _ in 0..15 {
        simulation.inject_update_fault(recipient, UpdateFault::LostConfirmation);
    }
    simulation.set_presence(recipient, Presence::Asleep);
    let blob = simulation.send_blob(sender, b"note");
    simulation.run_until(|simulation| simulation.count_pending_update_faults() == 0);
    simulation.set_presence(sender, Presence::Asleep);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);
    assert_eq!(simulation.count_stored_cells(recipient).data_cells, 1);

    // The recipient reads the blob. Its acknowledgment is lost, and the tombstone expires.
    simulation.set_presence(recipient, Presence::Online);
    simulation.run_for(MINUTE);
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.wipe_relay_unnoticed();
    simulation.run_for(30 * DAY);
    simulation.set_presence(sender, Presence::Online);
    wait_until_sent(&mut simulation, blob);
    assert_eq!(simulation.count_stored_cells(recipient).data_cells, 1);

    simulation.set_presence(recipient, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(recipient), [blob]);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Delivered);
}

#[test]
fn delivers_identical_content_twice_when_the_app_sends_it_twice() {
    let mut simulation = Simulation::from_seed(2);
    let [sender, recipient] = simulation.create_group();
    let blobs = [(); 2].map(|()| simulation.send_blob(sender, b"note"));
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(recipient), blobs);
    simulation.assert_silence();
}

#[test]
fn delivers_blobs_written_during_a_thirty_day_outage_across_restarts() {
    let mut simulation = Simulation::from_seed(3);
    let [sender, first_recipient, second_recipient] = simulation.create_group();
    simulation.set_availability(Availability::Down);
    let mut blobs = Vec::new();
    for _ in 0..50 {
        blobs.extend(simulation.send_blobs(sender, 10, 3000));
        simulation.run_sessions(30 * DAY / 50, 1);
        simulation.restart(sender);
    }
    assert_eq!(simulation.get_status(sender).queued_count, 500);

    simulation.set_availability(Availability::Up);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(first_recipient), blobs);
    assert_eq!(simulation.list_inbox(second_recipient), blobs);
}

#[test]
fn resumes_the_largest_blob_on_a_slow_link_that_disconnects_every_30_seconds() {
    let mut simulation = Simulation::from_seed(4);
    let [sender, recipient] = simulation.create_group();
    let link = LinkProperties {
        bits_per_second: 500_000,
        connection_lifetime: Some(30 * SECOND),
        ..LinkProperties::default()
    };
    simulation.set_link(sender, link);
    simulation.set_link(recipient, link);
    let blobs = simulation.send_blobs(sender, 1, MAX_BLOB_BYTES as u32);
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(recipient), blobs);
    let uploaded_bytes = simulation.get_device_traffic(sender).uploaded_bytes;
    let upload_ratio = uploaded_bytes as f64 / MAX_BLOB_BYTES as f64;
    println!("upload_ratio={upload_ratio:.3}");
    assert!(upload_ratio < 1.5, "upload_ratio={upload_ratio}");
}

#[test]
fn refuses_an_oversize_blob_and_leaves_no_gap() {
    let mut simulation = Simulation::from_seed(5);
    let [sender, recipient] = simulation.create_group();
    let first_blob = simulation.send_blob(sender, b"");
    let result = simulation.try_send_blob(sender, &vec![0; MAX_BLOB_BYTES + 1]);
    assert!(matches!(result, Err(DeviceError::BlobTooLarge { .. })));
    let second_blob = simulation.send_blob(sender, b"note");
    simulation.run_until_converged();

    assert_eq!(simulation.get_seq(second_blob), 2);
    assert_eq!(simulation.list_inbox(recipient), [first_blob, second_blob]);
}

#[test]
fn does_not_report_a_blob_sent_while_its_predecessor_is_unconfirmed() {
    let mut simulation = Simulation::from_seed(6);
    let [author, first_recipient, second_recipient] = simulation.create_group();
    let sent_blobs = send_until_sent(&mut simulation, author, 4);
    simulation.run_for(MINUTE);

    simulation.inject_update_fault(first_recipient, UpdateFault::LostRequest);
    simulation.inject_update_fault(second_recipient, UpdateFault::LostRequest);
    let lost_blob = simulation.send_blob(author, b"fifth");
    simulation.run_for(SECOND / 5);
    let confirmed_blob = simulation.send_blob(author, b"sixth");
    simulation.run_for(SECOND / 5);
    let appended = simulation.get_device_traffic(first_recipient).appended;
    assert_eq!(
        appended.data_cells, 5,
        "the relay has confirmed the sixth blob only"
    );
    assert_eq!(simulation.get_blob_state(lost_blob), BlobState::Queued);
    assert_eq!(simulation.get_blob_state(confirmed_blob), BlobState::Queued);

    simulation.destroy(author);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(first_recipient), sent_blobs);
    assert!(simulation.run_until_converged_with_removals());
    assert_eq!(simulation.list_lost_blobs(first_recipient), [lost_blob]);
    let expected_blobs = [sent_blobs, vec![confirmed_blob]].concat();
    assert_eq!(simulation.list_inbox(first_recipient), expected_blobs);
    simulation.assert_silence();
}

#[test]
fn uploads_again_when_an_append_reached_only_one_replica() {
    let mut simulation = Simulation::from_seed(7);
    let [author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    simulation.run_for(MINUTE);
    simulation.inject_update_fault(recipient, UpdateFault::MinorityWrite(HOUR));
    let blobs = simulation.send_blobs(author, 1, 1_000_000);
    simulation.run_until(|simulation| simulation.count_pending_update_faults() == 0);
    simulation.restart(author);
    wait_until_sent(&mut simulation, blobs[0]);
    assert!(simulation.get_relay_traffic().probed_cells > 0);

    // The replica is lost after the author is gone, so no replay can hide a loss.
    simulation.destroy(author);
    simulation.run_for(2 * HOUR);
    assert_inbox_after_waking(&mut simulation, recipient, &blobs);
}

#[test]
fn reports_a_blob_sent_on_its_acknowledgment_although_no_append_reached_a_majority() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, recipient] = simulation.create_group();
    simulation.run_for(MINUTE);
    for _ in 0..1000 {
        simulation.inject_update_fault(recipient, UpdateFault::MinorityWrite(HOUR));
    }
    simulation.set_presence(recipient, Presence::Asleep);
    let blob = simulation.send_blob(sender, b"note");
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);

    simulation.set_presence(recipient, Presence::Online);
    wait_until_sent(&mut simulation, blob);
    assert_eq!(
        simulation.get_device_traffic(recipient).appended.data_cells,
        0
    );
    assert_eq!(simulation.list_inbox(recipient), [blob]);
}

#[test]
fn replays_confirmed_blobs_after_the_relay_loses_everything() {
    let mut simulation = Simulation::from_seed(8);
    let [author, recipient] = simulation.create_group();
    simulation.set_presence(recipient, Presence::Asleep);
    let blobs = send_until_sent(&mut simulation, author, 100);
    simulation.wipe_relay();
    simulation.run_sessions(14 * DAY, 14);
    assert_eq!(simulation.count_stored_cells(recipient).data_cells, 100);

    simulation.destroy(author);
    assert_inbox_after_waking(&mut simulation, recipient, &blobs);
}

#[test]
fn backs_off_while_the_relay_is_down_or_overloaded() {
    const OUTAGE_SECONDS: u32 = 600;
    for availability in [Availability::Down, Availability::Overloaded] {
        let mut simulation = Simulation::from_seed(9);
        let members: [_; 8] = simulation.create_group();
        simulation.run_for(10 * MINUTE);
        let count_attempts = |simulation: &Simulation| {
            members.map(|device| {
                let traffic = simulation.get_device_traffic(device);
                traffic.connection_attempts + traffic.overloaded_messages
            })
        };
        let initial_attempts = count_attempts(&simulation);
        simulation.set_availability(availability);
        for sender in members {
            simulation.send_blobs(sender, 20, SMALL_BLOB_BYTES);
        }
        simulation.run_for(OUTAGE_SECONDS * SECOND);

        let final_attempts = count_attempts(&simulation);
        let attempts: Vec<u64> = (0..8)
            .map(|i| final_attempts[i] - initial_attempts[i])
            .collect();
        println!("{availability:?}: attempts={attempts:?}");
        let mean_attempts = attempts.iter().sum::<u64>() / 8;
        assert!(
            mean_attempts < u64::from(OUTAGE_SECONDS / 10),
            "{attempts:?}"
        );
        assert!(
            attempts.iter().any(|count| *count != attempts[0]),
            "no jitter"
        );

        simulation.set_presence(members[0], Presence::Asleep);
        simulation.set_availability(Availability::Up);
        simulation.run_for(HOUR);
        assert_eq!(simulation.count_stored_cells(members[0]).data_cells, 7 * 20);
        simulation.set_presence(members[0], Presence::Online);
        simulation.run_until_converged();
    }
}

#[test]
fn uploads_each_copy_from_one_of_several_processes() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, recipient] = simulation.create_group();
    simulation.set_process_count(sender, 3);
    simulation.run_for(MINUTE);
    let start_bytes = simulation.get_device_traffic(sender).uploaded_bytes;

    for _ in 0..5 {
        let blobs = simulation.send_blobs(sender, 2, 500_000);
        wait_until_sent(&mut simulation, blobs[1]);
    }
    simulation.run_until_converged();

    assert_eq!(simulation.list_inbox(recipient).len(), 10);
    let uploaded_bytes = simulation.get_device_traffic(sender).uploaded_bytes - start_bytes;
    assert!(
        uploaded_bytes < 6_000_000,
        "uploaded_bytes={uploaded_bytes}"
    );
}

/// No process starts after the kill, so only the expiry of the lease can resume the upload.
#[test]
fn continues_the_upload_of_a_killed_process() {
    // `seed` decides which process sends.
    for seed in 0..8 {
        let mut simulation = Simulation::from_seed(seed);
        let [sender, recipient] = simulation.create_group();
        simulation.set_process_count(sender, 2);
        simulation.run_for(MINUTE);
        simulation.set_presence(recipient, Presence::Asleep);
        let blob = simulation.send_blobs(sender, 1, 4_000_000)[0];
        simulation.run_for(SECOND / 10);
        assert_eq!(simulation.get_blob_state(blob), BlobState::Queued);

        simulation.set_process_count(sender, 1);
        simulation.request_sync(sender);
        simulation.run_for(7 * SECOND);

        assert_eq!(
            simulation.get_blob_state(blob),
            BlobState::Sent,
            "seed={seed}"
        );
    }
}

/// The process with the hung connection takes the lease while the sending process still connects.
#[test]
fn uploads_beside_a_process_with_a_hung_connection() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, _] = simulation.create_group();
    simulation.run_for(MINUTE);
    simulation.stall_connections(sender);

    for send_index in 0..3 {
        simulation.set_process_count(sender, 2);
        simulation.select_calling_process(sender, 1);
        let blob = simulation.send_blobs(sender, 1, 100)[0];
        // The call makes the hung process load the blob.
        simulation.select_calling_process(sender, 0);
        simulation.send_blobs(sender, 1, 100);
        simulation.run_for(2 * SECOND);

        let state = simulation.get_blob_state(blob);
        assert_eq!(state, BlobState::Sent, "send_index={send_index}");
        simulation.set_process_count(sender, 1);
    }
}

#[test]
fn acknowledgment_survives_a_restart_before_the_copy_that_carries_it_is_stored() {
    let mut simulation = Simulation::from_seed(24);
    let [phone, laptop] = simulation.create_group();
    simulation.run_for(MINUTE);
    let question = simulation.send_blob(phone, b"question");
    simulation.run_until(|simulation| simulation.list_inbox(laptop) == [question]);
    simulation.drop_updates(laptop, phone);
    simulation.send_blob(laptop, b"reply");
    simulation.run_for(SECOND);
    simulation.cancel_update_faults();

    simulation.restart(laptop);

    // The phone's first probe comes after 76 s.
    simulation.run_for(30 * SECOND);
    assert_eq!(simulation.get_blob_state(question), BlobState::Delivered);
}
