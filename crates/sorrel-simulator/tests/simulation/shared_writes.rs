//! A large blob is uploaded once for all its recipients.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sorrel_simulator::device::{
    DeviceHandle, FaultRates, LinkProperties, Presence, RelayDefect, SECOND, Simulation,
    map_in_parallel,
};

use crate::{build_simulation_with_quota, wait_until_sent, wake_and_converge};

const PHOTO_BYTES: u32 = 4_000_000;
const PHOTO_CELLS: u64 = PHOTO_BYTES as u64 / 974 + 1;
const QUOTA_CELLS: usize = 20_000;

const PHONE_LINK: LinkProperties = LinkProperties {
    latency: Duration::from_millis(30),
    bits_per_second: 10_000_000,
    connection_lifetime: None,
};

/// The first device is online behind [`PHONE_LINK`], and the others are asleep.
fn create_group(group_size: usize) -> (Simulation, Vec<DeviceHandle>) {
    let mut simulation = build_simulation_with_quota(1, QUOTA_CELLS);
    let devices = simulation.create_sized_group(group_size);
    simulation.set_presences(&devices[1..], Presence::Asleep);
    simulation.set_link(devices[0], PHONE_LINK);
    simulation.run_for(10 * SECOND);
    (simulation, devices)
}

/// Returns the megabytes that `sender` uploads during `action`.
fn measure_upload_mb(
    simulation: &mut Simulation,
    sender: DeviceHandle,
    action: impl FnOnce(&mut Simulation),
) -> f64 {
    let start_bytes = simulation.get_device_traffic(sender).uploaded_bytes;
    action(simulation);
    let upload_mb =
        (simulation.get_device_traffic(sender).uploaded_bytes - start_bytes) as f64 / 1e6;
    println!("upload_mb={upload_mb}");
    upload_mb
}

fn measure_photo_mb(simulation: &mut Simulation, sender: DeviceHandle) -> f64 {
    measure_upload_mb(simulation, sender, |simulation| {
        let photo = simulation.send_blobs(sender, 1, PHOTO_BYTES)[0];
        wait_until_sent(simulation, photo);
    })
}

/// Returns the virtual time until a photo is stored for all recipients but one, which gets the fault.
fn measure_time_beside_fault(inject_fault: fn(&mut Simulation, [DeviceHandle; 2])) -> Duration {
    let (mut simulation, devices) = create_group(12);
    inject_fault(&mut simulation, [devices[0], devices[1]]);
    let start_time = simulation.get_now();
    simulation.send_blobs(devices[0], 1, PHOTO_BYTES);
    for &device in &devices[2..] {
        while simulation.count_stored_cells(device).data_cells < PHOTO_CELLS {
            simulation.run_for(SECOND / 20);
            assert!(simulation.get_now() - start_time < 60 * SECOND);
        }
    }
    let duration = simulation.get_now() - start_time;
    println!("duration={duration:?}");
    duration
}

#[test]
fn uploads_a_photo_once_per_group() {
    for (group_size, max_mb) in [(2, 4.3), (3, 4.7), (12, 7.3), (50, 18.3)] {
        let (mut simulation, devices) = create_group(group_size);
        assert!(measure_photo_mb(&mut simulation, devices[0]) <= max_mb);
    }
}

#[test]
fn recipients_share_runs_although_their_confirmations_are_reordered() {
    for (group_size, max_mb) in [(3, 5.0), (12, 8.0)] {
        for max_request_delay in [SECOND / 20, SECOND / 2] {
            let (mut simulation, devices) = create_group(group_size);
            simulation.set_fault_rates(FaultRates {
                max_request_delay,
                ..FaultRates::default()
            });
            assert!(measure_photo_mb(&mut simulation, devices[0]) <= max_mb);
        }
    }
}

#[test]
fn recipients_share_runs_again_after_a_restart() {
    let (mut simulation, devices) = create_group(12);
    simulation.set_fault_rates(FaultRates {
        max_request_delay: SECOND / 20,
        ..FaultRates::default()
    });
    let upload_mb = measure_upload_mb(&mut simulation, devices[0], |simulation| {
        let photo = simulation.send_blobs(devices[0], 1, PHOTO_BYTES)[0];
        simulation.run_for(2 * SECOND);
        simulation.restart(devices[0]);
        wait_until_sent(simulation, photo);
    });
    assert!(upload_mb <= 8.5);
}

#[test]
fn recipients_share_runs_in_a_backlog_of_small_and_large_blobs() {
    let (mut simulation, devices) = create_group(12);
    let mut blobs = Vec::new();
    let upload_mb = measure_upload_mb(&mut simulation, devices[0], |simulation| {
        for blob_bytes in [200, 100_000].repeat(20) {
            blobs.extend(simulation.send_blobs(devices[0], 1, blob_bytes));
        }
        wait_until_sent(simulation, blobs[39]);
    });
    assert!(upload_mb <= 4.5);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(devices[11]), blobs);
}

#[test]
fn stalled_or_refusing_mailbox_does_not_delay_the_other_recipients() {
    let max_duration = measure_time_beside_fault(|_, _| {}).mul_f64(1.2);
    let stalled_duration = measure_time_beside_fault(|simulation, [sender, recipient]| {
        simulation.drop_updates(sender, recipient);
    });
    let refused_duration = measure_time_beside_fault(|simulation, [_, recipient]| {
        simulation.inject_poison_cells(recipient, QUOTA_CELLS - 1000);
    });
    assert!(stalled_duration.max(refused_duration) <= max_duration);
}

#[test]
fn falls_back_to_ordinary_cells_when_the_gateway_corrupts_the_bodies() {
    let (mut simulation, devices) = create_group(3);
    simulation.set_relay_defect(Some(RelayDefect::CorruptsSharedBodies));
    assert!(measure_photo_mb(&mut simulation, devices[0]) > 8.5);

    simulation.set_relay_defect(None);
    assert!(measure_photo_mb(&mut simulation, devices[0]) <= 4.7);
    wake_and_converge(&mut simulation);
    assert_eq!(simulation.list_inbox(devices[2]).len(), 2);
}

/// Cells of several attempts, and ordinary ones, meet in one message.
#[test]
fn delivers_large_blobs_under_random_faults() {
    map_in_parallel(0..24, 4.try_into().unwrap(), |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut simulation = build_simulation_with_quota(seed, rng.random_range(400..2000));
        let devices = simulation.create_sized_group(rng.random_range(2..7));
        simulation.set_presence(devices[0], Presence::Asleep);
        simulation.set_fault_rates(FaultRates::sample(rng));
        for _ in 0..12 {
            let sender = devices[rng.random_range(1..devices.len())];
            let max_bytes = [12_000, 70_000, 300_000][rng.random_range(0..3)];
            let mut data = vec![0; rng.random_range(7000..max_bytes)];
            rng.fill(&mut data[..]);
            // An injected storage error can fail it. The oracle follows the others.
            let _ = simulation.try_send_blob(sender, &data);
            simulation.run_for(SECOND.mul_f64(rng.random_range(0.0..5.0)));
        }
        wake_and_converge(&mut simulation);
        assert!(!simulation.list_inbox(devices[0]).is_empty());
        assert_eq!(simulation.get_counters(devices[0]).invalid_cells, 0);
        assert_eq!(simulation.get_counters(devices[0]).invalid_records, 0);
    });
}
