//! Random upgrade orders with a removal that some have missed, restored backups and relay data loss.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 200;

/// The first device removes the last. The second has sent a blob, and is destroyed.
const DEVICE_COUNT: usize = 6;

#[test]
fn ends_in_one_complete_group_or_reports_it() {
    let whole_count = (0..SEED_COUNT).filter(|&seed| run_schedule(seed)).count();
    assert!(whole_count as u64 > SEED_COUNT * 3 / 4, "{whole_count}");
}

/// Returns whether the members have ended in one group. Otherwise the relay has lost its data, and a
/// member has reported the split.
fn run_schedule(seed: u64) -> bool {
    let (rng, relay) = (&mut StdRng::seed_from_u64(seed), &mut TestRelay::default());
    let devices: [_; DEVICE_COUNT] = std::array::from_fn(|index| create_identity(index as u8));
    let [remover, sender, .., removed] = &devices;
    let stale = found_group(&Vec::from_iter(&devices));
    let entries = [&stale[..], &[sign_remove(remover, removed, &[])]].concat();
    // The original of this backup has taken the blob.
    let restored_index = rng.random_range(2..DEVICE_COUNT - 1);
    let mut indexes = Vec::from_iter((0..DEVICE_COUNT).filter(|&index| index != 1));
    for &index in indexes.iter().filter(|&&index| index != restored_index) {
        upload_record(relay, [sender, &devices[index]], START, "old");
    }
    indexes.shuffle(rng);
    let erased_step = rng
        .random_bool(0.3)
        .then(|| rng.random_range(3..indexes.len()));

    let mut processes = Vec::<TestDevice>::new();
    for (step, &index) in indexes.iter().enumerate() {
        if erased_step == Some(step) {
            relay.erase_data();
            let reconnect = |old: &TestDevice| relay.open_device(old.device.get_storage()).unwrap();
            let reconnected = Vec::from_iter(processes.iter().map(reconnect));
            processes = reconnected;
            relay.run_devices(&mut Vec::from_iter(&mut processes));
        }
        let knows_removal = index == 0 || rng.random();
        let roster = if knows_removal { &entries } else { &stale };
        processes.push(upgrade_device(relay, &devices[index], roster));
        if rng.random() || erased_step == Some(step + 1) {
            relay.run_devices(&mut Vec::from_iter(&mut processes));
        }
        for process in &mut processes {
            let is_synced = matches!(process.device.get_sync_state(), SyncState::Synced { .. });
            assert!(
                !is_synced || !process.list_inbox().is_empty(),
                "seed={seed}"
            );
        }
    }
    relay.run_devices(&mut Vec::from_iter(&mut processes));

    let is_split = processes.iter().any(|process| {
        process.events.contains(&Event::Forked) || process.events.contains(&Event::UpgradeConflict)
    });
    if is_split {
        assert!(erased_step.is_some(), "seed={seed}");
        return false;
    }
    let is_removed = |process: &TestDevice| process.device.get_device_id() == removed.device_id;
    let removed_index = processes.iter().position(is_removed).unwrap();
    let mut removed_process = processes.remove(removed_index);
    (processes[0].device.remove_device(sender.device_id, true)).unwrap();
    // A failed assertion shows the captured output.
    println!("seed={seed}");
    assert_one_group(relay, &mut Vec::from_iter(&mut processes));
    for process in &mut processes {
        assert_eq!(process.list_blobs_from(sender.device_id), ["old"]);
    }
    relay.run_devices(&mut [&mut removed_process]);
    assert_eq!(removed_process.device.get_sync_state(), SyncState::Removed);
    true
}
