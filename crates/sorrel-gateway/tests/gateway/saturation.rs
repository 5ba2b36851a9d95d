//! Saturated nodes, in virtual time. The router must not add to their load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use sorrel_wire::frame::{DownstreamBody, DownstreamFrame, Failure, GatewayFrame};

use crate::harness::*;
use crate::virtual_router::VirtualRouter;

const WRITES_PER_TICK: usize = 12;
const TICK_COUNT: usize = 2_000;
const WRITE_COUNT: usize = WRITES_PER_TICK * TICK_COUNT;

/// Sends 1,200 writes a second for 20 s, and returns the highest latency. Each must be confirmed.
/// `prepare_tick` gets the index of each tick.
fn run_load(
    harness: &mut VirtualRouter,
    prepare_tick: impl Fn(&mut VirtualRouter, usize),
) -> Duration {
    let ids = [(); 120].map(|()| harness.connect());
    let (mut start_times, mut max_latency) = (BTreeMap::new(), Duration::ZERO);
    let mut tick_index = 0;
    while tick_index < TICK_COUNT || !start_times.is_empty() {
        prepare_tick(harness, tick_index);
        let first_index = tick_index * WRITES_PER_TICK;
        for index in first_index..WRITE_COUNT.min(first_index + WRITES_PER_TICK) {
            let write = create_write((index % 240) as u8, 1_000);
            harness.send(ids[index % ids.len()], index as u64, write);
            start_times.insert(index as u64, harness.now);
        }
        harness.run_ticks(1);
        for frame in Vec::from_iter(ids.iter().flat_map(|id| harness.take_frames(*id))) {
            let GatewayFrame::Forward(frame) = frame else {
                panic!("unexpected frame={frame:?}");
            };
            assert!(
                matches!(frame.body, DownstreamBody::Response(_)),
                "{frame:?}"
            );
            max_latency = max_latency.max(harness.now - start_times.remove(&frame.tag.0).unwrap());
        }
        tick_index += 1;
    }
    max_latency
}

fn assert_few_hedges(harness: &VirtualRouter) {
    let hedge_count = harness.request_counts.iter().sum::<usize>() - WRITE_COUNT;
    assert!(hedge_count < WRITE_COUNT / 50, "hedge_count={hedge_count}");
}

#[tokio::test]
async fn confirms_every_write_that_half_of_the_nodes_decline() {
    let mut harness = VirtualRouter::start(&[0; 6]).await;
    harness.declining_node_count = 3;

    let max_latency = run_load(&mut harness, |_, _| {});

    assert!(max_latency < Duration::from_millis(100), "{max_latency:?}");
    assert_eq!(
        harness.request_counts[3..].iter().sum::<usize>(),
        WRITE_COUNT
    );
}

#[tokio::test]
async fn sends_a_write_that_every_node_declines_to_six_of_them() {
    let mut harness = VirtualRouter::start(&[0; 12]).await;
    harness.declining_node_count = 12;
    let id = harness.connect();

    harness.send(id, 1, create_write(0, 1_000));
    harness.run_ticks(20);

    let [GatewayFrame::Forward(frame)] = &harness.take_frames(id)[..] else {
        panic!("the write has no single answer");
    };
    assert_eq!(frame.body, DownstreamBody::Failure(Failure::Unavailable));
    assert_eq!(harness.request_counts.iter().sum::<usize>(), 6);
}

#[tokio::test]
async fn routes_the_excess_of_a_backlogged_link_to_other_nodes() {
    for node_count in [3, 12] {
        // As on a saturated machine, the other links take too long to show that one as slow.
        let mut harness = VirtualRouter::start(&vec![0; node_count]).await;
        harness.run_ticks(500);
        harness.set_round_trips(Duration::from_millis(70));
        // It reads half of its share.
        harness.read_durations[0] = Duration::from_secs(1) * node_count as u32 / 600;
        let max_latency = run_load(&mut harness, |_, _| {});
        assert!(
            max_latency < Duration::from_millis(1_500),
            "{max_latency:?}"
        );
        assert_few_hedges(&harness);
        let read_count = WRITE_COUNT / node_count / 2;
        assert!(
            harness.request_counts[0] > read_count / 3,
            "{:?}",
            harness.request_counts
        );
    }
}

#[tokio::test]
async fn repeats_few_writes_while_some_replicas_are_slow() {
    let mut harness = VirtualRouter::start(&[0; 6]).await;
    run_load(&mut harness, |harness, tick_index| {
        let service_ms = [20, 20, 100 + tick_index.min(900) as u64][tick_index % 3];
        harness.service_time = Duration::from_millis(service_ms);
    });
    assert_few_hedges(&harness);
}

#[tokio::test]
async fn repeats_few_writes_after_short_pauses_of_slow_nodes() {
    let mut harness = VirtualRouter::start(&[0; 3]).await;
    run_load(&mut harness, |harness, tick_index| {
        harness.service_time = Duration::from_millis(1_000.min(5 * tick_index) as u64);
        if tick_index % 50 == 0 && tick_index >= 300 {
            harness.pause_node(tick_index % 3, Duration::from_millis(180));
        }
    });
    assert_few_hedges(&harness);
}

/// Each device repeats its failed writes at once. The nodes read 300 writes a second in all, unevenly.
#[tokio::test]
async fn nodes_read_no_expired_write_at_any_load() {
    let mut harness = VirtualRouter::start(&[0; 6]).await;
    harness.run_ticks(500);
    harness.read_durations = Vec::from([10, 15, 20, 30, 40, 40].map(Duration::from_millis));
    let (ids, mut confirmed_count) = ([(); 200].map(|()| harness.connect()), 0);
    let mut next_tag = 0;
    let mut send_write = |harness: &mut VirtualRouter, id| {
        next_tag += 1;
        harness.send(id, next_tag, create_write((next_tag % 240) as u8, 1_000));
    };
    for tick_index in 0..9_000 {
        if tick_index < 2_000 {
            (0..3).for_each(|index| send_write(&mut harness, ids[(3 * tick_index + index) % 200]));
        }
        harness.run_ticks(1);
        for id in ids {
            for frame in harness.take_frames(id) {
                let GatewayFrame::Forward(frame) = frame else {
                    panic!("unexpected frame={frame:?}");
                };
                assert_ne!(frame.body, DownstreamBody::Failure(Failure::Unavailable));
                confirmed_count += usize::from(matches!(frame.body, DownstreamBody::Response(_)));
                send_write(&mut harness, id);
            }
        }
    }
    let sent_count: usize = harness.request_counts.iter().sum();
    let counts = format!("confirmed_count={confirmed_count} sent_count={sent_count}");
    assert!(
        confirmed_count > 24_000 && confirmed_count > sent_count / 100 * 97,
        "{counts}"
    );
}

#[tokio::test]
async fn asks_for_a_growing_pause_only_while_most_writes_are_unavailable() {
    let mut harness = VirtualRouter::start(&[0; 3]).await;
    let id = harness.connect();
    // Returns the last failure. Of each four writes, `unavailable_count` fail.
    let mut run_writes =
        |duration_s: u64, unavailable_count| {
            harness.unavailable_channel_count = unavailable_count;
            let mut failures = Vec::new();
            for index in 0..duration_s * 100 {
                (0..4).for_each(|offset| {
                    harness.send(id, 4 * index + offset, create_write(offset as u8, 100))
                });
                harness.run_ticks(1);
                failures.extend(harness.take_frames(id).into_iter().filter_map(
                    |frame| match frame {
                        GatewayFrame::Forward(DownstreamFrame {
                            body: DownstreamBody::Failure(failure),
                            ..
                        }) => Some(failure),
                        _ => None,
                    },
                ));
            }
            failures.pop().unwrap()
        };
    let has_pause = |failure, range: Range<u32>| matches!(failure, Failure::Overloaded { retry_after_ms } if range.contains(&retry_after_ms));
    assert_eq!(run_writes(5, 1), Failure::Unavailable);
    assert!(has_pause(run_writes(4, 4), 900..1_100));
    assert!(has_pause(run_writes(60, 4), 10_000..10_001));
    assert_eq!(run_writes(2, 1), Failure::Unavailable);
}

/// Pings are late too, but fewer writes would not make them faster.
#[tokio::test]
async fn keeps_the_throughput_while_the_network_is_slow() {
    let mut harness = VirtualRouter::start(&[0; 3]).await;
    harness.run_ticks(500);
    let max_latency = run_load(&mut harness, |harness, tick_index| {
        harness.set_round_trips(Duration::from_millis(350) * u32::from(tick_index >= 100));
    });
    assert!(max_latency < Duration::from_secs(3), "{max_latency:?}");
}
