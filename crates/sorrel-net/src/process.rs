//! Setup of a process.

#[cfg(feature = "server")]
mod server;

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

#[cfg(feature = "server")]
pub use self::server::{listen_for_shutdown, raise_open_file_limit};

/// Most worker threads of one process. Each has its own runtime and links.
pub const MAX_THREAD_COUNT: usize = 1024;

/// Lets a file write that is in progress end. Each is atomic, so one that takes longer loses nothing.
const BLOCKING_TASK_TIMEOUT: Duration = Duration::from_millis(500);

/// Starts a detached thread.
pub fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let result = std::thread::Builder::new().name(name.to_owned()).spawn(run);
    result
        .map(drop)
        .map_err(|error| io::Error::new(error.kind(), describe_thread_error(error)))
}

/// Builds a multi-thread runtime. Another thread does that, because a build that fails within a runtime panics.
pub fn build_thread_pool(builder: &mut Builder) -> io::Result<Runtime> {
    let result = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || builder.build())?;
        thread
            .join()
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    });
    result.map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => io::Error::other(describe_thread_error(error)),
        _ => error,
    })
}

/// Runs a process's main `future`, and then abandons the runtime's blocking tasks.
///
/// Dropping a runtime would wait for them, and a name lookup takes as long as the resolver's timeouts.
pub fn run_main_future<T>(runtime: Runtime, future: impl Future<Output = T>) -> T {
    let output = runtime.block_on(future);
    runtime.shutdown_timeout(BLOCKING_TASK_TIMEOUT);
    output
}

/// Names the usual cause of the `error` with which a thread has failed to start.
pub fn describe_thread_error(error: impl std::fmt::Display) -> String {
    format!("cannot start a thread: {error}; raise the limit on processes")
}
