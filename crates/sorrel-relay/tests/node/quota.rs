//! The mailbox quota and the node watermark.

use std::ops::Range;

use sorrel_relay::GatewayEvent;
use sorrel_relay::message::{Operation, SpaceLevel};
use sorrel_wire::mailbox::{RESERVED_CELLS, RefusalReason, WriteResponse};

use crate::cluster::*;
use crate::records::*;

const RELAY_FULL: WriteResult = Ok(WriteResponse::Refused(RefusalReason::RelayFull));
const MAILBOX_FULL: WriteResult = Ok(WriteResponse::Refused(RefusalReason::MailboxQuota));

fn build_confirmation(is_under_pressure: bool) -> WriteResult {
    Ok(WriteResponse::Confirmed { is_under_pressure })
}

fn start_with_capacity(capacity_cells: u64) -> Cluster {
    Cluster::start(&build_config(3, 3, 1), |options| {
        options.capacity_cells = Some(capacity_cells);
    })
}

#[test]
fn mailbox_quota_refuses_only_net_growth() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.mailbox_quota_cells = 40);
    assert_eq!(cluster.update(0, 0..30, 0..0), build_confirmation(false));
    assert_eq!(cluster.update(0, 30..40, 0..0), build_confirmation(true));
    assert_eq!(cluster.update(0, 40..41, 0..0), MAILBOX_FULL);
    assert_eq!(cluster.update(0, 40..42, 0..1), MAILBOX_FULL);
    // A release that matches no cell frees nothing.
    assert_eq!(cluster.update(0, 40..41, 99..100), MAILBOX_FULL);
    assert_eq!(cluster.update(0, 30..40, 0..0), build_confirmation(true));
    assert_eq!(cluster.update(0, 40..42, 0..2), build_confirmation(true));
    assert_eq!(cluster.read_mailbox(1), build_ids(2..42));
}

#[test]
fn cluster_above_its_watermark_serves_reads_and_frees_itself() {
    let mut cluster = start_with_capacity(1000);
    cluster.store_cells(0, MAILBOX, 0..800);
    assert_eq!(cluster.update(0, 800..801, 0..0), RELAY_FULL);
    assert_eq!(cluster.read_mailbox(1), build_ids(0..800));

    // The cells that carry custody shares go to nearly empty mailboxes.
    assert_eq!(
        cluster.append(0, build_mailbox_id(1), 0..64),
        build_confirmation(true)
    );
    assert_eq!(cluster.append(0, build_mailbox_id(1), 64..65), RELAY_FULL);
    cluster.store_cells(0, build_mailbox_id(2), 0..64);
    assert_eq!(cluster.get_status(0).space_level, SpaceLevel::Critical);
    assert_eq!(cluster.append(0, build_mailbox_id(3), 0..9), RELAY_FULL);
    assert_eq!(
        cluster.append(0, build_mailbox_id(3), 0..8),
        build_confirmation(true)
    );

    assert!(is_confirmed(&cluster.update(0, 800..801, 0..700)));
    cluster.run_for(SECOND / 100);
    assert_eq!(cluster.update(0, 801..860, 0..0), build_confirmation(false));
}

#[test]
fn one_full_replica_refuses_for_its_shard_only_while_it_is_live() {
    let mut cluster = Cluster::start_three();
    let store = cluster.kill_node(2);
    cluster.options.capacity_cells = Some(1000);
    cluster.start_node(2, store);
    cluster.wait_until_healthy();
    cluster.store_cells(0, MAILBOX, 0..800);
    assert_eq!(cluster.update(0, 800..801, 0..0), RELAY_FULL);
    assert!((0..3).all(|index| cluster.count_cells(index) == 800));

    let store = cluster.kill_node(2);
    cluster.run_for(SECOND / 100);
    cluster.store_cells(0, MAILBOX, 800..3000);

    // Repair must stop short of the capacity, and resume once there is space.
    cluster.start_node(2, store);
    cluster.run_for(20 * SECOND);
    assert!(cluster.count_cells(2) < 1000, "{}", cluster.count_cells(2));
    assert_eq!(cluster.get_status(2).synced_shard_count, 0);
    assert!(is_confirmed(&cluster.update(0, 0..0, 0..2000)));
    assert!(is_confirmed(&cluster.update(0, 0..0, 2000..2500)));
    cluster.wait_until_healthy();
    assert_eq!(cluster.count_cells(2), 500);
}

#[test]
fn free_disk_space_sets_the_watermark_too() {
    let mut cluster = Cluster::start_three();
    cluster
        .get_node(1)
        .get_store_mut()
        .set_capacity(1000 * 1024);
    cluster.store_cells(0, MAILBOX, 0..800);
    cluster.run_for(SECOND / 5);
    assert_eq!(cluster.update(0, 800..801, 0..0), RELAY_FULL);
}

#[test]
fn replica_without_space_for_repair_still_delivers_to_its_subscribers() {
    let mut cluster = start_with_capacity(100);
    cluster.store_cells(0, build_mailbox_id(1), 0..64);
    cluster.store_cells(0, build_mailbox_id(2), 0..30);
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    cluster.block_link(0, 2);
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.wait_until(|cluster| cluster.list_pushed_ids(tag) == build_ids(0..1));
}

#[test]
fn replica_without_space_for_a_backlog_redirects_and_keeps_its_reserve() {
    let mut cluster = Cluster::start_three();
    let store = cluster.kill_node(2);
    cluster.store_cells(0, MAILBOX, 0..4000);
    cluster.options.capacity_cells = Some(2000);
    cluster.start_node(2, store);
    cluster.run_for(SECOND / 50);
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.run_for(SECOND);
    assert!(matches!(
        cluster.list_events(tag),
        [GatewayEvent::Redirect(..)]
    ));
    assert_eq!(cluster.get_status(2).space_level, SpaceLevel::Critical);
}

#[test]
fn replica_beyond_the_limit_of_repair_stores_only_for_its_subscribers() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, build_mailbox_id(1), 0..110);
    let store = cluster.kill_node(2);
    cluster.store_cells(0, MAILBOX, 0..1);
    cluster.options.capacity_cells = Some(100);
    cluster.start_node(2, store);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.count_cells(2), 110);
    let tag = cluster.subscribe(2, MAILBOX, 10);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..1));
}

#[test]
fn restarted_node_catches_up_however_full_all_replicas_are() {
    for cell_count in [92, 100, 150] {
        let mut cluster = start_with_capacity(100);
        append_reserved(&mut cluster, 0..cell_count).unwrap();
        let store = cluster.kill_node(2);
        append_reserved(&mut cluster, cell_count..cell_count + 1).unwrap();
        cluster.start_node(2, store);
        cluster.wait_until_healthy();
        assert_eq!(cluster.count_cells(2), u64::from(cell_count) + 1);
    }
}

#[test]
fn only_critical_replica_catches_up_if_the_missing_cells_fit() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..920);
    let store = cluster.kill_node(2);
    cluster.store_cells(0, MAILBOX, 920..1050);
    cluster.options.capacity_cells = Some(1000);
    cluster.start_node(2, store);
    cluster.wait_until_healthy();
    assert_eq!(cluster.count_cells(2), 1050);
}

/// Appends `cells` to [`MAILBOX`] by reserved writes, and returns the last result.
fn append_reserved(cluster: &mut Cluster, cells: Range<u32>) -> WriteResult {
    let results = cells.map(|index| {
        let (append, remove) = (build_cells(index..index + 1).into(), Vec::new());
        cluster.write(0, MAILBOX, Operation::ReservedUpdate { append, remove })
    });
    results.fold(RELAY_FULL, |_, result| result)
}

#[test]
fn reserved_writes_stop_at_twice_the_quota_plus_the_reserve() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.mailbox_quota_cells = 40);
    let limit = 2 * 40 + RESERVED_CELLS as u32;
    assert_eq!(
        append_reserved(&mut cluster, 0..limit),
        build_confirmation(true)
    );
    assert_eq!(
        append_reserved(&mut cluster, limit..limit + 1),
        MAILBOX_FULL
    );
}

#[test]
fn mailbox_above_twice_the_quota_has_one_reserve() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.mailbox_quota_cells = 1000);
    cluster.store_cells(0, MAILBOX, 0..1000);
    cluster.options.mailbox_quota_cells = 40;
    for index in 0..3 {
        let store = cluster.kill_node(index);
        cluster.start_node(index, store);
        cluster.wait_until_healthy();
    }
    let limit = 1000 + RESERVED_CELLS as u32;
    assert_eq!(
        append_reserved(&mut cluster, 1000..limit),
        build_confirmation(true)
    );
    assert_eq!(
        append_reserved(&mut cluster, limit..limit + 1),
        MAILBOX_FULL
    );
}

#[test]
fn full_cluster_admits_reserved_writes_tokens_acks_slots_and_seals() {
    let mut cluster = start_with_capacity(10);
    assert_eq!(
        append_reserved(&mut cluster, 0..1000),
        build_confirmation(true)
    );
    assert_eq!(cluster.get_status(0).space_level, SpaceLevel::Full);
    assert_eq!(cluster.append(0, build_mailbox_id(1), 0..1), RELAY_FULL);

    let operation = Operation::AddToken(build_token_update(1, []));
    assert!(is_confirmed(&cluster.write(0, MAILBOX, operation)));
    let tag = cluster.catch_up(1);
    cluster.ack_with_token(1, tag, build_ids(0..6), build_token_update(2, [1]));
    assert!((0..3).all(|index| cluster.count_cells(index) == 994));

    let store = cluster.kill_node(2);
    assert_eq!(
        cluster.write(0, SLOT, build_claim(1)),
        build_slot_result(Some(1))
    );
    assert_eq!(cluster.write(0, MAILBOX, Operation::Seal), SEALED);
    cluster.start_node(2, store);
    cluster.run_for(10 * SECOND);
    for id in [SLOT, MAILBOX] {
        assert_eq!(cluster.find_record(2, id), cluster.find_record(0, id));
    }
}
