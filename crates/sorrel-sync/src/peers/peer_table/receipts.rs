//! What a dormant member has received, according to the members that have had its full status.
//!
//! **Invariant.** A status names a receipt only if its sender's own [holder rule](crate::peers::holders) proves it, as for
//! a `prune`. It names the blobs by a head's hash, so no fork changes their meaning. A
//! receipt only spares a blob the need for a keeper. It makes nobody a holder, and permits no pruning.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::PeerTable;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::{Position, RecordId};
use crate::base::storage::StorageResult;
use crate::history::{BranchId, History};
use crate::message::Report;

/// Most receipts of one member and author.
const MAX_RECEIPT_COUNT: usize = 16;

/// By author.
pub(crate) type ReportedReceipts = BTreeMap<DeviceId, Vec<ReportedReceipt>>;

/// Ancestors of `head` that a member has received.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportedReceipt {
    head: Position,
    /// The local branch that `head` is on, once that record is applied.
    index: Option<usize>,
    after_seq: u64,
    through_seq: u64,
}

impl PeerTable {
    /// Stores the receipts in a member's full `report`, whose epoch has `member_ids`.
    pub fn apply_receipts(
        &mut self,
        report: &Report,
        member_ids: impl Iterator<Item = DeviceId>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let mut authors = BTreeSet::new();
        for (member_index, member_id) in member_ids.enumerate() {
            if !self.contains_peer(member_id) {
                continue;
            }
            for (author, receipts) in list_receipts(report, member_index) {
                let known = self.get_receipts(member_id, author);
                let is_known = |receipt: &ReportedReceipt| {
                    known.iter().any(|known| {
                        known.index.is_some()
                            && known.after_seq <= receipt.after_seq
                            && receipt.through_seq <= known.through_seq
                    })
                };
                if receipts.len() > known.len() || !receipts.iter().all(is_known) {
                    let stored = &mut self.get_report_mut(member_id).receipts;
                    stored.get_or_insert_default().insert(author, receipts);
                    authors.insert(author);
                }
            }
        }
        self.locate_receipts(&authors, history, database)
    }

    /// Iterates over the runs of blobs on the path of the branch `id` that `peer_id` is said to have received.
    pub fn iterate_received_seqs(
        &self,
        peer_id: DeviceId,
        id: BranchId,
        history: &History,
    ) -> impl Iterator<Item = Range<u64>> {
        let stream = history.get_stream_of(id);
        (self.get_receipts(peer_id, id.author).iter()).filter_map(move |receipt| {
            let shared_seq = stream.find_ancestor_seq(receipt.index?, id.index);
            let seqs = receipt.after_seq..receipt.through_seq.min(shared_seq);
            (!seqs.is_empty()).then_some(seqs)
        })
    }

    /// Finds the heads of the receipts that the streams of `authors` have reached.
    pub(super) fn locate_receipts(
        &mut self,
        authors: &BTreeSet<DeviceId>,
        history: &History,
        database: &mut Database,
    ) -> StorageResult {
        let mut located = Vec::new();
        for (peer_id, &author) in self
            .iterate_peer_ids()
            .flat_map(|id| authors.iter().map(move |author| (id, author)))
        {
            let receipts = self.get_receipts(peer_id, author).iter().enumerate();
            for (index, receipt) in receipts.filter(|(_, receipt)| receipt.index.is_none()) {
                let position = receipt.head;
                let id = history.locate_record(RecordId { author, position }, database)?;
                located.extend(id.map(|id| (peer_id, index, id)));
            }
        }
        for (peer_id, index, id) in located {
            let receipts = self.get_report_mut(peer_id).receipts.as_mut();
            let receipts = receipts.and_then(|receipts| receipts.get_mut(&id.author));
            receipts.expect("it was listed")[index].index = Some(id.index);
        }
        Ok(())
    }

    fn get_receipts(&self, peer_id: DeviceId, author: DeviceId) -> &[ReportedReceipt] {
        let receipts = (self.get_report(peer_id)).and_then(|report| report.receipts.as_ref());
        (receipts.and_then(|receipts| receipts.get(&author))).map_or(&[], Vec::as_slice)
    }
}

fn list_receipts(report: &Report, member_index: usize) -> ReportedReceipts {
    let mut streams = ReportedReceipts::new();
    for summary in &report.summaries {
        if let (Some(receipts), Some(lags)) = (summary.receipts, &summary.lags)
            && receipts.member_bits >> member_index & 1 == 1
            && let stream = streams.entry(summary.head.author).or_default()
            && stream.len() < MAX_RECEIPT_COUNT
        {
            let lag = lags.iter().find(|lag| lag.member_index == member_index);
            let (head, lag_count) = (
                summary.head.position,
                lag.map_or(0, |lag| lag.unacknowledged_count),
            );
            stream.push(ReportedReceipt {
                head,
                index: None,
                after_seq: receipts.after_seq,
                through_seq: head.seq.saturating_sub(lag_count),
            });
        }
    }
    streams
}
