//! The tick of a server thread: one poll of the sockets, the work that it causes, one write per
//! link, and a sleep until the next tick.
//!
//! A wake-up or a packet costs more than a request, so the requests of a tick share them. An idle
//! thread blocks in its poll and answers at once, and a saturated one never sleeps
//! (`journal/one-tick.md`).

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// Tasks that run between two polls. Tokio's default of 61 would split a tick, and every part
/// would write to the links.
const MAX_TASKS_PER_POLL: u32 = 1024;

thread_local! {
    /// When the thread last returned from a poll that followed a sleep or blocked.
    static STARTED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    /// See [`extend_tick`].
    static EXTENDED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Returns the builder of a current-thread runtime whose ticks start at least `min_interval` apart.
///
/// Spawned tasks run in the order in which they were woken, so a task that collects from others
/// runs once per tick. `yield_now`, and waking the future of `block_on`, cause another poll.
pub fn create_runtime_builder(min_interval: Duration) -> Builder {
    let mut builder = Builder::new_current_thread();
    builder
        .enable_all()
        .event_interval(MAX_TASKS_PER_POLL)
        .global_queue_interval(MAX_TASKS_PER_POLL)
        .on_thread_park(move || sleep_until_next_tick(min_interval))
        .on_thread_unpark(|| STARTED_AT.set(Some(Instant::now())));
    builder
}

/// Makes the current tick of this thread last at least until `deadline`.
pub fn extend_tick(deadline: Instant) {
    EXTENDED_UNTIL.set(Some(deadline));
}

fn sleep_until_next_tick(min_interval: Duration) {
    let min_deadline = STARTED_AT.get().map(|started_at| started_at + min_interval);
    if let Some(deadline) = min_deadline.max(EXTENDED_UNTIL.take()) {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn collector_runs_once_after_all_tasks_of_a_tick() {
        const TASK_COUNT: usize = 200;
        let runtime = create_runtime_builder(Duration::ZERO).build().unwrap();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let batch_size = runtime.block_on(async {
            let collector =
                tokio::spawn(async move { receiver.recv_many(&mut Vec::new(), usize::MAX).await });
            for index in 0..TASK_COUNT {
                let sender = sender.clone();
                tokio::spawn(async move { sender.send(index) });
            }
            collector.await.unwrap()
        });
        assert_eq!(batch_size, TASK_COUNT);
    }

    #[test]
    fn extension_delays_the_next_poll() {
        let runtime = create_runtime_builder(Duration::ZERO).build().unwrap();
        runtime.block_on(async {
            let deadline = Instant::now() + Duration::from_millis(200);
            extend_tick(deadline);
            tokio::time::sleep(Duration::from_millis(100)).await;
            assert!(Instant::now() >= deadline);
        });
    }
}
