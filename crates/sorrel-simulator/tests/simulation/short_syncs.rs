//! A phone that syncs for 10 s at a time, while the relay's tombstones expire in between.

use std::time::Duration;

use sorrel_simulator::device::{DeviceHandle, HOUR, LinkProperties, Presence, SECOND, Simulation};

use crate::{SMALL_BLOB_BYTES, send_until_sent, wait_until_sent};

const SYNC_DURATION: Duration = SECOND.saturating_mul(10);

fn limit_link(simulation: &mut Simulation, device: DeviceHandle, bytes_per_second: u64) {
    simulation.set_presence(device, Presence::Asleep);
    let link = LinkProperties {
        bits_per_second: 8 * bytes_per_second,
        ..LinkProperties::default()
    };
    simulation.set_link(device, link);
}

/// Lets each of `devices` sync in turn, `round_count` times.
fn run_short_syncs(simulation: &mut Simulation, devices: &[DeviceHandle], round_count: usize) {
    for _ in 0..round_count {
        for &device in devices {
            simulation.run_short_sync(device, SYNC_DURATION);
            simulation.skip_time(2 * HOUR);
        }
    }
}

#[test]
fn restored_device_continues_the_backlog_of_its_original() {
    let mut simulation = Simulation::from_seed(1);
    let [phone, laptop] = simulation.create_group();
    let backup = simulation.take_backup(phone);
    let mut blobs = send_until_sent(&mut simulation, laptop, 1);
    simulation.run_until_converged();
    simulation.destroy(phone);
    blobs.extend(simulation.send_blobs(laptop, 700, SMALL_BLOB_BYTES));
    blobs.extend(simulation.send_blobs(laptop, 7, 100_000));
    wait_until_sent(&mut simulation, blobs[blobs.len() - 1]);
    let restored = simulation.restore_backup(&backup);
    limit_link(&mut simulation, restored, 50_000);

    run_short_syncs(&mut simulation, &[restored], 6);

    assert_eq!(simulation.list_inbox(restored), blobs);
    let downloaded_bytes = simulation.get_device_traffic(restored).downloaded_bytes;
    assert!(downloaded_bytes < 2_200_000, "{downloaded_bytes}");
}
