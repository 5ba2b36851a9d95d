//! Deferred blobs: the inbox has continued after them, and a silent member may still have them.
//!
//! Each number in a `Deferred` entry stays here until a record with it arrives, or a `Lost` entry names it.
//! Only the last record of a deferred gap, its *end*, is known. A member that has another part of the gap
//! names that part's last record in its answer, so the blobs are lost once every member lacks every end.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::History;
use super::content::StoredContent;
use super::losses::{SeqSet, SkippedGap, list_applied_seqs};
use crate::base::database::Database;
use crate::base::identity::DeviceId;
use crate::base::record::{Position, RecordId};
use crate::base::storage::StorageResult;
use crate::roster::Roster;
use crate::transport::context::Context;

/// The deferred blobs of one author.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deferral {
    /// By their ends, none of which is applied.
    gaps: BTreeMap<Position, DeferredGap>,
    /// The numbers for which the app still expects an entry.
    seqs: SeqSet,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct DeferredGap {
    first_seq: u64,
    reason: DeferralReason,
}

/// Why a gap is deferred, which decides whether the device may be `synced` without it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DeferralReason {
    /// It precedes the first ID of this storage, so it was never sent to it.
    History,
    /// It precedes this copy's ID, but may have been sent to its original, or its deletion is in quarantine. The
    /// device stays `waiting`.
    Owed,
    /// The app has abandoned every member that may have it.
    Abandoned,
    /// Release 0.1.0 has skipped it, or has applied its headers without their blobs.
    Imported,
}

impl History {
    /// Counts the deferred blobs that have neither arrived nor been reported as lost. With a fork it is a
    /// lower bound, and zero only if there is none.
    pub fn count_deferred(&self) -> u64 {
        let deferrals = self.deferrals.values();
        sum_lengths(deferrals.map(Deferral::list_missing_seqs))
    }

    /// Counts those of them without which the device is not `synced`.
    pub fn count_owed_deferred(&self) -> u64 {
        sum_lengths(self.deferrals.values().map(|deferral| {
            let gaps = deferral.gaps.iter();
            let owed = gaps.filter(|(_, gap)| gap.reason == DeferralReason::Owed);
            let owed_seqs = SeqSet::from_iter(owed.map(|(end, gap)| gap.first_seq..=end.seq));
            &owed_seqs & &deferral.list_missing_seqs()
        }))
    }

    /// Counts the known blobs for which the device is `waiting`.
    pub fn count_awaited_blobs(&self) -> u64 {
        (self.count_missing_records()).saturating_add(self.count_owed_deferred())
    }

    /// Iterates over the end of each deferred gap.
    pub fn iterate_deferred_ends(&self) -> impl Iterator<Item = (RecordId, DeferralReason)> {
        self.deferrals.iter().flat_map(|(&author, deferral)| {
            let gaps = deferral.gaps.iter();
            gaps.map(move |(&position, gap)| (RecordId { author, position }, gap.reason))
        })
    }

    /// Ends the wait for the deferred gap that ends at `end`.
    pub fn abandon_deferred_gap(&mut self, end: RecordId) {
        let deferral = self.deferrals.get_mut(&end.author);
        if let Some(gap) = deferral.and_then(|deferral| deferral.gaps.get_mut(&end.position)) {
            gap.reason = DeferralReason::Abandoned;
        }
    }

    /// Reports the deferred blobs of each author as lost whose ends all satisfy `is_lacked`. No record may
    /// be missing, since it could be a part of a deferred gap that a member has.
    pub fn report_deferred_losses(
        &mut self,
        is_lacked: impl Fn(RecordId) -> bool,
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult {
        let lost = self.deferrals.iter().filter(|&(&author, deferral)| {
            (deferral.gaps.keys()).all(|&position| is_lacked(RecordId { author, position }))
        });
        for sender in Vec::from_iter(lost.map(|(&author, _)| author)) {
            let ends = self.iterate_deferred_ends().map(|(end, _)| end);
            for end in Vec::from_iter(ends.filter(|end| end.author == sender)) {
                self.apply_first_deletion(end, roster, context)?;
            }
            // Each report must name a missing blob. An end is one, but its number can be reported or applied already.
            let ranges = (self.deferrals.get(&sender)).map(Deferral::list_ranges_without_end);
            for seqs in ranges.unwrap_or_default() {
                // Their ancestors may have numbers that another branch has too.
                self.apply_described_records(sender, 1..=*seqs.end(), roster, context)?;
            }
            let database = &mut context.database;
            let Deferral { gaps, mut seqs } = self.deferrals.remove(&sender).unwrap_or_default();
            let applied_seqs = list_applied_seqs(&self.streams[&sender]);
            for (end, DeferredGap { first_seq, .. }) in gaps {
                let gap = SkippedGap {
                    last: self.streams[&sender].get_id(end),
                    first_seq,
                };
                // The records with these numbers may be those of another branch.
                if !self.take_reported_end(gap.last)
                    && self.may_be_forked(gap.last, roster)
                    && applied_seqs.overlaps(&gap.get_seqs())
                {
                    let mut lost_seqs = &seqs & &SeqSet::from([1..=end.seq]);
                    lost_seqs.insert(end.seq..=end.seq);
                    seqs.remove(1..=end.seq);
                    self.report_lost_gap(gap, lost_seqs, database)?;
                }
            }
            self.append_lost_ranges(sender, seqs, database)?;
        }
        Ok(())
    }

    /// Defers `gap`, with an entry for those of `seqs` that are not deferred yet.
    pub(super) fn defer_gap(
        &mut self,
        SkippedGap { last, first_seq }: SkippedGap,
        seqs: SeqSet,
        reason: DeferralReason,
        database: &mut Database,
    ) -> StorageResult {
        let deferral = self.deferrals.entry(last.author).or_default();
        let gap = (deferral.gaps.entry(last.position)).or_insert(DeferredGap { first_seq, reason });
        gap.first_seq = gap.first_seq.min(first_seq);
        if reason == DeferralReason::Owed {
            gap.reason = reason;
        }
        let new_seqs = SeqSet::from_iter(seqs.iter().flat_map(|range| deferral.seqs.gaps(range)));
        for range in new_seqs {
            deferral.seqs.insert(range.clone());
            let content = StoredContent::Deferred {
                sender: last.author,
                first_seq: *range.start(),
                last_seq: *range.end(),
            };
            self.stored.inbox.append(database, content)?;
        }
        Ok(())
    }

    /// If the missing record `id` may be in a deferred gap, returns that gap's part through `id`, and its reason.
    pub(super) fn find_deferred_part(&self, id: RecordId) -> Option<(SkippedGap, DeferralReason)> {
        let (deferral, seq) = (self.deferrals.get(&id.author)?, id.position.seq);
        let gaps = deferral.gaps.iter();
        let gaps = gaps.filter(|(end, gap)| (gap.first_seq..end.seq).contains(&seq));
        let (_, gap) =
            gaps.min_by_key(|(_, gap)| (gap.reason != DeferralReason::Owed, gap.first_seq))?;
        let part = SkippedGap {
            last: id,
            first_seq: gap.first_seq,
        };
        Some((part, gap.reason))
    }

    pub(super) fn list_deferred_seqs(&self, author: DeviceId) -> SeqSet {
        let deferral = self.deferrals.get(&author);
        deferral.map_or_else(SeqSet::new, |deferral| deferral.seqs.clone())
    }

    /// Records that the inbox has got the blob of the record `id`, or a `Lost` entry for it.
    pub(super) fn resolve_deferred_record(&mut self, id: RecordId) {
        // A mutable borrow makes the commit encode all deferrals.
        if !self.deferrals.contains_key(&id.author) {
            return;
        }
        self.take_reported_end(id);
        let deferral = self.deferrals.entry(id.author).or_default();
        deferral.gaps.remove(&id.position);
        deferral.seqs.remove(id.position.seq..=id.position.seq);
        if deferral.gaps.is_empty() && deferral.seqs.is_empty() {
            self.deferrals.remove(&id.author);
        }
    }

    /// Returns whether the deferred `end`, whose deferral is over, has had a `Lost` entry.
    fn take_reported_end(&mut self, end: RecordId) -> bool {
        self.reported_ends.contains(&end) && self.reported_ends.remove(&end)
    }
}

impl Deferral {
    fn list_ranges_without_end(&self) -> Vec<RangeInclusive<u64>> {
        let has_end =
            |seqs: &RangeInclusive<u64>| self.gaps.keys().any(|end| end.seq == *seqs.end());
        Vec::from_iter(self.seqs.iter().filter(|seqs| !has_end(seqs)).cloned())
    }

    /// An end is missing even if a record of another branch has arrived with its number.
    fn list_missing_seqs(&self) -> SeqSet {
        &self.seqs | &SeqSet::from_iter(self.gaps.keys().map(|end| end.seq..=end.seq))
    }
}

fn sum_lengths(sets: impl Iterator<Item = SeqSet>) -> u64 {
    let lengths = sets.flatten().map(|range| range.end() - range.start() + 1);
    lengths.fold(0, u64::saturating_add)
}
