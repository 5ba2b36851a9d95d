//! Runs the planner on the leader. It surveys the nodes only while the map shows work or a node
//! reports a silent neighbor or a full disk, so a balanced cluster has no such traffic.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sorrel_store::ShardId;
use sorrel_wire::frame::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::client::{get_survey_interval, list_all_targets};
use super::member::Member;
use super::planner::{Planner, has_planned_changes};
use super::{ControlPlane, ControlRole};
use sorrel_relay::map::{ClusterMap, MapChange, MapVersion};

/// The pause between surveys doubles up to this while they lead to no change.
const MAX_SURVEY_DELAY: Duration = Duration::from_secs(4);

/// What other nodes have told the leader since its last round.
#[derive(Default)]
pub struct Hints {
    is_survey_requested: bool,
    /// The moves that their targets have cancelled.
    cancellations: BTreeSet<(ShardId, NodeId)>,
}

impl Hints {
    pub fn request_survey(&mut self) {
        self.is_survey_requested = true;
    }

    pub fn record_proposals(&mut self, changes: &[MapChange]) {
        for change in changes {
            if let MapChange::CancelMove { shard, to } = *change {
                self.cancellations.insert((shard, to));
            }
        }
    }
}

impl ControlPlane {
    pub(super) async fn rebalance_shards(&self) -> Infallible {
        let mut checked_version = MapVersion::NONE;
        let mut has_work = false;
        let mut surveyed_at = Instant::now();
        let mut delay = Duration::ZERO;
        let (mut planner, started_at) = (Planner::default(), Instant::now());
        loop {
            self.wait_for_tick().await;
            let leader = self.find_leader();
            let Some(leader) = leader.filter(|leader| leader.get_role() == ControlRole::Leader)
            else {
                planner.reset_timers();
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
                self.start_moves(&leader, &map, &mut planner, started_at)
                    .await;
                surveyed_at = Instant::now();
                delay = (delay * 2).min(MAX_SURVEY_DELAY).max(delay);
            }
        }
    }

    async fn start_moves(
        &self,
        leader: &Member,
        map: &ClusterMap,
        planner: &mut Planner,
        started_at: Instant,
    ) -> Option<()> {
        let reports = self.client.collect_reports(list_all_targets(map)).await;
        let statuses = reports
            .iter()
            .map(|(id, report)| (*id, report.build_planner_status()));
        let statuses = statuses.collect();
        // The survey may have waited for silent nodes, while moves finished.
        let map = leader.catch_up(&self.core).await?;
        let (config, now) = (self.config, started_at.elapsed());
        let cancellations =
            std::mem::take(&mut self.hints.lock().expect("not poisoned").cancellations);
        for (shard, node_id) in cancellations {
            planner.record_cancellation(shard, node_id, now);
        }
        let mut moved_planner = std::mem::take(planner);
        let changes;
        (changes, *planner) = run_planner(&map, move |map| {
            (
                moved_planner.plan_round(map, statuses, &config, now),
                moved_planner,
            )
        })
        .await;
        // A round either only cancels moves, or plans new ones.
        let is_cancellation = |change| matches!(change, &MapChange::CancelMove { .. });
        if !changes.is_empty() && (!self.is_paused() || changes.iter().all(is_cancellation)) {
            let change_count = changes.len();
            leader.commit_changes(&self.core, changes).await.ok()?;
            tracing::info!(change_count, "started or cancelled shard moves");
        }
        Some(())
    }
}

fn is_unbalanced(map: &ClusterMap) -> bool {
    map.list_shards().any(|(_, entry)| !entry.is_stable()) || has_planned_changes(map)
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
