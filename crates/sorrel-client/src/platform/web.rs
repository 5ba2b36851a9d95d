//! The event loop of a JavaScript worker, which has the global `sorrelHost` of the npm package.

mod connector;
mod socket;

use std::io;
use std::pin::Pin;
use std::time::{Duration, SystemTime};

use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, spawn_local};
pub use wasmtimer::std::Instant;
pub use wasmtimer::tokio::{Sleep, sleep, sleep_until, timeout};

pub use self::connector::GatewayConnector;
pub use self::socket::MessageSocket;

pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T>>>;

#[wasm_bindgen(js_namespace = sorrelHost)]
extern "C" {
    #[wasm_bindgen(js_name = waitForNextTask)]
    fn wait_for_next_task() -> js_sys::Promise;
}

/// Lets the event loop deliver every queued message, so that one commit covers them all. A woken future
/// alone would run as a microtask, after each of them.
pub async fn yield_now() {
    let _ = JsFuture::from(wait_for_next_task()).await;
}

pub fn read_wall_clock() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(js_sys::Date::now() as u64)
}

/// Runs `worker`, and then drops `termination_guard`.
pub fn spawn_worker(
    worker: impl AsyncFnOnce() + 'static,
    termination_guard: impl Sized + 'static,
) -> io::Result<()> {
    spawn_local(async move {
        worker().await;
        drop(termination_guard);
    });
    Ok(())
}

/// Returns the text of a thrown value.
pub fn describe_exception(exception: &JsValue) -> String {
    match exception.dyn_ref::<js_sys::Error>() {
        Some(error) => error.to_string().into(),
        None => format!("{exception:?}"),
    }
}
