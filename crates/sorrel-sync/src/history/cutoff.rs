//! The records that were missing at one time, so that a sync need not wait for later ones.

use super::History;
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::Position;
use crate::base::storage::StorageResult;

/// The default has no missing record.
#[derive(Clone, Default)]
pub(crate) struct Cutoff(Vec<StreamCutoff>);

/// Every missing record is one of these, or an ancestor of one.
#[derive(Clone)]
struct StreamCutoff {
    author: DeviceId,
    claimed_positions: Vec<Position>,
    /// Covers the orphans of every branch. Zero if there were none.
    highest_orphan_seq: u64,
    /// The stream's highest applied record, as of the last [`Cutoff::take_progress`].
    applied_seq: u64,
}

impl Cutoff {
    pub fn new(history: &History) -> Self {
        let streams = history.streams.values();
        let incomplete = streams.filter(|stream| stream.count_missing_records() > 0);
        Self(Vec::from_iter(incomplete.map(|stream| StreamCutoff {
            author: stream.author,
            claimed_positions: stream.claims.iter().map(|claim| claim.position).collect(),
            highest_orphan_seq: stream.highest_orphan_seq * u64::from(stream.orphan_count > 0),
            applied_seq: stream.get_highest_seq(),
        })))
    }

    /// Returns whether one of those records has been applied since the last call.
    pub fn take_progress(&mut self, history: &History) -> bool {
        let mut has_progress = false;
        for cutoff in &mut self.0 {
            let claimed_seqs = cutoff.claimed_positions.iter().map(|position| position.seq);
            let last_seq = claimed_seqs.fold(cutoff.highest_orphan_seq, u64::max);
            let stream = history.get_stream(cutoff.author);
            let seq = stream.map_or(0, |stream| stream.get_highest_seq());
            has_progress |= std::mem::replace(&mut cutoff.applied_seq, seq) < seq.min(last_seq);
        }
        has_progress
    }

    /// Returns whether each of those records is in the inbox or in a loss report.
    pub fn is_reached(&self, history: &History, database: &mut Database) -> StorageResult<bool> {
        for cutoff in &self.0 {
            let stream = history.get_stream(cutoff.author);
            let Some(stream) = stream.filter(|stream| stream.count_missing_records() > 0) else {
                continue;
            };
            let lowest_orphan = stream.scan_orphans(0).read_next(database)?;
            let is_due = |seq| seq <= cutoff.highest_orphan_seq;
            // An orphan that cannot be verified becomes a claim.
            if lowest_orphan.is_some_and(|(_, orphan)| is_due(orphan.id.position.seq))
                || stream.claims.iter().any(|claim| is_due(claim.position.seq))
                || stream.get_highest_seq() < cutoff.highest_orphan_seq
            {
                return Ok(false);
            }
            for &position in &cutoff.claimed_positions {
                if stream.find_branch(position, database)?.is_none() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
