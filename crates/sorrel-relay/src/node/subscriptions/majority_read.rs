//! One attempt to reconcile a mailbox with a majority, which holds every confirmed cell.
//!
//! It pulls from every live voter at once, so a dead or paused one costs no time.

use sorrel_store::MailboxRange;
use sorrel_wire::frame::NodeId;

use super::SubscriptionId;
use crate::message::{ChangeQuery, PartnerSets, ReplicaSet, SyncQuery};
use crate::node::context::Context;
use crate::node::interface::MailboxSubscription;
use crate::node::sync::{PullOutcome, PullResult, Pulls, Purpose};

pub struct MajorityRead {
    pub attempt_count: u32,
    pub number: u64,
    running_count: usize,
    /// In the order of the replicas, the partners of each whose pull is complete.
    partner_sets: PartnerSets,
}

/// Whether the last majority read, and the scan since, saw the mailbox as of one point in time.
///
/// That holds if no replica that counted has applied a release between that point and its last
/// answer. With one peer, the point is that peer's first answer. With several it is the start of the
/// read, so their release counts must be known from an earlier one.
#[derive(Default)]
pub struct SnapshotCheck {
    pub has_overlapping_release: bool,
    release_counts: Vec<(NodeId, u32)>,
}

impl MajorityRead {
    pub fn start(
        context: &mut Context,
        pulls: &mut Pulls,
        id: SubscriptionId,
        request: &MailboxSubscription,
        attempt_count: u32,
    ) -> Self {
        let (mailbox_id, shard) = (request.mailbox_id, context.get_shard(&request.mailbox_id));
        let number = context.allocate_request_id().0;
        let summary = context.store.summarize_mailbox(&mailbox_id);
        let mut peer_ids: Vec<_> = context.list_live_voters(shard).collect();
        let query = if request.should_seal {
            // Like the others, this replica counts only once its seal is durable.
            peer_ids.push(context.get_node_id());
            SyncQuery::Seal(mailbox_id, summary)
        } else {
            SyncQuery::Changes(ChangeQuery::from_summary(mailbox_id, summary))
        };
        for peer_id in &peer_ids {
            let purpose = Purpose::Subscription(id, number);
            pulls.start_pull(context, purpose, *peer_id, shard, query.clone());
        }
        Self {
            attempt_count,
            number,
            running_count: peer_ids.len(),
            partner_sets: Default::default(),
        }
    }

    /// Returns false if `outcome` belongs to another attempt.
    pub fn record_pull(&mut self, context: &Context, outcome: &PullOutcome) -> bool {
        let is_own = matches!(outcome.purpose, Purpose::Subscription(_, n) if n == self.number);
        if is_own {
            self.running_count -= 1;
            let entry = context.map.get_shard(outcome.shard);
            if let Some(index) = entry.replicas.iter().position(|id| *id == outcome.peer_id)
                && outcome.result == PullResult::Complete
                && outcome.epoch == entry.epoch
            {
                self.partner_sets[index] = Some(outcome.partners);
            }
        }
        is_own
    }

    pub fn is_complete(&self, required_count: usize) -> bool {
        self.count_complete_pulls() >= required_count
    }

    pub fn has_failed(&self, required_count: usize) -> bool {
        self.running_count == 0 || self.running_count + self.count_complete_pulls() < required_count
    }

    fn count_complete_pulls(&self) -> usize {
        ReplicaSet::select_mutual_partners(&self.partner_sets).count_replicas()
    }
}

impl SnapshotCheck {
    /// Takes a pull that counts toward a read which needs `required_count` of them.
    pub fn record_pull(&mut self, outcome: &PullOutcome, required_count: usize) {
        let Some((first_count, last_count)) = outcome.release_counts else {
            return;
        };
        let mut expected_count = Some(first_count);
        if required_count > 1 {
            let counts = &mut self.release_counts;
            let earlier = counts
                .extract_if(.., |(id, _)| *id == outcome.peer_id)
                .next();
            expected_count = earlier.map(|(_, count)| count);
            counts.push((outcome.peer_id, last_count));
        }
        self.has_overlapping_release |= expected_count != Some(last_count);
    }
}

/// Without a seal, this replica is part of the majority unless it has discarded a cell of the mailbox.
pub fn count_required_pulls(context: &Context, request: &MailboxSubscription) -> usize {
    let entry = context
        .map
        .get_shard(context.get_shard(&request.mailbox_id));
    if request.should_seal {
        return entry.get_quorum_size();
    }
    let range = MailboxRange::from_mailbox(request.mailbox_id);
    let is_counted = !context.corrupt_cells.is_incomplete(range);
    (entry.get_quorum_size() - usize::from(is_counted)).min(entry.replicas.len() - 1)
}
