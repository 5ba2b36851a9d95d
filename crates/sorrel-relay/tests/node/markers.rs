//! Writers' markers.

use std::ops::Range;

use sorrel_relay::message::{Operation, PeerMessage};
use sorrel_wire::frame::Failure;
use sorrel_wire::mailbox::{MAX_READER_TOKENS, RefusalReason, TokenUpdate, WriteResponse};

use crate::cluster::*;
use crate::records::*;

fn build_append(cells: Range<u32>, marker: TokenUpdate, is_reserved: bool) -> Operation {
    let append = build_cells(cells).into();
    Operation::MarkedAppend {
        append,
        marker,
        is_reserved,
    }
}

fn append_marked(
    cluster: &mut Cluster,
    index: u32,
    cells: Range<u32>,
    marker: TokenUpdate,
) -> WriteResult {
    cluster.write(index, MAILBOX, build_append(cells, marker, false))
}

fn read_markers(cluster: &mut Cluster, index: u32, should_seal: bool) -> WriteResult {
    cluster.write(index, MAILBOX, Operation::ReadMarkers { should_seal })
}

fn build_marked_result(bytes: impl IntoIterator<Item = u8>) -> WriteResult {
    Ok(WriteResponse::Marked {
        is_under_pressure: false,
        markers: build_tokens(bytes),
    })
}

fn build_markers_result(bytes: impl IntoIterator<Item = u8>) -> WriteResult {
    Ok(WriteResponse::Markers(build_tokens(bytes)))
}

#[test]
fn append_returns_the_markers_that_it_does_not_replace_and_no_subscription_reports_them() {
    let mut cluster = Cluster::start_three();
    assert_eq!(
        read_markers(&mut cluster, 0, false),
        build_markers_result([])
    );
    assert!((0..3).all(|index| cluster.get_status(index).record_count == 0));
    let tag = cluster.catch_up(0);
    for (cells, marker, expected) in [
        (0..1, build_token_update(1, []), None),
        (1..2, build_token_update(2, [1]), None),
        (2..3, build_token_update(3, [1]), Some(2)),
    ] {
        assert_eq!(
            append_marked(&mut cluster, 1, cells, marker),
            build_marked_result(expected)
        );
    }
    cluster.ack_with_token(0, tag, build_ids(0..3), build_token_update(9, 2..4));
    assert_eq!(
        read_markers(&mut cluster, 2, false),
        build_markers_result(2..4)
    );
    assert_eq!(cluster.list_pushed_ids(tag), build_ids(0..3));
    assert_eq!(cluster.list_reported_tokens(tag), []);
}

#[test]
fn confirmed_marker_reaches_every_later_majority_and_every_new_replica() {
    let mut cluster = Cluster::start_three();
    cluster.drop_filter = is_repair;
    cluster.blocked.insert((0, 2));
    append_marked(&mut cluster, 0, 0..1, build_token_update(1, [])).unwrap();
    cluster.blocked = [(2, 0)].into();
    assert_eq!(
        read_markers(&mut cluster, 2, false),
        build_markers_result([1])
    );
    let result = append_marked(&mut cluster, 2, 1..2, build_token_update(2, []));
    assert_eq!(result, build_marked_result([1]));

    cluster.blocked.clear();
    cluster.drop_filter = |_| false;
    (0..3).for_each(|index| cluster.replace_replica(index, index + 3));
    assert_eq!(
        read_markers(&mut cluster, 4, false),
        build_markers_result(1..3)
    );
}

#[test]
fn refused_append_leaves_no_marker_and_a_reserved_one_exceeds_the_quota() {
    let config = build_config(3, 3, 1);
    let mut cluster = Cluster::start(&config, |options| options.mailbox_quota_cells = 4);
    let result = append_marked(&mut cluster, 0, 0..5, build_token_update(1, []));
    assert_eq!(
        result,
        Ok(WriteResponse::Refused(RefusalReason::MailboxQuota))
    );
    let result = cluster.write(
        0,
        MAILBOX,
        build_append(0..5, build_token_update(2, []), true),
    );
    assert!(matches!(result, Ok(WriteResponse::Marked { markers, .. }) if markers.is_empty()));
}

#[test]
fn full_set_of_markers_stays_and_the_cells_are_stored() {
    let mut cluster = Cluster::start_three();
    let max_count = MAX_READER_TOKENS as u8;
    for byte in 0..=max_count {
        let cells = byte.into()..u32::from(byte) + 1;
        let result = append_marked(&mut cluster, 0, cells, build_token_update(byte, []));
        assert_eq!(result, build_marked_result(0..byte));
    }
    assert_eq!(
        read_markers(&mut cluster, 0, false),
        build_markers_result(0..max_count)
    );
    assert_eq!(cluster.count_cells(0), u64::from(max_count) + 1);
}

/// Node 0 votes for an append, which reaches node 2 after a sealing read of nodes 1 and 2.
#[test]
fn marker_that_a_sealing_read_has_missed_is_never_confirmed() {
    let mut cluster = Cluster::start_three();
    cluster.recorded = Some(Vec::new());
    cluster.isolate_node(0);
    let tag = cluster.start_write(
        0,
        MAILBOX,
        build_append(0..1, build_token_update(1, []), false),
    );
    cluster.run_for(ROUND_TRIP);
    assert_eq!(
        read_markers(&mut cluster, 1, true),
        build_markers_result([])
    );

    cluster.blocked.clear();
    cluster.deliver_recorded(0, 2, |message| matches!(message, PeerMessage::Write { .. }));
    assert_eq!(cluster.finish_write(tag), SEALED);
    assert_eq!(
        append_marked(&mut cluster, 1, 0..0, build_token_update(2, [])),
        SEALED
    );
}

#[test]
fn sealing_read_of_markers_needs_the_fsync_of_a_majority() {
    let mut cluster = Cluster::start_three();
    (1..3).for_each(|index| cluster.set_manual_sync(index, true));
    assert_eq!(
        read_markers(&mut cluster, 0, true),
        Err(Failure::Unavailable)
    );
}
