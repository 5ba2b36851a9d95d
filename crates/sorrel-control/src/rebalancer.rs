//! Runs the planner on the leader. It surveys the nodes only while the map shows work or a node
//! reports a silent neighbor or a full disk, so a balanced cluster has no such traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sorrel_wire::frame::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::ControlPlane;
use super::client::{get_survey_interval, list_all_targets};
use super::member::Member;
use super::planner::{Survey, has_planned_changes, schedule_changes};
use sorrel_relay::map::{ClusterMap, MapChange, MapVersion};

/// How long a node that cancelled a move for lack of space receives no other. The delay doubles with each
/// repetition, because one cancellation can come from shards that the node was about to delete.
const MIN_FULL_NODE_DELAY: Duration = Duration::from_secs(15);
const MAX_FULL_NODE_DELAY: Duration = Duration::from_secs(600);

/// The pause between surveys doubles up to this while they lead to no change.
const MAX_SURVEY_DELAY: Duration = Duration::from_secs(4);

/// What other nodes have told the leader.
#[derive(Default)]
pub struct Hints {
    is_survey_requested: bool,
    /// The time of each node's last cancellation, and the delay that follows it.
    cancellations: BTreeMap<NodeId, (Instant, Duration)>,
}

impl Hints {
    pub fn request_survey(&mut self) {
        self.is_survey_requested = true;
    }

    pub fn record_proposals(&mut self, changes: &[MapChange]) {
        for change in changes {
            if let MapChange::CancelMove { to, .. } = change {
                self.record_cancellation(*to, Instant::now());
            }
        }
    }

    fn record_cancellation(&mut self, node_id: NodeId, now: Instant) {
        let delay = match self.cancellations.get(&node_id) {
            // Moves that had started together.
            Some(&(time, delay)) if now < time + delay => delay,
            Some(&(time, delay)) if now < time + delay + MAX_FULL_NODE_DELAY => {
                (delay * 2).min(MAX_FULL_NODE_DELAY)
            }
            _ => MIN_FULL_NODE_DELAY,
        };
        self.cancellations.insert(node_id, (now, delay));
    }

    fn list_full_nodes(&self, now: Instant) -> BTreeSet<NodeId> {
        let entries = self.cancellations.iter();
        let delayed = entries.filter(|(_, (time, delay))| now < *time + *delay);
        delayed.map(|(node_id, _)| *node_id).collect()
    }
}

impl ControlPlane {
    pub(super) async fn rebalance_shards(&self) -> Infallible {
        let mut checked_version = MapVersion::NONE;
        let mut has_work = false;
        let mut surveyed_at = Instant::now();
        let mut delay = Duration::ZERO;
        loop {
            self.wait_for_tick().await;
            let Some(leader) = self.find_leader() else {
                continue;
            };
            let Some(map) = leader.find_map() else {
                continue;
            };
            if std::mem::replace(&mut checked_version, map.get_version()) != map.get_version() {
                delay = get_survey_interval(&map);
                has_work = run_planner(&map, is_unbalanced).await;
            }
            if surveyed_at.elapsed() < delay {
                continue;
            }
            let is_survey_requested =
                std::mem::take(&mut self.hints.lock().expect("not poisoned").is_survey_requested);
            if has_work || is_survey_requested {
                self.start_moves(&leader, &map).await;
                surveyed_at = Instant::now();
                delay = (delay * 2).min(MAX_SURVEY_DELAY).max(delay);
            }
        }
    }

    async fn start_moves(&self, leader: &Member, map: &ClusterMap) -> Option<()> {
        let reports = self.client.collect_reports(list_all_targets(map)).await;
        let survey = Survey {
            statuses: (reports.into_iter().map(|(id, report)| (id, report.status))).collect(),
            full_ids: self
                .hints
                .lock()
                .expect("not poisoned")
                .list_full_nodes(Instant::now()),
        };
        // The survey may have waited for silent nodes, while moves finished.
        let map = leader.catch_up(&self.core).await?;
        let config = self.config;
        let changes = run_planner(&map, move |map| schedule_changes(map, &survey, &config)).await;
        if !changes.is_empty() {
            let change_count = changes.len();
            leader.commit_changes(&self.core, changes).await.ok()?;
            tracing::info!(change_count, "started or cancelled shard moves");
        }
        Some(())
    }
}

fn is_unbalanced(map: &ClusterMap) -> bool {
    map.list_shards()
        .any(|(_, entry)| entry.shard_move.is_some())
        || has_planned_changes(map)
}

/// Planning takes milliseconds in a large cluster, which the data path must not wait for.
async fn run_planner<T: Default + Send + 'static>(
    map: &Arc<ClusterMap>,
    plan: impl FnOnce(&ClusterMap) -> T + Send + 'static,
) -> T {
    let map = Arc::clone(map);
    // It fails if the runtime is shutting down. A panic has been reported by its hook.
    spawn_blocking(move || plan(&map)).await.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_the_delay_of_a_node_that_keeps_cancelling() {
        let (mut hints, mut now) = (Hints::default(), Instant::now());
        for delay_s in [15, 30, 60, 120, 240, 480, 600, 600] {
            hints.record_cancellation(NodeId(1), now);
            hints.record_cancellation(NodeId(1), now);
            now += Duration::from_secs(delay_s);

            let earlier = now - Duration::from_secs(1);
            assert_eq!(hints.list_full_nodes(earlier), [NodeId(1)].into());
            assert_eq!(hints.list_full_nodes(now), [].into());
        }
    }
}
