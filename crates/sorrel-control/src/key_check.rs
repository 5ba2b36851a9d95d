//! Stops a node that lacks the cluster's relay key. It would fail every request that it is sent,
//! while the other nodes can serve them all.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::client::{Reports, list_all_targets};
use super::{ControlError, ControlPlane};

/// The nodes that one check asks.
const SAMPLE_SIZE: usize = 4;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl ControlPlane {
    /// Checks at the start, and whenever a gateway announces a later key than this node has.
    pub(super) async fn watch_relay_key(&self) -> ControlError {
        let key_epoch = self.get_newest_key_epoch();
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let mut targets = list_all_targets(&self.core.get_map());
            targets.retain(|(node_id, _)| *node_id != self.node_id);
            let targets = targets.into_iter().sample(&mut rand::rng(), SAMPLE_SIZE);
            let target_count = targets.len();
            let reports = self.client.collect_reports(targets).await;
            if let Some(required_epoch) = self.find_required_epoch(&reports)
                && required_epoch > key_epoch
            {
                return ControlError::MissingKey {
                    key_epoch,
                    required_epoch,
                };
            }
            let is_conclusive = reports.len() == target_count;
            let announced = self.later_key_announced.notified();
            if is_conclusive {
                announced.await;
            } else {
                drop(tokio::time::timeout(delay, announced).await);
                delay = (delay * 2).min(MAX_RETRY_DELAY);
            }
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    pub(super) fn get_newest_key_epoch(&self) -> u32 {
        self.key_epochs.iter().copied().max().unwrap_or(0)
    }

    /// Returns the latest epoch that has replaced the earlier ones: a node has deleted those, or a
    /// gateway announces it and most nodes have it. A gateway's report alone stops no node.
    fn find_required_epoch(&self, reports: &Reports) -> Option<u32> {
        let oldest_epochs =
            (reports.values()).filter_map(|report| report.key_epochs.iter().copied().min());
        let own_gateways = self.lock_activity().list_gateways();
        let gateways = reports.values().flat_map(|report| &report.gateways);
        let announced_epochs = (gateways.chain(&own_gateways))
            .map(|(gateway, _)| gateway.key_epoch)
            .filter(|epoch| {
                let holders = (reports.values()).filter(|report| report.key_epochs.contains(epoch));
                holders.count() > reports.len() / 2
            });
        oldest_epochs.chain(announced_epochs).max()
    }
}
