//! Expands each `[[event]]` into actions on single devices and nodes.

use std::collections::HashSet;

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};

use super::{DeviceAction, DeviceAddress, Schedule, Task};
use crate::{EventKind, SeededRng, Selector, derive_rng, validation::MAX_GROUP_SIZE};

const MIN_GROUP_SIZE: u32 = 2;
const MILLISECONDS_PER_DAY: f64 = 86_400_000.0;

/// The devices that a selector picks from.
#[derive(Clone, Copy, PartialEq)]
enum Eligibility {
    All,
    Dormant,
    Awake,
    AwakeOnePerGroup,
}

impl Schedule<'_> {
    pub(super) fn start_event(&mut self, now_s: f64, event_index: usize) {
        let rng = &mut derive_rng(self.workload.seed, "event", event_index as u64);
        match &self.workload.events[event_index].kind {
            // See `list_server_orders`.
            EventKind::NodeKill { .. }
            | EventKind::NodeRestart { .. }
            | EventKind::NodePause { .. }
            | EventKind::ZonePause { .. }
            | EventKind::NodeWipe { .. } => {}
            EventKind::RelayOutage(_) => self.start_outage(now_s, event_index),
            EventKind::DeviceCrash {
                selector,
                duration_s,
            } => {
                for device in self.select_devices(selector, Eligibility::Awake, rng) {
                    self.push_device_action(now_s, device, DeviceAction::Stop);
                    self.push_device_action(now_s + duration_s, device, DeviceAction::Start);
                }
            }
            EventKind::DeviceOffline {
                selector,
                duration_s,
            } => {
                for device in self.select_devices(selector, Eligibility::Awake, rng) {
                    self.push_device_action(now_s, device, DeviceAction::Disconnect);
                    self.push_device_action(now_s + duration_s, device, DeviceAction::Reconnect);
                }
            }
            // `relays` needs no action: no decision of a relay node depends on its wall clock.
            EventKind::ClockAdvance {
                selector,
                days,
                relays: _,
                window_s,
            } => {
                let offset_ms = (days * MILLISECONDS_PER_DAY) as u64;
                for device in self.select_devices(selector, Eligibility::All, rng) {
                    self.push_device_action(
                        now_s + window_s * rng.random::<f64>(),
                        device,
                        DeviceAction::AdvanceClock { offset_ms },
                    );
                }
            }
            EventKind::Wake { selector, window_s } => {
                for device in self.select_devices(selector, Eligibility::Dormant, rng) {
                    self.push_task(now_s + window_s * rng.random::<f64>(), Task::Wake(device));
                }
            }
            EventKind::AddDevices { selector, window_s } => {
                for device in self.select_devices(selector, Eligibility::AwakeOnePerGroup, rng) {
                    self.push_task(
                        now_s + window_s * rng.random::<f64>(),
                        Task::AddMember(device),
                    );
                }
            }
            EventKind::RemoveDevices { selector, window_s } => {
                for device in self.select_devices(selector, Eligibility::AwakeOnePerGroup, rng) {
                    self.push_task(
                        now_s + window_s * rng.random::<f64>(),
                        Task::RemoveMember(device),
                    );
                }
            }
        }
    }

    pub(super) fn wake_device(&mut self, now_s: f64, device: DeviceAddress) {
        let mut roster = self.rosters.get_roster(device.group).into_owned();
        // Overlapping wake events can select a device twice.
        let Some(index) = roster
            .dormant
            .iter()
            .position(|member| *member == device.member)
        else {
            return;
        };
        roster.awake.push(roster.dormant.remove(index));
        self.rosters.set_roster(device.group, roster);
        self.push_device_action(now_s, device, DeviceAction::Start);
        self.start_periods(now_s, device);
    }

    pub(super) fn add_member(&mut self, now_s: f64, sponsor: DeviceAddress) {
        let mut roster = self.rosters.get_roster(sponsor.group).into_owned();
        if roster.count_members() < MAX_GROUP_SIZE && roster.awake.contains(&sponsor.member) {
            roster.awake.push(roster.next_member);
            roster.next_member += 1;
            self.rosters.set_roster(sponsor.group, roster);
            self.push_device_action(now_s, sponsor, DeviceAction::AddMember);
        }
    }

    pub(super) fn remove_member(&mut self, now_s: f64, device: DeviceAddress) {
        // Overlapping events can select a device twice.
        if !self.rosters.is_awake(device) {
            return;
        }
        let rng = &mut self.derive_device_rng("remover", device, 0);
        let mut roster = self.rosters.get_roster(device.group).into_owned();
        roster.awake.retain(|member| *member != device.member);
        if roster.count_members() >= MIN_GROUP_SIZE
            && let Some(&remover) = roster.awake.choose(rng)
        {
            self.rosters.set_roster(device.group, roster);
            self.push_device_action(now_s, device, DeviceAction::Destroy { remover });
        }
    }

    fn select_devices(
        &self,
        selector: &Selector,
        eligibility: Eligibility,
        rng: &mut SeededRng,
    ) -> Vec<DeviceAddress> {
        let (mut devices, mut groups) = (Vec::new(), 0..self.population.groups.len() as u32);
        if let Some(name) = &selector.cohort {
            let mut cohorts = self.workload.cohorts.iter();
            let earlier_cohorts = cohorts.clone().take_while(|cohort| cohort.name != *name);
            let start = earlier_cohorts.map(|cohort| cohort.groups).sum();
            let cohort = cohorts.find(|cohort| cohort.name == *name);
            groups = start..start + cohort.expect("the name is validated").groups;
        }
        for group in groups {
            let roster = self.rosters.get_roster(group);
            let members = match eligibility {
                Eligibility::All => [&roster.awake[..], &roster.dormant[..]].concat(),
                Eligibility::Dormant => roster.dormant.clone(),
                Eligibility::Awake | Eligibility::AwakeOnePerGroup => roster.awake.clone(),
            };
            let eligible_count = if selector.busiest { 1 } else { members.len() };
            devices.extend(
                members
                    .into_iter()
                    .take(eligible_count)
                    .map(|member| DeviceAddress { group, member }),
            );
        }
        let selected_count = (selector.share * devices.len() as f64).round() as usize;
        devices.shuffle(rng);
        if eligibility == Eligibility::AwakeOnePerGroup {
            let mut seen_groups = HashSet::new();
            devices.retain(|device| seen_groups.insert(device.group));
        }
        devices.truncate(selected_count);
        devices
    }
}
