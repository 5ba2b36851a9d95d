//! The cost of acknowledgments, status records and probes.

use std::time::Duration;

use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use sorrel_simulator::device::{
    BlobId, DAY, DeviceHandle, FaultRates, HOUR, MINUTE, Presence, SECOND, Simulation,
    SimulationConfig, UpdateFault,
};
use sorrel_sync::BlobState;
use sorrel_workload::derive_rng;

use crate::{SMALL_BLOB_BYTES, send_until_sent};

#[test]
fn an_isolated_blob_costs_at_most_100_control_cells_in_a_group_of_fifty() {
    let control_cells = measure_isolated_blob(0);
    assert!(control_cells <= 100, "control_cells={control_cells}");
}

#[test]
fn an_isolated_blob_costs_at_most_150_control_cells_with_dormant_devices() {
    for dormant_device_count in [1, 15] {
        let control_cells = measure_isolated_blob(dormant_device_count);
        assert!(control_cells <= 150, "control_cells={control_cells}");
    }
}

#[test]
fn a_blob_on_links_older_than_thirty_days_adds_one_key_exchange_per_link() {
    let (mut simulation, members) = create_silent_group(2, 50);
    simulation.skip_time(31 * DAY);
    let [first_cells, second_cells] = [(); 2].map(|()| {
        let initial_cells = count_control_cells(&simulation);
        simulation.send_blob(members[7], b"note");
        simulation.run_for(2 * HOUR);
        count_control_cells(&simulation) - initial_cells
    });
    println!("first_cells={first_cells} second_cells={second_cells}");
    // An offer and an answer take two cells each, and each side confirms.
    assert!(first_cells <= 100 + 49 * 6, "first_cells={first_cells}");
    assert!(second_cells <= 100, "second_cells={second_cells}");
}

#[test]
fn holders_for_a_dormant_device_exchange_a_few_cells_a_week_while_nothing_changes() {
    let (mut simulation, members) = create_silent_group(7, 5);
    simulation.set_presence(members[4], Presence::Asleep);
    send_until_sent(&mut simulation, members[0], 1);
    simulation.run_sessions(28 * DAY, 28);
    let initial_cells = count_control_cells(&simulation);
    simulation.run_sessions(364 * DAY, 364);
    let cells_per_week = (count_control_cells(&simulation) - initial_cells) as f64 / 52.0;
    println!("cells_per_week={cells_per_week:.1}");
    // One poll, its reply and a key exchange.
    assert!(cells_per_week <= 8.0, "cells_per_week={cells_per_week}");
}

#[test]
fn steady_traffic_costs_at_most_15_control_cells_per_100_copies() {
    const BLOB_COUNT: u64 = 600;
    // All senders alike, and the reference workload's skew.
    for sender_skew in [0.0, 1.0] {
        let (mut simulation, members) = create_silent_group(3, 50);
        let initial_cells = count_control_cells(&simulation);
        let weights = (1..=50).map(|rank| f64::from(rank).powf(-sender_skew));
        let sender_index = WeightedIndex::new(weights).unwrap();
        let mut rng = derive_rng(3, "senders", 0);
        let mut sends = Vec::new();
        for _ in 0..BLOB_COUNT {
            let sender = members[sender_index.sample(&mut rng)];
            let blobs = simulation.send_blobs(sender, 1, SMALL_BLOB_BYTES);
            sends.push((blobs[0], simulation.get_now()));
            simulation.run_for(SECOND);
        }
        simulation.run_for(HOUR);

        let control_cells = count_control_cells(&simulation) - initial_cells;
        let cells_per_copy = control_cells as f64 / (BLOB_COUNT * 49) as f64;
        let max_delay = find_max_delivery_delay(&simulation, &sends);
        println!("sender_skew={sender_skew} cells_per_copy={cells_per_copy:.3} {max_delay:?}");
        assert!(cells_per_copy <= 0.15, "cells_per_copy={cells_per_copy}");
        assert!(max_delay <= 5 * MINUTE, "max_delay={max_delay:?}");
    }
}

#[test]
fn applies_the_newest_acknowledgment_of_a_backlog_whatever_else_fits_its_padding() {
    // Some of these sizes leave room for the acknowledgment but not for the sender's aggregate.
    for blob_bytes in (600..1000).step_by(20) {
        let (mut simulation, members) = create_silent_group(5, 3);
        let (author, recipient) = (members[0], members[1]);
        simulation.set_presence(recipient, Presence::Offline);
        let blob = simulation.send_blob(author, b"note");
        simulation.run_for(MINUTE);
        simulation.set_presence(author, Presence::Offline);
        simulation.send_blobs(recipient, 5, SMALL_BLOB_BYTES);
        simulation.set_presence(recipient, Presence::Online);
        simulation.run_for(SECOND);
        simulation.send_blobs(recipient, 1, blob_bytes);
        simulation.run_for(10 * SECOND);

        simulation.set_presence(author, Presence::Online);
        simulation.run_for(SECOND);
        let state = simulation.get_blob_state(blob);
        assert_eq!(state, BlobState::Delivered, "blob_bytes={blob_bytes}");
    }
}

#[test]
fn acknowledges_separately_when_the_relay_may_have_an_earlier_version_of_the_data_cell() {
    for seed in 0..20 {
        let (mut simulation, members) = create_silent_group(seed, 2);
        let (author, recipient) = (members[0], members[1]);
        let upload_without_confirmation = |simulation: &mut Simulation| {
            simulation.inject_update_fault(author, UpdateFault::LostConfirmation);
            simulation.send_blob(recipient, b"unconfirmed");
            simulation.set_presence(recipient, Presence::Online);
            simulation.run_until(|s| s.count_pending_update_faults() == 0);
            simulation.set_presence(recipient, Presence::Offline);
            simulation.run_for(SECOND);
        };
        upload_without_confirmation(&mut simulation);
        // Its report acknowledges the first blob, so the recipient rebuilds the second one's cell.
        let blob = simulation.send_blob(author, b"note");
        simulation.run_for(SECOND);
        simulation.set_presence(author, Presence::Offline);
        upload_without_confirmation(&mut simulation);

        // The replay goes unanswered, so the acknowledgment arrives before any confirmation.
        simulation.inject_update_fault(author, UpdateFault::LostRequest);
        simulation.set_presences(&members, Presence::Online);
        simulation.run_for(10 * SECOND);
        let state = simulation.get_blob_state(blob);
        assert_eq!(state, BlobState::Delivered, "seed={seed}");
    }
}

#[test]
fn reports_delivered_within_ten_seconds_in_small_groups_and_five_minutes_in_the_largest() {
    for group_size in [2, 3, 4, 5, 50] {
        let (mut simulation, members) = create_silent_group(4, group_size);
        let mut max_delay = Duration::ZERO;
        for &sender in members.iter().cycle().take(20) {
            let send_time = simulation.get_now();
            let blob = simulation.send_blob(sender, b"note");
            simulation.run_until(|s| s.get_blob_state(blob) == BlobState::Delivered);
            max_delay = max_delay.max(simulation.get_now() - send_time);
        }
        println!("group_size={group_size} max_delay={max_delay:?}");
        let delay_limit = if group_size <= 5 {
            10 * SECOND
        } else {
            5 * MINUTE
        };
        assert!(max_delay <= delay_limit, "max_delay={max_delay:?}");
    }
}

#[test]
fn reports_delivered_within_ten_seconds_when_acknowledgments_ride_in_data_cells() {
    for seed in 0..40 {
        let (mut simulation, members) = create_silent_group(seed, 2 + seed as usize % 4);
        let mut rng = derive_rng(seed, "sends", 0);
        let mut sends = Vec::new();
        for _ in 0..100 {
            let sender = members[rng.random_range(0..members.len())];
            // These sizes leave every amount of room for an acknowledgment in the last cell.
            let blobs =
                simulation.send_blobs(sender, rng.random_range(1..4), rng.random_range(500..2000));
            sends.extend(blobs.into_iter().map(|blob| (blob, simulation.get_now())));
            simulation.run_for((20 * SECOND).mul_f64(rng.random::<f64>().powi(4)));
        }
        simulation.run_until_converged();
        let max_delay = find_max_delivery_delay(&simulation, &sends);
        assert!(
            max_delay <= 10 * SECOND,
            "seed={seed} max_delay={max_delay:?}"
        );
    }
}

#[test]
fn the_mailbox_of_a_dormant_device_holds_at_most_one_status_record_per_peer() {
    let mut simulation = Simulation::from_seed(5);
    let [dormant_device, peers @ ..]: [_; 5] = simulation.create_group();
    send_until_sent(&mut simulation, dormant_device, 3);
    simulation.set_presence(dormant_device, Presence::Asleep);
    for peer in peers.repeat(45) {
        send_until_sent(&mut simulation, peer, 5);
        simulation.run_sessions(DAY, 1);
        simulation.restart(peer);
        // In a group of five, a status record fits in one cell.
        let status_cells = simulation.count_stored_cells(dormant_device).control_cells as usize;
        assert!(status_cells <= peers.len(), "status_cells={status_cells}");
    }
    assert!(simulation.count_stored_cells(dormant_device).control_cells > 0);
}

#[test]
fn reconnects_do_not_probe_the_confirmed_cells_of_a_dormant_device() {
    let mut simulation = Simulation::from_seed(6);
    let [author, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    send_until_sent(&mut simulation, author, 1400);
    let initial_traffic = simulation.get_relay_traffic();
    for _ in 0..50 {
        simulation.reset_connections(author);
        simulation.run_for(MINUTE);
        simulation.restart(author);
        simulation.run_for(MINUTE);
    }
    let traffic = simulation.get_relay_traffic();
    assert_eq!(
        traffic.appended.data_cells,
        initial_traffic.appended.data_cells
    );
    // The slow timer may fire once within these 100 minutes.
    assert!(
        traffic.probed_cells - initial_traffic.probed_cells <= 1400,
        "{traffic:?}"
    );
}

/// Returns the control cells that one blob causes in a group of 50, its eviction included.
fn measure_isolated_blob(dormant_device_count: usize) -> u64 {
    let (mut simulation, members) = create_silent_group(1, 50);
    let dormant_devices = &members[50 - dormant_device_count..];
    simulation.set_presences(dormant_devices, Presence::Asleep);
    let initial_cells = count_control_cells(&simulation);
    simulation.send_blob(members[7], b"note");
    simulation.run_for(HOUR);
    // This ends before the link keys are 30 days old, at which traffic starts a key exchange.
    simulation.run_sessions(28 * DAY, 28);
    for &dormant_device in dormant_devices {
        assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
    }
    let control_cells = count_control_cells(&simulation) - initial_cells;
    println!("dormant_device_count={dormant_device_count} control_cells={control_cells}");
    control_cells
}

/// Creates a group whose enrollment traffic has ended.
fn create_silent_group(seed: u64, group_size: usize) -> (Simulation, Vec<DeviceHandle>) {
    let mut simulation = Simulation::from_seed(seed);
    let members = simulation.create_sized_group(group_size);
    simulation.run_sessions(DAY, 2);
    (simulation, members)
}

/// `sends` has each blob with its send time.
fn find_max_delivery_delay(simulation: &Simulation, sends: &[(BlobId, Duration)]) -> Duration {
    let get_delay = |&(blob, send_time): &(BlobId, Duration)| {
        simulation.get_delivery_time(blob).unwrap() - send_time
    };
    sends.iter().map(get_delay).max().unwrap()
}

fn count_control_cells(simulation: &Simulation) -> u64 {
    simulation.get_relay_traffic().appended.control_cells
}

#[test]
fn restarts_add_no_cells_to_the_mailboxes_of_a_dormant_device() {
    let mut simulation = Simulation::from_seed(21);
    let [member, dormant_device, removed] = simulation.create_group();
    simulation.remove_device(member, removed).unwrap();
    simulation.run_for(10 * MINUTE);
    simulation.set_presence(dormant_device, Presence::Asleep);
    let [first_count, second_count] = [(); 2].map(|()| {
        for _ in 0..10 {
            simulation.restart(member);
            simulation.run_sessions(3 * DAY, 3);
        }
        simulation.count_stored_cells(dormant_device).control_cells
    });
    assert_eq!(first_count, second_count);
}

#[test]
fn backs_off_from_an_online_peer_that_cannot_acknowledge() {
    let mut simulation = Simulation::from_seed(22);
    let [author, adder] = simulation.create_group();
    crate::send_until_sent(&mut simulation, author, 3);
    simulation.run_until_converged();
    assert_eq!(simulation.prune(author), 3);
    let new_device = simulation.add_dormant_device(adder);
    simulation.run_for(MINUTE);

    // `new_device` answers every poll, and waits for the history that only `adder` has kept.
    simulation.set_presence(adder, Presence::Asleep);
    simulation.set_presence(new_device, Presence::Online);
    crate::send_until_sent(&mut simulation, author, 1);
    simulation.run_for(3 * HOUR);
    let initial_count = simulation.get_relay_traffic().write_requests;
    simulation.run_for(DAY);
    let request_count = simulation.get_relay_traffic().write_requests - initial_count;
    assert!(request_count < 200, "request_count={request_count}");

    simulation.set_presence(adder, Presence::Online);
    simulation.run_until_converged();
}

#[test]
fn the_first_blob_of_a_process_costs_one_write_per_recipient_and_one_token() {
    let mut simulation = Simulation::from_seed(30);
    let [author, _, _] = simulation.create_group();
    simulation.run_for(MINUTE);
    let initial_count = simulation.get_relay_traffic().write_requests;

    simulation.restart(author);
    let write_counts = [(); 2].map(|()| {
        send_until_sent(&mut simulation, author, 1);
        simulation.get_relay_traffic().write_requests - initial_count
    });

    assert_eq!(write_counts, [2 + 1, 2 + 1 + 2]);
}

#[test]
fn probes_a_silent_peer_ever_less_often_with_a_short_release_after() {
    let mut simulation = Simulation::new(SimulationConfig {
        release_after: 2 * SECOND,
        ..SimulationConfig::from_seed(21)
    });
    let [sender, dormant_device] = simulation.create_group();
    simulation.set_presence(dormant_device, Presence::Asleep);
    simulation.send_blob(sender, b"note");

    simulation.run_for(DAY);

    let request_count = simulation.get_relay_traffic().write_requests;
    assert!(request_count < 2000, "request_count={request_count}");
}

/// Returns the write requests of 6 hours in which a new device awaits its adder's recovery. The tablet is dormant.
fn count_requests_during_recovery(config: SimulationConfig) -> u64 {
    let mut simulation = Simulation::new(config);
    let [phone, tablet] = simulation.create_group();
    simulation.run_until_converged();
    simulation.set_presence(tablet, Presence::Asleep);
    simulation.wipe_relay();
    simulation.run_for(MINUTE);
    let new_device = simulation.add_dormant_device(phone);
    simulation.set_presence(new_device, Presence::Online);

    simulation.run_for(6 * HOUR);

    simulation.get_relay_traffic().write_requests
}

#[test]
fn polls_a_recovering_peer_rarely_with_the_default_release_after() {
    let request_count = count_requests_during_recovery(SimulationConfig::from_seed(21));
    assert!(request_count < 2000, "request_count={request_count}");
}

#[test]
#[should_panic(expected = "known issue: 81.7")]
fn polls_a_recovering_peer_ever_less_often_with_a_short_release_after() {
    let request_count = count_requests_during_recovery(SimulationConfig {
        release_after: 2 * SECOND,
        ..SimulationConfig::from_seed(21)
    });
    assert!(
        request_count < 2000,
        "known issue: 81.7, request_count={request_count}"
    );
}

/// Returns the control cells for bursts of blobs in groups of 2 to 8 devices, whose writes meet `faults`.
fn count_burst_control_cells(faults: FaultRates) -> usize {
    let count_cells = |group_size: usize| {
        let mut simulation = Simulation::from_seed(group_size as u64);
        let devices = simulation.create_sized_group(group_size);
        simulation.run_for(30 * MINUTE);
        let initial_count = simulation.get_relay_traffic().appended.control_cells;
        simulation.set_fault_rates(faults);
        for &sender in devices.iter().cycle().take(20) {
            for blob_bytes in [300, 2000, 300] {
                simulation.send_blobs(sender, 1, blob_bytes);
                simulation.run_for(SECOND / 5);
            }
            simulation.run_for(30 * SECOND);
        }
        simulation.run_until_converged();
        (simulation.get_relay_traffic().appended.control_cells - initial_count) as usize
    };
    (2..=8).map(count_cells).sum()
}

#[test]
fn late_and_failed_writes_at_most_double_the_control_cells() {
    let faults = FaultRates {
        max_request_delay: 6 * SECOND,
        minority_write: 0.4,
        overload: 0.15,
        ..Default::default()
    };

    let [usual_count, count] = [Default::default(), faults].map(count_burst_control_cells);

    assert!(
        count <= 2 * usual_count,
        "count={count} usual_count={usual_count}"
    );
}

#[test]
fn late_writes_in_a_group_of_50_cause_at_most_one_control_cell_per_two_copies() {
    const BLOB_COUNT: usize = 100;
    let mut simulation = Simulation::from_seed(1);
    let devices = simulation.create_sized_group(50);
    simulation.run_for(30 * MINUTE);
    let initial_count = simulation.get_relay_traffic().appended.control_cells;
    simulation.set_fault_rates(FaultRates {
        max_request_delay: 4 * SECOND,
        ..Default::default()
    });

    for &sender in devices[..10].iter().cycle().take(BLOB_COUNT) {
        simulation.send_blobs(sender, 1, 300);
        simulation.run_for(SECOND / 10);
    }
    simulation.run_for(MINUTE);

    let count = (simulation.get_relay_traffic().appended.control_cells - initial_count) as usize;
    assert!(count <= BLOB_COUNT * 49 / 2, "count={count}");
    simulation.run_until_converged();
}
