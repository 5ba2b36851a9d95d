//! An executor whose tasks a test runs one by one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use sorrel_store::executor::{Executor, StepOutcome, Task, TaskQueue, lock_mutex};

/// Runs tasks only on request, on the caller's thread. Clones share the queues.
#[derive(Clone, Default)]
pub struct ManualExecutor(Arc<Mutex<[VecDeque<Task>; TaskQueue::ALL.len()]>>);

impl ManualExecutor {
    /// Returns whether `queue` has a task.
    pub fn has_task(&self, queue: TaskQueue) -> bool {
        !lock_mutex(&self.0)[queue as usize].is_empty()
    }

    /// Runs one step of the first task in `queue`. Returns whether there was one.
    pub fn run_task(&self, queue: TaskQueue) -> bool {
        self.run_step(queue).is_some()
    }

    /// The same, but returns the step's outcome.
    pub fn run_step(&self, queue: TaskQueue) -> Option<StepOutcome> {
        let mut task = lock_mutex(&self.0)[queue as usize].pop_front()?;
        let outcome = task();
        if outcome != StepOutcome::Finished {
            lock_mutex(&self.0)[queue as usize].push_front(task);
        }
        Some(outcome)
    }
}

impl Executor for ManualExecutor {
    fn spawn_task(&self, queue: TaskQueue, task: Task) {
        lock_mutex(&self.0)[queue as usize].push_back(task);
    }

    fn wait_for_tasks(&self) {
        for queue in TaskQueue::ALL {
            self.run_task(queue);
        }
    }
}
