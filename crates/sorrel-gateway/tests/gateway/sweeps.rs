//! Work that concerns every connection.

use sorrel_gateway::{ConnectionId, Directive};
use sorrel_net::device::CloseReason;
use sorrel_wire::frame::{GatewayFrame, NodeId};

use crate::harness::*;
use crate::virtual_router::VirtualRouter;

/// Removes the connections that are to close for `reason`, and returns their number.
fn remove_closed(
    harness: &mut VirtualRouter,
    ids: &mut Vec<ConnectionId>,
    reason: CloseReason,
) -> usize {
    let previous_count = ids.len();
    ids.retain(|id| {
        harness.take_frames(*id);
        let Directive::Close(actual_reason) = harness.poll_directive(*id) else {
            return true;
        };
        assert_eq!(actual_reason, reason);
        harness.router.remove_connection(*id);
        false
    });
    previous_count - ids.len()
}

#[tokio::test]
async fn hands_connections_off_at_an_even_rate_within_the_timeout() {
    for (connection_count, expected_max_count, expected_tick_count) in
        [(100, 2, 50), (5_000, 5, 1_000)]
    {
        let mut harness = VirtualRouter::start(&[0]).await;
        let mut ids = Vec::from_iter((0..connection_count).map(|_| harness.connect()));
        harness.router.start_draining(harness.now);
        let mut counts = Vec::new();
        while !ids.is_empty() {
            counts.push(remove_closed(&mut harness, &mut ids, CloseReason::Shutdown));
            harness.run_ticks(1);
        }
        assert_eq!(counts.iter().max(), Some(&expected_max_count));
        assert_eq!(counts.len(), expected_tick_count);
    }
}

#[tokio::test]
async fn serves_a_connection_until_its_handoff() {
    let mut harness = VirtualRouter::start(&[0]).await;
    let ids = Vec::from_iter((0..100).map(|_| harness.connect()));
    harness.router.start_draining(harness.now);
    harness.run_ticks(10);
    assert!(matches!(harness.poll_directive(ids[99]), Directive::Read));
    harness.send(ids[99], 1, create_write(0, 10));
    harness.run_ticks(1);
    assert!(matches!(
        harness.take_frames(ids[99])[..],
        [GatewayFrame::Forward(_)]
    ));
}

#[tokio::test]
async fn spreads_a_revocation_over_ticks_but_forwards_no_further_request() {
    let mut harness = VirtualRouter::start(&[0]).await;
    let mut ids = Vec::from_iter((0..5_000).map(|_| harness.connect()));
    harness.config.access_tokens[0] = sorrel_net::AccessToken::generate();
    harness
        .router
        .apply_credentials(&harness.config, harness.now);
    harness.send(ids[4_000], 1, create_write(0, 10));
    for _ in 0..50 {
        assert!(remove_closed(&mut harness, &mut ids, CloseReason::Unauthorized) <= 129);
        harness.run_ticks(1);
    }
    assert_eq!((ids.len(), harness.request_counts[0]), (0, 0));
}

#[tokio::test]
async fn moves_the_subscriptions_of_a_lost_link_in_bounded_steps_but_none_of_the_next_link() {
    let mut harness = VirtualRouter::start(&[0]).await;
    let ids = Vec::from_iter((0..50_000).map(|_| harness.connect()));
    (ids[1..].iter()).for_each(|id| harness.send(*id, 1, create_subscribe(0)));
    harness.run_ticks(1);
    harness.router.handle_link_closed(NodeId(0), harness.now);
    harness.router.handle_link_opened(NodeId(0));
    harness.run_ticks(1);
    harness.send(ids[0], 1, create_subscribe(0));
    for tick_count in 1..100 {
        let moved_count = harness.get_metric("evacuated_subscriptions_total");
        assert_eq!(moved_count, (512 * tick_count).min(49_999));
        harness.run_ticks(1);
    }
    assert_eq!(harness.get_metric("subscriptions"), 1);
}
