//! Where the store's disk work runs: on threads, or step by step in a simulation.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::Notifier;

/// A sequence of tasks. Tasks of one lane run in order; lanes run concurrently, so that a long
/// merge delays neither a checkpoint nor a commit. The store queues a few tasks per lane at most.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Group commits of the write-ahead log.
    Log,
    /// Flushes of the memory tier and manifest writes.
    Checkpoint,
    /// Merges of runs.
    Merge,
}

impl Lane {
    /// Every lane.
    pub const ALL: [Self; 3] = [Self::Log, Self::Checkpoint, Self::Merge];
}

/// Disk work. It returns whether it should run again, as the log does while records keep coming.
pub type Task = Box<dyn FnMut() -> bool + Send>;

/// Runs a store's tasks.
pub trait Executor: Send {
    /// Queues `task` behind the others in `lane`.
    fn spawn_task(&self, lane: Lane, task: Task);
    /// Gives queued tasks time to run. The store calls it in a loop when it must block.
    fn wait_for_tasks(&self);
}

/// One thread per lane. Dropping it waits for the queued tasks.
pub struct ThreadExecutor {
    senders: Vec<Sender<Task>>,
    threads: Vec<JoinHandle<()>>,
}

/// Runs tasks only on request, on the caller's thread. Clones share the queues.
#[derive(Clone, Default)]
pub struct ManualExecutor(Arc<Mutex<[VecDeque<Task>; 3]>>);

impl ThreadExecutor {
    /// Starts the threads. `notifier` is called after each step of a task, and the steps of one
    /// task start at least `repeat_interval` apart.
    pub fn start(notifier: &Notifier, repeat_interval: Duration) -> io::Result<Self> {
        let mut executor = Self {
            senders: Vec::new(),
            threads: Vec::new(),
        };
        for name in ["store-log", "store-flush", "store-merge"] {
            let (sender, tasks) = channel::<Task>();
            let notifier = notifier.clone();
            let run_tasks = move || {
                for mut task in tasks {
                    loop {
                        let start = Instant::now();
                        let should_repeat = task();
                        notifier();
                        if !should_repeat {
                            break;
                        }
                        std::thread::sleep(repeat_interval.saturating_sub(start.elapsed()));
                    }
                }
            };
            executor.senders.push(sender);
            executor.threads.push(
                std::thread::Builder::new()
                    .name(name.into())
                    .spawn(run_tasks)?,
            );
        }
        Ok(executor)
    }
}

impl Executor for ThreadExecutor {
    fn spawn_task(&self, lane: Lane, task: Task) {
        self.senders[lane as usize]
            .send(task)
            .expect("a store thread panicked");
    }

    fn wait_for_tasks(&self) {
        assert!(
            !self.threads.iter().any(JoinHandle::is_finished),
            "a store thread panicked"
        );
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Drop for ThreadExecutor {
    fn drop(&mut self) {
        self.senders.clear();
        for thread in self.threads.drain(..) {
            // A thread that panicked has printed its message.
            thread.join().ok();
        }
    }
}

impl ManualExecutor {
    /// Returns whether `lane` has a task.
    pub fn has_task(&self, lane: Lane) -> bool {
        !lock_mutex(&self.0)[lane as usize].is_empty()
    }

    /// Runs one step of the first task in `lane`. Returns whether there was one.
    pub fn run_task(&self, lane: Lane) -> bool {
        let Some(mut task) = lock_mutex(&self.0)[lane as usize].pop_front() else {
            return false;
        };
        if task() {
            lock_mutex(&self.0)[lane as usize].push_front(task);
        }
        true
    }
}

impl Executor for ManualExecutor {
    fn spawn_task(&self, lane: Lane, task: Task) {
        lock_mutex(&self.0)[lane as usize].push_back(task);
    }

    fn wait_for_tasks(&self) {
        for lane in Lane::ALL {
            self.run_task(lane);
        }
    }
}

/// Locks `mutex`, and propagates the panic of a thread that held it.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex
        .lock()
        .expect("a thread panicked while it held the lock")
}
