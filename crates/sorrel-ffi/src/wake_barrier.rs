//! Makes a call outlast the foreign callbacks that wake it.
//!
//! A Rust thread wakes a foreign task by calling into its runtime. The task can finish, and Python
//! can start to exit, while that callback is still returning. Python then ends the Rust thread with
//! a forced unwind, which aborts the process. So every exported future goes through [`run_call`].

use std::pin::pin;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Wake, Waker};
use std::thread::{self, ThreadId};

use crate::callback_gate::acquire_callback_permit;

/// Runs `call`. Once this future has completed or is dropped, no other thread is waking it.
pub async fn run_call<T>(call: impl Future<Output = T>) -> T {
    let guard = BarrierGuard(Arc::default());
    let waker = Waker::from(Arc::clone(&guard.0));
    let mut call = pin!(call);
    std::future::poll_fn(|context| {
        guard.0.lock_state().foreign_waker = Some(context.waker().clone());
        call.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

#[derive(Default)]
struct Barrier {
    state: Mutex<BarrierState>,
    wake_finished: Condvar,
}

#[derive(Default)]
struct BarrierState {
    foreign_waker: Option<Waker>,
    waking_threads: Vec<ThreadId>,
}

impl Barrier {
    fn lock_state(&self) -> MutexGuard<'_, BarrierState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wake for Barrier {
    fn wake(self: Arc<Self>) {
        let Some(_permit) = acquire_callback_permit() else {
            return;
        };
        let thread_id = thread::current().id();
        let mut state = self.lock_state();
        let Some(foreign_waker) = state.foreign_waker.take() else {
            return;
        };
        state.waking_threads.push(thread_id);
        drop(state);
        foreign_waker.wake();
        (self.lock_state().waking_threads).retain(|&id| id != thread_id);
        self.wake_finished.notify_all();
    }
}

struct BarrierGuard(Arc<Barrier>);

impl Drop for BarrierGuard {
    fn drop(&mut self) {
        let thread_id = thread::current().id();
        let mut state = self.0.lock_state();
        state.foreign_waker = None;
        // An executor may poll inside the callback, and a thread must not wait for itself.
        let is_waking =
            |state: &mut BarrierState| state.waking_threads.iter().any(|&id| id != thread_id);
        drop(self.0.wake_finished.wait_while(state, is_waking));
    }
}
