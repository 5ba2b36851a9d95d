//! Heavy senders beside a light one, in virtual time.

use std::time::Duration;

use sorrel_gateway::{Directive, TICK_INTERVAL};

use crate::harness::*;
use crate::virtual_router::VirtualRouter;

const UPLOAD_WRITE_BYTES: usize = 64 << 10;
const SERVICE_TIME: Duration = Duration::from_millis(40);

/// Runs four uploads. Returns their share of the nodes' rate in the last 10 s, and the longest latency of
/// a light sender in that time.
async fn run_uploads(bytes_per_s: f64, has_light_sender: bool) -> (f64, Duration) {
    let mut harness = VirtualRouter::start(&[0]).await;
    (harness.service_time, harness.bytes_per_s) = (SERVICE_TIME, bytes_per_s);
    let (light_id, upload_ids) = (harness.connect(), [(); 4].map(|()| harness.connect()));
    let (mut sent_at, mut max_latency, mut answered_count, mut tag) = (None, Duration::ZERO, 0, 0);
    for tick_index in 0..2_000 {
        if tick_index == 1_000 {
            (max_latency, answered_count) = (Duration::ZERO, 0);
        }
        if sent_at.is_none() && (has_light_sender || tick_index < 100) {
            harness.send(light_id, 0, create_write(0, 1_000));
            sent_at = Some(harness.now);
        }
        for id in upload_ids.into_iter().filter(|_| tick_index >= 100) {
            answered_count += harness.take_frames(id).len();
            while let Directive::Read = harness.poll_directive(id) {
                tag += 1;
                harness.send(id, tag, create_write(0, UPLOAD_WRITE_BYTES));
            }
        }
        harness.run_ticks(1);
        if !harness.take_frames(light_id).is_empty() {
            max_latency = max_latency.max(harness.now - sent_at.take().unwrap());
        }
    }
    let duration_s = (1_000 * TICK_INTERVAL).as_secs_f64();
    (
        (answered_count * UPLOAD_WRITE_BYTES) as f64 / duration_s / bytes_per_s,
        max_latency,
    )
}

#[tokio::test]
async fn uploads_at_most_double_the_latency_of_a_light_sender() {
    for bytes_per_s in [20e6, 80e6] {
        let (share, max_latency) = run_uploads(bytes_per_s, true).await;
        assert!(
            share > 0.7 && max_latency <= 2 * SERVICE_TIME,
            "share={share} max_latency={max_latency:?}"
        );
    }
}

#[tokio::test]
async fn uploads_take_the_whole_rate_without_a_light_sender() {
    let (share, _) = run_uploads(80e6, false).await;
    assert!(share > 0.97, "share={share}");
}

/// An idle node answers at once, and a loaded one after its tick.
#[tokio::test]
async fn takes_the_longer_ticks_of_a_loaded_node_for_no_queue() {
    let mut harness = VirtualRouter::start(&[0]).await;
    let (light_id, upload_ids) = (harness.connect(), [(); 4].map(|()| harness.connect()));
    let (mut answered_count, mut tag) = (0, 0);
    for tick_index in 0..1_000 {
        harness.send(light_id, tick_index, create_write(0, 100));
        if tick_index >= 200 {
            harness.has_alternating_delay = true;
            for id in upload_ids {
                answered_count += harness.take_frames(id).len();
                while let Directive::Read = harness.poll_directive(id) {
                    tag += 1;
                    harness.send(id, tag, create_write(0, UPLOAD_WRITE_BYTES));
                }
            }
        }
        harness.run_ticks(1);
        harness.take_frames(light_id);
    }
    assert!(answered_count > 8_000, "answered_count={answered_count}");
}

/// Runs 25 uploads of `write_count` writes each, and returns their durations in ascending order.
async fn run_concurrent_uploads(write_count: u64) -> Vec<Duration> {
    let mut harness = VirtualRouter::start(&[0]).await;
    (harness.service_time, harness.bytes_per_s) = (SERVICE_TIME, 25e6);
    // Each with its sent and answered writes.
    let mut uploads = Vec::from_iter((0..25).map(|_| (harness.connect(), 0, 0)));
    let (started_at, mut durations) = (harness.now, Vec::new());
    while !uploads.is_empty() {
        uploads.retain_mut(|(id, sent_count, answered_count)| {
            *answered_count += harness.take_frames(*id).len() as u64;
            // As in TCP's slow start, up to 3 MiB.
            let max_open_count = (*answered_count + 1).min(48);
            while *sent_count < write_count.min(*answered_count + max_open_count) {
                *sent_count += 1;
                harness.send(*id, *sent_count, create_write(0, UPLOAD_WRITE_BYTES));
            }
            durations.extend((*answered_count == write_count).then(|| harness.now - started_at));
            *answered_count < write_count
        });
        harness.run_ticks(1);
    }

    assert_eq!(harness.get_metric("failed_writes_total"), 0);
    durations
}

#[tokio::test]
async fn concurrent_uploads_finish_one_after_another_without_a_failed_write() {
    let durations = run_concurrent_uploads(3_000).await;

    let [first, tenth, last] = [0, 9, 24].map(|index| durations[index]);
    assert!(first < last / 6 && tenth < last * 5 / 6, "{durations:?}");
}

#[tokio::test]
async fn concurrent_uploads_of_4_mib_finish_one_after_another() {
    let durations = run_concurrent_uploads(64).await;

    assert!(durations[9] < durations[24] * 5 / 6, "{durations:?}");
}
