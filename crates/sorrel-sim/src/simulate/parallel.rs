//! Runs independent simulations on several threads.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

/// Returns `task(index)` for each of `indexes`, in order. A panic in `task` is propagated.
pub fn map_in_parallel<T: Send>(
    indexes: Range<u64>,
    thread_count: NonZeroUsize,
    task: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let next_index = AtomicU64::new(indexes.start);
    let run_worker = || -> Vec<(u64, T)> {
        std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed))
            .take_while(|index| indexes.contains(index))
            .map(|index| (index, task(index)))
            .collect()
    };
    let mut results: Vec<(u64, T)> = thread::scope(|scope| {
        let workers = (0..thread_count.get()).map(|_| scope.spawn(run_worker));
        (workers.collect::<Vec<_>>().into_iter())
            .flat_map(|worker| {
                worker
                    .join()
                    .unwrap_or_else(|e| std::panic::resume_unwind(e))
            })
            .collect()
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
