//! Acks on a node whose disk reads do not finish.

use std::sync::Arc;
use std::time::Duration;

use sorrel_relay::map::ClusterMap;
use sorrel_relay::message::{MailboxWrite, Operation};
use sorrel_relay::{GatewayRequest, Input, Node};
use sorrel_store::executor::Executor;
use sorrel_store::{
    Environment, StorageKey, Store, StoreConfig, StoreOptions, TieredStore, Update,
};
use sorrel_store_fakes::{ManualExecutor, SimulatedFileSystem};
use sorrel_wire::ReaderToken;
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{Ack, TokenUpdate};

use crate::cluster::*;

const SUBSCRIPTION_TAG: Tag = Tag(0);

/// The only replica of [`MAILBOX`]. It has cells 0 and 1 on disk, and a subscription without credit.
struct ColdNode {
    node: Node<TieredStore>,
    executor: ManualExecutor,
}

impl ColdNode {
    fn start() -> Self {
        let map = Arc::new(ClusterMap::from_config(&build_config(1, 1, 1)).unwrap());
        let (options, executor) = (build_options(), ManualExecutor::default());
        let environment = Environment {
            file_system: Arc::new(SimulatedFileSystem::default()),
            executor: Box::new(executor.clone()),
            seed: [0; 32],
            start_time: Duration::ZERO,
        };
        let config = StoreConfig {
            layout: map.get_layout(),
            digest_key: options.digest_key,
        };
        let (storage_key, cells) = (StorageKey([0; 32]), build_cells(0..2));
        let mut store =
            TieredStore::open_in(environment, config, storage_key, StoreOptions::default())
                .unwrap();
        store
            .apply_update(Update::from_appends(MAILBOX, &cells))
            .unwrap();
        store.write_checkpoint().unwrap();
        let node = Node::new(options, map, store, 0, Duration::ZERO).unwrap();
        let mut cold_node = Self { node, executor };
        // It votes once its start is durable.
        cold_node.finish_reads();
        cold_node.send_request(GatewayRequest::Subscribe(
            SUBSCRIPTION_TAG,
            build_subscription(MAILBOX, 0),
        ));
        cold_node
    }

    fn send_request(&mut self, request: GatewayRequest) {
        let input = Input::Gateway(GATEWAY, request);
        self.node.handle_input(Duration::ZERO, input).unwrap();
    }

    /// Sends requests until the node drops one because too many wait for the disk.
    fn send_until_shed(&mut self, build_request: impl Fn(Tag) -> GatewayRequest) {
        let is_shed = (1..10_000).any(|number| {
            self.send_request(build_request(Tag(number)));
            self.node.get_status().counters.shed_cold_reads > 0
        });
        assert!(is_shed);
    }

    fn finish_reads(&mut self) {
        for _ in 0..5000 {
            self.executor.wait_for_tasks();
            self.node.flush(Duration::ZERO).unwrap();
        }
    }
}

fn build_ack(credit_cells: u32) -> GatewayRequest {
    let ack = Ack {
        cell_ids: build_ids(0..1),
        credit_cells,
        token_update: Some(TokenUpdate::from_token(ReaderToken([0; 16]))),
    };
    GatewayRequest::Ack(SUBSCRIPTION_TAG, ack)
}

#[test]
fn ack_waits_for_the_disk_when_appends_are_shed() {
    let mut cold_node = ColdNode::start();
    let write = MailboxWrite {
        mailbox_id: MAILBOX,
        operation: Operation::Update {
            append: build_cells(1..2).into(),
            remove: Vec::new(),
        },
    };
    cold_node.send_until_shed(|tag| GatewayRequest::Write(tag, write.clone()));
    cold_node.send_request(build_ack(0));
    cold_node.finish_reads();
    assert_eq!(cold_node.node.get_status().cell_count, 1);
}

#[test]
fn shed_ack_still_grants_its_credit() {
    let mut cold_node = ColdNode::start();
    cold_node.send_until_shed(|_| build_ack(0));
    cold_node.send_request(build_ack(1));
    cold_node.finish_reads();
    assert_eq!(cold_node.node.get_status().counters.pushed_cells, 1);
}

#[test]
fn read_that_does_not_finish_counts_as_a_stall() {
    let mut cold_node = ColdNode::start();
    cold_node.send_request(build_ack(1));
    let mut stall_flags = Vec::new();
    for tick_index in 0..130 {
        let now = Duration::from_millis(100) * tick_index;
        cold_node.node.flush(now).unwrap();
        stall_flags.push(cold_node.node.get_status().is_disk_stalled);
    }
    assert_eq!([stall_flags[110], stall_flags[129]], [false, true]);

    cold_node.finish_reads();
    cold_node.node.flush(14 * SECOND).unwrap();
    assert!(!cold_node.node.get_status().is_disk_stalled);
}
