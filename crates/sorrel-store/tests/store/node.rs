//! A tiered store on a simulated disk, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use sorrel_store::executor::{Executor, TaskQueue};
use sorrel_store::{
    Applied, Environment, PrefetchClass, ScrubReport, StorageKey, Store, StoreConfig, StoreError,
    StoreOptions, TieredStore, Update,
};
use sorrel_store_fakes::{ManualExecutor, SimulatedFileSystem};
use sorrel_wire::keys::derive_bytes;

use crate::common::{create_cell, create_config, create_mailbox_id};

pub const STORAGE_KEY: StorageKey = StorageKey([9; 32]);

pub struct Node {
    pub store: TieredStore,
    pub disk: SimulatedFileSystem,
    pub executor: ManualExecutor,
    pub now: Duration,
}

/// Limits that a few hundred operations reach.
pub fn create_small_options() -> StoreOptions {
    StoreOptions {
        memory_tier_bytes: 256 << 10,
        log_bytes: 256 << 10,
        ..StoreOptions::default()
    }
}

impl Node {
    pub fn create(options: StoreOptions) -> Self {
        Self::open(SimulatedFileSystem::default(), options, 0).unwrap()
    }

    pub fn open(
        disk: SimulatedFileSystem,
        options: StoreOptions,
        seed: u64,
    ) -> Result<Self, StoreError> {
        Self::open_with_config(disk, create_config(), options, seed)
    }

    pub fn open_with_config(
        disk: SimulatedFileSystem,
        config: StoreConfig,
        options: StoreOptions,
        seed: u64,
    ) -> Result<Self, StoreError> {
        let executor = ManualExecutor::default();
        let environment = Environment {
            file_system: Arc::new(disk.clone()),
            executor: Box::new(executor.clone()),
            start_time: Duration::from_secs(seed % (1 << 31)),
            seed: derive_bytes("test seed", &[&seed.to_le_bytes()]),
        };
        let store = TieredStore::open_in(environment, config, STORAGE_KEY, options)?;
        Ok(Self {
            store,
            disk,
            executor,
            now: Duration::ZERO,
        })
    }

    /// Advances time one second at a time, and lets the background work of each second finish
    /// unless it is stuck on a full disk.
    pub fn run_seconds(&mut self, second_count: u64) {
        for _ in 0..second_count {
            self.run_interval(Duration::from_secs(1));
        }
    }

    /// The same for one step of `duration`.
    pub fn run_interval(&mut self, duration: Duration) {
        self.now += duration;
        for _ in 0..32 {
            self.store.run_maintenance(self.now).unwrap();
            self.executor.wait_for_tasks();
            self.store.poll_durable_position().unwrap();
            if !self.store.has_background_work() {
                break;
            }
        }
    }

    /// Advances time by one second, in which `stalled_queue` does nothing.
    pub fn run_second_without(&mut self, stalled_queue: TaskQueue) {
        self.now += Duration::from_secs(1);
        for _ in 0..32 {
            self.store.run_maintenance(self.now).unwrap();
            let queues = TaskQueue::ALL
                .into_iter()
                .filter(|queue| *queue != stalled_queue);
            if queues
                .filter(|queue| self.executor.run_task(*queue))
                .count()
                == 0
            {
                return;
            }
        }
    }

    pub fn append_cells(
        &mut self,
        mailbox_index: u32,
        cell_indexes: std::ops::Range<u32>,
    ) -> Result<Applied, StoreError> {
        let cells: Vec<_> = cell_indexes.map(create_cell).collect();
        self.store.apply_update(Update::from_appends(
            create_mailbox_id(mailbox_index),
            &cells,
        ))
    }

    pub fn remove_cells(
        &mut self,
        mailbox_index: u32,
        cell_indexes: std::ops::Range<u32>,
    ) -> Result<Applied, StoreError> {
        let cell_ids: Vec<_> = cell_indexes.map(|index| create_cell(index).id).collect();
        self.store.apply_update(Update::from_removals(
            create_mailbox_id(mailbox_index),
            &cell_ids,
        ))
    }

    /// Repeats `run_operation` until it does not miss, checks that no attempt waits for the disk, and
    /// returns the result and the number of misses.
    pub fn repeat_until_cached<T>(
        &mut self,
        mut run_operation: impl FnMut(&mut dyn Store) -> Result<T, StoreError>,
    ) -> (T, usize) {
        let mut miss_count = 0;
        loop {
            let expected = (
                self.disk.count_blocking_reads(),
                self.store.get_applied_position(),
            );
            let result = run_operation(&mut self.store);
            assert_eq!(self.disk.count_blocking_reads(), expected.0);
            let Err(StoreError::NotCached(prefetch)) = result else {
                return (result.unwrap(), miss_count);
            };
            assert_eq!(self.store.get_applied_position(), expected.1);
            miss_count += 1;
            let id = self.store.start_prefetch(prefetch, PrefetchClass::Request);
            assert!(self.executor.run_task(TaskQueue::RequestRead));
            self.store.poll_durable_position().unwrap();
            assert_eq!(self.store.poll_finished_prefetch(), Some(id));
        }
    }

    /// Runs the scrub to the end of its pass.
    pub fn run_scrub(&mut self) -> Result<ScrubReport, StoreError> {
        let mut total = ScrubReport::default();
        while !total.is_pass_complete {
            let report = self.store.scrub_cells(100)?;
            total.checked_count += report.checked_count;
            total.corrupt_cells.extend(report.corrupt_cells);
            total.is_pass_complete = report.is_pass_complete;
            self.executor.wait_for_tasks();
        }
        Ok(total)
    }

    pub fn list_run_names(&self) -> Vec<String> {
        self.disk
            .read_files()
            .into_keys()
            .filter(|name| name.ends_with(".run"))
            .collect()
    }
}
