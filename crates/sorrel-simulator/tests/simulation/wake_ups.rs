//! Wake-ups of devices without a connection. The model notifier coalesces nothing, so the counts are
//! those of the senders' requests.

use std::time::Duration;

use sorrel_simulator::device::{
    DAY, DeviceHandle, HOUR, LOW_MEMORY_BLOB_BYTES, MINUTE, Presence, ProcessKind, RelayLimits,
    SECOND, Simulation,
};
use sorrel_sync::PushState;
use sorrel_wire::notifier::{PushEndpoint, PushRejection};

use crate::{
    SMALL_BLOB_BYTES, build_simulation_with_quota, evict_copies, list_sorted_inbox, send_until_sent,
};

/// Registers an endpoint for each of `phones`, and then suspends them.
fn register_and_suspend(simulation: &mut Simulation, phones: &[DeviceHandle]) {
    for &phone in phones {
        simulation.register_push_endpoint(phone);
    }
    simulation.run_for(MINUTE);
    for &phone in phones {
        assert_eq!(simulation.get_push_state(phone), PushState::Registered);
        simulation.set_presence(phone, Presence::Asleep);
    }
}

/// Returns a sender and a phone that both stay connected.
fn create_listening_pair(simulation: &mut Simulation) -> [DeviceHandle; 2] {
    let [sender, phone] = simulation.create_group();
    simulation.set_listening(sender, true);
    simulation.set_listening(phone, true);
    simulation.register_push_endpoint(phone);
    simulation.run_for(MINUTE);
    [sender, phone]
}

/// Sends a blob, and requires it in the inbox of `phone` within `timeout` of `sent`.
#[track_caller]
fn assert_delivers_within(
    simulation: &mut Simulation,
    [sender, phone]: [DeviceHandle; 2],
    timeout: Duration,
) {
    let blobs = send_until_sent(simulation, sender, 1);
    simulation.run_for(timeout);
    assert_eq!(simulation.list_inbox(phone).last(), blobs.last());
}

#[track_caller]
fn assert_wakes_nobody(simulation: &mut Simulation, [sender, phone]: [DeviceHandle; 2]) {
    simulation.take_wake_up_count(phone);
    let blobs = send_until_sent(simulation, sender, 1);
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.take_wake_up_count(phone), 0);
    assert_ne!(simulation.list_inbox(phone).last(), blobs.last());
}

#[test]
fn wakes_for_each_blob_however_soon_it_follows_the_end_of_a_sync() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    for delay_ms in [0, 1, 50, 300, 1000, 20_000] {
        assert_delivers_within(&mut simulation, [sender, phone], SECOND);
        simulation.set_presence(phone, Presence::Asleep);
        simulation.run_for(Duration::from_millis(delay_ms));
    }
    assert_eq!(simulation.take_wake_up_count(phone), 6);
}

/// Bug 73.5.
#[test]
fn wakes_the_member_that_must_acknowledge_the_replacements_of_a_leaver() {
    let mut simulation = Simulation::from_seed(30);
    let [laptop, phone] = simulation.create_group();
    let old_blobs = send_until_sent(&mut simulation, laptop, 1);
    (simulation.try_replace_blobs(laptop, b"version 2", &old_blobs, true)).unwrap();
    register_and_suspend(&mut simulation, &[phone]);

    let results = [(); 2].map(|()| {
        simulation.run_for(MINUTE);
        let change_id = simulation.request_departure(laptop, false);
        change_id.map(|change_id| simulation.wait_for_change(laptop, change_id))
    });

    assert!(
        results.iter().any(|result| matches!(result, Ok(Ok(())))),
        "{results:?}"
    );
}

#[test]
fn wakes_nobody_for_silent_blobs_and_delivers_them_with_the_next_one() {
    let mut simulation = Simulation::from_seed(1);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    for round in 1..=2 {
        simulation.take_wake_up_count(phone);
        for index in 0..40 {
            simulation.try_send_silent_blob(sender, &[index]).unwrap();
            simulation.run_for(SECOND);
        }
        simulation.restart(sender);
        simulation.run_for(HOUR);
        assert_eq!(simulation.take_wake_up_count(phone), 0);

        assert_delivers_within(&mut simulation, [sender, phone], SECOND);
        assert_eq!(simulation.list_inbox(phone).len(), round * 41);
        simulation.run_for(MINUTE);
    }
}

#[test]
fn coalesces_a_burst_at_the_sender() {
    let mut simulation = Simulation::from_seed(2);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    simulation.set_ignores_wake_ups(phone, true);
    send_until_sent(&mut simulation, sender, 1000);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.take_wake_up_count(phone), 2);
}

#[test]
fn repeats_an_unanswered_wake_up_once() {
    let mut simulation = Simulation::from_seed(3);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    simulation.set_ignores_wake_ups(phone, true);
    send_until_sent(&mut simulation, sender, 1);
    simulation.run_for(MINUTE);
    simulation.restart(sender);
    simulation.run_sessions(30 * DAY, 30);
    assert_eq!(simulation.take_wake_up_count(phone), 2);
}

#[test]
fn sends_to_a_listening_device_cost_no_request_and_no_cell() {
    let count_requests = |has_endpoint: bool| {
        let mut simulation = Simulation::from_seed(4);
        let [sender, phone] = create_listening_pair(&mut simulation);
        if !has_endpoint {
            simulation.set_push_endpoint(phone, None);
        }
        simulation.run_for(MINUTE);
        let initial_count = simulation.get_relay_traffic().write_requests;
        for _ in 0..50 {
            send_until_sent(&mut simulation, sender, 1);
            simulation.run_for(30 * SECOND);
        }
        assert_eq!(simulation.take_wake_up_count(phone), 0);
        simulation.get_relay_traffic().write_requests - initial_count
    };
    assert_eq!(count_requests(true), count_requests(false));
}

#[test]
fn first_blob_of_a_foreground_session_ends_the_wake_ups() {
    let mut simulation = Simulation::from_seed(5);
    let [sender, phone] = simulation.create_group();
    simulation.set_listening(sender, true);
    register_and_suspend(&mut simulation, &[phone]);
    simulation.set_presence(phone, Presence::Online);
    simulation.set_listening(phone, true);
    for _ in 0..20 {
        assert_delivers_within(&mut simulation, [sender, phone], SECOND);
    }
    assert_eq!(simulation.take_wake_up_count(phone), 1);
}

#[test]
fn device_that_stops_listening_is_woken_only_by_the_next_blob() {
    let mut simulation = Simulation::from_seed(6);
    let [sender, phone] = create_listening_pair(&mut simulation);
    simulation.set_listening(phone, false);
    simulation.run_for(SECOND);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.take_wake_up_count(phone), 0);
    assert_delivers_within(&mut simulation, [sender, phone], SECOND);
}

#[test]
fn will_wakes_a_device_that_was_killed_while_listening() {
    let mut simulation = Simulation::from_seed(7);
    let [sender, phone] = create_listening_pair(&mut simulation);
    simulation.reset_connections(phone);
    simulation.run_for(MINUTE);
    simulation.take_wake_up_count(phone);

    simulation.set_presence(phone, Presence::Asleep);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.take_wake_up_count(phone), 1);
    assert_delivers_within(&mut simulation, [sender, phone], SECOND);
}

#[test]
fn wakes_a_silent_device_whose_will_is_lost() {
    for (is_sender_listening, timeout) in [(true, 11 * SECOND), (false, SECOND)] {
        let mut simulation = Simulation::from_seed(8);
        let [sender, phone] = create_listening_pair(&mut simulation);
        simulation.set_listening(sender, is_sender_listening);
        simulation.discard_wills();
        simulation.set_presence(phone, Presence::Asleep);
        simulation.run_for(MINUTE);
        assert_delivers_within(&mut simulation, [sender, phone], timeout);
    }
}

#[test]
fn notifier_outage_delays_registration_and_wake_ups_only() {
    let mut simulation = Simulation::from_seed(9);
    let [sender, phone] = simulation.create_group();
    simulation.set_notifier_down(true);
    simulation.register_push_endpoint(phone);
    simulation.run_for(HOUR);
    simulation.restart(phone);
    assert_eq!(simulation.get_push_state(phone), PushState::Pending);
    simulation.set_notifier_down(false);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_push_state(phone), PushState::Registered);

    simulation.set_presence(phone, Presence::Asleep);
    simulation.set_notifier_down(true);
    let blobs = send_until_sent(&mut simulation, sender, 3);
    simulation.run_for(HOUR);
    simulation.restart(sender);
    assert_eq!(simulation.list_inbox(phone), []);
    simulation.set_notifier_down(false);
    simulation.run_for(MINUTE + SECOND);
    assert_eq!(simulation.list_inbox(phone), blobs);
}

#[test]
fn repairs_between_devices_that_run_only_when_woken() {
    let mut simulation = build_simulation_with_quota(10, 2048);
    let [author, holder, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.register_push_endpoint(holder);
    let mut blobs = Vec::new();
    for _ in 0..10 {
        blobs.extend(simulation.send_blobs(author, 200, 3000));
        simulation.run_sessions(3 * DAY, 3);
    }
    evict_copies(&mut simulation, dormant_device);
    simulation.destroy(author);
    simulation.set_presence(holder, Presence::Asleep);

    // The backlog is three times the quota, and the device leaves before the holder is woken.
    simulation.set_ignores_wake_ups(holder, true);
    simulation.set_presence(dormant_device, Presence::Online);
    register_and_suspend(&mut simulation, &[dormant_device]);
    simulation.set_presence(dormant_device, Presence::Online);
    simulation.set_ignores_wake_ups(holder, false);
    simulation.take_wake_up_count(holder);
    simulation.run_until(|simulation| simulation.take_wake_up_count(holder) > 0);
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.run_for(MINUTE);
    assert_eq!(list_sorted_inbox(&simulation, dormant_device), blobs);
}

#[test]
fn new_member_can_wake_a_device_that_slept_through_its_addition() {
    let mut simulation = Simulation::from_seed(11);
    let [adder, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    let laptop = simulation.add_device(adder);
    simulation.run_for(MINUTE);
    simulation.destroy(adder);
    assert_delivers_within(&mut simulation, [laptop, phone], SECOND);
}

#[test]
fn removal_revokes_the_ticket_that_the_removed_device_has() {
    let mut simulation = Simulation::from_seed(12);
    let [remover, phone, stolen] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    simulation.set_presence(stolen, Presence::Asleep);
    simulation.force_removal(remover, stolen);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_revoked_tickets(), 1);
    assert_delivers_within(&mut simulation, [remover, phone], SECOND);

    // The roster change does not wake a removed device, which revokes its ticket when it next runs.
    simulation.run_for(MINUTE);
    simulation.force_removal(remover, phone);
    simulation.set_presence(phone, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.count_revoked_tickets(), 2);
    assert_eq!(simulation.get_push_state(phone), PushState::Unset);
}

#[test]
fn replaces_and_removes_an_endpoint_and_keeps_it_after_a_rejected_one() {
    let mut simulation = Simulation::from_seed(13);
    let [sender, phone] = simulation.create_group();
    for revoked_count in 0..2 {
        simulation.set_presence(phone, Presence::Online);
        register_and_suspend(&mut simulation, &[phone]);
        assert_eq!(simulation.count_revoked_tickets(), revoked_count);
        assert_delivers_within(&mut simulation, [sender, phone], SECOND);
    }

    simulation.set_presence(phone, Presence::Online);
    let token = "token".to_owned();
    simulation.set_push_endpoint(phone, Some(PushEndpoint::Fcm { token }));
    simulation.run_for(MINUTE);
    let expected = PushState::Rejected(PushRejection::NotAllowed);
    assert_eq!(simulation.get_push_state(phone), expected);
    simulation.set_presence(phone, Presence::Asleep);
    assert_delivers_within(&mut simulation, [sender, phone], SECOND);

    simulation.set_presence(phone, Presence::Online);
    simulation.set_push_endpoint(phone, None);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_push_state(phone), PushState::Unset);
    assert_eq!(simulation.count_revoked_tickets(), 2);
    simulation.set_presence(phone, Presence::Asleep);
    assert_wakes_nobody(&mut simulation, [sender, phone]);
}

#[test]
fn renews_its_ticket_when_woken_and_loses_it_after_half_a_year_without_a_sync() {
    let mut simulation = Simulation::from_seed(14);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    for _ in 0..4 {
        simulation.skip_time(140 * DAY);
        assert_delivers_within(&mut simulation, [sender, phone], SECOND);
        simulation.run_for(MINUTE);
    }
    assert_eq!(simulation.count_revoked_tickets(), 0);
    simulation.skip_time(181 * DAY);
    assert_wakes_nobody(&mut simulation, [sender, phone]);
}

#[test]
fn clone_does_not_revoke_the_ticket_of_its_original() {
    let mut simulation = Simulation::from_seed(15);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    let backup = simulation.take_closed_backup(phone);
    assert_delivers_within(&mut simulation, [sender, phone], MINUTE);

    let clone = simulation.restore_backup(&backup);
    register_and_suspend(&mut simulation, &[clone]);
    assert_eq!(simulation.count_revoked_tickets(), 0);
    let blobs = simulation.send_blobs(sender, 1, SMALL_BLOB_BYTES);
    simulation.run_for(2 * SECOND);
    for device in [phone, clone] {
        assert_eq!(simulation.list_inbox(device).last(), blobs.last());
    }
}

#[test]
fn wakes_a_device_whose_mailbox_is_limited_by_the_watermark() {
    let mut simulation = Simulation::from_seed(20);
    let [sender, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    simulation.set_relay_limits(RelayLimits {
        watermark_cells: 0,
        ..RelayLimits::default()
    });
    let blobs = simulation.send_blobs(sender, 1, 200_000);
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.list_inbox(phone), blobs);
}

#[test]
fn device_that_leaves_wakes_the_members() {
    let mut simulation = Simulation::from_seed(21);
    let [leaver, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    simulation.take_wake_up_count(phone);
    simulation.request_departure(leaver, true).unwrap();
    simulation.run_for(MINUTE);
    assert_eq!(simulation.take_wake_up_count(phone), 1);
    assert_eq!(simulation.count_revoked_tickets(), 1);
}

#[test]
fn restored_device_that_leaves_wakes_a_member_whose_ticket_was_revoked() {
    let mut simulation = Simulation::from_seed(21);
    let [laptop, phone] = simulation.create_group();
    register_and_suspend(&mut simulation, &[phone]);
    let backup = simulation.take_closed_backup(laptop);
    simulation.set_presence(phone, Presence::Online);
    register_and_suspend(&mut simulation, &[phone]);
    assert_eq!(simulation.count_revoked_tickets(), 1);
    simulation.destroy(laptop);
    simulation.take_wake_up_count(phone);

    let restored = simulation.restore_backup(&backup);
    // The outage delays the rejection of the ticket until after the departure.
    simulation.set_notifier_down(true);
    simulation.run_for(10 * SECOND);
    let change_id = simulation.request_departure(restored, true).unwrap();
    simulation.wait_for_change(restored, change_id).unwrap();
    simulation.set_notifier_down(false);
    simulation.run_for(MINUTE);

    assert_eq!(simulation.take_wake_up_count(phone), 1);
}

#[test]
fn restored_device_wakes_a_peer_whose_first_ticket_follows_the_backup() {
    for is_peer_restored in [false, true] {
        let mut simulation = Simulation::from_seed(22);
        let [laptop, mut phone] = simulation.create_group();
        let backup = simulation.take_closed_backup(laptop);
        if is_peer_restored {
            simulation.register_push_endpoint(phone);
            simulation.run_for(MINUTE);
            let phone_backup = simulation.take_closed_backup(phone);
            send_until_sent(&mut simulation, phone, 1);
            simulation.destroy(phone);
            let original = std::mem::replace(&mut phone, simulation.restore_backup(&phone_backup));
            simulation.run_for(MINUTE);
            simulation.force_removal(phone, original);
        }
        register_and_suspend(&mut simulation, &[phone]);
        simulation.destroy(laptop);
        simulation.set_ignores_wake_ups(phone, true);
        simulation.take_wake_up_count(phone);

        let restored = simulation.restore_backup(&backup);
        send_until_sent(&mut simulation, restored, 1);
        simulation.run_for(10 * SECOND);

        let wake_up_count = simulation.take_wake_up_count(phone);
        assert!(wake_up_count > 0, "is_peer_restored={is_peer_restored}");
    }
}

/// The original has acked each status with a renewed ticket.
#[test]
#[should_panic(expected = "known issue: 89.4")]
fn restored_device_wakes_a_peer_whose_first_ticket_has_expired() {
    assert!(count_wake_ups_by_backup(100 * DAY) > 0);
    assert!(count_wake_ups_by_backup(200 * DAY) > 0, "known issue: 89.4");
}

fn count_wake_ups_by_backup(backup_age: std::time::Duration) -> u64 {
    let mut simulation = Simulation::from_seed(23);
    let [laptop, phone] = simulation.create_group();
    simulation.register_push_endpoint(phone);
    simulation.run_for(MINUTE);
    let backup = simulation.take_closed_backup(laptop);
    simulation.run_sessions(backup_age, 20);
    simulation.set_presence(phone, Presence::Asleep);
    simulation.destroy(laptop);
    simulation.set_ignores_wake_ups(phone, true);
    simulation.take_wake_up_count(phone);

    let restored = simulation.restore_backup(&backup);
    send_until_sent(&mut simulation, restored, 1);
    simulation.run_for(10 * SECOND);

    simulation.take_wake_up_count(phone)
}

/// The requester knows of the blob from the holder. The author's answer omits it, since it is in the outbox.
#[test]
fn stops_waking_low_memory_devices_for_a_blob_that_only_the_app_can_upload() {
    let mut simulation = build_simulation_with_quota(1, 200);
    let devices @ [author, holder, requester] = simulation.create_group();
    register_and_suspend(&mut simulation, &devices);
    for device in devices {
        simulation.set_ignores_wake_ups(device, true);
    }
    simulation.set_presences(&[author, holder], Presence::Online);
    let blobs = simulation.send_blobs(author, 1, 2 * LOW_MEMORY_BLOB_BYTES);
    simulation.run_until(|simulation| simulation.get_relay_traffic().released_cells > 0);
    simulation.set_presences(&[author, holder], Presence::Asleep);
    for device in devices {
        simulation.restart_processes(device, &[ProcessKind::LowMemory]);
    }

    let mut sync_count = 0;
    for device in devices.repeat(20) {
        if simulation.take_wake_up_count(device) > 0 {
            simulation.run_short_sync(device, 10 * SECOND);
            sync_count += 1;
        }
    }

    assert!((1..10).contains(&sync_count), "sync_count={sync_count}");
    simulation.set_ignores_wake_ups(requester, false);
    for device in [author, requester] {
        simulation.restart_processes(device, &[ProcessKind::App]);
    }
    simulation.set_presence(author, Presence::Online);
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.list_inbox(requester), blobs);
}
