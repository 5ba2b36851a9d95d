//! Nodes on in-memory stores, joined by a network with a fixed delay of one step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sorrel_relay::map::{ClusterMap, MapChange};
use sorrel_relay::message::{DiskHistory, MailboxWrite, Operation, PeerMessage};
use sorrel_relay::{
    Action, ClusterConfig, ControlStamp, GatewayEvent, GatewayId, GatewayRequest, Input,
    MailboxSubscription, MemberConfig, Node, NodeOptions, NodeStatus,
};
use sorrel_store::{DigestKey, ShardId, Store, StoreConfig};
use sorrel_store_fakes::MemoryStore;
use sorrel_wire::frame::{Failure, NodeId, Tag};
use sorrel_wire::mailbox::{Ack, MAX_BATCH_CELLS, MAX_CREDIT_CELLS, TokenUpdate, WriteResponse};
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId, ReaderToken, WriteKey, codec};

pub const MAILBOX: MailboxId = MailboxId([0; 16]);
pub const WRITE_KEY: WriteKey = WriteKey([1; 32]);
pub const SHARD: ShardId = ShardId(0);
pub const GATEWAY: GatewayId = GatewayId(0);
pub const CONTROL_STAMP: ControlStamp = ControlStamp([1, 2, 3]);
pub const SECOND: Duration = Duration::from_secs(1);
pub const RETENTION: Duration = Duration::from_secs(10);

/// After this time the others have dropped a stopped node as a partner.
pub const PARTNER_TIMEOUT: Duration = Duration::from_millis(4250);

pub const STEP: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(120);

pub type WriteResult = Result<WriteResponse, Failure>;

pub struct Cluster {
    pub now: Duration,
    pub options: NodeOptions,
    /// The control plane's map.
    pub map: ClusterMap,
    /// While false, proposals are dropped.
    pub is_control_up: bool,
    /// Messages from the first node to the second are dropped without notice.
    pub blocked: BTreeSet<(u32, u32)>,
    /// These nodes do not run, their inputs wait, and a dial to one of them never ends.
    pub paused: BTreeSet<u32>,
    /// These nodes handle at most that many peer messages per step. The others wait.
    pub message_limits: BTreeMap<u32, usize>,
    /// The nodes run only in one of this many steps. A run handles about one bulk step of a pull.
    pub steps_per_round: u32,
    /// The nodes that have told the gateway that they lag.
    pub lagging: BTreeSet<u32>,
    /// Drops the messages that match.
    pub drop_filter: fn(&PeerMessage) -> bool,
    /// What a peer message takes beyond one step.
    pub link_delay: Duration,
    /// Selects the links that have `link_delay`, by the indexes of their ends.
    pub is_link_delayed: fn(u32, u32) -> bool,
    /// With the index of their node.
    started_writes: BTreeMap<Tag, (u32, MailboxWrite)>,
    pub sent_bytes: usize,
    /// If set, receives the source, target and encoding of each message.
    pub recorded: Option<Vec<(u32, u32, Vec<u8>)>>,
    pub links: BTreeSet<(u32, u32)>,
    /// Whether the gateway link reports its progress.
    pub is_gateway_reading: bool,
    initial_map: Arc<ClusterMap>,
    nodes: BTreeMap<u32, Node<MemoryStore>>,
    runtime_records: BTreeMap<u32, (DiskHistory, u32)>,
    in_flight: Vec<(u32, Input)>,
    /// Peer messages in the order of their arrival times.
    delayed: VecDeque<(Duration, u32, Input)>,
    events: BTreeMap<Tag, Vec<GatewayEvent>>,
    next_number: u64,
}

pub fn build_member(index: u32, zone: &str) -> MemberConfig {
    MemberConfig {
        node_id: NodeId(index),
        address: format!("node{index}:1"),
        zone: zone.to_owned(),
    }
}

pub fn build_config(node_count: u32, replication_factor: usize, shard_count: u32) -> ClusterConfig {
    ClusterConfig {
        replication_factor,
        shard_count: shard_count.try_into().unwrap(),
        ..ClusterConfig::new(
            (0..node_count)
                .map(|index| build_member(index, ""))
                .collect(),
        )
    }
}

pub fn build_options() -> NodeOptions {
    NodeOptions {
        node_id: NodeId(0),
        runtime_record: None,
        durable_record: None,
        birth_times: Default::default(),
        noted_loss_number: 0,
        disks_are_never_restored: false,
        omitted_clause: None,
        requires_control_group: false,
        digest_key: DigestKey([3; 16]),
        mailbox_quota_cells: 1 << 16,
        capacity_cells: None,
        repair_cells_per_s: 1 << 20,
        move_cells_per_s: 1 << 20,
        scrub_cells_per_s: 640,
        tombstone_retention: RETENTION,
    }
}

/// Returns IDs without priority that ascend with the index.
pub fn build_ids(indexes: Range<u32>) -> Vec<CellId> {
    indexes.map(|index| build_id(index, false)).collect()
}

/// Returns an ID that ascends with `index`.
pub fn build_id(index: u32, has_priority: bool) -> CellId {
    let mut ids = (u128::from(index) << 8..).map(|number| CellId(number.to_be_bytes()));
    ids.find(|id| WRITE_KEY.has_priority(id) == has_priority)
        .unwrap()
}

pub fn build_cell(id: CellId) -> Cell {
    let body = Bytes::from_static(&[1; CELL_BYTES]).try_into().unwrap();
    Cell { id, body }
}

pub fn build_cells(indexes: Range<u32>) -> Vec<Cell> {
    build_ids(indexes).into_iter().map(build_cell).collect()
}

/// Returns mailbox IDs that are spread over all shards.
pub fn build_mailbox_id(index: u32) -> MailboxId {
    MailboxId(sorrel_wire::keys::derive_bytes(
        "test",
        &[&index.to_le_bytes()],
    ))
}

pub fn build_subscription(mailbox_id: MailboxId, credit_cells: u32) -> MailboxSubscription {
    MailboxSubscription {
        mailbox_id,
        write_key: WRITE_KEY,
        credit_cells,
        should_seal: false,
    }
}

pub fn is_confirmed(result: &WriteResult) -> bool {
    matches!(result, Ok(WriteResponse::Confirmed { .. }))
}

impl Cluster {
    /// Starts nodes 0, 1 and 2 with one shard.
    pub fn start_three() -> Self {
        Self::start(&build_config(3, 3, 1), |_| {})
    }

    pub fn start(config: &ClusterConfig, configure: impl FnOnce(&mut NodeOptions)) -> Self {
        let mut options = build_options();
        configure(&mut options);
        let map = ClusterMap::from_config(config).unwrap();
        let mut cluster = Self {
            now: Duration::ZERO,
            options,
            initial_map: Arc::new(map.clone()),
            map,
            is_control_up: true,
            blocked: BTreeSet::new(),
            paused: BTreeSet::new(),
            message_limits: BTreeMap::new(),
            steps_per_round: 1,
            lagging: BTreeSet::new(),
            drop_filter: |_| false,
            link_delay: Duration::ZERO,
            is_link_delayed: |_, _| true,
            started_writes: BTreeMap::new(),
            sent_bytes: 0,
            recorded: None,
            links: BTreeSet::new(),
            is_gateway_reading: true,
            nodes: BTreeMap::new(),
            runtime_records: BTreeMap::new(),
            in_flight: Vec::new(),
            delayed: VecDeque::new(),
            events: BTreeMap::new(),
            next_number: 0,
        };
        for member in &config.nodes {
            cluster.start_empty_node(member.node_id.0);
        }
        cluster.wait_until_healthy();
        cluster
    }

    pub fn start_empty_node(&mut self, index: u32) {
        let store = MemoryStore::new(StoreConfig {
            layout: self.map.get_layout(),
            digest_key: self.options.digest_key,
        });
        self.start_node(index, store);
    }

    pub fn start_node(&mut self, index: u32, store: MemoryStore) {
        let (runtime_record, loss_number) = self.runtime_records.get(&index).copied().unzip();
        let options = NodeOptions {
            node_id: NodeId(index),
            runtime_record,
            noted_loss_number: loss_number.unwrap_or(0),
            ..self.options
        };
        self.next_number += 1;
        let map = Arc::clone(&self.initial_map);
        let node = Node::new(options, map, store, self.next_number, self.now).unwrap();
        self.nodes.insert(index, node);
    }

    pub fn add_node(&mut self, index: u32) {
        self.commit_change(&MapChange::AddNode(build_member(index, "")));
        self.start_empty_node(index);
    }

    /// Kills the process, which loses its unsynced writes, and returns its disk.
    pub fn kill_node(&mut self, index: u32) -> MemoryStore {
        self.in_flight.retain(|(target, _)| *target != index);
        for peer in self.nodes.keys().copied().collect::<Vec<_>>() {
            if self.links.remove(&get_link(index, peer)) {
                self.in_flight
                    .push((peer, Input::PeerDisconnected(NodeId(index))));
            }
        }
        let mut store = self.nodes.remove(&index).unwrap().into_store();
        store.crash(0);
        store
    }

    /// Like [`Self::kill_node`], and the runtime file is lost too.
    pub fn cut_power(&mut self, index: u32) -> MemoryStore {
        self.runtime_records.remove(&index);
        self.kill_node(index)
    }

    /// Stops the process cleanly and then the machine, and returns its disk.
    pub fn shut_down_machine(&mut self, index: u32) -> MemoryStore {
        let node = self.get_node(index);
        node.begin_stop();
        node.finish_stop(Some(CONTROL_STAMP)).unwrap();
        self.cut_power(index)
    }

    pub fn block_link(&mut self, left: u32, right: u32) {
        self.blocked.extend([(left, right), (right, left)]);
    }

    pub fn isolate_node(&mut self, index: u32) {
        for peer in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.block_link(index, peer);
        }
    }

    /// Commits `change` and tells one running node. Gossip must do the rest.
    pub fn commit_change(&mut self, change: &MapChange) {
        self.map.apply_change(change).unwrap();
        self.publish_map(*self.nodes.keys().next().unwrap());
    }

    pub fn get_node(&mut self, index: u32) -> &mut Node<MemoryStore> {
        self.nodes.get_mut(&index).unwrap()
    }

    pub fn get_store(&self, index: u32) -> &MemoryStore {
        self.nodes[&index].get_store()
    }

    pub fn get_status(&self, index: u32) -> NodeStatus {
        self.nodes[&index].get_status()
    }

    pub fn count_cells(&self, index: u32) -> u64 {
        self.nodes[&index].get_store().get_usage().cell_count
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !is_done(self) {
            assert!(self.now < deadline, "condition not met within {TIMEOUT:?}");
            self.run_step();
        }
    }

    #[track_caller]
    pub fn wait_until_healthy(&mut self) {
        self.run_for(5 * STEP);
        self.wait_until(|cluster| {
            let mut statuses = cluster.nodes.values().map(Node::get_status);
            cluster
                .map
                .list_shards()
                .all(|(_, entry)| entry.is_stable())
                && statuses.all(|status| {
                    status.map_version == cluster.map.get_version()
                        && status.synced_shard_count == status.shard_count
                })
        });
    }

    pub fn send_input(&mut self, index: u32, input: Input) {
        self.in_flight.push((index, input));
    }

    pub fn send_request(&mut self, index: u32, request: GatewayRequest) {
        self.in_flight
            .push((index, Input::Gateway(GATEWAY, request)));
    }

    pub fn start_write(&mut self, index: u32, mailbox_id: MailboxId, operation: Operation) -> Tag {
        self.next_number += 1;
        let tag = Tag(self.next_number);
        let write = MailboxWrite {
            mailbox_id,
            operation,
        };
        self.started_writes.insert(tag, (index, write.clone()));
        self.send_request(index, GatewayRequest::Write(tag, write));
        tag
    }

    pub fn start_append(&mut self, index: u32, mailbox_id: MailboxId, cells: Range<u32>) -> Tag {
        let (append, remove) = (build_cells(cells).into(), Vec::new());
        self.start_write(index, mailbox_id, Operation::Update { append, remove })
    }

    /// Repeats the write while its node declines it, so that a failure is that of an attempt.
    pub fn finish_write(&mut self, tag: Tag) -> WriteResult {
        let deadline = self.now + 60 * SECOND;
        self.wait_until(|cluster| !cluster.list_events(tag).is_empty());
        while self.list_events(tag) == [GatewayEvent::Redirect(tag, Vec::new())] {
            assert!(self.now < deadline, "the node keeps declining tag={tag:?}");
            let (index, write) = self.started_writes[&tag].clone();
            self.events.remove(&tag);
            self.send_request(index, GatewayRequest::Write(tag, write));
            self.wait_until(|cluster| !cluster.list_events(tag).is_empty());
        }
        match self.list_events(tag) {
            [GatewayEvent::Response(_, response)] => Ok(response.clone()),
            [GatewayEvent::Failure(_, failure)] => Err(*failure),
            events => panic!("unexpected events {events:?}"),
        }
    }

    /// Updates [`MAILBOX`] through node `index`.
    pub fn update(&mut self, index: u32, append: Range<u32>, remove: Range<u32>) -> WriteResult {
        let (append, remove) = (build_cells(append).into(), build_ids(remove));
        let tag = self.start_write(index, MAILBOX, Operation::Update { append, remove });
        self.finish_write(tag)
    }

    pub fn append(&mut self, index: u32, mailbox_id: MailboxId, cells: Range<u32>) -> WriteResult {
        let tag = self.start_append(index, mailbox_id, cells);
        self.finish_write(tag)
    }

    /// Appends any number of cells, and asserts that they are confirmed.
    #[track_caller]
    pub fn store_cells(&mut self, index: u32, mailbox_id: MailboxId, cells: Range<u32>) {
        for start in cells.clone().step_by(MAX_BATCH_CELLS) {
            let end = cells.end.min(start + MAX_BATCH_CELLS as u32);
            let result = self.append(index, mailbox_id, start..end);
            assert!(is_confirmed(&result), "{result:?}");
        }
    }

    /// Stores one cell in each of `mailboxes`, concurrently.
    #[track_caller]
    pub fn store_in_mailboxes(&mut self, index: u32, mailboxes: Range<u32>) {
        let tags = mailboxes.map(|number| self.start_append(index, build_mailbox_id(number), 0..1));
        for tag in tags.collect::<Vec<_>>() {
            assert!(is_confirmed(&self.finish_write(tag)));
        }
    }

    pub fn subscribe(&mut self, index: u32, mailbox_id: MailboxId, credit_cells: u32) -> Tag {
        self.open_subscription(index, build_subscription(mailbox_id, credit_cells))
    }

    pub fn allocate_tag(&mut self) -> Tag {
        self.next_number += 1;
        Tag(self.next_number)
    }

    pub fn open_subscription(&mut self, index: u32, request: MailboxSubscription) -> Tag {
        let tag = self.allocate_tag();
        self.send_request(index, GatewayRequest::Subscribe(tag, request));
        tag
    }

    pub fn send_ack(&mut self, index: u32, tag: Tag, cell_ids: Vec<CellId>, credit_cells: u32) {
        let ack = Ack {
            cell_ids,
            credit_cells,
            token_update: Some(TokenUpdate::from_token(ReaderToken([0; 16]))),
        };
        self.send_request(index, GatewayRequest::Ack(tag, ack));
    }

    /// Returns the cells of [`MAILBOX`] that node `index` pushes before `caught_up`.
    #[track_caller]
    pub fn read_mailbox(&mut self, index: u32) -> Vec<CellId> {
        let tag = self.subscribe(index, MAILBOX, MAX_CREDIT_CELLS);
        self.wait_until(|cluster| cluster.is_caught_up(tag));
        self.list_pushed_ids(tag)
    }

    pub fn list_events(&self, tag: Tag) -> &[GatewayEvent] {
        self.events.get(&tag).map_or(&[], Vec::as_slice)
    }

    pub fn is_caught_up(&self, tag: Tag) -> bool {
        let mut events = self.list_events(tag).iter();
        events.any(|event| matches!(event, GatewayEvent::Push(_, push) if push.is_caught_up))
    }

    /// Returns the pushed IDs in ascending order, with duplicates.
    pub fn list_pushed_ids(&self, tag: Tag) -> Vec<CellId> {
        let mut cell_ids = Vec::new();
        for event in self.list_events(tag) {
            if let GatewayEvent::Push(_, push) = event {
                cell_ids.extend(push.cells.iter().map(|cell| cell.id));
            }
        }
        cell_ids.sort();
        cell_ids
    }

    fn publish_map(&mut self, index: u32) {
        self.in_flight
            .push((index, Input::Map(Arc::new(self.map.clone()))));
    }

    fn run_step(&mut self) {
        while let Some((_, index, input)) =
            self.delayed.pop_front_if(|(time, ..)| *time <= self.now)
        {
            self.in_flight.push((index, input));
        }
        self.now += STEP;
        if !(self.now.as_millis()).is_multiple_of((STEP * self.steps_per_round).as_millis()) {
            return;
        }
        let mut busy = BTreeSet::new();
        let mut message_limits = self.message_limits.clone();
        for (index, input) in std::mem::take(&mut self.in_flight) {
            let limit =
                (message_limits.get_mut(&index)).filter(|_| matches!(input, Input::Peer(..)));
            let is_delayed =
                limit.is_some_and(|limit| std::mem::replace(limit, limit.saturating_sub(1)) == 0);
            if is_delayed || self.paused.contains(&index) {
                self.in_flight.push((index, input));
            } else if let Some(node) = self.nodes.get_mut(&index) {
                node.handle_input(self.now, input).unwrap();
                busy.insert(index);
            }
        }
        let mut actions = Vec::new();
        for (index, node) in &mut self.nodes {
            let is_due = node.poll_timeout() <= self.now && !self.paused.contains(index);
            if is_due || busy.contains(index) {
                node.flush(self.now).unwrap();
                actions.extend(std::iter::from_fn(|| Some((*index, node.poll_action()?))));
            }
        }
        for (index, action) in actions {
            self.perform_action(index, action);
        }
    }

    fn perform_action(&mut self, index: u32, action: Action) {
        let source_id = NodeId(index);
        match action {
            Action::Gateway(_, event) => self.record_event(index, event),
            Action::Send(NodeId(peer), message) => {
                self.sent_bytes += codec::get_encoded_size(&message);
                if let Some(recorded) = &mut self.recorded {
                    recorded.push((index, peer, codec::encode(&message)));
                }
                if self.links.contains(&get_link(index, peer))
                    && !self.blocked.contains(&(index, peer))
                    && !(self.drop_filter)(&message)
                {
                    let input = Input::Peer(source_id, message);
                    match self.link_delay.is_zero() || !(self.is_link_delayed)(index, peer) {
                        true => self.in_flight.push((peer, input)),
                        false => self
                            .delayed
                            .push_back((self.now + self.link_delay, peer, input)),
                    }
                }
            }
            Action::Connect(peer_id @ NodeId(peer), _) => {
                if self.paused.contains(&peer) {
                    return;
                }
                if self.blocked.contains(&(index, peer))
                    || self.blocked.contains(&(peer, index))
                    || !self.nodes.contains_key(&peer)
                {
                    self.in_flight
                        .push((index, Input::PeerDisconnected(peer_id)));
                } else if self.links.insert(get_link(index, peer)) {
                    self.in_flight.push((index, Input::PeerConnected(peer_id)));
                    self.in_flight.push((peer, Input::PeerConnected(source_id)));
                }
            }
            Action::Disconnect(NodeId(peer)) => {
                if self.links.remove(&get_link(index, peer)) {
                    self.in_flight
                        .push((peer, Input::PeerDisconnected(source_id)));
                }
            }
            Action::RecordService(_) => {}
            Action::SaveRuntimeRecord(history, loss_number) => self
                .runtime_records
                .extend([(index, (history, loss_number))]),
            Action::Propose(change) => {
                if self.is_control_up && self.map.apply_change(&change).is_ok() {
                    self.publish_map(index);
                }
            }
        }
    }

    fn record_event(&mut self, index: u32, event: GatewayEvent) {
        let tag = match &event {
            GatewayEvent::Push(tag, push) => {
                if self.is_gateway_reading {
                    self.send_request(index, GatewayRequest::PushesSent(push.cells.len()));
                }
                tag
            }
            GatewayEvent::Response(tag, _)
            | GatewayEvent::Failure(tag, _)
            | GatewayEvent::Redirect(tag, _) => tag,
            GatewayEvent::Pong | GatewayEvent::Stamp(_) => return,
            GatewayEvent::Lagging => return self.lagging.extend([index]),
        };
        self.events.entry(*tag).or_default().push(event);
    }
}

fn get_link(left: u32, right: u32) -> (u32, u32) {
    (left.min(right), left.max(right))
}
