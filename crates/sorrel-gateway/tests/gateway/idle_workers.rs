//! A worker without connections runs its timers rarely.

use std::time::Duration;

use crate::virtual_router::VirtualRouter;

fn count_idle_ticks(harness: &mut VirtualRouter, tick_count: usize) -> usize {
    let idle_ticks = (0..tick_count).filter(|_| {
        harness.run_ticks(1);
        harness.router.is_idle()
    });
    idle_ticks.count()
}

#[tokio::test]
async fn stays_idle_while_it_avoids_a_slow_node() {
    let mut harness = VirtualRouter::start(&[1, 1, 1, 1, 1, 1, 1, 25]).await;
    harness.run_ticks(100);
    assert!(count_idle_ticks(&mut harness, 3_000) >= 2_900);
    assert!(harness.get_metric("slow_nodes_total") > 0);
}

#[tokio::test]
async fn is_not_idle_while_a_ping_is_unanswered() {
    let mut harness = VirtualRouter::start(&[1; 3]).await;
    harness.run_ticks(100);
    harness.pause_node(0, Duration::from_secs(20));
    harness.run_ticks(1_000);
    assert_eq!(count_idle_ticks(&mut harness, 500), 0);
    harness.run_ticks(600);
    assert!(harness.router.is_idle());
}
