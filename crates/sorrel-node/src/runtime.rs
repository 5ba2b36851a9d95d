//! The thread of a node, and the pacing that makes it work in batches.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

use sorrel_relay::NodeConfig;

/// Returns the runtime of the node's own thread.
pub fn build_runtime(config: &NodeConfig) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    let interval = Duration::from_micros(config.batch_interval_us.into());
    builder.on_thread_park(move || pace_thread(interval));
    builder.enable_all().build()
}

/// Keeps a thread that has run out of work from polling again within `interval`.
///
/// Without it a thread wakes for each packet, and wake-ups and system calls cost as much as the
/// work. A saturated thread never parks, and an idle one has slept long enough already.
fn pace_thread(interval: Duration) {
    thread_local! {
        static NEXT_POLL_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    let now = Instant::now();
    let poll_at = NEXT_POLL_AT.get().map_or(now, |poll_at| poll_at.max(now));
    std::thread::sleep(poll_at - now);
    NEXT_POLL_AT.set(Some(poll_at + interval));
}
