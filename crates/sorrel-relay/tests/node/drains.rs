//! The order of a drain, and drains that overlap a release.

use std::ops::Range;

use sorrel_relay::message::{Operation, PeerMessage, SyncQuery};
use sorrel_relay::{GatewayRequest, MailboxSubscription};
use sorrel_wire::frame::Tag;
use sorrel_wire::{CellId, ReadPosition};

use crate::cluster::*;
use crate::records::*;

fn store_priority_cells(cluster: &mut Cluster, indexes: Range<u32>) -> Vec<CellId> {
    let cell_ids = Vec::from_iter(indexes.map(|index| build_id(index, true)));
    let append = cell_ids.iter().copied().map(build_cell).collect();
    let remove = Vec::new();
    assert!(is_confirmed(&cluster.write(
        0,
        MAILBOX,
        Operation::Update { append, remove }
    )));
    cell_ids
}

/// Grants `credit_cells`, and returns the cells that are pushed for it, in push order.
fn grant_credit(cluster: &mut Cluster, tag: Tag, credit_cells: u32) -> Vec<CellId> {
    let previous_count = cluster.list_pushes(tag).len();
    cluster.send_ack(0, tag, Vec::new(), credit_cells);
    cluster.run_for(SECOND);
    let pushes = cluster.list_pushes(tag).into_iter().skip(previous_count);
    pushes
        .flat_map(|push| &push.cells)
        .map(|cell| cell.id)
        .collect()
}

fn is_exchange(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::SyncRequest(request)
        if request.is_quorum_read && matches!(request.query, SyncQuery::Exchange { .. }))
}

/// Updates through `index`, whose messages to `excluded` nodes are lost.
fn update_without(
    cluster: &mut Cluster,
    index: u32,
    excluded: &[u32],
    append: Range<u32>,
    remove: Range<u32>,
) {
    let previous = cluster.blocked.clone();
    cluster
        .blocked
        .extend(excluded.iter().map(|other| (index, *other)));
    assert!(is_confirmed(&cluster.update(index, append, remove)));
    cluster.blocked = previous;
}

#[test]
fn backlog_pushes_cells_with_priority_first() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..500);
    let priority_ids = store_priority_cells(&mut cluster, 450..460);
    let tag = cluster.subscribe(0, MAILBOX, 0);
    assert_eq!(grant_credit(&mut cluster, tag, 4), priority_ids[..4]);
    let expected = [&priority_ids[4..], &build_ids(0..500)].concat();
    assert_eq!(grant_credit(&mut cluster, tag, 506), expected);
    assert!(cluster.is_caught_up(tag));
}

#[test]
fn backlog_that_fits_the_credit_takes_one_pass() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..10);
    store_priority_cells(&mut cluster, 10..20);
    let tag = cluster.subscribe(0, MAILBOX, 20);
    cluster.run_for(SECOND);
    assert!(cluster.is_caught_up(tag) && cluster.list_pushes(tag).len() == 1);
}

#[test]
fn new_cell_with_priority_overtakes_a_scan_in_progress() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 100..600);
    let tag = cluster.subscribe(0, MAILBOX, 100);
    cluster.run_for(SECOND);
    cluster.store_cells(0, MAILBOX, 0..10);
    let mut expected = store_priority_cells(&mut cluster, 900..901);
    expected.extend(store_priority_cells(&mut cluster, 50..51));
    expected.extend(build_ids(200..203));
    assert_eq!(grant_credit(&mut cluster, tag, 5), expected);

    let expected = [build_ids(203..600), build_ids(0..10)].concat();
    assert_eq!(grant_credit(&mut cluster, tag, 1000), expected);
}

#[test]
fn new_cells_without_credit_follow_in_arrival_order() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(0, MAILBOX, 0);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    let batches = [200..300, 0..100, 100..200];
    (batches.iter()).for_each(|cells| cluster.store_cells(0, MAILBOX, cells.clone()));
    let mut expected = store_priority_cells(&mut cluster, 150..152);
    expected.extend(batches.into_iter().flat_map(build_ids));
    assert_eq!(grant_credit(&mut cluster, tag, 1000), expected);
}

#[test]
fn new_cells_beyond_the_arrival_queue_are_pushed_once() {
    let mut cluster = Cluster::start_three();
    let tag = cluster.subscribe(0, MAILBOX, 0);
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    cluster.store_cells(0, MAILBOX, 0..20_000);
    let pushed_ids = (0..11).flat_map(|_| grant_credit(&mut cluster, tag, 2000));
    assert!(pushed_ids.eq(build_ids(0..20_000)));
}

/// A writer adds five times as many cells as the reader takes, ahead of the scan.
#[test]
fn drain_ends_beside_a_faster_writer() {
    for has_priority in [false, true] {
        let mut cluster = Cluster::start_three();
        cluster.store_cells(0, MAILBOX, 10_000..10_100);
        let tag = cluster.subscribe(0, MAILBOX, 1);
        cluster.run_for(SECOND);
        for round in 0..27 {
            let indexes = 1000 + round * 50..1050 + round * 50;
            if has_priority {
                store_priority_cells(&mut cluster, indexes);
            } else {
                cluster.store_cells(0, MAILBOX, indexes);
                cluster.store_cells(0, MAILBOX, 20_000 + round * 50..20_050 + round * 50);
            }
            grant_credit(&mut cluster, tag, 10);
        }
        assert!(cluster.is_caught_up(tag), "has_priority={has_priority}");
    }
}

fn subscribe_in_order(cluster: &mut Cluster, after: Option<CellId>) -> Tag {
    let tag = cluster.allocate_tag();
    let request = MailboxSubscription {
        should_seal: true,
        ..build_subscription(MAILBOX, 0)
    };
    let position = ReadPosition { after };
    cluster.send_request(0, GatewayRequest::SubscribeInOrder(tag, request, position));
    tag
}

#[test]
fn ordered_subscription_continues_after_any_cell() {
    let mut cluster = Cluster::start_three();
    cluster.store_cells(0, MAILBOX, 0..100);
    let cell_ids = [
        store_priority_cells(&mut cluster, 40..50),
        build_ids(0..100),
    ]
    .concat();
    for start_index in [0_usize, 1, 9, 10, 11, 55, 109, 110] {
        let after = start_index.checked_sub(1).map(|index| cell_ids[index]);
        let tag = subscribe_in_order(&mut cluster, after);
        assert_eq!(
            grant_credit(&mut cluster, tag, 1000),
            cell_ids[start_index..]
        );
        assert!(cluster.is_caught_up(tag));
    }
}

#[test]
fn ordered_subscription_needs_no_acks_for_over_65536_cells() {
    let mut cluster = Cluster::start(&build_config(3, 3, 1), |options| {
        options.mailbox_quota_cells = 1 << 17
    });
    cluster.store_cells(0, MAILBOX, 0..66_000);
    let tag = subscribe_in_order(&mut cluster, None);
    let pushed_ids = (0..33).flat_map(|_| grant_credit(&mut cluster, tag, 2000));
    assert!(pushed_ids.eq(build_ids(0..66_000)));
    assert!(cluster.is_caught_up(tag));
}

/// In each test below, cell 1 is confirmed before the drain. Cell 0 is confirmed during the drain, and
/// then cell 1 is released. The drain must push one of them before `caught_up`.
#[track_caller]
fn assert_drain_has_a_cell(cluster: &mut Cluster, tag: Tag) {
    cluster.drop_filter = is_repair;
    cluster.wait_until(|cluster| cluster.is_caught_up(tag));
    let pushes = cluster.list_pushes(tag);
    let end = pushes.iter().position(|push| push.is_caught_up).unwrap();
    assert!(pushes[..=end].iter().any(|push| !push.cells.is_empty()));
}

/// Node 0 misses both cells, and the exchange of its pull stays undelivered.
fn start_drain_with_delayed_exchange() -> (Cluster, Tag) {
    let mut cluster = Cluster::start_three();
    cluster.recorded = Some(Vec::new());
    cluster.drop_filter = |message| is_repair(message) || is_exchange(message);
    update_without(&mut cluster, 1, &[0], 1..2, 0..0);
    let tag = cluster.subscribe(0, MAILBOX, 10);
    cluster.run_for(ROUND_TRIP);
    update_without(&mut cluster, 1, &[0], 0..1, 0..0);
    (cluster, tag)
}

#[test]
fn release_during_the_scan_repeats_the_read() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter = is_repair;
    cluster.store_cells(0, MAILBOX, 1..2);
    let tag = cluster.subscribe(0, MAILBOX, 0);
    cluster.run_for(2 * ROUND_TRIP);
    update_without(&mut cluster, 1, &[0], 0..1, 0..0);
    update_without(&mut cluster, 1, &[], 0..0, 1..2);
    cluster.send_ack(0, tag, Vec::new(), 10);
    assert_drain_has_a_cell(&mut cluster, tag);
}

#[test]
fn release_at_the_peer_during_the_pull_repeats_the_read() {
    let (mut cluster, tag) = start_drain_with_delayed_exchange();
    update_without(&mut cluster, 1, &[0], 0..0, 1..2);
    cluster.deliver_recorded(0, 1, is_exchange);
    assert_drain_has_a_cell(&mut cluster, tag);
}

#[test]
fn release_of_a_cell_that_the_pull_has_yet_to_fetch_repeats_the_read() {
    let (mut cluster, tag) = start_drain_with_delayed_exchange();
    update_without(&mut cluster, 2, &[1], 0..0, 1..2);
    cluster.deliver_recorded(0, 1, is_exchange);
    assert_drain_has_a_cell(&mut cluster, tag);
}

/// Node 1 answers before cell 0 exists. Node 2, which never gets cell 0, answers after the release.
#[test]
fn release_between_the_answers_of_two_peers_repeats_the_read() {
    let mut cluster = Cluster::start(&build_config(5, 5, 1), |_| {});
    cluster.recorded = Some(Vec::new());
    cluster.drop_filter = is_repair;
    update_without(&mut cluster, 3, &[0, 1], 1..2, 0..0);
    cluster.blocked.extend([(0, 2), (0, 3), (0, 4)]);
    let tag = cluster.subscribe(0, MAILBOX, 10);
    cluster.run_for(ROUND_TRIP);
    update_without(&mut cluster, 3, &[0, 2], 0..1, 0..0);
    update_without(&mut cluster, 3, &[0, 1], 0..0, 1..2);
    cluster.blocked.clear();
    cluster.deliver_recorded(0, 2, |message| {
        matches!(message, PeerMessage::SyncRequest(_))
    });
    assert_drain_has_a_cell(&mut cluster, tag);
}
