//! Where the store's disk work runs: on threads, or step by step in a simulation.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::Notifier;

/// A queue of tasks. Queues run concurrently, so that a long merge delays neither a checkpoint nor a
/// commit. In the queues that write, tasks run in order and the store queues a few at most.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TaskQueue {
    /// Group commits of the write-ahead log.
    Log,
    /// Flushes of the memory tier and manifest writes.
    Checkpoint,
    /// Merges that take well under a second.
    Merge,
    /// Slices of the other merges.
    LargeMerge,
    /// The scrub, and the building of filters.
    Scan,
    /// Prefetches of [`crate::PrefetchClass::Request`], several at a time.
    RequestRead,
    /// Prefetches of [`crate::PrefetchClass::Backlog`], several at a time.
    BacklogRead,
    /// Reads of the pages that other stores import, several at a time.
    Export,
    /// Writes of imported pages, for several shards at a time.
    Import,
}

impl TaskQueue {
    /// Every queue.
    pub const ALL: [Self; 9] = [
        Self::Log,
        Self::Checkpoint,
        Self::Merge,
        Self::LargeMerge,
        Self::Scan,
        Self::RequestRead,
        Self::BacklogRead,
        Self::Export,
        Self::Import,
    ];

    /// Returns the number of tasks that run at a time. Backlog reads are large, and each one in
    /// flight is ahead of the log's next write in the disk's queue, so they get fewer threads.
    pub fn get_thread_count(self) -> usize {
        match self {
            Self::Log | Self::Checkpoint | Self::Merge | Self::LargeMerge | Self::Scan => 1,
            Self::RequestRead => 8,
            Self::BacklogRead | Self::Export | Self::Import => 4,
        }
    }

    fn get_thread_name(self) -> &'static str {
        match self {
            Self::Log => "store-log",
            Self::Checkpoint => "store-flush",
            Self::Merge => "store-merge",
            Self::LargeMerge => "store-merge-big",
            Self::Scan => "store-scan",
            Self::RequestRead => "store-request",
            Self::BacklogRead => "store-backlog",
            Self::Export => "store-export",
            Self::Import => "store-import",
        }
    }
}

/// Disk work, which runs in steps.
pub type Task = Box<dyn FnMut() -> StepOutcome + Send>;

/// The result of one step of a [`Task`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StepOutcome {
    /// The task has ended.
    Finished,
    /// The store's owner has a result to poll, and another step follows.
    Progressed,
    /// Another step follows, before which the owner needs no wake-up.
    Pending,
}

/// Runs a store's tasks.
pub trait Executor: Send {
    /// Queues `task` behind the others in `queue`.
    fn spawn_task(&self, queue: TaskQueue, task: Task);
    /// Gives queued tasks time to run. The store calls it in a loop when it must block.
    fn wait_for_tasks(&self);
}

/// Runs each queue on its own threads. Dropping it waits for the queued tasks.
pub struct ThreadExecutor {
    senders: Vec<Sender<Task>>,
    threads: Vec<JoinHandle<()>>,
}

impl ThreadExecutor {
    /// Starts the threads. `notifier` is called after each step that has a result, and the steps in
    /// [`TaskQueue::Log`] start at least `commit_interval` apart.
    pub fn start(notifier: &Notifier, commit_interval: Duration) -> io::Result<Self> {
        let mut executor = Self {
            senders: Vec::new(),
            threads: Vec::new(),
        };
        for queue in TaskQueue::ALL {
            let (sender, tasks) = channel();
            let tasks = Arc::new(Mutex::new(tasks));
            executor.senders.push(sender);
            let step_interval = commit_interval * u32::from(queue == TaskQueue::Log);
            for _ in 0..queue.get_thread_count() {
                let (tasks, notifier) = (tasks.clone(), notifier.clone());
                executor.threads.push(
                    std::thread::Builder::new()
                        .name(queue.get_thread_name().into())
                        .spawn(move || run_tasks(&tasks, &notifier, step_interval))
                        .map_err(wrap_thread_error)?,
                );
            }
        }
        Ok(executor)
    }
}

/// Returns when the executor is dropped and `tasks` is empty.
fn run_tasks(tasks: &Mutex<Receiver<Task>>, notifier: &Notifier, step_interval: Duration) {
    for mut task in std::iter::from_fn(|| lock_mutex(tasks).recv().ok()) {
        loop {
            let start = Instant::now();
            let outcome = task();
            if outcome != StepOutcome::Pending {
                notifier();
            }
            std::thread::sleep(step_interval.saturating_sub(start.elapsed()));
            if outcome == StepOutcome::Finished {
                break;
            }
        }
    }
}

impl Executor for ThreadExecutor {
    fn spawn_task(&self, queue: TaskQueue, task: Task) {
        self.senders[queue as usize]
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

/// Locks `mutex`, and propagates the panic of a thread that held it.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex
        .lock()
        .expect("a thread panicked while it held the lock")
}

/// Names the operation, because `error` alone reads like a failure of the disk.
pub(crate) fn wrap_thread_error(error: impl std::fmt::Display) -> std::io::Error {
    std::io::Error::other(format!("cannot start a thread: {error}"))
}
