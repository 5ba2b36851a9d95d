//! The records of one stream that are known to exist and are not stored.

use std::collections::BTreeSet;

use super::records::StoredRecord;
use super::stream::Stream;
use crate::base::database::Database;
use crate::base::record::Position;
use crate::base::storage::StorageResult;
use crate::message::RecordRange;

/// Most gaps, and most runs of orphans, that are listed per stream. The lowest come first.
const MAX_GAP_COUNT: usize = 60;

/// Most [`Gaps::highest_positions`]. With both other lists, they fit a peer's claims for this device.
const MAX_HIGHEST_COUNT: usize = 8;

/// Records that are requested at a time below a fork, where the start of the gap is unknown. A holder
/// sends a range of this length from its end, so every answer brings something new.
pub(crate) const FORK_STEP_LENGTH: u64 = 256;

#[derive(Default)]
pub(crate) struct Gaps {
    /// In ascending order. Each ends at the parent of an orphan, or at a position that a peer has named.
    pub ranges: Vec<RecordRange>,
    /// The last record of each unbroken run of orphans.
    run_ends: Vec<Position>,
    /// In descending order. They show a new device how far the stream goes, if the lists are truncated.
    highest_positions: Vec<Position>,
}

/// The unbroken runs of a stream's orphans. They are read once, and then follow each change.
#[derive(Default)]
pub(super) struct OrphanRuns {
    /// The parents of orphans that are no orphans themselves.
    parents: BTreeSet<Position>,
    ends: BTreeSet<Position>,
}

impl OrphanRuns {
    pub fn load(stream: &Stream, database: &mut Database) -> StorageResult<Self> {
        let (mut runs, mut orphans) = (Self::default(), stream.scan_orphans(0));
        while let Some((_, orphan)) = orphans.read_next(database)? {
            runs.insert(&orphan, stream, database)?;
        }
        Ok(runs)
    }

    pub fn insert(
        &mut self,
        orphan: &StoredRecord,
        stream: &Stream,
        database: &mut Database,
    ) -> StorageResult {
        let parent = orphan.header.parent;
        if !self.ends.remove(&parent) && !stream.has_orphan(parent, database)? {
            self.parents.insert(parent);
        }
        if !self.parents.remove(&orphan.id.position) {
            self.ends.insert(orphan.id.position);
        }
        Ok(())
    }

    pub fn has_parent(&self, position: Position) -> bool {
        self.parents.contains(&position)
    }

    /// `orphan` is applied, and so are its siblings and children.
    pub fn remove(&mut self, orphan: &StoredRecord) {
        self.parents.remove(&orphan.header.parent);
        self.ends.remove(&orphan.id.position);
    }
}

impl Gaps {
    pub(super) fn may_be_truncated(&self) -> bool {
        self.ranges.len() == MAX_GAP_COUNT
    }

    pub(super) fn compute(
        stream: &Stream,
        runs: &OrphanRuns,
        database: &mut Database,
    ) -> StorageResult<Self> {
        let (mut missing, run_ends) = (BTreeSet::new(), &runs.ends);
        for &parent in &runs.parents {
            if stream.find_branch(parent, database)?.is_none() {
                missing.insert(parent);
            }
        }
        for claim in &stream.claims {
            if !stream.has_orphan(claim.position, database)? {
                missing.insert(claim.position);
            }
        }

        let highest_seq = stream.get_highest_seq();
        let boundaries = run_ends.iter().chain(&missing);
        let boundaries = BTreeSet::from_iter(boundaries.map(|position| position.seq));
        let ranges = missing.iter().take(MAX_GAP_COUNT).map(|&last| {
            let after_seq = if last.seq <= highest_seq {
                last.seq.saturating_sub(FORK_STEP_LENGTH)
            } else {
                let boundary = boundaries.range(..last.seq).next_back();
                boundary.map_or(highest_seq, |&seq| seq.max(highest_seq))
            };
            let author = stream.author;
            RecordRange {
                author,
                after_seq,
                last,
            }
        });
        // A parent precedes the end of its run, so it cannot be the head of a branch.
        let heads = BTreeSet::from_iter(missing.difference(&runs.parents).chain(run_ends));
        let highest_positions = heads.into_iter().rev().take(MAX_HIGHEST_COUNT);
        Ok(Self {
            ranges: ranges.collect(),
            run_ends: run_ends.iter().take(MAX_GAP_COUNT).copied().collect(),
            highest_positions: highest_positions.copied().collect(),
        })
    }

    /// Iterates over the positions that an inventory names. The highest come first, because a status
    /// may truncate the list too.
    pub fn iterate_positions(&self) -> impl Iterator<Item = Position> {
        let gap_ends = self.ranges.iter().map(|range| &range.last);
        let others =
            (gap_ends.chain(&self.run_ends)).filter(|end| !self.highest_positions.contains(end));
        self.highest_positions.iter().chain(others).copied()
    }
}
