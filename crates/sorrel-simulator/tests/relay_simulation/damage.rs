//! No damage, read error or move makes the relay delete a cell that some disk can still read.

use sorrel_relay::map::{Incarnation, MapChange};
use sorrel_relay::message::{PeerMessage, SyncAnswer};
use sorrel_simulator::device::SECOND;
use sorrel_simulator::relay::{
    CellIndex, Cluster, ClusterOptions, DamageSite, MailboxIndex, MessageFilter, ReadMode,
    Violation,
};
use sorrel_store::ShardId;
use sorrel_store::fs::FileSystem;
use sorrel_store_fakes::SimulatedFileSystem;
use sorrel_wire::frame::NodeId;

use crate::{A, B, C, MAILBOX, TestResult, start_cluster};

const SHARD: ShardId = ShardId(0);
const INDEX_PAGE_BYTES: usize = 2016;

/// No scheduled merge reads or replaces a run, and a mailbox is in one run.
fn start_quiet_cluster(mut options: ClusterOptions) -> Result<Cluster, Violation> {
    options.store_options.merge_interval = 100_000 * SECOND;
    options.store_options.slice_bytes = 1 << 30;
    options.store_options.memory_tier_bytes = 64 << 20;
    options.store_options.log_bytes = 64 << 20;
    let mut cluster = Cluster::start(options)?;
    cluster.set_audit_probability(0.0);
    Ok(cluster)
}

fn store_in_runs(cluster: &mut Cluster, cell_count: usize) -> Result<Vec<CellIndex>, Violation> {
    let cells = cluster.store_cells(A, MAILBOX, cell_count)?;
    cluster.run_for(10 * SECOND)?;
    Ok(cells)
}

/// Returns the disk, and the name and length of its largest run file.
fn find_largest_run(
    cluster: &mut Cluster,
    node_id: NodeId,
) -> (SimulatedFileSystem, String, usize) {
    let disk = cluster.get_faulty_disk(node_id);
    let runs = (disk.read_files().into_iter()).filter(|(name, _)| name.ends_with(".run"));
    let (name, bytes) = runs.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    (disk, name, bytes.len())
}

fn wait_for_fault(cluster: &mut Cluster, node_id: NodeId) -> TestResult {
    cluster.wait_until("the node finds the fault", |cluster| {
        cluster.get_status(node_id).counters.storage_faults > 0
    })
}

#[test]
fn read_outage_on_all_nodes_deletes_nothing() -> TestResult {
    let mut cluster = start_cluster()?;
    let expected = store_in_runs(&mut cluster, 200)?;
    cluster.set_reads_failing(true);
    // New cells start merges, and the scrub starts a pass.
    cluster.store_cells(A, MailboxIndex(1), 20)?;
    cluster.run_for(90 * SECOND)?;
    cluster.stop_faults();
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    cluster.verify_recovery()
}

#[test]
fn node_whose_reads_keep_failing_stops_and_is_replaced() -> TestResult {
    let mut options = ClusterOptions::default();
    options.control.replace_after_s = 10.try_into().unwrap();
    let mut cluster = Cluster::start(options)?;
    cluster.add_node();
    store_in_runs(&mut cluster, 200)?;
    cluster.get_faulty_disk(B).set_reads_failing(true);
    cluster.run_for(120 * SECOND)?;
    let map = cluster.get_map();
    assert!(map.get_shard(SHARD).is_stable() && !map.get_shard(SHARD).is_holder(B));
    assert_eq!(map.find_node(B).unwrap().incarnation, Incarnation::INITIAL);
    Ok(())
}

#[test]
fn bad_sector_is_replaced_only_while_another_replica_can_read_the_shard() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    let expected = store_in_runs(&mut cluster, 200)?;
    let runs = [A, B, C].map(|node_id| find_largest_run(&mut cluster, node_id));
    for (disk, name, _) in &runs {
        disk.fail_block_reads(name, 50_000).unwrap();
    }
    cluster.run_for(1000 * SECOND)?;
    assert!((runs.iter()).all(|(disk, name, _)| disk.read_files().contains_key(name)));

    runs[2].0.restore_blocks();
    cluster.run_for(100 * SECOND)?;
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    cluster.verify_recovery()
}

#[test]
fn replicas_with_different_bad_sectors_repair_each_other() -> TestResult {
    for sector_offsets in [0..4096, 1024..1536] {
        let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
        let expected = store_in_runs(&mut cluster, 200)?;
        let runs = [A, B, C].map(|node_id| find_largest_run(&mut cluster, node_id));
        for ((disk, name, _), block_offset) in runs.iter().zip([10 << 12, 11 << 12, 30 << 12]) {
            let offsets = block_offset + sector_offsets.start..block_offset + sector_offsets.end;
            disk.fail_range_reads(name, offsets).unwrap();
        }
        cluster.run_for(100 * SECOND)?;
        assert!((runs.iter()).all(|(disk, name, _)| !disk.read_files().contains_key(name)));
        for node_id in [A, B, C] {
            assert_eq!(cluster.read_mailbox(node_id, MAILBOX)?, expected);
            assert_eq!(cluster.get_status(node_id).counters.corrupt_cells, 0);
        }
        cluster.verify_recovery()?;
    }
    Ok(())
}

/// One cell gives a run of one block.
#[test]
fn bad_sector_in_an_index_page_is_repaired_whatever_its_offset_and_the_size_of_the_run()
-> TestResult {
    for (cell_count, offsets) in [(200, 512..1024), (1, 0..4096)] {
        let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
        let expected = store_in_runs(&mut cluster, cell_count)?;
        let (disk, name, _) = find_largest_run(&mut cluster, B);
        disk.fail_range_reads(&name, offsets).unwrap();
        cluster.run_for(800 * SECOND)?;
        assert!(
            !disk.read_files().contains_key(&name),
            "cell_count={cell_count}"
        );
        assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
        cluster.verify_recovery()?;
    }
    Ok(())
}

#[test]
fn replicas_with_different_damaged_index_pages_repair_each_other() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    let expected = store_in_runs(&mut cluster, 300)?;
    for node_id in [A, B, C] {
        let (disk, name, _) = find_largest_run(&mut cluster, node_id);
        disk.flip_bit(&name, node_id.0 as usize * INDEX_PAGE_BYTES);
    }
    for node_id in [A, B, C] {
        wait_for_fault(&mut cluster, node_id)?;
        // The oracle rejects a subscription that catches up without a cell.
        cluster.open_subscription(node_id, MAILBOX, ReadMode::Observe);
    }
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    cluster.verify_recovery()
}

#[test]
fn scrub_repairs_a_damaged_directory_without_a_transfer() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    store_in_runs(&mut cluster, 100)?;
    let (disk, name, length) = find_largest_run(&mut cluster, B);
    disk.flip_bit(&name, length - 1);
    wait_for_fault(&mut cluster, B)?;
    cluster.run_for(10 * SECOND)?;
    assert!(!disk.read_files().contains_key(&name));
    let counters = cluster.get_status(B).counters;
    assert_eq!(counters.repaired_cells + counters.transferred_cells, 0);
    cluster.verify_recovery()
}

#[test]
fn damage_that_all_nodes_find_at_their_start_loses_nothing() -> TestResult {
    for site in [DamageSite::Directory, DamageSite::Log] {
        let mut cluster = Cluster::start(ClusterOptions {
            shard_count: 4,
            mailbox_count: 16,
            ..ClusterOptions::default()
        })?;
        cluster.set_audit_probability(0.0);
        for pause in [30 * SECOND, SECOND / 10] {
            for mailbox in (0..16).map(MailboxIndex) {
                cluster.store_cells(A, mailbox, 5)?;
            }
            cluster.run_for(pause)?;
        }
        assert_eq!(cluster.damage_every_disk(site), [A, B, C], "{site:?}");
        [A, B, C].into_iter().for_each(|id| cluster.cut_power(id));
        cluster.stop_faults();
        assert!(cluster.get_status(A).counters.storage_faults > 0);
        cluster.verify_recovery()?;
    }
    Ok(())
}

#[test]
fn directory_that_is_damaged_on_every_replica_at_the_start_loses_nothing() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    let expected = store_in_runs(&mut cluster, 200)?;
    for node_id in [A, B, C] {
        let (disk, name, length) = find_largest_run(&mut cluster, node_id);
        disk.flip_bit(&name, length - 1);
        cluster.cut_power(node_id);
    }
    cluster.stop_faults();
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    cluster.verify_recovery()
}

#[test]
fn damaged_index_page_stops_no_other_shard_and_heals_beside_a_dead_node() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions {
        shard_count: 4,
        mailbox_count: 16,
        ..ClusterOptions::default()
    })?;
    let expected = store_in_runs(&mut cluster, 200)?;
    cluster.destroy_node(C);
    let (disk, name, _) = find_largest_run(&mut cluster, B);
    disk.flip_bit(&name, 0);
    wait_for_fault(&mut cluster, B)?;
    assert!(cluster.get_status(B).voting_shard_count >= 3);
    for mailbox in (1..16).map(MailboxIndex) {
        cluster.store_cells(A, mailbox, 1)?;
    }
    assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
    assert_eq!(cluster.get_status(B).incarnation, Incarnation::INITIAL);
    Ok(())
}

/// Damages the first index page of the stopped node `B`, starts it, and leaves it alone with `A`.
fn restart_with_damaged_page(cluster: &mut Cluster) -> TestResult {
    cluster.destroy_node(C);
    let (disk, name, _) = find_largest_run(cluster, B);
    disk.flip_bit(&name, 0);
    cluster.start_node(B);
    wait_for_fault(cluster, B)?;
    cluster.run_for(15 * SECOND)
}

#[test]
fn damaged_index_page_heals_beside_a_dead_node_although_its_mailbox_has_changed() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions {
        tombstone_retention: 600 * SECOND,
        ..ClusterOptions::default()
    })?;
    let mut expected = store_in_runs(&mut cluster, 200)?;
    cluster.kill_node(B);
    let released = Vec::from_iter(expected.drain(..20));
    assert!(cluster.update_mailbox(A, MAILBOX, &[], &released)?.is_ok());
    expected.extend(cluster.store_cells(A, MAILBOX, 5)?);
    restart_with_damaged_page(&mut cluster)?;
    expected.extend(cluster.store_cells(A, MAILBOX, 1)?);
    assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn damaged_index_page_blocks_reads_while_only_a_dead_node_has_one_of_its_cells() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    cluster.store_cells(A, MAILBOX, 50)?;
    cluster.set_message_filter(Some(|_, to, message| {
        to != A
            || !matches!(
                message,
                PeerMessage::Write { .. } | PeerMessage::SyncResponse(_)
            )
    }));
    cluster.store_cells(B, MAILBOX, 1)?;
    cluster.run_for(10 * SECOND)?;
    cluster.kill_node(B);
    cluster.set_message_filter(None);
    restart_with_damaged_page(&mut cluster)?;
    assert_eq!(cluster.get_status(B).cell_count, 50);
    let tag = cluster.open_subscription(A, MAILBOX, ReadMode::Observe);
    cluster.run_for(10 * SECOND)?;
    assert!(!cluster.get_subscription(tag).is_caught_up);
    Ok(())
}

/// Stores cells on `A` and `B` alone, wipes `B`, and makes `A` a joining replica with intact cells.
fn leave_last_copy_on_joining_replica() -> Result<(Cluster, Vec<CellIndex>), Violation> {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    cluster.add_node();
    cluster.wait_until_healthy()?;
    cluster.kill_node(C);
    let expected = store_in_runs(&mut cluster, 20)?;
    cluster.wipe_disk(B);
    cluster.get_faulty_disk(A);
    cluster.submit_change(MapChange::SetIncarnation {
        node_id: A,
        incarnation: Incarnation(7),
    });
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.get_map().get_shard(SHARD).joining, [A]);
    Ok((cluster, expected))
}

/// `A` is replaced while it is joining, and is down until the new replicas have finished without it.
fn replace_last_holder(filter: Option<MessageFilter>) -> TestResult {
    let (mut cluster, expected) = leave_last_copy_on_joining_replica()?;
    let (shard, from, to) = (SHARD, A, NodeId(3));
    cluster.submit_change(MapChange::StartMove { shard, from, to });
    cluster.run_for(5 * SECOND)?;
    cluster.kill_node(A);
    cluster.start_node(B);
    cluster.start_node(C);
    cluster.wait_until("the joins end", |cluster| {
        cluster.get_map().get_shard(SHARD).is_stable()
    })?;
    cluster.set_message_filter(filter);
    cluster.start_node(A);
    cluster.wait_until("A deletes the shard", |cluster| {
        cluster.get_status(A).cell_count == 0
    })?;
    cluster.check_owed_cells()?;
    assert_eq!(cluster.read_mailbox(C, MAILBOX)?, expected);
    cluster.verify_recovery()
}

#[test]
fn replaced_replica_keeps_the_last_copy_until_the_new_replicas_have_it() -> TestResult {
    replace_last_holder(None)
}

#[test]
fn join_without_a_majority_of_sources_waits_for_an_offered_shard() -> TestResult {
    let (mut cluster, expected) = leave_last_copy_on_joining_replica()?;
    let (shard, from, to) = (SHARD, A, NodeId(3));
    cluster.submit_change(MapChange::StartMove { shard, from, to });
    cluster.set_message_filter(Some(|_, to, message| {
        to != A || !matches!(message, PeerMessage::SyncRequest(_))
    }));
    cluster.run_for(5 * SECOND)?;
    cluster.start_node(B);
    cluster.start_node(C);
    cluster.run_for(30 * SECOND)?;
    assert_eq!(cluster.get_map().get_shard(SHARD).joining.len(), 2);

    cluster.set_message_filter(None);
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(C, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn reports_a_last_copy_that_is_deleted_after_false_confirmations() {
    let result = replace_last_holder(Some(|from, to, message| {
        if let PeerMessage::SyncResponse(response) = message
            && (from == A || to == A)
        {
            response.answer = SyncAnswer::Equal;
        }
        true
    }));
    assert!(matches!(result, Err(Violation::LostCell(_))), "{result:?}");
}

#[test]
fn join_without_a_majority_of_sources_waits_for_the_other_joining_replica() -> TestResult {
    let (mut cluster, expected) = leave_last_copy_on_joining_replica()?;
    cluster.drain_node(A);
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.get_map().get_shard(SHARD).is_holder(A));

    // `A` is live, but answers no pull.
    cluster.set_message_filter(Some(|from, to, message| {
        (from != A && to != A) || !matches!(message, PeerMessage::SyncRequest(_))
    }));
    cluster.set_map_service_available(false);
    cluster.start_node(B);
    cluster.start_node(C);
    cluster.kill_node(NodeId(3));
    cluster.run_for(3 * SECOND)?;
    cluster.set_map_service_available(true);
    cluster.run_for(20 * SECOND)?;
    let tag = cluster.open_subscription(C, MAILBOX, ReadMode::Observe);
    cluster.run_for(5 * SECOND)?;
    assert!(!cluster.get_subscription(tag).is_caught_up);

    cluster.set_message_filter(None);
    cluster.stop_faults();
    cluster.wait_until_healthy()?;
    assert_eq!(cluster.read_mailbox(C, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn node_that_returns_after_its_replacement_brings_back_no_removed_cell() -> TestResult {
    let mut options = ClusterOptions::default();
    options.control.replace_after_s = 10.try_into().unwrap();
    let mut cluster = Cluster::start(options)?;
    cluster.add_node();
    store_in_runs(&mut cluster, 20)?;
    cluster.kill_node(C);
    cluster.drain_mailbox(A, MAILBOX)?;
    cluster.wait_until("the tombstones expire", |cluster| {
        let status = cluster.get_status(A);
        status.cell_count + status.tombstone_count == 0
    })?;
    cluster.run_for(60 * SECOND)?;
    cluster.start_node(C);
    cluster.wait_until_healthy()?;
    cluster.wait_until_converged()?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, []);
    Ok(())
}

/// Stores cells on `A` and `C` alone, and stops `C`.
fn stop_one_of_two_holders() -> Result<(Cluster, Vec<CellIndex>), Violation> {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    cluster.add_node();
    cluster.wait_until_healthy()?;
    cluster.kill_node(B);
    let cells = store_in_runs(&mut cluster, 20)?;
    cluster.kill_node(C);
    Ok((cluster, cells))
}

fn replace_lost_node(cluster: &mut Cluster, node_id: NodeId) -> TestResult {
    // The oracle allows a new incarnation, which the node draws on its return, only after damage.
    cluster.get_faulty_disk(node_id);
    cluster.submit_change(MapChange::SetIncarnation {
        node_id,
        incarnation: Incarnation::LOST,
    });
    cluster.wait_until("the lost node is replaced", |cluster| {
        let map = cluster.get_map();
        map.get_shard(SHARD).is_stable() && !map.get_shard(SHARD).is_holder(node_id)
    })
}

/// Erases the disks of the three replicas one at a time, and with them their records of possible losses.
fn replace_all_disks(cluster: &mut Cluster) -> TestResult {
    for node_id in [A, B, NodeId(3)] {
        cluster.wipe_disk(node_id);
        cluster.start_node(node_id);
        cluster.run_for(15 * SECOND)?;
        assert_eq!(cluster.get_status(node_id).voting_shard_count, 1);
    }
    Ok(())
}

#[test]
fn lost_node_that_returns_brings_back_no_removed_cell() -> TestResult {
    assert_no_cell_returns(|_| Ok(()))
}

#[test]
fn lost_node_that_returns_after_disk_replacements_brings_back_no_removed_cell() -> TestResult {
    assert_no_cell_returns(replace_all_disks)
}

fn assert_no_cell_returns(change_replicas: fn(&mut Cluster) -> TestResult) -> TestResult {
    let (mut cluster, _) = stop_one_of_two_holders()?;
    cluster.start_node(B);
    replace_lost_node(&mut cluster, C)?;
    change_replicas(&mut cluster)?;
    cluster.drain_mailbox(A, MAILBOX)?;
    cluster.wait_until("the tombstones expire", |cluster| {
        [A, B, NodeId(3)].into_iter().all(|node_id| {
            let status = cluster.get_status(node_id);
            status.cell_count + status.tombstone_count == 0
        })
    })?;
    cluster.start_node(C);
    cluster.run_for(30 * SECOND)?;
    assert_eq!(cluster.get_status(C).cell_count, 0);
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, []);
    Ok(())
}

#[test]
fn lost_node_that_returns_restores_a_cell_whose_other_copy_was_damaged() -> TestResult {
    assert_damaged_cell_returns(|_| Ok(()))
}

#[test]
fn lost_node_that_returns_after_disk_replacements_restores_a_damaged_cell() -> TestResult {
    assert_damaged_cell_returns(replace_all_disks)
}

fn assert_damaged_cell_returns(change_replicas: fn(&mut Cluster) -> TestResult) -> TestResult {
    let (mut cluster, expected) = stop_one_of_two_holders()?;
    let (disk, name, _) = find_largest_run(&mut cluster, A);
    disk.flip_bit(&name, 10_000);
    cluster.start_node(B);
    replace_lost_node(&mut cluster, C)?;
    assert_eq!(cluster.get_status(A).cell_count, 19);
    change_replicas(&mut cluster)?;
    cluster.start_node(C);
    cluster.run_for(30 * SECOND)?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn replaced_node_that_returns_restores_what_all_replicas_have_lost() -> TestResult {
    let (mut cluster, expected) = stop_one_of_two_holders()?;
    cluster.start_node(B);
    let (shard, from, to) = (SHARD, C, NodeId(3));
    cluster.submit_change(MapChange::StartMove { shard, from, to });
    cluster.run_for(30 * SECOND)?;
    assert!(!cluster.get_map().get_shard(SHARD).is_holder(C));
    // The erased nodes need a witness other than `C` to detect their loss.
    cluster.add_node();
    cluster.drain_node(C);
    cluster.run_for(30 * SECOND)?;
    [A, B, to].into_iter().for_each(|id| cluster.wipe_disk(id));
    [A, B, to].into_iter().for_each(|id| cluster.start_node(id));
    cluster.run_for(60 * SECOND)?;
    cluster.start_node(C);
    cluster.run_for(60 * SECOND)?;
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn damaged_cell_that_was_acked_blocks_no_read_beside_a_dead_node() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    store_in_runs(&mut cluster, 50)?;
    cluster.isolate_node(B);
    cluster.run_for(10 * SECOND)?;
    cluster.drain_mailbox(A, MAILBOX)?;
    let expected = cluster.store_cells(A, MAILBOX, 1)?;
    let (disk, name, _) = find_largest_run(&mut cluster, B);
    disk.flip_bit(&name, 20_000);
    wait_for_fault(&mut cluster, B)?;
    cluster.destroy_node(C);
    cluster.heal_network();
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn thousands_of_damaged_cells_take_little_log_and_no_rejoin() -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    let expected = store_in_runs(&mut cluster, 2000)?;
    let (disk, name, length) = find_largest_run(&mut cluster, B);
    for offset in (100_000..length - 10_000).step_by(1040) {
        disk.flip_bit(&name, offset);
    }
    let mut max_used_bytes = 0;
    cluster.wait_until("B has fetched the cells", |cluster| {
        max_used_bytes = max_used_bytes.max(disk.get_used_bytes());
        let counters = cluster.get_status(B).counters;
        counters.corrupt_cells > 1024
            && counters.repaired_cells + counters.transferred_cells >= counters.corrupt_cells
    })?;
    assert!(
        max_used_bytes < 5 * length as u64,
        "max_used_bytes={max_used_bytes}"
    );
    assert_eq!(cluster.get_status(B).incarnation, Incarnation::INITIAL);
    assert_eq!(cluster.read_mailbox(B, MAILBOX)?, expected);
    Ok(())
}

/// The offset of a cell's body in a run of 20 cells.
const BODY_OFFSET: usize = 10_000;

/// Stores cells on `A` and `B` alone, flips the bits at `offsets` in the run on each of `damaged_ids`,
/// and starts `C`. Returns the cells that survive.
fn damage_copies(
    damaged_ids: &[NodeId],
    offsets: &[usize],
) -> Result<(Cluster, Vec<CellIndex>), Violation> {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    cluster.kill_node(C);
    let mut cells = store_in_runs(&mut cluster, 20)?;
    for node_id in damaged_ids {
        let (disk, name, _) = find_largest_run(&mut cluster, *node_id);
        for offset in offsets {
            disk.flip_bit(&name, *offset);
        }
    }
    let destroyed_cells = cluster.record_destroyed_cells();
    cells.retain(|cell| !destroyed_cells.contains(cell));
    cluster.start_node(C);
    Ok((cluster, cells))
}

/// Returns the damage of one cell, and that of the index page together with all bodies.
fn list_damage_patterns() -> [Vec<usize>; 2] {
    [vec![BODY_OFFSET], Vec::from_iter((0..20_000).step_by(7))]
}

fn get_loss_number(cluster: &Cluster) -> u32 {
    cluster.get_map().get_shard(SHARD).get_loss_number()
}

/// Subscribes at every node once a second, so that the oracle checks each state of the recovery.
fn subscribe_repeatedly(cluster: &mut Cluster) -> TestResult {
    for _ in 0..30 {
        for node_id in [A, B, C] {
            cluster.open_subscription(node_id, MAILBOX, ReadMode::Observe);
        }
        cluster.run_for(SECOND)?;
    }
    Ok(())
}

#[test]
fn damage_to_every_copy_blocks_reads_until_one_loss_is_recorded() -> TestResult {
    for offsets in list_damage_patterns() {
        let (mut cluster, expected) = damage_copies(&[A, B], &offsets)?;
        assert!(expected.len() < 20);
        cluster.set_map_service_available(false);
        subscribe_repeatedly(&mut cluster)?;
        cluster.cut_power(A);
        cluster.start_node(A);
        cluster.set_map_service_available(true);
        subscribe_repeatedly(&mut cluster)?;
        assert_eq!(get_loss_number(&cluster), 1);
        assert_eq!(cluster.read_mailbox(C, MAILBOX)?, expected);
        cluster.verify_recovery()?;
    }
    Ok(())
}

#[test]
fn damage_to_one_copy_records_no_loss_and_needs_no_map_service() -> TestResult {
    for offsets in list_damage_patterns() {
        let (mut cluster, expected) = damage_copies(&[A], &offsets)?;
        assert_eq!(expected.len(), 20);
        cluster.set_map_service_available(false);
        subscribe_repeatedly(&mut cluster)?;
        cluster.kill_node(B);
        assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    }
    Ok(())
}

/// Deletes the run of `A`, which then cannot tell from its summaries whether it has every cell again.
fn recover_from_missing_run(filter: Option<MessageFilter>) -> TestResult {
    let mut cluster = start_quiet_cluster(ClusterOptions::default())?;
    let expected = store_in_runs(&mut cluster, 20)?;
    cluster.kill_node(A);
    let (disk, name, _) = find_largest_run(&mut cluster, A);
    disk.remove_file(&name).unwrap();
    cluster.set_message_filter(filter);
    cluster.start_node(A);
    subscribe_repeatedly(&mut cluster)?;
    assert_eq!(get_loss_number(&cluster), 0);
    cluster.kill_node(B);
    assert_eq!(cluster.read_mailbox(A, MAILBOX)?, expected);
    Ok(())
}

#[test]
fn missing_run_on_one_node_records_no_loss() -> TestResult {
    recover_from_missing_run(None)
}

#[test]
fn reports_a_loss_that_is_proposed_beside_an_intact_majority() {
    let result = recover_from_missing_run(Some(|_, to, message| {
        if let PeerMessage::SyncResponse(response) = message
            && to == A
            && matches!(response.answer, SyncAnswer::Mailboxes(_))
        {
            response.answer = SyncAnswer::Damaged;
        }
        true
    }));
    assert_eq!(result, Err(Violation::NeedlessLoss(SHARD)));
}

#[test]
fn reports_a_destroyed_cell_that_is_omitted_without_a_loss_notice() -> TestResult {
    let (mut cluster, _) = damage_copies(&[A, B], &[BODY_OFFSET])?;
    cluster.set_message_filter(Some(|_, _, message| {
        if let PeerMessage::SyncResponse(response) = message
            && response.answer == SyncAnswer::Damaged
        {
            response.answer = SyncAnswer::Equal;
        }
        true
    }));
    let result = subscribe_repeatedly(&mut cluster);
    assert!(
        matches!(result, Err(Violation::PrematureCaughtUp(..))),
        "{result:?}"
    );
    Ok(())
}
