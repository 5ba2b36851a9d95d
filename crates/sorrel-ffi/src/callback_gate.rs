//! Lets a foreign runtime end the callbacks from this library's threads before it exits.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Only a credit source takes long, and it may be waiting for the exiting thread.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

static GATE: Mutex<Gate> = Mutex::new(Gate {
    is_closed: false,
    callback_count: 0,
});
static CALLBACK_FINISHED: Condvar = Condvar::new();

struct Gate {
    is_closed: bool,
    callback_count: usize,
}

/// Exists while a thread is in a callback.
pub struct CallbackPermit(());

/// Returns `None` after [`stop_callbacks`].
pub fn acquire_callback_permit() -> Option<CallbackPermit> {
    let mut gate = lock_gate();
    (!gate.is_closed).then(|| {
        gate.callback_count += 1;
        CallbackPermit(())
    })
}

/// Waits for the running callbacks into the app's language, and makes no further ones, so pending calls
/// never return. The Python package calls it at the interpreter's exit. Apps do not need it.
#[uniffi::export]
pub fn stop_callbacks() {
    let mut gate = lock_gate();
    gate.is_closed = true;
    drop(CALLBACK_FINISHED.wait_timeout_while(gate, STOP_TIMEOUT, |gate| gate.callback_count > 0));
}

impl Drop for CallbackPermit {
    fn drop(&mut self) {
        let mut gate = lock_gate();
        gate.callback_count -= 1;
        if gate.is_closed {
            CALLBACK_FINISHED.notify_all();
        }
    }
}

fn lock_gate() -> MutexGuard<'static, Gate> {
    GATE.lock().unwrap_or_else(PoisonError::into_inner)
}
