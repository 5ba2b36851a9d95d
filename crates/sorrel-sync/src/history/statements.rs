//! What each member has itself said that it has.
//!
//! An acknowledgment may be hearsay from another member's aggregate, and it never decreases. A member's
//! *stated* record is the last one that its own reports and originals name, and its newest full status can
//! lower it, because a restore may have replaced the storage behind its ID.

use std::collections::BTreeMap;

use super::{BranchId, History, Stream, Watermarks};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::message::BranchSummary;
use crate::roster::Roster;

/// By branch index and member: the stated record, if it is below the acknowledged one. So the entries of
/// earlier versions, which have none, count every acknowledgment as stated.
pub(crate) type StatedSeqs = BTreeMap<(usize, DeviceId), u64>;

impl History {
    /// Returns the record of the branch `id` through which `device_id` has itself said that it has them.
    pub fn get_stated_seq(&self, id: BranchId, device_id: DeviceId) -> u64 {
        let stream = self.get_stream(id.author);
        stream.map_or(0, |stream| stream.get_stated_seq(id.index, device_id))
    }

    /// See [`Stream::record_statement`].
    pub fn record_statement(&mut self, id: BranchId, device_id: DeviceId, seq: u64) -> bool {
        (self.get_stream_mut(id.author)).record_statement(id.index, device_id, seq)
    }

    /// Withdraws what `device_id` has said of the stream of `author`, unless `summaries` repeat it. Those
    /// are all that its newest full status has of that stream. Returns whether a stated record has fallen.
    pub fn replace_statements(
        &mut self,
        (author, device_id): (DeviceId, DeviceId),
        summaries: &[&BranchSummary],
        roster: &Roster,
        database: &mut Database,
    ) -> StorageResult<bool> {
        // Otherwise a higher head implies the lower ones, even if this device cannot locate it yet.
        let may_be_other_branch = self.has_copy(author, roster) && self.has_copy(device_id, roster);
        let stream = self.get_stream_mut(author);
        let heads = summaries.iter().map(|summary| summary.head.position);
        let (mut implied_seq, mut located_heads) = (0, Vec::new());
        for head in heads.clone() {
            if !may_be_other_branch {
                implied_seq = implied_seq.max(head.seq);
            } else if let Some(index) = stream.find_branch(head, database)? {
                located_heads.push((index, head.seq));
            }
        }
        let mut has_fallen = false;
        for index in 0..stream.branches.len() {
            let named_seqs = (located_heads.iter())
                .map(|&(head_index, seq)| seq.min(stream.find_ancestor_seq(head_index, index)));
            let named_seq = named_seqs.fold(implied_seq, u64::max);
            if named_seq < stream.get_stated_seq(index, device_id) {
                stream.set_stated_seq(index, device_id, named_seq);
                has_fallen = true;
            }
        }
        let claims = stream.claims.iter_mut();
        for claim in claims.filter(|claim| claim.device_id == device_id) {
            claim.is_acknowledged &= claim.position.seq <= implied_seq
                || heads.clone().any(|head| head == claim.position);
        }
        let pruned_seqs = summaries.iter().map(|summary| summary.pruned_seq);
        match pruned_seqs.max().filter(|&seq| seq > 0) {
            Some(seq) => stream.pruned_seqs.insert(device_id, seq),
            None => stream.pruned_seqs.remove(&device_id),
        };
        Ok(has_fallen)
    }
}

impl Stream {
    pub fn get_stated_seq(&self, index: usize, device_id: DeviceId) -> u64 {
        let stated_seq = self.stated_seqs.get(&(index, device_id)).copied();
        stated_seq.unwrap_or_else(|| self.branches[index].get_watermarks(device_id).acknowledged)
    }

    /// Records that `device_id` has itself named the record `seq` of branch `index`. Returns whether its
    /// acknowledgment rose.
    pub fn record_statement(&mut self, index: usize, device_id: DeviceId, seq: u64) -> bool {
        self.raise_shared_seqs(index, device_id, Watermarks::from_acknowledged(seq), seq)
    }

    pub(super) fn set_stated_seq(&mut self, index: usize, device_id: DeviceId, seq: u64) {
        let is_lower = seq < self.branches[index].get_watermarks(device_id).acknowledged;
        let key = (index, device_id);
        match self.stated_seqs.get(&key) {
            known_seq if is_lower && known_seq != Some(&seq) => self.stated_seqs.insert(key, seq),
            Some(_) if !is_lower => self.stated_seqs.remove(&key),
            _ => None,
        };
    }
}
