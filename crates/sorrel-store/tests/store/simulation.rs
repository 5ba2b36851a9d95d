//! Random operations on the tiered store, checked against the in-memory model.

use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_store::executor::TaskQueue;
use sorrel_store::{LogPosition, Store, StoreError, StoreOptions};
use sorrel_store_fakes::MemoryStore;

use crate::common::{Operation, assert_same_contents, create_config};
use crate::node::{Node, create_small_options};

/// Applies random operations to a store and to the model, with background tasks in random order.
pub struct Simulation {
    pub rng: ChaCha8Rng,
    pub options: StoreOptions,
    pub node: Node,
    pub model: MemoryStore,
    /// The position at the last restart, to which the model has synced.
    restart_position: LogPosition,
    confirmed_position: LogPosition,
}

impl Simulation {
    pub fn from_seed(seed: u64) -> Self {
        Self::with_reserve_file(seed, 0)
    }

    pub fn with_reserve_file(seed: u64, reserve_file_bytes: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let filter_bytes = [0, 1 << 10, 1 << 20][rng.random_range(0..3)];
        let options = StoreOptions {
            filter_bytes,
            reserve_file_bytes,
            slice_bytes: [4 << 10, 64 << 10, 1 << 20][rng.random_range(0..3)],
            ..create_small_options()
        };
        Self {
            rng,
            options,
            node: Node::create(options),
            model: MemoryStore::new(create_config()),
            restart_position: LogPosition(0),
            confirmed_position: LogPosition(0),
        }
    }

    /// Returns early with the error that stops the node, if a fault causes one.
    pub fn run_operations(&mut self, operation_count: usize) -> Result<(), StoreError> {
        let step_probabilities =
            TaskQueue::ALL.map(|_| [0.02, 0.3, 0.9][self.rng.random_range(0..3)]);
        let max_step_seconds = [0.1, 2.0, 30.0][self.rng.random_range(0..3)];
        for operation in Operation::generate_sequence(self.rng.random()).take(operation_count) {
            let store = &mut self.node.store;
            match operation.apply_to(store) {
                Err(StoreError::Busy | StoreError::DiskFull) => {}
                result => assert_eq!(
                    result.unwrap(),
                    operation.apply_to(&mut self.model).unwrap()
                ),
            }
            if self.rng.random_bool(0.3) {
                store.request_sync();
            }
            if self.rng.random_bool(0.2) {
                self.node.now +=
                    Duration::from_secs_f64(self.rng.random_range(0.0..max_step_seconds));
                store.run_maintenance(self.node.now)?;
            }
            for (queue, probability) in TaskQueue::ALL.into_iter().zip(step_probabilities) {
                if self.rng.random_bool(probability) {
                    self.node.executor.run_task(queue);
                }
            }
            let position = store.poll_durable_position()?;
            assert!(position >= self.confirmed_position);
            self.confirmed_position = position;
        }
        Ok(())
    }

    /// Restarts, and checks that the store holds a prefix of the operations with all confirmed ones.
    pub fn restart_node(&mut self, is_power_loss: bool) {
        let mut disk = self.node.disk.clone();
        if is_power_loss {
            disk = disk.recover_after_power_loss(self.rng.random());
            // Power may fail during recovery too.
            disk.fail_after_operations(Some(self.rng.random_range(0..6)));
            drop(Node::open(disk.clone(), self.options, self.rng.random()));
            disk = disk.recover_after_power_loss(self.rng.random());
        }
        self.node = Node::open(disk, self.options, self.rng.random()).unwrap();
        let position = self.node.store.poll_durable_position().unwrap();
        assert!(
            position >= self.confirmed_position,
            "a confirmed mutation was lost"
        );
        self.model
            .crash((position.0 - self.restart_position.0) as usize);
        (self.restart_position, self.confirmed_position) = (position, position);
        assert_same_contents(&mut self.node.store, &mut self.model);
    }
}
