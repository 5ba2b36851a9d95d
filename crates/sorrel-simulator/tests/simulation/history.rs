//! The history of a new device, and what the other members are told about it.

use sorrel_simulator::device::{
    DAY, FaultRates, HOUR, LinkProperties, MINUTE, Presence, SECOND, Simulation,
};
use sorrel_sync::{Event, Rejection};

use crate::{
    SMALL_BLOB_BYTES, assert_waiting, build_simulation_with_quota, has_synced, list_sorted_inbox,
    send_until_sent, wait_until_synced, wake_and_converge,
};

#[test]
fn reports_history_undelivered_and_deferred_until_the_new_device_has_it() {
    let mut simulation = build_simulation_with_quota(1, 640);
    let [old_phone] = simulation.create_group();
    let blobs = simulation.send_blobs(old_phone, 10, 100_000);
    simulation.run_until_converged();
    let new_phone = simulation.add_dormant_device(old_phone);
    let new_id = simulation.get_device_id(new_phone);
    let get_counts = |simulation: &mut Simulation| {
        let status = simulation.get_status(old_phone);
        let mut members = status.members.iter();
        let member = members.find(|member| member.device_id == new_id).unwrap();
        (
            member.delivered_count,
            member.unacknowledged_count,
            status.exclusive_count,
            member.has_deferred_history,
        )
    };
    simulation.run_for(MINUTE);
    assert_eq!(get_counts(&mut simulation), (0, 10, 10, true));
    let mut events = simulation.list_events(old_phone).iter();
    assert!(!events.any(|event| matches!(event, Event::Refused { .. })));

    simulation.set_presence(new_phone, Presence::Online);
    simulation.start_handover(old_phone, Some(new_id));
    simulation.run_until(|simulation| simulation.is_destroyed(old_phone));
    assert_eq!(get_counts(&mut simulation), (10, 0, 0, false));
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn refuses_to_remove_the_only_holder_of_the_history_during_its_transfer() {
    let mut simulation = Simulation::from_seed(2);
    let [old_phone] = simulation.create_group();
    let blobs = simulation.send_blobs(old_phone, 200, 20_000);
    simulation.run_until_converged();
    let link = LinkProperties {
        bits_per_second: 1_000_000,
        ..LinkProperties::default()
    };
    simulation.set_link(old_phone, link);
    let (new_phone, link_code) = simulation.link_device();
    simulation
        .request_addition(old_phone, &link_code, true)
        .unwrap();
    simulation.run_until(|simulation| simulation.get_epoch(new_phone).is_some());
    simulation.run_for(5 * SECOND);
    simulation.set_presence(old_phone, Presence::Offline);
    let result = simulation.remove_device(new_phone, old_phone);
    assert!(
        matches!(result, Err(Rejection::MissingBlobs { .. })),
        "{result:?}"
    );

    simulation.set_presence(old_phone, Presence::Online);
    wait_until_synced(&mut simulation, new_phone);
    assert_eq!(simulation.remove_device(new_phone, old_phone), Ok(()));
    assert_eq!(simulation.list_inbox(new_phone), blobs);
}

#[test]
fn refuses_to_remove_the_last_holder_of_the_blobs_of_a_retired_device() {
    let mut simulation = Simulation::from_seed(3);
    let [old_phone, laptop] = simulation.create_group();
    let blobs = [old_phone, laptop].map(|sender| send_until_sent(&mut simulation, sender, 50));
    simulation.run_until_converged();
    simulation.remove_device(old_phone, laptop).unwrap();
    let new_phone = simulation.add_dormant_device(old_phone);
    simulation.set_presence(old_phone, Presence::Asleep);
    simulation.set_presence(new_phone, Presence::Online);
    simulation.run_for(MINUTE);
    let result = simulation.remove_device(new_phone, old_phone);
    assert!(
        matches!(result, Err(Rejection::MissingBlobs { .. })),
        "{result:?}"
    );

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.remove_device(new_phone, old_phone), Ok(()));
    assert_eq!(list_sorted_inbox(&simulation, new_phone), blobs.concat());
}

#[test]
fn gives_a_new_device_the_history_that_its_adder_has_pruned() {
    let mut simulation = Simulation::from_seed(4);
    let [phone, laptop, tablet] = simulation.create_group();
    let blobs = send_until_sent(&mut simulation, phone, 50);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(phone), 50);
    simulation.set_presences(&[laptop, tablet], Presence::Asleep);
    let desktop = simulation.add_device(phone);
    simulation.run_sessions(60 * DAY, 10);
    assert_eq!(simulation.get_status(desktop).deferred_count, 50);

    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(desktop), blobs);
}

#[test]
fn a_new_device_is_not_synced_without_the_blobs_that_were_sent_after_its_addition() {
    for seed in 0..20 {
        let mut simulation = Simulation::from_seed(seed);
        let [adder, author] = simulation.create_group();
        simulation.set_presence(author, Presence::Asleep);
        simulation.set_fault_rates(FaultRates {
            max_request_delay: SECOND,
            late_push: 0.5,
            ..FaultRates::default()
        });
        let new_device = simulation.add_dormant_device(adder);
        let blobs = simulation.send_blobs(author, 3, SMALL_BLOB_BYTES);
        simulation.set_presence(author, Presence::Online);
        crate::wait_until_sent(&mut simulation, blobs[2]);

        simulation.set_presence(new_device, Presence::Online);
        simulation.run_until(|simulation| has_synced(simulation, new_device));
        assert_eq!(simulation.list_inbox(new_device), blobs, "seed={seed}");
    }
}

#[test]
fn transfers_history_to_a_new_device_across_restarts_while_writes_continue() {
    let mut simulation = Simulation::from_seed(3);
    let [author, peer] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, author, 7000);
    blobs.extend(send_until_sent(&mut simulation, peer, 3000));
    simulation.run_until_converged();

    let new_device = simulation.add_dormant_device(peer);
    let link = LinkProperties {
        bits_per_second: 1_000_000,
        ..LinkProperties::default()
    };
    simulation.set_link(new_device, link);
    simulation.set_presence(new_device, Presence::Online);
    let mut has_restarted = false;
    while simulation.list_inbox(new_device).len() < 10_000 {
        let now = simulation.get_now();
        assert!(now < HOUR, "{:?}", simulation.get_status(new_device));
        blobs.extend(simulation.send_blobs(author, 1, SMALL_BLOB_BYTES));
        simulation.run_for(SECOND / 2);
        // The history takes more than 3,000 cells.
        if !has_restarted && simulation.get_device_traffic(new_device).acked.data_cells > 1000 {
            assert!(simulation.list_inbox(new_device).len() < 9000);
            for device in [author, peer, new_device] {
                simulation.restart(device);
            }
            has_restarted = true;
        }
    }
    assert!(has_restarted);
    simulation.run_until_converged();
    assert_eq!(list_sorted_inbox(&simulation, new_device), blobs);
}

#[test]
fn waits_for_history_whose_holders_sleep_for_eighteen_months_whatever_its_clock_does() {
    let mut simulation = Simulation::from_seed(5);
    let [author, holder] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, author, 5);
    simulation.run_until_converged();
    let new_device = simulation.add_dormant_device(author);
    blobs.extend(send_until_sent(&mut simulation, author, 5));
    simulation.set_presences(&[author, holder], Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    simulation.run_sessions(548 * DAY, 40);
    simulation.set_clock_offset(new_device, (3650 * DAY).as_millis() as i64);
    simulation.run_for(HOUR);
    assert_eq!(simulation.list_inbox(new_device), []);
    assert!(!has_synced(&simulation, new_device));
    assert_eq!(simulation.get_status(new_device).missing_count, 5);

    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(new_device), blobs);
}

#[test]
fn delivers_history_and_sent_blobs_to_a_new_device_whose_only_peer_is_lost_before_it_connects() {
    let mut simulation = Simulation::from_seed(6);
    let [phone] = simulation.create_group();
    let mut blobs = send_until_sent(&mut simulation, phone, 7);
    // A group of one keeps its own blobs.
    assert_eq!(simulation.prune(phone), 0);
    let laptop = simulation.add_dormant_device(phone);
    blobs.extend(send_until_sent(&mut simulation, phone, 7));
    simulation.destroy(phone);

    simulation.set_presence(laptop, Presence::Online);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.list_inbox(laptop), blobs);
}

#[test]
fn completes_a_dormant_device_after_twenty_replacements_of_its_holders() {
    let mut simulation = Simulation::from_seed(1);
    let [dormant_device, original_holders @ ..]: [_; 4] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    let mut holders = original_holders.to_vec();
    let mut blobs = Vec::new();
    for _ in 0..20 {
        for &holder in &holders {
            blobs.extend(send_until_sent(&mut simulation, holder, 10));
        }
        holders.push(simulation.add_device(holders[2]));
        simulation.run_sessions(13 * DAY, 6);
        let replaced_holder = holders.remove(0);
        simulation.destroy(replaced_holder);
        simulation
            .remove_device(holders[0], replaced_holder)
            .unwrap();
        simulation.run_sessions(14 * DAY, 7);
    }
    assert!(simulation.get_relay_traffic().released_cells >= 500);

    wake_and_converge(&mut simulation);
    assert_eq!(list_sorted_inbox(&simulation, dormant_device), blobs);
    let expected_roster = [&[dormant_device], &holders[..]].concat();
    assert_eq!(simulation.list_roster(dormant_device), expected_roster);
    let counters = simulation.get_counters(dormant_device);
    assert_eq!((counters.invalid_cells, counters.invalid_records), (0, 0));
    simulation.assert_silence();
}

#[test]
fn no_process_of_a_new_device_is_synced_while_its_history_is_missing() {
    for seed in 0..10 {
        let mut simulation = Simulation::from_seed(seed);
        let [author, holder] = simulation.create_group();
        let blobs = send_until_sent(&mut simulation, author, 3);
        simulation.run_until_converged();
        let (new_device, link_code) = simulation.link_device();
        simulation.set_process_count(new_device, 2);
        // Both processes have drained the mailbox when the heads arrive, and one applies them.
        simulation.drop_updates(author, new_device);
        simulation.set_presence(holder, Presence::Asleep);
        simulation
            .request_addition(author, &link_code, true)
            .unwrap();
        assert_waiting(&mut simulation, new_device, 0);
        simulation.set_presence(holder, Presence::Online);
        simulation.run_until(|simulation| has_synced(simulation, new_device));
        assert_eq!(simulation.list_inbox(new_device), blobs, "seed={seed}");
    }
}

#[test]
fn a_copy_tells_a_new_device_of_its_queued_blobs_that_its_clone_has_sent() {
    let mut simulation = Simulation::from_seed(7);
    let [original, dormant_device] = simulation.create_group();
    simulation.set_presences(&[original, dormant_device], Presence::Asleep);
    let blobs = simulation.send_blobs(original, 3, 200_000);
    let backup = simulation.take_backup(original);
    let clone = simulation.restore_backup(&backup);
    crate::wait_until_sent(&mut simulation, blobs[2]);

    // On this link, the original's own upload of the blobs outlasts the addition.
    let link = LinkProperties {
        bits_per_second: 200_000,
        ..LinkProperties::default()
    };
    simulation.set_link(original, link);
    simulation.set_presence(original, Presence::Online);
    wait_until_synced(&mut simulation, original);
    simulation.set_presence(clone, Presence::Asleep);
    let (new_device, link_code) = simulation.link_device();
    simulation
        .request_addition(original, &link_code, true)
        .unwrap();
    simulation.run_until(|simulation| has_synced(simulation, new_device));
    assert_eq!(simulation.list_inbox(new_device), blobs);
}

#[test]
fn reports_when_each_member_was_last_seen() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, tablet, laptop] = simulation.create_group();
    simulation.set_presence(laptop, Presence::Asleep);
    let desktop = simulation.add_dormant_device(phone);
    simulation.skip_time(30 * DAY);
    // The clock is wrong for a minute.
    for offset_ms in [0, -10 * DAY.as_millis() as i64, 0] {
        simulation.set_clock_offset(phone, offset_ms);
        simulation.run_for(MINUTE);
    }
    send_until_sent(&mut simulation, tablet, 1);
    simulation.run_for(MINUTE);
    simulation.restart(phone);

    let members = simulation.get_status(phone).members;
    let [own_time, tablet_time, laptop_time, desktop_time] =
        [phone, tablet, laptop, desktop].map(|device| {
            let device_id = simulation.get_device_id(device);
            members
                .iter()
                .find(|member| member.device_id == device_id)
                .unwrap()
                .last_seen
        });

    assert_eq!((own_time, desktop_time), (None, None));
    let difference = tablet_time
        .unwrap()
        .duration_since(laptop_time.unwrap())
        .unwrap();
    assert!(
        difference.abs_diff(30 * DAY) < 5 * MINUTE,
        "difference={difference:?}"
    );
}

#[test]
fn counts_backfilled_blobs_as_acknowledged_by_a_later_member() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    send_until_sent(&mut simulation, phone, 2);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(phone), 2);
    simulation.set_presence(laptop, Presence::Asleep);
    send_until_sent(&mut simulation, phone, 2);
    let tablet = simulation.add_device(phone);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_status(tablet).deferred_count, 2);
    simulation.set_presence(laptop, Presence::Online);
    simulation.run_until_converged();

    // The watch reads the tablet's full status before it has the blobs on either side of the deferral.
    let watch = simulation.add_dormant_device(phone);
    simulation.run_for(MINUTE);
    simulation.set_presences(&[phone, laptop, tablet], Presence::Asleep);
    for device in [watch, tablet, watch] {
        simulation.set_presence(device, Presence::Online);
        simulation.run_for(SECOND);
        simulation.set_presence(device, Presence::Asleep);
    }
    assert_eq!(simulation.list_inbox(watch).len(), 0);
    simulation.set_presences(&[phone, laptop, watch], Presence::Online);
    simulation.run_for(10 * MINUTE);
    assert_eq!(simulation.list_inbox(watch).len(), 4);
    simulation.set_presence(tablet, Presence::Online);
    simulation.run_for(2 * HOUR);

    for member in simulation.get_status(tablet).members {
        assert_eq!(member.unacknowledged_count, 0, "{member:?}");
    }
    assert_eq!(simulation.prune(tablet), 4);
}
