//! Random schedules: one seed determines a group, its traffic and its faults.
//!
//! A schedule has a few rounds. Each applies random operations under a fresh mix of faults, then
//! stops the faults and requires convergence. The last is followed by the silence check.
//!
//! A round loses at most one of these: a device's disk, a member, or the relay's contents. The
//! promises cover one such loss; two can take every copy of a blob. A churn round instead has
//! any number of concurrent roster changes, also by removed devices. One member stays, and is owed
//! every blob unless a quota forced a release and all the holders were then removed or destroyed.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use sorrel_sync::{DeviceError, SeededBug};

use super::faults::FaultRates;
use super::network::LinkProperties;
use super::oracle::DeviceHandle;
use super::query::RelayTraffic;
use super::relay::{Availability, RelayLimits};
use super::script::Backup;
use super::simulation::{Presence, Simulation, SimulationConfig};
use crate::engine::time::{DAY, HOUR, MINUTE, SECOND};
use crate::workload::{SeededRng, derive_rng, generate_payload};

/// A schedule adds no device to a group of this size.
const MAX_GROUP_SIZE: usize = 8;

/// About a hundred times those of a typical run.
const MAX_WRITE_REQUESTS: u64 = 150_000;

/// The largest error of a wall clock: ten years.
const MAX_CLOCK_OFFSET_MS: i64 = 3650 * 86_400_000;

/// The operations that a schedule draws from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// A fixed roster: traffic, pruning, sleep, and every network, relay, disk and clock fault.
    Delivery,
    /// The same, and adds, removals, backups, restores and a second process per device.
    Lifecycle,
}

/// Selects one random schedule.
#[derive(Debug, Clone, Copy)]
pub struct ScheduleOptions {
    /// Determines the whole run.
    pub seed: u64,
    /// The operations to draw from.
    pub profile: Profile,
    /// See [`SimulationConfig::seeded_bug`].
    pub seeded_bug: Option<SeededBug>,
    /// See [`SimulationConfig::is_tracing`].
    pub is_tracing: bool,
}

/// What a passing run did.
#[derive(Debug, Clone, Copy)]
pub struct RunSummary {
    /// Virtual time at the end.
    pub duration: Duration,
    /// Accepted sends.
    pub blob_count: u64,
    /// The traffic of the relay.
    pub traffic: RelayTraffic,
    /// Equal for runs with equal options.
    pub trace_digest: u64,
}

#[derive(Debug, Clone, Copy)]
enum Operation {
    Send,
    Wait,
    SkipTime,
    SetPresence,
    Prune,
    Restart,
    SetLink,
    SetClock,
    SetDiskFull,
    SetAvailability,
    SetRelayLimits,
    InjectPoison,
    WipeRelay,
    Destroy,
    Add,
    Remove,
    TakeBackup,
    Restore,
    Clone,
    SetProcessCount,
    /// An add or a removal by any device, whether or not it is still a member.
    Churn,
}

const DELIVERY_WEIGHTS: &[(Operation, u32)] = &[
    (Operation::Send, 60),
    (Operation::Wait, 60),
    (Operation::SkipTime, 20),
    (Operation::SetPresence, 20),
    (Operation::Prune, 10),
    (Operation::Restart, 6),
    (Operation::SetLink, 3),
    (Operation::SetClock, 4),
    (Operation::SetDiskFull, 3),
    (Operation::SetAvailability, 4),
    (Operation::SetRelayLimits, 4),
    (Operation::InjectPoison, 2),
    (Operation::WipeRelay, 1),
    (Operation::Destroy, 1),
];

const LIFECYCLE_WEIGHTS: &[(Operation, u32)] = &[
    (Operation::Add, 5),
    (Operation::Remove, 4),
    (Operation::TakeBackup, 6),
    (Operation::Restore, 4),
    (Operation::Clone, 2),
    (Operation::SetProcessCount, 4),
];

const CHURN_WEIGHTS: &[(Operation, u32)] = &[
    (Operation::Send, 30),
    (Operation::Wait, 30),
    (Operation::SetPresence, 20),
    (Operation::Prune, 4),
    (Operation::Restart, 4),
    (Operation::SetLink, 3),
    (Operation::Churn, 20),
    (Operation::SetRelayLimits, 4),
    (Operation::Destroy, 2),
];

struct Schedule {
    simulation: Simulation,
    rng: SeededRng,
    /// Installations that are neither destroyed nor removed.
    members: Vec<DeviceHandle>,
    /// Removed devices that keep running and sending.
    removed_devices: Vec<DeviceHandle>,
    /// Destroyed members that nobody has removed yet.
    lost_devices: Vec<DeviceHandle>,
    backup: Option<(DeviceHandle, Backup)>,
    /// Two installations of one device. The first is destroyed at the end of the round.
    clones: Option<[DeviceHandle; 2]>,
    /// The member that no operation of a churn round removes.
    permanent_member: Option<DeviceHandle>,
    has_loss_in_round: bool,
    blob_count: u64,
}

/// Runs one random schedule.
///
/// # Panics
///
/// If a promise is broken, or if a device panics.
pub fn run_schedule(options: ScheduleOptions) -> RunSummary {
    let mut rng = derive_rng(options.seed, "schedule", 0);
    let mut simulation = Simulation::new(SimulationConfig {
        release_after: choose(&mut rng, &[10 * MINUTE, 2 * HOUR, 7 * DAY]),
        channel_lifetime: choose(
            &mut rng,
            &[Duration::ZERO, HOUR, 365 * DAY, 365 * DAY, 365 * DAY],
        ),
        may_be_restored: rng.random_ratio(1, 4),
        max_write_requests: MAX_WRITE_REQUESTS,
        seeded_bug: options.seeded_bug,
        is_tracing: options.is_tracing,
        ..SimulationConfig::from_seed(options.seed)
    });
    let members = simulation.create_sized_group(choose(&mut rng, &[2, 3, 3, 4, 4, 5, 6]));
    let round_count = rng.random_range(1..=3);
    let mut schedule = Schedule {
        simulation,
        rng,
        members,
        removed_devices: Vec::new(),
        lost_devices: Vec::new(),
        backup: None,
        clones: None,
        permanent_member: None,
        has_loss_in_round: false,
        blob_count: 0,
    };
    for _ in 0..round_count {
        schedule.run_round(options.profile);
    }
    schedule.finish()
}

impl Schedule {
    fn choose_weights(&mut self, profile: Profile) -> Vec<(Operation, u32)> {
        let oracle = &self.simulation.oracle;
        let mut members = self.members.iter().copied();
        let may_churn = profile == Profile::Lifecycle && self.simulation.config.release_after > DAY;
        self.permanent_member = members
            .find(|&member| !oracle.has_removal(oracle.get_device_id(member)))
            .filter(|_| may_churn && self.rng.random());
        let is_churn = self.permanent_member.is_some();
        // The only member of a group is the only holder of the history of a device that it adds.
        if is_churn || self.members.len() == 1 {
            self.simulation.oracle.allow_loss_of_every_holder();
        }
        let mut weights = if is_churn {
            CHURN_WEIGHTS
        } else {
            DELIVERY_WEIGHTS
        }
        .to_vec();
        // Each fault operation is absent from a third of the rounds.
        weights.retain(|(_, weight)| *weight >= 20 || self.rng.random_ratio(2, 3));
        if profile == Profile::Lifecycle && !is_churn {
            weights.extend(
                LIFECYCLE_WEIGHTS
                    .iter()
                    .filter(|_| self.rng.random_ratio(2, 3)),
            );
        }
        weights
    }

    fn run_round(&mut self, profile: Profile) {
        let weights = self.choose_weights(profile);
        self.has_loss_in_round = false;
        self.simulation
            .set_fault_rates(FaultRates::sample(&mut self.rng));
        if self.rng.random() {
            let sleeper = choose(&mut self.rng, &self.members);
            self.simulation.set_presence(sleeper, Presence::Asleep);
        }
        for _ in 0..self.rng.random_range(10..120) {
            let entry = weights.choose_weighted(&mut self.rng, |(_, weight)| *weight);
            let operation = entry.expect("the weights are positive").0;
            match self.apply_operation(operation) {
                // Each of these is the correct answer in some state that a schedule reaches.
                Ok(())
                | Err(DeviceError::Storage(_) | DeviceError::NotInGroup)
                | Err(DeviceError::Removed | DeviceError::UnknownDevice { .. }) => {}
                Err(error) => self.simulation.fail(format_args!("{operation:?}: {error}")),
            }
        }
        self.simulation.stop_faults();
        let mut polling_device = None;
        if let Some([device, survivor]) = self.clones.take() {
            self.simulation.destroy(device);
            self.members.retain(|member| *member != device);
            // The survivor lacks what only the other has read. In a silent group it learns that
            // from the polls of its next start.
            let may_be_restored = &mut self.simulation.hosts[survivor.0].may_be_restored;
            polling_device = (!std::mem::replace(may_be_restored, true)).then_some(survivor);
            self.simulation.restart(survivor);
        }
        // A backup or a clone that knows none of the members from before the copy can only wait
        // until one has a reason to write.
        let simulation = &mut self.simulation;
        let is_isolated = |&device: &DeviceHandle| {
            let oracle = &mut simulation.oracle;
            let roster = oracle.list_roster(device);
            let newest_copy = oracle.get_newest_copy(device);
            let is_known = |&member: &DeviceHandle| {
                member != device
                    && member < newest_copy
                    && roster.contains(&oracle.get_device_id(member))
            };
            oracle.is_recovering(device) && !self.members.iter().any(is_known)
        };
        if self.members.iter().any(is_isolated) {
            for &member in &self.members {
                self.blob_count += u64::from(simulation.try_send_blob(member, b"note").is_ok());
            }
        }
        self.simulation.run_until_converged();
        // Polls at later starts would hide other defects.
        if let Some(device) = polling_device {
            self.simulation.hosts[device.0].may_be_restored = false;
        }
        // A roster change that raced with the removal of its author may be void.
        self.members = self.simulation.oracle.list_members();
        self.removed_devices = self.simulation.list_live_devices();
        self.removed_devices
            .retain(|device| !self.members.contains(device));
    }

    fn finish(mut self) -> RunSummary {
        // A removed device may never learn of its removal, and then keeps retrying.
        for &device in &self.removed_devices {
            self.simulation.destroy(device);
        }
        // A delayed write may still add a member.
        self.simulation.run_silence_period();
        // The holders of an absent member's blobs keep checking that another holder is alive.
        if !self.simulation.oracle.has_destroyed_member() {
            self.simulation.assert_silence();
        }
        self.simulation.run_until_converged();
        RunSummary {
            duration: self.simulation.get_now(),
            blob_count: self.blob_count,
            traffic: self.simulation.get_relay_traffic(),
            trace_digest: self.simulation.get_trace_digest(),
        }
    }

    fn apply_operation(&mut self, operation: Operation) -> Result<(), DeviceError> {
        let (simulation, rng) = (&mut self.simulation, &mut self.rng);
        let device = choose(rng, &self.members);
        match operation {
            Operation::Send => return self.send_burst(),
            Operation::Wait => {
                let max_duration = choose(rng, &[SECOND / 10, 5 * SECOND, 5 * MINUTE]);
                simulation.run_for(max_duration.mul_f64(rng.random()));
            }
            Operation::SkipTime => {
                let factor = choose(rng, &[0.2, 1.0, 4.0]) * rng.random::<f64>();
                simulation.skip_time(simulation.config.release_after.mul_f64(factor));
                simulation.run_for(MINUTE.mul_f64(rng.random()));
            }
            Operation::SetPresence => simulation.set_presence(device, sample_presence(rng)),
            Operation::Prune => drop(simulation.try_prune(device)?),
            Operation::Restart => simulation.restart(device),
            Operation::SetLink => simulation.set_link(device, sample_link(rng)),
            Operation::SetClock => {
                let max_offset_ms = choose(rng, &[0, 60_000, 86_400_000, MAX_CLOCK_OFFSET_MS]);
                let offset_ms = rng.random_range(-max_offset_ms..=max_offset_ms);
                simulation.set_clock_offset(device, offset_ms);
            }
            Operation::SetDiskFull => simulation.set_disk_full(device, rng.random()),
            Operation::SetAvailability => {
                let (up, down) = (Availability::Up, Availability::Down);
                simulation.set_availability(choose(rng, &[up, up, down, Availability::Overloaded]));
            }
            Operation::SetRelayLimits => simulation.set_relay_limits(RelayLimits {
                mailbox_quota_cells: choose(rng, &[16, 64, 256, 65_536]),
                watermark_cells: choose(rng, &[0, 200, usize::MAX, usize::MAX]),
                tombstone_lifetime: choose(rng, &[SECOND, MINUTE, HOUR]),
            }),
            Operation::InjectPoison => {
                simulation.inject_poison_cells(device, rng.random_range(1..40));
            }
            Operation::SetProcessCount => {
                simulation.set_process_count(device, rng.random_range(1..=2));
            }
            Operation::TakeBackup => self.backup = Some((device, simulation.take_backup(device))),
            Operation::Add if self.members.len() < MAX_GROUP_SIZE => {
                self.members.push(simulation.try_add_device(device)?);
            }
            Operation::Add => {}
            Operation::Churn => return self.change_roster(),
            Operation::Remove if !self.lost_devices.is_empty() => {
                simulation.try_remove_device(device, self.lost_devices[0])?;
                self.lost_devices.remove(0);
            }
            Operation::WipeRelay
            | Operation::Destroy
            | Operation::Remove
            | Operation::Restore
            | Operation::Clone => {
                if !self.has_loss_in_round {
                    self.has_loss_in_round = self.apply_loss(operation, device)?;
                }
            }
        }
        Ok(())
    }

    /// Returns false if the operation does not apply in the current state.
    fn apply_loss(
        &mut self,
        operation: Operation,
        device: DeviceHandle,
    ) -> Result<bool, DeviceError> {
        let simulation = &mut self.simulation;
        // A group ends with its last device that has joined.
        let has_survivor = (self.members.iter())
            .any(|&member| member != device && !simulation.list_roster(member).is_empty());
        match operation {
            Operation::WipeRelay => simulation.wipe_relay(),
            Operation::Destroy if has_survivor && Some(device) != self.permanent_member => {
                simulation.destroy(device);
                self.members.retain(|member| *member != device);
                self.lost_devices.push(device);
            }
            Operation::Remove => {
                let remover = choose(&mut self.rng, &self.members);
                if remover == device {
                    return Ok(false);
                }
                simulation.try_remove_device(remover, device)?;
                self.members.retain(|member| *member != device);
                match self.rng.random() {
                    true => simulation.destroy(device),
                    false => self.removed_devices.push(device),
                }
            }
            Operation::Restore if has_survivor => {
                let backup = self
                    .backup
                    .take_if(|backup| self.members.contains(&backup.0));
                let Some((original, backup)) = backup else {
                    return Ok(false);
                };
                simulation.destroy(original);
                self.members.retain(|member| *member != original);
                self.members.push(simulation.restore_backup(&backup));
            }
            Operation::Clone => {
                let backup = simulation.take_backup(device);
                let clone = simulation.restore_backup(&backup);
                self.members.push(clone);
                self.clones = Some(choose(&mut self.rng, &[[device, clone], [clone, device]]));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn change_roster(&mut self) -> Result<(), DeviceError> {
        let devices = [self.members.as_slice(), &self.removed_devices].concat();
        let author = choose(&mut self.rng, &devices);
        let target = choose(&mut self.rng, &self.members);
        if self.members.len() < MAX_GROUP_SIZE && self.rng.random() {
            self.members.push(self.simulation.try_add_device(author)?);
        } else if target != author && Some(target) != self.permanent_member {
            self.simulation.try_remove_device(author, target)?;
            self.members.retain(|member| *member != target);
            self.removed_devices.push(target);
        }
        Ok(())
    }

    fn send_burst(&mut self) -> Result<(), DeviceError> {
        let senders = [self.members.as_slice(), &self.removed_devices].concat();
        let sender = choose(&mut self.rng, &senders);
        for _ in 0..choose(&mut self.rng, &[1, 1, 1, 2, 3, 10]) {
            let max_bytes = match self.rng.random_range(0..100) {
                0 => 150_000,
                1..25 => 5000,
                _ => 1000,
            };
            // The random prefix tells apart the blobs that a restored device numbers alike.
            let data = generate_payload(self.rng.random(), self.rng.random_range(8..max_bytes));
            self.simulation.try_send_blob(sender, &data)?;
            self.blob_count += 1;
        }
        Ok(())
    }
}

fn sample_presence(rng: &mut SeededRng) -> Presence {
    let sessions = Presence::Sessions {
        online: choose(rng, &[SECOND / 5, 5 * SECOND, MINUTE]),
        asleep: MINUTE,
    };
    let (online, asleep) = (Presence::Online, Presence::Asleep);
    choose(
        rng,
        &[
            online,
            online,
            online,
            asleep,
            asleep,
            Presence::Offline,
            sessions,
        ],
    )
}

fn sample_link(rng: &mut SeededRng) -> LinkProperties {
    LinkProperties {
        latency: Duration::from_millis(choose(rng, &[1, 50, 600])),
        bits_per_second: choose(rng, &[100_000, 1_000_000, 100_000_000]),
        connection_lifetime: choose(rng, &[None, None, Some(3 * SECOND), Some(30 * SECOND)]),
    }
}

fn choose<T: Copy>(rng: &mut SeededRng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}
