//! What a peer's last full status has said, beyond its acknowledgments.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{PeerTable, ReportedReceipts};
use crate::base::database::Database;
use crate::base::encoding::{optional_positional, positional};
use crate::base::identity::DeviceId;
use crate::base::record::{Position, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{History, Stream};
use crate::message::{HeadsState, Inventory, Status};

/// By author, the highest head in a full status.
pub(crate) type ReportedSeqs = BTreeMap<DeviceId, u64>;

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct PeerReport {
    /// The newest epoch in which it has sent a full status. The loss of this device's mailbox clears it.
    #[n(0)]
    pub inventory_epoch: Option<u64>,
    /// From its newest full status of the current epoch.
    #[n(1)]
    pub heads: Option<PeerHeads>,
    /// `None` until it has reported its losses, which a status of 0.2.0 does not.
    #[cbor(n(2), with = "positional")]
    pub holdings: Option<PeerHoldings>,
    /// Its heads, while each of its full statuses has had a gap, or no heads. In that *initial sync* it may
    /// acknowledge past history that it has skipped, and an aggregate can arrive before the status that
    /// says so. So its acknowledgments prove receipt only through these heads.
    #[n(3)]
    pub initial_seqs: Option<ReportedSeqs>,
    /// The last epoch in which it has sent an original, or a status that is not full.
    #[n(4)]
    pub partial_epoch: Option<u64>,
    /// Its newest full status of the current epoch has asked for the queued records too.
    #[n(5)]
    pub requests_heads: bool,
    /// What other members have said that it has received, until its next full status.
    #[cbor(n(6), with = "optional_positional", has_nil)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    pub receipts: Option<ReportedReceipts>,
}

/// Whether a peer knows which blobs exist.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
#[cbor(index_only)]
pub(crate) enum PeerHeads {
    #[n(0)]
    Complete,
    /// It will know once its own peers have answered.
    #[n(1)]
    Recovering,
    /// It waits for a member's heads.
    #[n(2)]
    Missing,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PeerHoldings {
    /// With `counter`, it orders the statuses.
    pub epoch: u64,
    counter: u64,
    /// The last status of this device that the peer had seen.
    pub seen_counter: u64,
    pub is_handing_over: bool,
    /// It may be a backup, which lacks blobs that its original has acknowledged.
    pub awaits_original: bool,
    /// Has the authors of which it has reported a loss or several branches.
    streams: BTreeMap<DeviceId, ReportedStream>,
}

#[derive(Serialize, Deserialize)]
struct ReportedStream {
    /// The end of its highest loss report.
    lost_seq: u64,
    /// Empty if there is one, which the watermarks describe.
    branches: Vec<ReportedBranch>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReportedBranch {
    pub head: Position,
    /// The local branch that `head` is on, once that record is applied.
    pub index: Option<usize>,
    /// The path of the branch begins after this record.
    pub lost_seq: u64,
    pub pruned_seq: u64,
}

impl PeerTable {
    pub fn get_inventory_epoch(&self, peer_id: DeviceId) -> Option<u64> {
        self.get_report(peer_id)?.inventory_epoch
    }

    pub fn record_inventory(&mut self, peer_id: DeviceId, epoch: u64) {
        self.get_report_mut(peer_id).inventory_epoch = Some(epoch);
    }

    /// Makes every peer owe a new full status.
    pub fn handle_mailbox_loss(&mut self) {
        for peer in self.records.values_mut() {
            peer.report.inventory_epoch = None;
        }
    }

    /// Applies the `inventory` of the newest status that `peer_id` has sent in the current epoch.
    pub fn handle_full_status(&mut self, peer_id: DeviceId, inventory: &Inventory) {
        let report = self.get_report_mut(peer_id);
        report.requests_heads = inventory.requests_heads;
        report.heads = Some(match inventory.heads {
            HeadsState::Complete { .. } => PeerHeads::Complete,
            HeadsState::Recovering | HeadsState::Unconfirmed { .. } => PeerHeads::Recovering,
            HeadsState::Missing => PeerHeads::Missing,
        });
    }

    /// Returns whether `peer_id` has said in this epoch that its heads are not complete.
    pub fn is_without_heads(&self, peer_id: DeviceId) -> bool {
        matches!(
            self.get_heads(peer_id),
            Some(PeerHeads::Recovering | PeerHeads::Missing)
        )
    }

    /// Returns whether the statuses for `peer_id` in `epoch` must name every record, also the queued ones.
    pub fn needs_heads(&self, peer_id: DeviceId, epoch: u64) -> bool {
        self.is_without_heads(peer_id)
            || (self.get_report(peer_id))
                .is_none_or(|report| report.requests_heads || report.inventory_epoch < Some(epoch))
    }

    /// Returns whether `peer_id` will have the heads once its own peers have answered.
    pub fn is_recovering(&self, peer_id: DeviceId) -> bool {
        self.get_heads(peer_id) == Some(PeerHeads::Recovering)
    }

    pub fn get_holdings(&self, peer_id: DeviceId) -> Option<&PeerHoldings> {
        self.get_report(peer_id)?.holdings.as_ref()
    }

    /// Returns the heads that `peer_id` has last reported, if it was still in its initial sync.
    pub fn get_initial_seqs(&self, peer_id: DeviceId) -> Option<&ReportedSeqs> {
        self.get_report(peer_id)?.initial_seqs.as_ref()
    }

    /// Records that `peer_id` has named some of its heads in `epoch`, outside a full status.
    pub fn record_partial_report(&mut self, peer_id: DeviceId, epoch: u64) {
        if !self.has_partial_report(peer_id, epoch) {
            self.get_report_mut(peer_id).partial_epoch = Some(epoch);
        }
    }

    /// Returns whether `peer_id` may have named a head after its full status of `epoch`.
    pub fn has_partial_report(&self, peer_id: DeviceId, epoch: u64) -> bool {
        (self.get_report(peer_id)).is_some_and(|report| report.partial_epoch >= Some(epoch))
    }

    /// Returns whether no full status of `sender` that follows `status` is known.
    pub fn is_newest_status(&self, sender: DeviceId, status: &Status) -> bool {
        let position = (status.report.epoch, status.counter);
        (self.get_holdings(sender)).is_none_or(|known| (known.epoch, known.counter) <= position)
    }

    /// Forgets the holdings that satisfy `is_unproven`, so that their peers are polled.
    pub fn forget_holdings(&mut self, is_unproven: impl Fn(&PeerHoldings) -> bool) {
        for peer in self.records.values_mut() {
            peer.report
                .holdings
                .take_if(|holdings| is_unproven(holdings));
        }
    }

    /// Applies what the newest full `status` of `sender` says about its storage.
    pub fn apply_holdings(
        &mut self,
        sender: DeviceId,
        status: &Status,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let report = self.get_report_mut(sender);
        report.receipts = None;
        let Some(trailer) = (status.inventory.as_ref()).and_then(|inventory| inventory.recovery)
        else {
            report.holdings = None;
            return Ok(());
        };
        if report.holdings.is_none() || report.initial_seqs.is_some() {
            report.initial_seqs = list_reported_seqs(status);
        }
        let mut branches = BTreeMap::<_, Vec<_>>::new();
        // An echo has no lags, and does not describe a branch of the sender.
        let summaries = status.report.summaries.iter();
        for summary in summaries.filter(|summary| summary.lags.is_some()) {
            branches
                .entry(summary.head.author)
                .or_default()
                .push(ReportedBranch {
                    head: summary.head.position,
                    index: None,
                    lost_seq: summary.lost_seq,
                    pruned_seq: summary.pruned_seq,
                });
        }
        let streams = branches.into_iter().filter_map(|(author, mut branches)| {
            let lost_seq = branches.iter().map(|branch| branch.lost_seq).max()?;
            if branches.len() == 1 {
                branches.clear();
            }
            (lost_seq > 0 || !branches.is_empty())
                .then_some((author, ReportedStream { lost_seq, branches }))
        });
        let holdings = PeerHoldings {
            epoch: status.report.epoch,
            counter: status.counter,
            seen_counter: status.report.seen_counter,
            is_handing_over: status.is_handing_over,
            awaits_original: trailer.awaits_original,
            streams: streams.collect(),
        };
        let authors = holdings.streams.keys().copied().collect();
        report.holdings = Some(holdings);
        self.locate_branches(&authors, history, database)
    }

    /// Finds the reported heads that the streams of `authors` have reached.
    pub fn locate_branches(
        &mut self,
        authors: &BTreeSet<DeviceId>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let mut located = Vec::new();
        for (&peer_id, record) in &self.records {
            let Some(peer) = &record.report.holdings else {
                continue;
            };
            for &author in authors {
                let branches = peer.get_branches(author).iter().enumerate();
                for (index, branch) in branches.filter(|(_, branch)| branch.index.is_none()) {
                    let position = branch.head;
                    let id = history.locate_record(RecordId { author, position }, database)?;
                    located.extend(id.map(|id| (peer_id, index, id)));
                }
            }
        }
        for (peer_id, index, id) in located {
            let peer = (self.get_report_mut(peer_id).holdings.as_mut()).expect("it was listed");
            let stream = peer.streams.get_mut(&id.author).expect("it was listed");
            stream.branches[index].index = Some(id.index);
        }
        self.locate_receipts(authors, history, database)
    }

    fn get_heads(&self, peer_id: DeviceId) -> Option<PeerHeads> {
        self.get_report(peer_id)?.heads
    }

    pub(super) fn get_report(&self, device_id: DeviceId) -> Option<&PeerReport> {
        Some(&self.records.get(&device_id)?.report)
    }

    pub(super) fn get_report_mut(&mut self, peer_id: DeviceId) -> &mut PeerReport {
        &mut self.get_peer_mut(peer_id).report
    }
}

impl PeerHoldings {
    pub fn has_loss(&self) -> bool {
        self.streams.values().any(|stream| stream.lost_seq > 0)
    }

    pub fn get_lost_seq(&self, author: DeviceId) -> u64 {
        self.streams
            .get(&author)
            .map_or(0, |stream| stream.lost_seq)
    }

    pub fn get_branches(&self, author: DeviceId) -> &[ReportedBranch] {
        self.streams
            .get(&author)
            .map_or(&[], |stream| &stream.branches)
    }
}

impl ReportedBranch {
    /// Returns whether an acknowledgment that ends at the record `seq` of the local `stream` can stem
    /// from this branch. It cannot if the branch's whole path follows a local loss above `seq`.
    pub fn may_acknowledge_seq(&self, stream: &Stream, seq: u64) -> bool {
        let local_lost_seq = self.index.map_or(0, |index| stream.find_lost_seq(index));
        seq <= self.head.seq && !(seq < local_lost_seq && local_lost_seq <= self.lost_seq)
    }
}

/// Returns the heads of the full `status`, unless it shows that its sender's initial sync has ended.
fn list_reported_seqs(status: &Status) -> Option<ReportedSeqs> {
    let inventory = status.inventory.as_ref()?;
    if inventory.has_heads() && inventory.unapplied.is_empty() {
        return None;
    }
    let mut seqs = ReportedSeqs::new();
    for summary in &status.report.summaries {
        let seq = seqs.entry(summary.head.author).or_default();
        *seq = summary.head.position.seq.max(*seq);
    }
    Some(seqs)
}
