//! Seeded random schedules: a cluster shape, a set of fault kinds, and rounds of faults under load.

mod restarts;
mod rollbacks;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use enum_map::Enum;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use sorrel_relay::ControlConfig;
use sorrel_relay::map::MapChange;
use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;
use sorrel_workload::derive_rng;

use self::rollbacks::SecondFault;
use super::cluster::Cluster;
use super::damage::DamageSite;
use super::gateway::Route;
use super::host::{Damage, DiskSnapshot};
use super::network::Address;
use super::options::{ClusterOptions, FrameFilter, MessageFilter, StartDefect};
use super::violation::Violation;
use super::world::Statistics;
use crate::engine::time::EventQueue;
use crate::engine::time::SECOND;

const ROUND_COUNT: usize = 3;
const ROUND_DURATION: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(40);
const FAULT_INTERVAL: Range<Duration> = Duration::from_millis(20)..Duration::from_secs(6);
const FAULT_DURATION: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(40);
const EXTRA_LATENCY: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(1500);
const MAX_HOST_COUNT: usize = 9;
const MAX_POD_HOST_COUNT: usize = 14;

/// A kind of fault or operator action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Enum, ValueEnum)]
pub enum FaultKind {
    /// A process is killed.
    Kill,
    /// A process stops cleanly.
    Shutdown,
    /// A process freezes.
    Pause,
    /// A machine loses power.
    PowerLoss,
    /// A machine loses power in the middle of a write.
    TornWrite,
    /// Every machine loses power.
    ClusterPowerLoss,
    /// Two sets of processes cannot reach each other.
    Partition,
    /// One set of processes cannot reach another, but hears it.
    OneWayPartition,
    /// Two nodes cannot reach each other, but both reach the rest.
    LinkFailure,
    /// A node's packets to some peers are late.
    Delay,
    /// Messages between nodes are dropped at random.
    MessageLoss,
    /// A disk takes up to seconds for each commit.
    SlowDisk,
    /// An fsync fails.
    SyncError,
    /// A disk fills.
    FullDisk,
    /// Bits of a disk flip.
    BitFlip,
    /// A disk is emptied.
    Wipe,
    /// A machine or its data directory is restored from any snapshot, also one that a rollback has undone.
    Rollback,
    /// A machine is gone for good, and an operator replaces it.
    Destruction,
    /// The map service is unavailable.
    MapOutage,
    /// A replica moves to a random node. The move may be cancelled.
    Move,
    /// A node is added.
    Growth,
    /// A node is drained and removed.
    Shrinkage,
    /// A disk is restored to before a restart, and the nodes that were down and up change roles.
    HiddenRollback,
    /// A gateway is killed.
    GatewayKill,
    /// A gateway stops after it has answered its open writes.
    GatewayShutdown,
    /// A gateway freezes.
    GatewayPause,
    /// The machine of a gateway loses power.
    GatewayPowerLoss,
    /// The reads of all disks fail, and their writes work.
    ReadOutage,
    /// A bit flips on every disk, each in another part of the data.
    ScatteredDamage,
    /// The same, and a shard of a damaged node moves.
    DamagedMove,
    /// A bit flips in the last log frame with records, whose writes other replicas have just missed.
    DamagedLogTail,
    /// All nodes stop one by one, and one returns later than the others.
    SequentialShutdown,
    /// A hidden rollback, in which a witness of the hidden start loses its disk.
    ErasedWitness,
    /// A process stops cleanly, and its machine reboots.
    Reboot,
    /// While different minorities of a shard are down in turn, one replica restarts and is rolled back.
    ShortRollback,
    /// The same while the shard moves.
    RollbackDuringMove,
    /// The same, and that replica or another is rolled back once more.
    DoubleRollback,
    /// The same, and a node that is down is declared lost. It returns later.
    RollbackWithDeclaredLoss,
    /// An operator truthfully declares that a disk was not restored.
    NotRestored,
    /// The thread of one node or of all is up to 2,000 times slower, so that light traffic saturates it.
    SlowCpu,
}

/// A seed selects these from a stream of their own.
const RESTART_FAULT_KINDS: [FaultKind; 9] = [
    FaultKind::DamagedLogTail,
    FaultKind::SequentialShutdown,
    FaultKind::ErasedWitness,
    FaultKind::Reboot,
    FaultKind::ShortRollback,
    FaultKind::RollbackDuringMove,
    FaultKind::DoubleRollback,
    FaultKind::RollbackWithDeclaredLoss,
    FaultKind::NotRestored,
];

/// The kinds that affect a majority of the disks. Few schedules have them, because no disk may be
/// lost after such damage, and none with real devices, whose cells the damage could take everywhere.
pub const MAJORITY_FAULT_KINDS: [FaultKind; 3] = [
    FaultKind::ReadOutage,
    FaultKind::ScatteredDamage,
    FaultKind::DamagedMove,
];

/// Selects one schedule.
#[derive(Debug, Clone, Default)]
pub struct ScheduleOptions {
    /// Determines the cluster, the traffic and the faults.
    pub seed: u64,
    /// The kinds to inject. If empty, the seed selects about half of them, because some bugs need
    /// the absence of other faults.
    pub fault_kinds: Vec<FaultKind>,
    /// A deliberate defect, which the checks must report.
    pub message_filter: Option<MessageFilter>,
    /// The same in the gateways.
    pub frame_filter: Option<FrameFilter>,
    /// The same in the start rule.
    pub start_defect: Option<StartDefect>,
    /// Print faults, map changes and client requests.
    pub is_tracing: bool,
}

/// A random cluster, and the faults that it suffers during a round.
pub(crate) struct Schedule {
    pub cluster: Cluster,
    fault_kinds: Vec<FaultKind>,
    /// The nodes that are neither drained nor destroyed, including those not yet in the map.
    active_nodes: Vec<NodeId>,
    snapshots: BTreeMap<NodeId, Vec<DiskSnapshot>>,
    /// The steps of the current round, on a clock of their own.
    steps: EventQueue<Step>,
}

enum Step {
    InjectFault,
    Continue(Box<dyn FnOnce(&mut Schedule)>),
}

/// Runs one schedule. At most a minority of a shard's disks is lost between two moments at which
/// the cluster reports itself healthy, and damage leaves a copy of each cell. Every other fault is
/// unlimited.
pub fn run_schedule(options: &ScheduleOptions) -> Result<Statistics, Violation> {
    let mut schedule = Schedule::new(options)?;
    let mut rng = derive_rng(options.seed, "relay majority faults", 0);
    if options.fault_kinds.is_empty() && rng.random_ratio(1, 3) {
        schedule.fault_kinds.extend(MAJORITY_FAULT_KINDS);
    }
    let mut rng = derive_rng(options.seed, "relay slow cpu", 0);
    if options.fault_kinds.is_empty() && rng.random_ratio(1, 3) {
        schedule.fault_kinds.push(FaultKind::SlowCpu);
    }
    schedule.cluster.start_traffic();
    for round_index in 0..ROUND_COUNT {
        schedule.start_round()?;
        let duration = schedule.cluster.world.draw_duration(ROUND_DURATION);
        schedule.run_for(duration)?;
        if round_index + 1 == ROUND_COUNT {
            schedule.cluster.stop_traffic();
        }
        schedule.stop_faults();
        schedule.finish_round()?;
    }
    schedule.cluster.verify_recovery()?;
    Ok(schedule.cluster.get_statistics())
}

impl Schedule {
    pub fn new(options: &ScheduleOptions) -> Result<Self, Violation> {
        let mut rng = derive_rng(options.seed, "relay schedule", 0);
        let replica_count = if rng.random_ratio(1, 4) { 5 } else { 3 };
        let mut cluster_options = ClusterOptions {
            seed: options.seed,
            node_count: replica_count as u32 + rng.random_range(0..3),
            replica_count,
            shard_count: 1 << rng.random_range(0..4),
            mailbox_count: 4 << rng.random_range(0..4),
            mailbox_quota_cells: if rng.random_ratio(1, 4) { 150 } else { 1 << 16 },
            repair_cells_per_s: if rng.random() { 500 } else { 1 << 15 },
            tombstone_retention: SECOND * rng.random_range(2..20),
            control: ControlConfig {
                replace_after_s: NonZeroU32::MIN.saturating_add(rng.random_range(2..40)),
                ..ControlConfig::default()
            },
            hides_log_positions: derive_rng(options.seed, "relay log positions", 0).random(),
            start_defect: options.start_defect,
            message_filter: options.message_filter,
            frame_filter: options.frame_filter,
            is_tracing: options.is_tracing,
            ..ClusterOptions::default()
        };
        // A stream of its own, so that the other seeds keep their schedules.
        let mut pod_rng = derive_rng(options.seed, "relay pods", 0);
        if pod_rng.random_ratio(1, 3) {
            // The smallest pods, so that growth and shrinkage split and merge them.
            cluster_options.pod_size = replica_count + pod_rng.random_range(0..2);
            cluster_options.node_count = pod_rng.random_range(2 * replica_count as u32..13);
            cluster_options.shard_count = 4 << pod_rng.random_range(0..3);
        }
        draw_gateway_options(&mut cluster_options);
        if derive_rng(options.seed, "relay reserve file", 0).random() {
            cluster_options.store_options.reserve_file_bytes = 512 << 10;
        }
        let mut fault_kinds = options.fault_kinds.clone();
        while fault_kinds.is_empty() {
            let kinds = FaultKind::value_variants().iter();
            let kinds = kinds.filter(|kind| {
                !MAJORITY_FAULT_KINDS.contains(kind)
                    && !RESTART_FAULT_KINDS.contains(kind)
                    && **kind != FaultKind::SlowCpu
            });
            fault_kinds.extend(kinds.filter(|_| rng.random()));
        }
        if options.fault_kinds.is_empty() {
            let mut rng = derive_rng(options.seed, "relay restart faults", 0);
            fault_kinds.extend(RESTART_FAULT_KINDS.into_iter().filter(|_| rng.random()));
        }
        let cluster = Cluster::start(cluster_options)?;
        (cluster.world).print_line(format_args!("{cluster_options:?} {fault_kinds:?}"));
        Ok(Self {
            active_nodes: cluster.hosts.keys().copied().collect(),
            cluster,
            fault_kinds,
            snapshots: BTreeMap::new(),
            steps: EventQueue::new(),
        })
    }

    /// Returns a snapshot of the node, if its machine exists, and keeps it for later rollbacks.
    fn take_snapshot(&mut self, node_id: NodeId) -> Option<DiskSnapshot> {
        self.cluster.hosts.get(&node_id)?;
        let snapshot = self.cluster.take_snapshot(node_id);
        self.snapshots
            .entry(node_id)
            .or_default()
            .push(snapshot.clone());
        Some(snapshot)
    }

    /// From now on, [`Self::run_for`] injects faults. Traffic must be running.
    pub fn start_round(&mut self) -> Result<(), Violation> {
        for node_id in self.active_nodes.clone() {
            self.take_snapshot(node_id);
        }
        self.cluster.run_for(4 * SECOND)?;
        self.steps.schedule(Duration::ZERO, Step::InjectFault);
        Ok(())
    }

    /// Disconnects the synthetic clients after `duration`, or at the end of the round.
    pub fn limit_traffic(&mut self, duration: Duration) {
        let step = |schedule: &mut Self| schedule.cluster.disconnect_clients();
        self.steps
            .schedule(duration, Step::Continue(Box::new(step)));
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let deadline = self.steps.get_now() + duration;
        loop {
            let previous_time = self.steps.get_now();
            let step = self.steps.pop_until(deadline);
            self.cluster.run_for(self.steps.get_now() - previous_time)?;
            match step {
                Some(Step::InjectFault) => {
                    self.inject_random_fault();
                    let interval = self.cluster.world.draw_duration(FAULT_INTERVAL);
                    self.steps.schedule(interval, Step::InjectFault);
                }
                Some(Step::Continue(step)) => step(self),
                None => return Ok(()),
            }
        }
    }

    pub fn stop_faults(&mut self) {
        self.cluster.world.print_line(format_args!("faults stop"));
        self.steps = EventQueue::new();
        self.cluster.stop_faults();
    }

    /// Checks that the cluster becomes healthy, and has lost no cell.
    pub fn finish_round(&mut self) -> Result<(), Violation> {
        self.cluster.wait_until_healthy()?;
        self.cluster.check_owed_cells()
    }

    fn inject_random_fault(&mut self) {
        let (world, hosts) = (&mut self.cluster.world, &self.cluster.hosts);
        let kind = *(self.fault_kinds.choose(&mut world.rng)).expect("a fault kind is enabled");
        let node_id = *hosts.keys().choose(&mut world.rng).expect("a host exists");
        world.print_line(format_args!("FAULT {kind:?} {node_id:?}"));
        if self.inject_fault(kind, node_id).is_some() {
            self.cluster.world.statistics.fault_counts[kind] += 1;
        }
    }

    /// Returns `None` if the fault is not possible now.
    fn inject_fault(&mut self, kind: FaultKind, node_id: NodeId) -> Option<()> {
        let has_loss_budget = self.cluster.has_loss_budget(node_id);
        let cluster = &mut self.cluster;
        let latency = cluster.world.draw_duration(EXTRA_LATENCY);
        let rng = &mut cluster.world.rng;
        match kind {
            FaultKind::Kill => self.interrupt_node(node_id, Cluster::kill_node),
            FaultKind::Shutdown => self.interrupt_node(node_id, Cluster::shut_down_node),
            FaultKind::Pause => self.interrupt_node(node_id, Cluster::pause_node),
            FaultKind::PowerLoss => self.interrupt_node(node_id, Cluster::cut_power),
            FaultKind::TornWrite => {
                let operation_count = rng.random_range(0..40);
                cluster.cut_power_during_write(node_id, operation_count);
            }
            FaultKind::ClusterPowerLoss => {
                for node_id in cluster.hosts.keys().copied().collect::<Vec<_>>() {
                    self.interrupt_node(node_id, Cluster::cut_power);
                }
            }
            FaultKind::Partition | FaultKind::OneWayPartition | FaultKind::LinkFailure => {
                self.block_pipes(kind, node_id);
            }
            FaultKind::Delay => {
                let from = Address::Node(node_id);
                let (peers, _) = self.split_addresses(from);
                self.start_fault(move |cluster, is_active| {
                    for to in &peers {
                        let latency = latency * u32::from(is_active);
                        cluster.world.network.set_extra_latency(from, *to, latency);
                    }
                });
            }
            FaultKind::MessageLoss => {
                let probability = rng.random_range(0.0..0.05);
                self.start_fault(move |cluster, is_active| {
                    cluster.world.network.loss_probability = probability * f64::from(is_active);
                });
            }
            FaultKind::SlowDisk => {
                cluster.slow_down_disk(node_id, latency);
                self.schedule_end(move |cluster| cluster.restore_disk(node_id));
            }
            FaultKind::SlowCpu => {
                let factor = 2_000 >> rng.random_range(0..5);
                let node_ids = match rng.random() {
                    true => vec![node_id],
                    false => Vec::from_iter(cluster.hosts.keys().copied()),
                };
                (node_ids.iter()).for_each(|id| cluster.slow_down_cpu(*id, factor));
                self.schedule_end(move |cluster| {
                    (node_ids.iter()).for_each(|id| cluster.slow_down_cpu(*id, 0));
                });
            }
            FaultKind::SyncError => cluster.fail_next_sync(node_id),
            FaultKind::FullDisk => {
                let free_bytes = (1 << rng.random_range(10..22)) - 1024;
                cluster.fill_disk(node_id, free_bytes);
                self.schedule_end(move |cluster| cluster.restore_disk(node_id));
            }
            FaultKind::BitFlip if has_loss_budget => cluster.flip_bit(node_id, ""),
            FaultKind::Wipe if has_loss_budget => self.interrupt_node(node_id, Cluster::wipe_disk),
            FaultKind::Rollback if has_loss_budget => {
                let snapshot = self.snapshots.get(&node_id)?.choose(rng)?.clone();
                self.roll_back_node(node_id, &snapshot);
                self.schedule_end(move |cluster| cluster.start_node(node_id));
            }
            FaultKind::Destruction if has_loss_budget => {
                self.active_nodes.retain(|other| *other != node_id);
                self.active_nodes.push(cluster.add_node());
                cluster.destroy_node(node_id);
                cluster.declare_node_lost(node_id);
            }
            FaultKind::BitFlip | FaultKind::Wipe | FaultKind::Rollback | FaultKind::Destruction => {
                return None;
            }
            FaultKind::HiddenRollback => self.start_hidden_rollback(node_id, false),
            FaultKind::ErasedWitness => self.start_hidden_rollback(node_id, true),
            FaultKind::Reboot => self.interrupt_node(node_id, Cluster::shut_down_machine),
            FaultKind::ShortRollback => self.start_rollback(node_id, SecondFault::None)?,
            FaultKind::RollbackDuringMove => self.start_rollback(node_id, SecondFault::Move)?,
            FaultKind::DoubleRollback => self.start_rollback(node_id, SecondFault::Rollback)?,
            FaultKind::RollbackWithDeclaredLoss => {
                self.start_rollback(node_id, SecondFault::DeclaredLoss)?;
            }
            FaultKind::NotRestored => {
                (!cluster.hosts[&node_id].is_damaged()).then_some(())?;
                cluster.declare_not_restored(node_id);
            }
            FaultKind::DamagedLogTail => self.start_log_tail_damage(node_id),
            FaultKind::SequentialShutdown => self.start_sequential_shutdown(node_id),
            FaultKind::GatewayKill => self.interrupt_gateway(Cluster::kill_gateway),
            FaultKind::GatewayShutdown => self.interrupt_gateway(Cluster::shut_down_gateway),
            FaultKind::GatewayPause => self.interrupt_gateway(Cluster::pause_gateway),
            FaultKind::GatewayPowerLoss => self.interrupt_gateway(Cluster::cut_gateway_power),
            FaultKind::MapOutage => self.start_fault(|cluster, is_active| {
                cluster.set_map_service_available(!is_active);
            }),
            FaultKind::Move => self.start_move(node_id)?,
            FaultKind::ReadOutage => self.start_fault(Cluster::set_reads_failing),
            FaultKind::ScatteredDamage => _ = self.damage_disks()?,
            FaultKind::DamagedMove => {
                let from = self.damage_disks()?;
                self.start_move(from);
            }
            FaultKind::Growth => {
                let has_pods = cluster.world.options.pod_size < MAX_HOST_COUNT;
                let max_host_count = if has_pods {
                    MAX_POD_HOST_COUNT
                } else {
                    MAX_HOST_COUNT
                };
                (cluster.hosts.len() < max_host_count).then_some(())?;
                self.active_nodes.push(cluster.add_node());
            }
            FaultKind::Shrinkage => {
                (self.active_nodes.len() > cluster.world.options.replica_count).then_some(())?;
                self.active_nodes.retain(|other| *other != node_id);
                cluster.drain_node(node_id);
            }
        }
        Some(())
    }

    /// Returns one of the damaged nodes.
    fn damage_disks(&mut self) -> Option<NodeId> {
        let cluster = &mut self.cluster;
        // A lost disk that the map does not know of yet would count as a copy.
        (cluster.has_majority_damage || cluster.count_damaged_disks() == 0).then_some(())?;
        let sites = [
            DamageSite::Index,
            DamageSite::Directory,
            DamageSite::Run,
            DamageSite::Log,
        ];
        let site = *sites.choose(&mut cluster.world.rng)?;
        let damaged_ids = cluster.damage_every_disk(site);
        if site == DamageSite::Log {
            for node_id in cluster.hosts.keys().copied().collect::<Vec<_>>() {
                self.schedule_end(move |cluster| cluster.start_node(node_id));
            }
        }
        damaged_ids.choose(&mut self.cluster.world.rng).copied()
    }

    fn interrupt_node(&mut self, node_id: NodeId, stop_node: fn(&mut Cluster, NodeId)) {
        stop_node(&mut self.cluster, node_id);
        self.schedule_end(move |cluster| cluster.start_node(node_id));
    }

    fn interrupt_gateway(&mut self, stop_gateway: fn(&mut Cluster, Route)) {
        let world = &mut self.cluster.world;
        let route = Route::Gateway(world.rng.random_range(0..world.options.gateway_count));
        world.print_line(format_args!("stop {route:?}"));
        stop_gateway(&mut self.cluster, route);
        self.schedule_end(move |cluster| cluster.start_gateway(route));
    }

    fn block_pipes(&mut self, kind: FaultKind, node_id: NodeId) {
        let address = Address::Node(node_id);
        let (mut near_side, mut far_side) = self.split_addresses(address);
        if kind == FaultKind::LinkFailure {
            far_side.truncate(1);
            near_side.clear();
        } else if self.cluster.world.rng.random() {
            far_side.append(&mut near_side);
        }
        near_side.push(address);
        if self.cluster.world.rng.random() {
            std::mem::swap(&mut near_side, &mut far_side);
        }
        let mut pipes: Vec<_> = itertools::iproduct!(near_side, far_side).collect();
        if kind != FaultKind::OneWayPartition {
            pipes.extend(pipes.clone().into_iter().map(|(from, to)| (to, from)));
        }
        self.start_fault(move |cluster, is_active| {
            let verb = if is_active { "block" } else { "unblock" };
            cluster.world.print_line(format_args!("{verb} {pipes:?}"));
            for (from, to) in &pipes {
                match is_active {
                    true => cluster.block_direction(*from, *to),
                    false => cluster.world.unblock_pipe(*from, *to),
                }
            }
        });
    }

    /// Divides the addresses other than `excluded` at random. A gateway is usually in neither
    /// part, so that clients reach both sides of a partition.
    fn split_addresses(&mut self, excluded: Address) -> (Vec<Address>, Vec<Address>) {
        let rng = &mut self.cluster.world.rng;
        let nodes = self.cluster.hosts.keys().copied().map(Address::Node);
        let mut routes: Vec<_> = self.cluster.gateways.keys().copied().collect();
        routes.retain(|_| rng.random_ratio(1, 5));
        nodes
            .chain([Address::MapService])
            .chain(routes.into_iter().map(Address::Gateway))
            .filter(|address| *address != excluded)
            .partition(|_| rng.random())
    }

    fn start_move(&mut self, from: NodeId) -> Option<()> {
        let (map, rng) = (&self.cluster.map_service.map, &mut self.cluster.world.rng);
        let shards = map.list_shards();
        let (shard, _) = shards
            .filter(|(_, entry)| entry.replicas.contains(&from))
            .choose(rng)?;
        self.move_shard(shard, from).map(drop)
    }

    /// Returns the target.
    fn move_shard(&mut self, shard: ShardId, from: NodeId) -> Option<NodeId> {
        let entry = self.cluster.map_service.map.get_shard(shard);
        let rng = &mut self.cluster.world.rng;
        let targets = self.active_nodes.iter().copied();
        let to = targets.filter(|to| !entry.is_holder(*to)).choose(rng)?;
        let is_cancelled = rng.random_ratio(1, 4);
        (self.cluster).submit_change(MapChange::StartMove { shard, from, to });
        if is_cancelled {
            let change = MapChange::CancelMove { shard, to };
            self.schedule_end(|cluster| cluster.submit_change(change));
        }
        Some(to)
    }

    /// Calls `set_active` with true now, and with false after a random time.
    fn start_fault(&mut self, set_active: impl Fn(&mut Cluster, bool) + 'static) {
        set_active(&mut self.cluster, true);
        self.schedule_end(move |cluster| set_active(cluster, false));
    }

    fn schedule_end(&mut self, end_fault: impl FnOnce(&mut Cluster) + 'static) {
        self.schedule_step(FAULT_DURATION, |schedule| end_fault(&mut schedule.cluster));
    }

    fn schedule_step(&mut self, delays: Range<Duration>, step: impl FnOnce(&mut Self) + 'static) {
        let delay = self.cluster.world.draw_duration(delays);
        self.steps.schedule(delay, Step::Continue(Box::new(step)));
    }
}

/// Some gateways get timeouts and limits that a short run with little load reaches.
fn draw_gateway_options(options: &mut ClusterOptions) {
    let mut rng = derive_rng(options.seed, "gateways", 0);
    options.gateway_count = rng.random_range(1..=3);
    if rng.random() {
        options.gateway_timeouts.link = SECOND * rng.random_range(2..10);
        options.gateway_timeouts.rebalance = SECOND * rng.random_range(1..10);
    }
    if rng.random_ratio(1, 4) {
        options.gateway_limits.worker_window_bytes.0 = 4 << 10;
        options.gateway_limits.connection_request_bytes.0 = 16 << 10;
    }
}

impl Cluster {
    /// Returns whether losing the disk of `node_id` keeps the lost disks a minority of each shard.
    fn has_loss_budget(&self, node_id: NodeId) -> bool {
        !self.has_majority_damage
            && ((self.hosts.get(&node_id)).is_some_and(|host| host.damage >= Damage::Unrepaired)
                || self.count_damaged_disks() < self.world.options.replica_count / 2)
    }
}
