//! The `[[event]]` tables.

use serde::Deserialize;

/// The zones of a `zone_pause`.
pub const ZONE_COUNT: usize = 3;

/// A fault or lifecycle change at a fixed time.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "EventTable")]
pub struct Event {
    /// Seconds from the start of the first phase.
    pub at_s: f64,
    /// What happens.
    pub kind: EventKind,
}

/// The `kind` of an event, with its other keys. Nodes are indexed from 0.
#[derive(Debug, Clone)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum EventKind {
    /// SIGKILL. Writes that reached the page cache survive, so this is not a power loss.
    NodeKill { node: usize },
    /// Starts a killed node on its data directory.
    NodeRestart { node: usize },
    /// SIGSTOP, then SIGCONT.
    NodePause { node: usize, duration_s: f64 },
    /// Pauses every node and gateway whose index modulo [`ZONE_COUNT`] is `zone`. Create the cluster
    /// with its nodes in those zones.
    ZonePause { zone: usize, duration_s: f64 },
    /// Kills the node, empties its data directory and starts it.
    NodeWipe { node: usize },
    /// Kills and restarts all nodes.
    RelayOutage(Outage),
    /// Each selected awake device loses its volatile state, and reopens its storage after
    /// `duration_s`. It then makes the sends that fell due.
    DeviceCrash { selector: Selector, duration_s: f64 },
    /// Each selected awake device runs without a network. It still sends, into its outbox.
    DeviceOffline { selector: Selector, duration_s: f64 },
    /// Moves the selected devices' wall clocks forward, each at a random time within the optional
    /// `window_s`. 15 days make a device evict its dormant peers. `relays` has no effect, because
    /// nodes read no wall clock.
    ClockAdvance {
        selector: Selector,
        days: f64,
        relays: bool,
        window_s: f64,
    },
    /// Each selected dormant device wakes at a random time within `window_s`.
    Wake { selector: Selector, window_s: f64 },
    /// Each selected awake device, at most one per group, adds an always-online device at a random
    /// time within `window_s`, unless the group has 50. The new device is owed the sends made after
    /// it learns that it is a member.
    AddDevices { selector: Selector, window_s: f64 },
    /// Each selected awake device, at most one per group, is destroyed at a random time within the
    /// optional `window_s`, and another awake member forces its removal. It is skipped if there is
    /// none, or if fewer than two devices would remain. Its blobs stay owed if they were reported
    /// `sent` or any member received them.
    RemoveDevices { selector: Selector, window_s: f64 },
}

/// The keys of a `relay_outage`.
#[derive(Debug, Clone, Copy)]
pub struct Outage {
    /// How long the nodes are down.
    pub duration_s: f64,
    /// Each device is offline from the kill until a random time within this after the restart.
    pub window_s: f64,
    /// Optional. Whether the gateways are killed and restarted too.
    pub gateways: bool,
    /// Optional. This share of the groups loses its network early. If two or more members are
    /// online then, each uploads one extra blob and reads nothing more. So each returns with a
    /// backlog, and with a blob that is stored but was never confirmed.
    pub interrupted_share: f64,
    /// Those groups lose it at a random time within this before `at_s`.
    pub interrupted_window_s: f64,
}

impl EventKind {
    /// Returns the keys of a `relay_outage`.
    pub fn get_outage(&self) -> Option<Outage> {
        match self {
            Self::RelayOutage(outage) => Some(*outage),
            _ => None,
        }
    }

    /// Returns true if carrying out the event needs control over relay node processes.
    pub fn acts_on_nodes(&self) -> bool {
        matches!(
            self,
            Self::NodeKill { .. }
                | Self::NodeRestart { .. }
                | Self::NodePause { .. }
                | Self::ZonePause { .. }
                | Self::NodeWipe { .. }
                | Self::RelayOutage(_)
        )
    }
}

/// Picks devices at random from those eligible for an event.
#[derive(Debug, Clone)]
pub struct Selector {
    /// Share of the eligible devices to pick.
    pub share: f64,
    /// Only this cohort's devices are eligible.
    pub cohort: Option<String>,
    /// Only each group's top-ranked sender is eligible.
    pub busiest: bool,
}

/// The flat form of an event. A serde-tagged enum would buffer the table, and its type errors would
/// name neither the key nor the line.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventTable {
    at_s: f64,
    kind: KindName,
    node: Option<usize>,
    zone: Option<usize>,
    duration_s: Option<f64>,
    window_s: Option<f64>,
    days: Option<f64>,
    relays: Option<bool>,
    share: Option<f64>,
    cohort: Option<String>,
    busiest: Option<bool>,
    gateways: Option<bool>,
    interrupted_share: Option<f64>,
    interrupted_window_s: Option<f64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    NodeKill,
    NodeRestart,
    NodePause,
    ZonePause,
    NodeWipe,
    RelayOutage,
    DeviceCrash,
    DeviceOffline,
    ClockAdvance,
    Wake,
    AddDevices,
    RemoveDevices,
}

impl TryFrom<EventTable> for Event {
    type Error = String;

    fn try_from(mut table: EventTable) -> Result<Self, String> {
        let kind = table.take_kind()?;
        let unused_keys = [
            ("node", table.node.is_some()),
            ("zone", table.zone.is_some()),
            ("duration_s", table.duration_s.is_some()),
            ("window_s", table.window_s.is_some()),
            ("days", table.days.is_some()),
            ("relays", table.relays.is_some()),
            ("share", table.share.is_some()),
            ("cohort", table.cohort.is_some()),
            ("busiest", table.busiest.is_some()),
            ("gateways", table.gateways.is_some()),
            ("interrupted_share", table.interrupted_share.is_some()),
            ("interrupted_window_s", table.interrupted_window_s.is_some()),
        ];
        match unused_keys.iter().find(|(_, is_present)| *is_present) {
            Some((key, _)) => Err(format!("key `{key}` does not apply to this event kind")),
            None => Ok(Self {
                at_s: table.at_s,
                kind,
            }),
        }
    }
}

impl EventTable {
    fn take_kind(&mut self) -> Result<EventKind, String> {
        macro_rules! take {
            ($key:ident) => {
                take_required(&mut self.$key, stringify!($key))?
            };
        }
        Ok(match self.kind {
            KindName::NodeKill => EventKind::NodeKill { node: take!(node) },
            KindName::NodeRestart => EventKind::NodeRestart { node: take!(node) },
            KindName::NodePause => EventKind::NodePause {
                node: take!(node),
                duration_s: take!(duration_s),
            },
            KindName::ZonePause => EventKind::ZonePause {
                zone: take!(zone),
                duration_s: take!(duration_s),
            },
            KindName::NodeWipe => EventKind::NodeWipe { node: take!(node) },
            KindName::RelayOutage => EventKind::RelayOutage(Outage {
                duration_s: take!(duration_s),
                window_s: take!(window_s),
                gateways: self.gateways.take().unwrap_or(false),
                interrupted_window_s: match self.interrupted_share {
                    Some(_) => take!(interrupted_window_s),
                    None => 0.0,
                },
                interrupted_share: self.interrupted_share.take().unwrap_or(0.0),
            }),
            KindName::DeviceCrash => EventKind::DeviceCrash {
                selector: self.take_selector()?,
                duration_s: take!(duration_s),
            },
            KindName::DeviceOffline => EventKind::DeviceOffline {
                selector: self.take_selector()?,
                duration_s: take!(duration_s),
            },
            KindName::ClockAdvance => EventKind::ClockAdvance {
                selector: self.take_selector()?,
                days: take!(days),
                relays: take!(relays),
                window_s: self.window_s.take().unwrap_or(0.0),
            },
            KindName::Wake => EventKind::Wake {
                selector: self.take_selector()?,
                window_s: take!(window_s),
            },
            KindName::AddDevices => EventKind::AddDevices {
                selector: self.take_selector()?,
                window_s: take!(window_s),
            },
            KindName::RemoveDevices => EventKind::RemoveDevices {
                selector: self.take_selector()?,
                window_s: self.window_s.take().unwrap_or(0.0),
            },
        })
    }

    fn take_selector(&mut self) -> Result<Selector, String> {
        Ok(Selector {
            share: take_required(&mut self.share, "share")?,
            cohort: self.cohort.take(),
            busiest: self.busiest.take().unwrap_or(false),
        })
    }
}

fn take_required<T>(value: &mut Option<T>, key: &str) -> Result<T, String> {
    value
        .take()
        .ok_or_else(|| format!("this event kind requires key `{key}`"))
}
