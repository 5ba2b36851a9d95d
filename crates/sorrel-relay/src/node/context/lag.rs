//! Finds the nodes that answer, but are behind with their peer links (`journal/decisions/slow-nodes.md`).
//!
//! A majority hides such a node's votes, but not its pushes or the writes that it coordinates. Probes
//! wait in the same queues as the writes, so their round trips show the backlog. It is this node's if
//! most of its links have it. A [stall of its store](super::store_stall) counts as a backlog too.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;

use super::Context;
use super::pause_peak::PausePeak;
use super::store_stall::StoreStall;
use super::write_window::WriteWindow;
use crate::message::{LinkProbe, PeerMessage};
use crate::node::interface::{GatewayEvent, GatewayId};

/// A link is probed after this many data messages, at most once per tick, so probes share packets.
const MESSAGES_PER_PROBE: u32 = 16;

/// The measurements of a link expire after this long without a probe.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// A single link does not tell which of its ends is slow.
const MIN_LINK_COUNT: usize = 2;

/// A node lags if its backlog exceeds twice that of its peers by this much.
const LAG_MARGIN: Duration = Duration::from_millis(15);

/// A backlog counts once it has lasted this many ticks. A single stall needs no reaction.
const STANDING_TICK_COUNT: usize = 3;

/// Per tick, a lagging node ends the share of its subscriptions that its backlog is of this time.
const FULL_SHEDDING_BACKLOG: Duration = Duration::from_millis(500);
const MAX_STALLED_SHED_SHARE: f64 = 0.25;

/// Replaces it for a backlog on the links, which takes seconds to react. A faster node would end all its
/// subscriptions meanwhile, and their majority reads would make its peers lag in turn.
const MAX_SHED_SHARE: f64 = 0.05;

/// A peer with a longer backlog has no capacity for further subscriptions.
const MAX_RECEIVER_BACKLOG: Duration = Duration::from_millis(100);

/// A stall of the store counts as a backlog from this duration on.
const MIN_OWN_STALL: Duration = Duration::from_secs(4);

/// Peers learn of it earlier, so that the first of several stalled nodes does not seem to be the only one.
const MIN_REPORTED_STALL: Duration = Duration::from_secs(1);

/// What this node knows about its own backlog.
#[derive(Default)]
pub struct Lag {
    /// The median backlog of the links in each of the last ticks, newest first.
    backlogs: [Duration; STANDING_TICK_COUNT],
    is_lagging: bool,
    /// As of the last tick.
    has_backlogged_link: bool,
    pub store_stall: StoreStall,
    /// Of the tunnels' pings.
    pub pause_peak: PausePeak,
    /// The gateways that were told in this tick.
    notified_ids: BTreeSet<GatewayId>,
}

/// The probes of one open link.
#[derive(Default)]
pub struct LinkProbes {
    pub write_window: WriteWindow,
    unprobed_message_count: u32,
    /// The first probe since the last echo.
    unanswered_since: Option<Duration>,
    min_round_trip: Option<Duration>,
    sample: Option<Sample>,
}

struct Sample {
    received_at: Duration,
    round_trip: Duration,
    /// When the probe was sent.
    own_backlog: Duration,
    peer_backlog: Duration,
}

impl Lag {
    /// Returns the backlog that peers compare their own with.
    pub fn get_reported_backlog(&self) -> Duration {
        self.compute_backlog(MIN_REPORTED_STALL)
    }

    /// Returns whether the store has made no progress for long enough to count as a backlog.
    pub fn is_store_stalled(&self) -> bool {
        self.store_stall.get_duration() >= MIN_OWN_STALL
    }

    /// Returns whether a read is the cause of such a stall.
    pub fn is_read_stalled(&self) -> bool {
        self.store_stall.get_read_duration() >= MIN_OWN_STALL
    }

    fn get_backlog(&self) -> Duration {
        self.compute_backlog(MIN_OWN_STALL)
    }

    /// Returns the time for which messages have steadily waited on most of this node's links, or the
    /// store's stall if that is longer and at least `min_stall`.
    fn compute_backlog(&self, min_stall: Duration) -> Duration {
        let stall = Some(self.store_stall.get_duration()).filter(|stall| *stall >= min_stall);
        (self.backlogs.into_iter().min().max(stall)).unwrap_or_default()
    }

    /// Returns whether this node is far behind most of its peers. If all are behind, none lags,
    /// because moving work would only add to it.
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// Returns how many of `subscription_count` subscriptions may end in this tick. None does while
    /// the backlog shrinks.
    pub fn count_surplus(&self, subscription_count: usize) -> usize {
        let [newest_backlog, .., oldest_backlog] = self.backlogs;
        let max_share = if self.is_store_stalled() {
            MAX_STALLED_SHED_SHARE
        } else if self.is_lagging && newest_backlog + LAG_MARGIN > oldest_backlog {
            MAX_SHED_SHARE
        } else {
            return 0;
        };
        let share = self.get_backlog().div_duration_f64(FULL_SHEDDING_BACKLOG);
        (subscription_count as f64 * share.min(max_share)).ceil() as usize
    }
}

impl LinkProbes {
    pub fn find_min_round_trip(&self) -> Option<Duration> {
        self.min_round_trip
    }

    pub fn record_data_message(&mut self) {
        self.unprobed_message_count = self.unprobed_message_count.saturating_add(1);
    }

    pub fn record_echo(&mut self, now: Duration, probe: LinkProbe, peer_backlog: Duration) {
        let round_trip = now.saturating_sub(probe.sent_at);
        self.unanswered_since = None;
        (self.write_window).record_echo(now, round_trip, probe.write_count);
        self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
        self.sample = Some(Sample {
            received_at: now,
            round_trip,
            own_backlog: probe.backlog,
            peer_backlog,
        });
    }

    /// Returns the part of the round trip that the fastest one did not have.
    fn find_backlog(&self, now: Duration) -> Option<Duration> {
        let measured = self.sample.as_ref().map(|sample| sample.round_trip);
        let round_trip = measured.max(self.unanswered_since.map(|sent_at| now - sent_at))?;
        Some(round_trip.saturating_sub(self.min_round_trip?))
    }

    /// Returns whether this node, with `own_backlog`, is far behind the peer. The peer's figure is as
    /// old as the backlog, so a common one that grows would otherwise look like this node's alone.
    fn is_peer_ahead(&self, own_backlog: Duration) -> Option<bool> {
        let sample = self.sample.as_ref()?;
        let limit = (sample.peer_backlog.saturating_mul(2)).saturating_add(LAG_MARGIN);
        Some(own_backlog.min(sample.own_backlog) > limit)
    }

    fn has_peer_capacity(&self) -> bool {
        (self.sample.as_ref()).is_some_and(|sample| sample.peer_backlog <= MAX_RECEIVER_BACKLOG)
    }

    /// Expires the measurements, and returns whether to send a probe.
    fn handle_tick(&mut self, now: Duration, is_store_stalled: bool, needs_sample: bool) -> bool {
        if self.unanswered_since.is_none() {
            (self.sample).take_if(|sample| now >= sample.received_at + SAMPLE_LIFETIME);
        }
        // The end of a backlog must be noticed even if the link has fallen quiet.
        // The first probe of a link would make the current backlog its minimum, and so show none.
        let is_due = is_store_stalled
            || (needs_sample && self.min_round_trip.is_some() && self.find_backlog(now).is_none())
            || self.unprobed_message_count >= MESSAGES_PER_PROBE
            || self.find_backlog(now) > Some(LAG_MARGIN);
        if is_due {
            self.unprobed_message_count = 0;
            self.unanswered_since.get_or_insert(now);
        }
        is_due
    }
}

impl Context {
    /// Updates this node's lag, and sends the probes of one tick.
    pub fn probe_links(&mut self) {
        let now = self.now;
        let links = || self.peers.list_probes();
        let backlog = find_lower_median(links().filter_map(|link| link.find_backlog(now)));
        self.lag.has_backlogged_link = links().any(|link| link.write_window.is_limiting(now));
        self.lag.backlogs.rotate_right(1);
        self.lag.backlogs[0] = backlog.unwrap_or_default();
        let backlog = self.lag.get_backlog();
        let comparisons = links().filter_map(|link| link.is_peer_ahead(backlog));
        self.lag.is_lagging = find_lower_median(comparisons) == Some(true);
        self.lag.notified_ids.clear();
        let is_stalled = self.lag.is_store_stalled();
        // A quiet link renews its sample only if it is slow, which would bias the median.
        let needs_samples = backlog > LAG_MARGIN;
        let is_due = |link: &mut LinkProbes, is_live| {
            link.handle_tick(now, is_stalled, needs_samples && is_live)
        };
        for node_id in self.peers.select_by_probes(is_due) {
            let probe = LinkProbe {
                sent_at: now,
                backlog,
                write_count: self.peers.get_peer(node_id).probes.write_window.sent_count,
            };
            self.send_message(node_id, PeerMessage::Probe(probe));
        }
    }

    /// Returns whether this node is far behind most of its peers.
    pub fn is_lagging(&self) -> bool {
        self.lag.is_lagging
    }

    /// Returns whether this node lags, and another replica of `shard` can push its cells sooner.
    ///
    /// A stalled store lags in a shard whose majority proceeds without it, however many other nodes stall.
    pub fn is_lagging_in(&self, shard: ShardId) -> bool {
        let required_count = if self.lag.is_lagging {
            1
        } else if self.lag.is_store_stalled() {
            self.map.get_shard(shard).get_quorum_size()
        } else {
            return false;
        };
        let links = (self.list_live_voters(shard)).filter_map(|id| self.peers.find_probes(id));
        let ahead_links = links
            .filter(|link| link.is_peer_ahead(self.lag.get_backlog()) == Some(true))
            .filter(|link| self.lag.is_store_stalled() || link.has_peer_capacity());
        ahead_links.count() >= required_count
    }

    /// Returns whether every quorum of `shard` needs a link whose [window](WriteWindow) is full.
    pub fn is_backlogged(&self, shard: ShardId, is_append: bool) -> bool {
        if !self.lag.has_backlogged_link {
            return false;
        }
        let entry = self.map.get_shard(shard);
        let is_backlogged = |id: &&NodeId| {
            (self.peers.find_probes(**id))
                .is_some_and(|link| link.write_window.is_full(self.now, is_append))
        };
        let replicas = entry.replicas.iter().filter(|id| !self.peers.is_down(**id));
        let (reachable_count, backlogged_count) = (
            replicas.clone().count(),
            replicas.filter(is_backlogged).count(),
        );
        (reachable_count - backlogged_count + 1..=reachable_count)
            .contains(&entry.get_quorum_size())
    }

    /// Tells a gateway that has sent a request to prefer other nodes, once per tick. Its own pings
    /// overtake the backlog.
    pub fn report_lag(&mut self, gateway_id: GatewayId) {
        if self.lag.is_lagging && self.lag.notified_ids.insert(gateway_id) {
            self.send_event(gateway_id, GatewayEvent::Lagging);
        }
    }
}

fn find_lower_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    (values.len() >= MIN_LINK_COUNT).then(|| *values.select_nth_unstable(middle).1)
}
