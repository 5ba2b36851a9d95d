//! Range and consistency checks, so that a bad workload fails before any process starts.

use std::{fmt::Display, ops::RangeInclusive};

use super::{EventKind, Selector, Workload};
use crate::ZONE_COUNT;

/// The product's limit on the devices of one group.
pub(super) const MAX_GROUP_SIZE: u32 = 50;
const MAX_BLOB_BYTES: u32 = 16 * 1024 * 1024;
const MAX_DEVICES: u32 = 100_000_000;
const MAX_COHORTS: usize = 1_000;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const SKEW: RangeInclusive<f64> = 0.0..=20.0;
const WEIGHT: RangeInclusive<f64> = 0.0..=1e12;
const SECONDS: RangeInclusive<f64> = 0.0..=1e6;
const POSITIVE_SECONDS: RangeInclusive<f64> = 0.001..=1e6;

/// A value that parses but is out of range or contradicts another.
#[derive(Debug, thiserror::Error)]
#[error("key `{key}`: {cause}")]
pub struct InvalidValue {
    /// The path of the key, such as `phase[1].rate`.
    pub key: String,
    /// What is wrong with its value.
    pub cause: String,
}

type CheckResult = Result<(), InvalidValue>;

impl Workload {
    /// Checks every value. The sampling code relies on these checks.
    pub fn validate(&self) -> CheckResult {
        check_range("relay_nodes", self.relay_nodes, 1..=1_000)?;
        check_range("devices", self.devices, 2..=MAX_DEVICES)?;
        check_range("dormant_share", self.dormant_share, SHARE)?;
        check_range("intermittent_share", self.intermittent_share, SHARE)?;
        check_range("online_s", self.online_s, POSITIVE_SECONDS)?;
        check_range("offline_s", self.offline_s, POSITIVE_SECONDS)?;
        check_range("group_skew", self.group_skew, SKEW)?;
        check_range("sender_skew", self.sender_skew, SKEW)?;
        check_range("burst_mean", self.burst_mean, 1.0..=1e6)?;
        check_range("burst_gap_ms", self.burst_gap_ms, 0.0..=1e6)?;
        check_range("quota_bytes", self.quota_bytes.unwrap_or(1), 1..=u64::MAX)?;
        check_range("drain_s", self.drain_s, SECONDS)?;
        self.validate_distributions()?;
        self.validate_cohorts()?;
        self.validate_phases()?;
        self.validate_events()?;
        self.validate_node_lifecycle()
    }

    fn validate_distributions(&self) -> CheckResult {
        for (index, (size, _)) in self.group_sizes.iter().enumerate() {
            check_range(
                format!("group_sizes[{index}].size"),
                *size,
                2..=MAX_GROUP_SIZE,
            )?;
        }
        for (index, (min_bytes, max_bytes, _)) in self.blob_bytes.iter().enumerate() {
            check_range(
                format!("blob_bytes[{index}].min"),
                *min_bytes,
                0..=MAX_BLOB_BYTES,
            )?;
            check_range(
                format!("blob_bytes[{index}].max"),
                *max_bytes,
                *min_bytes..=MAX_BLOB_BYTES,
            )?;
        }
        check_weights(
            "group_sizes",
            self.group_sizes.iter().map(|bucket| bucket.1),
        )?;
        check_weights("blob_bytes", self.blob_bytes.iter().map(|bucket| bucket.2))
    }

    fn validate_cohorts(&self) -> CheckResult {
        check(
            self.cohorts.len() <= MAX_COHORTS,
            "cohort",
            format!("more than {MAX_COHORTS} cohorts"),
        )?;
        let (mut device_count, mut traffic_share) = (0, 0.0);
        for (index, cohort) in self.cohorts.iter().enumerate() {
            let key = |name| format!("cohort[{index}].{name}");
            let is_unique = self.cohorts[..index]
                .iter()
                .all(|other| other.name != cohort.name);
            check(
                is_unique,
                key("name"),
                format!("{:?} is used twice", cohort.name),
            )?;
            check_range(key("groups"), cohort.groups, 1..=MAX_DEVICES)?;
            check_range(key("size"), cohort.size, 2..=MAX_GROUP_SIZE)?;
            check_range(key("dormant"), cohort.dormant, 0..=cohort.size)?;
            check_range(key("traffic_share"), cohort.traffic_share, SHARE)?;
            device_count += u64::from(cohort.groups) * u64::from(cohort.size);
            traffic_share += cohort.traffic_share;
            let cause = format!("the cohorts' shares add up to {traffic_share}, more than 1");
            check(traffic_share <= 1.0 + 1e-9, key("traffic_share"), cause)?;
        }
        let total_count = u64::from(self.devices);
        let cause = format!(
            "{total_count} must equal the {device_count} cohort devices or exceed them by at least 2"
        );
        check(
            total_count == device_count || total_count >= device_count + 2,
            "devices",
            cause,
        )?;
        let cause = format!(
            "there is no non-cohort group, but the cohorts' traffic_share adds up to {traffic_share}, not 1"
        );
        check(
            total_count > device_count || traffic_share >= 1.0 - 1e-9,
            "devices",
            cause,
        )
    }

    fn validate_phases(&self) -> CheckResult {
        check(
            !self.phases.is_empty(),
            "phase",
            "at least one phase is required",
        )?;
        for (index, phase) in self.phases.iter().enumerate() {
            check_range(
                format!("phase[{index}].duration_s"),
                phase.duration_s,
                POSITIVE_SECONDS,
            )?;
            check_range(format!("phase[{index}].rate"), phase.rate, 0.0..=1e7)?;
        }
        Ok(())
    }

    fn validate_events(&self) -> CheckResult {
        for (index, event) in self.events.iter().enumerate() {
            let key = |name| format!("event[{index}].{name}");
            let check_node =
                |node: &usize| check_range(key("node"), *node, 0..=self.relay_nodes - 1);
            let check_seconds = |name, value: &f64| check_range(key(name), *value, SECONDS);
            let check_selector = |selector: &Selector| {
                check_range(key("share"), selector.share, SHARE)?;
                selector.cohort.iter().try_for_each(|name| {
                    let is_defined = self.cohorts.iter().any(|cohort| cohort.name == *name);
                    check(
                        is_defined,
                        key("cohort"),
                        format!("no cohort is named {name:?}"),
                    )
                })
            };
            check_range(key("at_s"), event.at_s, 0.0..=self.get_duration_s())?;
            match &event.kind {
                EventKind::NodeKill { node }
                | EventKind::NodeRestart { node }
                | EventKind::NodeWipe { node } => check_node(node),
                EventKind::NodePause { node, duration_s } => {
                    check_node(node).and(check_seconds("duration_s", duration_s))
                }
                EventKind::ZonePause { zone, duration_s } => {
                    let cause = format!("zone={zone} is not below {ZONE_COUNT}");
                    check(*zone < ZONE_COUNT, key("zone"), cause)?;
                    check_seconds("duration_s", duration_s)
                }
                EventKind::RelayOutage(outage) => {
                    check_seconds("duration_s", &outage.duration_s)?;
                    check_seconds("window_s", &outage.window_s)?;
                    check_range(key("interrupted_share"), outage.interrupted_share, SHARE)?;
                    let lead_s = outage.interrupted_window_s;
                    check_range(key("interrupted_window_s"), lead_s, 0.0..=event.at_s)
                }
                EventKind::DeviceCrash {
                    selector,
                    duration_s,
                }
                | EventKind::DeviceOffline {
                    selector,
                    duration_s,
                } => check_selector(selector).and(check_seconds("duration_s", duration_s)),
                EventKind::ClockAdvance {
                    selector,
                    days,
                    window_s,
                    ..
                } => {
                    check_seconds("window_s", window_s)?;
                    check_selector(selector).and(check_range(key("days"), *days, 0.0..=36_500.0))
                }
                EventKind::Wake { selector, window_s }
                | EventKind::AddDevices { selector, window_s }
                | EventKind::RemoveDevices { selector, window_s } => {
                    check_selector(selector).and(check_seconds("window_s", window_s))
                }
            }?;
        }
        Ok(())
    }

    /// Replays the node events in time order: each needs its node in the right state.
    fn validate_node_lifecycle(&self) -> CheckResult {
        let mut events: Vec<_> = self.events.iter().enumerate().collect();
        events.sort_by(|left, right| left.1.at_s.total_cmp(&right.1.at_s));
        let mut is_killed = vec![false; self.relay_nodes];
        let mut busy_until_s = vec![0.0; self.relay_nodes];
        for (index, event) in events {
            let mut stride = 1;
            let (nodes, required_killed, ends_killed, duration_s) = match event.kind {
                EventKind::NodeKill { node } => (node..node + 1, Some(false), true, 0.0),
                EventKind::NodeRestart { node } => (node..node + 1, Some(true), false, 0.0),
                EventKind::NodePause { node, duration_s } => {
                    (node..node + 1, Some(false), false, duration_s)
                }
                EventKind::ZonePause { zone, duration_s } => {
                    stride = ZONE_COUNT;
                    (zone..self.relay_nodes, Some(false), false, duration_s)
                }
                EventKind::NodeWipe { node } => (node..node + 1, None, false, 0.0),
                EventKind::RelayOutage(outage) => {
                    (0..self.relay_nodes, None, false, outage.duration_s)
                }
                _ => continue,
            };
            let (key, at_s) = (format!("event[{index}].at_s"), event.at_s);
            for node in nodes.step_by(stride) {
                let cause = format!(
                    "at {at_s} s node {node} is in a pause or outage that lasts until {} s",
                    busy_until_s[node]
                );
                check(at_s >= busy_until_s[node], &key, cause)?;
                let state = if is_killed[node] {
                    "already killed"
                } else {
                    "running"
                };
                let is_expected =
                    required_killed.is_none_or(|required| required == is_killed[node]);
                check(
                    is_expected,
                    &key,
                    format!("at {at_s} s node {node} is {state}"),
                )?;
                is_killed[node] = ends_killed;
                busy_until_s[node] = at_s + duration_s;
            }
        }
        Ok(())
    }
}

fn check(is_valid: bool, key: impl Display, cause: impl Display) -> CheckResult {
    if is_valid {
        return Ok(());
    }
    Err(InvalidValue {
        key: key.to_string(),
        cause: cause.to_string(),
    })
}

fn check_range<T: PartialOrd + Display>(
    key: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> CheckResult {
    check(
        range.contains(&value),
        key,
        format_args!(
            "{value} is outside the range {} to {}",
            range.start(),
            range.end()
        ),
    )
}

fn check_weights(key: &str, weights: impl Iterator<Item = f64>) -> CheckResult {
    let mut total_weight = 0.0;
    for (index, weight) in weights.enumerate() {
        check_range(format!("{key}[{index}].weight"), weight, WEIGHT)?;
        total_weight += weight;
    }
    check(
        total_weight > 0.0,
        key,
        "at least one entry needs a positive weight",
    )
}
