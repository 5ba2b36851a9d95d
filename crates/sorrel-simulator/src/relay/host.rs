//! The machine of one node: its disk, its power, and the supervisor that restarts its process.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use sorrel_relay::map::{ClusterMap, Incarnation};
use sorrel_relay::message::DiskHistory;
use sorrel_store::executor::TaskQueue;
use sorrel_store::{StoreError, TieredStore};
use sorrel_store_fakes::{ManualExecutor, SimulatedFileSystem};
use sorrel_wire::frame::NodeId;

use super::cpu::CpuBudget;
use super::network::Address;
use super::process::{Arrival, Process, open_store};
use super::violation::Violation;
use super::world::{Event, World};
use crate::engine::time::EventKey;

const DISK_LATENCY: Range<Duration> = Duration::from_micros(200)..Duration::from_millis(20);

/// Events that arrive within this time share one iteration of the event loop.
const WAKE_LATENCY: Range<Duration> = Duration::from_micros(10)..Duration::from_micros(500);

/// The chance that the page cache is emptied before a step of the disk.
const EVICTION_PROBABILITY: f64 = 0.05;

const RESTART_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Host {
    pub node_id: NodeId,
    pub disk: SimulatedFileSystem,
    /// The contents of the runtime file when the last process ended.
    pub runtime_record: Option<DiskHistory>,
    pub process: Option<Process>,
    pub is_paused: bool,
    /// Without power a host drops packets. With power and no process it resets connections.
    pub has_power: bool,
    pub cpu: CpuBudget,
    pub extra_disk_latency: Duration,
    pub extra_read_latency: Duration,
    /// The injected fault that makes an I/O error legitimate.
    pub io_fault: Option<IoFault>,
    pub damage: Damage,
    /// The incarnation at the last rollback. A peer that was down may expose that at any later time.
    pub rolled_back_incarnation: Option<Incarnation>,
    /// The process started on a whole disk while the committed map gave it a vote.
    has_started_as_voter: bool,
    wake_event: Option<EventKey>,
    disk_events: [Option<EventKey>; TaskQueue::ALL.len()],
}

/// In ascending order of severity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum IoFault {
    ReadError,
    FullDisk,
    SyncError,
    /// The power fails in the middle of a write.
    PowerLoss,
}

/// The durable data that a disk has lost, in ascending order of severity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Damage {
    None,
    /// It lost data, and the cluster has since reported itself healthy.
    Repaired,
    /// It was wiped, rolled back or destroyed.
    Unrepaired,
    /// It has flipped bits, which a healthy cluster may not have noticed yet.
    Latent,
}

/// A copy of a node's disk, as a power loss would have left it.
#[derive(Clone)]
pub struct DiskSnapshot(pub(super) SimulatedFileSystem);

/// A machine with its memory.
pub struct MemorySnapshot {
    process: Process,
    disk: SimulatedFileSystem,
    runtime_record: Option<DiskHistory>,
    taken_at: Duration,
}

impl Host {
    pub fn new(node_id: NodeId) -> Self {
        Self {
            node_id,
            disk: SimulatedFileSystem::default(),
            runtime_record: None,
            process: None,
            is_paused: false,
            has_power: true,
            cpu: CpuBudget::default(),
            extra_disk_latency: Duration::ZERO,
            extra_read_latency: Duration::ZERO,
            io_fault: None,
            damage: Damage::None,
            rolled_back_incarnation: None,
            has_started_as_voter: false,
            wake_event: None,
            disk_events: Default::default(),
        }
    }

    /// Returns whether the disk counts as one of the minority that may be lost.
    pub fn is_damaged(&self) -> bool {
        self.damage >= Damage::Unrepaired
    }

    /// Returns the incarnation in the committed map.
    pub fn find_incarnation(&self, world: &World) -> Option<Incarnation> {
        Some(world.committed_map.find_node(self.node_id)?.incarnation)
    }

    pub fn record_rollback(&mut self, world: &World) {
        self.damage = self.damage.max(Damage::Unrepaired);
        self.rolled_back_incarnation = self.find_incarnation(world);
    }

    pub fn take_snapshot(&self, world: &mut World) -> DiskSnapshot {
        DiskSnapshot(self.disk.recover_after_power_loss(world.rng.random()))
    }

    /// A process cannot be cloned, so the snapshot takes it, and the machine continues as after its crash.
    pub fn take_memory_snapshot(&mut self, world: &mut World) -> Option<MemorySnapshot> {
        let process = self.take_process(world)?;
        let copy = self.take_snapshot(world).0;
        let snapshot = MemorySnapshot {
            process,
            disk: std::mem::replace(&mut self.disk, copy),
            runtime_record: self.runtime_record,
            taken_at: world.get_now(),
        };
        self.start_process(world);
        Some(snapshot)
    }

    pub fn restore_memory_snapshot(&mut self, world: &mut World, snapshot: MemorySnapshot) {
        self.take_process(world);
        (self.disk, self.runtime_record) = (snapshot.disk, snapshot.runtime_record);
        (self.process, self.has_power) = (Some(snapshot.process), true);
        self.stop_clock(world.get_now() - snapshot.taken_at);
        self.request_wake(world);
    }

    /// Takes the last `duration` out of the process's monotonic clock.
    pub fn stop_clock(&mut self, duration: Duration) {
        if let Some(process) = &mut self.process {
            process.started_at += duration;
        }
    }

    /// Opens a copy of the disk as a power loss at this moment might leave it.
    pub fn open_durable_store(&self, world: &mut World) -> Result<TieredStore, StoreError> {
        let DiskSnapshot(disk) = self.take_snapshot(world);
        disk.set_capacity(None);
        open_store(world, disk, ManualExecutor::default())
    }

    /// Does nothing if the process is running.
    pub fn start_process(&mut self, world: &mut World) {
        if self.process.is_none() {
            world.print_line(format_args!("start {:?}", self.node_id));
            self.has_power = true;
            self.has_started_as_voter = !self.is_damaged()
                && is_voter(&world.committed_map, self.node_id)
                && self.find_incarnation(world) != self.rolled_back_incarnation;
            match Process::start(world, self) {
                Ok(process) => self.process = Some(process),
                Err(error) => return self.handle_error(world, &error),
            }
            self.request_wake(world);
        }
    }

    /// The kernel closes the connections, and keeps unsynced writes in its page cache.
    pub fn kill_process(&mut self, world: &mut World) {
        if let Some(mut process) = self.take_process(world) {
            process.links.close_all(world);
        }
    }

    pub fn cut_power(&mut self, world: &mut World) {
        self.take_process(world);
        self.has_power = false;
        self.runtime_record = None;
        self.replace_disk(self.take_snapshot(world).0);
    }

    /// A full disk may stay full and a read error may return, but the other injected faults belong to the old handle.
    pub fn replace_disk(&mut self, disk: SimulatedFileSystem) {
        self.disk = disk;
        self.io_fault = self.io_fault.min(Some(IoFault::FullDisk));
    }

    pub fn handle_arrival(&mut self, world: &mut World, arrival: Arrival) {
        match (&mut self.process, arrival) {
            (Some(process), arrival) => {
                process.inbox.push_back((world.get_now(), arrival));
                self.request_wake(world);
            }
            (None, Arrival::Packet(from, packet)) if self.has_power => {
                world.reset_connection(Address::Node(self.node_id), from, packet);
            }
            (None, _) => {}
        }
    }

    /// Returns for how long the oldest input has waited for a slowed CPU.
    pub fn measure_cpu_backlog(&self, now: Duration) -> Duration {
        let process = (self.process.as_ref()).filter(|_| self.cpu.slowdown > 0 && !self.is_paused);
        let oldest = process.and_then(|process| process.inbox.front());
        oldest.map_or(Duration::ZERO, |(arrived_at, _)| now - *arrived_at)
    }

    pub fn request_wake(&mut self, world: &mut World) {
        self.schedule_wake(world, Duration::ZERO);
    }

    pub fn handle_wake(&mut self, world: &mut World) {
        self.wake_event = None;
        // A process that was declared lost must rejoin, however late it learns of that.
        self.has_started_as_voter &= self.find_incarnation(world) != Some(Incarnation::LOST);
        // Any other node may have restarted before its first vote, which it cannot tell from a wipe.
        let is_intact_founder =
            self.damage == Damage::None && is_voter(&world.initial_map, self.node_id);
        let must_keep_incarnation =
            is_intact_founder || self.has_started_as_voter && !self.is_damaged();
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else {
            return;
        };
        match process.run_step(world, &mut self.cpu) {
            Ok(true) if must_keep_incarnation => {
                world.report_violation(Violation::NeedlessIncarnation(self.node_id));
            }
            Ok(_) => {}
            Err(error) => return self.handle_error(world, &error),
        }
        for queue in TaskQueue::ALL {
            let disk_event = &mut self.disk_events[queue as usize];
            if disk_event.is_none() && process.executor.has_task(queue) {
                let mut delay = world.draw_duration(DISK_LATENCY) + self.extra_disk_latency;
                if matches!(queue, TaskQueue::RequestRead | TaskQueue::BacklogRead) {
                    delay += self.extra_read_latency;
                }
                let event = Event::DiskStep(self.node_id, queue);
                *disk_event = Some(world.queue.schedule(delay, event));
            }
        }
        let timeout_at = match process.inbox.is_empty() {
            true => process.started_at + process.node.poll_timeout(),
            false => Duration::ZERO,
        };
        self.schedule_wake(world, timeout_at.saturating_sub(world.get_now()));
    }

    pub fn handle_disk_step(&mut self, world: &mut World, queue: TaskQueue) {
        self.disk_events[queue as usize] = None;
        if let Some(process) = self.process.as_ref().filter(|_| !self.is_paused) {
            if world.rng.random_bool(EVICTION_PROBABILITY) {
                self.disk.evict_page_cache();
            }
            for _ in 0..queue.get_thread_count() {
                process.executor.run_task(queue);
            }
            self.request_wake(world);
        }
    }

    /// Does what the server and its supervisor do after a fatal error.
    pub fn handle_error(&mut self, world: &mut World, error: &StoreError) {
        world.print_line(format_args!("{:?} stopped: {error}", self.node_id));
        match (error, self.io_fault) {
            (StoreError::Io(_), Some(IoFault::PowerLoss)) => self.cut_power(world),
            (StoreError::Io(_) | StoreError::DiskFull, Some(_)) => self.kill_process(world),
            // Without a manifest the node stays down, and an operator empties its directory.
            (StoreError::Corrupt { detail }, _)
                if self.damage == Damage::Latent && detail.starts_with("manifest") =>
            {
                self.kill_process(world);
                self.replace_disk(SimulatedFileSystem::default());
            }
            _ => {
                self.kill_process(world);
                return world.report_violation(Violation::UnexpectedStop {
                    node_id: self.node_id,
                    error: error.to_string(),
                });
            }
        }
        (world.queue).schedule(RESTART_DELAY, Event::Restart(self.node_id));
    }

    fn take_process(&mut self, world: &mut World) -> Option<Process> {
        for event in self.disk_events.iter_mut().chain([&mut self.wake_event]) {
            world.queue.cancel(event.take());
        }
        self.is_paused = false;
        let process = self.process.take()?;
        self.runtime_record = process.runtime_record.or(self.runtime_record);
        Some(process)
    }

    fn schedule_wake(&mut self, world: &mut World, delay: Duration) {
        let busy_duration = self.cpu.busy_until.saturating_sub(world.get_now());
        let delay = delay.max(busy_duration) + world.draw_duration(WAKE_LATENCY);
        if (self.wake_event).is_none_or(|event| event.deadline > world.get_now() + delay) {
            world.queue.cancel(self.wake_event);
            self.wake_event = Some(world.queue.schedule(delay, Event::Wake(self.node_id)));
        }
    }
}

fn is_voter(map: &ClusterMap, node_id: NodeId) -> bool {
    let mut voters = map.list_shards().flat_map(|(_, entry)| entry.list_voters());
    voters.any(|voter_id| voter_id == node_id)
}
