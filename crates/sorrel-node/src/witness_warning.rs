//! Names the nodes that keep this one from voting, whether they are silent or cannot write.

use std::collections::BTreeSet;
use std::time::Duration;

use sorrel_relay::NodeStatus;

/// A start that needs no operator is confirmed within this time.
const WARNING_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct WitnessWarning {
    waiting_since: Option<Duration>,
    logged_ids: BTreeSet<u32>,
}

impl WitnessWarning {
    pub fn log_wait(&mut self, now: Duration, status: &NodeStatus) {
        if let Some(node_ids) = self.poll_awaited_ids(now, status) {
            tracing::warn!(
                ?node_ids,
                "not voting until witnesses confirm that the disk was not rolled back; start or repair these nodes, or declare them lost with `sorrel cluster recover`"
            );
        }
    }

    /// Returns the awaited nodes if the wait is long and they have changed.
    fn poll_awaited_ids(&mut self, now: Duration, status: &NodeStatus) -> Option<Vec<u32>> {
        let awaited = status
            .awaited_witnesses
            .iter()
            .chain(&status.awaited_replicas);
        let node_ids: BTreeSet<_> = awaited.map(|node_id| node_id.0).collect();
        if node_ids.is_empty() {
            *self = Self::default();
            return None;
        }
        let waiting_since = *self.waiting_since.get_or_insert(now);
        (now >= waiting_since + WARNING_DELAY && node_ids != self.logged_ids).then(|| {
            self.logged_ids.clone_from(&node_ids);
            Vec::from_iter(node_ids)
        })
    }
}

#[cfg(test)]
mod tests {
    use sorrel_wire::frame::NodeId;

    use super::*;

    #[test]
    fn names_awaited_nodes_once_although_none_is_silent() {
        let status = NodeStatus {
            awaited_witnesses: vec![NodeId(2)],
            awaited_replicas: vec![NodeId(1), NodeId(2)],
            ..NodeStatus::default()
        };
        let mut warning = WitnessWarning::default();
        let outputs =
            [0, 4, 5, 6].map(|now_s| warning.poll_awaited_ids(Duration::from_secs(now_s), &status));
        assert_eq!(outputs, [None, None, Some(vec![1, 2]), None]);
    }
}
