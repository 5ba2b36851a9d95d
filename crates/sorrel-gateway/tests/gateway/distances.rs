//! Nodes in other regions.

use std::time::Duration;

use crate::harness::*;
use crate::virtual_router::VirtualRouter;

/// Sends a write every 500 ms, so that the links fall silent between them.
fn run_writes(harness: &mut VirtualRouter, write_count: u8) {
    let id = harness.connect();
    for index in 0..write_count {
        harness.send(id, index.into(), create_write(index, 100));
        harness.run_ticks(50);
    }
}

#[tokio::test]
async fn takes_a_round_trip_of_150_ms_for_neither_overload_nor_failure() {
    let mut harness = VirtualRouter::start(&[150; 3]).await;
    harness.service_time = Duration::from_millis(320);
    harness.run_ticks(20);
    run_writes(&mut harness, 60);
    assert_eq!(harness.request_counts, [20; 3]);
    assert_eq!(harness.get_metric("node_suspicions_total"), 0);
    assert_eq!(harness.get_metric("congested_light_writes_total"), 0);

    harness.service_time = Duration::from_millis(700);
    run_writes(&mut harness, 10);
    assert!(harness.get_metric("congested_light_writes_total") >= 9);
}

#[tokio::test]
async fn prefers_near_coordinators_unless_they_are_fewer_than_the_aperture() {
    for (round_trips_ms, expected_counts) in [
        ([80, 0, 80, 0, 80], [0, 30, 0, 30, 0]),
        ([80, 0, 80, 80, 80], [12; 5]),
        ([0, 10, 20, 10, 0], [12; 5]),
    ] {
        let mut harness = VirtualRouter::start(&round_trips_ms).await;
        run_writes(&mut harness, 20);
        harness.request_counts.fill(0);
        run_writes(&mut harness, 60);
        assert_eq!(harness.request_counts, expected_counts);
    }
}
