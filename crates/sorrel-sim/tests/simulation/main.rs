//! Scripted and random executions of the device protocol in virtual time.
//!
//! Beside each test's own assertions, the simulator's oracle checks every promise after each step.
//! Set `SORREL_SIM_TRACE=1` to print the trace of a test.

mod custody;
mod cutoffs;
mod delivery;
mod device_faults;
mod early_backups;
mod lost_history;
mod repair;
mod roster;
mod schedules;
mod stale_copies;
mod traffic;

use sorrel_sim::simulate::{BlobId, DeviceHandle, RelayLimits, Simulation, SimulationConfig};
use sorrel_sync::{BlobState, Event};

/// A blob of this size fits in one cell.
const SMALL_BLOB_BYTES: u32 = 200;

fn build_simulation_with_quota(seed: u64, mailbox_quota_cells: usize) -> Simulation {
    Simulation::new(SimulationConfig {
        relay_limits: RelayLimits {
            mailbox_quota_cells,
            ..RelayLimits::default()
        },
        ..SimulationConfig::from_seed(seed)
    })
}

/// Sends small blobs, and runs until the last is reported sent.
#[track_caller]
fn send_until_sent(
    simulation: &mut Simulation,
    sender: DeviceHandle,
    blob_count: usize,
) -> Vec<BlobId> {
    let blobs = simulation.send_blobs(sender, blob_count, SMALL_BLOB_BYTES);
    wait_until_sent(simulation, blobs[blob_count - 1]);
    blobs
}

#[track_caller]
fn wait_until_sent(simulation: &mut Simulation, blob: BlobId) {
    simulation.run_until(|simulation| simulation.get_blob_state(blob) >= BlobState::Sent);
}

fn has_synced(simulation: &Simulation, device: DeviceHandle) -> bool {
    let mut events = simulation.list_events(device).iter();
    events.any(|event| matches!(event, Event::Synced { .. }))
}

/// Returns the `missing` count of each `Waiting` event of `device`.
fn list_missing_counts(simulation: &Simulation, device: DeviceHandle) -> Vec<u64> {
    let get_missing_count = |event: &Event| match event {
        Event::Waiting { missing } => Some(*missing),
        _ => None,
    };
    let events = simulation.list_events(device).iter();
    events.filter_map(get_missing_count).collect()
}

/// Returns the inbox of `device` in send order, to compare it regardless of the order of senders.
fn list_sorted_inbox(simulation: &Simulation, device: DeviceHandle) -> Vec<BlobId> {
    let mut inbox = simulation.list_inbox(device).to_vec();
    inbox.sort();
    inbox
}
