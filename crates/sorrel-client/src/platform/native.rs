//! Tokio, on a thread of its own.

use std::io;
use std::pin::Pin;
use std::time::SystemTime;

pub use sorrel_net::device::{GatewayConnector, MessageSocket};
pub use tokio::task::yield_now;
pub use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

pub fn read_wall_clock() -> SystemTime {
    SystemTime::now()
}

/// Runs `worker`, which may block, and then drops `termination_guard`.
pub fn spawn_worker(
    worker: impl AsyncFnOnce() + Send + 'static,
    termination_guard: impl Send + 'static,
) -> io::Result<()> {
    let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
    let runtime = BackgroundRuntime(Some(runtime));
    let run_thread = move || {
        runtime.block_on(worker());
        drop(termination_guard);
    };
    let builder = std::thread::Builder::new().name("sorrel-client".into());
    builder.spawn(run_thread).map(drop)
}

/// Its drop does not block, so it neither waits for a name lookup nor panics inside the app's runtime.
struct BackgroundRuntime(Option<tokio::runtime::Runtime>);

impl BackgroundRuntime {
    fn block_on(self, future: impl Future<Output = ()>) {
        if let Some(runtime) = &self.0 {
            runtime.block_on(future);
        }
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
