//! Scripted and random executions of the device protocol in virtual time.
//!
//! Beside each test's own assertions, the simulator's oracle checks every promise after each step.
//! Set `SORREL_SIM_TRACE=1` to print the trace of a test.

mod abandonment;
mod blockages;
mod browsers;
mod checks;
mod cloned_changes;
mod cluster;
mod copies;
mod custody;
mod deferrals;
mod deletion_transfers;
mod deletions;
mod delivery;
mod departures;
mod device_faults;
mod dormant_members;
mod epochs;
mod fragments;
mod history;
mod history_holders;
mod holders;
mod inspections;
mod interrupted_copies;
mod losses;
mod low_memory;
mod order_across_ids;
mod portions;
mod redeposits;
mod relay_restores;
mod removals;
mod removed_deleters;
mod repair;
mod repeated_seals;
mod repetitions;
mod restores;
mod rewinds;
mod schedules;
mod shared_writes;
mod short_syncs;
mod skips;
mod snapshots;
mod sync_reports;
mod traffic;
mod undecidable;
mod wake_ups;
mod wipes;

use sorrel_simulator::device::{
    Backup, BlobId, DAY, DeviceHandle, LossReason, MINUTE, Presence, RelayLimits, Simulation,
    SimulationConfig,
};
use sorrel_sync::{BlobState, ChangeId, Event, InboxContent, SyncState};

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

/// Restores `backup` under a new instance ID. [`snapshots`] repeats the callers with the old one.
fn restore_copy(simulation: &mut Simulation, backup: &Backup) -> DeviceHandle {
    simulation.restore_backup(backup)
}

/// Adds a device without the right to change the roster, and runs until the group has converged.
#[track_caller]
fn add_restricted_device(simulation: &mut Simulation, adder: DeviceHandle) -> DeviceHandle {
    let (device, link_code) = simulation.link_device();
    (simulation.request_addition(adder, &link_code, false)).unwrap();
    simulation.run_until_converged();
    device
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

#[track_caller]
fn wait_until_synced(simulation: &mut Simulation, device: DeviceHandle) {
    simulation.request_sync(device);
    simulation.run_until(|s| matches!(s.get_sync_state(device), SyncState::Synced { .. }));
}

#[track_caller]
fn wake_and_converge(simulation: &mut Simulation) {
    simulation.stop_faults();
    simulation.run_until_converged();
}

#[track_caller]
fn assert_inbox_after_waking(
    simulation: &mut Simulation,
    device: DeviceHandle,
    expected: &[BlobId],
) {
    simulation.set_presence(device, Presence::Online);
    simulation.run_until_converged();
    assert_eq!(simulation.list_inbox(device), expected);
}

/// Returns an author, and a dormant new device for which it uploads the returned blobs. The third member has pruned them.
fn upload_history_beside_pruner(seed: u64) -> (Simulation, [DeviceHandle; 2], Vec<BlobId>) {
    let mut simulation = Simulation::from_seed(seed);
    let [author, pruner] = simulation.create_group();
    // Without the acknowledgment, the author uploads its history for the new device.
    simulation.drop_updates(pruner, author);
    let blobs = send_until_sent(&mut simulation, author, 3);
    simulation.run_for(MINUTE);
    assert_eq!(simulation.prune(pruner), 3);
    simulation.set_presence(pruner, Presence::Asleep);
    simulation.cancel_update_faults();
    let new_device = simulation.add_dormant_device(author);
    simulation.set_presence(pruner, Presence::Online);
    (simulation, [author, new_device], blobs)
}

/// Lets `first` add a device and sleep. The relay loses that entry, and the dormant `second` claims its slot.
fn fork_roster_log(simulation: &mut Simulation, [first, second]: [DeviceHandle; 2]) {
    simulation.add_dormant_device(first);
    simulation.set_presence(first, Presence::Asleep);
    simulation.wipe_relay();
    simulation.set_presence(second, Presence::Online);
    simulation.add_dormant_device(second);
}

/// Runs until the other members have released every blob for `dormant_device`.
#[track_caller]
fn evict_copies(simulation: &mut Simulation, dormant_device: DeviceHandle) {
    simulation.run_sessions(21 * DAY, 21);
    assert_eq!(simulation.count_stored_cells(dormant_device).data_cells, 0);
}

#[track_caller]
fn request_forced_removal(
    simulation: &mut Simulation,
    remover: DeviceHandle,
    device: DeviceHandle,
) -> ChangeId {
    let device_id = simulation.get_device_id(device);
    simulation
        .request_removal(remover, device_id, true)
        .unwrap()
}

/// Runs for a minute, and requires that `device` then waits for `missing_count` blobs.
#[track_caller]
fn assert_waiting(simulation: &mut Simulation, device: DeviceHandle, missing_count: u64) {
    simulation.run_for(MINUTE);
    let state = simulation.get_sync_state(device);
    assert!(
        matches!(state, SyncState::Waiting { missing, .. } if missing == missing_count),
        "{state:?}"
    );
}

/// Requires that `device` has reported exactly `blobs` lost, and that every loss has `reason`.
#[track_caller]
fn assert_losses(
    simulation: &Simulation,
    device: DeviceHandle,
    blobs: &[BlobId],
    reason: LossReason,
) {
    assert_eq!(simulation.list_lost_blobs(device), blobs);
    let reasons: Vec<_> = simulation.get_loss_counts().0.keys().collect();
    assert_eq!(reasons, [&reason]);
}

fn has_lost_history(simulation: &mut Simulation, device: DeviceHandle) -> bool {
    let entries = simulation.read_stored_inbox(device);
    (entries.iter()).any(|entry| matches!(entry.content, InboxContent::LostHistory { .. }))
}

fn has_synced(simulation: &Simulation, device: DeviceHandle) -> bool {
    let mut events = simulation.list_events(device).iter();
    events.any(|event| matches!(event, Event::Synced { .. }))
}

/// Returns the `missing` count of each `Waiting` event of `device`.
fn list_missing_counts(simulation: &Simulation, device: DeviceHandle) -> Vec<u64> {
    let get_missing_count = |event: &Event| match event {
        Event::Waiting { missing, .. } => Some(*missing),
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
