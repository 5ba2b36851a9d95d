//! The open-loop schedule: every send, connectivity change and fault of a workload, in time order.
//!
//! It is a pure function of the workload and never looks at the system under test. Every partition
//! draws the same global sequence of bursts and selections and keeps the actions of its own groups,
//! so the union over partitions does not depend on their number.

mod events;
mod rosters;

use std::{cmp::Ordering, collections::BinaryHeap, time::Duration};

use rand::{RngExt, distr::Distribution};
use rand_distr::{Exp1, Geometric};

use super::{BlobSizes, Partition, Population, SeededRng, Workload, derive_rng};
use rosters::Rosters;

/// Identifies a simulated device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeviceAddress {
    /// Index into [`Population::groups`].
    pub group: u32,
    /// Index within the group. Added devices continue the numbering, and no index is reused.
    pub member: u16,
}

/// One step of the schedule.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Applies to one device.
    Device(DeviceAddress, DeviceAction),
    /// Applies to the relay node with this index.
    Node(usize, NodeAction),
}

/// An action on a device. `Stop` and `Disconnect` nest: each needs its own `Start` or `Reconnect`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum DeviceAction {
    /// Sends `generate_payload(payload_seed, payload_bytes)`.
    Send {
        payload_seed: u64,
        payload_bytes: u32,
    },
    /// Loses all volatile state and stops running.
    Stop,
    /// Runs again from durable state.
    Start,
    /// Keeps running without a network.
    Disconnect,
    /// Gets its network back.
    Reconnect,
    /// Moves the wall clock forward by `offset_ms`.
    AdvanceClock { offset_ms: u64 },
    /// Enrols a new device, which gets the next member index.
    AddMember,
    /// Is destroyed; the member with index `remover` removes it from the group.
    Destroy { remover: u16 },
}

/// An action on a relay node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeAction {
    /// SIGKILL.
    Kill,
    /// Starts the killed node on its data directory.
    Restart,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Empties the data directory of the killed node.
    Erase,
}

/// Yields each action with its time from the start of the first phase, up to the end of the last.
pub struct Schedule<'a> {
    workload: &'a Workload,
    population: &'a Population,
    partition: Partition,
    rosters: Rosters<'a>,
    blob_sizes: BlobSizes,
    /// The number of sends after the first one of a burst.
    burst_tail: Geometric,
    traffic_rng: SeededRng,
    queue: BinaryHeap<QueueEntry>,
    pushed_count: u64,
    end_s: f64,
}

enum Task {
    Emit(Action),
    StartBurst,
    ContinueBurst {
        sender: DeviceAddress,
        remaining_count: u64,
    },
    /// Ends the period with index `period_index` of an intermittent device.
    EndPeriod {
        device: DeviceAddress,
        period_index: u32,
        was_online: bool,
    },
    StartEvent {
        event_index: usize,
    },
    Wake(DeviceAddress),
    AddMember(DeviceAddress),
}

struct QueueEntry {
    at_s: f64,
    /// Breaks ties in insertion order.
    push_index: u64,
    task: Task,
}

impl<'a> Schedule<'a> {
    /// Builds the schedule of `partition` for a validated workload.
    pub fn new(workload: &'a Workload, population: &'a Population, partition: Partition) -> Self {
        let mut schedule = Self {
            workload,
            population,
            partition,
            rosters: Rosters::new(workload, population),
            blob_sizes: BlobSizes::new(workload),
            burst_tail: Geometric::new(1.0 / workload.burst_mean).expect("burst_mean is validated"),
            traffic_rng: derive_rng(workload.seed, "traffic", 0),
            queue: BinaryHeap::new(),
            pushed_count: 0,
            end_s: workload.get_duration_s(),
        };
        for (event_index, event) in workload.events.iter().enumerate() {
            schedule.push_task(event.at_s, Task::StartEvent { event_index });
        }
        for group in partition.list_groups(population) {
            for &member in &schedule.rosters.get_roster(group).awake.clone() {
                schedule.start_periods(0.0, DeviceAddress { group, member });
            }
        }
        schedule.push_next_burst(0.0);
        schedule
    }

    /// Returns the actions that bring a running, connected device into its state at time zero.
    pub fn list_initial_actions(&self, device: DeviceAddress) -> Vec<DeviceAction> {
        let profile = self
            .population
            .get_profile(device)
            .expect("an initial device");
        let is_offline = profile.is_intermittent && !self.is_initially_online(device);
        let actions = [
            (profile.is_dormant, DeviceAction::Stop),
            (is_offline, DeviceAction::Disconnect),
        ];
        actions
            .into_iter()
            .filter_map(|(applies, action)| applies.then_some(action))
            .collect()
    }

    fn push_task(&mut self, at_s: f64, task: Task) {
        self.pushed_count += 1;
        self.queue.push(QueueEntry {
            at_s,
            push_index: self.pushed_count,
            task,
        });
    }

    fn push_device_action(&mut self, at_s: f64, device: DeviceAddress, action: DeviceAction) {
        if self.partition.contains_group(device.group) {
            self.push_task(at_s, Task::Emit(Action::Device(device, action)));
        }
    }

    /// Draws the next arrival of a Poisson process whose rate is constant within each phase.
    fn push_next_burst(&mut self, now_s: f64) {
        let mut remaining_mass: f64 = Exp1.sample(&mut self.traffic_rng);
        let mut phase_end_s = 0.0;
        for phase in &self.workload.phases {
            let start_s = now_s.max(phase_end_s);
            phase_end_s += phase.duration_s;
            let burst_rate = phase.rate / self.workload.burst_mean;
            let phase_mass = burst_rate * (phase_end_s - start_s).max(0.0);
            if remaining_mass < phase_mass {
                return self.push_task(start_s + remaining_mass / burst_rate, Task::StartBurst);
            }
            remaining_mass -= phase_mass;
        }
    }

    fn start_burst(&mut self, now_s: f64) {
        self.push_next_burst(now_s);
        if let Some(sender) = self.rosters.sample_sender(&mut self.traffic_rng) {
            let remaining_count = self.burst_tail.sample(&mut self.traffic_rng);
            self.continue_burst(now_s, sender, remaining_count);
        }
    }

    fn continue_burst(&mut self, now_s: f64, sender: DeviceAddress, remaining_count: u64) {
        if !self.rosters.is_awake(sender) || now_s >= self.end_s {
            return;
        }
        let payload_bytes = self.blob_sizes.sample(&mut self.traffic_rng);
        let payload_seed = self.traffic_rng.random();
        self.push_device_action(
            now_s,
            sender,
            DeviceAction::Send {
                payload_seed,
                payload_bytes,
            },
        );
        if let Some(remaining_count) = remaining_count.checked_sub(1) {
            let next_s = now_s + self.workload.burst_gap_ms / 1e3;
            self.push_task(
                next_s,
                Task::ContinueBurst {
                    sender,
                    remaining_count,
                },
            );
        }
    }

    /// Returns a generator that depends on neither the partition nor the order of calls.
    fn derive_device_rng(&self, purpose: &str, device: DeviceAddress, index: u32) -> SeededRng {
        let device_key = u64::from(device.group) << 16 | u64::from(device.member);
        derive_rng(
            self.workload.seed,
            &format!("{purpose} {index}"),
            device_key,
        )
    }

    fn is_initially_online(&self, device: DeviceAddress) -> bool {
        let online_share =
            self.workload.online_s / (self.workload.online_s + self.workload.offline_s);
        self.derive_device_rng("initially online", device, 0)
            .random_bool(online_share)
    }

    /// Periods are memoryless, so starting them at a wake keeps the steady state.
    fn start_periods(&mut self, now_s: f64, device: DeviceAddress) {
        let is_intermittent = self
            .population
            .get_profile(device)
            .is_some_and(|profile| profile.is_intermittent);
        if is_intermittent && self.partition.contains_group(device.group) {
            self.push_period(now_s, device, 0, self.is_initially_online(device));
        }
    }

    fn push_period(
        &mut self,
        now_s: f64,
        device: DeviceAddress,
        period_index: u32,
        is_online: bool,
    ) {
        let mean_s = if is_online {
            self.workload.online_s
        } else {
            self.workload.offline_s
        };
        let factor: f64 = Exp1.sample(&mut self.derive_device_rng("period", device, period_index));
        self.push_task(
            now_s + mean_s * factor,
            Task::EndPeriod {
                device,
                period_index,
                was_online: is_online,
            },
        );
    }

    fn end_period(
        &mut self,
        now_s: f64,
        device: DeviceAddress,
        period_index: u32,
        was_online: bool,
    ) {
        if self.rosters.is_awake(device) {
            let action = if was_online {
                DeviceAction::Disconnect
            } else {
                DeviceAction::Reconnect
            };
            self.push_device_action(now_s, device, action);
            self.push_period(now_s, device, period_index + 1, !was_online);
        }
    }
}

impl Iterator for Schedule<'_> {
    type Item = (Duration, Action);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let QueueEntry { at_s, task, .. } = self.queue.pop()?;
            match task {
                // A node's resume or restart still happens during the drain.
                Task::Emit(action @ Action::Node(..)) => {
                    return Some((Duration::from_secs_f64(at_s), action));
                }
                _ if at_s > self.end_s => {}
                Task::Emit(action) => return Some((Duration::from_secs_f64(at_s), action)),
                Task::StartBurst => self.start_burst(at_s),
                Task::ContinueBurst {
                    sender,
                    remaining_count,
                } => self.continue_burst(at_s, sender, remaining_count),
                Task::EndPeriod {
                    device,
                    period_index,
                    was_online,
                } => self.end_period(at_s, device, period_index, was_online),
                Task::StartEvent { event_index } => self.start_event(at_s, event_index),
                Task::Wake(device) => self.wake_device(at_s, device),
                Task::AddMember(sponsor) => self.add_member(at_s, sponsor),
            }
        }
    }
}

/// Reversed, so that the `BinaryHeap` pops the earliest entry.
impl Ord for QueueEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        other
            .at_s
            .total_cmp(&self.at_s)
            .then(other.push_index.cmp(&self.push_index))
    }
}

impl PartialOrd for QueueEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for QueueEntry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for QueueEntry {}
