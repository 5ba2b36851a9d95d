//! Fetches the [`DirectoryRecord`] from the voters, because a revocation does not wait for a node that is
//! declared lost.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use sorrel_relay::map::ClusterMap;
use tokio::time::{sleep, timeout};

use super::client::list_targets;
use super::{ControlPlane, DirectoryRecord};

/// How long gateways' links wait after the start for a voter that does not answer.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Voters of release 0.2.0 fail every attempt.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl ControlPlane {
    /// Fetches at the start, and whenever the map changes this node's incarnation or the voters. A lost
    /// node that returns without a restart sees the former.
    pub(super) async fn follow_directory_record(&self) -> Infallible {
        let build_trigger = |map: &ClusterMap| {
            let incarnation = map.find_node(self.node_id).map(|node| node.incarnation);
            (incarnation, Vec::from_iter(map.list_group_voters()))
        };
        let (mut core, mut delay) = (self.core.clone(), MIN_RETRY_DELAY);
        loop {
            let map = core.get_map();
            let fetch = async {
                while !self.fetch_directory_record(&map).await {
                    sleep(delay).await;
                    delay = (delay * 2).min(MAX_RETRY_DELAY);
                }
                std::future::pending().await
            };
            let change = async {
                while build_trigger(&core.get_map()) == build_trigger(&map) {
                    core.wait_for_map_change().await;
                }
            };
            tokio::select! {
                never = fetch => return never,
                () = change => delay = MIN_RETRY_DELAY,
            }
        }
    }

    /// Returns once the first attempt to fetch the revoked certificates has ended, or after a timeout.
    pub async fn wait_for_record_fetch(&self) {
        let mut receiver = self.has_attempted_record_fetch.subscribe();
        drop(
            timeout(
                FIRST_FETCH_TIMEOUT,
                receiver.wait_for(|has_attempted| *has_attempted),
            )
            .await,
        );
    }

    /// Returns whether every other voter that is not declared lost has answered.
    async fn fetch_directory_record(&self, map: &ClusterMap) -> bool {
        let voter_ids = map
            .list_group_voters()
            .filter(|id| *id != self.node_id && !map.is_lost(*id));
        let fetches = list_targets(map, voter_ids)
            .into_iter()
            .map(|target| async {
                let empty_record = DirectoryRecord::default();
                let mut records = self.client.merge_record(vec![target], &empty_record).await;
                let Some((_, record)) = records.pop_first() else {
                    return false;
                };
                // A failed write is logged. The record applies in memory, and the next start fetches it again.
                self.directory_record.merge_record(record).await.ok();
                true
            });
        let results = join_all(fetches).await;
        self.has_attempted_record_fetch.send_replace(true);
        !results.contains(&false)
    }
}
