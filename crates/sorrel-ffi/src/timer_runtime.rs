//! The runtime that drives the timers of calls, which a foreign executor polls.
//!
//! A forked child has none of its parent's threads, so each process starts its own.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};

use sorrel_client::ClientError;
use tokio::runtime::{Builder, Handle};

use crate::error::SorrelError;
use crate::wake_barrier::run_call;

/// With the ID of the process that has started it.
static RUNTIME: Mutex<Option<(u32, Handle)>> = Mutex::new(None);

/// Like [`run_call`], for a `call` that uses timers.
pub async fn run_timed_call<T, E: Into<SorrelError>>(
    call: impl Future<Output = Result<T, E>>,
) -> Result<T, SorrelError> {
    let handle = get_or_start_runtime().map_err(|error| ClientError::Startup(Arc::new(error)))?;
    let mut call = pin!(call);
    let call = std::future::poll_fn(|context| {
        let _guard = handle.enter();
        call.as_mut().poll(context)
    });
    run_call(call).await.map_err(Into::into)
}

fn get_or_start_runtime() -> io::Result<Handle> {
    let mut current = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((process_id, handle)) = &*current
        && *process_id == std::process::id()
    {
        return Ok(handle.clone());
    }
    let runtime = Builder::new_current_thread().enable_time().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name("sorrel-timers".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    *current = Some((std::process::id(), handle.clone()));
    Ok(handle)
}
