//! The records of one stream that are known to exist and are not stored.

use std::collections::BTreeSet;

use super::stream::Stream;
use crate::database::Database;
use crate::message::RecordRange;
use crate::record::Position;
use crate::storage::StorageResult;

/// Most gaps, and most runs of orphans, that are listed per stream. The lowest come first.
const MAX_GAP_COUNT: usize = 60;

/// Records that are requested at a time below a fork, where the start of the gap is unknown. A holder
/// sends a range of this length from its end, so every answer brings something new.
pub(crate) const FORK_STEP_LENGTH: u64 = 256;

#[derive(Default)]
pub(crate) struct Gaps {
    /// In ascending order. Each ends at the parent of an orphan, or at a position that a peer has named.
    pub ranges: Vec<RecordRange>,
    /// The last record of each unbroken run of orphans.
    pub run_ends: Vec<Position>,
}

impl Gaps {
    pub(super) fn compute(stream: &Stream, database: &mut Database) -> StorageResult<Self> {
        let (mut missing, mut run_ends) = (BTreeSet::new(), BTreeSet::new());
        let mut orphans = stream.scan_orphans(0);
        while let Some((_, orphan)) = orphans.read_next(database)? {
            let parent = orphan.header.parent;
            let has_parent = run_ends.remove(&parent)
                || stream.find_branch(parent, database)?.is_some()
                || stream.has_orphan(parent, database)?;
            missing.extend((!has_parent).then_some(parent));
            run_ends.insert(orphan.id.position);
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
        // The highest run shows a new device how far the stream goes.
        let highest_end = run_ends.pop_last();
        let lowest_ends = run_ends.into_iter().take(MAX_GAP_COUNT - 1);
        Ok(Self {
            ranges: ranges.collect(),
            run_ends: lowest_ends.chain(highest_end).collect(),
        })
    }
}
